"""Computes validation metrics on a committed state, apart from the model that is being trained."""

import functools
import logging
import math
from collections import defaultdict
from collections.abc import Callable, Iterable

import torch

from gpsl.errors import TaskError
from gpsl.ledger.commands import ClientMetrics, RecordEvaluation
from gpsl.ledger.layout import Layout
from gpsl.model.export import select_inference_weights
from gpsl.model.loading import (
    build_client_model,
    build_server_model,
    describe_exception,
    find_shared_tensor,
    load_task,
)
from gpsl.model.module_state import load_model_state
from gpsl.model.randomness import preserve_generators
from gpsl.model.state_codec import decode_state
from gpsl.model.task import Task
from gpsl.model.tensors import WeightsCodec, decode_rows, get_torch_dtype
from gpsl.protocol import trainer_messages as messages
from gpsl.settings import RunSettings
from gpsl.storage.blobs import BlobError
from gpsl.trainer.halves import SplitModel

logger = logging.getLogger(__name__)

_Rows = tuple[torch.Tensor, torch.Tensor]


class Evaluator:
    """Holds the outputs and labels of one evaluation, because a pooled AUROC needs all of them."""

    def __init__(self, settings: RunSettings, trained: SplitModel, device: torch.device) -> None:
        self._settings = settings
        self._training = settings.training
        self._trained_model = torch.nn.ModuleList([trained.client.model, trained.server.model])
        self._device = device
        self._rows: defaultdict[int, list[_Rows]] = defaultdict(list)
        self._model: torch.nn.Module
        self._layout: Layout

    @functools.cached_property
    def _task(self) -> Task:
        """An instance of its own, because a Task may return the same modules from every call."""
        return load_task(self._settings)

    def handle_request(
        self, request: messages.EvaluationRequest, read_blob: Callable[[bytes], bytes]
    ) -> messages.EvaluationReply | messages.StateUnreadable:
        try:
            with preserve_generators():
                match request:
                    case messages.BeginEvaluation():
                        weights, version = self.load_state(read_blob(request.state_digest), request.layout)
                        return messages.EvaluationBegun(request.evaluation_id, weights, version)
                    case messages.EvaluateRows():
                        self.add_rows(request.client, request.activations, request.labels)
                        return messages.RowsEvaluated(request.evaluation_id, request.client)
                    case messages.FinishEvaluation():
                        return self._finish_evaluation(request)
        except BlobError as error:
            return messages.StateUnreadable(request.evaluation_id, str(error))
        except (Exception, SystemExit) as error:
            return messages.EvaluationFailed(request.evaluation_id, describe_exception(error))

    @torch.no_grad()
    def load_state(self, state: bytes | memoryview, layout: Layout) -> tuple[memoryview, int | None]:
        """Begin an evaluation. Return its client-side weights, and their version unless it is the newest."""
        self._rows.clear()
        self._layout = layout
        trees = decode_state(state)
        client_model = build_client_model(self._task, self._training.seed, self._device)
        self._model = build_server_model(self._task, self._training.seed, self._device)
        if find_shared_tensor(torch.nn.ModuleList([client_model, self._model]), self._trained_model):
            raise TaskError("validation needs each Task instance to build modules of its own")
        trees["server"]["model"] |= select_inference_weights(trees)[1]
        paired_client = trees.get("paired_client", {})
        trees["client"]["model"] |= paired_client.get("model", {})
        load_model_state(client_model, trees["client"], self._task, self._device)
        load_model_state(self._model, trees["server"], self._task, self._device)
        self._model.eval()
        weights = WeightsCodec(client_model).encode_weights(trees["client"].get("average"))
        return memoryview(weights), paired_client.get("version")

    @torch.no_grad()
    def add_rows(self, client: int, activations: memoryview, labels: memoryview) -> None:
        dtype = get_torch_dtype(self._layout.compute_dtype)
        batches = decode_rows(activations, self._layout.activation).split(self._training.batch_size)
        parts = [self._model(batch.to(self._device, dtype)) for batch in batches]
        if not isinstance(parts[0], torch.Tensor):
            raise TaskError("in evaluation mode, the server model must return one tensor")
        outputs = torch.cat(parts).cpu()
        if outputs.dtype in (torch.float16, torch.bfloat16):  # From autocast. NumPy has no bfloat16.
            outputs = outputs.float()
        self._rows[client].append((outputs, decode_rows(labels, self._layout.label)))

    def _finish_evaluation(self, request: messages.FinishEvaluation) -> messages.EvaluationFinished:
        clients = sorted(self._rows.keys() - request.missing_clients)
        pooled = self.compute_metrics(clients)
        per_client = list(map(self._compute_client_metrics, clients))
        self._rows.clear()
        result = RecordEvaluation(request.step, *pooled, per_client, request.missing_clients)
        return messages.EvaluationFinished(request.evaluation_id, result)

    def _compute_client_metrics(self, client: int) -> ClientMetrics:
        """A metric may be undefined for one client, such as an AUROC without a positive sample."""
        try:
            return ClientMetrics(client, *self.compute_metrics([client]))
        except Exception as error:
            logger.warning("the client with index %d has no metrics: %s", client, describe_exception(error))
            return ClientMetrics(client, sum(len(labels) for _, labels in self._rows[client]), {})

    @torch.no_grad()
    def compute_metrics(self, clients: Iterable[int]) -> tuple[int, dict[str, float]]:
        """Return the number of rows of `clients`, and the finite metrics of all those rows together."""
        if not (parts := [rows for client in clients for rows in self._rows[client]]):
            return 0, {}
        outputs, labels = (torch.cat(tensors) for tensors in zip(*parts, strict=True))
        metrics: dict[str, float | torch.Tensor] = {
            "loss": self._task.compute_loss(outputs, labels),
            **self._task.compute_metrics(outputs, labels),
        }
        values = {str(name): float(value) for name, value in metrics.items()}
        return len(labels), {name: value for name, value in values.items() if math.isfinite(value)}
