"""Chooses the window schedule after each commit, from committed values only.

The automatic schedule follows `trial.py` during a trial and `staleness.py` otherwise, within its limits.
Under any schedule with a last client-side step, the client-side update fades to 0 there, and later windows
have no backward phase.
"""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from gpsl.schedule.staleness import compute_max_staleness, compute_rate_limit, compute_staleness
from gpsl.schedule.trial import Trial
from gpsl.settings import PipelineSettings, WindowSchedule

DEPTH = 2
"""At equal staleness, a greater depth saves little time under stalls and lengthens the mean delay."""
OVERLAPPING_DEPTH = 3
"""For wide activations, whose upload, training and download must overlap."""
HIGH_RATE_REASON = "exact training, because the client-side learning rate is too high for stale weights"


class ControllerState(msgspec.Struct):
    client_training_steps: int | None
    """The client layers train for this many steps. None: until the end."""
    trial: Trial | None = None
    active_groups: list[int] | None = None
    """The parameter groups whose rate has been above 0. None before the first window."""
    ramp_start_step: int = 0
    replanned_step: int = 0
    """The step at which all windows in flight were last planned at once."""
    peak_rate: float = 0.0
    """The highest client-side learning rate so far, converted to a rate of Adam."""
    exact_reason: str = ""
    """Why the automatic schedule stays at 1 x 1 whatever its limits, if it does."""


class ScheduleController:
    def __init__(self, pipeline: PipelineSettings, total_steps: int) -> None:
        self._pipeline = pipeline
        self._total_steps = total_steps
        trial = (
            Trial(total_steps, pipeline.trial_round_factor)
            if pipeline.trial and pipeline.is_automatic
            else None
        )
        self.state = ControllerState(pipeline.client_training_steps, trial)

    @property
    def open_trial(self) -> Trial | None:
        """The trial, until it has passed."""
        return trial if (trial := self.state.trial) and not trial.has_passed else None

    def finish_window(self, completed_steps: int, rate_sums: Sequence[float]) -> str | None:
        """Return why the trial cannot pass, if so. `rate_sums` has a value for each parameter group."""
        state = self.state
        groups = sorted(
            {*(state.active_groups or ()), *(index for index, rate in enumerate(rate_sums) if rate)}
        )
        if state.active_groups not in (None, groups):
            state.ramp_start_step = completed_steps  # Layers that begin to train need short windows.
        state.active_groups = groups
        if trial := self.open_trial:
            if len(groups) < len(rate_sums) and completed_steps >= trial.compute_staleness(0):
                return "the trial cannot measure layers whose learning rate is still 0"
            if completed_steps >= trial.client_training_steps:
                return "the trial's last windows had no gradients"
        elif state.trial and completed_steps > state.trial.total_steps:
            state.trial = None  # Its verdict does not cover further samples.
        return None

    def handle_continuation(self, completed_steps: int, previous_total_steps: int) -> None:
        """In a run that has become longer, the client layers train in the same share of the added steps."""
        last_step, added_steps = self.state.client_training_steps, self._total_steps - previous_total_steps
        if last_step is not None and added_steps > 0:
            share = min(1.0, last_step / previous_total_steps)
            self.state.client_training_steps = max(last_step, completed_steps) + round(share * added_steps)
        # Only release 0.3.0 accepted another length before the verdict, and the trial's plan no longer fits.
        if added_steps > 0 or (added_steps and self.open_trial):
            self.state.trial = None

    def get_update_scale(self, step: float) -> float:
        """Return the factor on the client-side update at `step`."""
        if trial := self.state.trial:
            return trial.get_update_scale(step)
        last_step = self.state.client_training_steps
        return 1.0 if last_step is None else min(1.0, max(0.0, 2 * (1 - step / last_step)))

    def get_schedule(self, completed_steps: int) -> WindowSchedule:
        schedule = replace(self.get_training_schedule(completed_steps), awaits_verdict=bool(self.open_trial))
        window_steps, depth = schedule.window_steps, schedule.pipeline_depth
        last_step = (self.state.trial or self.state).client_training_steps
        # Any other commit plans only the last window in flight.
        is_replanned = completed_steps == self.state.replanned_step
        planned_steps = completed_steps + (0 if is_replanned else (depth - 1) * window_steps)
        if last_step is None or planned_steps < last_step:
            return schedule
        if completed_steps >= last_step:  # Before, a deeper prefetch would run on weights that are not final.
            depth = max(depth, self._pipeline.prefetch_depth)
        reason = f"the client layers finish training at step {last_step:,}"
        return replace(schedule, pipeline_depth=depth, trains_client=False, reason=reason)

    def get_training_schedule(self, completed_steps: int) -> WindowSchedule:
        """Return the schedule that applies while the client layers train."""
        pipeline = self._pipeline
        if not pipeline.is_automatic:
            return WindowSchedule(pipeline.window_steps, pipeline.pipeline_depth)
        if self.state.exact_reason:
            return WindowSchedule(1, 1, reason=self.state.exact_reason)
        if trial := self.state.trial:
            staleness, max_depth = trial.compute_staleness(completed_steps), pipeline.pipeline_depth
            reason = "a trial tests whether the client layers converge in few rounds"
        else:
            ramp_steps = completed_steps - self.state.ramp_start_step
            staleness = compute_staleness(ramp_steps, self._total_steps, pipeline.round_factor)
            max_depth = min(pipeline.pipeline_depth, DEPTH if pipeline.trial else OVERLAPPING_DEPTH)
            reason = "the staleness grows with the completed steps"
            if self.state.ramp_start_step:
                reason = f"layers began to train at step {self.state.ramp_start_step:,}"
            if staleness == compute_max_staleness(self._total_steps, pipeline.round_factor):
                reason = "the run's length and the size of the client half limit the staleness"
            rate_limit = compute_rate_limit(max(pipeline.client_learning_rate, self.state.peak_rate))
            if rate_limit == 1:
                return WindowSchedule(1, 1, reason=HIGH_RATE_REASON)
            if rate_limit < staleness:
                staleness, reason = int(rate_limit), "the client-side learning rate limits the staleness"
        if staleness >= pipeline.max_staleness_steps:
            reason = pipeline.limit_reason or reason
        window_steps, depth = divide_staleness(staleness, max_depth)
        return WindowSchedule(min(window_steps, pipeline.window_steps), depth, True, reason)


def divide_staleness(staleness: int, max_depth: int) -> tuple[int, int]:
    """Return the window length and the depth. Only windows of at least 2 steps overlap."""
    depth = max(1, min(max_depth, staleness // 2))
    return max(1, staleness // depth), depth
