"""Chooses the largest window length and depth that the automatic schedule may reach in a run."""

import math
from collections.abc import Callable

from msgspec.structs import replace

from gpsl.schedule.automatic import trial
from gpsl.schedule.automatic.controller import (
    DEPTH,
    HIGH_RATE_REASON,
    LARGE_CLIENT_REASON,
    OVERLAPPING_DEPTH,
    divide_staleness,
)
from gpsl.schedule.automatic.staleness import (
    MAX_ROUND_FACTOR,
    choose_round_factor,
    compute_max_staleness,
    compute_rate_limit,
)
from gpsl.schedule.memory import TensorSizes, find_largest
from gpsl.settings import PipelineSettings, TrainingSettings

MIN_ROUNDS_PER_EPOCH = 2
"""The pipeline drains after each epoch, so more staleness would save little time."""
WIDE_STEP_BYTES = 2**20
"""The bytes of activations in a step from which transfers take a relevant part of each round."""
MIN_STALENESS = 8
PARAMETERS_PER_STALE_STEP = 5000
"""Below both limits, the staleness saves too little to pay for the integrated update and its state."""

LONGEST_STALL_S = 30.0
LEADER_BYTES_PER_S = 1.25e9
LEADER_OPERATIONS_PER_S = 1e14
"""Steps in flight beyond what even a fast leader runs during a long stall would buy no time."""


def choose_automatic_limits(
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
        min_depth = find_largest(min(max_depth, min_depth), lambda depth: is_within_limit(1, depth))
        window_steps = find_largest(max_steps, lambda steps: is_within_limit(steps, min_depth))
        depth = find_largest(max_depth, lambda depth: is_within_limit(window_steps, depth))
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
