"""A validation metric, and which of two evaluations is better by it.

Pooled values are comparable only if they cover the same samples. Other evaluations are compared on the
clients that both cover, by the mean of those clients' own values, weighted by their sample counts.
"""

import hashlib
import math
from typing import NamedTuple, Self

import msgspec

from gpsl.errors import ConfigurationError
from gpsl.ledger.commands import ClientMetrics, RecordEvaluation

LOSS = "loss"
MIN_COUNT_RATIO = 0.95
"""Two values of a client are comparable if the smaller sample count is this share of the larger one."""


class MetricGoal(NamedTuple):
    name: str
    is_minimized: bool

    @classmethod
    def parse(cls, text: str) -> Self:
        """Accept NAME:min or NAME:max, and the name alone for the default metrics."""
        name, _, direction = text.rpartition(":")
        if name and direction in ("min", "max"):
            return cls(name, direction == "min")
        if text in (LOSS, "accuracy") or text.startswith("auroc_"):
            return cls(text, text == LOSS)
        raise ConfigurationError(
            f"metric {text!r} is not loss, accuracy or auroc_*, so it needs a direction; "
            f"write '{text}:min' or '{text}:max'"
        )

    def get_score(self, result: RecordEvaluation | ClientMetrics) -> float | None:
        """Return a value for which higher is better, or None if `result` has no finite one."""
        value = result.metrics.get(self.name, math.nan)
        return (-value if self.is_minimized else value) if math.isfinite(value) else None

    def compute_improvement(
        self,
        evaluation: RecordEvaluation,
        baseline: RecordEvaluation,
        min_count_ratio: float = MIN_COUNT_RATIO,
    ) -> float:
        """Return a value that is positive if `evaluation` is better. Both must have a score."""
        if not has_same_samples(evaluation, baseline):
            # A metric may be undefined for every single client, such as an AUROC with one class each.
            for goal in (self, MetricGoal.parse(LOSS)):
                improvement = goal._compare_common_clients(evaluation, baseline, min_count_ratio)
                if improvement is not None:
                    return improvement
        improvement = self._subtract_scores(evaluation, baseline)
        assert improvement is not None
        return improvement

    def _compare_common_clients(
        self, evaluation: RecordEvaluation, baseline: RecordEvaluation, min_count_ratio: float
    ) -> float | None:
        """A client whose values are not comparable counts only if that holds for all clients."""
        baseline_results = {result.client: result for result in baseline.clients}
        differences = [
            (difference, result.sample_count, other.sample_count)
            for result in evaluation.clients
            if (other := baseline_results.get(result.client))
            and (difference := self._subtract_scores(result, other)) is not None
        ]
        differences = [
            entry for entry in differences if min(entry[1:]) >= min_count_ratio * max(entry[1:])
        ] or differences
        if not (sample_count := sum(min(counts) for _, *counts in differences)):
            return None
        return math.fsum(difference * min(counts) for difference, *counts in differences) / sample_count

    def _subtract_scores(self, *results: RecordEvaluation | ClientMetrics) -> float | None:
        score, other_score = map(self.get_score, results)
        return None if score is None or other_score is None else score - other_score


def has_same_samples(evaluation: RecordEvaluation, other: RecordEvaluation) -> bool:
    return _get_sample_counts(evaluation) == _get_sample_counts(other)


def is_separated_by_skips(evaluation: RecordEvaluation, other: RecordEvaluation) -> bool:
    """Return whether skipped samples have made most of the common clients' samples incomparable."""
    counts, other_counts = _get_sample_counts(evaluation), _get_sample_counts(other)
    pairs = {
        client: sorted([counts[client], other_counts[client]]) for client in counts.keys() & other_counts
    }
    incomparable_count = sum(
        larger
        for client, (smaller, larger) in pairs.items()
        if smaller < MIN_COUNT_RATIO * larger
        and evaluation.skipped_samples.get(client) != other.skipped_samples.get(client)
    )
    return 2 * incomparable_count > sum(larger for _, larger in pairs.values())


def hash_sample_counts(evaluation: RecordEvaluation) -> str:
    """Return a key that is equal for evaluations for which `has_same_samples` holds."""
    counts = sorted(_get_sample_counts(evaluation).items())
    return hashlib.blake2b(msgspec.msgpack.encode(counts), digest_size=12).hexdigest()


def _get_sample_counts(evaluation: RecordEvaluation) -> dict[int, int]:
    return {result.client: result.sample_count for result in evaluation.clients}
