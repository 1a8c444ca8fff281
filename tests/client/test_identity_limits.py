"""Known issues of datasets whose samples a client cannot identify."""

import pytest

from gpsl.errors import DataError
from tests.client.test_sample_identity import (
    Augmented,
    NumberedSamples,
    open_epoch,
    start_split_worker,
)
from tests.client.test_worker import run_validation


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
