"""State that first changes after the leader's check, in a cached tensor or in a dataset's `__getitem__`."""

import functools

import pytest
import torch
from torch.utils.data import Dataset

from tests.replica.trainer.test_trainer import (
    STEP_COUNT,
    TrainerFailedError,
    discard_speculative_window,
    fail_over,
)
from tests.training.reference import assert_weights_close
from tests.training.test_late_changes import CountingTask, assert_same_weights, build_run


@functools.cache
def get_total():
    return torch.zeros(())


class CachedTensorTask(CountingTask):
    def change_loss(self, loss):
        if self.step in self.config["steps"]:
            get_total().add_(self.config["increment"])
        return loss * (1 + get_total().item())


def restart_process_late(run):
    if run.completed_steps == STEP_COUNT - 2:
        get_total.cache_clear()
        fail_over(run)


@pytest.mark.parametrize("steps", [[9], range(STEP_COUNT)])
def test_cached_tensor_that_a_later_step_changed_pauses_the_new_leader(steps):
    get_total.cache_clear()
    run = build_run(CachedTensorTask, steps=list(steps), increment=1)
    with pytest.raises(TrainerFailedError, match="get_total has another result"):
        run.train_windows(before_window=restart_process_late)
    assert run.completed_steps == STEP_COUNT - 2


@pytest.mark.parametrize("disturb", [restart_process_late, discard_speculative_window])
def test_cached_tensor_that_steps_write_without_a_change_is_accepted(disturb):
    get_total.cache_clear()
    config = {"steps": list(range(STEP_COUNT)), "increment": 0}
    expected = build_run(CachedTensorTask, **config).train_windows()
    get_total.cache_clear()
    assert_weights_close(
        build_run(CachedTensorTask, **config).train_windows(before_window=disturb), expected, 0
    )


class CyclingSamples(Dataset):
    def __init__(self):
        self.values, self.offset = torch.arange(1.0, 6.0), 0

    def advance_offset(self):
        self.offset = (self.offset + 1) % len(self.values)

    def __getitem__(self, index):
        self.advance_offset()
        return self.values[self.offset]


class LastSampleCache(Dataset):
    def __init__(self):
        self.cached_index, self.cached_sample = -1, None

    def __getitem__(self, index):
        if index != self.cached_index:
            self.cached_index, self.cached_sample = index, torch.tensor(2.0)
        return self.cached_sample


class DatasetTask(CountingTask):
    def __init__(self):
        super().__init__()
        self.samples = globals()[self.config["dataset"]]()

    def change_loss(self, loss):
        return loss * self.samples[0]


@pytest.mark.parametrize("dataset_class", [CyclingSamples, LastSampleCache])
def test_failover_restores_a_counter_of_getitem_but_not_the_index_of_its_cache(dataset_class):
    assert_same_weights(DatasetTask, dataset=dataset_class.__name__)
