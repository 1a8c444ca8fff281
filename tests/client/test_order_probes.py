"""The check of an open epoch's order has a bounded cost, and probes the rows that matter."""

import errno
from collections import deque
from unittest.mock import Mock

import pytest
import torch
from torch.utils.data import ConcatDataset

from gpsl.client import content_probes, sample_search
from gpsl.client.epoch_order import _list_probe_rows
from gpsl.errors import DataError
from gpsl.settings import ClusterSettings
from tests.cli.image_task import ImageTask
from tests.client.test_sample_identity import NumberedSamples, get_numbers, open_epoch, request_rows
from tests.client.test_worker import run_validation, start_worker


def test_probe_count_does_not_grow_with_a_large_dataset():
    assert 1000 < len(_list_probe_rows(Mock(row_count=16_000_000))) < 1100


def test_probe_count_does_not_grow_with_the_number_of_parts():
    assert len(_list_probe_rows(Mock(row_count=3000, dataset=ConcatDataset([[0]] * 3000)))) < 100


class SlowSamples(NumberedSamples):
    """Each load takes 0.2 s of a simulated clock, and all labels are 0."""

    elapsed_s = 0.0

    def __getitem__(self, index):
        SlowSamples.elapsed_s += 0.2
        return super().__getitem__(index)[0], torch.zeros(1)


@pytest.mark.parametrize("has_new_transform", [False, True])
def test_checks_of_a_slow_dataset_end_before_the_departure_timeout(tmp_path, monkeypatch, has_new_transform):
    for module in (content_probes, sample_search):
        monkeypatch.setattr(module, "time", Mock(monotonic=lambda: SlowSamples.elapsed_s), raising=False)
    training, validation = SlowSamples(range(300_000)), SlowSamples(range(-20, -10))

    def load_dataset(client):
        training.offset = validation.offset = training.offset + has_new_transform
        return training

    worker = start_worker(
        tmp_path, 2, load_dataset=load_dataset, load_validation_dataset=lambda _: validation
    )
    first = open_epoch(worker, 0)
    for handle_request in (run_validation, lambda worker: open_epoch(worker, 1, first, [0])):
        started_at = SlowSamples.elapsed_s
        handle_request(worker)
        assert SlowSamples.elapsed_s - started_at < ClusterSettings().departure_timeout_s


def test_rotation_of_a_large_dataset_is_refused(tmp_path):
    dataset = NumberedSamples([])

    def load_dataset(client):
        dataset.numbers = deque(range(327_000))  # A search at a stride of 80 misses the probes' 320 n + 2.
        dataset.numbers.rotate(2 * client.epoch)
        return dataset

    worker = start_worker(tmp_path, epochs=2, load_dataset=load_dataset)
    with pytest.raises(DataError, match="reordered the data of an open epoch"):
        open_epoch(worker, 1, open_epoch(worker, 0), [0])


def test_swap_of_two_rows_keeps_the_samples_of_the_boundary_step(tmp_path):
    dataset, swaps = NumberedSamples(range(1000)), []

    def load_dataset(client):
        for row in swaps:
            dataset.numbers[row], dataset.numbers[row - 1] = dataset.numbers[row - 1], dataset.numbers[row]
        return dataset

    worker = start_worker(tmp_path, epochs=2, load_dataset=load_dataset)
    first = open_epoch(worker, 0)
    swaps += get_numbers(request_rows(worker, first, [999]))
    open_epoch(worker, 1, first, [999])
    assert get_numbers(request_rows(worker, first, [999])) == swaps


class FailingSamples(NumberedSamples):
    error_number = None

    def __getitem__(self, index):
        if self.error_number:
            raise OSError(self.error_number, "outage")
        return super().__getitem__(index)


@pytest.mark.parametrize("error_number", [errno.EIO, errno.ENOENT])
@pytest.mark.parametrize("reverses_rows", [False, True])
def test_check_that_an_outage_interrupts_is_repeated(tmp_path, error_number, reverses_rows):
    dataset = FailingSamples(range(100))

    def start_outage(client):
        dataset.error_number = error_number
        if reverses_rows:
            dataset.numbers.reverse()

    worker = start_worker(tmp_path, load_dataset=lambda _: dataset)
    allocation = open_epoch(worker, 0)
    expected = get_numbers(request_rows(worker, allocation, range(100)))
    worker._engine.task.load_validation_dataset = start_outage
    run_validation(worker)
    with pytest.raises(DataError):
        request_rows(worker, allocation, range(100))
    dataset.error_number = None
    assert get_numbers(request_rows(worker, allocation, range(100))) == expected


def test_task_without_validation_loads_no_sample_for_an_evaluation(tmp_path, monkeypatch):
    monkeypatch.delattr(ImageTask, "load_validation_dataset")
    worker = start_worker(tmp_path, load_dataset=lambda _: SlowSamples(range(100)))
    open_epoch(worker, 0)
    started_at = SlowSamples.elapsed_s
    assert run_validation(worker).total_rows == 0 and SlowSamples.elapsed_s == started_at
