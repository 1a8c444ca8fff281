"""Decides from the committed evaluations whether a run has stopped improving."""

from typing import Self

import msgspec

from gpsl.ledger.commands import Build, RecordEvaluation
from gpsl.ledger.metric_goal import MetricGoal, is_separated_by_skips
from gpsl.ledger.ranking import Ranking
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
    ranking: Ranking | None = None
    has_new_code: bool = False
    """Whether the Task's code has changed since the last evaluation. The next one starts a new ranking."""
    earlier_best_steps: list[int] = []
    """The best step under each earlier code or set of samples. Their checkpoints are kept."""

    @classmethod
    def from_settings(cls, training: TrainingSettings) -> Self | None:
        metric = training.early_stopping_metric
        return cls(metric, training.early_stopping_evaluations) if metric else None

    @property
    def is_triggered(self) -> bool:
        return self.unimproved_count >= self.max_unimproved_count

    def restart_count(self, step: int) -> None:
        self.unimproved_count, self.restart_step = 0, step

    def record_build(self, build: Build, previous_build: Build | None) -> None:
        """Other code may define the metric differently. Before format 6, its results were ranked together."""
        if previous_build and build.former_task_digest is not None:
            self.has_new_code |= not build.has_same_code(previous_build)

    def add_evaluation(self, evaluation: RecordEvaluation) -> str:
        """Return why `evaluation` cannot be used, or an empty string.

        A partial one is ignored. A non-finite value is no improvement, and counts only after a finite one.
        """
        if evaluation.is_partial:
            return ""
        has_new_samples = self.best_evaluation and is_separated_by_skips(evaluation, self.best_evaluation)
        if (self.has_new_code or has_new_samples) and self.best_step is not None:
            self.earlier_best_steps.append(self.best_step)
            self.best_evaluation, self.best_step, self.ranking, self.unimproved_count = None, None, None, 0
        self.has_new_code = False
        goal = MetricGoal.parse(self.metric)
        has_score, best = goal.get_score(evaluation) is not None, self.best_evaluation
        if not has_score and goal.name not in evaluation.non_finite_metrics:
            cause = evaluation.error or f"its metrics are {', '.join(evaluation.metrics) or 'empty'}"
            return (
                f"the evaluation of step {evaluation.step} has no {goal.name!r} for early stopping: {cause}"
            )
        if has_score and self._rank_evaluation(evaluation, goal):
            self.best_evaluation, self.best_step, self.unimproved_count = evaluation, evaluation.step, 0
        elif best and evaluation.step > self.restart_step:
            self.unimproved_count += 1
        return ""

    def may_be_best(self, step: int) -> bool:
        """An earlier best result counts until one on the same samples is better."""
        best_steps = self.ranking.best_steps if self.ranking else [self.best_step]
        return step in best_steps or step in self.earlier_best_steps

    def _rank_evaluation(self, evaluation: RecordEvaluation, goal: MetricGoal) -> bool:
        """Return whether `evaluation` is the new best one, by the rule of the format that stored it."""
        best = self.best_evaluation
        if evaluation.is_ranked:
            self.ranking = self.ranking or (Ranking([best], [best.step]) if best else Ranking())
            return self.ranking.add_evaluation(evaluation, goal)
        if best and not evaluation.is_compared_by_client:
            best = msgspec.structs.replace(best, clients=evaluation.clients)
        return best is None or goal.compute_improvement(evaluation, best, min_count_ratio=1) > 0
