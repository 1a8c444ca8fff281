"""Resolves a run's pipeline settings within the memory limit.

For an automatic schedule they are only its limits, within which `controller.py` chooses. The
result depends on the settings, the step count, the sample counts and the tensor sizes, never on timing.
"""

import bisect
import math
from collections.abc import Callable

import msgspec
import numpy as np

from gpsl.errors import ConfigurationError
from gpsl.schedule.controller import MAX_STALENESS_FRACTION
from gpsl.schedule.memory import TensorSizes, describe_memory_excess
from gpsl.settings import PipelineSettings, TrainingSettings

MIN_AUTOMATIC_STEPS = 10_000
"""A shorter run is exact, because a failed trial would take too much of it."""
MIN_ROUNDS_PER_EPOCH = 4
"""The pipeline drains after each epoch, so more staleness would save little time."""
MIN_SAMPLES_PER_PARAMETER = 20
"""With n samples, k client-side parameters keep an excess loss of k / 2n. Below this ratio, that exceeds
the schedule's risk limit: the client layers learn until the last step, so training is exact."""
MIN_SERVER_PARAMETER_RATIO = 2
"""A smaller server half cannot make up for the poorer optimum at which stale client layers may settle."""
MAX_AUTOMATIC_DEPTH = 8
MIN_OVERLAPPING_DEPTH = 2
"""Under a memory limit, depth beyond this yields to window length: every window sends the client weights."""
AUTOMATIC_TRAINING_FRACTION = 0.99
DEFAULT_LR_GAIN = 5.0

LONGEST_STALL_S = 30.0
LEADER_BYTES_PER_S = 1.25e9
LEADER_OPERATIONS_PER_S = 1e14
"""Steps in flight beyond what even a fast leader runs during a long stall would buy no time."""

MAX_FROZEN_WINDOW_STEPS = 256
MIN_FROZEN_DEPTH = 8
"""Client layers without trainable parameters are never stale, so only memory limits their depth."""


def choose_pipeline_settings(
    training: TrainingSettings, total_steps: int, sample_counts: np.ndarray, sizes: TensorSizes
) -> PipelineSettings:
    """Raise ConfigurationError if explicit values, or a single step, exceed the memory limit."""

    def is_within_limit(window_steps: int, depth: int, sizes: TensorSizes = sizes) -> bool:
        return describe_memory_excess(window_steps, depth, training, sample_counts, sizes) is None

    def find_prefetch_depth(window_steps: int) -> int:
        frozen_sizes = msgspec.structs.replace(sizes, client_gradient_bytes=0)
        return _find_largest(
            -(-epoch_steps // window_steps), lambda depth: is_within_limit(window_steps, depth, frozen_sizes)
        )

    window_steps, depth = training.window_steps or 1, training.pipeline_depth or 1
    if excess := describe_memory_excess(window_steps, depth, training, sample_counts, sizes):
        raise ConfigurationError(excess)
    epoch_steps = min(total_steps, int(sample_counts.sum()) // training.batch_size)
    ramp_steps = training.window_ramp_steps or 0

    if sizes.client_gradient_bytes == 0:
        window_steps = training.window_steps or _find_largest(
            min(MAX_FROZEN_WINDOW_STEPS, epoch_steps // MIN_FROZEN_DEPTH),
            lambda steps: is_within_limit(steps, training.pipeline_depth or MIN_FROZEN_DEPTH),
        )
        return PipelineSettings(
            window_steps, training.pipeline_depth or find_prefetch_depth(window_steps), ramp_steps
        )

    is_automatic = not (training.window_steps or training.pipeline_depth)
    if is_automatic:
        staleness = min(
            int(total_steps * MAX_STALENESS_FRACTION),
            epoch_steps // MIN_ROUNDS_PER_EPOCH,
            math.ceil(LONGEST_STALL_S / _bound_step_seconds(training.batch_size, sizes)),
        )
        parameter_count = sizes.client_gradient_bytes // 4
        if (
            total_steps < MIN_AUTOMATIC_STEPS
            or not sizes.has_plain_client_optimizer
            or training.early_stopping_metric  # The schedule is planned for the whole run.
            or epoch_steps * training.batch_size < MIN_SAMPLES_PER_PARAMETER * parameter_count
            or sizes.server_parameter_count < MIN_SERVER_PARAMETER_RATIO * parameter_count
        ):
            staleness = 1
        max_depth = max(1, min(MAX_AUTOMATIC_DEPTH, staleness))
        # A trial keeps the initial state, which lacks the optimizer's two moments.
        initial_state_bytes = max(0, sizes.state_bytes - 8 * sizes.server_parameter_count)
        trial_sizes = msgspec.structs.replace(sizes, state_bytes=sizes.state_bytes + initial_state_bytes)
        min_depth = _find_largest(
            min(max_depth, MIN_OVERLAPPING_DEPTH), lambda depth: is_within_limit(1, depth, trial_sizes)
        )
        window_steps = _find_largest(
            staleness // max_depth, lambda steps: is_within_limit(steps, min_depth, trial_sizes)
        )
        depth = _find_largest(max_depth, lambda depth: is_within_limit(window_steps, depth, trial_sizes))
    fraction = training.client_training_fraction or (AUTOMATIC_TRAINING_FRACTION if is_automatic else None)
    lr_power = training.client_lr_power
    return PipelineSettings(
        window_steps,
        depth,
        ramp_steps,
        _choose_lr_power(window_steps, depth) if lr_power is None else lr_power,
        is_automatic=is_automatic,
        client_update="natural" if is_automatic else training.client_update,
        client_lr_gain=training.client_lr_gain or DEFAULT_LR_GAIN,
        client_training_steps=math.ceil(fraction * total_steps) if fraction else None,
        prefetch_depth=find_prefetch_depth(window_steps) if fraction else 1,
        trial=is_automatic and training.trial,
    )


def _bound_step_seconds(batch_size: int, sizes: TensorSizes) -> float:
    """Return a lower bound: a sample takes 6 operations for each weight, which has 12 bytes of state."""
    operation_count = batch_size * sizes.state_bytes / 2
    return max(
        batch_size * sizes.sample_bytes / LEADER_BYTES_PER_S, operation_count / LEADER_OPERATIONS_PER_S
    )


def _choose_lr_power(window_steps: int, depth: int) -> float:
    """Return the power for which a full window's learning-rate factor is sqrt(gain * window_steps).

    The factor never exceeds `window_steps`. A large one makes delayed gradients unstable, so the gain falls
    from 3 to 1 as `depth` grows. See journal/automatic-settings.md.
    """
    gain = max(1.0, 6 / max(depth, 2))
    if window_steps <= gain:
        return 1.0
    return round(math.log(gain * window_steps, window_steps) / 2, 2)


def _find_largest(limit: int, predicate: Callable[[int], bool]) -> int:
    """Return the largest value up to `limit` that satisfies the monotone `predicate`, and at least 1."""
    return 1 + bisect.bisect_left(range(2, limit + 1), True, key=lambda value: not predicate(value))
