"""No sample moves between training and validation when a client's data grows."""

import shutil

import pytest
import torch
from torch.utils.data import ConcatDataset, Subset, random_split

import gpsl
from gpsl.client.sample_list import SAMPLE_LISTS_DIRECTORY_NAME, SampleListChangedError
from gpsl.client.validation_split import SPLITS_DIRECTORY_NAME
from gpsl.errors import DataError
from gpsl.protocol import client_messages as wire
from tests.cli.image_task import load_images, write_clinic, write_labels
from tests.client.test_sample_identity import NumberedSamples, open_epoch, request_rows
from tests.client.test_worker import commit_allocation, run_validation, start_worker

MOVING_SPLITS = {
    "ids": lambda data: random_split(data, [0.5, 0.5]),
    "own_generator": lambda data: random_split(data, [0.5, 0.5], torch.Generator().manual_seed(42)),
    "no_ids": lambda data: random_split(list(data), [0.5, 0.5]),
    "wrapped": lambda data: [ConcatDataset([part]) for part in random_split(list(data), [0.5, 0.5])],
    "first_half": lambda data: [Subset(data, rows.tolist()) for rows in torch.arange(len(data)).chunk(2)][
        ::-1
    ],
}


class GrowingClinic:
    def __init__(self, directory, split_data):
        write_clinic(directory, 24, 1, seed=0)
        self.data = Subset(load_images(directory, "labels.csv"), range(12))
        self.worker = start_worker(
            directory,
            load_dataset=lambda _: split_data(Subset(self.data.dataset, self.data.indices))[0],
            load_validation_dataset=lambda _: split_data(Subset(self.data.dataset, self.data.indices))[1],
        )
        self.allocation = commit_allocation(self.worker)
        self.take_inventory(1)
        run_validation(self.worker)
        self.data.indices = range(24)

    def take_inventory(self, epoch):
        return self.worker.take_inventory(wire.InventoryRequest(epoch + 1, epoch, self.allocation, []))


@pytest.mark.parametrize("name", MOVING_SPLITS)
def test_split_that_moves_samples_is_refused_until_the_data_is_restored(tmp_path, name):
    clinic = GrowingClinic(tmp_path, MOVING_SPLITS[name])
    with pytest.raises(DataError, match="samples moved between"):
        run_validation(clinic.worker)
    with pytest.raises(DataError, match="samples moved between"):
        clinic.take_inventory(2)
    clinic.data.indices = range(12)
    assert clinic.take_inventory(2).digest == clinic.allocation.digest


def test_random_split_is_also_refused_after_the_state_is_lost(tmp_path):
    clinic = GrowingClinic(tmp_path, MOVING_SPLITS["own_generator"])
    shutil.rmtree(tmp_path / SPLITS_DIRECTORY_NAME)
    with pytest.raises(DataError, match="samples moved between"):
        clinic.take_inventory(2)


def test_rows_outside_the_committed_list_are_not_recorded_as_trained(tmp_path):
    rows = write_clinic(tmp_path, 24, 1, seed=0)
    write_labels(tmp_path / "validation.csv", rows[16:])
    write_labels(tmp_path / "labels.csv", rows[:16])
    allocation = commit_allocation(start_worker(tmp_path))
    for wrong_rows in (rows, rows[8:]):
        write_labels(tmp_path / "labels.csv", wrong_rows)
        (worker := start_worker(tmp_path)).check_allocation(allocation)
    write_labels(tmp_path / "labels.csv", rows[:16])
    assert worker.take_inventory(wire.InventoryRequest(2, 1, allocation, [])).digest == allocation.digest
    assert run_validation(worker).total_rows == 8


def test_split_dataset_admits_new_samples(tmp_path):
    clinic = GrowingClinic(tmp_path, lambda data: gpsl.split_dataset(data, 0.5))
    assert clinic.take_inventory(2).sample_count + run_validation(clinic.worker).total_rows == 24


def test_split_dataset_keeps_the_role_of_an_index():
    _, validation = gpsl.split_dataset(range(1000), 0.2)
    training, grown_validation = gpsl.split_dataset(range(2000), 0.2)
    assert 160 < len(validation) < 240 and grown_validation.indices[: len(validation)] == validation.indices
    assert sorted(training.indices + grown_validation.indices) == list(range(2000))


@pytest.mark.parametrize("is_state_lost", [False, True])
def test_restored_labels_file_is_accepted_after_one_that_listed_validation_rows(tmp_path, is_state_lost):
    rows = write_clinic(tmp_path, 24, 1, seed=0)
    write_labels(tmp_path / "validation.csv", rows[16:])
    write_labels(tmp_path / "labels.csv", rows[:16])
    allocation = commit_allocation(start_worker(tmp_path))
    if is_state_lost:
        shutil.rmtree(tmp_path / SPLITS_DIRECTORY_NAME)
    write_labels(tmp_path / "labels.csv", rows)
    (worker := start_worker(tmp_path)).check_allocation(allocation)
    write_labels(tmp_path / "labels.csv", rows[:16])
    assert worker.take_inventory(wire.InventoryRequest(2, 1, allocation, [])).digest == allocation.digest
    assert run_validation(worker).total_rows == 8


@pytest.mark.parametrize("is_validated_first", [False, True])
def test_restored_labels_file_is_accepted_after_the_sample_list_is_lost_too(tmp_path, is_validated_first):
    rows = write_clinic(tmp_path, 24, 1, seed=0)
    write_labels(tmp_path / "validation.csv", rows[16:])
    write_labels(tmp_path / "labels.csv", rows[:16])
    allocation = commit_allocation(start_worker(tmp_path))
    for name in (SPLITS_DIRECTORY_NAME, SAMPLE_LISTS_DIRECTORY_NAME):
        shutil.rmtree(tmp_path / name)
    write_labels(tmp_path / "labels.csv", rows)
    worker = start_worker(tmp_path)
    if is_validated_first:
        with pytest.raises(DataError, match="8 samples are in its training data too"):
            run_validation(worker)
    with pytest.raises(SampleListChangedError):
        worker.check_allocation(allocation)
    write_labels(tmp_path / "labels.csv", rows[:16])
    worker.check_allocation(allocation)
    assert run_validation(worker).total_rows == 8


def test_committed_rows_cannot_move_to_validation_after_the_split_is_lost(tmp_path):
    rows = write_clinic(tmp_path, 24, 1, seed=0)
    write_labels(tmp_path / "validation.csv", rows[16:])
    write_labels(tmp_path / "labels.csv", rows[:16])
    allocation = commit_allocation(start_worker(tmp_path))
    shutil.rmtree(tmp_path / SPLITS_DIRECTORY_NAME)
    write_labels(tmp_path / "labels.csv", rows)
    write_labels(tmp_path / "validation.csv", rows[12:])
    start_worker(tmp_path).check_allocation(allocation)
    write_labels(tmp_path / "labels.csv", rows[:12])
    with pytest.raises(DataError, match="samples moved between"):
        run_validation(start_worker(tmp_path))


def write_split(directory, training_rows, validation_rows):
    write_labels(directory / "labels.csv", training_rows)
    write_labels(directory / "validation.csv", validation_rows)


@pytest.mark.parametrize("is_committed", [False, True])
def test_listed_rows_can_move_to_validation_only_before_their_list_commits(tmp_path, is_committed):
    rows = write_clinic(tmp_path, 24, 1, seed=0)
    write_split(tmp_path, rows[:20], rows[20:])
    allocation = commit_allocation(worker := start_worker(tmp_path))
    if is_committed:
        worker.check_allocation(allocation)
    write_split(tmp_path, rows[:16], rows[16:])
    if is_committed:
        with pytest.raises(DataError, match="samples moved between"):
            commit_allocation(start_worker(tmp_path))
    else:
        worker = start_worker(tmp_path)
        assert commit_allocation(worker).sample_count == 16
        assert run_validation(worker).total_rows == 8


def test_restored_labels_replace_an_uncommitted_list_of_validation_rows(tmp_path):
    rows = write_clinic(tmp_path, 24, 1, seed=0)
    write_split(tmp_path, rows[:16], rows[16:])
    allocation = commit_allocation(worker := start_worker(tmp_path))
    for request_id, training_rows in enumerate((rows[16:], rows[16:], rows[:16]), 2):
        write_split(tmp_path, training_rows, rows[16:])
        inventory = worker.take_inventory(wire.InventoryRequest(request_id, 1, allocation, []))
    assert inventory.digest == allocation.digest and run_validation(worker).total_rows == 8


@pytest.mark.parametrize("is_committed", [False, True])
def test_later_epoch_keeps_the_ids_of_an_unused_list_only_if_it_has_committed(tmp_path, is_committed):
    rows = write_clinic(tmp_path, 24, 1, seed=0)
    write_split(tmp_path, rows[:20], rows[20:])
    allocation = open_epoch(start_worker(tmp_path), 1)
    write_split(tmp_path, rows[:16], rows[16:])
    if is_committed:
        with pytest.raises(DataError, match="samples moved between"):
            open_epoch(start_worker(tmp_path), 2, allocation)
    else:
        assert open_epoch(start_worker(tmp_path), 2).sample_count == 16


def test_committed_ids_replace_a_missing_split_file(tmp_path):
    rows = write_clinic(tmp_path, 24, 1, seed=0)
    write_split(tmp_path, rows[:20], rows[20:])
    allocation = commit_allocation(start_worker(tmp_path))
    shutil.rmtree(tmp_path / SPLITS_DIRECTORY_NAME)
    write_split(tmp_path, rows[:16], rows[16:])
    with pytest.raises(DataError, match="samples moved between"):
        start_worker(tmp_path).check_allocation(allocation)


@pytest.mark.parametrize("first_load", ["inventory", "repeated_inventory", "validation"])
def test_trained_ids_replace_a_missing_split_file_in_every_first_load(tmp_path, first_load):
    rows = write_clinic(tmp_path, 24, 1, seed=0)
    write_split(tmp_path, rows[:20], rows[20:])
    allocation = commit_allocation(worker := start_worker(tmp_path))
    if first_load == "validation":
        request_rows(worker, allocation, range(20))
    shutil.rmtree(tmp_path / SPLITS_DIRECTORY_NAME)
    worker = start_worker(tmp_path)
    if first_load == "repeated_inventory":
        open_epoch(worker, 1, allocation)
    write_split(tmp_path, rows[:16], rows[16:])
    with pytest.raises(DataError, match="samples moved between"):
        run_validation(worker) if first_load == "validation" else open_epoch(worker, 1, allocation)
    write_split(tmp_path, rows[:20], rows[20:])
    assert open_epoch(worker, 1, allocation).digest == allocation.digest


def test_trained_ids_replace_a_missing_split_file_if_validation_is_random(tmp_path):
    def start_split_worker(training_count):
        return start_worker(
            tmp_path,
            load_dataset=lambda _: NumberedSamples(range(training_count), has_ids=True),
            load_validation_dataset=lambda _: NumberedSamples(95 + torch.randperm(5), has_ids=True),
        )

    worker = start_worker(tmp_path, load_dataset=lambda _: NumberedSamples(range(100), has_ids=True))
    allocation = open_epoch(worker, 1)
    shutil.rmtree(tmp_path / SPLITS_DIRECTORY_NAME)
    with pytest.raises(DataError, match="samples moved between"):
        start_split_worker(95).check_allocation(allocation)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nothing stored identifies the samples")
def test_samples_without_ids_cannot_move_without_a_split_file(tmp_path):
    def start_split_worker(training_count):
        return start_worker(
            tmp_path,
            load_dataset=lambda _: NumberedSamples(range(training_count)),
            load_validation_dataset=lambda _: NumberedSamples(range(training_count, 100)),
        )

    allocation = open_epoch(start_split_worker(100), 0)
    shutil.rmtree(tmp_path / SPLITS_DIRECTORY_NAME)
    with pytest.raises(DataError, match="samples moved between"):
        open_epoch(start_split_worker(95), 1, allocation)


@pytest.mark.xfail(strict=True, raises=DataError, reason="only the length identifies the committed list")
def test_restored_labels_replace_a_file_of_equal_length_after_a_state_loss(tmp_path):
    rows = write_clinic(tmp_path, 24, 1, seed=0)
    write_split(tmp_path, rows[:16], rows[16:])
    allocation = commit_allocation(start_worker(tmp_path))
    for name in (SPLITS_DIRECTORY_NAME, SAMPLE_LISTS_DIRECTORY_NAME):
        shutil.rmtree(tmp_path / name)
    write_split(tmp_path, rows[8:], rows[16:])
    with pytest.raises(SampleListChangedError):
        start_worker(tmp_path).check_allocation(allocation)
    write_split(tmp_path, rows[:16], rows[16:])
    start_worker(tmp_path).check_allocation(allocation)
