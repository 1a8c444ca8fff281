"""Resolves a run's pipeline settings within the memory limit, and selects their controller.

For an automatic schedule the settings are only its limits, within which the controller chooses. The
result depends on the settings, the step count, the sample counts and the tensor sizes, never on timing.
"""

import math

import numpy as np
from msgspec.structs import replace

from gpsl.errors import ConfigurationError
from gpsl.schedule.automatic.controller import MODIFIED_OPTIMIZER_REASON, AutomaticController
from gpsl.schedule.automatic.limits import choose_automatic_limits
from gpsl.schedule.automatic.trial_controller import TrialController
from gpsl.schedule.controller import ScheduleController
from gpsl.schedule.memory import MAX_OPEN_WINDOWS, TensorSizes, describe_memory_excess, find_largest
from gpsl.schedule.threads import choose_trainer_threads
from gpsl.settings import PipelineSettings, TrainingSettings

MAX_FROZEN_WINDOW_STEPS = 256
MAX_FROZEN_WINDOW_BYTES = 2**28
MIN_FROZEN_EPOCH_WINDOWS = 8
MAX_GROUPED_ROWS, MAX_GROUPED_DEPTH = 2**21, 1024
"""The slots that are drawn ahead of the commits, and the planned windows that stand for them."""


def choose_pipeline_settings(
    training: TrainingSettings, total_steps: int, sample_counts: np.ndarray, sizes: TensorSizes
) -> PipelineSettings:
    """Raise ConfigurationError if explicit values, or a single step, exceed the memory limit."""
    pipeline = _choose_window_settings(training, total_steps, sample_counts, sizes)
    return replace(pipeline, automatic_trainer_threads=choose_trainer_threads(training.batch_size, sizes))


def create_controller(pipeline: PipelineSettings, total_steps: int) -> ScheduleController:
    if not pipeline.is_automatic:
        return ScheduleController(pipeline, total_steps)
    return (TrialController if pipeline.trial else AutomaticController)(pipeline, total_steps)


def _choose_window_settings(
    training: TrainingSettings, total_steps: int, sample_counts: np.ndarray, sizes: TensorSizes
) -> PipelineSettings:
    def is_within_limit(window_steps: int, depth: int, sizes: TensorSizes = sizes) -> bool:
        return describe_memory_excess(window_steps, depth, training, sample_counts, sizes) is None

    def find_prefetch_depth(window_steps: int) -> int:
        frozen_sizes = replace(sizes, client_gradient_bytes=0)
        return find_largest(
            -(-epoch_steps // window_steps), lambda depth: is_within_limit(window_steps, depth, frozen_sizes)
        )

    if training.client_update == "natural" or training.client_lr_gain:
        raise ConfigurationError(
            'training.client_update = "natural" and training.client_lr_gain no longer exist; remove them '
            "to get the integrated update"
        )
    window_steps, depth = training.window_steps or 1, training.pipeline_depth or 1
    restriction, required_sizes = _find_unsupported_reason(training, sizes), sizes
    if restriction or window_steps * depth == 1:
        required_sizes = replace(sizes, state_bytes=sizes.state_bytes - sizes.integrator_state_bytes)
    if excess := describe_memory_excess(window_steps, depth, training, sample_counts, required_sizes):
        raise ConfigurationError(excess)
    epoch_steps = min(total_steps, int(sample_counts.sum()) // training.batch_size)
    ramp_steps = training.window_ramp_steps or 0

    if sizes.client_gradient_bytes == 0:
        max_steps = min(MAX_FROZEN_WINDOW_STEPS, epoch_steps // MIN_FROZEN_EPOCH_WINDOWS)
        if not training.has_explicit_windows:
            return PipelineSettings(*_choose_grouped_windows(training, max_steps, sizes), ramp_steps)
        window_steps = training.window_steps or find_largest(
            max_steps, lambda steps: is_within_limit(steps, depth)
        )
        return PipelineSettings(
            window_steps, training.pipeline_depth or find_prefetch_depth(window_steps), ramp_steps
        )

    if restriction and training.client_update == "integrated":
        raise ConfigurationError(f'training.client_update cannot be "integrated", because {restriction}')
    if not training.automatic_schedule:
        pipeline = PipelineSettings(window_steps, depth)
    elif restriction:
        reason = f"exact training, because {restriction}"
        pipeline = PipelineSettings(is_automatic=True, limit_reason=reason)
    else:
        pipeline = choose_automatic_limits(training, total_steps, epoch_steps, sizes, is_within_limit)
    fraction, lr_power = training.client_training_fraction, training.client_lr_power
    return replace(
        pipeline,
        window_ramp_steps=ramp_steps,
        client_lr_power=_choose_lr_power(window_steps, depth) if lr_power is None else lr_power,
        client_update="optimizer" if restriction or pipeline.max_staleness_steps == 1 else "integrated",
        client_training_steps=math.ceil(fraction * total_steps) if fraction else None,
        prefetch_depth=find_prefetch_depth(pipeline.window_steps) if fraction else 1,
    )


def _choose_grouped_windows(
    training: TrainingSettings, max_steps: int, sizes: TensorSizes
) -> tuple[int, int]:
    """Return the longest window and the depth of a run whose commits cover groups of windows.

    The open windows take at most half of the memory that one state leaves. The rest holds uploaded rows.
    """
    free_bytes = training.max_in_flight_bytes - sizes.state_bytes - sizes.client_weight_bytes
    window_bytes = min(MAX_FROZEN_WINDOW_BYTES, free_bytes // (2 * MAX_OPEN_WINDOWS))
    window_steps = max(1, min(max_steps, window_bytes // max(1, training.batch_size * sizes.sample_bytes)))
    depth = MAX_GROUPED_ROWS // (window_steps * training.batch_size)
    return window_steps, max(MAX_OPEN_WINDOWS, min(depth, MAX_GROUPED_DEPTH))


def _find_unsupported_reason(training: TrainingSettings, sizes: TensorSizes) -> str | None:
    """Return why the run cannot use the integrated update, without which no staleness is safe."""
    if training.client_update == "optimizer":
        return 'training.client_update is "optimizer"'
    if training.client_lr_power is not None:
        return "training.client_lr_power is set"
    if not sizes.has_plain_client_optimizer:
        return MODIFIED_OPTIMIZER_REASON
    return None


def _choose_lr_power(window_steps: int, depth: int) -> float:
    """Return the power for which a full window's learning-rate factor is sqrt(gain * window_steps).

    The factor never exceeds `window_steps`. A large one makes delayed gradients unstable, so the gain falls
    from 3 to 1 as `depth` grows. See journal/decisions/automatic-settings.md.
    """
    gain = max(1.0, 6 / max(depth, 2))
    if window_steps <= gain:
        return 1.0
    return round(math.log(gain * window_steps, window_steps) / 2, 2)
