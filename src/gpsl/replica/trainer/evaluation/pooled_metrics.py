"""Computes the loss and the metrics for any set of clients, once an evaluation has all its rows."""

import contextlib
import functools
import math
import statistics
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import torch

from gpsl.errors import TaskError
from gpsl.logs import escape_surrogates
from gpsl.model.loading import convert_task_errors
from gpsl.replica.trainer.evaluation.evaluation_model import EvaluationModel
from gpsl.replica.trainer.evaluation.grouped_loss import (
    MAX_GROUP_ROWS,
    compute_grouped_loss,
    has_superlinear_memory,
)
from gpsl.replica.trainer.evaluation.output_check import OutputKind, Outputs
from gpsl.replica.trainer.evaluation.validation_rows import (
    Batch,
    ValidationRows,
    build_pooling_error,
    has_divergence,
)


class PooledMetrics:
    def __init__(self, model: EvaluationModel, rows: ValidationRows) -> None:
        """Raise `TaskError` if no client's result would be right."""
        self._model, self._rows = model, rows
        model.check_constants()
        if rows.has_selection or not rows.clients:
            self._restore_state = model.save_state()
            return
        check, first_row = rows.finish_check(), rows.clients[min(rows.clients)].first_row
        if (kinds := check.list_kinds()) is None:
            raise build_pooling_error()
        self._kinds, self._has_batch_term = kinds, check.has_auxiliary_loss or OutputKind.SCALAR in kinds
        model.run_forward_pass(torch.stack([first_row] * 2))  # The loss may read what any pass stores.
        self._restore_state = model.save_state()

    def compute_values(self, clients: Iterable[int]) -> tuple[int, dict[str, float]]:
        """Return the number of samples of `clients`, and the metrics of all those samples together."""
        batches: list[Batch] = []
        for stored in filter(None, map(self._rows.clients.get, clients)):
            if stored.error:
                raise stored.error
            batches += stored.batches
        if not batches:
            return 0, {}
        labels = torch.cat([batch.labels for batch in batches])
        sample_count = len(labels)
        if self._rows.has_selection:
            self._restore_state()
            loss, (outputs, labels) = _average_losses(batches), _concatenate_selections(batches).copy_tree()
        else:
            loss, pooled = self._combine_batches(batches, labels)
            outputs = pooled.structure.unflatten(pooled.leaves)
        self._model.seed_generators("metrics")
        metrics: dict[str, Any] = {"loss": loss, **self._model.task.compute_metrics(outputs, labels)}
        with convert_task_errors("converting the results of compute_metrics to numbers"):
            return sample_count, {
                escape_surrogates(str(name)): math.nan if value is None else float(value)
                for name, value in metrics.items()
            }

    def collect_inputs(self, batches: list[Batch]) -> tuple[Any, list[bool]]:
        """Return the arguments of `compute_metrics`, and whether each leaf has a row for each sample."""
        if self._rows.has_selection:
            selection = _concatenate_selections(batches)
            row_leaves = [leaf is not None for leaf in selection.leaves]
            if all(x is None or x.shape[:1] == b.labels.shape[:1] for b in batches for x in b.outputs.leaves):
                return selection.structure.unflatten(selection.leaves), row_leaves
        else:
            leaves = [_combine_leaves(batches, index, kind) for index, kind in enumerate(self._kinds)]
            inputs = batches[0].outputs.structure.unflatten(leaves), torch.cat([x.labels for x in batches])
            return inputs, [*(kind is OutputKind.ROWS for kind in self._kinds), True]
        raise TaskError(
            "the arguments of compute_metrics do not have one row for each sample; return such tensors from "
            "Task.select_metric_inputs"
        )

    def _combine_batches(self, batches: list[Batch], labels: torch.Tensor) -> tuple[float, Outputs]:
        leaves = [_combine_leaves(batches, index, kind) for index, kind in enumerate(self._kinds)]
        outputs = Outputs(leaves, batches[0].outputs.structure)

        def select_rows(indices: torch.Tensor | slice) -> Outputs:
            self._restore_state()
            pairs = zip(outputs.leaves, self._kinds, strict=True)
            return outputs._replace(
                leaves=[x[indices] if kind is OutputKind.ROWS else x for x, kind in pairs]
            )

        def average_losses() -> float:
            with contextlib.suppress(Exception):  # `compute_metrics` may read what the loss stores.
                self._model.compute_loss(select_rows(slice(len(batches[0].labels))), batches[0].labels)
            return _average_losses(batches)

        undefined_batches = [batch for batch in batches if math.isnan(batch.loss)]
        if self._has_batch_term and not undefined_batches:
            return average_losses(), outputs
        try:
            if (loss := self._compute_grouped_loss(select_rows, labels)) is None:
                loss = self._model.compute_loss(select_rows(slice(None)), labels)
        except Exception:  # The model may store an auxiliary output, which has the rows of only one batch.
            if not self._has_batch_term or any(batch.has_loss_error for batch in batches):
                raise
            loss = average_losses()
            return math.nan if any(has_divergence(x.outputs) for x in undefined_batches) else loss, outputs
        # The pooled loss shows whether a batch's NaN is a divergence, or the result of ignored labels.
        if self._has_batch_term and math.isfinite(loss) and not math.isnan(mean := _average_losses(batches)):
            return mean, outputs
        return loss, outputs

    def _compute_grouped_loss(
        self, get_outputs: Callable[[torch.Tensor], Outputs], labels: torch.Tensor
    ) -> float | None:
        """Return None if one call of the loss can take all samples. `get_outputs` takes their indices."""

        def prepare_loss(indices: torch.Tensor) -> Callable[[], float]:
            return functools.partial(self._model.compute_loss, get_outputs(indices), labels[indices])

        if len(labels) <= MAX_GROUP_ROWS or not has_superlinear_memory(prepare_loss, len(labels)):
            return None
        return compute_grouped_loss(lambda indices: prepare_loss(indices)(), len(labels))


def _average_losses(batches: Sequence[Batch]) -> float:
    if not (defined := [batch for batch in batches if not math.isnan(batch.loss)]):
        return math.nan
    return statistics.fmean([batch.loss for batch in defined], [len(batch.labels) for batch in defined])


def _combine_leaves(batches: Sequence[Batch], index: int, kind: OutputKind) -> torch.Tensor | None:
    values, counts = [x.outputs.leaves[index] for x in batches], [len(x.labels) for x in batches]
    if kind is OutputKind.ROWS:
        return torch.cat([value[:count] for value, count in zip(values, counts, strict=True)])
    if kind is OutputKind.SCALAR:
        weights = torch.tensor(counts, dtype=torch.float64)
        return (torch.stack(values).double() @ weights / weights.sum()).to(values[0])
    return None if values[0] is None else torch.clone(values[0])


def _concatenate_selections(batches: Sequence[Batch]) -> Outputs:
    structure = batches[0].outputs.structure
    if any(batch.outputs.structure != structure for batch in batches):
        raise TaskError("select_metric_inputs must return the same keys and containers for every batch")
    columns = zip(*(batch.outputs.leaves for batch in batches), strict=True)
    tensors = ([torch.atleast_1d(x) for x in column if x is not None] for column in columns)
    return Outputs([torch.cat(parts) if parts else None for parts in tensors], structure)
