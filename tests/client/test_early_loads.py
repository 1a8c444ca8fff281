"""A client loads its predicted next samples early, which changes no reply."""

import numpy as np
import pytest
import torch

from gpsl.client.passes import early_loads
from gpsl.protocol.client_messages import UnreadableSamples, UpcomingRows
from tests.cli.image_task import load_images
from tests.client import test_worker
from tests.client.test_worker import commit_allocation, create_work, finish_job, start_worker
from tests.replica.coordinator.test_pipeline import Leader

decodings, label_rows = test_worker.decodings, test_worker.label_rows
pytestmark = pytest.mark.usefixtures("label_rows")


@pytest.fixture
def worker(tmp_path):
    dataset = load_images(tmp_path, "labels.csv")
    dataset.transform = lambda image: image + torch.randn_like(image)
    return start_worker(tmp_path, load_dataset=lambda _: dataset)


@pytest.mark.parametrize(
    ("changes", "max_age_s", "expected_count"),
    [
        ({}, 3600, 0),
        ({}, 0, 3),
        ({"window": 6}, 3600, 3),
        ({"attempt": 2}, 3600, 3),
        ({"positions": [2, 3, 5]}, 3600, 1),
    ],
)
def test_early_load_counts_only_for_its_request(
    worker, decodings, monkeypatch, changes, max_age_s, expected_count
):
    monkeypatch.setattr(early_loads, "MAX_AGE_S", max_age_s)
    allocation = commit_allocation(worker)
    finish_job(worker.load_early(create_work(allocation, [0, 1]).request, UpcomingRows(5, 2, 3)))
    job = create_work(allocation, **{"positions": [2, 3, 4], "window": 5} | changes)
    decodings.clear()
    actual = finish_job(worker.run_forward(job))
    assert len(decodings) == expected_count
    assert actual == finish_job(worker.run_forward(job))
    assert len(decodings) == expected_count + 3


@pytest.mark.parametrize("rows", [UpcomingRows(5, 2, 1), UpcomingRows(5, 2**40, 2**40)])
def test_only_the_request_reports_an_unreadable_sample(worker, tmp_path, decodings, rows):
    job = create_work(commit_allocation(worker), [2], window=5)
    finish_job(worker.run_forward(job))
    next(tmp_path.rglob(decodings[-1][0])).unlink()
    assert finish_job(worker.load_early(job.request, rows)) is None
    assert isinstance(finish_job(worker.run_forward(job)), UnreadableSamples)


def test_pipeline_predicts_the_next_request_of_each_participant():
    leader = Leader(depth=1, slots=np.array([0, 1, 2, 2, 1, 1, 2, 0] * 10))
    leader.advance_pipeline()
    leader.answer_forward(0, [1, 0])
    leader.advance_pipeline()
    window = leader.pipeline.windows[0]
    assert window.upcoming_rows == {0: UpcomingRows(3, 1, 1), 1: UpcomingRows(2, 1, 2)}
    window.finish_training(0.0, b"", b"", is_pipelined=False)
    assert (window.key_holder, list(window.upcoming_rows)) == (1, [0])
