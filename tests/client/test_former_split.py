"""An epoch that 0.3.0 opened on another stored random split continues after an upgrade."""

import shutil

import msgspec
import numpy as np
import pytest
import torch
from torch.utils.data import random_split

from gpsl.client.validation_split import SPLITS_DIRECTORY_NAME
from gpsl.errors import DataError
from tests.client.test_sample_identity import NumberedSamples, get_numbers, open_epoch, request_rows
from tests.client.test_worker import run_validation, start_worker


class DominatedSamples(NumberedSamples):
    """One large input value gives every sample the same content probe."""

    def __getitem__(self, index):
        inputs, label = super().__getitem__(index)
        return torch.cat([torch.tensor([1e4]), inputs[1:]]), label


def start_split_worker(directory, has_ids, is_upgraded, dataset_type=NumberedSamples, row_count=100):
    """Without a validation set, each epoch has its own seed, as in 0.3.0."""
    stored = {}

    def load_dataset(_):
        training, stored["validation"] = random_split(dataset_type(range(row_count), has_ids), [0.8, 0.2])
        return training

    def load_validation_dataset(_):
        return stored["validation"] if is_upgraded else None

    worker = start_worker(
        directory, 3, load_dataset=load_dataset, load_validation_dataset=load_validation_dataset
    )
    if not is_upgraded:
        worker._datasets.load_training_dataset = lambda epoch, *_: worker._source.load_training_dataset(epoch)
    return worker


@pytest.mark.parametrize("has_ids", [False, True])
def test_open_epoch_keeps_its_samples(tmp_path, has_ids):
    allocation = open_epoch(worker := start_split_worker(tmp_path, has_ids, False), 1)
    expected = get_numbers(request_rows(worker, allocation, range(80)))
    worker = start_split_worker(tmp_path, has_ids, True)
    assert get_numbers(request_rows(worker, allocation, range(80))) == expected
    trained = get_numbers(request_rows(worker, open_epoch(worker, 2, allocation, [79]), range(80)))
    assert sorted([*trained, *get_numbers(run_validation(worker))]) == list(range(100))


@pytest.mark.parametrize("has_ids", [False, True])
def test_continued_run_excludes_the_borrowed_samples(tmp_path, has_ids):
    allocation = open_epoch(worker := start_split_worker(tmp_path, has_ids, False), 1, head_count=10)
    borrowed = set(get_numbers(request_rows(worker, allocation, range(10), is_head=True)))
    worker = start_split_worker(tmp_path, has_ids, True)
    excluded = open_epoch(worker, 1, allocation).excluded
    numbers = [number for _, number in worker._epochs[1].loader.dataset]
    rows = worker._epochs[1].current_list.get_rows(np.array(excluded))
    assert {numbers[row] for row in rows} == borrowed.intersection(numbers)


def write_former_split(directory, training_numbers):
    """Write the file of format 1 that 0.3.0 stores for a split of 100 samples."""
    keys = [list(map(str, numbers)) for numbers in (training_numbers, set(range(100)) - {*training_numbers})]
    (directory / SPLITS_DIRECTORY_NAME).mkdir()
    (directory / SPLITS_DIRECTORY_NAME / bytes(16).hex()).write_bytes(msgspec.msgpack.encode([1, *keys, []]))


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_splits_with_equal_probes_are_distinguished_without_a_state_directory(tmp_path, is_upgraded):
    worker = start_split_worker(tmp_path, False, is_upgraded, DominatedSamples)
    expected = get_numbers(request_rows(worker, allocation := open_epoch(worker, 1), range(80)))
    assert len(set(allocation.content_probes[:8])) == 1
    shutil.rmtree(tmp_path)
    worker = start_split_worker(tmp_path, False, True, DominatedSamples)
    assert get_numbers(request_rows(worker, allocation, range(80))) == expected


def test_reopened_epoch_replaces_the_former_split(tmp_path):
    former = open_epoch(start_split_worker(tmp_path, False, False, DominatedSamples), 1, head_count=10)
    worker = start_split_worker(tmp_path, False, True, DominatedSamples)
    allocation = open_epoch(worker, 1, former)
    worker.check_allocation(former)
    trained = get_numbers(request_rows(worker, allocation, range(80)))
    assert sorted([*trained, *get_numbers(run_validation(worker))]) == list(range(100))


@pytest.mark.parametrize("has_ids", [False, True])
@pytest.mark.parametrize("validates_first", [False, True])
def test_split_file_of_a_redrawn_split_is_discarded(tmp_path, has_ids, validates_first):
    allocation = open_epoch(worker := start_split_worker(tmp_path, has_ids, False), 2)
    write_former_split(tmp_path, expected := get_numbers(request_rows(worker, allocation, range(80))))
    with pytest.raises(DataError, match="samples moved between"):
        start_split_worker(tmp_path, has_ids, True, row_count=110).check_allocation(allocation)
    worker = start_split_worker(tmp_path, has_ids, True)
    if validates_first:
        assert run_validation(worker).total_rows == 20
    assert get_numbers(request_rows(worker, allocation, range(80))) == expected


def test_split_file_of_the_first_epoch_is_kept(tmp_path):
    allocation = open_epoch(worker := start_split_worker(tmp_path, True, False), 0)
    write_former_split(tmp_path, get_numbers(request_rows(worker, allocation, range(80))))
    with pytest.raises(DataError, match="samples moved between"):
        run_validation(start_split_worker(tmp_path, True, True, row_count=110))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="0.3.0 has trained on another split in each epoch"
)
def test_validation_has_no_sample_that_was_trained_on_before_the_upgrade(tmp_path):
    allocation = open_epoch(worker := start_split_worker(tmp_path, True, False), 1)
    trained = set(get_numbers(request_rows(worker, allocation, range(80))))
    assert trained.isdisjoint(get_numbers(run_validation(start_split_worker(tmp_path, True, True))))


def test_split_whose_length_depends_on_the_seed_continues(tmp_path):
    def start_masking_worker(is_upgraded):
        stored = {}

        def load_dataset(_):
            mask = torch.rand(200) < 0.5
            stored["validation"] = NumberedSamples(torch.arange(200)[~mask], True)
            return NumberedSamples(torch.arange(200)[mask], True)

        def load_validation_dataset(_):
            return stored["validation"] if is_upgraded else None

        return start_worker(
            tmp_path, 3, load_dataset=load_dataset, load_validation_dataset=load_validation_dataset
        )

    worker = start_masking_worker(False)
    worker._datasets.load_training_dataset = lambda epoch, *_: worker._source.load_training_dataset(epoch)
    first, allocation = open_epoch(worker, 0), open_epoch(worker, 1)
    assert first.sample_count != allocation.sample_count
    expected = get_numbers(request_rows(worker, allocation, range(allocation.sample_count)))
    write_former_split(tmp_path, expected)
    reply = request_rows(start_masking_worker(True), allocation, range(allocation.sample_count))
    assert get_numbers(reply) == expected
