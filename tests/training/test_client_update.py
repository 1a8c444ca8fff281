"""The client-side update of a window: with the Task's optimizer, or by natural gradient."""

from functools import partial

import pytest
import torch
from torch import optim

from gpsl.errors import TaskError
from gpsl.model.state_codec import Snapshot, decode_state
from gpsl.schedule import controller
from gpsl.settings import PipelineSettings
from gpsl.trainer.client_update import ClientUpdater, WindowPosition
from gpsl.trainer.halves import SplitModel
from tests.training.reference import assert_weights_close, split_into_windows, train_pipelined
from tests.training.tasks import build_task
from tests.training.test_trainer import CPU, WINDOW_LENGTHS, SplitRun, fail_over

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of `lr_scheduler.step")

NATURAL = PipelineSettings(4, 2, client_update="natural")
AUTOMATIC = PipelineSettings(64, 8, is_automatic=True, client_update="natural", client_training_steps=90_000)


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


@pytest.mark.parametrize("pipeline", [PipelineSettings(), NATURAL])
def test_parameter_without_a_gradient_is_not_decayed(pipeline):
    half, updater = build_updater(partial(optim.AdamW, weight_decay=0.5), pipeline)
    initial_weights = flatten_weights(half)
    updater.apply_window(WindowPosition(0, pipeline.window_steps, 0), [None] * len(half.parameters), 1.0)
    assert flatten_weights(half).equal(initial_weights)


def test_optimizer_that_needs_a_closure_is_refused():
    with pytest.raises(TaskError, match=r"LBFGS, whose step\(\) requires .closure."):
        build_updater(optim.LBFGS, PipelineSettings())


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
        build_updater(build_optimizer, NATURAL)


@pytest.mark.parametrize("before_window", [lambda run: None, fail_over], ids=["undisturbed", "failovers"])
def test_failed_trial_is_followed_by_ordinary_training_from_the_initial_state(monkeypatch, before_window):
    monkeypatch.setattr(controller, "LAST_FAILURE_FRACTION", 1)
    monkeypatch.setattr(controller, "MAX_RISK", -1)
    config = {"variant": "cnn", "optimizer": "adamw"}
    run = SplitRun(config, PipelineSettings(4, 1, is_automatic=True, client_update="natural"))
    weights = run.train_windows([2, 2, *[1] * 8], before_window)
    exact_run = SplitRun(config)
    exact_run.batches = run.batches[4:]
    assert_weights_close(weights, exact_run.train_windows([1] * 8), 0)
    assert not decode_state(run.state)["client_update"]["initial_state"]


def test_shortened_schedule_keeps_its_start_and_its_end_through_restores():
    def build_scheduler(optimizer, total_steps):
        return optim.lr_scheduler.LambdaLR(optimizer, lambda step: 1 - step / total_steps)

    model, rates = build_model(partial(optim.SGD, lr=1.0)), []
    model.task.build_scheduler = build_scheduler
    model.reset_optimizers(AUTOMATIC, 1000)
    model.shorten_schedules(70)
    for step in range(930):
        if step % 100 == 1:
            state = model.encode_state()
            model.reset_optimizers(AUTOMATIC, 1000)
            model.load_state(decode_state(state))
        rates.append(model.client.optimizer.param_groups[0]["lr"])
        model.client.advance_scheduler(1)
    assert rates == pytest.approx([1 - step / 930 for step in range(930)], abs=0.005)


def test_continued_run_keeps_the_shortened_schedule():
    model = build_model(partial(optim.SGD, lr=1.0))
    model.task.build_scheduler = lambda optimizer, _: optim.lr_scheduler.LambdaLR(
        optimizer, lambda step: step
    )
    model.reset_optimizers(AUTOMATIC, 1000)
    model.shorten_schedules(70)
    model.client.advance_scheduler(30)
    state, rate = model.encode_state(), model.client.optimizer.param_groups[0]["lr"]
    model.reset_optimizers(AUTOMATIC, 1000)
    model.load_state(decode_state(state), 0.5, 100)
    assert model.client.optimizer.param_groups[0]["lr"] == rate / 2


def test_layers_that_a_scheduler_unfreezes_later_train_exactly():
    model = build_model(optim.Adam)
    model.task.build_scheduler = lambda optimizer, total_steps: optim.lr_scheduler.LambdaLR(
        optimizer, lambda step: float(step > total_steps / 2)
    )
    model.reset_optimizers(AUTOMATIC, 100_000)
    updater = ClientUpdater(model.client, AUTOMATIC, 100_000, 8)
    updater.keep_initial_state(model)
    for index in range(2):
        updater.apply_window(WindowPosition(32 * index, 32, index), draw_gradients(model.client, index), 1.0)
    assert "learning rate is still 0" in updater.get_schedule(64).reason


@pytest.mark.parametrize(("last_rate", "trains_client"), [(1.0, True), (0.0, False)])
def test_finished_client_layers_resume_in_a_longer_run_unless_their_rate_is_0(last_rate, trains_client):
    half, updater = build_updater(partial(optim.SGD, lr=1.0), AUTOMATIC, 100_000)
    updater.apply_window(WindowPosition(0, 32, 0), draw_gradients(half, 0), 1.0)
    half.optimizer.param_groups[0]["lr"] = last_rate
    updater.apply_window(WindowPosition(99_968, 32, 0), None, 1.0)
    assert not updater.get_schedule(100_000).trains_client
    updater.apply_window(WindowPosition(100_000, 32, 0), None, 1.0)
    assert updater.get_schedule(100_032).trains_client == trains_client


def test_updater_continues_identically_from_any_saved_state():
    def train_windows(is_restored):
        model = build_model(optim.AdamW)
        model.reset_optimizers(AUTOMATIC, 10_000)
        updater, schedules = ClientUpdater(model.client, AUTOMATIC, 10_000, 256), []
        updater.keep_initial_state(model)
        for index in range(48):
            if is_restored:
                snapshot = Snapshot()
                snapshot.add_tree("updater", updater.save_state())
                updater = ClientUpdater(model.client, AUTOMATIC, 10_000, 256)
                updater.load_state(decode_state(snapshot.encode_state())["updater"])
            gradients = draw_gradients(model.client, index)
            schedules.append(updater.apply_window(WindowPosition(16 * index, 16, 2), gradients, 1.0))
        return flatten_weights(model.client).tolist(), schedules

    weights, schedules = train_windows(is_restored=False)
    assert len(set(schedules)) > 2
    assert train_windows(is_restored=True) == (weights, schedules)
