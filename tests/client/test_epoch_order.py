"""An open epoch keeps its samples, or is refused, when `load_dataset` reuses an object."""

import random
import tracemalloc
from collections import deque

import numpy as np
import pytest
import torch
from torch.utils.data import ConcatDataset, Subset, TensorDataset

from gpsl.client.datasets.dataset_layers import copy_wrappers
from gpsl.errors import DataError
from gpsl.protocol import client_messages as wire
from tests.client.test_sample_identity import (
    IMAGE_SIZE,
    NumberedSamples,
    SharedRows,
    get_numbers,
    open_epoch,
    read_boundary_tail,
    request_rows,
)
from tests.client.test_worker import run_validation, start_worker


def build_rows(row_count):
    return np.arange(row_count, dtype=np.float32)[:, None].repeat(IMAGE_SIZE**2, 1)


def read_epoch(worker, allocation):
    loader = worker._epochs.select_epoch(worker._epochs.open_allocation(allocation)).loader
    inputs, labels = loader.load_rows(np.arange(allocation.sample_count), "test")
    return list(zip(inputs[:, 0].tolist(), labels.tolist(), strict=True))


class Table:
    def __init__(self, inputs, labels):
        self.inputs, self.labels = inputs, labels

    def __len__(self):
        return len(self.labels)

    def __getitem__(self, index):
        return self.inputs[index], self.labels[index]


class BatchTable(Table):
    def load_batch(self, rows):
        return self[rows.tolist()]


class LazyTable(Table):
    def __init__(self):
        super().__init__(torch.zeros(250, IMAGE_SIZE**2), torch.arange(250))
        self.cached_indices = set()

    def __getitem__(self, index):
        if index not in self.cached_indices:
            self.inputs[index] = index
            self.cached_indices.add(index)
        return super().__getitem__(index)


def test_lazy_cache_stays_consistent_across_epochs(tmp_path):
    dataset = LazyTable()
    worker = start_worker(tmp_path, epochs=2, load_dataset=lambda _: dataset)
    first = open_epoch(worker, 0)
    for allocation in (first, open_epoch(worker, 1, first, [0])):
        assert read_epoch(worker, allocation) == [(row, row) for row in range(250)]


@pytest.mark.parametrize(
    "build_dataset",
    [
        BatchTable,
        lambda *columns: Subset(Table(*columns), range(100)),
        lambda *columns: Subset(TensorDataset(*columns), range(250)),
        lambda *columns: ConcatDataset([TensorDataset(*columns), Subset(Table(*columns), [3, 4])]),
    ],
)
def test_shuffled_columns_keep_their_order_and_labels(tmp_path, build_dataset):
    columns = torch.from_numpy(build_rows(300)), torch.arange(300) % 3

    def load_dataset(client):
        order = torch.randperm(300)
        order = columns[0][:, 0].argsort()[order]
        for column in columns:
            column[:] = column[order]
        return build_dataset(*columns)

    worker = start_worker(tmp_path, epochs=2, load_dataset=load_dataset)
    first = open_epoch(worker, 0)
    expected = read_epoch(worker, first)
    open_epoch(worker, 1, first, [0])
    assert read_epoch(worker, first) == expected


@pytest.mark.parametrize("label_container", [list, deque])
@pytest.mark.parametrize("row_count", [10, 300])
def test_shuffle_without_ids_is_refused_if_it_is_cumulative(tmp_path, label_container, row_count):
    rows, dataset = list(build_rows(300)), Table([], [])

    def load_dataset(client):
        random.shuffle(rows)
        dataset.inputs, dataset.labels = deque(rows), label_container(int(row[0]) % 3 for row in rows)
        return Subset(dataset, range(row_count))

    worker = start_worker(tmp_path, epochs=2, load_dataset=load_dataset)
    with pytest.raises(DataError, match="returned different rows"):
        open_epoch(worker, 0)


@pytest.mark.parametrize("class_count", [1, 100])
def test_new_transform_of_a_reused_dataset_is_accepted(tmp_path, class_count):
    dataset = SharedRows(build_rows(100))
    dataset.rows[:, 0] %= class_count

    def load_dataset(client):
        dataset.rows[:, 1:] = build_rows(100)[:, 1:] + 0.25 * client.epoch
        return dataset

    worker = start_worker(tmp_path, epochs=2, load_dataset=load_dataset)
    first = open_epoch(worker, 0)
    open_epoch(worker, 1, first, [0])
    assert [label for _, label in read_epoch(worker, first)] == [row % class_count for row in range(100)]


def test_small_subset_copies_no_list_of_its_shared_base():
    numbers = [0] * 1_000_000
    dataset = Subset(Subset(Table(numbers, numbers), numbers), range(100))
    tracemalloc.start()
    try:
        copy_wrappers(dataset)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak_bytes < len(numbers)


@pytest.mark.parametrize("container", [list, deque])
@pytest.mark.parametrize("has_new_transform", [False, True])
@pytest.mark.parametrize("row_count", [500, 1000])
def test_ids_undo_a_swap_that_no_probe_shows(tmp_path, container, has_new_transform, row_count):
    dataset = NumberedSamples([])
    dataset.numbers = dataset.sample_ids = numbers = container(range(1000))

    def load_dataset(client):
        numbers[1], numbers[2], numbers[3] = numbers[2], numbers[3], numbers[1]
        dataset.offset = has_new_transform * client.epoch
        return Subset(dataset, range(row_count))

    worker = start_worker(tmp_path, epochs=2, load_dataset=load_dataset)
    allocations, expected = [], []
    for epoch in range(2):
        allocations.append(open_epoch(worker, epoch))
        expected.append(request_rows(worker, allocations[-1], range(row_count)).activations)
    for epoch in (0, 1, 0):
        assert request_rows(worker, allocations[epoch], range(row_count)).activations == expected[epoch]


def test_ids_that_the_task_stores_do_not_reorder_an_earlier_dataset(tmp_path):
    numbers = list(range(100))

    def load_dataset(client):
        random.shuffle(numbers)
        return NumberedSamples(numbers)

    worker = start_worker(tmp_path, epochs=2, load_dataset=load_dataset, get_sample_ids=lambda _: numbers)
    expected, activations = read_boundary_tail(worker, open_epoch(worker, 0))
    assert activations == expected


def test_each_call_of_get_sample_ids_is_reported_as_loading(tmp_path):
    def get_sample_ids(dataset):
        events.append("call")
        return list(dataset.numbers)

    events = []
    worker = start_worker(
        tmp_path,
        epochs=2,
        load_dataset=lambda _: NumberedSamples(range(100)),
        load_validation_dataset=lambda _: NumberedSamples(range(200, 220)),
        get_sample_ids=get_sample_ids,
    )
    worker._source.on_load = lambda _: events.append("report")
    open_epoch(worker, 1, open_epoch(worker, 0), [0])
    assert run_validation(worker).total_rows == 20
    assert {events[index + 1] for index, event in enumerate(events) if event == "call"} == {"report"}


def test_stored_ids_that_move_no_probed_row_do_not_reorder_an_earlier_dataset(tmp_path):
    numbers = list(range(1000))

    def load_dataset(client):
        numbers[1], numbers[2] = numbers[2], numbers[1]
        return NumberedSamples(numbers)

    worker = start_worker(tmp_path, epochs=2, load_dataset=load_dataset, get_sample_ids=lambda _: numbers)
    first = open_epoch(worker, 0)
    expected = request_rows(worker, first, range(1000)).activations
    open_epoch(worker, 1)
    assert request_rows(worker, first, range(1000)).activations == expected


def test_opaque_shuffle_is_refused_beside_a_new_transform(tmp_path):
    rows = build_rows(100)
    dataset = SharedRows(deque(rows))

    def load_dataset(client):
        random.shuffle(dataset.rows)
        rows[:, 1:] += 0.5
        return dataset

    worker = start_worker(tmp_path, epochs=2, load_dataset=load_dataset)
    with pytest.raises(DataError, match="returned different rows"):
        open_epoch(worker, 0)


def test_unreadable_tail_sample_keeps_both_epochs_of_a_shuffled_cache(tmp_path):
    class DefectiveSamples(NumberedSamples):
        def __getitem__(self, index):
            assert self.numbers[index] not in unreadable_numbers
            return super().__getitem__(index)

    def load_dataset(_):
        dataset.numbers.sort()
        random.shuffle(dataset.numbers)
        return dataset

    dataset, unreadable_numbers = DefectiveSamples(range(100)), []
    worker = start_worker(tmp_path, 2, load_dataset=load_dataset, load_validation_dataset=lambda _: None)
    numbers = get_numbers(request_rows(worker, first := open_epoch(worker, 0), range(100)))
    unreadable_numbers.append(numbers[99])
    second = open_epoch(worker, 1, first, range(95, 100))
    assert isinstance(request_rows(worker, first, range(95, 100)), wire.UnreadableSamples)
    assert get_numbers(request_rows(worker, first, range(95, 99))) == numbers[95:99]
    unreadable_numbers.clear()
    assert sorted(get_numbers(request_rows(worker, second, range(100)))) == list(range(100))


@pytest.mark.parametrize("returns_copy", [False, True])
@pytest.mark.parametrize("has_own_generator", [False, True])
def test_order_that_depends_on_the_number_of_calls_is_refused(tmp_path, returns_copy, has_own_generator):
    dataset = NumberedSamples(range(100))

    def load_dataset(client):
        (random.Random(client.epoch) if has_own_generator else random).shuffle(dataset.numbers)
        return NumberedSamples(dataset.numbers) if returns_copy else dataset

    worker = start_worker(tmp_path, load_dataset=load_dataset, load_validation_dataset=lambda _: None)
    if has_own_generator:
        open_epoch(worker, 0)  # A process's first call has the same order as without faults.
    for epoch in (0, 1, 1):
        with pytest.raises(DataError, match="returned different rows"):
            open_epoch(worker, epoch)
