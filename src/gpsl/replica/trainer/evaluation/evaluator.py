"""Computes validation metrics on a committed state, apart from the model that is being trained."""

import contextlib
import logging
import math
from collections.abc import Callable, Iterable

import torch
from msgspec.structs import replace

from gpsl.errors import GpslError
from gpsl.host_memory import limit_allocations
from gpsl.ledger.commands import ClientMetrics, RecordEvaluation
from gpsl.ledger.layout import Layout, RowType
from gpsl.model.loading import describe_exception
from gpsl.model.state.codec import EncodedState
from gpsl.model.task import Task
from gpsl.model.tensors import decode_rows
from gpsl.replica.messages import trainer_messages as messages
from gpsl.replica.trainer.cpu.threads import set_trainer_threads
from gpsl.replica.trainer.evaluation.evaluation_model import EvaluationModel
from gpsl.replica.trainer.evaluation.pooled_metrics import PooledMetrics
from gpsl.replica.trainer.evaluation.result_encoding import encode_sample_results
from gpsl.replica.trainer.evaluation.validation_rows import ValidationRows
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.settings import RunSettings
from gpsl.storage.blobs import BlobError
from gpsl.transport.shared_buffer import build_blob

logger = logging.getLogger(__name__)


def has_validation(task: Task) -> bool:
    return type(task).load_validation_dataset is not Task.load_validation_dataset


class Evaluator:
    """Runs one evaluation at a time: `load_state`, then `add_rows`, then the metrics."""

    def __init__(self, settings: RunSettings, trained: SplitModel, device: torch.device) -> None:
        self._training, self._device = settings.training, device
        self._model = EvaluationModel(settings, trained, device)
        self._rows: ValidationRows | None = None
        self._pooled_metrics: PooledMetrics | None = None
        self._layout: Layout

    def set_trained_model(self, trained: SplitModel) -> None:
        self._model.trained = trained

    def handle_request(
        self, request: messages.EvaluationRequest, read_state: Callable[[bytes], EncodedState]
    ) -> messages.EvaluationReply | messages.StateUnreadable:
        try:
            match request:
                case messages.BeginEvaluation():
                    # A new leader may evaluate before it restores a state.
                    set_trainer_threads(request.thread_count, self._device)
                    weights, version = self.load_state(read_state(request.state_digest), request.layout)
                    return messages.EvaluationBegun(request.evaluation_id, weights, version)
                case messages.EvaluateRows():
                    if request.is_first:
                        self._get_rows().clients.pop(request.client, None)
                    self.add_rows(request.client, request.activations, request.labels, request.label_type)
                    self._get_rows().clients[request.client].sample_keys += request.sample_keys
                    return messages.RowsEvaluated(request.evaluation_id, request.client)
                case messages.FinishEvaluation():
                    with self._model.isolate_from_training(), limit_allocations():
                        reply = messages.EvaluationFinished(
                            request.evaluation_id, self._build_result(request)
                        )
                        if request.keeps_samples:
                            self._add_sample_results(reply)
                    self.discard_rows()
                    return reply
        except BlobError as error:
            return messages.StateUnreadable(request.evaluation_id, str(error), error.digest)
        except BaseException as error:
            self.discard_rows()
            detail = describe_exception(error)
            if _is_out_of_memory(error):
                detail = (
                    "validation exceeds the leader's available memory; reduce each batch's outputs in "
                    f"Task.select_metric_inputs ({detail})"
                )
            return messages.EvaluationFailed(request.evaluation_id, detail)

    def load_state(self, state: EncodedState, layout: Layout) -> tuple[memoryview, int | None]:
        """Begin an evaluation. Return its client-side weights, and their version unless it is the newest."""
        self.discard_rows()
        self._layout, weights = layout, self._model.load_state(state, layout)
        self._rows = ValidationRows(self._model, layout.activation, self._training.batch_size)
        return weights

    def add_rows(
        self, client: int, activations: memoryview, labels: memoryview, label_type: RowType | None = None
    ) -> None:
        self._pooled_metrics, label_type = None, label_type or self._layout.label
        with self._model.isolate_from_training():
            self._get_rows().add_rows(client, activations, decode_rows(labels, label_type))

    def discard_rows(self) -> None:
        """End the evaluation, if there is one, and release its outputs."""
        self._rows = self._pooled_metrics = None

    def compute_metrics(self, clients: Iterable[int]) -> tuple[int, dict[str, float]]:
        """Return the number of rows of `clients`, and the finite metrics of all those rows together."""
        with self._model.isolate_from_training():
            sample_count, values = self._pool_rows().compute_values(clients)
        return sample_count, _select_finite(values)

    def count_max_copies(self, client: int, max_bytes: int) -> int:
        """Return for how many copies of the rows of `client` the metrics' tensors fit in `max_bytes`."""
        batches = self._get_rows().clients[client].batches
        byte_count = sum(x.nbytes for b in batches for x in (*b.outputs.leaves, b.labels) if x is not None)
        return int(max_bytes // max(byte_count, 1))

    def _get_rows(self) -> ValidationRows:
        if self._rows is None:
            raise GpslError("the evaluation has already ended")
        return self._rows

    def _pool_rows(self) -> PooledMetrics:
        self._pooled_metrics = self._pooled_metrics or PooledMetrics(self._model, self._get_rows())
        return self._pooled_metrics

    def _build_result(self, request: messages.FinishEvaluation) -> RecordEvaluation:
        rows = self._get_rows()
        for client in request.missing_clients:  # Their labels may have another type.
            rows.clients.pop(client, None)
        clients, pooled = sorted(rows.clients), self._pool_rows()
        try:
            sample_count, values = pooled.compute_values(clients)
        except Exception as error:
            if _is_out_of_memory(error) or not (clients := _select_valid_clients(pooled, clients)):
                raise
            sample_count, values = pooled.compute_values(clients)
        return RecordEvaluation(
            request.step,
            sample_count,
            _select_finite(values),
            list(map(self._compute_client_metrics, clients)),
            sorted({*request.missing_clients, *rows.clients.keys() - clients}),
            non_finite_metrics=[name for name, value in values.items() if not math.isfinite(value)],
        )

    def _add_sample_results(self, reply: messages.EvaluationFinished) -> None:
        """A failure costs only the comparison with other runs."""
        clients = [result.client for result in reply.result.clients]
        try:
            reply.samples = build_blob([encode_sample_results(self._get_rows(), self._pool_rows(), clients)])
        except Exception as error:
            reply.result = replace(reply.result, samples_problem=describe_exception(error))
        else:
            reply.result = replace(reply.result, samples_digest=reply.samples.digest)

    def _compute_client_metrics(self, client: int) -> ClientMetrics:
        """A metric may be undefined for one client, such as an AUROC without a positive sample."""
        try:
            sample_count, values = self._pool_rows().compute_values([client])
        except Exception as error:
            logger.warning("the client with index %d has no metrics: %s", client, describe_exception(error))
            sample_count, values = sum(len(x.labels) for x in self._get_rows().clients[client].batches), {}
        return ClientMetrics(client, sample_count, _select_finite(values))


def _select_valid_clients(pooled: PooledMetrics, clients: list[int]) -> list[int]:
    """A client whose own metrics raise may only lack a class, so it is tried together with the others."""

    def has_metrics(group: list[int]) -> bool:
        with contextlib.suppress(Exception):
            return bool(pooled.compute_values(group))
        return False

    valid_clients = [client for client in clients if has_metrics([client])]
    groups = [sorted(set(clients) - set(valid_clients))]
    while valid_clients and groups:
        if has_metrics(valid_clients + (group := groups.pop())):
            valid_clients += group
        elif len(group) > 1:
            groups += [group[: len(group) // 2], group[len(group) // 2 :]]
    return sorted(valid_clients)


def _is_out_of_memory(error: BaseException) -> bool:
    """PyTorch's CPU allocator raises a plain `RuntimeError`."""
    has_message = any(text in describe_exception(error) for text in ("can't allocate memory", "bad_alloc"))
    return has_message or isinstance(error, MemoryError | torch.OutOfMemoryError)


def _select_finite(values: dict[str, float]) -> dict[str, float]:
    return {name: value for name, value in values.items() if math.isfinite(value)}
