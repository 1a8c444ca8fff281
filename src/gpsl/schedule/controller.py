"""Chooses the window schedule after each commit, from committed values only.

`ScheduleController` applies explicit settings, and is the interface of every other schedule. Under any
schedule with a last client-side step, the client-side update fades to 0 there, and later windows have no
backward phase.
"""

from collections.abc import Sequence
from typing import Any

import msgspec
from msgspec.structs import replace

from gpsl.settings import PipelineSettings, TrainingSettings, WindowSchedule


class ControllerState(msgspec.Struct):
    client_training_steps: int | None
    """The client layers train for this many steps. None: until the end."""
    active_groups: list[int] | None = None
    """The parameter groups whose rate has been above 0. None before the first window."""
    ramp_start_step: int = 0
    replanned_step: int = 0
    """The step at which all windows in flight were last planned at once."""
    peak_rate: float = 0.0
    """The highest client-side learning rate so far, converted to a rate of Adam."""
    exact_reason: str = ""
    """Why the schedule stays at 1 x 1 whatever its limits, if it does."""


class ScheduleController:
    def __init__(self, pipeline: PipelineSettings, total_steps: int) -> None:
        self._pipeline = pipeline
        self._total_steps = total_steps
        self.state = ControllerState(pipeline.client_training_steps)

    @property
    def is_provisional(self) -> bool:
        """Whether the controller may still abandon the run."""
        return False

    def load_state(self, saved: dict[str, Any]) -> None:
        self.state = msgspec.convert(saved, type(self.state))

    def restrict_schedule(self, training: TrainingSettings, has_plain_optimizer: bool) -> bool:
        """Apply the restrictions that the committed limits lack. Return whether they force exact training."""
        return False

    def finish_window(self, completed_steps: int, rate_sums: Sequence[float]) -> str | None:
        """Return the reason to abandon the run, if any. `rate_sums` has a value for each parameter group."""
        state = self.state
        groups = sorted(
            {*(state.active_groups or ()), *(index for index, rate in enumerate(rate_sums) if rate)}
        )
        if state.active_groups not in (None, groups):
            state.ramp_start_step = completed_steps  # Layers that begin to train need short windows.
        state.active_groups = groups
        return None

    def handle_continuation(self, completed_steps: int, previous_total_steps: int) -> None:
        """In a run that has become longer, the client layers train in the same share of the added steps."""
        last_step, added_steps = self.state.client_training_steps, self._total_steps - previous_total_steps
        if last_step is not None and added_steps > 0:
            share = min(1.0, last_step / previous_total_steps)
            self.state.client_training_steps = max(last_step, completed_steps) + round(share * added_steps)

    def get_update_scale(self, step: float) -> float:
        """Return the factor on the client-side update at `step`."""
        last_step = self.state.client_training_steps
        return 1.0 if last_step is None else min(1.0, max(0.0, 2 * (1 - step / last_step)))

    def get_schedule(self, completed_steps: int) -> WindowSchedule:
        schedule = replace(self.get_training_schedule(completed_steps), awaits_verdict=self.is_provisional)
        window_steps, depth = schedule.window_steps, schedule.pipeline_depth
        last_step = self._get_last_training_step()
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
        return WindowSchedule(self._pipeline.window_steps, self._pipeline.pipeline_depth)

    def _get_last_training_step(self) -> int | None:
        return self.state.client_training_steps
