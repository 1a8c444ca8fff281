"""The client-side update of a window: with the Task's optimizer, or orthogonalized."""

from functools import partial

import pytest
import torch
from torch import optim

from gpsl.errors import TaskError
from gpsl.model.state_codec import Snapshot, decode_state
from gpsl.settings import PipelineSettings
from gpsl.trainer.client_update import ClientUpdater, WindowPosition
from gpsl.trainer.halves import SplitModel
from gpsl.trainer.orthogonal_update import BIAS_GAIN, OrthogonalUpdate
from tests.training.reference import assert_weights_close, split_into_windows, train_pipelined
from tests.training.tasks import build_task
from tests.training.test_trainer import CPU, WINDOW_LENGTHS, SplitRun, fail_over

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of `lr_scheduler.step")

ORTHOGONAL = PipelineSettings(4, 2, client_update="orthogonal")
AUTOMATIC = PipelineSettings(
    64, 8, is_automatic=True, client_update="orthogonal", client_training_steps=90_000
)


def build_model(build_optimizer):
    task = build_task({})
    task.build_client_optimizer = build_optimizer
    return SplitModel(task, 1, CPU)


@pytest.mark.parametrize("optimizer", ["momentum", "adamw"])
@pytest.mark.parametrize("optimizer_steps", [2, 64])
def test_divided_update_equals_the_reference_and_restores_exactly(optimizer, optimizer_steps):
    config = {"optimizer": optimizer, "scheduler": "one_cycle"}
    pipeline = PipelineSettings(3, 2, 0, 0.75, optimizer_steps)
    run = SplitRun(config, pipeline)
    weights = run.train_windows(WINDOW_LENGTHS)
    windows = split_into_windows(run.batches, WINDOW_LENGTHS)
    assert_weights_close(weights, train_pipelined(build_task(config), windows, 2, 0.75, optimizer_steps))
    assert_weights_close(SplitRun(config, pipeline).train_windows(WINDOW_LENGTHS, fail_over), weights, 0)
    with pytest.raises(AssertionError):
        assert_weights_close(weights, train_pipelined(build_task(config), windows, 2, 0.75, 1))


def build_updater(build_optimizer, pipeline, total_steps=1000):
    model = build_model(build_optimizer)
    model.reset_optimizers(pipeline, total_steps)
    return model.client, ClientUpdater(model.client, pipeline, total_steps, 8)


def flatten_weights(half):
    return torch.nn.utils.parameters_to_vector(half.parameters).detach()


def draw_gradients(half, seed):
    generator = torch.Generator().manual_seed(seed)
    return [torch.randn(parameter.shape, generator=generator) for parameter in half.parameters]


def test_every_optimizer_step_gets_the_unmodified_gradient():
    half, updater = build_updater(partial(optim.SGD, lr=0.5), PipelineSettings(4, 1, 0, 1.0, 2))
    half.optimizer.register_step_post_hook(lambda optimizer, *_: optimizer.zero_grad(False))
    initial_weights = flatten_weights(half)
    updater.apply_window(WindowPosition(0, 4, 0), list(map(torch.ones_like, half.parameters)), 1.0)
    torch.testing.assert_close(flatten_weights(half), initial_weights - 2)


@pytest.mark.parametrize("pipeline", [PipelineSettings(), ORTHOGONAL])
def test_parameter_without_a_gradient_is_not_decayed(pipeline):
    half, updater = build_updater(partial(optim.AdamW, weight_decay=0.5), pipeline)
    initial_weights = flatten_weights(half)
    updater.apply_window(WindowPosition(0, pipeline.window_steps, 0), [None] * len(half.parameters), 1.0)
    assert flatten_weights(half).equal(initial_weights)


def test_optimizer_that_needs_a_closure_is_refused():
    with pytest.raises(TaskError, match=r"LBFGS, whose step\(\) requires .closure."):
        build_updater(optim.LBFGS, PipelineSettings())


def test_orthogonal_step_is_the_polar_factor_at_the_optimizers_rate():
    layer = torch.nn.Linear(12, 5)
    update = OrthogonalUpdate(layer, optim.Adam(layer.parameters(), 1e-4), gain=2)
    gradient = (
        torch.randn(5, 13, generator=torch.Generator().manual_seed(1)) * torch.logspace(0, -1, 5)[:, None]
    )
    weight, bias = layer.weight.detach().clone(), layer.bias.detach().clone()
    directions = update.compute_directions({layer.weight: gradient[:, :12], layer.bias: gradient[:, 12]}, 16)
    update.apply_directions(directions, [1e-4], [1e-4], step_count=16, delay_windows=3)
    left, _, right = torch.linalg.svd(gradient, full_matrices=False)
    expected = 1e-4 * 2 * 16**0.5 * 13**0.5 * left @ right
    torch.testing.assert_close(weight - layer.weight, expected[:, :12], atol=1e-7, rtol=1e-3)
    torch.testing.assert_close(bias - layer.bias, BIAS_GAIN * expected[:, 12], atol=1e-7, rtol=1e-3)


def test_embedding_rows_without_a_gradient_stay_unchanged():
    layer = torch.nn.Embedding(6, 4)
    update = OrthogonalUpdate(layer, optim.Adam(layer.parameters()), gain=1)
    weight, gradient = layer.weight.detach().clone(), torch.zeros(6, 4)
    gradient[2] = torch.tensor([1.0, -2.0, 3.0, -4.0])
    update.apply_directions(update.compute_directions({layer.weight: gradient}, 4), [0.01], [0.01], 4, 0)
    torch.testing.assert_close(weight - layer.weight, 0.02 * gradient.sign(), atol=1e-4, rtol=0)


@pytest.mark.parametrize("weight_decay", [0, 0.05])
def test_step_follows_the_gradients_scale_only_for_sgd(weight_decay):
    def measure_step(optimizer_type, scale):
        half, updater = build_updater(partial(optimizer_type, lr=1e-5, weight_decay=weight_decay), ORTHOGONAL)
        initial_weights = flatten_weights(half)
        updater.apply_window(
            WindowPosition(0, 4, 1), [scale * gradient for gradient in draw_gradients(half, 1)], 1.0
        )
        return (flatten_weights(half) - initial_weights).norm().item()

    assert measure_step(optim.SGD, 10) == pytest.approx(10 * measure_step(optim.SGD, 1), rel=0.05)
    assert measure_step(optim.Adam, 10) == pytest.approx(measure_step(optim.Adam, 1), rel=0.05)


@pytest.mark.parametrize("layer", [torch.nn.Linear(20, 20, bias=False), torch.nn.Embedding(20, 20)])
def test_sgd_trains_a_layer_whose_rows_are_mostly_unused(layer):
    update = OrthogonalUpdate(layer, optim.SGD(layer.parameters()), gain=4)
    weight, gradient = layer.weight.detach().clone(), torch.zeros(20, 20)
    gradient[0] = 1
    update.apply_directions(update.compute_directions({layer.weight: gradient}, 4), [0.01], [0.01], 4, 0)
    torch.testing.assert_close(weight - layer.weight, 0.04 * gradient, atol=1e-5, rtol=0)


def test_orthogonal_sgd_step_is_limited_by_max_gradient_norm():
    def measure_step(scale):
        half, updater = build_updater(partial(optim.SGD, lr=1e-3), ORTHOGONAL)
        half.max_gradient_norm = 1.0
        initial_weights = flatten_weights(half)
        gradients = [scale * gradient for gradient in draw_gradients(half, 1)]
        updater.apply_window(WindowPosition(0, 4, 1), gradients, 1.0)
        return (flatten_weights(half) - initial_weights).norm().item()

    assert measure_step(10) == pytest.approx(measure_step(1), rel=0.01)
    assert measure_step(1e-2) == pytest.approx(10 * measure_step(1e-3), rel=0.05)


def build_hooked_adam(parameters):
    optimizer = optim.Adam(parameters)
    optimizer.register_step_post_hook(lambda *_: None)
    return optimizer


@pytest.mark.parametrize(
    "build_optimizer", [optim.RMSprop, type("SelfTuning", (optim.Adam,), {}), build_hooked_adam]
)
def test_unsupported_optimizer_trains_exactly_or_is_refused(build_optimizer):
    half, updater = build_updater(build_optimizer, AUTOMATIC, 100_000)
    for step in range(8):
        assert updater.apply_window(WindowPosition(step, 1, 0), draw_gradients(half, step), 1.0) is None
    schedule = updater.get_schedule(99_999)
    assert (schedule.window_steps, schedule.pipeline_depth, schedule.trains_client) == (1, 1, True)
    assert "does not support" in schedule.reason
    with pytest.raises(TaskError, match=r"remove training.client_update"):
        build_updater(build_optimizer, ORTHOGONAL)


def test_exact_windows_of_an_automatic_schedule_are_ordinary_steps():
    results = []
    for pipeline in (PipelineSettings(), AUTOMATIC):
        half, updater = build_updater(optim.AdamW, pipeline, 100_000)
        for step in range(3):
            updater.apply_window(WindowPosition(step, 1, 0), draw_gradients(half, step), 1.0)
        results.append(flatten_weights(half))
    assert results[0].equal(results[1])


def test_updater_continues_identically_from_any_saved_state():
    def train_windows(is_restored):
        model = build_model(optim.AdamW)
        model.reset_optimizers(AUTOMATIC, 10**7)
        updater, schedules = ClientUpdater(model.client, AUTOMATIC, 10**7, 256), []
        for index in range(24):
            if is_restored:
                snapshot = Snapshot()
                snapshot.add_tree("updater", updater.save_state())
                updater = ClientUpdater(model.client, AUTOMATIC, 10**7, 256)
                updater.load_state(decode_state(snapshot.encode_state())["updater"])
            gradients = draw_gradients(model.client, index)
            schedules.append(updater.apply_window(WindowPosition(4 * index, 4, 2), gradients, 1.0))
        return flatten_weights(model.client).tolist(), schedules

    weights, schedules = train_windows(is_restored=False)
    assert len(set(schedules)) > 2
    assert train_windows(is_restored=True) == (weights, schedules)
