"""The client-side update of a window: one step of the Task's optimizer, or the integrated update."""

from functools import partial

import pytest
import torch
from torch import optim

from gpsl.errors import TaskError
from gpsl.model.state.codec import Snapshot, decode_state
from gpsl.replica.trainer.stale_update.loss_curvature import LossCurvature
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.replica.trainer.step.client_update import ClientUpdater
from gpsl.replica.trainer.step.trained_window import TrainedWindow, WindowPosition
from gpsl.settings import PipelineSettings, RateChange, TrainingSettings
from tests.replica.trainer.test_trainer import CPU, WINDOW_LENGTHS, SplitRun, fail_over
from tests.training.reference import assert_weights_close
from tests.training.tasks import build_task

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of `lr_scheduler.step")

INTEGRATED = PipelineSettings(3, 2, client_update="integrated")
TRIAL = PipelineSettings(250, 8, is_automatic=True, client_update="integrated", trial=True, round_factor=1)


def build_model(build_optimizer):
    task = build_task({})
    task.build_client_optimizer = build_optimizer
    return SplitModel(task, 1, CPU)


@pytest.mark.parametrize("optimizer", ["momentum", "adamw"])
@pytest.mark.parametrize("variant", ["mlp", "cnn"])
def test_integrated_update_restores_exactly(optimizer, variant):
    config = {"optimizer": optimizer, "scheduler": "one_cycle", "variant": variant, "is_random": True}
    weights = SplitRun(config, INTEGRATED).train_windows(WINDOW_LENGTHS)
    assert_weights_close(SplitRun(config, INTEGRATED).train_windows(WINDOW_LENGTHS, fail_over), weights, 0)


@pytest.mark.parametrize("optimizer", ["momentum", "adamw"])
def test_integrated_update_without_staleness_follows_the_scheduler_and_the_clipping(optimizer):
    config = {"optimizer": optimizer, "scheduler": "cosine"}
    runs = (
        SplitRun(config, PipelineSettings(client_update=update), max_gradient_norm=0.05)
        for update in ("integrated", "optimizer")
    )
    assert_weights_close(*(run.train_windows() for run in runs))


def build_window(*position):
    return TrainedWindow(0, WindowPosition(*position), 1.0)


def build_updater(build_optimizer, pipeline, total_steps=1000):
    model = build_model(build_optimizer)
    model.reset_optimizers(pipeline, total_steps)
    return model.client, ClientUpdater(model.client, pipeline, total_steps, TrainingSettings(8))


def flatten_weights(half):
    return torch.nn.utils.parameters_to_vector(half.parameters).detach()


def draw_gradients(half, seed):
    generator = torch.Generator().manual_seed(seed)
    return [torch.randn(parameter.shape, generator=generator) for parameter in half.parameters]


@pytest.mark.parametrize("pipeline", [PipelineSettings(), INTEGRATED])
def test_parameter_without_a_gradient_is_not_decayed(pipeline):
    half, updater = build_updater(partial(optim.AdamW, weight_decay=0.5), pipeline)
    initial_weights = flatten_weights(half)
    updater.apply_window(build_window(0, pipeline.window_steps, 0), [None] * len(half.parameters))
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
def test_modified_optimizer_is_not_integrated(build_optimizer):
    half, updater = build_updater(build_optimizer, INTEGRATED)
    assert not half.has_plain_optimizer and not updater.needs_loss_curvature


def run_trial(get_seed, is_restored=False):
    """Return the weights and the schedules. `get_seed` maps a window's index to the seed of its gradient."""
    half, updater = build_updater(partial(optim.AdamW, lr=1e-6), TRIAL, 10_000)
    schedules = []
    for index in range(70):
        if is_restored:
            snapshot = Snapshot()
            snapshot.add_tree("updater", updater.save_state())
            updater = ClientUpdater(half, TRIAL, 10_000, TrainingSettings(8))
            updater.load_state(decode_state(snapshot.encode_state())["updater"])
        window = build_window(100 * index, 100, 7)._replace(
            mean_loss=1 if index else 2, loss_curvature=LossCurvature(1000, 1)
        )
        if schedule := updater.apply_window(window, draw_gradients(half, get_seed(index))):
            schedules.append(schedule)
            if schedule.abandons_run:
                break
    return flatten_weights(half).tolist(), schedules


@pytest.mark.parametrize(("get_seed", "is_abandoned"), [(int, False), (lambda index: index % 2, True)])
def test_trial_passes_on_noise_and_fails_on_a_persistent_gradient_from_any_saved_state(
    get_seed, is_abandoned
):
    weights, schedules = run_trial(get_seed)
    assert schedules[-1].abandons_run == is_abandoned
    assert run_trial(get_seed, is_restored=True) == (weights, schedules)


AUTOMATIC = PipelineSettings(250, 2, is_automatic=True, client_update="integrated", round_factor=1)


@pytest.mark.parametrize("pipeline", [AUTOMATIC, TRIAL])
def test_hook_that_build_scheduler_registers_runs_in_exact_training(pipeline):
    model, calls = build_model(optim.Adam), []

    def build_scheduler(optimizer, total_steps):
        optimizer.register_step_post_hook(lambda *_: calls.append(optimizer))

    model.task.build_scheduler = build_scheduler
    model.reset_optimizers(pipeline, 100_000)
    updater = ClientUpdater(model.client, pipeline, 100_000, TrainingSettings(8))
    assert str(updater.get_schedule(0)).startswith("1 x 1 (exact training") and not updater.is_provisional
    updater.apply_window(build_window(0, 1, 0), draw_gradients(model.client, 0))
    assert calls == [model.client.optimizer]


def test_hook_that_is_registered_during_the_run_is_refused():
    half, updater = build_updater(optim.Adam, INTEGRATED)
    half.optimizer.register_step_pre_hook(lambda *_: None)
    with pytest.raises(TaskError, match="got a hook"):
        updater.apply_window(build_window(0, 3, 0), draw_gradients(half, 0))


@pytest.mark.parametrize(
    ("build_optimizer", "rates"),
    [(optim.Adam, (1e-4, 1e-3, 1e-2, 0)), (partial(optim.SGD, momentum=0.9), (1e-3, 1e-2, 0.1, 0))],
)
def test_peak_of_the_scheduled_rate_limits_the_staleness(build_optimizer, rates):
    half, updater = build_updater(build_optimizer, AUTOMATIC, 100_000)
    for rate, expected in zip(rates, (160, 16, 1, 1), strict=True):
        half.optimizer.param_groups[0]["lr"] = rate
        updater.apply_window(build_window(50_000, 8, 1), draw_gradients(half, 0))
        schedule = updater.get_schedule(50_008)
        assert schedule.window_steps * schedule.pipeline_depth == expected


def test_continuation_shorter_than_the_staleness_trains_finished_client_layers():
    _, updater = build_updater(optim.Adam, PipelineSettings(16, 4, client_training_steps=256), 640)
    updater.apply_rate_change(RateChange(512, 512, 1.0))
    schedules = [updater.apply_window(build_window(step, 16, 0), None) for step in (512, 528)]
    assert [schedule.trains_client for schedule in schedules] == [True, False]
