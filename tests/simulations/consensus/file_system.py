"""An in-memory `FileSystem` in which a power loss drops or tears whatever was not synced."""

import errno
import os
from contextlib import contextmanager
from dataclasses import dataclass, replace

from gpsl.consensus.log_segments import LOG_DIRECTORY
from gpsl.storage.blobs import BLOB_DIRECTORY

SECTOR_BYTES = 64


class SimulatedCrash(BaseException):
    """The process dies in the middle of a file operation."""


@dataclass(eq=False)
class File:
    content: bytes = b""
    synced_content: bytes = b""
    is_corrupt: bool = False
    bad_sectors: frozenset = frozenset()
    """Offsets at which reads fail, and so do writes unless they cover the whole sector."""


class SimulatedFileSystem:
    sector_bytes = SECTOR_BYTES

    def __init__(self, random):
        self.random = random
        self.is_full = False
        self.get_read_errno = lambda path: 0
        """For transient errors, which change no stored byte."""
        self.capacity_bytes = 2**40
        self.operations_before_crash = None
        self.wipe()

    def wipe(self):
        self.restore_snapshot({"": {}, LOG_DIRECTORY: {}, BLOB_DIRECTORY: {}})

    def take_snapshot(self):
        return {
            directory: {name: replace(file, synced_content=file.content) for name, file in files.items()}
            for directory, files in self.directories.items()
        }

    def restore_snapshot(self, snapshot):
        self.directories = {
            directory: {name: replace(file) for name, file in files.items()}
            for directory, files in snapshot.items()
        }
        self._synced_directories = {directory: dict(files) for directory, files in self.directories.items()}

    def lose_power(self):
        """Keep the old or the new version of each unsynced name, and of each part of unsynced content."""
        for directory, files in self.directories.items():
            synced_files = self._synced_directories[directory]
            for name in sorted(files.keys() | synced_files.keys()):
                if files.get(name) is not synced_files.get(name) and self.random.random() < 0.5:
                    files.pop(name, None)
                    if name in synced_files:
                        files[name] = synced_files[name]
            for file in files.values():
                if file.content != file.synced_content:
                    file.content = file.synced_content = self._tear_content(file.synced_content, file.content)
            self._synced_directories[directory] = dict(files)

    def corrupt_file(self, path, offset=None):
        file = self._get_file(path)
        content = bytearray(file.content)
        content[self.random.randrange(len(content)) if offset is None else offset] ^= 0x55
        file.content = file.synced_content = bytes(content)
        file.is_corrupt = True

    def read(self, path, max_bytes=None):
        return self._read_range(path, 0, max_bytes)

    def read_sector(self, path, offset):
        return self._read_range(path, offset, offset + SECTOR_BYTES)

    def get_size(self, path):
        return len(self._get_file(path).content)

    def add_bad_sector(self, path, offset=None):
        file = self._get_file(path)
        offset = self.random.randrange(len(file.content)) if offset is None else offset % len(file.content)
        file.bad_sectors |= {offset - offset % SECTOR_BYTES}

    def fail_reads(self, prefix="", error_number=errno.EIO, probability=1.0):
        self.get_read_errno = lambda path: (
            error_number if path.startswith(prefix) and self.random.random() < probability else 0
        )

    def restore_reads(self):
        self.get_read_errno = lambda path: 0

    @contextmanager
    def suspend_read_errors(self):
        """For the checks, which examine the stored bytes."""
        get_read_errno = self.get_read_errno
        self.restore_reads()
        try:
            yield self
        finally:
            self.get_read_errno = get_read_errno

    def list_directory(self, path):
        return list(self.directories[path])

    def get_free_bytes(self):
        return self.capacity_bytes - sum(
            len(file.content) for file in self.directories[BLOB_DIRECTORY].values()
        )

    def write(self, path, offset, chunks):
        self._count_operation()
        directory, _, name = path.rpartition("/")
        file = self.directories[directory].setdefault(name, File())
        data = b"".join(chunks)
        if self.is_full:
            data = data[: self.random.randint(0, len(data))]
        sectors = {s for s in file.bad_sectors if data and offset - SECTOR_BYTES < s < offset + len(data)}
        if any(not offset <= sector <= offset + len(data) - SECTOR_BYTES for sector in sectors):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        file.bad_sectors -= sectors
        file.content = file.content[:offset].ljust(offset, b"\0") + data + file.content[offset + len(data) :]
        if self.is_full:
            raise OSError(errno.ENOSPC, "No space left on device")

    def write_durably(self, path, offset, chunks):
        self.write(path, offset, chunks)
        self.sync(path)
        directory, _, name = path.rpartition("/")
        if name.startswith("pack-") and offset == 0:  # A pack's old bytes are unused after it is overwritten.
            self.directories[directory][name].is_corrupt = False

    def truncate(self, path, size):
        self._count_operation()
        file = self._get_file(path)
        file.content = file.content[:size]
        file.bad_sectors = frozenset(sector for sector in file.bad_sectors if sector < size)

    def rename(self, source_path, target_path):
        self._count_operation()
        directory, _, source_name = source_path.rpartition("/")
        files = self.directories[directory]
        files[target_path.rpartition("/")[2]] = files.pop(source_name)

    def delete(self, path):
        self._count_operation()
        directory, _, name = path.rpartition("/")
        self.directories[directory].pop(name, None)

    def sync(self, path):
        self._count_operation()
        if path in self.directories:
            self._synced_directories[path] = dict(self.directories[path])
        else:
            file = self._get_file(path)
            file.synced_content = file.content

    def evict_pages(self, path):
        """Every read sees the disk's damage."""

    def _read_range(self, path, start, end):
        file = self._get_file(path)
        content = file.content[start:end]
        is_bad = any(start <= sector < start + len(content) for sector in file.bad_sectors)
        if error_number := errno.EIO if is_bad else self.get_read_errno(path):
            raise OSError(error_number, os.strerror(error_number))
        return content

    def _get_file(self, path):
        directory, _, name = path.rpartition("/")
        if name not in self.directories[directory]:
            raise FileNotFoundError(errno.ENOENT, "No such file or directory", path)
        return self.directories[directory][name]

    def _count_operation(self):
        if self.operations_before_crash is not None:
            self.operations_before_crash -= 1
            if self.operations_before_crash < 0:
                self.operations_before_crash = None
                raise SimulatedCrash

    def _tear_content(self, old_content, new_content):
        if self.random.random() < 0.4:
            return old_content
        size = self.random.randint(*sorted([len(old_content), len(new_content)]))
        versions = [old_content.ljust(size, b"\0"), new_content + old_content[len(new_content) :]]
        sectors = [self.random.choice(versions)[start : start + 64] for start in range(0, size, 64)]
        return b"".join(sectors)[:size]
