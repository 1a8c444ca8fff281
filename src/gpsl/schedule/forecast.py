"""Predicts a run's windows without training, by driving the controller."""

from collections.abc import Iterator, Sequence

import msgspec

from gpsl.schedule.automatic.trial_controller import TrialController
from gpsl.schedule.limits import create_controller
from gpsl.schedule.windows import RunLength, WindowPlan, plan_windows
from gpsl.settings import PipelineSettings, WindowSchedule


def forecast_windows(
    length: RunLength,
    pipeline: PipelineSettings,
    *,
    trains_client: bool = True,
    is_best_case: bool = False,
    frozen_steps: Sequence[int] = (),
) -> Iterator[WindowPlan]:
    """In the best case, a trial passes. Otherwise, these are the windows of a run without one.

    `trains_client` is False for a client half without trainable parameters. `frozen_steps` has the steps for
    which each client-side parameter group begins at a learning rate of 0.
    """
    controller = create_controller(pipeline, length.total_steps)
    if isinstance(controller, TrialController) and not is_best_case:
        controller.state.trial = None

    def get_schedule(completed_steps: int) -> WindowSchedule:
        if frozen_steps and completed_steps:
            controller.finish_window(completed_steps, [completed_steps > steps for steps in frozen_steps])
        schedule = controller.get_schedule(completed_steps)
        return schedule if trains_client else msgspec.structs.replace(schedule, trains_client=False)

    return plan_windows(length, get_schedule, pipeline)
