"""Open bugs of the README's known issues, in what the leader checks and restores of a Task."""

import functools
import types

import numpy as np
import pytest
import torch
from PIL import Image
from torch import nn
from torch.utils.data import Dataset

import gpsl
from gpsl.model.checks import cached_results
from tests.model.split_models import CUT
from tests.replica.trainer import test_client_code_changes as split_tasks
from tests.replica.trainer import test_instances as instances
from tests.replica.trainer import test_longer_horizon as horizons
from tests.replica.trainer import test_shared_methods as shared_methods
from tests.replica.trainer.test_trainer import STEP_COUNT, TrainerFailedError, fail_over
from tests.training.reference import assert_weights_close
from tests.training.test_late_changes import CountingTask, build_run

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of")

NOT_REFUSED = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the change is not found")
OTHER_RESULT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the result differs silently")
REFUSED = pytest.mark.xfail(strict=True, raises=TrainerFailedError, reason="a valid Task pauses the run")


class ServerBuilderTask(split_tasks.SchedulerBuilderTask):
    def build_server_model(self):
        model = self.build_unsplit_model()
        model.offset = 0.5
        return gpsl.split_model(model, CUT)[1]

    def build_scheduler(self, optimizer, total_steps):
        return None


class ShapeInferenceTask(split_tasks.SharedModelTask):
    def build_server_model(self):
        self.model(torch.zeros(1, split_tasks.FEATURES))
        return super().build_server_model()


@NOT_REFUSED
@pytest.mark.parametrize("task_class", [ServerBuilderTask, ShapeInferenceTask])
def test_value_that_the_server_builder_sets_around_the_cut_is_refused(task_class):
    split_tasks.OPTIONS.clear()
    with pytest.raises(TrainerFailedError, match="before"):
        build_run(task_class, change="number", model_class="Flagged").train_windows()


class MonotonicSchedule(shared_methods.Schedule):
    def get_factor(self, step=0):
        if step > self.step:
            self.step = step
        return 1 + self.step


@NOT_REFUSED
def test_write_of_a_shared_method_under_a_condition_on_its_state_pauses_the_run(monkeypatch):
    monkeypatch.setattr(shared_methods, "MonotonicSchedule", MonotonicSchedule, raising=False)
    with pytest.raises(TrainerFailedError, match="training has changed"):
        build_run(shared_methods.SharedMethodTask, schedule="MonotonicSchedule").train_windows()


class ScratchInOtherMethod(shared_methods.Schedule):
    def compute_ratio(self, step):
        return self.step / step

    def get_factor(self, step=1):
        if step:
            self.step = step
            return self.compute_ratio(step)
        return 1


class ScratchInProperty(shared_methods.Schedule):
    @property
    def last_step(self):
        return self.step

    def get_factor(self, step=1):
        if step:
            self.step = step
            return self.last_step / step
        return 1


class RereadDictLogger(shared_methods.RoundingLogger):
    def get_factor(self, step=None):
        if step is not None:
            self.step = step
        metrics = {"norm": 0.5}
        self.round_metrics(metrics)
        print(metrics)
        return 1


@REFUSED
@pytest.mark.parametrize("helper_class", [ScratchInOtherMethod, ScratchInProperty, RereadDictLogger])
def test_shared_value_that_cannot_change_an_output_is_accepted(monkeypatch, helper_class):
    monkeypatch.setattr(shared_methods, helper_class.__name__, helper_class, raising=False)
    run = build_run(shared_methods.SharedMethodTask, schedule=helper_class.__name__)
    run.train_windows()
    assert run.completed_steps == len(run.batches)


@functools.cache
def get_tensor(key):
    return torch.zeros(())


@functools.cache
def get_array():
    return np.zeros(cached_results.MAX_WATCHED_ARRAY_BYTES)


@functools.cache
def copy_weight(layer_name, index):
    return (
        nn.library_state.model[0].weight.detach().clone() if index == cached_results.MAX_RESULT_COUNT else 0
    )


class LibraryStateTask(CountingTask):
    def change_loss(self, loss):
        vars(nn)["library_state"].count += 1
        return loss * vars(nn)["library_state"].count


class ChangedResultTask(CountingTask):
    def change_loss(self, loss):
        total = get_array()
        if self.step == 9:
            total += 1
        return loss * (1 + total[0].item())


class LargeCacheTask(CountingTask):
    def build_server_model(self):
        self.model = super().build_server_model()
        return self.model

    def change_loss(self, loss):
        nn.library_state.model = self.model
        anchors = [copy_weight("first", index) for index in range(cached_results.MAX_RESULT_COUNT + 1)]
        return loss + (self.model[0].weight - anchors[-1]).square().sum()


class CountingSamples(Dataset):
    def __init__(self):
        self.loaded_indices = [0]

    def __getitem__(self, index):
        self.loaded_indices.append(index)
        return len(self.loaded_indices)


class DatasetStateTask(CountingTask):
    def __init__(self):
        super().__init__()
        self.samples = CountingSamples()

    def change_loss(self, loss):
        return loss * self.samples[0]


class RefilledSamples(Dataset):
    def __init__(self):
        self.load_count, self.rows = 0, None

    def __getitem__(self, index):
        if self.load_count % 7 == 0:
            self.rows = torch.arange(1.0, 8.0)
        self.load_count += 1
        return self.rows[self.load_count % 7]


class RefillCounterTask(DatasetStateTask):
    def __init__(self):
        super().__init__()
        self.samples = RefilledSamples()


@OTHER_RESULT
@pytest.mark.parametrize(
    "task_class", [LibraryStateTask, ChangedResultTask, LargeCacheTask, DatasetStateTask, RefillCounterTask]
)
def test_failover_restores_late_state_or_pauses_the_run(monkeypatch, task_class):
    def reset_process():
        monkeypatch.setattr(nn, "library_state", types.SimpleNamespace(count=0), raising=False)
        get_array.cache_clear()
        copy_weight.cache_clear()

    def fail_over_late(run):
        if run.completed_steps == STEP_COUNT - 2:
            reset_process()
            fail_over(run)

    reset_process()
    try:
        expected = build_run(task_class).train_windows()
        reset_process()
        weights = build_run(task_class).train_windows(before_window=fail_over_late)
    except TrainerFailedError as error:
        if "failover" not in str(error):
            raise
    else:
        assert_weights_close(weights, expected, 0)


@OTHER_RESULT
def test_instance_that_trains_takes_no_step_on_zeros_for_a_log_that_refers_to_it(monkeypatch, tmp_path):
    monkeypatch.setattr(nn, "batch_sizes", [], raising=False)
    run = build_run(instances.ReferringLogTask, path=str(tmp_path / "log"))
    run.train_window(run.batches[:2])
    nn.batch_sizes.clear()
    fail_over(run)
    assert id(run.trainer._engine.model.task) not in dict(nn.batch_sizes)


@OTHER_RESULT
def test_continuation_repeats_a_reduction_that_the_task_made_at_a_rate_of_zero(monkeypatch):
    def build_scheduler(optimizer, total_steps, name, change):
        scheduler = horizons.SCHEDULERS["linear"](optimizer, total_steps)

        def reduce_rate(*_):
            optimizer.param_groups[0]["lr"] /= 10 if scheduler.last_epoch == STEP_COUNT - 1 else 1

        optimizer.register_step_post_hook(reduce_rate)
        return scheduler

    monkeypatch.setattr(horizons, "build_scheduler", build_scheduler)
    plan = horizons.change_horizon(run := horizons.train_run("linear", "none"), 2 * STEP_COUNT)
    horizons.assert_rates_of_a_longer_run(run, horizons.replace(plan, assigned_rates="repeat"))


class ScratchBufferTask(CountingTask):
    def change_loss(self, loss):
        buffer = get_tensor("scratch")
        torch.mul(loss.detach(), 2, out=buffer)
        return loss * buffer.clone()


class CachedImages(Dataset):
    def __init__(self):
        self.cache = {}

    def load_image(self, index, size):
        if (index, size) not in self.cache:
            self.cache[index, size] = Image.new("L", (size, size), index)
        return self.cache[index, size]


class ImageCacheTask(CountingTask):
    def __init__(self):
        super().__init__()
        self.images = CachedImages()

    def change_loss(self, loss):
        return loss * self.images.load_image(self.step, 2).width


@REFUSED
@pytest.mark.parametrize("task_class", [ScratchBufferTask, ImageCacheTask])
def test_cache_that_is_no_training_state_survives_a_failover(task_class):
    def restart_process(run):
        get_tensor.cache_clear()
        fail_over(run)

    expected = build_run(task_class).train_windows()
    assert_weights_close(build_run(task_class).train_windows(before_window=restart_process), expected, 0)
