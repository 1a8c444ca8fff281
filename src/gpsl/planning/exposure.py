"""Counts the equations that a run gives the leader about the clients' inputs.

The leader knows the client-side weights and the activation gradients. So each activation value is one
equation in a sample's input values, and each value of a window's gradient sum is one in those of its samples.
Independent equations determine the inputs once there are as many as input values.
"""

import math
from collections.abc import Sequence
from fractions import Fraction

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
    has_varying_activations: bool = False,
) -> Exposure:
    """The sizes count one sample's values. `parameter_count` covers the trainable client-side parameters.

    Without `has_varying_activations`, every further epoch on the final weights repeats the same activations.
    """
    sample_count = min(pool_size, batch_size * sum(window.step_count for window in windows))
    value_count = sample_count * input_size
    remaining_final_rows = sample_count
    completed_rows = distinct_rows = gradient_count = equation_count = 0
    epoch = None
    for window in windows:
        new_rows = window_rows = batch_size * window.step_count
        if window.trains_client:
            gradient_count += parameter_count
        elif not has_varying_activations:
            new_rows = min(new_rows, remaining_final_rows)
            remaining_final_rows -= new_rows
        distinct_rows += new_rows
        previous_count, equation_count = equation_count, distinct_rows * activation_size + gradient_count
        if previous_count < value_count <= equation_count:  # The window may span two epochs.
            share = Fraction(value_count - previous_count, equation_count - previous_count)
            epoch = math.ceil((completed_rows + share * new_rows) / sample_count)
        completed_rows += window_rows
    if epoch is None and (gradient_count or has_varying_activations):  # At the run's mean rate.
        epoch = math.ceil(Fraction(distinct_rows * input_size, equation_count))
    return Exposure(distinct_rows * activation_size / value_count, gradient_count / value_count, epoch)
