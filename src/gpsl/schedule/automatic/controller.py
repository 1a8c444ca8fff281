"""The automatic schedule's controller, which follows `staleness.py` within the run's limits."""

from gpsl.schedule.automatic.staleness import (
    compute_max_staleness,
    compute_rate_limit,
    compute_staleness,
)
from gpsl.schedule.controller import ScheduleController
from gpsl.settings import TrainingSettings, WindowSchedule

DEPTH = 2
"""At equal staleness, a greater depth saves little time under stalls and lengthens the mean delay."""
OVERLAPPING_DEPTH = 3
"""The depth for wide activations, whose upload, training and download must overlap."""
HIGH_RATE_REASON = "exact training, because the client-side learning rate is too high for stale weights"
LARGE_CLIENT_REASON = "exact training, because the client half is a large part of the model"
MODIFIED_OPTIMIZER_REASON = "the client-side optimizer is not a plain Adam, AdamW or SGD"


class AutomaticController(ScheduleController):
    _max_ramp_depth = OVERLAPPING_DEPTH

    def restrict_schedule(self, training: TrainingSettings, has_plain_optimizer: bool) -> bool:
        state, pipeline = self.state, self._pipeline
        if pipeline.is_integrated and not has_plain_optimizer:
            state.exact_reason = f"exact training, because {MODIFIED_OPTIMIZER_REASON}"
        return bool(state.exact_reason)

    def get_training_schedule(self, completed_steps: int) -> WindowSchedule:
        pipeline = self._pipeline
        if self.state.exact_reason:
            return WindowSchedule(1, 1, reason=self.state.exact_reason)
        ramp_steps = completed_steps - self.state.ramp_start_step
        staleness = compute_staleness(ramp_steps, self._total_steps, pipeline.round_factor)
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
        return self._build_schedule(staleness, min(pipeline.pipeline_depth, self._max_ramp_depth), reason)

    def _build_schedule(self, staleness: int, max_depth: int, reason: str) -> WindowSchedule:
        pipeline = self._pipeline
        if staleness >= pipeline.max_staleness_steps:
            reason = pipeline.limit_reason or reason
        window_steps, depth = divide_staleness(staleness, max_depth)
        return WindowSchedule(min(window_steps, pipeline.window_steps), depth, True, reason)


def divide_staleness(staleness: int, max_depth: int) -> tuple[int, int]:
    """Return the window length and the depth. Only windows of at least 2 steps overlap."""
    depth = max(1, min(max_depth, staleness // 2))
    return max(1, staleness // depth), depth
