"""Decides from the committed evaluations whether a run has stopped improving."""

from typing import Self

import msgspec

from gpsl.ledger.commands import RecordEvaluation
from gpsl.ledger.metric_goal import MetricGoal
from gpsl.settings import TrainingSettings


class EarlyStopping(msgspec.Struct):
    metric: str
    max_unimproved_count: int
    best_score: float | None = None
    best_step: int | None = None
    unimproved_count: int = 0
    """The evaluations since the best one, or since an operator continued the run."""
    best_missing_count: int = 0
    """The departed clients that the best evaluation omits."""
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
        """Return why `evaluation` cannot be used, or an empty string. A partial one is ignored."""
        if evaluation.is_partial:
            return ""
        goal = MetricGoal.parse(self.metric)
        if (score := goal.get_score(evaluation)) is None:
            cause = evaluation.error or f"its metrics are {', '.join(evaluation.metrics) or 'empty'}"
            return (
                f"the evaluation of step {evaluation.step} has no {goal.name!r} for early stopping: {cause}"
            )
        if self.best_score is None or score > self.best_score:
            self.best_score, self.best_step, self.unimproved_count = score, evaluation.step, 0
            self.best_missing_count = len(evaluation.missing_clients)
        elif evaluation.step > self.restart_step:
            self.unimproved_count += 1
        return ""
