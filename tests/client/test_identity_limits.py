"""Known issues of datasets whose samples a client cannot identify."""

import os
import random
from collections import deque
from types import SimpleNamespace

import pytest

from gpsl.errors import DataError
from tests.client.test_epoch_order import build_rows
from tests.client.test_sample_identity import (
    Augmented,
    NumberedSamples,
    SharedRows,
    open_epoch,
    request_rows,
    start_split_worker,
)
from tests.client.test_worker import run_validation, start_worker


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a new normalization changes every fingerprint"
)
def test_shifted_split_is_refused_beside_a_new_normalization(tmp_path):
    datasets = [NumberedSamples(range(start, 200, 2)) for start in (0, 1)]
    worker = start_split_worker(tmp_path, lambda: datasets)
    open_epoch(worker, 0)
    datasets[:] = (NumberedSamples(range(start, 200, 2), offset=1) for start in (-1, 0))
    with pytest.raises(DataError, match="samples moved between"):
        run_validation(worker)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="shared ids with uncorrelated inputs may be row numbers"
)
def test_initial_overlap_is_refused_beside_a_strong_augmentation(tmp_path):
    datasets = [Augmented(NumberedSamples(range(100)), 100), NumberedSamples(range(80, 120), True)]
    datasets[0].sample_ids = list(range(100))
    with pytest.raises(DataError, match="in its training"):
        run_validation(start_split_worker(tmp_path, lambda: datasets))


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="no column shows the permutation, and every fingerprint changes",
)
def test_opaque_shuffle_is_refused_beside_a_new_transform(tmp_path):
    rows = build_rows(100)
    dataset = SharedRows(deque(rows))

    def load_dataset(client):
        random.shuffle(dataset.rows)
        rows[:, 1:] += 0.5
        return dataset

    worker = start_worker(tmp_path, epochs=2, load_dataset=load_dataset)
    with pytest.raises(DataError, match="reordered the data of an open epoch"):
        open_epoch(worker, 1, open_epoch(worker, 0), [0])


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the dataset reaches the epoch through no attribute or closure"
)
def test_global_epoch_that_changes_one_sample_keeps_its_epoch(tmp_path, monkeypatch):
    class GlobalEpochSamples(NumberedSamples):
        def __getitem__(self, index):
            inputs, number = super().__getitem__(index)
            return inputs + (number == 3) * int(os.environ["EPOCH"]), number

    def load_dataset(client):
        monkeypatch.setenv("EPOCH", str(client.epoch))
        return GlobalEpochSamples(range(100))

    worker = start_worker(tmp_path, 2, load_dataset=load_dataset)
    first = open_epoch(worker, 0)
    expected = request_rows(worker, first, range(100)).activations
    open_epoch(worker, 1)
    assert request_rows(worker, first, range(100)).activations == expected


@pytest.mark.parametrize(
    "equal_row_count",
    [
        0,
        pytest.param(
            900,
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="equal rows explain the matches"
            ),
        ),
    ],
)
def test_shifted_split_is_refused_among_equal_rows(tmp_path, equal_row_count):
    datasets = [NumberedSamples([*range(start, 200, 2), *[500] * equal_row_count]) for start in (0, 1)]
    worker = start_split_worker(tmp_path, lambda: datasets)
    open_epoch(worker, 0)
    datasets[:] = (NumberedSamples([*range(start, 200, 2), *[500] * equal_row_count]) for start in (-1, 0))
    with pytest.raises(DataError, match="samples moved between"):
        run_validation(worker)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no attribute holds the content of the file")
def test_file_that_changes_one_sample_keeps_its_epoch(tmp_path):
    epoch_path = tmp_path / "epoch.txt"

    class FileEpochSamples(NumberedSamples):
        def __getitem__(self, index):
            inputs, number = super().__getitem__(index)
            return inputs + (number == 3) * int(epoch_path.read_text()), number

    def load_dataset(client):
        epoch_path.write_text(str(client.epoch))
        return FileEpochSamples(range(100))

    worker = start_worker(tmp_path, 2, load_dataset=load_dataset)
    first = open_epoch(worker, 0)
    expected = request_rows(worker, first, range(100)).activations
    open_epoch(worker, 1)
    assert request_rows(worker, first, range(100)).activations == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="another client has already set the epoch")
def test_transform_that_simulated_clients_share_keeps_its_epoch(tmp_path):
    transform = SimpleNamespace(epoch=0)

    class TransformedSamples(NumberedSamples):
        def __getitem__(self, index):
            inputs, number = super().__getitem__(index)
            return inputs + (number == 3) * self.transform.epoch, number

    def load_dataset(client):
        dataset = TransformedSamples(range(100))
        dataset.transform, transform.epoch = transform, client.epoch
        return dataset

    for name in "ab":
        (tmp_path / name).mkdir()
    worker, other_worker = (start_worker(tmp_path / name, 2, load_dataset=load_dataset) for name in "ab")
    open_epoch(other_worker, 0)
    first = open_epoch(worker, 0)
    expected = request_rows(worker, first, range(100)).activations
    open_epoch(other_worker, 1)
    open_epoch(worker, 1)
    assert request_rows(worker, first, range(100)).activations == expected
