"""The next forward request's samples are prefetched while an earlier request computes."""

import contextlib

import pytest

from tests.cli.image_task import load_images, write_clinic
from tests.client.test_worker import SAMPLE_COUNT, commit_allocation, create_work, finish_job, start_worker


@pytest.fixture
def client(tmp_path):
    """Return a function that submits a request, and the row counts of the open prefetch contexts."""
    write_clinic(tmp_path, SAMPLE_COUNT, 6, seed=0)
    dataset, open_row_counts = load_images(tmp_path, "labels.csv"), []

    @contextlib.contextmanager
    def prefetch_samples(indices):
        open_row_counts.append(row_count := len(list(indices)))
        try:
            yield
        finally:
            open_row_counts.remove(row_count)

    dataset.prefetch_samples = prefetch_samples
    worker = start_worker(tmp_path, load_dataset=lambda _: dataset)
    allocation = commit_allocation(worker)
    worker.check_allocation(allocation)

    def submit_request(row_count, window, attempt=1):
        return worker.run_forward(create_work(allocation, range(row_count), window, attempt))

    return submit_request, open_row_counts


def test_only_the_running_request_and_the_next_are_prefetched(client):
    submit_request, open_row_counts = client
    jobs = [submit_request(row_count, window) for window, row_count in enumerate([3, 4, 5])]
    assert open_row_counts == [3]
    for job, expected in zip(jobs, [[3, 4], [4, 5], [5]], strict=True):
        next(job)
        assert open_row_counts == expected
        finish_job(job)
    assert open_row_counts == []


def test_new_attempt_ends_the_prefetch_of_an_obsolete_request(client):
    submit_request, open_row_counts = client
    submit_request(3, window=7)
    job = submit_request(4, window=5, attempt=2)
    assert open_row_counts == [4]
    finish_job(job)
    assert open_row_counts == []
