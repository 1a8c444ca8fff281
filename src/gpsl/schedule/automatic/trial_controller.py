"""The controller of a run with a trial. Once no trial applies, it is an `AutomaticController`."""

from collections.abc import Sequence

from gpsl.schedule.automatic.controller import DEPTH, AutomaticController
from gpsl.schedule.automatic.trial import Trial
from gpsl.schedule.controller import ControllerState
from gpsl.settings import PipelineSettings, TrainingSettings, WindowSchedule


class TrialState(ControllerState):
    trial: Trial | None = None


class TrialController(AutomaticController):
    state: TrialState
    _max_ramp_depth = DEPTH

    def __init__(self, pipeline: PipelineSettings, total_steps: int) -> None:
        super().__init__(pipeline, total_steps)
        trial = Trial(total_steps, pipeline.trial_round_factor)
        self.state = TrialState(pipeline.client_training_steps, trial=trial)

    @property
    def open_trial(self) -> Trial | None:
        """The trial, until it has passed."""
        return trial if (trial := self.state.trial) and not trial.has_passed else None

    @property
    def is_provisional(self) -> bool:
        return self.open_trial is not None

    def restrict_schedule(self, training: TrainingSettings, has_plain_optimizer: bool) -> bool:
        if is_exact := super().restrict_schedule(training, has_plain_optimizer):
            self.state.trial = None
        return is_exact

    def finish_window(self, completed_steps: int, rate_sums: Sequence[float]) -> str | None:
        super().finish_window(completed_steps, rate_sums)
        state = self.state
        if trial := self.open_trial:
            has_inactive_group = len(state.active_groups or ()) < len(rate_sums)
            if has_inactive_group and completed_steps >= trial.compute_staleness(0):
                return "the trial cannot measure layers whose learning rate is still 0"
            if completed_steps >= trial.client_training_steps:
                return "the trial's last windows had no gradients"
        elif state.trial and completed_steps > state.trial.total_steps:
            state.trial = None  # Its verdict does not cover further samples.
        return None

    def handle_continuation(self, completed_steps: int, previous_total_steps: int) -> None:
        super().handle_continuation(completed_steps, previous_total_steps)
        if self._total_steps > previous_total_steps:
            self.state.trial = None

    def get_update_scale(self, step: float) -> float:
        trial = self.state.trial
        return trial.get_update_scale(step) if trial else super().get_update_scale(step)

    def get_training_schedule(self, completed_steps: int) -> WindowSchedule:
        if self.state.exact_reason or not (trial := self.state.trial):
            return super().get_training_schedule(completed_steps)
        reason = "a trial tests whether the client layers converge in few rounds"
        return self._build_schedule(
            trial.compute_staleness(completed_steps), self._pipeline.pipeline_depth, reason
        )

    def _get_last_training_step(self) -> int | None:
        return (self.state.trial or self.state).client_training_steps
