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

from gpsl.client.datasets import task_snapshot
from gpsl.client.datasets.task_snapshot import MAX_ARRAY_BYTES, MAX_DEPTH, TaskSnapshots
from gpsl.data.labels_file import hash_tables
from gpsl.errors import DatasetLoadError
from tests.client.test_label_changes import Clinic, Wrapper, load_images, split_randomly
from tests.client.test_sample_identity import open_epoch, request_rows
from tests.client.test_worker import start_worker


@pytest.fixture(autouse=True)
def isolate_buffer_errors(monkeypatch):
    monkeypatch.setattr(task_snapshot, "_buffer_errors", {})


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


@pytest.mark.xfail(strict=True, raises=DatasetLoadError, reason="a snapshot refers to the array")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a probe shows that a closed file is read")
def test_closed_file_that_no_probe_reads_is_not_restored(tmp_path):
    class FileReader(Wrapper):
        def __getitem__(self, index):
            if index == 2:
                file.seek(0)
            return self.images[index]

    def load_dataset(_):
        nonlocal file
        file.close()
        file = io.BytesIO()
        return split_randomly(FileReader(load_images(tmp_path, "labels.csv")))

    file = io.BytesIO()
    assert hasattr(request_epoch_after_an_export(tmp_path, load_dataset), "labels")


def test_offsets_are_not_restored_without_their_file(tmp_path):
    class OffsetReader(Wrapper):
        def __getitem__(self, index):
            path = self.images.sample_ids[index]
            file.seek(offsets[path])
            if file.readline() != f"{path}\n":
                misread_paths.append(path)
            return self.images[index]

    def load_dataset(_):
        nonlocal file, offsets
        file.close()
        file, offsets, images = io.StringIO(), {}, load_images(tmp_path, "labels.csv")
        for path in images.sample_ids:
            offsets[path] = file.tell()
            file.write(f"{path}\n")
        return split_randomly(OffsetReader(images))

    file, offsets, misread_paths = io.StringIO(), {}, []
    assert request_epoch_after_an_export(tmp_path, load_dataset).labels
    assert not misread_paths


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


@pytest.mark.parametrize("is_attribute", [False, True])
@pytest.mark.parametrize("is_wrapped", [False, True])
def test_no_load_follows_one_that_could_not_resize_an_array(tmp_path, is_attribute, is_wrapped):
    def load_dataset(_):
        calls.append(len(calls))
        if len(calls) == 2:  # A third call would take the stale table for the current one.
            try:
                tables["targets"].resize(4)
            except ValueError as error:
                if is_wrapped:
                    raise OSError("cannot update the targets") from error
                raise
        return load_images(tmp_path, "labels.csv")

    Clinic(tmp_path, 0)
    calls = []
    source, other = (start_worker(tmp_path, load_dataset=load_dataset)._source for _ in range(2))
    tables = vars(source.engine.task) if is_attribute else {}
    tables["targets"] = np.zeros(0)
    source.call_load_dataset(0, 0)
    with pytest.raises(OSError if is_wrapped else ValueError):
        source.call_load_dataset(0, 0)
    for later_source in (source, other):
        with pytest.raises(RuntimeError, match=r"assign a new one.*cannot resize"):
            later_source.call_load_dataset(0, 0)
    assert calls == [0, 1]


@pytest.mark.xfail(strict=True, raises=ValueError, reason="the check for replaced attributes refers to it")
def test_load_can_resize_an_attribute(tmp_path):
    source = start_worker(tmp_path, load_dataset=lambda _: source.engine.task.targets.resize(4))._source
    source.engine.task.targets = np.zeros(0)
    source.call_load_dataset(0, 0)


def test_replaced_cache_keeps_its_later_entries_through_restorations():
    task, snapshots = types.SimpleNamespace(cache=np.zeros(4)), TaskSnapshots()
    snapshot = snapshots.create_snapshot(task, 6)
    for row in range(2):
        with snapshots.track_changes(task, 6):
            task.cache = np.zeros(4)
        snapshots.restore_snapshot(snapshot)
        task.cache[row] = 1
    assert task.cache.tolist() == [1, 1, 0, 0]


def test_constant_array_does_not_displace_an_earlier_table():
    task = types.SimpleNamespace(table=torch.zeros(4), constant=np.zeros(MAX_ARRAY_BYTES, bool))
    snapshots = TaskSnapshots()
    snapshot = snapshots.create_snapshot(task, 6)
    with snapshots.track_changes(task, 6):
        task.table[:] = 1
    snapshots.restore_snapshot(snapshot)
    assert not task.table.any()


@pytest.mark.parametrize("change", ["overwrite", "replace"])
@pytest.mark.parametrize("container_type", [dict, list])
def test_array_is_restored_in_any_order(container_type, change):
    tables = {0: np.zeros(4)} if container_type is dict else [np.zeros(4)]
    task, snapshots, history = types.SimpleNamespace(tables=tables), TaskSnapshots(), []
    for load_index in range(1, 4):
        with snapshots.track_changes(task, 6):
            if change == "replace":
                tables[0] = np.zeros(4)
            tables[0][:] = load_index
        history.append((snapshots.create_snapshot(task, 6), tables[0].tolist()))
        for snapshot, expected in [*history, *reversed(history)]:
            snapshots.restore_snapshot(snapshot)
            assert tables[0].tolist() == expected


def test_shared_array_is_restored_in_place():
    task, snapshots = types.SimpleNamespace(table=np.zeros(4)), TaskSnapshots()
    snapshot, alias = snapshots.create_snapshot(task, 6), task.table
    with snapshots.track_changes(task, 6):
        task.table[:] = 1
    snapshots.restore_snapshot(snapshot)
    assert task.table is alias and not alias.any()


def test_replaced_array_above_the_copy_limit_is_restored():
    task, snapshots = types.SimpleNamespace(table=np.zeros(MAX_ARRAY_BYTES + 1, bool)), TaskSnapshots()
    snapshot = snapshots.create_snapshot(task, 6)
    with snapshots.track_changes(task, 6):
        task.table = np.ones(1, bool)
    snapshots.restore_snapshot(snapshot)
    assert len(task.table) == MAX_ARRAY_BYTES + 1


def fail_with_buffer_error(is_reverted):
    """Return a new Task and its snapshots, after a `BufferError` in one of its dataset methods."""
    task, snapshots = type("MappedTask", (), {})(), TaskSnapshots()
    with pytest.raises(BufferError), snapshots.track_changes(task, MAX_DEPTH, is_reverted):
        raise BufferError("cannot close exported pointers exist")
    return task, snapshots


@pytest.mark.parametrize("is_reverted", [False, True])
def test_buffer_error_blocks_the_other_dataset_method(is_reverted):
    task, snapshots = fail_with_buffer_error(is_reverted)
    later_call = snapshots.track_changes(task, MAX_DEPTH, not is_reverted)
    with pytest.raises(RuntimeError, match="assign a new one"), later_call:
        pass


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="the client's references may have caused it")
def test_buffer_error_of_a_task_without_arrays_is_retried():
    task, snapshots = fail_with_buffer_error(True)
    with snapshots.track_changes(task, MAX_DEPTH):
        task.is_loaded = True
    assert task.is_loaded
