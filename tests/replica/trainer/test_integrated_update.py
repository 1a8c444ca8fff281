"""The integrated update, against the optimizers themselves and on a regression with a known curvature."""

import copy
from collections import deque
from functools import partial

import pytest
import torch
from torch import nn, optim
from torch.nn.functional import binary_cross_entropy_with_logits, cross_entropy, l1_loss, mse_loss
from torch.nn.utils import parameters_to_vector

from gpsl.replica.trainer.stale_update.convergence_meter import ConvergenceMeter
from gpsl.replica.trainer.stale_update.integrated_update import (
    DEFAULT_SETTINGS,
    TRIAL_SETTINGS,
    IntegratedUpdate,
    WindowStep,
)
from gpsl.replica.trainer.stale_update.loss_curvature import measure_loss_curvature

OPTIMIZERS = {
    "adam": partial(optim.Adam, lr=0.01, betas=(0.8, 0.99), weight_decay=0.1),
    "amsgrad": partial(optim.Adam, lr=0.01, betas=(0.9, 0.5), amsgrad=True),
    "adamw": partial(optim.AdamW, lr=0.01, weight_decay=0.5),
    "sgd": partial(optim.SGD, lr=0.05),
    "momentum": partial(optim.SGD, lr=0.05, momentum=0.9, weight_decay=0.1),
    "nesterov": partial(optim.SGD, lr=0.05, momentum=0.9, nesterov=True),
}


@pytest.fixture(autouse=True)
def seed_generator():
    torch.manual_seed(0)


def flatten_weights(model):
    return parameters_to_vector(model.parameters()).detach()


@pytest.mark.parametrize("cycles_momentum", [False, True])
@pytest.mark.parametrize("max_norm", [None, 0.1])
@pytest.mark.parametrize("name", OPTIMIZERS)
def test_single_steps_without_delay_equal_the_optimizer(name, max_norm, cycles_momentum):
    model = nn.Sequential(nn.Embedding(9, 4), nn.Linear(4, 5), nn.LayerNorm(5))
    expected = copy.deepcopy(model)
    optimizer = OPTIMIZERS[name](expected.parameters())
    integrated_optimizer = OPTIMIZERS[name](model.parameters())
    update = IntegratedUpdate(model, integrated_optimizer, max_norm)
    for step in range(20):
        for group in optimizer.param_groups + integrated_optimizer.param_groups if cycles_momentum else ():
            momentum = 0.95 - 0.02 * step
            group.update(
                {"betas": (momentum, 0.9 + step / 250)} if "betas" in group else {"momentum": momentum}
            )
        gradients = {parameter: torch.randn_like(parameter) for parameter in model.parameters()}
        update.apply_gradients(gradients, WindowStep(step, 1, 1, [optimizer.defaults["lr"]], 64))
        for parameter, gradient in zip(expected.parameters(), gradients.values(), strict=True):
            parameter.grad = gradient
        nn.utils.clip_grad_norm_(expected.parameters(), max_norm or torch.inf)
        optimizer.step()
    torch.testing.assert_close(flatten_weights(model), flatten_weights(expected))


def test_bias_corrections_survive_a_restore():
    model, expected = nn.Linear(4, 4, bias=False), nn.Linear(4, 4, bias=False)
    expected.load_state_dict(model.state_dict())
    update, optimizer = (
        IntegratedUpdate(model, optim.Adam(model.parameters()), None),
        optim.Adam(expected.parameters()),
    )
    for step in range(1, 10):
        expected.weight.grad = torch.randn(4, 4)
        update.apply_gradients({model.weight: expected.weight.grad}, WindowStep(step, 1, 1, [0.001], 64))
        optimizer.step()
        update.load_state(update.save_state())
    torch.testing.assert_close(model.weight, expected.weight)


def fit_regression(
    settings=DEFAULT_SETTINGS,
    curvature_factor=1.0,
    window_count=120,
    target_drift=0.0,
    optimizer_class=optim.SGD,
):
    """Return the excess loss and each round's measurement. Undamped, these windows diverge."""
    torch.manual_seed(0)
    meter = ConvergenceMeter()
    model = nn.Linear(8, 4, bias=False)
    mixing = torch.linalg.qr(torch.randn(8, 8))[0] * torch.logspace(0, -1, 8)[:, None]
    target = model.weight.detach() + 0.3 * torch.randn(4, 8)
    update = IntegratedUpdate(model, optimizer_class(model.parameters(), 0.1), None)
    versions, measurements = deque([model.weight.detach().clone()], maxlen=3), []
    for index in range(window_count):
        target += target_drift
        gradient = (versions[0] - target) @ mixing.T @ mixing + torch.randn(4, 8) @ mixing / (64 * 256) ** 0.5
        window = WindowStep(256 * index, 256, 3, [25.6], 64 * curvature_factor, settings, needs_reports=True)
        meter.add_window(update.apply_gradients({model.weight: gradient}, window), 1.0, 256)
        if index % 3 == 2:
            measurements.append(meter.finish_segment())
        versions.append(model.weight.detach().clone())
    return ((model.weight - target) @ mixing.T).square().sum().item() / 2, measurements


def test_delayed_windows_converge_only_with_the_damping():
    assert fit_regression()[0] < 0.002
    assert fit_regression(curvature_factor=0)[0] > 0.01


def test_meter_distinguishes_converged_layers_from_lagging_ones():
    settings = DEFAULT_SETTINGS._replace(inertia=0.55)  # With more, no layer would lag.
    converged, lagging = (fit_regression(settings, target_drift=drift)[1][-10:] for drift in (0, 0.01))
    assert max(value.drift for value in converged) < 0.3 < min(value.drift for value in lagging)
    assert 3 * max(value.residual for value in converged) < min(value.residual for value in lagging)


@pytest.mark.parametrize(
    ("optimizer_class", "expected"),
    [(optim.SGD, (0.00328, 0.176, 0.0701)), (optim.Adam, (0.0121, 0.156, 0.614))],
)
def test_trial_has_the_update_for_which_its_limits_were_measured(optimizer_class, expected):
    """If these values change, measure `trial.LIMITS` again with `experiments/trial_verdict`."""
    measured = fit_regression(TRIAL_SETTINGS, window_count=9, optimizer_class=optimizer_class)[1][-1]
    assert (measured.residual, measured.drift, measured.movement) == pytest.approx(expected, rel=0.01)


def test_damping_adapts_to_an_underestimated_curvature():
    settings = DEFAULT_SETTINGS._replace(max_movement=1e6)
    adapted_loss, _ = fit_regression(settings, 0.02, 300)
    fixed_loss, _ = fit_regression(settings._replace(max_damping=settings.initial_damping), 0.02, 300)
    assert adapted_loss < fixed_loss / 3


def test_inertia_follows_a_moving_optimum():
    lagging_loss, _ = fit_regression(DEFAULT_SETTINGS._replace(inertia=0), target_drift=0.005)
    assert fit_regression(target_drift=0.005)[0] < lagging_loss / 2


def test_inertia_does_not_amplify_the_noise_around_a_fixed_optimum():
    assert fit_regression()[0] < 4 * fit_regression(DEFAULT_SETTINGS._replace(inertia=0))[0]


def test_weight_decay_settles_where_the_optimizer_would():
    """A step's gradient has a mean of -0.05 and a deviation of 1, so a decay of 0.1 balances it at 0.5."""
    model = nn.Linear(64, 1, bias=False)
    nn.init.constant_(model.weight, 0.5)
    update = IntegratedUpdate(model, optim.AdamW(model.parameters(), weight_decay=0.1), None)
    for index in range(300):
        gradient = torch.randn(1, 64) / 8 - 0.05
        update.apply_gradients({model.weight: gradient}, WindowStep(64 * index, 64, 2, [0.1], 16))
    assert model.weight.mean().item() == pytest.approx(0.5, rel=0.1)


@pytest.mark.parametrize("gradient_scale", [0, 1])
def test_usual_weight_decay_shrinks_small_weights_as_the_optimizer_does(gradient_scale):
    model = nn.Linear(64, 64, bias=False)
    nn.init.constant_(model.weight, 0.05)
    update = IntegratedUpdate(model, optim.AdamW(model.parameters(), weight_decay=0.1), None)
    for index in range(400):
        gradient = gradient_scale * torch.randn(64, 64) / 8**0.5
        update.apply_gradients({model.weight: gradient}, WindowStep(8 * index, 8, 2, [0.008], 0))
    assert model.weight.mean().item() == pytest.approx(0.05 * (1 - 0.001 * 0.1) ** 3200, rel=0.05)


@pytest.mark.parametrize("large_column_count", [1, 7])
def test_input_columns_in_a_large_unit_do_not_slow_the_others(large_column_count):
    model = nn.Linear(8, 4, bias=False)
    nn.init.ones_(model.weight)
    gradient = torch.ones(4, 8)
    gradient[:, :large_column_count] = 10_000
    update = IntegratedUpdate(model, optim.Adam(model.parameters()), None)
    for index in range(100):
        weights = model.weight.detach().clone()
        update.apply_gradients({model.weight: gradient}, WindowStep(8 * index, 8, 2, [0.0008], 0))
    torch.testing.assert_close(weights - model.weight, torch.full((4, 8), 0.0008), rtol=0.02, atol=0)


def measure_movement(gradient, rate_sum, window_count=1, max_norm=None, scale=1.0):
    """Return the movement in the last of several windows with the same gradient and no curvature."""
    model = nn.Linear(4, 4, bias=False)
    nn.init.ones_(model.weight)
    update = IntegratedUpdate(model, optim.SGD(model.parameters(), 1), max_norm)
    for index in range(window_count):
        weights = flatten_weights(model)
        window = WindowStep(1000 * index, 1000, 2, [rate_sum], 0, scale=scale)
        update.apply_gradients({model.weight: torch.full((4, 4), gradient)}, window)
    return (weights - flatten_weights(model)).mean().item()


def test_flat_direction_moves_by_the_sum_of_the_rates():
    assert measure_movement(0.01, 2.0) == pytest.approx(0.02, rel=0.01)
    assert measure_movement(0.01, 2.0, scale=0.5) == pytest.approx(0.01, rel=0.01)
    assert measure_movement(0.01, 0.0) == 0


def test_round_moves_a_layer_by_a_limited_share_of_its_magnitude():
    assert measure_movement(100.0, 2.0) == pytest.approx(DEFAULT_SETTINGS.max_movement / 2, rel=0.01)


def test_long_window_is_clipped_like_its_steps():
    assert measure_movement(100.0, 2.0, 2, max_norm=0.04) == pytest.approx(0.02, rel=0.01)


def test_unused_rows_with_a_penalty_do_not_slow_the_others():
    movements = []
    for row_count in (10, 100):
        model = nn.Embedding(row_count, 4)
        model.weight.data[:10], model.weight.data[10:] = 1, 0
        update = IntegratedUpdate(model, optim.Adam(model.parameters(), weight_decay=1e-4), None)
        update.apply_gradients({model.weight: model.weight.detach() / 100}, WindowStep(0, 20, 2, [0.005], 1))
        movements.append(1 - model.weight[0, 0].item())
    assert movements[0] / 2 < movements[1] < 2 * movements[0]


@pytest.mark.parametrize(("gradient_scale", "max_ratio"), [(0, 0), (1e-9, 5)])
def test_weights_without_a_gradient_stay_small(gradient_scale, max_ratio):
    model = nn.Linear(16, 16)
    update = IntegratedUpdate(model, optim.Adam(model.parameters()), None)
    initial_bias, initial_weight = model.bias.detach().clone(), model.weight.detach().clone()
    for index in range(40):
        gradient = torch.randn(16, 1) * (1 + torch.randn(17) / 4)
        gradients = {
            model.weight: gradient[:, :16],
            model.bias: gradient[:, 16] * (torch.arange(16) < 8).clamp(min=float(gradient_scale)),
        }
        update.apply_gradients(gradients, WindowStep(50 * index, 50, 2, [0.05], 64))
    assert (model.bias - initial_bias)[8:].abs().max() <= max_ratio * (
        model.weight - initial_weight
    ).abs().max()


@pytest.mark.parametrize("magnitude", [0.0, 1e-25, 1e-12, 1e12])
@pytest.mark.parametrize("name", ["adamw", "sgd"])
def test_extreme_gradients_leave_everything_finite(name, magnitude):
    model = nn.Linear(3, 2)
    update = IntegratedUpdate(model, OPTIMIZERS[name](model.parameters()), None)
    for index in range(10):
        gradients = {parameter: magnitude * torch.randn_like(parameter) for parameter in model.parameters()}
        window = WindowStep(8 * index, 8, 2, [0.01], 64, needs_reports=True)
        assert update.apply_gradients(gradients, window)[0].score.isfinite().all()
    assert flatten_weights(model).isfinite().all()


@pytest.mark.parametrize(
    ("compute_loss", "expected_ratio"),
    [
        (lambda outputs: cross_entropy(outputs, outputs.softmax(1).multinomial(1)[:, 0]), 1),
        (
            lambda outputs: binary_cross_entropy_with_logits(outputs, outputs.detach().sigmoid().bernoulli()),
            5,
        ),
        (lambda outputs: mse_loss(outputs, torch.normal(outputs.detach(), 0.1)), 5 / (2 * 0.01)),
        (lambda outputs: l1_loss(outputs, outputs.detach() + 0.25), 4),
        (
            lambda outputs: l1_loss(outputs, outputs.detach() + 0.25) + 1e-9 * outputs.square().mean(),
            4 / 4096,
        ),
    ],
    ids=["classes", "findings", "squared_error", "absolute_error", "mixed"],
)
def test_curvature_ratio_follows_the_scale_of_the_loss(compute_loss, expected_ratio):
    outputs = torch.randn(4096, 5, requires_grad=True)
    loss = compute_loss(outputs)
    curvature = measure_loss_curvature(loss, {"logits": outputs, "unused": torch.ones(1, requires_grad=True)})
    assert curvature.get_ratio(4096, loss.item()) == pytest.approx(4096 * expected_ratio, rel=0.1)
    assert outputs.grad is None
