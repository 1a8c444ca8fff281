"""A sample that changes in an open window, in an epoch's tail or after an inventory is not used as it was."""

import errno
import itertools

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch.utils.data import Dataset, Subset

from gpsl import split_dataset
from gpsl.client.datasets import open_epochs
from gpsl.client.passes import chunks
from gpsl.client.prefetch import recheck
from gpsl.data import labels_file
from gpsl.errors import DataError
from gpsl.ledger.commands import Allocation
from gpsl.protocol import client_messages as wire
from gpsl.protocol.stored_rows import WindowRecheck
from tests.cli.image_task import load_images, replace_labels, write_images
from tests.client import test_worker
from tests.client.test_recheck import list_changed_ranges, upload_epoch
from tests.client.test_row_uploads import SAMPLE_COUNT, ChangingSamples, start_uploader
from tests.client.test_sample_identity import open_epoch
from tests.client.test_worker import commit_allocation, create_work, finish_job, start_worker

label_rows = test_worker.label_rows


@pytest.fixture(autouse=True)
def remove_time_limits(monkeypatch):
    monkeypatch.setattr(recheck, "TIME_FRACTION", 1e6)
    monkeypatch.setattr(labels_file, "MIN_UPDATE_INTERVAL_S", 0.0)
    monkeypatch.setattr(open_epochs, "MIN_RELOAD_INTERVAL_S", 3600.0)


class WrapperWithoutIds(Dataset):
    def __init__(self, dataset):
        self._dataset = dataset

    def __len__(self):
        return len(self._dataset)

    def __getitem__(self, index):
        image, labels = self._dataset[index]
        return image + torch.randn_like(image), labels


def invert_labels(dataset):
    dataset.labels = 1 - dataset.labels
    return dataset


@pytest.fixture(params=[lambda dataset: dataset, WrapperWithoutIds, invert_labels])
def worker(request, tmp_path, label_rows):
    return start_worker(
        tmp_path, epochs=2, load_dataset=lambda _: request.param(load_images(tmp_path, "labels.csv"))
    )


@pytest.fixture(params=["file", "row", "label"])
def change_sample(request, tmp_path, label_rows):
    """Return a function that changes one sample, and returns whether that is still readable."""

    def change(index):
        name, label, other_label = label_rows[index]
        if request.param == "file":
            (tmp_path / name).unlink()
        else:
            label_rows[index : index + 1] = [[name, 1 - label, other_label]] * (request.param == "label")
            replace_labels(tmp_path, label_rows)
        return request.param == "label"

    return change


def list_changed_windows(worker, windows, attempt=1):
    report = finish_job(worker.find_changed_windows(WindowRecheck(attempt, windows)))
    return report.windows if report else []


def check_new_reply(previous, actual, row, is_readable):
    if is_readable:
        labels = [np.frombuffer(reply.labels, np.float32).reshape(-1, 2) for reply in (previous, actual)]
        assert np.argwhere(labels[0] != labels[1]).tolist() == [[row, 0]]
    else:
        assert actual.rows == [row]


def test_open_window_with_a_changed_sample_is_reported(worker, change_sample):
    allocation = commit_allocation(worker)
    jobs = [create_work(allocation, range(3 * window, 3 * window + 3), window) for window in range(3)]
    replies = [finish_job(worker.run_forward(job)) for job in jobs]
    assert list_changed_windows(worker, [0, 1, 2]) == []
    is_readable = change_sample(worker._epochs.build_order(allocation)[5])
    assert list_changed_windows(worker, [0, 1, 2]) == [1]
    actual = finish_job(worker.run_forward(create_work(allocation, [3, 4, 5], 1, attempt=2)))
    check_new_reply(replies[1], actual, 2, is_readable)


def test_uploaded_row_follows_the_labels_file_without_a_restart(worker, change_sample):
    allocation, indices = upload_epoch(worker)
    assert list_changed_ranges(worker, allocation) == []
    change_sample(indices[5])
    assert list_changed_ranges(worker, allocation) == [(4, 6)]


def test_preloaded_tail_is_checked_after_it_has_waited(worker, change_sample, monkeypatch):
    allocation = commit_allocation(worker)
    worker.take_inventory(wire.InventoryRequest(2, 1, allocation, [9, 10, 11]))
    monkeypatch.setattr(chunks, "MAX_AGE_S", 0.0)
    previous = finish_job(worker.run_forward(create_work(allocation, [9, 10, 11])))
    assert list_changed_windows(worker, [0]) == []
    is_readable = change_sample(worker._epochs.build_order(allocation)[10])
    actual = finish_job(worker.run_forward(create_work(allocation, [9, 10, 11], attempt=2)))
    check_new_reply(previous, actual, 1, is_readable)


def map_unknown_labels(dataset):
    dataset.labels[dataset.labels == -1] = 0
    return dataset


def select_known_labels(dataset):
    return Subset(dataset, (dataset.labels >= 0).all(1).nonzero()[:, 0].tolist())


def split_mapped_labels(dataset):
    dataset.labels = dataset.labels.clamp(min=0)
    return split_dataset(dataset, 0.2)[0]


@pytest.mark.parametrize("added_count", [0, 5])
@pytest.mark.parametrize(
    ("transform", "expected_label"),
    [
        (map_unknown_labels, 0),
        (lambda dataset: WrapperWithoutIds(map_unknown_labels(dataset)), 0),
        (split_mapped_labels, 0),
    ],
)
def test_correction_passes_through_the_task_and_loses_no_sample(
    tmp_path, label_rows, transform, expected_label, added_count
):
    replace_labels(tmp_path, [[name, 1, other] for name, _, other in label_rows])
    worker = start_worker(tmp_path, load_dataset=lambda _: transform(load_images(tmp_path, "labels.csv")))
    allocation = open_epoch(worker, 0)
    rows = [[name, -1, other] for name, _, other in label_rows]
    replace_labels(tmp_path, rows + write_images(tmp_path, "added", 5, seed=1)[:added_count])
    reply = finish_job(worker.run_forward(create_work(allocation, range(allocation.sample_count))))
    assert np.frombuffer(reply.labels, np.float32)[::2].tolist() == [expected_label] * allocation.sample_count


@pytest.mark.parametrize("wrap_dataset", [lambda dataset: dataset, WrapperWithoutIds])
def test_filter_that_omits_every_sample_is_an_outage(tmp_path, label_rows, wrap_dataset):
    def load_dataset(_):
        return wrap_dataset(select_known_labels(load_images(tmp_path, "labels.csv")))

    replace_labels(tmp_path, [[name, 1, other] for name, _, other in label_rows])
    allocation = open_epoch(worker := start_worker(tmp_path, load_dataset=load_dataset), 0)
    replace_labels(tmp_path, [[name, -1, other] for name, _, other in label_rows])
    with pytest.raises(DataError, match="none of the 12 samples"):
        finish_job(worker.run_forward(create_work(allocation, [0])))


def test_confirmed_inventory_has_the_rows_that_were_added_meanwhile(tmp_path, label_rows):
    worker, request = start_worker(tmp_path), wire.InventoryRequest(1, 0, None, [])
    first, load_count = worker.take_inventory(request), worker._engine.load_count
    request = replace(request, confirmation_count=1)
    assert worker.take_inventory(request) == first
    replace_labels(tmp_path, label_rows + write_images(tmp_path, "new", 2, seed=1))
    assert worker.take_inventory(request) == first  # A slow load may outlast each connection.
    assert worker._engine.load_count == load_count
    assert worker.take_inventory(replace(request, confirmation_count=2)).sample_count == len(label_rows) + 2


def test_confirmation_loads_any_dataset_again_after_a_long_wait(tmp_path):
    worker, request = start_uploader(tmp_path, ChangingSamples()), wire.InventoryRequest(1, 0, None, [])
    worker.take_inventory(request)
    worker._epochs.data_by_epoch[0].reload_at, load_count = 0.0, worker._engine.load_count
    worker.take_inventory(replace(request, confirmation_count=1))
    assert worker._engine.load_count > load_count


def start_window(directory, dataset):
    worker = start_uploader(directory, dataset)
    allocation = commit_allocation(worker)
    finish_job(worker.run_forward(create_work(allocation, [0, 1])))
    return worker, worker._epochs.build_order(allocation)[0]


@pytest.mark.parametrize("error", [FileNotFoundError(), OSError(errno.EIO, "")])
def test_error_counts_as_a_change_unless_it_is_an_outage(tmp_path, error):
    worker, index = start_window(tmp_path, dataset := ChangingSamples())
    dataset.errors = dict.fromkeys(range(SAMPLE_COUNT), error)
    assert list_changed_windows(worker, [0]) == []
    dataset.errors = {index: error}
    assert list_changed_windows(worker, [0]) == [0]


def test_dataset_whose_loads_never_repeat_does_not_restart_the_window(tmp_path, monkeypatch):
    worker, _ = start_window(tmp_path, ChangingSamples())
    load_sample, counter = ChangingSamples.__getitem__, itertools.count(1)
    monkeypatch.setattr(
        ChangingSamples,
        "__getitem__",
        lambda *args: (load_sample(*args)[0] + next(counter), load_sample(*args)[1]),
    )
    assert list_changed_windows(worker, [0]) == []


def test_restarted_client_reports_the_windows_that_it_has_not_loaded(tmp_path):
    worker = start_uploader(tmp_path, ChangingSamples())
    job = create_work(commit_allocation(worker), [0, 1])
    job.request = replace(job.request, first_row=2)
    finish_job(worker.run_forward(job))
    assert list_changed_windows(worker, [0, 1]) == [0, 1]


def test_window_rechecks_keep_to_their_share_of_the_time(tmp_path, monkeypatch):
    monkeypatch.setattr(recheck, "TIME_FRACTION", 1e-12)
    worker, index = start_window(tmp_path, dataset := ChangingSamples())
    assert list_changed_windows(worker, [0]) == []
    dataset.numbers[index] = 777
    assert list_changed_windows(worker, [0]) == []


@pytest.mark.parametrize("removed_count", [0, 2])
def test_client_serves_its_epoch_after_all_labels_have_changed(worker, tmp_path, label_rows, removed_count):
    """An evaluation, a return and the next inventory each compare the dataset with its earlier state."""
    inventory = worker.take_inventory(wire.InventoryRequest(1, 0, None, []))
    allocation = Allocation(
        0, inventory.sample_count, inventory.digest, content_probes=inventory.content_probes
    )
    previous = finish_job(worker.run_forward(create_work(allocation, range(12))))
    removed_indices = worker._epochs.build_order(allocation)[:removed_count]
    rows = [[name, 1 - a, 1 - b] for i, (name, a, b) in enumerate(label_rows) if i not in removed_indices]
    replace_labels(tmp_path, rows)
    assert not test_worker.run_validation(worker).error
    worker.check_allocation(allocation)
    worker.take_inventory(wire.InventoryRequest(2, 1, allocation, [10, 11]))
    actual = finish_job(worker.run_forward(create_work(allocation, range(2, 12), window=1)))
    expected = 1 - np.frombuffer(previous.labels, np.float32)[4:]
    assert np.array_equal(np.frombuffer(actual.labels, np.float32), expected)
