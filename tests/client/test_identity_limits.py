"""Known issues of datasets whose samples a client cannot identify."""

import random

import numpy as np
import pytest

from gpsl.client import dataset_copy
from gpsl.errors import DataError
from gpsl.model.private_generators import PrivateGenerators
from tests.client.test_sample_identity import (
    Augmented,
    NumberedSamples,
    SharedRows,
    open_epoch,
    start_split_worker,
)
from tests.client.test_worker import run_validation


@pytest.mark.xfail(strict=True, reason="a new normalization changes every fingerprint")
def test_shifted_split_is_refused_beside_a_new_normalization(tmp_path):
    datasets = [NumberedSamples(range(start, 200, 2)) for start in (0, 1)]
    worker = start_split_worker(tmp_path, lambda: datasets)
    open_epoch(worker, 0)
    datasets[:] = (NumberedSamples(range(start, 200, 2), offset=1) for start in (-1, 0))
    with pytest.raises(DataError, match="samples moved between"):
        run_validation(worker)


@pytest.mark.xfail(strict=True, reason="shared ids with uncorrelated inputs may be row numbers")
def test_initial_overlap_is_refused_beside_a_strong_augmentation(tmp_path):
    datasets = [Augmented(NumberedSamples(range(100)), 100), NumberedSamples(range(80, 120), True)]
    datasets[0].sample_ids = list(range(100))
    with pytest.raises(DataError, match="in its training"):
        run_validation(start_split_worker(tmp_path, lambda: datasets))


@pytest.mark.xfail(strict=True, reason="an array above MAX_COPIED_BYTES is not copied")
def test_large_array_keeps_its_order_through_an_in_place_shuffle(monkeypatch):
    rows = np.arange(200).reshape(100, 2)
    monkeypatch.setattr(dataset_copy, "MAX_COPIED_BYTES", rows.nbytes - 1)
    dataset = dataset_copy.copy_dataset(SharedRows(rows))
    np.random.default_rng(0).shuffle(rows)
    assert [dataset[row][1] for row in range(100)] == list(range(0, 200, 2))


@pytest.mark.xfail(strict=True, reason="random.Random does not record the origin of its seed")
def test_shared_python_generator_with_system_entropy_is_unseeded():
    owner = [random.Random()]
    assert PrivateGenerators(owner).find_unseeded_paths(lambda: owner) == ["/0"]
