"""Plans windows, for the replicated state and for every tool that predicts or rehearses a run.

Windows are planned at initialization and after each commit: while fewer than `pipeline_depth` are planned,
one is appended with the current schedule and the newest weights.
"""

from collections.abc import Callable, Iterator
from typing import NamedTuple, Self

import msgspec

from gpsl.errors import ConfigurationError
from gpsl.settings import PipelineSettings, TrainingSettings, WindowSchedule

MAX_TOTAL_STEPS = 2**53


def check_total_steps(total_steps: int, epochs: int) -> None:
    if total_steps > MAX_TOTAL_STEPS:
        raise ConfigurationError(
            f"training.epochs = {epochs} gives {total_steps:,} steps, and a run has at most "
            f"{MAX_TOTAL_STEPS:,}; lower it, or set training.max_steps"
        )


class RunLength(NamedTuple):
    batch_size: int
    pool_size: int
    """The samples of one epoch."""
    total_steps: int

    @classmethod
    def from_settings(cls, training: TrainingSettings, pool_size: int) -> Self:
        total_steps = -(-training.epochs * pool_size // training.batch_size)
        return cls(training.batch_size, pool_size, min(total_steps, training.max_steps or total_steps))


class PlannedWindow(msgspec.Struct, frozen=True, array_like=True):
    window_steps: int
    """The ramp, the end of an epoch, `max_steps` and a boundary step shorten it."""
    weights_version: int
    trains_client: bool


class WindowPlan(NamedTuple):
    """A planned window as an undisturbed run opens it."""

    step_count: int
    delay_windows: int
    """How many of the preceding windows need not have committed when this one is requested."""
    trains_client: bool = True
    weights_version: int = 0


def fill_pipeline(planned_windows: list[PlannedWindow], schedule: WindowSchedule, window_count: int) -> None:
    """Append windows up to the depth of `schedule`, on the weights that `window_count` commits have left."""
    window = PlannedWindow(schedule.window_steps, window_count, schedule.trains_client)
    planned_windows += [window] * (schedule.pipeline_depth - len(planned_windows))


def plan_windows(
    length: RunLength,
    get_schedule: Callable[[int], WindowSchedule],
    pipeline: PipelineSettings,
    pool_sizes: Iterator[int] | None = None,
) -> Iterator[WindowPlan]:
    """Yield an undisturbed run's windows. `get_schedule` receives the step count after each commit.

    The pipeline drains at the end of an epoch, and a step that spans two epochs is a window of its own.
    `pool_sizes` replaces `length.pool_size` with a value for each epoch, and the run ends with the last one.
    """
    batch_size, pool_size, total_steps = length
    planned: list[PlannedWindow] = []
    index = drained_index = completed_steps = epoch_start = epoch_end = 0
    while completed_steps < total_steps:
        while (used_samples := completed_steps * batch_size) >= epoch_end:
            if not (epoch_size := next(pool_sizes, 0) if pool_sizes else pool_size):
                return
            epoch_start, epoch_end = epoch_end, epoch_end + epoch_size
        fill_pipeline(planned, get_schedule(completed_steps), index)
        window = planned.pop(0)
        remaining_steps = min((epoch_end - used_samples) // batch_size, total_steps - completed_steps)
        if remaining_steps == 0 or used_samples - epoch_start < batch_size:
            drained_index = index
        step_count = max(
            1, min(pipeline.get_window_steps(completed_steps, window.window_steps), remaining_steps)
        )
        version = window.weights_version
        yield WindowPlan(step_count, index - max(version, drained_index), window.trains_client, version)
        completed_steps += step_count
        index += 1
