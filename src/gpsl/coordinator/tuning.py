"""Resolves the automatic pipeline settings and enforces the memory limits on the windows in flight.

The result depends only on the settings, the step count, the sample counts and the tensor sizes, never on
timing. journal/automatic-settings.md has the measurements behind the constants.
"""

import bisect
import math
from collections.abc import Callable

import msgspec
import numpy as np

from gpsl.errors import ConfigurationError
from gpsl.settings import PipelineSettings, TrainingSettings

MAX_WINDOW_ACTIVATION_BYTES = 2**30
"""One window's activations travel to the trainer in one frame."""

STEPS_PER_STALENESS_STEP = 256
MAX_AUTOMATIC_STALENESS_STEPS = 512
"""Accuracy is unmeasured beyond about this value, where the client-side learning rate is 28 times larger."""

MAX_AUTOMATIC_DEPTH = 2
"""At equal staleness, depth 4 is about 10% faster under stalls, but SGD with momentum loses accuracy."""

RAMP_FRACTION = 1 / 16
"""An automatic window grows from 1 step during this part of the run."""

SQUARE_ROOT_SCALING_DEPTH = 6
"""From this depth on, the client-side learning rate grows only with the square root of the window length."""


class TensorSizes(msgspec.Struct, frozen=True):
    """Sizes in bytes, measured from the Task at initialization."""

    sample_bytes: int
    """One activation row and its label on the wire."""
    client_weight_bytes: int
    client_gradient_bytes: int
    state_bytes: int
    """One snapshot of the model and optimizer state."""


def choose_pipeline_settings(
    training: TrainingSettings, total_steps: int, sample_counts: np.ndarray, sizes: TensorSizes
) -> PipelineSettings:
    """Return the explicit values of `training`, completed with automatic values that fit the memory limits.

    Raises ConfigurationError if the explicit values do not fit even with the automatic ones at 1.
    """

    def is_within_limits(window_steps: int, depth: int) -> bool:
        return _describe_excess(window_steps, depth, training, sample_counts, sizes) is None

    excess = _describe_excess(
        training.window_steps or 1, training.pipeline_depth or 1, training, sample_counts, sizes
    )
    if excess is not None:
        raise ConfigurationError(excess)

    staleness = min(max(1, total_steps // STEPS_PER_STALENESS_STEP), MAX_AUTOMATIC_STALENESS_STEPS)
    shortest_window = training.window_steps or 1
    depth = training.pipeline_depth or _find_largest(
        min(MAX_AUTOMATIC_DEPTH, staleness // shortest_window),
        lambda depth: is_within_limits(shortest_window, depth),
    )
    window_steps = training.window_steps or _find_largest(
        staleness // depth, lambda window_steps: is_within_limits(window_steps, depth)
    )

    ramp_steps = training.window_ramp_steps
    if ramp_steps is None:
        has_ramp = training.window_steps is None and window_steps > 1
        ramp_steps = math.ceil(total_steps * RAMP_FRACTION / (window_steps - 1)) if has_ramp else 0
    lr_power = training.client_lr_power
    if lr_power is None:
        lr_power = _choose_lr_power(window_steps, depth)
    return PipelineSettings(window_steps, depth, ramp_steps, lr_power)


def estimate_in_flight_bytes(
    window_steps: int, pipeline_depth: int, batch_size: int, sample_counts: np.ndarray, sizes: TensorSizes
) -> int:
    """Return the expected bytes that the leader holds with `pipeline_depth` full windows in flight.

    Each window holds its activations and their gradients, one state snapshot, one version of the
    client-side weights, and one weight gradient per participant.
    """
    slot_count = window_steps * batch_size
    window_bytes = (
        2 * slot_count * sizes.sample_bytes
        + sizes.state_bytes
        + sizes.client_weight_bytes
        + _estimate_participant_count(slot_count, sample_counts) * sizes.client_gradient_bytes
    )
    return pipeline_depth * window_bytes


def _choose_lr_power(window_steps: int, depth: int) -> float:
    """Return the power for which a full window's learning-rate factor is sqrt(gain * window_steps).

    The factor never exceeds `window_steps`. A run that has not converged needs a factor near that limit,
    while a large factor makes delayed gradients unstable, so the gain falls from 3 to 1 as `depth` grows.
    """
    gain = max(1.0, SQUARE_ROOT_SCALING_DEPTH / max(depth, MAX_AUTOMATIC_DEPTH))
    if window_steps <= gain:
        return 1.0
    return round(math.log(gain * window_steps, window_steps) / 2, 2)


def _estimate_participant_count(slot_count: int, sample_counts: np.ndarray) -> int:
    """Return an upper bound on the expected number of clients with a slot among `slot_count` slots."""
    counts = sample_counts[sample_counts > 0].astype(np.float64)
    pool_size = counts.sum()
    if slot_count >= pool_size:
        return len(counts)
    # Without replacement, every draw misses a client with probability at least 1 - count / last_pool_size.
    miss_probabilities = np.maximum(0.0, 1 - counts / (pool_size - slot_count + 1)) ** slot_count
    return min(slot_count, math.ceil((1 - miss_probabilities).sum()))


def _find_largest(limit: int, predicate: Callable[[int], bool]) -> int:
    """Return the largest value up to `limit` that satisfies the monotone `predicate`, and at least 1."""
    return 1 + bisect.bisect_left(range(2, limit + 1), True, key=lambda value: not predicate(value))


def _describe_excess(
    window_steps: int, depth: int, training: TrainingSettings, sample_counts: np.ndarray, sizes: TensorSizes
) -> str | None:
    """Return an error message if these values exceed a memory limit, otherwise None."""
    batch_size = training.batch_size
    activation_bytes = window_steps * batch_size * sizes.sample_bytes
    reductions = ["training.window_steps"] if window_steps > 1 else ["training.batch_size"]
    precision_advice = (
        ', or set training.activation_dtype = "bfloat16"' if training.activation_dtype == "float32" else ""
    )
    if activation_bytes > MAX_WINDOW_ACTIVATION_BYTES:
        return (
            f"one window's activations take {activation_bytes:,} bytes (window_steps {window_steps} x "
            f"batch_size {batch_size} x {sizes.sample_bytes:,} bytes per sample), above the frame limit of "
            f"{MAX_WINDOW_ACTIVATION_BYTES:,} bytes; reduce {reductions[0]}{precision_advice}"
        )
    required_bytes = estimate_in_flight_bytes(window_steps, depth, batch_size, sample_counts, sizes)
    if required_bytes <= training.max_in_flight_bytes:
        return None
    if depth > 1:
        reductions.append("training.pipeline_depth")
    participant_count = _estimate_participant_count(window_steps * batch_size, sample_counts)
    return (
        f"window_steps = {window_steps} and pipeline_depth = {depth} need {required_bytes:,} bytes in "
        f"flight, above training.max_in_flight_bytes = {training.max_in_flight_bytes:,}. Each window holds "
        f"2 x {activation_bytes:,} bytes of activations and their gradients, {sizes.state_bytes:,} of state, "
        f"{sizes.client_weight_bytes:,} of client-side weights and {participant_count:,} client gradients of "
        f"{sizes.client_gradient_bytes:,}. Raise training.max_in_flight_bytes, reduce "
        f"{' or '.join(reductions)}{precision_advice}"
    )
