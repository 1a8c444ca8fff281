"""Recomputes one run's metrics on subsets of its validation samples.

Each run needs a process of its own, because two Tasks may have modules of the same name.
"""

import contextlib
import functools
import math
from typing import TYPE_CHECKING, Any

import msgspec
import numpy as np

from gpsl.deployment.packages.archive import install_temporarily
from gpsl.errors import TaskError
from gpsl.host_memory import limit_allocations
from gpsl.ledger.commands import RecordEvaluation
from gpsl.ledger.sample_results import KEY_BYTES, SampleResults
from gpsl.planning.comparison.intervals import Replicates, compute_replicates
from gpsl.planning.comparison.pairing import list_first_rows
from gpsl.sampling.draws import Array
from gpsl.settings import RunSettings

if TYPE_CHECKING:
    from gpsl.model.task import Task

TOLERANCE = 1e-4
"""Between a recorded and a recomputed metric, since another host may round differently."""


class Subset(msgspec.Struct):
    """Each field has an int64 for each sample."""

    rows: bytes
    groups: bytes


class RecomputationRequest(msgspec.Struct):
    settings: RunSettings
    archive: bytes | None
    """The run's verified Task package. None imports the Task from this host."""
    evaluation: RecordEvaluation
    results: SampleResults
    subsets: list[Subset]


class Recomputation(msgspec.Struct):
    replicates: list[Replicates]
    """For each subset, with only those metrics whose recorded value this host reproduces."""
    task_problem: str = ""
    """Why the default metrics have replaced those of the Task."""


def recompute_metrics(request: RecomputationRequest) -> Recomputation:
    import torch

    torch.set_num_threads(1)  # More threads are far slower on busy cores.
    settings, task, task_problem = request.settings, None, ""
    with contextlib.ExitStack() as stack:
        if request.archive is not None:
            stack.enter_context(install_temporarily(request.archive, settings.training.task))
        try:
            task = _build_task(settings)
        except TaskError as error:
            task_problem = str(error)
        metrics = _StoredMetrics(request.results, task, settings.training.seed)
        replicates = [
            compute_replicates(
                functools.partial(metrics.compute_masked, np.frombuffer(subset.rows, np.int64)),
                np.frombuffer(subset.groups, np.int64),
            )
            for subset in request.subsets
        ]
        names = _list_reproduced_metrics(request, metrics)  # Last, since a metric may accumulate state.
    return Recomputation(
        [[{name: x[name] for name in names if name in x} for x in subset] for subset in replicates],
        task_problem,
    )


class _StoredMetrics:
    def __init__(self, results: SampleResults, task: "Task | None", seed: int) -> None:
        from torch.utils._pytree import tree_flatten

        from gpsl.model.state.codec import decode_tree

        self._leaves, self._structure = tree_flatten(decode_tree(results.inputs))
        self._row_leaves, self._task, self._seed = results.row_leaves, task, seed

    def compute_masked(self, rows: Array, mask: Array) -> dict[str, float]:
        return self.compute_values(rows[mask])

    def compute_values(self, rows: Array) -> dict[str, float]:
        """Return the finite metrics of `rows`. One that raises is undefined for them."""
        import torch

        from gpsl.model.metrics import compute_default_metrics
        from gpsl.model.randomness import seed_generators

        values: dict[str, Any] = {}
        compute_metrics = self._task.compute_metrics if self._task else compute_default_metrics
        seed_generators(torch.device("cpu"), self._seed, "comparison")
        with torch.no_grad(), limit_allocations():
            with contextlib.suppress(Exception):
                values |= {"loss": float(self._task.compute_loss(*self._select(rows)))} if self._task else {}
            with contextlib.suppress(Exception):
                items = compute_metrics(*self._select(rows)).items()
                values |= {str(name): float(value) for name, value in items if value is not None}
        return {name: value for name, value in values.items() if math.isfinite(value)}

    def _select(self, rows: Array) -> Any:
        pairs = zip(self._leaves, self._row_leaves, strict=True)
        indices = np.array(rows)
        return self._structure.unflatten([x[indices] if has_rows else x for x, has_rows in pairs])


def _build_task(settings: RunSettings) -> "Task":
    """The loss and the metrics may read what the builders assign."""
    import torch

    from gpsl.model.loading import build_client_model, build_server_model, load_task

    task = load_task(settings)
    for build_model in (build_client_model, build_server_model):
        build_model(task, settings.training.seed, torch.device("cpu")).eval()
    return task


def _list_reproduced_metrics(request: RecomputationRequest, metrics: _StoredMetrics) -> list[str]:
    """A metric differs if it reads trained state, or this host has other Task code than the run."""
    evaluation, keys = request.evaluation, request.results.keys
    recorded, rows = evaluation.metrics, np.arange(sum(map(len, keys.values())) // KEY_BYTES)
    if len(rows) != evaluation.sample_count:  # The pooled values include clients that are not stored.
        largest = max((c for c in evaluation.clients if c.client in keys), key=lambda c: c.sample_count)
        recorded, rows = largest.metrics, list_first_rows(keys)[largest.client] + rows[: largest.sample_count]
    values = metrics.compute_values(rows)
    return [
        name
        for name in evaluation.metrics
        if name in recorded and math.isclose(values.get(name, math.nan), recorded[name], rel_tol=TOLERANCE)
    ]
