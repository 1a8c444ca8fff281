"""The row store's blocks in real files."""

import asyncio
import errno
import os
import threading
from unittest.mock import Mock

import pytest

from gpsl.memory_files import create_memory_file
from gpsl.replica.gateway.store import disk_thread
from gpsl.replica.gateway.store.blocks import BlockStorage
from gpsl.replica.messages.row_blocks import OVERHEAD_BYTES, BlockRange, StreamFile
from gpsl.replica.messages.store_messages import BlocksDeleted, DeleteBlocks
from gpsl.storage.sparse_files import DiskFiles, MemoryFiles

BLOCKS = [bytes([65 + index]) * 8000 for index in range(8)]
FILE = StreamFile(2**20, bytes(32), 8000 + OVERHEAD_BYTES)
ALL_BLOCKS = BlockRange(FILE, 0, len(BLOCKS), uses_disk=True)
PLAINTEXT = memoryview(b"".join(BLOCKS))


@pytest.fixture
def memory():
    descriptor = create_memory_file("test")
    yield MemoryFiles(descriptor)
    os.close(descriptor)


@pytest.fixture
def storage(memory, tmp_path):
    return BlockStorage(memory, lambda job, on_result: on_result(job(DiskFiles(tmp_path))))


def read_blocks(storage):
    blocks = []
    storage.read_blocks([ALL_BLOCKS], blocks.extend)
    return blocks


def test_file_has_no_plaintext_and_moved_blocks_are_rejected(storage, tmp_path):
    storage.write_blocks(ALL_BLOCKS, PLAINTEXT, lambda _: None)
    (path,) = tmp_path.iterdir()
    data, size = path.read_bytes(), FILE.block_bytes
    assert read_blocks(storage) == BLOCKS and not any(block[:16] in data for block in BLOCKS)
    path.write_bytes(data[size : 2 * size] + data[size:-1])
    assert read_blocks(storage) == [b"", *BLOCKS[1:-1], b""]


def test_deletion_frees_disk_space_and_keeps_adjacent_blocks(storage, tmp_path):
    storage.write_blocks(ALL_BLOCKS, PLAINTEXT, lambda _: None)
    storage.delete_blocks(DeleteBlocks([BlockRange(FILE, 0, 6, True)], [], []), lambda _: None)
    assert read_blocks(storage) == [b""] * 6 + BLOCKS[6:]
    assert next(tmp_path.iterdir()).stat().st_blocks * 512 < len(PLAINTEXT) / 2


def test_failed_deletion_is_reported_and_spares_no_other_file(storage, tmp_path):
    storage.write_blocks(ALL_BLOCKS, PLAINTEXT, lambda _: None)
    (directory := tmp_path / "gpsl-rows-0").mkdir()
    undeletable, events = BlockRange(StreamFile(0, FILE.key, FILE.block_bytes), 0, 1, True), []
    storage.delete_blocks(DeleteBlocks([], [undeletable, ALL_BLOCKS], [], 5), events.append)
    assert events == [BlocksDeleted(5, {0: "Is a directory"})] and list(tmp_path.iterdir()) == [directory]


def test_deletion_of_a_missing_file_succeeds_on_a_read_only_disk(storage, monkeypatch):
    monkeypatch.setattr(os, "unlink", Mock(side_effect=OSError(errno.EROFS, "Read-only file system")))
    events = []
    storage.delete_blocks(DeleteBlocks([ALL_BLOCKS], [ALL_BLOCKS], []), events.append)
    assert events == [BlocksDeleted(0, {})]


def test_blocks_that_would_use_the_reserved_space_go_to_memory(storage, tmp_path):
    storage.reserved_disk_bytes, results = 2**60, []
    storage.write_blocks(ALL_BLOCKS, PLAINTEXT, results.append)
    assert "reserved for the log" in results[0].disk_error
    assert read_blocks(storage) == BLOCKS and not list(tmp_path.iterdir())


def test_write_to_a_hung_disk_goes_to_memory(memory, tmp_path, monkeypatch):
    monkeypatch.setattr(disk_thread, "CHECK_INTERVAL_S", 0.001)
    disk = DiskFiles(tmp_path)
    disk.measure_free_bytes = threading.Event().wait

    async def write_and_read():
        storage, results = BlockStorage(memory, disk_thread.DiskThread(disk).submit_job), asyncio.Queue()
        storage.write_blocks(ALL_BLOCKS, PLAINTEXT, results.put_nowait)
        return await results.get(), read_blocks(storage)

    result, blocks = asyncio.run(write_and_read())
    assert "took over" in result.disk_error and blocks == BLOCKS


def test_read_error_is_logged(storage, monkeypatch, caplog):
    monkeypatch.setattr(DiskFiles, "read_range", Mock(side_effect=OSError(errno.EIO, "Input/output error")))
    assert not any(read_blocks(storage))
    assert "Input/output error" in caplog.text
