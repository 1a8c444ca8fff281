"""A snapshot of a Task's variables leaves the Task usable."""

import io
import mmap
import sqlite3
import types
import weakref

import numpy as np
import pytest
import torch
from torch.utils.data import ConcatDataset, Subset

from gpsl.client.datasets.task_snapshot import TaskSnapshots
from gpsl.data.labels_file import hash_tables
from tests.client.test_label_changes import Clinic, Wrapper, load_images, split_randomly
from tests.client.test_sample_identity import open_epoch, request_rows
from tests.client.test_worker import start_worker


def test_tensor_is_restored_and_stays_resizable():
    task, snapshots = types.SimpleNamespace(table=torch.arange(4.0)), TaskSnapshots()
    snapshot = snapshots.create_snapshot(task, 1)
    with snapshots.track_changes(task, 1):
        task.table.zero_()
    snapshots.restore_snapshot(snapshot)
    assert task.table.tolist() == [0, 1, 2, 3]
    assert task.table.untyped_storage().resizable()


def test_table_that_one_load_opens_twice_has_the_same_hash():
    file = types.SimpleNamespace(table_digest=b"rows")
    assert hash_tables([file, file]) == hash_tables([file])


def test_file_that_a_rejected_load_has_closed_is_not_restored(tmp_path):
    class ArchiveReader:
        def __init__(self, images):
            self.images = images

        def __len__(self):
            return len(self.images)

        def __getitem__(self, index):
            archives[0].seek(0)
            return self.images[index]

    def load_dataset(_):
        archives[0].close()
        archives[0] = io.BytesIO()
        return split_randomly(ArchiveReader(load_images(tmp_path, "labels.csv")))

    archives, clinic = [io.BytesIO()], Clinic(tmp_path, 0)
    worker = start_worker(tmp_path, epochs=2, load_dataset=load_dataset)
    allocation = open_epoch(worker, 0)
    clinic.labels[min(clinic.labels)] ^= 1
    clinic.labels[min(clinic.spare_names)] = 1
    clinic.write_tables()
    open_epoch(worker, 1, allocation)
    assert request_rows(worker, allocation, range(allocation.sample_count)).labels


def request_epoch_after_an_export(tmp_path, load_dataset):
    """Return the reply with all samples of epoch 0, after epoch 1 has loaded a file with an added row."""
    clinic, worker = Clinic(tmp_path, 0), start_worker(tmp_path, epochs=2, load_dataset=load_dataset)
    allocation = open_epoch(worker, 0)
    clinic.labels[min(clinic.labels)] ^= 1
    clinic.labels[min(clinic.spare_names)] = 1
    clinic.write_tables()
    open_epoch(worker, 1, allocation)
    return request_rows(worker, allocation, range(allocation.sample_count))


@pytest.mark.parametrize(
    ("kind", "reader_rows"), [("database", range(24)), ("file", range(24)), ("file", range(20, 22))]
)
def test_closed_resource_of_one_part_is_not_restored(tmp_path, kind, reader_rows):
    class ResourceReader(Wrapper):
        def __getitem__(self, index):
            resource.execute("select 1") if kind == "database" else resource.seek(0)
            return self.images[index]

    def load_dataset(_):
        nonlocal resource
        resource.close()
        resource = sqlite3.connect(":memory:") if kind == "database" else io.BytesIO()
        images = load_images(tmp_path, "labels.csv")
        other_rows = [row for row in range(len(images)) if row not in reader_rows]
        return split_randomly(
            ConcatDataset([Subset(images, other_rows), ResourceReader(Subset(images, reader_rows))])
        )

    resource = io.BytesIO()
    assert request_epoch_after_an_export(tmp_path, load_dataset).labels
    resource.close()


@pytest.mark.parametrize("kind", ["array", "mmap"])
def test_load_can_resize_an_array_and_close_a_mapping(tmp_path, kind):
    def load_dataset(_):
        images = load_images(tmp_path, "labels.csv")
        if kind == "array":
            buffers["array"].resize(len(images))
        else:
            del buffers["array"]
            buffers["mmap"].close()
            buffers["mmap"] = mmap.mmap(-1, 64)
            buffers["array"] = np.frombuffer(buffers["mmap"])
        return images

    buffers = {"array": np.zeros(0), "mmap": mmap.mmap(-1, 64)}
    assert request_epoch_after_an_export(tmp_path, load_dataset).labels


def test_snapshot_does_not_retain_an_evicted_cache_entry():
    task, snapshots = types.SimpleNamespace(cache=[torch.zeros(4)], table=0), TaskSnapshots()
    snapshot, entry = snapshots.create_snapshot(task, 6), weakref.ref(task.cache[0])
    with snapshots.track_changes(task, 6):
        task.table = 1
    task.cache.clear()
    assert entry() is None
    snapshots.restore_snapshot(snapshot)
    assert (task.cache, task.table) == ([], 0)


def test_table_that_validation_overwrites_first_is_restored(tmp_path):
    def load_validation_dataset(_):
        task.table, task.validation_table = "validation", "current"

    def load_dataset(_):
        task.table = next(tables)
        return load_images(tmp_path, "labels.csv")

    Clinic(tmp_path, 0)
    methods = {"load_dataset": load_dataset, "load_validation_dataset": load_validation_dataset}
    source, tables = start_worker(tmp_path, **methods)._source, iter(["first", "second"])
    (task := source.engine.task).validation_table = None
    source.call_load_dataset(0, 0)
    snapshot = source.last_snapshot
    source.load_validation_dataset()
    source.call_load_dataset(0, 0)
    source.snapshots.restore_snapshot(snapshot)
    assert (task.table, task.validation_table) == ("first", "current")
