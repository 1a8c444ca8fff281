"""Tracks the best of a run's evaluations, for early stopping and for `gpsl export --best`.

Comparisons on common clients are not transitive. So an evaluation on other samples than the best one must
also beat the earlier best ones, and the best result on its own samples.
"""

import msgspec
from msgspec.structs import replace

from gpsl.ledger.commands import RecordEvaluation
from gpsl.ledger.metric_goal import (
    LOSS,
    MetricGoal,
    has_same_samples,
    hash_sample_counts,
    is_separated_by_skips,
)


class Ranking(msgspec.Struct):
    records: list[RecordEvaluation] = []
    """The evaluations that have been the best one, and that none on the same samples has beaten."""
    best_steps: list[int] = []
    """The steps of `records` when its last one, which is the best now, was added."""
    other_scores: dict[str, float] = {}
    """The best score on each other set of samples, by `hash_sample_counts`."""

    def is_incomparable(self, evaluation: RecordEvaluation) -> bool:
        """Return whether skipped samples separate `evaluation` from the best. A new ranking starts."""
        return bool(self.records) and is_separated_by_skips(evaluation, self.records[-1])

    def add_evaluation(self, evaluation: RecordEvaluation, goal: MetricGoal) -> bool:
        """Return whether `evaluation`, which must have a score, is the new best one."""
        key, score = hash_sample_counts(evaluation), goal.get_score(evaluation)
        assert score is not None
        previous = next((record for record in self.records if has_same_samples(record, evaluation)), None)
        previous_score = goal.get_score(previous) if previous else self.other_scores.get(key)
        if previous_score is not None and score <= previous_score:
            return False
        self.records = [record for record in self.records if record is not previous]
        is_best = (previous is not None and previous.step == self.best_steps[-1]) or all(
            goal.compute_improvement(evaluation, record) > 0 for record in self.records
        )
        if is_best:
            self.records.append(_select_metrics(evaluation, {goal.name, LOSS}))
            self.best_steps = [record.step for record in self.records]
            self.other_scores.pop(key, None)
        else:
            self.other_scores[key] = score
        return is_best


def _select_metrics(evaluation: RecordEvaluation, names: set[str]) -> RecordEvaluation:
    """Every snapshot holds the records, so they keep only the clients' metrics that a comparison reads."""
    clients = [
        replace(result, metrics={name: value for name, value in result.metrics.items() if name in names})
        for result in evaluation.clients
    ]
    return replace(evaluation, clients=clients)
