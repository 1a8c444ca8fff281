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
    """The first epoch in which the two add up to 1, or the next field reaches 1. None if neither does."""
    validation_equations: float = 0.0
    """For each input value of a validation sample."""


def count_equations(
    windows: Sequence[WindowPlan],
    batch_size: int,
    pool_size: int,
    input_size: int,
    activation_size: int,
    parameter_count: int,
    has_varying_activations: bool = False,
    abandoned_window_count: int = 0,
    evaluation_interval_steps: int | None = None,
    has_moving_average: bool = False,
) -> Exposure:
    """The sizes count one sample's values. `parameter_count` covers the trainable client-side parameters.

    Without `has_varying_activations`, every further epoch on the final weights repeats the same activations.
    The first `abandoned_window_count` windows are a failed trial, whose successor begins at epoch 1 again.
    `evaluation_interval_steps` is None for a Task without validation.
    With `has_moving_average`, the evaluated weights still change after the last client-side update.
    """
    sample_count = min(pool_size, batch_size * sum(window.step_count for window in windows))
    value_count = sample_count * input_size
    remaining_final_rows = sample_count
    completed_rows = distinct_rows = gradient_count = equation_count = 0
    epoch = validation_epoch = None
    evaluation_count, has_new_weights = 0, True
    for index, window in enumerate(windows):
        if index == abandoned_window_count:
            completed_rows, has_new_weights = 0, True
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
        has_new_weights |= window.trains_client or (has_moving_average and gradient_count > 0)
        if evaluation_interval_steps and has_new_weights:
            is_checkpoint = completed_rows // batch_size % evaluation_interval_steps < window.step_count
            if is_checkpoint or index == len(windows) - 1:
                evaluation_count, has_new_weights = evaluation_count + 1, False
                if validation_epoch is None and evaluation_count * activation_size >= input_size:
                    validation_epoch = math.ceil(completed_rows / sample_count)
    if epoch is None and (gradient_count or has_varying_activations):  # At the run's mean rate.
        epoch = math.ceil(Fraction(distinct_rows * input_size, equation_count))
    return Exposure(
        distinct_rows * activation_size / value_count,
        gradient_count / value_count,
        min(filter(None, (epoch, validation_epoch)), default=None),
        evaluation_count * activation_size / input_size,
    )
