"""Runs the server half on the batches of one evaluation, and repeats each on reordered rows."""

import contextlib
import math
from dataclasses import dataclass, field
from typing import NamedTuple

import torch
from torch.utils._pytree import tree_flatten

from gpsl.errors import TaskError
from gpsl.host_memory import measure_available_bytes
from gpsl.ledger.layout import RowType
from gpsl.model.task import Task
from gpsl.model.tensors import decode_rows
from gpsl.replica.trainer.evaluation.evaluation_model import EvaluationModel, flatten_outputs
from gpsl.replica.trainer.evaluation.output_check import OutputCheck, Outputs

MEMORY_CHECK_BYTES = 2**26
"""The collected outputs grow by this much between two measurements of the available memory."""


class Batch(NamedTuple):
    outputs: Outputs
    """Of the server half for `copy_count` copies of the samples, or of `Task.select_metric_inputs`."""
    labels: torch.Tensor
    loss: float
    """Directly after the forward pass, or NaN if it is undefined."""
    copy_count: int = 1
    has_loss_error: bool = False
    """Whether `loss` is NaN because `Task.compute_loss` has raised."""


@dataclass
class ClientRows:
    first_row: torch.Tensor
    """The activations of the client's first sample."""
    batches: list[Batch] = field(default_factory=list)
    check: OutputCheck = field(default_factory=OutputCheck)
    sample_keys: bytearray = field(default_factory=bytearray)
    error: Exception | None = None
    """What the loss or `Task.select_metric_inputs` raised for a batch, if that method is overridden."""


class ValidationRows:
    """Holds the outputs and labels of all clients, because a pooled AUROC needs all of them."""

    def __init__(self, model: EvaluationModel, row_type: RowType, batch_size: int) -> None:
        self._model, self._batch_size = model, batch_size
        self._row_type = row_type
        self.clients: dict[int, ClientRows] = {}
        self.has_selection = type(model.task).select_metric_inputs is not Task.select_metric_inputs
        self._unchecked_bytes = 0

    def add_rows(self, client: int, activations: memoryview, labels: torch.Tensor) -> None:
        batch_bytes = self._batch_size * self._row_type.row_bytes
        for index, batch_labels in enumerate(labels.split(self._batch_size)):
            content = activations[index * batch_bytes : (index + 1) * batch_bytes]
            rows = decode_rows(content, self._row_type)
            stored = self.clients.setdefault(client, ClientRows(rows[0].clone()))
            seed_key = f"{client} {len(stored.batches)}"
            if self.has_selection:
                self._add_selection(stored, self._model.run_forward_pass(rows, seed_key), batch_labels)
                self._check_memory(stored.batches[-1:])
                continue
            copy_count = 2 if len(rows) == 1 < self._batch_size else 1  # `squeeze()` would remove one row.
            rows = torch.cat([rows] * copy_count) if copy_count > 1 else rows
            outputs = self._model.run_forward_pass(rows, seed_key)
            stored.check.record_pass(outputs, len(rows))
            loss = self._compute_batch_loss(outputs, torch.cat([batch_labels] * copy_count))
            batch = Batch(outputs, batch_labels, math.nan if loss is None else loss, copy_count, loss is None)
            stored.batches.append(batch)
            self._check_memory([batch])
            if len(batch_labels) > 1:
                self._check_permutation(stored.check, rows, outputs, seed_key)
            # A reversal or a rotation of fewer rows would commute with the check's permutation.
            samples = [(stored.first_row, stored.batches[0])] * 2 + [(rows[len(rows) // 2], batch)] * 3
            self._check_first_rows(stored.check, samples)
            if not stored.check.has_combinable_shapes:
                raise build_pooling_error()

    def finish_check(self) -> OutputCheck:
        """Return the evidence of all clients, with that of joint passes on their first samples."""
        check, clients = OutputCheck(), [stored for _, stored in sorted(self.clients.items())]
        for stored in clients:
            check.merge_check(stored.check)
        samples = [(stored.first_row, stored.batches[0]) for stored in clients]
        for start in range(0, len(samples), self._batch_size):
            self._check_first_rows(
                check, [samples[0], *samples[start : start + self._batch_size], samples[0]]
            )
        return check

    def _check_memory(self, added_batches: list[Batch]) -> None:
        """Raise once a copy of the outputs no longer fits. The metrics need one, so they would fail too."""
        self._unchecked_bytes += _count_bytes(added_batches)
        if self._unchecked_bytes >= MEMORY_CHECK_BYTES:
            self._unchecked_bytes = 0
            byte_count = sum(_count_bytes(stored.batches) for stored in self.clients.values())
            with contextlib.suppress(OSError, KeyError):  # The host has no `/proc`.
                if byte_count > (available_bytes := measure_available_bytes()):
                    raise MemoryError(
                        f"the outputs have {byte_count:,} bytes, and {available_bytes:,} are available"
                    )

    def _add_selection(self, stored: ClientRows, outputs: Outputs, labels: torch.Tensor) -> None:
        try:
            loss = self._model.compute_loss(outputs, labels)
            if math.isnan(loss) and has_divergence(outputs):
                loss = math.inf  # The mean omits a batch whose labels are all ignored, but no divergence.
            selection = self._model.task.select_metric_inputs(outputs.copy_tree(), labels.clone())
            if not (isinstance(selection, tuple | list) and len(selection) == 2):
                raise TaskError("select_metric_inputs must return a pair: the arguments of compute_metrics")
            selected = flatten_outputs(selection, "select_metric_inputs", len(labels))
            stored.batches.append(Batch(selected, labels, loss))
        except Exception as error:  # One client's invalid label must not void the others' metrics.
            stored.error = stored.error or error.with_traceback(None)

    def _run_check_pass(self, check: OutputCheck, rows: torch.Tensor, seed_key: str) -> Outputs:
        try:
            outputs = self._model.run_forward_pass(rows, seed_key)
        except Exception:  # The model needs more rows than a client's last batch may have.
            outputs, check.has_failed_pass = Outputs(*tree_flatten(())), True
        check.record_pass(outputs, len(rows))
        return outputs

    def _check_permutation(self, check: OutputCheck, rows: torch.Tensor, outputs: Outputs, key: str) -> None:
        """`outputs` is for `rows` and the seed `key`. The permutation is one cycle, so every row moves."""
        if not check.has_combinable_shapes:
            return
        cycle = torch.randperm(len(rows), generator=torch.Generator().manual_seed(0), device="cpu")
        order = cycle.roll(1)[cycle.argsort()]
        permuted = self._run_check_pass(check, rows[order], key)
        if random_indices := check.list_changed_leaves(outputs, permuted, order):
            reseeded = self._run_check_pass(check, rows, f"other {key}")
            random_indices &= check.list_changed_leaves(outputs, reseeded, slice(None))
        check.compare_permuted_rows(outputs, permuted, order, random_indices)
        # Noise belongs to a row's index. So the even rows must stay equal if they replace the odd ones.
        even_indices = torch.arange(len(rows), device="cpu") // 2 * 2
        for inputs, expected in ((rows, outputs), (rows[order], permuted)) if random_indices else ():
            actual = self._run_check_pass(check, inputs[even_indices], key)
            is_replaced = (inputs[even_indices] != inputs).reshape(len(rows), -1).any(1)
            check.compare_kept_rows(expected, actual, is_replaced)

    def _check_first_rows(self, check: OutputCheck, samples: list[tuple[torch.Tensor, Batch]]) -> None:
        """Run single rows of several batches together. All sort keys of one batch may be equal."""
        if not check.has_combinable_shapes:
            return
        rows, batches = torch.stack([row for row, _ in samples]), [batch for _, batch in samples]
        outputs = self._run_check_pass(check, rows, "first rows")
        if not check.has_auxiliary_loss and not math.isnan((batch := batches[-1]).loss):
            labels = torch.cat([batch.labels] * batch.copy_count)
            check.has_auxiliary_loss = self._compute_batch_loss(batch.outputs, labels) != batch.loss
        self._check_permutation(check, rows, outputs, "first rows")

    def _compute_batch_loss(self, outputs: Outputs, labels: torch.Tensor) -> float | None:
        try:
            return self._model.compute_loss(outputs, labels)
        except Exception:  # The loss may be undefined for few rows. An error of all rows recurs when pooling.
            return None


def build_pooling_error() -> TaskError:
    return TaskError(
        "validation cannot concatenate the server model's outputs. Return one row for each sample, in "
        "dimension 0 and in the order of the input, or define Task.select_metric_inputs"
    )


def _count_bytes(batches: list[Batch]) -> int:
    return sum(
        x.nbytes
        for batch in batches
        for x in (*batch.outputs.leaves, batch.labels)
        if x is not None and not x.is_sparse
    )


def has_divergence(outputs: Outputs) -> bool:
    """Return whether `outputs` explain a loss of NaN. A logit of -inf only masks a class."""
    leaves = (x for x in outputs.leaves if x is not None and x.is_floating_point())
    return any((x.isnan() | x.isposinf()).any() for x in leaves)
