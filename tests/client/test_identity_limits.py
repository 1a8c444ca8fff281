"""Known issues of datasets without sample ids."""

import pytest

from gpsl.errors import DataError
from tests.client.test_sample_identity import (
    NumberedSamples,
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
