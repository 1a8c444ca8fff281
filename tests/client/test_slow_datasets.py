"""An open epoch keeps its order at a bounded cost, even if its dataset is slow or has an outage."""

import errno
import random
from collections import deque
from unittest.mock import Mock

import msgspec
import pytest
import torch

from gpsl.client.datasets import fingerprints, input_scale
from gpsl.client.datasets.manifest_store import ManifestStore
from gpsl.errors import DataError, DatasetLoadError, TaskError
from gpsl.protocol import client_messages as wire
from gpsl.settings import ClusterSettings
from tests.cli.image_task import ImageTask
from tests.client.test_sample_identity import (
    NumberedSamples,
    get_numbers,
    open_epoch,
    read_boundary_tail,
    request_rows,
)
from tests.client.test_worker import run_validation, start_worker


class SlowSamples(NumberedSamples):
    """Each load takes 0.2 s of a simulated clock, and all labels are 0."""

    elapsed_s = 0.0

    def __getitem__(self, index):
        SlowSamples.elapsed_s += 0.2
        return super().__getitem__(index)[0], torch.zeros(1)


@pytest.mark.parametrize("has_new_transform", [False, True])
def test_checks_of_a_slow_dataset_end_before_the_departure_timeout(tmp_path, monkeypatch, has_new_transform):
    for module in (fingerprints, input_scale):
        monkeypatch.setattr(module, "time", Mock(monotonic=lambda: SlowSamples.elapsed_s), raising=False)
    training, validation = SlowSamples(range(300_000)), SlowSamples(range(-20, -10))
    training.has_fixed_order = True

    def load_dataset(client):
        training.offset = validation.offset = client.epoch * has_new_transform
        return training

    worker = start_worker(
        tmp_path, 2, load_dataset=load_dataset, load_validation_dataset=lambda _: validation
    )
    first = open_epoch(worker, 0)
    for handle_request in (run_validation, lambda worker: open_epoch(worker, 1, first, [0])):
        started_at = SlowSamples.elapsed_s
        handle_request(worker)
        assert SlowSamples.elapsed_s - started_at < ClusterSettings().departure_timeout_s


def test_rotation_of_a_large_dataset_keeps_the_tail(tmp_path):
    dataset = NumberedSamples([])

    def load_dataset(client):
        dataset.numbers = deque(range(5000))
        dataset.numbers.rotate(2 * client.epoch)
        return dataset

    worker = start_worker(tmp_path, epochs=2, load_dataset=load_dataset)
    expected, activations = read_boundary_tail(worker, open_epoch(worker, 0))
    assert activations == expected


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
@pytest.mark.parametrize("has_ids", [False, True])
def test_check_that_an_outage_interrupts_is_repeated(tmp_path, error_number, reverses_rows, has_ids):
    dataset = FailingSamples(range(100), has_ids)

    def start_outage(client):
        dataset.error_number = error_number
        if reverses_rows:
            dataset.numbers.reverse()

    worker = start_worker(tmp_path, load_dataset=lambda _: dataset)
    allocation = open_epoch(worker, 0)
    expected = get_numbers(request_rows(worker, allocation, range(100)))
    worker._engine.task.load_validation_dataset = start_outage
    run_validation(worker)
    with pytest.raises((DataError, DatasetLoadError)):
        request_rows(worker, allocation, range(100))
    dataset.error_number, worker._engine.task.load_validation_dataset = None, lambda _: None
    dataset.numbers.sort(reverse=reverses_rows)
    assert get_numbers(request_rows(worker, allocation, range(100))) == expected


def test_task_without_validation_loads_no_sample_for_an_evaluation(tmp_path, monkeypatch):
    monkeypatch.delattr(ImageTask, "load_validation_dataset")
    worker = start_worker(tmp_path, load_dataset=lambda _: SlowSamples(range(100)))
    open_epoch(worker, 0)
    started_at = SlowSamples.elapsed_s
    assert run_validation(worker).total_rows == 0 and SlowSamples.elapsed_s == started_at


@pytest.mark.parametrize("container", [list, deque])
@pytest.mark.parametrize("has_ids", [False, True])
def test_shuffle_during_an_outage_is_undone(tmp_path, container, has_ids):
    dataset = FailingSamples([])
    dataset.numbers = container(range(100))
    dataset.sample_ids = dataset.numbers if has_ids else None

    def load_dataset(client):
        dataset.numbers = dataset.numbers if has_ids else container(range(100))
        random.shuffle(dataset.numbers)
        return dataset

    worker = start_worker(tmp_path, epochs=2, load_dataset=load_dataset)
    first = open_epoch(worker, 0)
    expected = get_numbers(request_rows(worker, first, range(100)))
    dataset.error_number = errno.ENOENT
    for _ in range(2):
        with pytest.raises(TaskError, match="no sample of the dataset is readable"):
            open_epoch(worker, 1, first, [99])
    dataset.error_number = None
    open_epoch(worker, 1, first, [99])
    assert get_numbers(request_rows(worker, first, range(100))) == expected


class SlowBinarySamples(SlowSamples):
    """No list or array shows the rotation by `shift` rows. `label_offset` stands for a label's transform."""

    shift = label_offset = 0

    def __getitem__(self, index):
        number = (index + self.shift) % len(self)
        return super().__getitem__(number)[0], (number + self.label_offset) % 2


@pytest.mark.parametrize(("has_ids", "moves_rows"), [(False, True), (True, True), (True, False)])
def test_dataset_that_changes_by_epoch_keeps_its_tail(tmp_path, has_ids, moves_rows):
    dataset = SlowBinarySamples(range(1000))

    def load_dataset(client):
        if moves_rows:
            dataset.shift = client.epoch
        else:
            dataset.offset = dataset.label_offset = client.epoch
        if has_ids:
            dataset.sample_ids = deque(dataset.numbers)
            dataset.sample_ids.rotate(-dataset.shift)
        return dataset

    worker = start_worker(tmp_path, epochs=2, load_dataset=load_dataset)
    expected, activations = read_boundary_tail(worker, open_epoch(worker, 0))
    assert activations == expected


def test_outage_during_the_label_probes_hides_no_outlier(tmp_path, monkeypatch):
    class LargeLabels(FailingSamples):
        def __getitem__(self, index):
            return super().__getitem__(index)[0], torch.tensor(1000.0)

    dataset = LargeLabels(range(100))
    worker = start_worker(tmp_path, load_dataset=lambda _: dataset)
    with monkeypatch.context() as patch:
        patch.setattr(
            ManifestStore, "save_manifest", lambda *_: patch.setattr(dataset, "error_number", errno.ENOENT)
        )
        allocation = msgspec.structs.replace(open_epoch(worker, 0), max_label_magnitude=100.0)
    assert isinstance(request_rows(worker, allocation, [0]), wire.InputOutlier)


def test_dataset_may_redraw_its_inputs_and_labels_in_each_epoch(tmp_path):
    row_count = 200
    dataset = SlowBinarySamples(range(row_count))

    def load_dataset(client):
        dataset.offset, dataset.label_offset = row_count * client.epoch, client.epoch
        return dataset

    worker = start_worker(tmp_path, epochs=2, load_dataset=load_dataset)
    assert open_epoch(worker, 1, open_epoch(worker, 0), [0]).sample_count == row_count
