"""Tracks the best of a run's evaluations, for early stopping and for `gpsl export --best`.

Comparisons on common clients are not transitive. So an evaluation on other samples than the best one must
also beat the earlier best ones, and the best result on its own samples.
"""

import msgspec
from msgspec.structs import replace

from gpsl.ledger.commands import RecordEvaluation
from gpsl.ledger.metric_goal import LOSS, MetricGoal, has_same_samples


class Ranking(msgspec.Struct):
    records: list[RecordEvaluation] = []
    """The best evaluation on each set of samples."""
    best_steps: list[int] = []
    """The steps of those records that have been the best evaluation. The last one is the best now."""

    def add_evaluation(self, evaluation: RecordEvaluation, goal: MetricGoal) -> bool:
        """Return whether `evaluation`, which must have a score, is the new best one."""
        previous = next((record for record in self.records if has_same_samples(record, evaluation)), None)
        if previous and goal.compute_improvement(evaluation, previous) <= 0:
            return False
        others = [record for record in self.records if record is not previous]
        rivals = [record for record in others if record.step in self.best_steps]
        is_best = (previous is not None and previous.step == self.best_steps[-1]) or all(
            goal.compute_improvement(evaluation, rival) > 0 for rival in rivals
        )
        self.records = [*others, _select_metrics(evaluation, {goal.name, LOSS})]
        if is_best:
            self.best_steps = [*(rival.step for rival in rivals), evaluation.step]
        return is_best


def _select_metrics(evaluation: RecordEvaluation, names: set[str]) -> RecordEvaluation:
    """Every snapshot holds the records, so they keep only the clients' metrics that a comparison reads."""
    clients = [
        replace(result, metrics={name: value for name, value in result.metrics.items() if name in names})
        for result in evaluation.clients
    ]
    return replace(evaluation, clients=clients)
