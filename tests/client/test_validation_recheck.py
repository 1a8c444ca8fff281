"""A worker withdraws its stored validation rows when one of their samples has changed."""

import errno

import pytest
import torch
from msgspec.structs import replace
from torch.utils.data import Subset

from gpsl.client.prefetch import recheck
from gpsl.data import labels_file
from gpsl.ledger.commands import VALIDATION_EPOCH, Allocation
from gpsl.protocol import client_messages as wire
from tests.cli.image_task import load_images, replace_labels, write_clinic
from tests.client.test_recheck import list_changed_ranges, remove_time_limit  # noqa: F401
from tests.client.test_row_uploads import SAMPLE_COUNT, ChangingSamples
from tests.client.test_sample_identity import open_epoch
from tests.client.test_worker import (
    WEIGHTS,
    finish_job,
    get_split_context,
    start_validation_worker,
    start_worker,
)


def upload_validation_rows(worker, max_rows):
    """Return the upload's allocation."""
    first_row, total_rows = 0, 1
    while first_row < total_rows:
        context = get_split_context(worker)
        request = wire.ValidationRequest(7, 0, WEIGHTS, first_row, max_rows, split_context=context)
        first_row, total_rows = first_row + max_rows, finish_job(worker.run_validation(request)).total_rows
    return Allocation(VALIDATION_EPOCH, 5, b"7")


@pytest.mark.parametrize(
    ("name", "value"),
    [("errors", FileNotFoundError()), ("errors", OSError(errno.EIO, "")), ("numbers", 777), ("scales", 2)],
)
def test_changed_validation_sample_withdraws_its_upload_also_after_a_restart(
    tmp_path, monkeypatch, name, value
):
    monkeypatch.setattr(torch, "randn_like", torch.zeros_like)  # Random validation samples would be skipped.
    dataset = ChangingSamples()
    dataset.errors[4] = ValueError()
    worker = start_validation_worker(tmp_path, lambda _: dataset)
    allocation = upload_validation_rows(worker, max_rows=15)
    workers = worker, start_validation_worker(tmp_path, lambda _: dataset)
    assert [list_changed_ranges(worker, allocation) for worker in workers] == [[], []]
    assert list_changed_ranges(worker, replace(allocation, digest=b"8")) == [(0, 5)]
    getattr(dataset, name)[42] = value
    assert [list_changed_ranges(worker, allocation) for worker in workers] == [[(0, 5)]] * 2
    dataset.errors = dict.fromkeys(range(SAMPLE_COUNT), FileNotFoundError())
    assert list_changed_ranges(worker, allocation) == []  # It is an outage.


def test_replaced_labels_file_withdraws_the_upload_of_a_running_client(tmp_path, monkeypatch):
    monkeypatch.setattr(labels_file, "MIN_UPDATE_INTERVAL_S", 0.0)
    rows = write_clinic(tmp_path, 12, 6, seed=0)
    worker = start_validation_worker(tmp_path, lambda _: load_images(tmp_path, "labels.csv"))
    allocation = upload_validation_rows(worker, max_rows=100)
    assert list_changed_ranges(worker, allocation) == []
    replace_labels(tmp_path, rows[1:])
    assert list_changed_ranges(worker, allocation) == [(0, 5)]


def test_corrected_label_withdraws_the_upload_of_a_task_that_maps_labels(tmp_path, monkeypatch):
    def load_dataset(_):
        dataset = load_images(tmp_path, "labels.csv")
        dataset.labels = dataset.labels.clamp(min=0)
        return dataset

    monkeypatch.setattr(labels_file, "MIN_UPDATE_INTERVAL_S", 0.0)
    rows = write_clinic(tmp_path, 12, 6, seed=0)
    allocation = upload_validation_rows(worker := start_validation_worker(tmp_path, load_dataset), 100)
    replace_labels(tmp_path, [[name, 1 - first, second] for name, first, second in rows])
    assert list_changed_ranges(worker, allocation) == [(0, 5)]
    assert list_changed_ranges(worker, upload_validation_rows(worker, 100)) == []


@pytest.mark.parametrize("is_stored", [False, True])
def test_corrected_label_withdraws_the_upload_of_a_wrapper_that_reads_a_file(
    tmp_path, monkeypatch, is_stored
):
    def load_dataset(_):
        (tmp_path / "validation.csv").read_bytes()
        dataset = load_images(tmp_path, "labels.csv")
        worker._engine.task.validation = type("Wrapper", (Subset,), {})(dataset, range(6))
        return Subset(dataset, range(6, 12))

    def load_validation_dataset(client):
        if not is_stored:
            load_dataset(client)
        return worker._engine.task.validation

    monkeypatch.setattr(labels_file, "MIN_UPDATE_INTERVAL_S", 0.0)
    rows = write_clinic(tmp_path, 12, 6, seed=0)
    worker = start_worker(
        tmp_path, load_dataset=load_dataset, load_validation_dataset=load_validation_dataset
    )
    open_epoch(worker, 0)
    allocation = upload_validation_rows(worker, 100)
    replace_labels(tmp_path, [[name, 1 - first, second] for name, first, second in rows])
    assert list_changed_ranges(worker, allocation) == [(0, 5)]
    assert list_changed_ranges(worker, upload_validation_rows(worker, 100)) == []
    assert worker._validation._validation_loader.dataset[0][1][0] == 1 - rows[0][1]


def test_renewed_key_withdraws_no_validation_rows(tmp_path):
    write_clinic(tmp_path, 12, 6, seed=0)
    allocation = upload_validation_rows(start_worker(tmp_path), max_rows=100)
    assert list_changed_ranges(start_worker(tmp_path, salt=b"renewed"), allocation) == []


def test_deleted_validation_image_is_found_by_processes_that_recheck_one_chunk_each(tmp_path, monkeypatch):
    write_clinic(tmp_path, 12, 6, seed=0)
    allocation = upload_validation_rows(start_worker(tmp_path), max_rows=100)
    monkeypatch.setattr(recheck, "TIME_FRACTION", 0)
    (tmp_path / load_images(tmp_path, "validation.csv").sample_ids[5]).unlink()
    assert [list_changed_ranges(start_worker(tmp_path), allocation) for _ in range(3)] == [[], [], [(0, 5)]]


def test_restored_validation_sample_withdraws_its_upload(tmp_path, monkeypatch):
    monkeypatch.setattr(torch, "randn_like", torch.zeros_like)
    (dataset := ChangingSamples()).errors[4] = ValueError()
    allocation = upload_validation_rows(worker := start_validation_worker(tmp_path, lambda _: dataset), 15)
    assert list_changed_ranges(worker, allocation) == []
    dataset.errors.clear()
    assert list_changed_ranges(worker, allocation) == [(0, 5)]
