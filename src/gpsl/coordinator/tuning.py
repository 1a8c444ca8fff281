"""Resolves the automatic pipeline settings within the memory limits.

The result depends only on the settings, the step count, the sample counts, the tensor sizes and the
client-side optimizer, never on timing. The constants were measured in journal/automatic-settings.md.
"""

import bisect
import math
from collections.abc import Callable

import msgspec
import numpy as np

from gpsl.coordinator.memory import TensorSizes as TensorSizes
from gpsl.coordinator.memory import describe_memory_excess
from gpsl.errors import ConfigurationError
from gpsl.settings import PipelineSettings, TrainingSettings

MIN_OVERLAPPING_DEPTH = 2
"""Under a memory limit, depth beyond this yields to window length: every window sends the client weights."""

MAX_FROZEN_WINDOW_STEPS = 256
MIN_FROZEN_DEPTH = 8
"""Client layers without trainable parameters are never stale, so only memory limits their depth."""


class Policy(msgspec.Struct, frozen=True, kw_only=True):
    """The constants from which the automatic values are derived."""

    steps_per_staleness_step: int
    """The staleness is the run's step count divided by this."""
    max_staleness_steps: int
    max_staleness_epochs: float
    """The pipeline drains after each epoch, so more staleness would cost accuracy and save little time."""
    max_depth: int
    ramp_fraction: float = 0
    """An automatic window grows from 1 step to its full length during this part of the run."""
    ramp_steps: int = 0
    """If not 0, it grows by 1 every this many steps instead."""
    lr_gain: float
    """A full window of W steps multiplies the client-side learning rate by min(W, sqrt(lr_gain * W))."""
    client_optimizer_steps: int


SCALE_INVARIANT_POLICY = Policy(
    steps_per_staleness_step=64,
    max_staleness_steps=2048,
    max_staleness_epochs=1 / 4,
    max_depth=8,
    ramp_fraction=1 / 8,
    lr_gain=4,
    client_optimizer_steps=64,
)
"""For optimizers like Adam, whose bounded steps tolerate delayed gradients. A CNN on a large data set loses
about 0.5 points with these values, and half as much at half the staleness."""

SCALE_DEPENDENT_POLICY = Policy(
    steps_per_staleness_step=256,
    max_staleness_steps=256,
    max_staleness_epochs=1 / 4,
    max_depth=1,
    ramp_steps=256,
    lr_gain=math.inf,
    client_optimizer_steps=2,
)
"""For optimizers like SGD. They need the full factor W, which diverges with a delayed gradient, a faster
ramp or more optimizer steps per window."""

EXPLICIT_POLICY = Policy(
    steps_per_staleness_step=256,
    max_staleness_steps=512,
    max_staleness_epochs=math.inf,
    max_depth=2,
    ramp_fraction=1 / 16,
    lr_gain=3,
    client_optimizer_steps=1,
)
"""Completes an explicit `window_steps` or `pipeline_depth`, for any optimizer."""


def choose_pipeline_settings(
    training: TrainingSettings,
    total_steps: int,
    sample_counts: np.ndarray,
    sizes: TensorSizes,
    is_scale_invariant: bool,
) -> PipelineSettings:
    """Return the explicit values of `training`, completed with automatic values that fit the memory limits.

    `is_scale_invariant` says whether the client-side optimizer's step is independent of the gradient's scale.
    Raises ConfigurationError if the explicit values do not fit even with the automatic ones at 1.
    """

    def is_within_limits(window_steps: int, depth: int) -> bool:
        return describe_memory_excess(window_steps, depth, training, sample_counts, sizes) is None

    excess = describe_memory_excess(
        training.window_steps or 1, training.pipeline_depth or 1, training, sample_counts, sizes
    )
    if excess is not None:
        raise ConfigurationError(excess)

    if sizes.client_gradient_bytes == 0 and training.pipeline_depth is None:
        epoch_steps = min(total_steps, int(sample_counts.sum()) // training.batch_size)
        window_steps = training.window_steps or _find_largest(
            min(MAX_FROZEN_WINDOW_STEPS, epoch_steps // MIN_FROZEN_DEPTH),
            lambda window_steps: is_within_limits(window_steps, MIN_FROZEN_DEPTH),
        )
        depth = _find_largest(
            -(-epoch_steps // window_steps), lambda depth: is_within_limits(window_steps, depth)
        )
        return PipelineSettings(window_steps, depth, training.window_ramp_steps or 0)

    if training.window_steps or training.pipeline_depth:
        policy = EXPLICIT_POLICY
    else:
        policy = SCALE_INVARIANT_POLICY if is_scale_invariant else SCALE_DEPENDENT_POLICY
    staleness = _choose_staleness(total_steps, int(sample_counts.sum()) / training.batch_size, policy)
    shortest_window = training.window_steps or 1
    max_depth = training.pipeline_depth or max(1, min(policy.max_depth, staleness // shortest_window))
    min_depth = training.pipeline_depth or _find_largest(
        min(max_depth, MIN_OVERLAPPING_DEPTH), lambda depth: is_within_limits(shortest_window, depth)
    )
    window_steps = training.window_steps or _find_largest(
        staleness // max_depth, lambda window_steps: is_within_limits(window_steps, min_depth)
    )
    depth = _find_largest(max_depth, lambda depth: is_within_limits(window_steps, depth))

    ramp_steps = training.window_ramp_steps
    if ramp_steps is None:
        has_ramp = training.window_steps is None and window_steps > 1
        ramp_steps = _choose_ramp_steps(total_steps, window_steps, policy) if has_ramp else 0
    lr_power = training.client_lr_power
    if lr_power is None:
        lr_power = _choose_lr_power(window_steps, depth, policy)
    return PipelineSettings(window_steps, depth, ramp_steps, lr_power, policy.client_optimizer_steps)


def _choose_staleness(total_steps: int, epoch_steps: float, policy: Policy) -> int:
    limit = min(policy.max_staleness_steps, policy.max_staleness_epochs * epoch_steps)
    return max(1, int(min(limit, total_steps // policy.steps_per_staleness_step)))


def _choose_ramp_steps(total_steps: int, window_steps: int, policy: Policy) -> int:
    return policy.ramp_steps or math.ceil(total_steps * policy.ramp_fraction / (window_steps - 1))


def _choose_lr_power(window_steps: int, depth: int, policy: Policy) -> float:
    """Return the power for which a full window's learning-rate factor is sqrt(gain * window_steps).

    The factor never exceeds `window_steps`. A run that has not converged needs a factor near that limit,
    while a large factor makes delayed gradients unstable, so the gain falls toward 1 for an explicit
    `depth` above the policy's.
    """
    gain = max(1.0, policy.lr_gain * policy.max_depth / max(depth, policy.max_depth))
    if window_steps <= gain:
        return 1.0
    return round(math.log(gain * window_steps, window_steps) / 2, 2)


def _find_largest(limit: int, predicate: Callable[[int], bool]) -> int:
    """Return the largest value up to `limit` that satisfies the monotone `predicate`, and at least 1."""
    return 1 + bisect.bisect_left(range(2, limit + 1), True, key=lambda value: not predicate(value))
