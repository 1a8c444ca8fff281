"""A failed write or a power loss costs no record, and a lookup reports those that were moved away."""

import errno
import os
import resource
import signal

import pytest

from gpsl.audit.sample_lookup import find_sample_uses
from gpsl.client.records import RecordWriter, read_sample_records
from gpsl.protocol.stored_rows import RowProgress
from tests.client.test_content_ids import ROW_COUNT
from tests.client.test_sample_identity import NumberedSamples, get_numbers, open_epoch, request_rows
from tests.client.test_worker import create_work, finish_job, start_worker


def start_client(directory):
    worker = start_worker(directory, syncs_records=True, load_dataset=lambda _: NumberedSamples(range(8)))
    (directory / "records" / "01").mkdir(exist_ok=True)  # The previous run.
    allocation = open_epoch(worker, 0)
    return worker, lambda window: finish_job(worker.run_forward(create_work(allocation, [window], window)))


def look_up_sample(worker):
    return find_sample_uses("7", worker._run_directory, worker._run_directory.parent)


def raise_io_error(*_):
    raise OSError(errno.EIO, os.strerror(errno.EIO))


@pytest.mark.parametrize("has_later_record", [False, True])
def test_moved_records_stay_missing_after_a_restart_until_they_are_merged(tmp_path, has_later_record):
    worker, run_window = start_client(tmp_path)
    run_window(0)
    directory, archive = worker._run_directory, tmp_path / "archive"
    directory.rename(archive)
    if has_later_record:
        run_window(1)
    else:
        worker.record_progress(RowProgress(0, 0, None, [], []))
    start_client(tmp_path)[1](2)
    assert look_up_sample(worker).missing_files == [str(directory / "samples-000000")]
    (archive / "samples-000000").rename(directory / "samples-000000")
    assert not look_up_sample(worker).missing_files


@pytest.mark.parametrize("record_count", [0, 2])
@pytest.mark.parametrize("fault", ["partial write", "sync", "removal"])
def test_failed_write_leaves_no_damage(tmp_path, monkeypatch, record_count, fault):
    worker, run_window = start_client(tmp_path / "source")
    run_window(0)
    ((_, (record,)),) = read_sample_records(worker._run_directory)
    (directory := tmp_path / "records" / "00").mkdir(parents=True)
    writer = RecordWriter(directory, "client", 8)
    for _ in range(record_count):
        writer.append_record(record)
    byte_count = sum(path.stat().st_size for path in directory.iterdir())
    limits, handler = resource.getrlimit(resource.RLIMIT_FSIZE), signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    with monkeypatch.context() as patch:
        if fault == "sync":
            patch.setattr(os, "fdatasync", raise_io_error)
        if fault == "removal":
            patch.setattr(os, "truncate", raise_io_error)
            patch.setattr("pathlib.Path.unlink", lambda *_, **__: raise_io_error())
        try:
            resource.setrlimit(
                resource.RLIMIT_FSIZE, limits if fault == "sync" else (byte_count + 20, limits[1])
            )
            with pytest.raises(OSError):
                writer.append_record(record)
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
            signal.signal(signal.SIGXFSZ, handler)
    writer.append_record(record)
    writer.close_file()
    lookup = find_sample_uses("7", tmp_path, directory.parent)
    assert (lookup.damaged_files, lookup.missing_files) == ({}, [str(directory / "chain")])
    assert sum(len(records) for _, records in read_sample_records(directory)) == record_count + 1


def test_progress_record_is_synced(tmp_path, monkeypatch):
    worker, synced_inodes = start_client(tmp_path)[0], []
    monkeypatch.setattr(os, "fdatasync", lambda descriptor: synced_inodes.append(os.fstat(descriptor).st_ino))
    worker.record_progress(RowProgress(0, 0, None, [], []))
    assert (worker._run_directory / "progress-000000").stat().st_ino in synced_inodes


def test_power_loss_keeps_the_manifest_of_data_without_ids(tmp_path, monkeypatch):
    """Without the manifest, a correction of an unused sample would end the client's epoch."""
    synced_inodes, durable_paths = set(), set()

    def record_sync(descriptor):
        synced_inodes.add(inode := os.fstat(descriptor).st_ino)
        durable_paths.update(path for path in tmp_path.rglob("*") if path.parent.stat().st_ino == inode)

    def start_table_worker():
        dataset = NumberedSamples(numbers)
        return start_worker(
            tmp_path, 4, True, load_dataset=lambda _: dataset, load_validation_dataset=lambda _: None
        )

    monkeypatch.setattr(os, "fsync", record_sync)
    monkeypatch.setattr(os, "fdatasync", record_sync)
    numbers = list(range(ROW_COUNT))
    allocation = open_epoch(worker := start_table_worker(), 0)
    request_rows(worker, allocation, [0])
    order = worker._epochs.build_order(allocation).tolist()
    for path in list(tmp_path.glob("sample-orders/*/*")):
        if path.stat().st_ino not in synced_inodes or {path, *path.parents[:2]} - durable_paths:
            path.unlink()
    numbers[order[-1]] = ROW_COUNT
    assert get_numbers(request_rows(start_table_worker(), allocation, [1])) == [order[1]]
