"""State that first changes after the leader's check, in a cached tensor or in a dataset's `__getitem__`."""

import functools
import io
import logging

import numpy as np
import pytest
import torch
from torch.utils.data import ConcatDataset, Dataset, Subset, TensorDataset

from tests.replica.trainer.test_trainer import (
    STEP_COUNT,
    TrainerFailedError,
    discard_speculative_window,
    fail_over,
)
from tests.training.reference import assert_weights_close
from tests.training.test_late_changes import CountingTask, assert_same_weights, build_run

logger = logging.getLogger(__name__)

COUNTER_IS_RESET = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a failover resets what a dataset's `__getitem__` changes"
)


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


@functools.cache
def get_array(index):
    return np.full(2, float(index))


class CachedArrayTask(CountingTask):
    def change_loss(self, loss):
        arrays = [get_array(index) for index in range(self.config["result_count"])]
        if self.step == self.config["change_step"]:
            arrays[0] += self.config["increment"]
        return loss * (1 + arrays[0][0].item())


def restart_process_with_empty_array_cache(run):
    if run.completed_steps == STEP_COUNT - 2:
        get_array.cache_clear()
        fail_over(run)


def test_cached_array_that_a_later_step_changed_pauses_the_new_leader():
    get_array.cache_clear()
    run = build_run(CachedArrayTask, result_count=1, change_step=9, increment=1)
    with pytest.raises(TrainerFailedError, match="get_array has another result"):
        run.train_windows(before_window=restart_process_with_empty_array_cache)
    assert run.completed_steps == STEP_COUNT - 2


@pytest.mark.parametrize("disturb", [restart_process_with_empty_array_cache, discard_speculative_window])
@pytest.mark.parametrize("result_count", [1, 300])
def test_cached_arrays_that_keep_their_values_are_accepted(disturb, result_count):
    get_array.cache_clear()
    first, second = (
        build_run(CachedArrayTask, result_count=result_count, change_step=9, increment=0) for _ in range(2)
    )
    assert_weights_close(first.train_windows(before_window=disturb), second.train_windows(), 0)


class LargeCacheTask(CountingTask):
    def build_server_model(self):
        self.model = super().build_server_model()
        return self.model

    @functools.cache  # noqa: B019
    def copy_weight(self, index):
        return self.model[0].weight.detach().clone()

    def change_loss(self, loss):
        if self.step < 6:
            return loss
        anchors = [self.copy_weight(index) for index in range(300)]
        return loss + (self.model[0].weight - anchors[0]).square().sum()


def test_cache_that_one_step_fills_with_many_weights_pauses_the_new_leader():
    run = build_run(LargeCacheTask)
    run.train_window(run.batches[:8])
    LargeCacheTask.copy_weight.cache_clear()
    fail_over(run)
    with pytest.raises(TrainerFailedError, match="copy_weight has another result"):
        run.train_window(run.batches[8:9])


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


@pytest.mark.parametrize(
    "dataset_class", [pytest.param(CyclingSamples, marks=COUNTER_IS_RESET), LastSampleCache]
)
def test_dataset_that_getitem_changes_continues_after_a_failover(dataset_class):
    assert_same_weights(DatasetTask, dataset=dataset_class.__name__)


class LoggingCounter(TensorDataset):
    def __init__(self):
        super().__init__(torch.ones(1))
        self.load_count, self.transform = np.int64(0), torch.sqrt

    def __getitem__(self, index):
        self.load_count += 1
        logger.debug("load %d", self.load_count)
        item = {}
        item["value"] = super().__getitem__(index)[0] * int(self.load_count)
        if self.load_count > 2:
            return self.transform(item["value"])
        return item["value"]


class CounterBesideCache(LastSampleCache):
    load_count = 0

    def __getitem__(self, index):
        self.load_count += 1
        return super().__getitem__(index) * self.load_count


def load_shard(buffer, shard_index):
    buffer[:] = 2 + shard_index


class FunctionShard(Dataset):
    def __init__(self):
        self.shard_index, self.buffer = -1, np.zeros(4, "uint8")

    def __getitem__(self, index):
        if index // 4 != self.shard_index:
            self.shard_index = index // 4
            load_shard(self.buffer, self.shard_index)
        return float(self.buffer[index % 4])


class StreamShard(FunctionShard):
    first_index = -4

    def __getitem__(self, index):
        while self.shard_index < index // 4:
            self.shard_index += 1
            self.first_index += 4
            byte_count = io.BytesIO(b"1234").readinto(self.buffer)
            assert byte_count == 4
        return self.buffer[index - self.first_index] / 25


class FirstLoadShard(FunctionShard):
    load_count = 0

    def __getitem__(self, index):
        self.load_count += 1
        if self.load_count > 1:
            return float(self.buffer[index])
        load_shard(self.buffer, 0)
        return float(self.buffer[index])


class SequentialReader(Dataset):
    def __init__(self):
        self.file, self.position = io.BytesIO(bytes(range(1, 100))), 0

    def __getitem__(self, index):
        row = self.file.read(1)
        self.position += 1
        while self.position <= index:
            row = self.file.read(1)
            self.position += 1
        return row[0] / 10


class SeekingReader(SequentialReader):
    def seek(self, index):
        self.file.seek(index)
        self.position = index

    def __getitem__(self, index):
        if index != self.position:
            self.seek(index)
        self.position += 1
        return self.file.read(1)[0] / 10


class UpdatedShard(Dataset):
    def __init__(self):
        self.shard_index, self.rows = -1, {}

    def update(self, shard_index):
        self.rows.update({100 * shard_index + index: index / 10 for index in range(100)})

    def __getitem__(self, index):
        if index // 100 != self.shard_index:
            self.shard_index = index // 100
            self.update(self.shard_index)
        return self.rows[index]


class StepIndexTask(DatasetTask):
    def change_loss(self, loss):
        return loss * self.samples[self.step]


@pytest.mark.parametrize("dataset_class", [SequentialReader, SeekingReader, UpdatedShard])
def test_dataset_that_tracks_its_file_position_or_shard_reads_the_same_rows_after_a_failover(dataset_class):
    expected = build_run(StepIndexTask, dataset=dataset_class.__name__).train_windows()
    run = build_run(StepIndexTask, dataset=dataset_class.__name__)
    assert_weights_close(run.train_windows(before_window=restart_process_late), expected, 0)


COUNTING_DATASETS = {
    "logging counter": LoggingCounter,
    "counter beside a cache": CounterBesideCache,
    "subset": lambda: Subset(CyclingSamples(), [0]),
    "concatenation": lambda: ConcatDataset([Subset(CyclingSamples(), [0])]),
}
SHARDED_DATASETS = {
    "shard that a function loads": FunctionShard,
    "shard that readinto loads": StreamShard,
    "shard of the first load": FirstLoadShard,
}


class LateDatasetTask(CountingTask):
    def __init__(self):
        super().__init__()
        self.samples = (COUNTING_DATASETS | SHARDED_DATASETS)[self.config["dataset"]]()

    def change_loss(self, loss):
        return loss * self.samples[0]


@pytest.mark.parametrize(
    "dataset_name",
    [*(pytest.param(name, marks=COUNTER_IS_RESET) for name in COUNTING_DATASETS), *SHARDED_DATASETS],
)
def test_dataset_that_only_late_steps_read_continues_after_a_failover(dataset_name):
    expected = build_run(LateDatasetTask, dataset=dataset_name).train_windows()
    run = build_run(LateDatasetTask, dataset=dataset_name)
    assert_weights_close(run.train_windows(before_window=restart_process_late), expected, 0)


class LoggedTotalTask(CountingTask):
    def change_loss(self, loss):
        total = get_total()
        total += 1
        get_total().add_(loss.item())
        if total > 2:
            logger.info("total: %s", total.item())
        return loss


class ConditionalTotalTask(CountingTask):
    def change_loss(self, loss):
        if get_total().add_(1) > 6:
            loss = loss * 2
        return loss


def test_cached_tensor_that_is_only_logged_does_not_pause_the_new_leader():
    get_total.cache_clear()
    expected = build_run(LoggedTotalTask).train_windows()
    get_total.cache_clear()
    run = build_run(LoggedTotalTask)
    assert_weights_close(run.train_windows(before_window=restart_process_late), expected, 0)


def test_cached_tensor_that_selects_a_branch_pauses_the_new_leader():
    get_total.cache_clear()
    with pytest.raises(TrainerFailedError, match="get_total has another result"):
        build_run(ConditionalTotalTask).train_windows(before_window=restart_process_late)
