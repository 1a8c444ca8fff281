"""A sample keeps its role although its id differs between the datasets, or changes during the run."""

import shutil

import numpy as np
import pytest
import torch
from torch.utils.data import ConcatDataset

import gpsl
from gpsl.client.sample_list import SAMPLE_LISTS_DIRECTORY_NAME
from gpsl.client.validation_split import SPLITS_DIRECTORY_NAME
from gpsl.errors import DataError
from tests.cli.image_task import load_images, write_clinic, write_labels
from tests.client.test_sample_identity import NumberedSamples, open_epoch
from tests.client.test_worker import run_validation, start_worker


def create_samples(numbers, prefix="images/"):
    samples = NumberedSamples(numbers)
    samples.sample_ids = [f"{prefix}{number % 1000:04}" for number in samples.numbers]
    return samples


def start_split_worker(directory, training, validation):
    return start_worker(
        directory, load_dataset=lambda _: training, load_validation_dataset=lambda _: validation
    )


def commit_split(directory, training, validation):
    worker = start_split_worker(directory, training, validation)
    worker.check_allocation(allocation := open_epoch(worker, 0))
    return allocation


def assert_split_accepted(directory, allocation, training, validation):
    worker = start_split_worker(directory, training, validation)
    assert open_epoch(worker, 1, allocation).sample_count == len(training)
    assert run_validation(worker).total_rows == len(validation)


def assert_split_refused(directory, allocation, training, validation):
    worker = start_split_worker(directory, training, validation)
    with pytest.raises(DataError, match="samples moved between"):
        open_epoch(worker, 1, allocation)
    with pytest.raises(DataError, match="samples moved between"):
        run_validation(worker)


def test_renaming_that_redraws_split_dataset_is_refused_until_it_is_undone(tmp_path):
    original, renamed = (
        gpsl.split_dataset(create_samples(range(100), prefix), 0.2) for prefix in ("images/", "archive/")
    )
    allocation = commit_split(tmp_path, *original)
    assert_split_refused(tmp_path, allocation, *renamed)
    assert_split_accepted(tmp_path, allocation, *original)


def test_renaming_that_keeps_each_role_is_accepted(tmp_path):
    allocation = commit_split(tmp_path, create_samples(range(80)), create_samples(range(80, 100)))
    renamed = create_samples(range(5, 80), "archive/"), create_samples(range(85, 110), "archive/")
    assert_split_accepted(tmp_path, allocation, *renamed)


def test_duplicates_of_training_samples_can_be_removed_from_validation(tmp_path):
    allocation = commit_split(
        tmp_path, create_samples(range(80)), create_samples(range(75, 100), "validation/")
    )
    corrected = create_samples([*range(80), *range(100, 110)]), create_samples(range(80, 100), "validation/")
    assert_split_accepted(tmp_path, allocation, *corrected)


def test_renamed_samples_can_move_to_validation_before_their_list_commits(tmp_path):
    for training_count in (80, 70):
        validation = create_samples(range(training_count, 100), "validation/")
        worker = start_split_worker(tmp_path, create_samples(range(training_count)), validation)
        assert open_epoch(worker, 0).sample_count == training_count
    assert run_validation(worker).total_rows == 30


def concatenate_with_archive(numbers):
    return create_samples(numbers) + create_samples(range(200, 700))


@pytest.mark.parametrize("layout", ["flat", "nested", "concatenated_validation"])
@pytest.mark.parametrize("training_count", [79, 81])
def test_sample_cannot_move_into_or_out_of_a_concat_dataset(tmp_path, layout, training_count):
    def create_split(count):
        training, validation = concatenate_with_archive(range(count)), create_samples(range(count, 100))
        if layout == "nested":
            training += create_samples(range(700, 710))
        if layout == "concatenated_validation":
            validation = create_samples(range(700, 710)) + validation
        return training, validation

    allocation = commit_split(tmp_path, *create_split(80))
    assert_split_refused(tmp_path, allocation, *create_split(training_count))
    assert_split_accepted(tmp_path, allocation, *create_split(80))


def test_overlap_with_a_concat_dataset_is_refused_until_it_is_removed(tmp_path):
    training, validation = concatenate_with_archive(range(80)), create_samples(range(75, 100))
    allocation = commit_split(tmp_path, training, validation)
    with pytest.raises(DataError, match="5 samples are in its training data too"):
        run_validation(start_split_worker(tmp_path, training, validation))
    assert_split_refused(tmp_path, allocation, concatenate_with_archive(range(75)), validation)
    assert_split_accepted(tmp_path, allocation, training, create_samples(range(80, 100)))


def test_augmentation_does_not_hide_a_file_that_a_concat_dataset_shares(tmp_path):
    rows = write_clinic(tmp_path, 24, 1, seed=0)
    for name, selected_rows in (("labels", rows[:8]), ("archive", rows[8:17]), ("validation", rows[16:])):
        write_labels(tmp_path / f"{name}.csv", selected_rows)
    training = load_images(tmp_path, "labels.csv") + load_images(tmp_path, "archive.csv")
    training.datasets[1].transform = torch.rand_like
    with pytest.raises(DataError, match="1 samples are in its training data too"):
        run_validation(start_split_worker(tmp_path, training, load_images(tmp_path, "validation.csv")))


@pytest.mark.parametrize("is_state_lost", [False, True])
def test_restored_concat_dataset_is_accepted_after_one_with_validation_samples(tmp_path, is_state_lost):
    training, validation = concatenate_with_archive(range(80)), create_samples(range(80, 100))
    allocation = commit_split(tmp_path, training, validation)
    if is_state_lost:
        shutil.rmtree(tmp_path / SPLITS_DIRECTORY_NAME)
    worker = start_split_worker(tmp_path, concatenate_with_archive(range(100)), validation)
    worker.check_allocation(allocation)
    open_epoch(worker, 1, allocation)
    assert_split_accepted(tmp_path, allocation, training, validation)


def test_independently_numbered_parts_can_grow_and_shrink(tmp_path):
    def create_training_dataset(count):
        return ConcatDataset([create_samples(range(start, start + count)) for start in (0, 1000)])

    allocation = commit_split(tmp_path, create_training_dataset(25), create_samples(range(2000, 2020)))
    assert_split_accepted(
        tmp_path, allocation, create_training_dataset(22), create_samples(range(2000, 2025))
    )


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="one id names several samples")
def test_sample_of_independently_numbered_parts_cannot_move(tmp_path):
    def create_split(count):
        training = create_samples(range(count)) + create_samples(range(1000, 1500))
        return training, create_samples(range(count, 100))

    assert_split_refused(tmp_path, commit_split(tmp_path, *create_split(80)), *create_split(75))


def test_training_can_shrink_while_validation_grows(tmp_path):
    allocation = commit_split(tmp_path, create_samples(range(80)), create_samples(range(80, 100)))
    assert_split_accepted(tmp_path, allocation, create_samples(range(75)), create_samples(range(80, 105)))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only 17 fingerprints are stored")
def test_few_renamed_samples_cannot_move_to_validation(tmp_path):
    allocation = commit_split(
        tmp_path, create_samples(range(80)), create_samples(range(80, 100), "validation/")
    )
    training = create_samples([*range(30), *range(35, 80)])
    validation = create_samples([*range(30, 35), *range(80, 100)], "validation/")
    assert_split_refused(tmp_path, allocation, training, validation)


def delete_split_and_sample_lists(directory):
    for name in (SPLITS_DIRECTORY_NAME, SAMPLE_LISTS_DIRECTORY_NAME):
        shutil.rmtree(directory / name)


@pytest.mark.parametrize("training_count", [75, 85])
def test_training_can_shrink_or_grow_after_a_state_loss(tmp_path, training_count):
    validation = create_samples(range(100, 120))
    allocation = commit_split(tmp_path, create_samples(range(80)), validation)
    delete_split_and_sample_lists(tmp_path)
    assert_split_accepted(tmp_path, allocation, create_samples(range(training_count)), validation)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only a digest of the ids is left")
def test_samples_cannot_move_to_validation_during_a_state_loss(tmp_path):
    allocation = commit_split(tmp_path, create_samples(range(80)), create_samples(range(80, 100)))
    delete_split_and_sample_lists(tmp_path)
    worker = start_split_worker(tmp_path, create_samples(range(75)), create_samples(range(75, 100)))
    with pytest.raises(DataError, match="samples moved between"):
        open_epoch(worker, 1, allocation)
        run_validation(worker)


def test_sample_cannot_move_between_independently_numbered_datasets(tmp_path):
    allocation = commit_split(tmp_path, create_samples(range(80)), create_samples(range(1000, 1020)))
    training = create_samples([*range(23), *range(24, 80)])
    assert_split_refused(tmp_path, allocation, training, create_samples([*range(1000, 1020), 23]))


@pytest.mark.xfail(strict=True, raises=DataError, reason="the ids equal those after a move")
def test_validation_can_reuse_the_id_of_a_removed_training_sample(tmp_path):
    allocation = commit_split(tmp_path, create_samples(range(80)), create_samples(range(1000, 1020)))
    training = create_samples([*range(23), *range(24, 80)])
    assert_split_accepted(tmp_path, allocation, training, create_samples([*range(1000, 1020), 1023]))


def test_validation_can_rename_a_sample_with_the_id_of_a_removed_training_sample(tmp_path):
    allocation = commit_split(tmp_path, create_samples(range(80)), create_samples(range(1000, 1020)))
    training = create_samples([*range(23), *range(24, 80)])
    validation = create_samples([*range(1000, 1020), 1023])
    validation.sample_ids[-1] = "images/validation-0023"
    assert_split_accepted(tmp_path, allocation, training, validation)


class PrivatelyAugmentedSamples(NumberedSamples):
    def __init__(self, prefix):
        super().__init__(range(100))
        self.sample_ids, self.generator = create_samples(range(100), prefix).sample_ids, torch.Generator()

    def __getitem__(self, index):
        inputs, label = super().__getitem__(index)
        return inputs + torch.rand((), generator=self.generator), label


def test_private_generator_does_not_hide_a_renaming(tmp_path):
    original, renamed = (
        gpsl.split_dataset(PrivatelyAugmentedSamples(p), 0.2) for p in ("images/", "archive/")
    )
    assert_split_refused(tmp_path, commit_split(tmp_path, *original), *renamed)


def test_equal_samples_can_leave_validation_while_others_enter_training(tmp_path):
    training, validation = create_samples(range(90)), create_samples(range(100, 120))
    training.numbers[-2:] = validation.numbers[:2] = [999, 999]
    allocation = commit_split(tmp_path, create_samples(range(80)), validation)
    assert_split_accepted(tmp_path, allocation, training, create_samples(range(102, 120)))


def test_renaming_of_the_first_training_samples_is_refused(tmp_path):
    allocation = commit_split(
        tmp_path, create_samples(range(80)), create_samples(range(80, 100), "validation/")
    )
    validation = create_samples([*range(5), *range(80, 100)], "validation/")
    assert_split_refused(tmp_path, allocation, create_samples(range(5, 80)), validation)


def test_replacing_the_oldest_samples_loads_few_others(tmp_path, monkeypatch):
    allocation = commit_split(tmp_path, *gpsl.split_dataset(create_samples(range(950)), 0.2))
    loaded_rows, load_sample = [], NumberedSamples.__getitem__
    monkeypatch.setattr(
        NumberedSamples, "__getitem__", lambda self, row: loaded_rows.append(row) or load_sample(self, row)
    )
    worker = start_split_worker(tmp_path, *gpsl.split_dataset(create_samples(range(40, 990)), 0.2))
    open_epoch(worker, 1, allocation)
    assert len(set(loaded_rows)) < 950 / 2  # The inventory probes rows too.


def test_new_part_of_a_split_concat_dataset_can_reuse_removed_ids(tmp_path):
    allocation = commit_split(tmp_path, *gpsl.split_dataset(ConcatDataset([create_samples(range(300))]), 0.2))
    extended = create_samples(range(30, 300)) + create_samples(range(1000, 1030))
    assert_split_accepted(tmp_path, allocation, *gpsl.split_dataset(extended, 0.2))


@pytest.mark.parametrize("direction", [1, -1])
def test_dataset_beside_a_concat_dataset_may_have_an_array_of_ids(tmp_path, direction):
    samples = create_samples(range(50, 100))
    samples.sample_ids = np.array(samples.sample_ids)
    datasets = [ConcatDataset([create_samples(range(50))]), samples][::direction]
    assert_split_accepted(tmp_path, commit_split(tmp_path, *datasets), *datasets)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a new part may reuse a removed id")
def test_sample_cannot_change_its_role_by_moving_to_another_part(tmp_path):
    def create_split(first_count):
        return gpsl.split_dataset(
            create_samples(range(first_count)) + create_samples(range(first_count, 900)), 0.2
        )

    original = create_split(400)
    moved = next(split for split in map(create_split, range(401, 500)) if len(split[1]) != len(original[1]))
    assert_split_refused(tmp_path, commit_split(tmp_path, *original), *moved)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="new samples may be duplicates too")
def test_partial_renaming_among_duplicate_samples_is_refused(tmp_path):
    samples = create_samples(range(300))
    samples.numbers[200:] = [200] * 100
    allocation = commit_split(tmp_path, *gpsl.split_dataset(samples, 0.2))
    samples.sample_ids[:120] = create_samples(range(120), "archive/").sample_ids
    assert_split_refused(tmp_path, allocation, *gpsl.split_dataset(samples, 0.2))
