"""An epoch that 0.3.0 opened on another stored random split continues after an upgrade."""

import numpy as np
import pytest
from torch.utils.data import random_split

from tests.client.test_sample_identity import NumberedSamples, get_numbers, open_epoch, request_rows
from tests.client.test_worker import run_validation, start_worker


def start_split_worker(directory, has_ids, is_upgraded):
    """Without a validation set, each epoch has its own seed, as in 0.3.0."""
    stored = {}

    def load_dataset(_):
        training, stored["validation"] = random_split(NumberedSamples(range(100), has_ids), [80, 20])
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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="0.3.0 has trained on another split in each epoch"
)
def test_validation_has_no_sample_that_was_trained_on_before_the_upgrade(tmp_path):
    allocation = open_epoch(worker := start_split_worker(tmp_path, True, False), 1)
    trained = set(get_numbers(request_rows(worker, allocation, range(80))))
    assert trained.isdisjoint(get_numbers(run_validation(start_split_worker(tmp_path, True, True))))
