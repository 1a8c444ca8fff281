"""Compares two evaluations on their common samples, pooled and for the smallest clients."""

from typing import NamedTuple

import msgspec
import numpy as np

from gpsl.errors import GpslError
from gpsl.ledger.sample_results import SampleResults
from gpsl.ledger.state import PastRun
from gpsl.planning.comparison.intervals import Difference, estimate_differences, select_widest_intervals
from gpsl.planning.comparison.pairing import Pairs, find_equal_labels, pair_samples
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
    relabeled_count: int | None
    """The samples of both runs that are omitted for their unequal labels. None if those are incomparable."""


def compare_evaluations(first: ComparedRun, second: ComparedRun) -> Comparison:
    pairs, relabeled_count = _pair_equal_samples(first.results, second.results)
    clients = np.unique(pairs.clients).tolist()
    sizes = {c: max(side.run.max_sample_counts.get(c, 0) for side in (first, second)) for c in clients}
    if not any(sizes.values()):
        sizes = dict(enumerate(np.bincount(pairs.clients).tolist()))
    ranked_clients = sorted([c for c in clients if sizes[c]], key=sizes.__getitem__)
    smallest = sorted(ranked_clients[: max(1, int(len(ranked_clients) * SMALLEST_CLIENT_FRACTION))])
    masks = [np.isin(pairs.clients, subset) for subset in (clients, smallest)]
    groupings = np.unique([pairs.first_groups, pairs.second_groups], axis=0)  # Either may lack the patients.
    with WorkerPool(2) as pool:
        futures = []
        for (run, results, archive), rows in ((first, pairs.first_rows), (second, pairs.second_rows)):
            assert run.evaluation
            subsets = [
                Subset(rows[mask].tobytes(), groups[mask].tobytes()) for mask in masks for groups in groupings
            ]
            request = RecomputationRequest(run.settings, archive, run.evaluation, results, subsets)
            futures.append(pool.submit_call(recompute_metrics, request))
        a, b = (future.result() for future in futures)
    counts = [int(mask.sum()) for mask in masks]
    replicates, comparisons = zip(a.replicates, b.replicates, strict=True), []
    for subset, count in zip((clients, smallest), counts, strict=True):
        estimates = [estimate_differences(*next(replicates), count) for _ in groupings]
        comparisons.append(SubsetComparison(subset, count, select_widest_intervals(estimates)))
    task_problems = list(dict.fromkeys(filter(None, (a.task_problem, b.task_problem))))
    return Comparison(comparisons[0], comparisons[1], task_problems, relabeled_count)


def _pair_equal_samples(first: SampleResults, second: SampleResults) -> tuple[Pairs, int | None]:
    """Also return `Comparison.relabeled_count`."""
    pairs = pair_samples(first.keys, second.keys)
    if not len(pairs.clients):
        raise GpslError(
            "the two evaluations have no validation sample in common. If the Tasks transform their inputs "
            "differently, both datasets need the same sample ids. If the clients have renewed their keys in "
            "between, `gpsl evaluate` both exports"
        )
    if (is_equal := find_equal_labels(first, second, pairs)) is None:
        return pairs, None
    if not is_equal.any():
        raise GpslError(
            f"all {len(is_equal):,} common samples have other labels in the two evaluations; `gpsl evaluate` "
            "both exports with Tasks that load the same labels"
        )
    return Pairs(*(values[is_equal] for values in pairs)), int(np.count_nonzero(~is_equal))
