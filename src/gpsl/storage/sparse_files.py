"""Sparse files for data that can be recomputed, on a disk or in memory. Nothing is synced.

A file is named by its address. The caller spaces the addresses by the files' largest sizes, so that all files
in memory can share one descriptor. Several processes may use the same files.
"""

import contextlib
import ctypes
import dataclasses
import os
from collections import deque
from collections.abc import Iterator
from pathlib import Path
from typing import Protocol

_FILE_PREFIX = "gpsl-rows-"
_PUNCH_HOLE_MODE = 3
"""FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE"""
_WRITE_AND_WAIT_FLAGS = 7
"""SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER"""
DIRTY_MEMORY_FRACTION = 0.02
"""Linux would collect 10% and then write it at once, which delays every fsync of the log. With less, a small
store would write rows that are deleted seconds later. See journal/decisions/row-store-speed.md."""
WRITEBACK_BYTES = 2**20
"""Consecutive writes to a file are written back together, up to this size."""
_libc = ctypes.CDLL(None, use_errno=True)


class SparseFiles(Protocol):
    """Every method may raise `OSError`."""

    def write_range(self, address: int, offset: int, data: bytes) -> None: ...
    def read_range(self, address: int, offset: int, byte_count: int) -> bytes:
        """A deleted range reads as zeros, or makes the result shorter."""

    def delete_range(self, address: int, offset: int, byte_count: int) -> None: ...
    def delete_file(self, address: int, byte_count: int) -> None: ...


class SparseDisk(SparseFiles, Protocol):
    def measure_free_bytes(self) -> int: ...


class MemoryFiles:
    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor

    def write_range(self, address: int, offset: int, data: bytes) -> None:
        _write_all(self._descriptor, address + offset, data)

    def read_range(self, address: int, offset: int, byte_count: int) -> bytes:
        return os.pread(self._descriptor, byte_count, address + offset)

    def delete_range(self, address: int, offset: int, byte_count: int) -> None:
        _punch_hole(self._descriptor, address + offset, byte_count)

    def delete_file(self, address: int, byte_count: int) -> None:
        self.delete_range(address, 0, byte_count)


def count_max_dirty_bytes(process_count: int) -> int:
    return (
        int(DIRTY_MEMORY_FRACTION * os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")) // process_count
    )


@dataclasses.dataclass(slots=True)
class _DirtyRange:
    address: int
    offset: int
    byte_count: int = 0


class DiskFiles:
    """Opens a file for each operation, so no process keeps using one that was deleted or replaced."""

    def __init__(self, directory: Path, max_dirty_bytes: int = 0) -> None:
        """All but the last `max_dirty_bytes` that this object has written are on the disk, or deleted."""
        self._max_dirty_bytes = max_dirty_bytes
        self._directory = directory
        self._path_prefix = str(directory / _FILE_PREFIX)
        self._supports_holes = False
        self._dirty_ranges: deque[_DirtyRange] = deque()
        self._last_ranges: dict[int, _DirtyRange] = {}
        """The newest of `_dirty_ranges`, by address."""
        self._dirty_bytes = 0

    def measure_free_bytes(self) -> int:
        """Return the free bytes of the directory's file system. Create the directory if it is missing."""
        try:
            status = os.statvfs(self._directory)
        except FileNotFoundError:
            self._directory.mkdir(0o700, exist_ok=True)
            status = os.statvfs(self._directory)
        return status.f_bavail * status.f_frsize

    def write_range(self, address: int, offset: int, data: bytes) -> None:
        with self._open_file(address, os.O_WRONLY | os.O_CREAT) as descriptor:
            if not self._supports_holes:  # Data that cannot be deleted must not be written.
                _punch_hole(descriptor, offset, len(data))
                self._supports_holes = True
            _write_all(descriptor, offset, data)
        last = self._last_ranges.get(address)
        if not (last and last.offset + last.byte_count == offset and last.byte_count < WRITEBACK_BYTES):
            last = self._last_ranges[address] = _DirtyRange(address, offset)
            self._dirty_ranges.append(last)
        last.byte_count += len(data)
        self._dirty_bytes += len(data)
        while self._dirty_bytes > self._max_dirty_bytes:
            self._write_back(self._dirty_ranges.popleft())

    def read_range(self, address: int, offset: int, byte_count: int) -> bytes:
        with self._open_file(address, os.O_RDONLY) as descriptor:
            return os.pread(descriptor, byte_count, offset)

    def delete_range(self, address: int, offset: int, byte_count: int) -> None:
        with self._ignore_missing_file(address), self._open_file(address, os.O_WRONLY) as descriptor:
            _punch_hole(descriptor, offset, byte_count)

    def delete_file(self, address: int, byte_count: int) -> None:
        with self._ignore_missing_file(address):
            os.unlink(f"{self._path_prefix}{address:x}")

    def delete_all_files(self) -> None:
        """A file that cannot be deleted is skipped."""
        for path in self._directory.glob(f"{_FILE_PREFIX}*"):
            with contextlib.suppress(OSError):
                path.unlink()

    def _write_back(self, dirty: _DirtyRange) -> None:
        """An error is ignored: the reader of the data finds it."""
        self._dirty_bytes -= dirty.byte_count
        if self._last_ranges[dirty.address] is dirty:
            del self._last_ranges[dirty.address]
        with contextlib.suppress(OSError), self._open_file(dirty.address, os.O_WRONLY) as descriptor:
            offset, byte_count = ctypes.c_int64(dirty.offset), ctypes.c_int64(dirty.byte_count)
            _libc.sync_file_range(descriptor, offset, byte_count, _WRITE_AND_WAIT_FLAGS)

    @contextlib.contextmanager
    def _ignore_missing_file(self, address: int) -> Iterator[None]:
        """A read-only file system refuses even the deletion of a file that it never had."""
        try:
            yield
        except OSError as error:
            try:
                os.lstat(f"{self._path_prefix}{address:x}")
            except (FileNotFoundError, NotADirectoryError):
                return
            raise error

    @contextlib.contextmanager
    def _open_file(self, address: int, flags: int) -> Iterator[int]:
        descriptor = os.open(f"{self._path_prefix}{address:x}", flags, 0o600)
        try:
            yield descriptor
        finally:
            os.close(descriptor)


def _write_all(descriptor: int, offset: int, data: bytes) -> None:
    written_bytes = 0
    while written_bytes < len(data):
        written_bytes += os.pwrite(descriptor, memoryview(data)[written_bytes:], offset + written_bytes)


def _punch_hole(descriptor: int, offset: int, byte_count: int) -> None:
    if _libc.fallocate(descriptor, _PUNCH_HOLE_MODE, ctypes.c_int64(offset), ctypes.c_int64(byte_count)):
        raise OSError(ctypes.get_errno(), f"cannot punch a hole: {os.strerror(ctypes.get_errno())}")
