"""A validation set that vanishes before its first evaluation is reported."""

import pytest

from tests.client.test_sample_identity import NumberedSamples, open_epoch, start_split_worker
from tests.client.test_worker import run_validation
from tests.replica.coordinator.test_evaluation import begin_required_evaluation


@pytest.mark.parametrize("had_samples", [False, True])
@pytest.mark.parametrize("empty_dataset", [None, NumberedSamples([])])
def test_empty_validation_set_is_an_outage_if_an_epoch_had_samples(tmp_path, had_samples, empty_dataset):
    datasets = [NumberedSamples(range(50)), NumberedSamples(range(50, 60)) if had_samples else empty_dataset]
    open_epoch(worker := start_split_worker(tmp_path, lambda: datasets), 0)
    datasets[1] = empty_dataset
    open_epoch(worker, 1)
    worker = start_split_worker(tmp_path, lambda: datasets)
    problem = begin_required_evaluation()[1].handle_client_reply(1, run_validation(worker))
    assert bool(problem and problem.is_outage) == had_samples
