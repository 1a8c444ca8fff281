"""Tracks the checkpoint that `gpsl export --best` would select for each metric, so that it is kept."""

import msgspec

from gpsl.ledger.commands import RecordEvaluation
from gpsl.ledger.metric_goal import LOSS, MetricGoal
from gpsl.ledger.ranking import Ranking


class BestCheckpoints(msgspec.Struct):
    rankings: dict[str, Ranking] = {}
    """Of the complete evaluations, by metric and direction."""
    partial_rankings: dict[str, Ranking] = {}
    """Only for the metrics that no complete evaluation has."""
    has_new_code: bool = False
    """Whether the Task's code has changed since the last evaluation. The next one starts new rankings."""
    earlier_best_steps: list[int] = []
    """Of the rankings under earlier code or on other samples, with which no later result compares."""

    def add_evaluation(self, evaluation: RecordEvaluation) -> None:
        if self.has_new_code:
            self.earlier_best_steps = sorted(self.list_steps())
            self.rankings, self.partial_rankings, self.has_new_code = {}, {}, False
        for goal in (goal for name in evaluation.metrics for goal in _list_goals(name)):
            key = f"{goal.name}:{'min' if goal.is_minimized else 'max'}"
            if goal.get_score(evaluation) is None or (evaluation.is_partial and key in self.rankings):
                continue
            if not evaluation.is_partial:
                self.partial_rankings.pop(key, None)
            rankings = self.partial_rankings if evaluation.is_partial else self.rankings
            if key in rankings and rankings[key].is_incomparable(evaluation):
                self.earlier_best_steps = sorted({*self.earlier_best_steps, *rankings.pop(key).best_steps})
            rankings.setdefault(key, Ranking()).add_evaluation(evaluation, goal)

    def list_steps(self) -> set[int]:
        rankings = *self.rankings.values(), *self.partial_rankings.values()
        return {step for ranking in rankings for step in ranking.best_steps}.union(self.earlier_best_steps)


def _list_goals(metric_name: str) -> list[MetricGoal]:
    """Only the operator knows the direction of a Task's own metric, whose name may start with `auroc_`."""
    if metric_name in (LOSS, "accuracy", "auroc_mean"):
        return [MetricGoal.parse(metric_name)]
    return [MetricGoal(metric_name, True), MetricGoal(metric_name, False)]
