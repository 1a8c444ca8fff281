"""Predicts a run's windows without training, by driving the controller with assumed measurements."""

from collections.abc import Iterator

import msgspec

from gpsl.schedule.controller import ScheduleController
from gpsl.schedule.windows import RunLength, WindowPlan, plan_windows
from gpsl.settings import PipelineSettings, WindowSchedule


def forecast_windows(
    length: RunLength, pipeline: PipelineSettings, *, trains_client: bool = True, is_best_case: bool = False
) -> Iterator[WindowPlan]:
    """In the best case, every measurement allows more staleness; otherwise none does.

    `trains_client` is False for a client half without trainable parameters.
    """
    controller = ScheduleController(pipeline, length.total_steps)
    if pipeline.is_automatic and not is_best_case:
        controller.choose_exact_training("the trial fails")
    round_windows = completed_steps = 0

    def get_schedule(completed_steps: int) -> WindowSchedule:
        schedule = controller.get_schedule(completed_steps)
        return schedule if trains_client else msgspec.structs.replace(schedule, trains_client=False)

    for window in plan_windows(length, get_schedule, pipeline):
        yield window
        round_windows, completed_steps = round_windows + 1, completed_steps + window.step_count
        if controller.is_measuring and controller.is_round_complete(round_windows):
            controller.handle_measurement(0, -1, 1, completed_steps)
            round_windows = 0
