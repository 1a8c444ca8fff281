"""Resolves a run's pipeline settings within the memory limit.

For an automatic schedule they are only its limits, within which `controller.py` chooses. The
result depends on the settings, the step count, the sample counts and the tensor sizes, never on timing.
"""

import bisect
import math
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from gpsl.errors import ConfigurationError
from gpsl.schedule import trial
from gpsl.schedule.controller import DEPTH, HIGH_RATE_REASON, OVERLAPPING_DEPTH, divide_staleness
from gpsl.schedule.memory import TensorSizes, describe_memory_excess
from gpsl.schedule.staleness import (
    MAX_ROUND_FACTOR,
    choose_round_factor,
    compute_max_staleness,
    compute_rate_limit,
)
from gpsl.schedule.threads import choose_trainer_threads
from gpsl.settings import PipelineSettings, TrainingSettings

MIN_ROUNDS_PER_EPOCH = 2
"""The pipeline drains after each epoch, so more staleness would save little time."""
WIDE_STEP_BYTES = 2**20
"""From this many bytes of activations in a step, transfers take a relevant part of each round."""
MIN_STALENESS = 8
PARAMETERS_PER_STALE_STEP = 5000
"""Below both limits, the staleness saves too little to pay for the integrated update and its state."""

LONGEST_STALL_S = 30.0
LEADER_BYTES_PER_S = 1.25e9
LEADER_OPERATIONS_PER_S = 1e14
"""Steps in flight beyond what even a fast leader runs during a long stall would buy no time."""

LARGE_CLIENT_REASON = "exact training, because the client half is a large part of the model"
MODIFIED_OPTIMIZER_OBSTACLE = "the client-side optimizer is not a plain Adam, AdamW or SGD"

MAX_FROZEN_WINDOW_STEPS = 256
MIN_FROZEN_DEPTH = 8
"""Client layers without trainable parameters are never stale, so only memory limits their depth."""


def choose_pipeline_settings(
    training: TrainingSettings, total_steps: int, sample_counts: np.ndarray, sizes: TensorSizes
) -> PipelineSettings:
    """Raise ConfigurationError if explicit values, or a single step, exceed the memory limit."""
    pipeline = _choose_window_settings(training, total_steps, sample_counts, sizes)
    return replace(pipeline, automatic_trainer_threads=choose_trainer_threads(training.batch_size, sizes))


def _choose_window_settings(
    training: TrainingSettings, total_steps: int, sample_counts: np.ndarray, sizes: TensorSizes
) -> PipelineSettings:
    def is_within_limit(window_steps: int, depth: int, sizes: TensorSizes = sizes) -> bool:
        return describe_memory_excess(window_steps, depth, training, sample_counts, sizes) is None

    def find_prefetch_depth(window_steps: int) -> int:
        frozen_sizes = replace(sizes, client_gradient_bytes=0)
        return _find_largest(
            -(-epoch_steps // window_steps), lambda depth: is_within_limit(window_steps, depth, frozen_sizes)
        )

    if training.client_update == "natural" or training.client_lr_gain:
        raise ConfigurationError(
            'training.client_update = "natural" and training.client_lr_gain no longer exist; remove them '
            "to get the integrated update"
        )
    window_steps, depth = training.window_steps or 1, training.pipeline_depth or 1
    obstacle, required_sizes = _find_integration_obstacle(training, sizes), sizes
    if obstacle or window_steps * depth == 1:
        required_sizes = replace(sizes, state_bytes=sizes.state_bytes - sizes.integrator_state_bytes)
    if excess := describe_memory_excess(window_steps, depth, training, sample_counts, required_sizes):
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

    if obstacle and training.client_update == "integrated":
        raise ConfigurationError(f'training.client_update cannot be "integrated", because {obstacle}')
    if not training.automatic_schedule:
        pipeline = PipelineSettings(window_steps, depth)
    elif obstacle:
        pipeline = PipelineSettings(is_automatic=True, limit_reason=f"exact training, because {obstacle}")
    else:
        pipeline = _choose_automatic_limits(training, total_steps, epoch_steps, sizes, is_within_limit)
    fraction, lr_power = training.client_training_fraction, training.client_lr_power
    return replace(
        pipeline,
        window_ramp_steps=ramp_steps,
        client_lr_power=_choose_lr_power(window_steps, depth) if lr_power is None else lr_power,
        client_update="optimizer" if obstacle or pipeline.max_staleness_steps == 1 else "integrated",
        client_training_steps=math.ceil(fraction * total_steps) if fraction else None,
        prefetch_depth=find_prefetch_depth(pipeline.window_steps) if fraction else 1,
    )


def _find_integration_obstacle(training: TrainingSettings, sizes: TensorSizes) -> str | None:
    """Return why the run cannot use the integrated update, without which no staleness is safe."""
    if training.client_update == "optimizer":
        return 'training.client_update is "optimizer"'
    if training.client_lr_power is not None:
        return "training.client_lr_power is set"
    if not sizes.has_plain_client_optimizer:
        return MODIFIED_OPTIMIZER_OBSTACLE
    return None


def _choose_automatic_limits(
    training: TrainingSettings,
    total_steps: int,
    epoch_steps: int,
    sizes: TensorSizes,
    is_within_limit: Callable[[int, int], bool],
) -> PipelineSettings:
    round_factor = choose_round_factor(sizes)
    if round_factor >= MAX_ROUND_FACTOR:
        return PipelineSettings(is_automatic=True, limit_reason=LARGE_CLIENT_REASON)
    useful_staleness, useful_reason = min(
        (epoch_steps // MIN_ROUNDS_PER_EPOCH, "the length of an epoch limits the staleness"),
        (
            math.ceil(LONGEST_STALL_S / _bound_step_seconds(training.batch_size, sizes)),
            "more staleness would save no time",
        ),
    )

    def fit_limits(staleness: int, max_depth: int, min_depth: int) -> PipelineSettings:
        """Depth beyond `min_depth` yields to window length, because every window sends the client weights."""
        reason = useful_reason if useful_staleness < staleness else ""
        max_steps, max_depth = divide_staleness(min(staleness, useful_staleness), max_depth)
        min_depth = _find_largest(min(max_depth, min_depth), lambda depth: is_within_limit(1, depth))
        window_steps = _find_largest(max_steps, lambda steps: is_within_limit(steps, min_depth))
        depth = _find_largest(max_depth, lambda depth: is_within_limit(window_steps, depth))
        if (window_steps, depth) != (max_steps, max_depth):
            reason = "training.max_in_flight_bytes limits the staleness"
        return PipelineSettings(
            window_steps,
            depth,
            is_automatic=True,
            round_factor=round_factor,
            limit_reason=reason,
            client_learning_rate=sizes.client_learning_rate,
        )

    is_wide = training.batch_size * sizes.sample_bytes >= WIDE_STEP_BYTES
    pipeline = fit_limits(
        compute_max_staleness(total_steps, round_factor), OVERLAPPING_DEPTH if is_wide else DEPTH, DEPTH
    )
    if pipeline.max_staleness_steps < min(
        MIN_STALENESS, sizes.client_parameter_count / PARAMETERS_PER_STALE_STEP
    ):
        reason = pipeline.limit_reason or "the run is too short for the size of the client half"
        return PipelineSettings(is_automatic=True, limit_reason=f"exact training, because {reason}")
    trial_factor = trial.choose_trial_round_factor(total_steps * training.batch_size, sizes)
    trial_staleness = trial.Trial(total_steps, trial_factor).compute_staleness(total_steps)
    trial_pipeline = fit_limits(trial_staleness, trial.DEPTH, trial.DEPTH)
    if (
        training.trial
        and not (training.early_stopping_metric or training.client_training_fraction)  # Before the verdict.
        and trial.is_trial_possible(total_steps, trial_pipeline.max_staleness_steps * trial_factor, sizes)
    ):
        return replace(trial_pipeline, trial=True, trial_round_factor=trial_factor)
    if compute_rate_limit(sizes.client_learning_rate) == 1:
        return PipelineSettings(is_automatic=True, limit_reason=HIGH_RATE_REASON)
    return pipeline


def _bound_step_seconds(batch_size: int, sizes: TensorSizes) -> float:
    """Return a lower bound: a sample takes 6 operations for each weight, which has 12 bytes of state."""
    operation_count = batch_size * sizes.state_bytes / 2
    return max(
        batch_size * sizes.sample_bytes / LEADER_BYTES_PER_S, operation_count / LEADER_OPERATIONS_PER_S
    )


def _choose_lr_power(window_steps: int, depth: int) -> float:
    """Return the power for which a full window's learning-rate factor is sqrt(gain * window_steps).

    The factor never exceeds `window_steps`. A large one makes delayed gradients unstable, so the gain falls
    from 3 to 1 as `depth` grows. See journal/decisions/automatic-settings.md.
    """
    gain = max(1.0, 6 / max(depth, 2))
    if window_steps <= gain:
        return 1.0
    return round(math.log(gain * window_steps, window_steps) / 2, 2)


def _find_largest(limit: int, predicate: Callable[[int], bool]) -> int:
    """Return the largest value up to `limit` that satisfies the monotone `predicate`, and at least 1."""
    return 1 + bisect.bisect_left(range(2, limit + 1), True, key=lambda value: not predicate(value))
