"""The count of equations says when the leader's view determines the inputs of a linear client half."""

import numpy as np
import pytest

from gpsl.planning.exposure import Exposure, count_equations
from gpsl.schedule.windows import WindowPlan

BATCH_SIZE, POOL_SIZE, INPUT_SIZE, CUT_SIZE = 16, 64, 20, 4
SIZES = BATCH_SIZE, POOL_SIZE, INPUT_SIZE, CUT_SIZE, INPUT_SIZE * CUT_SIZE
EPOCH_STEPS = POOL_SIZE // BATCH_SIZE


@pytest.mark.parametrize(("epochs", "window_steps"), [(3, 1), (4, 1), (7, 2), (8, 2)])
def test_gradient_sums_determine_the_inputs_at_one_equation_for_each_value(epochs, window_steps):
    random, window_count = np.random.default_rng(0), EPOCH_STEPS // window_steps
    inputs = random.normal(size=(POOL_SIZE, INPUT_SIZE))
    orders = [random.permutation(POOL_SIZE) % window_count for _ in range(epochs)]
    masks = [order == window for order in orders for window in range(window_count)]
    activation_gradients = np.vstack([random.normal(size=(CUT_SIZE, POOL_SIZE)) * mask for mask in masks])
    solution = np.linalg.lstsq(activation_gradients, activation_gradients @ inputs)[0]
    exposure = count_equations([WindowPlan(window_steps, 0)] * len(masks), *SIZES)
    assert exposure.gradient_equations == np.linalg.matrix_rank(activation_gradients) / POOL_SIZE
    assert np.allclose(solution, inputs) == (exposure.gradient_equations >= 1)


def test_activations_count_in_every_epoch_with_new_weights():
    assert count_equations([WindowPlan(1, 0)] * 2 * EPOCH_STEPS, *SIZES) == Exposure(0.4, 0.5, 3)
    assert count_equations([WindowPlan(1, 0, False)] * 9 * EPOCH_STEPS, *SIZES) == Exposure(0.2, 0, None)


def test_run_shorter_than_an_epoch_counts_only_the_samples_that_it_uses():
    assert count_equations([WindowPlan(1, 0)], *SIZES) == Exposure(0.2, 0.25, 3)


def test_short_first_windows_determine_the_inputs_in_the_first_epoch():
    windows = [WindowPlan(1, 0)] * EPOCH_STEPS + [WindowPlan(EPOCH_STEPS, 0)] * 19
    exposure = count_equations(windows, *SIZES[:-1], POOL_SIZE * INPUT_SIZE // EPOCH_STEPS)
    assert exposure.determining_epochs == 1


@pytest.mark.parametrize("epochs", [2, 10])
def test_varying_activations_count_in_every_epoch_on_frozen_weights(epochs):
    windows = [WindowPlan(1, 0, False)] * epochs * EPOCH_STEPS
    assert count_equations(windows, *SIZES, has_varying_activations=True) == Exposure(epochs / 5, 0, 5)


def test_successor_of_a_failed_trial_begins_at_epoch_one():
    windows = [WindowPlan(1, 0)] * 3 * EPOCH_STEPS
    assert count_equations(windows, *SIZES).determining_epochs == 3
    assert count_equations(windows, *SIZES, abandoned_window_count=EPOCH_STEPS).determining_epochs == 2


def test_each_evaluation_of_new_client_weights_counts():
    for trains_client, expected_count, expected_epoch in ((True, 5, 2), (False, 1, None)):
        windows = [WindowPlan(1, 0, trains_client)] * 5
        exposure = count_equations(windows, *SIZES, evaluation_interval_steps=1)
        assert exposure.validation_equations == expected_count / 5
        assert exposure.determining_epochs == expected_epoch


@pytest.mark.parametrize(("trains_client", "expected_count"), [(True, 5), (False, 1)])
def test_moving_average_has_new_weights_after_the_last_client_update(trains_client, expected_count):
    windows = [WindowPlan(1, 0, trains_client)] + [WindowPlan(1, 0, False)] * 4
    exposure = count_equations(windows, *SIZES, evaluation_interval_steps=1, has_moving_average=True)
    assert exposure.validation_equations == expected_count / 5
