"""Compares two evaluations on their common samples, pooled and for the smallest clients."""

from typing import NamedTuple

import msgspec
import numpy as np

from gpsl.errors import GpslError
from gpsl.ledger.sample_results import SampleResults
from gpsl.ledger.state import PastRun
from gpsl.planning.comparison.intervals import Difference, estimate_differences
from gpsl.planning.comparison.pairing import pair_samples
from gpsl.planning.comparison.recomputation import RecomputationRequest, Subset, recompute_metrics
from gpsl.planning.workers import WorkerPool

SMALLEST_CLIENT_FRACTION = 0.1


class ComparedRun(NamedTuple):
    run: PastRun
    results: SampleResults
    archive: bytes | None


class SubsetComparison(msgspec.Struct):
    clients: list[int]
    sample_count: int
    metrics: dict[str, Difference]


class Comparison(NamedTuple):
    pooled: SubsetComparison
    smallest_clients: SubsetComparison
    """The tenth of `pooled.clients` with the fewest training samples, or without any, common samples."""
    task_problems: list[str]


def compare_evaluations(first: ComparedRun, second: ComparedRun) -> Comparison:
    pairs = pair_samples(first.results.keys, second.results.keys)
    if not (clients := np.unique(pairs.clients).tolist()):
        raise GpslError(
            "the two evaluations have no validation sample in common. If the Tasks transform their inputs "
            "differently, both datasets need the same sample ids"
        )
    sizes = {c: max(side.run.max_sample_counts.get(c, 0) for side in (first, second)) for c in clients}
    if not any(sizes.values()):
        sizes = dict(enumerate(np.bincount(pairs.clients).tolist()))
    ranked_clients = sorted([c for c in clients if sizes[c]], key=sizes.__getitem__)
    smallest = sorted(ranked_clients[: max(1, int(len(ranked_clients) * SMALLEST_CLIENT_FRACTION))])
    masks = [np.isin(pairs.clients, subset) for subset in (clients, smallest)]
    with WorkerPool(2) as pool:
        futures = []
        for (run, results, archive), rows in ((first, pairs.first_rows), (second, pairs.second_rows)):
            assert run.evaluation
            subsets = [Subset(rows[mask].tobytes(), pairs.groups[mask].tobytes()) for mask in masks]
            request = RecomputationRequest(run.settings, archive, run.evaluation, results, subsets)
            futures.append(pool.submit_call(recompute_metrics, request))
        a, b = (future.result() for future in futures)
    counts = [int(mask.sum()) for mask in masks]
    pooled, small = (
        SubsetComparison(subset, count, estimate_differences(replicates[0], replicates[1], count))
        for subset, count, *replicates in zip(
            (clients, smallest), counts, a.replicates, b.replicates, strict=True
        )
    )
    return Comparison(pooled, small, list(dict.fromkeys(filter(None, (a.task_problem, b.task_problem)))))
