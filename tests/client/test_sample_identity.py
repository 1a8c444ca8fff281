"""A sample keeps its role and is used once, although its index changes."""

import functools
import random
import shutil

import numpy as np
import pytest
import torch
from torch.utils.data import ConcatDataset, Dataset, Subset, random_split

from gpsl.client.datasets.manifest_store import MANIFESTS_DIRECTORY_NAME
from gpsl.errors import DataError
from gpsl.ledger.commands import Allocation
from gpsl.protocol import client_messages as wire
from tests.cli.image_task import IMAGE_SIZE
from tests.client.test_worker import create_work, finish_job, get_split_context, run_validation, start_worker


class NumberedSamples(Dataset):
    """A sample's label is its number. `offset` stands for a transform."""

    def __init__(self, numbers, has_ids=False, offset=0):
        self.numbers, self.offset = list(map(int, numbers)), offset
        self.sample_ids = self.numbers if has_ids else None

    def __len__(self):
        return len(self.numbers)

    def __getitem__(self, index):
        number = self.numbers[index]
        return torch.sin(torch.arange(IMAGE_SIZE**2) * (number + 0.5)) + self.offset, number


class Augmented(Dataset):
    def __init__(self, subset, noise):
        self.subset, self.noise = subset, noise

    def __len__(self):
        return len(self.subset)

    def __getitem__(self, index):
        inputs, label = self.subset[index]
        return inputs + self.noise * torch.randn_like(inputs), label


def open_epoch(worker, epoch, previous=None, tail_positions=(), head_count=0):
    request = wire.InventoryRequest(
        np.random.default_rng().integers(2**62), epoch, previous, [*tail_positions], get_split_context(worker)
    )
    inventory = worker.take_inventory(request)
    worker.split_summary = inventory.split_summary
    return Allocation(
        epoch,
        inventory.sample_count,
        inventory.digest,
        head_count,
        inventory.excluded,
        inventory.content_probes,
        probe_magnitude=inventory.probe_magnitude,
    )


def request_rows(worker, allocation, positions, is_head=False):
    job = create_work(None if is_head else allocation, positions)
    job.request.head_allocation = allocation if is_head else None
    job.request.revision = 1
    return finish_job(worker.run_forward(job))


def read_boundary_tail(worker, allocation, tail_count=5):
    """Serve all of an epoch, and open the next. Return the tail's activations before and after that."""
    positions = range(allocation.sample_count)
    request_rows(worker, allocation, positions[:-tail_count][:200])
    expected = request_rows(worker, allocation, positions[-tail_count:])
    open_epoch(worker, allocation.epoch + 1, allocation, positions[-tail_count:])
    return expected.activations, request_rows(worker, allocation, positions[-tail_count:]).activations


def get_numbers(reply):
    return np.frombuffer(reply.labels, np.int64).tolist()


def store_random_split(stored):
    def load_dataset(_):
        training, stored["validation"] = random_split(NumberedSamples(range(100)), [80, 20])
        return training

    return {"load_dataset": load_dataset, "load_validation_dataset": lambda _: stored["validation"]}


@pytest.mark.parametrize("restarts", [False, True])
def test_random_split_that_load_dataset_stores_is_the_same_in_every_epoch(tmp_path, restarts):
    worker, trained = start_worker(tmp_path, **store_random_split({})), set()
    for epoch in range(3):
        trained.update(get_numbers(request_rows(worker, open_epoch(worker, epoch), range(80))))
        worker = start_worker(tmp_path, **store_random_split({})) if restarts else worker
    assert sorted([*trained, *get_numbers(run_validation(worker))]) == list(range(100))


def test_transient_validation_error_keeps_the_seed_of_a_random_split(tmp_path):
    def split_samples():
        return random_split(NumberedSamples(range(100), has_ids=True), [80, 20])

    digests = set()
    for epoch, load_validation_dataset in enumerate([lambda _: split_samples()[1], lambda _: 1 / 0]):
        methods = {
            "load_dataset": lambda _: split_samples()[0],
            "load_validation_dataset": load_validation_dataset,
        }
        digests.add(open_epoch(start_worker(tmp_path, **methods), epoch).digest)
    assert len(digests) == 1


def start_split_worker(directory, split_samples):
    return start_worker(
        directory,
        load_dataset=lambda _: split_samples()[0],
        load_validation_dataset=lambda _: split_samples()[1],
    )


class SharedRows:
    """Refers to `rows` without copying them, and has no base class."""

    def __init__(self, rows, has_ids=False):
        self.rows = rows
        self.sample_ids = [int(row[0]) for row in rows] if has_ids else None

    def __len__(self):
        return len(self.rows)

    def __getitem__(self, index):
        return torch.tensor(self.rows[index]), int(self.rows[index][0])


@pytest.mark.parametrize(
    ("container", "build_dataset"),
    [
        (list, SharedRows),
        (list, functools.partial(SharedRows, has_ids=True)),
        (np.array, SharedRows),
        (list, lambda rows: ConcatDataset([Subset(SharedRows(rows), range(300))])),
    ],
)
def test_later_in_place_shuffles_keep_the_order_of_loaded_epochs(tmp_path, container, build_dataset):
    rows = container(np.arange(300, dtype=np.float32)[:, None].repeat(IMAGE_SIZE**2, 1))

    def load_dataset(client):
        rows[:] = container(sorted(rows, key=lambda row: row[0]))
        np.random.shuffle(rows)
        return build_dataset(rows)

    worker = start_worker(
        tmp_path,
        epochs=3,
        load_dataset=load_dataset,
        load_validation_dataset=lambda _: NumberedSamples(range(500, 520)),
    )
    allocation = open_epoch(worker, 0)
    for epoch in (1, 2):
        numbers = get_numbers(request_rows(worker, allocation, range(150)))
        assert run_validation(worker).total_rows == 20
        numbers += get_numbers(request_rows(worker, allocation, range(150, 290)))
        previous, allocation = allocation, open_epoch(worker, epoch, allocation, range(290, 300))
        assert sorted(numbers + get_numbers(request_rows(worker, previous, range(290, 300)))) == [*range(300)]


def shuffle_in_place(indices, client):
    indices.sort()
    random.shuffle(indices)
    return Subset(NumberedSamples(range(60)), indices)


@pytest.mark.parametrize(
    "load_dataset",
    [
        lambda client: NumberedSamples(torch.randperm(60)),
        lambda client: NumberedSamples(torch.randperm(60), offset=client.epoch),
        lambda client: NumberedSamples(np.random.default_rng(client.epoch).permutation(60)),
        lambda client: NumberedSamples(range(-client.epoch, 60)),
        lambda client: NumberedSamples(range(60), offset=client.epoch),
        lambda client: NumberedSamples(torch.randperm(1500)),
        functools.partial(shuffle_in_place, list(range(60))),
    ],
)
def test_head_avoids_the_tail_in_a_reordered_dataset(tmp_path, load_dataset):
    worker = start_worker(tmp_path, epochs=2, load_dataset=load_dataset)
    previous = open_epoch(worker, 0)
    positions = range(min(128, previous.sample_count // 2))
    allocation = open_epoch(worker, 1, previous, positions, head_count=len(positions))
    tail, head = request_rows(worker, previous, positions), request_rows(worker, allocation, positions, True)
    assert len(allocation.excluded) == len(positions)
    assert set(get_numbers(tail)).isdisjoint(get_numbers(head))


def test_head_avoids_the_tail_if_the_order_and_the_inputs_change_and_all_labels_are_equal(tmp_path):
    class UnlabelledSamples(NumberedSamples):
        def __getitem__(self, index):
            return super().__getitem__(index)[0], 0

    def list_numbers(allocation, indices):
        dataset = worker._epochs.select_epoch(worker._epochs.data_by_epoch[allocation.epoch]).loader.dataset
        return {dataset.numbers[index] for index in indices}

    worker = start_worker(
        tmp_path, 2, load_dataset=lambda client: UnlabelledSamples(torch.randperm(60), offset=client.epoch)
    )
    previous = open_epoch(worker, 0)
    expected = list_numbers(previous, worker._epochs.build_order(previous)[:20])
    allocation = open_epoch(worker, 1, previous, range(20))
    assert list_numbers(allocation, allocation.excluded) == expected


def finish_run(directory):
    """Return the allocation of the epoch after the last one, and the numbers of its borrowed samples."""
    worker = start_worker(directory, load_dataset=lambda _: NumberedSamples(range(100)))
    allocation = open_epoch(worker, 1, head_count=20)
    return allocation, set(get_numbers(request_rows(worker, allocation, range(20), is_head=True)))


def find_borrowed_numbers(directory, allocation, numbers):
    worker = start_worker(directory, epochs=2, load_dataset=lambda _: NumberedSamples(numbers))
    return {numbers[index] for index in open_epoch(worker, 1, allocation).excluded}


@pytest.mark.parametrize(
    "numbers", [range(120), range(-3, 100), range(30, 130), range(99, -1, -1), range(70, 100)]
)
def test_restarted_client_finds_its_borrowed_samples_in_changed_data(tmp_path, numbers):
    allocation, borrowed = finish_run(tmp_path)
    assert find_borrowed_numbers(tmp_path, allocation, numbers) == borrowed.intersection(numbers)


def test_client_without_its_manifest_continues_only_with_appended_samples(tmp_path):
    allocation, borrowed = finish_run(tmp_path)
    shutil.rmtree(tmp_path / MANIFESTS_DIRECTORY_NAME)
    assert find_borrowed_numbers(tmp_path, allocation, range(120)) == borrowed
    with pytest.raises(DataError, match="cannot identify"):
        find_borrowed_numbers(tmp_path, allocation, [*range(70), -1, *range(70, 100)])


def test_continued_epoch_with_ids_does_not_depend_on_the_epochs_that_were_uploaded_ahead(tmp_path):
    def read_activations(later_epoch_count):
        def start_offset_worker(epochs):
            dataset = NumberedSamples(range(50), has_ids=True, offset=epochs)
            return start_worker(tmp_path / str(later_epoch_count), epochs, load_dataset=lambda _: dataset)

        worker, successor = start_offset_worker(3), start_offset_worker(4)
        allocation, *_ = (open_epoch(worker, epoch) for epoch in range(1 + later_epoch_count))
        successor.adopt_datasets(worker)
        return request_rows(successor, allocation, range(4)).activations

    assert read_activations(0) == read_activations(2)


def test_return_and_continuation_keep_the_committed_samples_of_grown_data(tmp_path):
    numbers = list(range(50))
    worker = start_worker(tmp_path, load_dataset=lambda _: NumberedSamples(numbers))
    allocation = open_epoch(worker, 0)
    numbers.append(50)
    worker.check_allocation(allocation)
    successor = start_worker(tmp_path, epochs=2, load_dataset=lambda _: NumberedSamples(numbers))
    successor.adopt_datasets(worker)
    assert sorted(get_numbers(request_rows(successor, allocation, range(50)))) == numbers[:50]
    assert open_epoch(successor, 1, allocation).sample_count == 51
