"""Encrypts, writes, reads and deletes the blocks of the row store.

Rules:
- Writes and deletions on the disk run on one thread, in order, and reads on another, so that they do not
  wait behind a backlog of uploads. Any other job runs at once, so rows in memory never wait for the disk.
- The threads only make system calls. Each AES call there would pass the GIL back and forth.
- A block that the disk cannot take goes to memory.
- A block is returned only if it authenticates under its stream's key and its own number.
"""

import logging
import os
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple, TypeVar

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from gpsl.replica.messages.row_blocks import NONCE_BYTES, OVERHEAD_BYTES, TEST_FILE, BlockRange
from gpsl.replica.messages.store_messages import (
    BlocksDeleted,
    DeleteBlocks,
    DiskMeasured,
    StoreEvent,
    TransferAborted,
)
from gpsl.storage.sparse_files import SparseDisk, SparseFiles

logger = logging.getLogger(__name__)

T = TypeVar("T")
SubmitJob = Callable[[Callable[[SparseDisk], Any], Callable[[Any], None]], None]
"""Runs a function on the disk thread, and then passes its result to a callback on the event loop."""


class WriteResult(NamedTuple):
    disk_error: str = ""
    memory_error: str = ""
    """If set, the blocks are not stored."""


class BlockStorage:
    def __init__(
        self, memory: SparseFiles, submit_job: SubmitJob, submit_read: SubmitJob | None = None
    ) -> None:
        self.reserved_disk_bytes = 0
        self._memory = memory
        self._submit_job = submit_job
        self._submit_read = submit_read or submit_job
        self._submitted_count = self._finished_count = self._checked_count = 0

    def check_backlog(self) -> bool:
        """Return whether a write or a deletion has been unfinished since before the previous call."""
        has_backlog, self._checked_count = self._finished_count < self._checked_count, self._submitted_count
        return has_backlog

    def run_job(
        self, uses_disk: bool, job: Callable[[SparseDisk | None], T], on_result: Callable[[T], None]
    ) -> None:
        def finish_job(result: T) -> None:
            self._finished_count += 1
            on_result(result)

        if uses_disk:
            self._submitted_count += 1
            self._submit_job(job, finish_job)
        else:
            on_result(job(None))

    def write_blocks(
        self, blocks: BlockRange, plaintext: memoryview, on_written: Callable[[WriteResult], None]
    ) -> None:
        data = _encrypt_blocks(blocks, plaintext)
        self.run_job(blocks.uses_disk, lambda disk: self._write_range(disk, blocks, data), on_written)

    def read_blocks(self, ranges: Sequence[BlockRange], on_read: Callable[[list[bytes]], None]) -> None:
        """Pass the plaintext of each block to `on_read`. That of a missing or damaged block is empty."""

        def decrypt_ranges(disk_contents: list[bytes]) -> None:
            pairs = zip(ranges, disk_contents, strict=True)
            on_read([plaintext for pair in pairs for plaintext in self._decrypt_range(*pair)])

        if any(blocks.uses_disk for blocks in ranges):
            self._submit_read(
                lambda disk: [_read_range(disk, blocks) if blocks.uses_disk else b"" for blocks in ranges],
                decrypt_ranges,
            )
        else:
            decrypt_ranges([b""] * len(ranges))

    def delete_blocks(self, command: DeleteBlocks, emit: Callable[[StoreEvent], None]) -> None:
        def report_deletion(disk_errors: dict[int, str]) -> None:
            emit(BlocksDeleted(command.deletion_id, memory_errors | disk_errors))
            for transfer_id in command.transfer_ids:
                emit(TransferAborted(transfer_id))

        ranges = [blocks for blocks in command.ranges if blocks.uses_memory]
        whole_files = [blocks for blocks in command.whole_files if blocks.uses_memory]
        memory_errors = _delete_ranges(self._memory, ranges, whole_files)
        ranges = [blocks for blocks in command.ranges if blocks.uses_disk]
        whole_files = [blocks for blocks in command.whole_files if blocks.uses_disk]
        uses_disk = bool(ranges or whole_files)
        self.run_job(uses_disk, lambda disk: _delete_ranges(disk, ranges, whole_files), report_deletion)

    def measure_disk(self, tests_write: bool, emit: Callable[[StoreEvent], None]) -> None:
        self.run_job(True, lambda disk: _measure_disk(disk, tests_write), emit)

    def _write_range(self, disk: SparseDisk | None, blocks: BlockRange, data: bytes) -> WriteResult:
        file, offset, disk_error = blocks.file, blocks.start * blocks.file.block_bytes, ""
        if disk:
            try:
                if disk.measure_free_bytes() - len(data) >= self.reserved_disk_bytes:
                    disk.write_range(file.address, offset, data)
                    return WriteResult()
                disk_error = f"its last {self.reserved_disk_bytes:,} free bytes are reserved for the log"
            except OSError as error:
                disk_error = error.strerror or str(error)
        try:
            self._memory.write_range(file.address, offset, data)
        except OSError as error:
            return WriteResult(disk_error, str(error))
        return WriteResult(disk_error)

    def _decrypt_range(self, blocks: BlockRange, disk_content: bytes) -> list[bytes]:
        size, cipher = blocks.file.block_bytes, AESGCM(blocks.file.key)
        plaintexts = [b""] * (blocks.stop - blocks.start)
        # Memory goes first: a disk that has failed to delete a withdrawn row still holds it.
        for content in (_read_range(self._memory, blocks) if blocks.uses_memory else b"", disk_content):
            data = memoryview(content)
            for index in range(len(data) // size):
                plaintexts[index] = plaintexts[index] or _decrypt_block(
                    cipher, blocks.start + index, data[index * size : (index + 1) * size]
                )
        return plaintexts


def _read_range(files: SparseFiles, blocks: BlockRange) -> bytes:
    size = blocks.file.block_bytes
    try:
        return files.read_range(blocks.file.address, blocks.start * size, (blocks.stop - blocks.start) * size)
    except OSError as error:
        if not isinstance(error, FileNotFoundError):  # A peer may request a file that has just been deleted.
            logger.warning("cannot read stored rows, which count as damaged: %s", error)
        return b""


def _measure_disk(disk: SparseDisk | None, tests_write: bool) -> DiskMeasured:
    assert disk
    has_test_file, address, byte_count = False, TEST_FILE.file.address, TEST_FILE.file.block_bytes
    try:
        free_bytes = disk.measure_free_bytes()
        if tests_write:
            has_test_file = True
            try:
                disk.write_range(address, 0, bytes(byte_count))
            finally:
                disk.delete_file(address, byte_count)
                has_test_file = False
    except OSError as error:
        return DiskMeasured(error=error.strerror or str(error), has_test_file=has_test_file)
    return DiskMeasured(free_bytes, tests_write)


def _encrypt_blocks(blocks: BlockRange, plaintext: memoryview) -> bytes:
    size, count = blocks.file.block_bytes - OVERHEAD_BYTES, blocks.stop - blocks.start
    assert len(plaintext) == count * size, "a write has whole blocks"
    cipher, nonces = AESGCM(blocks.file.key), os.urandom(count * NONCE_BYTES)
    parts: list[bytes] = []
    for index in range(count):
        nonce = nonces[index * NONCE_BYTES : (index + 1) * NONCE_BYTES]
        block = plaintext[index * size : (index + 1) * size]
        parts += nonce, cipher.encrypt(nonce, block, (blocks.start + index).to_bytes(4))
    return b"".join(parts)


def _decrypt_block(cipher: AESGCM, number: int, data: memoryview) -> bytes:
    try:
        return cipher.decrypt(data[:NONCE_BYTES], data[NONCE_BYTES:], number.to_bytes(4))
    except InvalidTag:
        return b""


def _delete_ranges(
    files: SparseFiles | None, ranges: list[BlockRange], whole_files: list[BlockRange]
) -> dict[int, str]:
    """Return the errors, by the address of their file."""
    errors: dict[int, str] = {}
    if files is None:
        return errors
    for index, blocks in enumerate([*whole_files, *ranges]):
        address, size = blocks.file.address, blocks.file.block_bytes
        try:
            if index < len(whole_files):
                files.delete_file(address, blocks.stop * size)
            else:
                files.delete_range(address, blocks.start * size, (blocks.stop - blocks.start) * size)
        except OSError as error:
            errors[address] = error.strerror or str(error)
    return errors
