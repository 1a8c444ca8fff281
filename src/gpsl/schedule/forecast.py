"""Predicts a run's windows without training, by driving the controller."""

from collections.abc import Iterator

import msgspec

from gpsl.schedule.controller import ScheduleController
from gpsl.schedule.windows import RunLength, WindowPlan, plan_windows
from gpsl.settings import PipelineSettings, WindowSchedule


def forecast_windows(
    length: RunLength, pipeline: PipelineSettings, *, trains_client: bool = True, is_best_case: bool = False
) -> Iterator[WindowPlan]:
    """In the best case, a trial passes. Otherwise, these are the windows of a run without one.

    `trains_client` is False for a client half without trainable parameters.
    """
    controller = ScheduleController(pipeline, length.total_steps)
    if not is_best_case:
        controller.state.trial = None

    def get_schedule(completed_steps: int) -> WindowSchedule:
        schedule = controller.get_schedule(completed_steps)
        return schedule if trains_client else msgspec.structs.replace(schedule, trains_client=False)

    return plan_windows(length, get_schedule, pipeline)
