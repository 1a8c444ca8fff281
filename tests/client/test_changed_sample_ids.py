"""A sample keeps its role although its id differs between the datasets, or changes during the run."""

import pytest

import gpsl
from gpsl.errors import DataError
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
    assert run_validation(worker).total_rows == len(validation)
    assert open_epoch(worker, 1, allocation).sample_count == len(training)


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
