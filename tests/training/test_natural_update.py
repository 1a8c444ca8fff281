"""The natural-gradient update and its measurements, on Gaussian models whose Fisher information is known."""

import pytest
import torch
from torch import nn, optim

from gpsl.trainer.fisher import FisherEstimate
from gpsl.trainer.natural_update import NaturalUpdate, StepSettings
from gpsl.trainer.residual_meter import ResidualMeter

SHAPE = (6, 20)
BATCH_SIZE, STEP_COUNT = 100, 400


class Regression:
    """Linear regression with unit noise, on correlated inputs whose scales differ by `condition_number`."""

    def __init__(self, build_optimizer=optim.Adam, condition_number=10, distance=0.3):
        self.generator = torch.Generator().manual_seed(0)
        self.layer = nn.Linear(*reversed(SHAPE), bias=False)
        rotation = torch.linalg.qr(self.draw_values(SHAPE[1], SHAPE[1]))[0]
        self.mixing = rotation / condition_number ** torch.linspace(0, 1, SHAPE[1])
        self.optimum = self.draw_values(*SHAPE)
        self.layer.weight.data = self.optimum + distance * self.draw_values(*SHAPE) @ self.mixing.inverse()
        self.update = NaturalUpdate(self.layer, build_optimizer(self.layer.parameters()), BATCH_SIZE)
        self.meter = ResidualMeter()

    def draw_values(self, *shape):
        return torch.randn(shape, generator=self.generator)

    def get_excess_loss(self):
        return ((self.layer.weight.data - self.optimum) @ self.mixing).square().sum().item() / 2

    def compute_gradient(self, weights, step_count=STEP_COUNT):
        noise = self.draw_values(*SHAPE) / (BATCH_SIZE * step_count) ** 0.5
        return ((weights - self.optimum) @ self.mixing + noise) @ self.mixing.T

    def train_rounds(self, round_count, rate, peak_rate=1.0, gain=2):
        """Return the last round's measurement. Each gradient is 3 updates old."""
        versions = [self.layer.weight.data.clone()] * 4
        for _ in range(round_count):
            for _ in range(4):
                gradients = {self.layer.weight: self.compute_gradient(versions.pop(0))}
                settings = StepSettings(STEP_COUNT, 3, 4, gain, [rate], [peak_rate])
                self.meter.add_window(self.update.apply_gradients(gradients, settings), 1.0, STEP_COUNT)
                versions.append(self.layer.weight.data.clone())
            measurement = self.meter.finish_round()
        return measurement


def test_estimate_finds_the_covariance_of_the_noise_under_a_constant_gradient():
    problem, estimate = Regression(), FisherEstimate.build_initial(torch.Size(SHAPE), True)
    for index in range(200):
        step_count = 1 + index % 7
        estimate.add_window(problem.compute_gradient(problem.layer.weight.data, step_count), step_count)
    whitening = problem.mixing.inverse()
    covariance = BATCH_SIZE * estimate.variance * whitening @ estimate.column_factor @ whitening.T
    eigenvalues = torch.linalg.eigvalsh(covariance)
    assert eigenvalues.min() > 0.4 and eigenvalues.max() < 2


@pytest.mark.parametrize("distance", [0, 0.01, 0.03])
def test_residual_is_the_excess_loss(distance):
    problem = Regression(distance=distance)
    measurement = problem.train_rounds(30, rate=0)
    assert measurement.residual_loss == pytest.approx(problem.get_excess_loss(), rel=0.3, abs=5e-4)


def test_drift_tells_an_advance_from_a_settled_model():
    assert Regression(distance=0.03).train_rounds(20, rate=0).drift > 0.5
    assert Regression(distance=0.03).train_rounds(40, rate=1).drift < 0.05


@pytest.mark.parametrize("condition_number", [1, 30])
def test_delayed_updates_converge_in_few_rounds_however_the_inputs_are_scaled(condition_number):
    problem = Regression(condition_number=condition_number, distance=0.05)
    initial_loss = problem.get_excess_loss()
    problem.train_rounds(16, rate=1)
    assert problem.get_excess_loss() < initial_loss / 20


@pytest.mark.parametrize("optimizer_type", [optim.Adam, optim.SGD])
def test_weights_move_no_further_than_the_optimizer_could(optimizer_type):
    problem = Regression(optimizer_type, distance=0.03)
    weights = problem.layer.weight.data.clone()
    step_size = 1e-7 * (1 if optimizer_type is optim.Adam else problem.compute_gradient(weights, 1).std())
    problem.train_rounds(10, rate=0)
    problem.train_rounds(4, rate=1e-7, peak_rate=1e-7)
    assert 0.1 < (problem.layer.weight.data - weights).std() / (16 * STEP_COUNT * step_size) < 1.2


def test_weight_decay_has_the_equilibrium_of_the_optimizer():
    problem = Regression(lambda parameters: optim.SGD(parameters, weight_decay=1.0), 1, distance=0)
    problem.train_rounds(30, rate=1)
    torch.testing.assert_close(problem.layer.weight.data, problem.optimum / 2, atol=0.02, rtol=0)


def test_embedding_rows_without_a_gradient_stay_unchanged():
    layer = nn.Embedding(6, 4)
    weight, gradient = layer.weight.detach().clone(), torch.zeros(6, 4)
    gradient[2] = torch.tensor([1.0, -2.0, 3.0, -4.0])
    update = NaturalUpdate(layer, optim.Adam(layer.parameters()), BATCH_SIZE)
    update.apply_gradients({layer.weight: gradient}, StepSettings(4, 0, 1, 1, [0.01], [0.01]))
    assert (weight - layer.weight).sign().equal(gradient.sign())


@pytest.mark.parametrize("scale", [0, 1e-30, 1e-20, 1, 1e15])
@pytest.mark.parametrize("optimizer_type", [optim.AdamW, optim.SGD])
def test_extreme_and_vanishing_gradients_leave_the_weights_finite(scale, optimizer_type):
    layer = nn.Linear(5, 3)
    update = NaturalUpdate(layer, optimizer_type(layer.parameters(), weight_decay=0.01), BATCH_SIZE)
    for factor in (1, 1, -1, *[0] * (700 if scale == 1 else 1)):
        gradients = {
            parameter: torch.full_like(parameter, factor * scale) for parameter in layer.parameters()
        }
        update.apply_gradients(gradients, StepSettings(4, 1, 2, 1, [0.01], [0.01]))
    assert all(parameter.isfinite().all() for parameter in layer.parameters())
