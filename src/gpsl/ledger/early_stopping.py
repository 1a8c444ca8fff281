"""Decides from the committed evaluations whether a run has stopped improving."""

from typing import Self

import msgspec

from gpsl.ledger.commands import RecordEvaluation
from gpsl.ledger.metric_goal import MetricGoal
from gpsl.settings import TrainingSettings


class EarlyStopping(msgspec.Struct):
    metric: str
    max_unimproved_count: int
    best_step: int | None = None
    unimproved_count: int = 0
    """The evaluations since the best one, or since an operator continued the run."""
    best_evaluation: RecordEvaluation | None = None
    restart_step: int = 0
    """The step of the last continuation. Its evaluation may commit before or after the continuation."""

    @classmethod
    def from_settings(cls, training: TrainingSettings) -> Self | None:
        metric = training.early_stopping_metric
        return cls(metric, training.early_stopping_evaluations) if metric else None

    @property
    def is_triggered(self) -> bool:
        return self.unimproved_count >= self.max_unimproved_count

    def restart_count(self, step: int) -> None:
        self.unimproved_count, self.restart_step = 0, step

    def add_evaluation(self, evaluation: RecordEvaluation) -> str:
        """Return why `evaluation` cannot be used, or an empty string.

        A partial one is ignored. A non-finite value is no improvement, and counts only after a finite one.
        """
        if evaluation.is_partial:
            return ""
        goal = MetricGoal.parse(self.metric)
        has_score, best = goal.get_score(evaluation) is not None, self.best_evaluation
        if not has_score and goal.name not in evaluation.non_finite_metrics:
            cause = evaluation.error or f"its metrics are {', '.join(evaluation.metrics) or 'empty'}"
            return (
                f"the evaluation of step {evaluation.step} has no {goal.name!r} for early stopping: {cause}"
            )
        if best and not evaluation.is_compared_by_client:
            best = msgspec.structs.replace(best, clients=evaluation.clients)
        if has_score and (best is None or goal.compute_improvement(evaluation, best) > 0):
            self.best_evaluation, self.best_step, self.unimproved_count = evaluation, evaluation.step, 0
        elif best and evaluation.step > self.restart_step:
            self.unimproved_count += 1
        return ""
