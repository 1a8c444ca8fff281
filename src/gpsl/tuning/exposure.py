"""Counts the equations that a run gives the leader about the clients' inputs.

The leader knows the client-side weights and the activation gradients. So each activation value is one
equation in a sample's input values, and each value of a window's gradient sum is one in those of its samples.
Independent equations determine the inputs once there are as many as input values.
"""

import math
from collections.abc import Sequence

import msgspec

from gpsl.schedule.windows import WindowPlan


class Exposure(msgspec.Struct, frozen=True):
    """The first two fields are the run's equations for each input value."""

    activation_equations: float
    gradient_equations: float
    determining_epochs: int | None
    """After this many epochs, the two add up to 1. None if they never do."""


def count_equations(
    windows: Sequence[WindowPlan],
    batch_size: int,
    pool_size: int,
    input_size: int,
    activation_size: int,
    parameter_count: int,
) -> Exposure:
    """The sizes count one sample's values. `parameter_count` covers the trainable client-side parameters."""
    row_count = batch_size * sum(window.step_count for window in windows)
    training_windows = [window for window in windows if window.trains_client]
    training_rows = batch_size * sum(window.step_count for window in training_windows)
    sample_count = min(pool_size, row_count)
    # With final weights, every further epoch repeats the same activations.
    pass_count = (training_rows + min(sample_count, row_count - training_rows)) / sample_count
    activation_equations = pass_count * activation_size / input_size
    gradient_equations = len(training_windows) * parameter_count / (sample_count * input_size)
    epoch_equations = (activation_equations + gradient_equations) / pass_count
    is_reached = training_windows or epoch_equations >= 1
    return Exposure(
        activation_equations, gradient_equations, math.ceil(1 / epoch_equations) if is_reached else None
    )
