"""The file operations that storage uses, behind an interface that a simulation can replace."""

import errno
import fcntl
import os
import stat
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple, Protocol

from gpsl.errors import GpslError

Buffer = bytes | memoryview

SYNC_THREAD_COUNT = 16
WRITEBACK_BYTES = 2**20
"""The disk starts on each part of this size while the next one is copied, instead of on all at the sync."""


class StorageError(GpslError):
    """Stored data is missing, corrupt, locked or of an unsupported version."""


class FileSystem(Protocol):
    """Files under one root directory. No change is durable before the corresponding `sync`."""

    sector_bytes: int

    def read(self, path: str, max_bytes: int | None = None) -> bytes: ...

    def read_sector(self, path: str, offset: int) -> bytes: ...

    def get_size(self, path: str) -> int: ...

    def list_directory(self, path: str) -> list[str]: ...

    def write(self, path: str, offset: int, chunks: Sequence[Buffer]) -> None:
        """Write `chunks` at `offset`. Create the file if it does not exist."""

    def write_durably(self, path: str, offset: int, chunks: Sequence[Buffer]) -> None:
        """Like `write`, but the written bytes are durable on return. A new file's name is not."""

    def truncate(self, path: str, size: int) -> None: ...

    def rename(self, source_path: str, target_path: str) -> None: ...

    def delete(self, path: str) -> None:
        """Delete the file if it exists."""

    def sync(self, path: str) -> None:
        """Make a file's content, or the names in a directory, durable."""

    def evict_pages(self, path: str) -> None:
        """Make the next read of a synced file come from the disk."""


class LocalFileSystem:
    sector_bytes = 4096

    def __init__(self, root: Path, file_mode: int = 0o666) -> None:
        self._prefix = f"{root}/"
        self._file_mode = file_mode

    def read(self, path: str, max_bytes: int | None = None) -> bytes:
        with open(self._prefix + path, "rb") as file:
            return file.read(max_bytes)

    def read_sector(self, path: str, offset: int) -> bytes:
        with open(self._prefix + path, "rb", buffering=self.sector_bytes) as file:
            file.seek(offset)
            return file.read(self.sector_bytes)

    def get_size(self, path: str) -> int:
        return os.path.getsize(self._prefix + path)

    def list_directory(self, path: str) -> list[str]:
        return os.listdir(self._prefix + path)

    def write(self, path: str, offset: int, chunks: Sequence[Buffer]) -> None:
        self._write_chunks(path, offset, chunks, 0)

    def write_durably(self, path: str, offset: int, chunks: Sequence[Buffer]) -> None:
        self._write_chunks(path, offset, [b"".join(chunks)], os.O_DSYNC)

    def truncate(self, path: str, size: int) -> None:
        os.truncate(self._prefix + path, size)

    def rename(self, source_path: str, target_path: str) -> None:
        os.replace(self._prefix + source_path, self._prefix + target_path)

    def delete(self, path: str) -> None:
        with suppress(FileNotFoundError):
            os.unlink(self._prefix + path)

    def sync(self, path: str) -> None:
        descriptor = os.open(self._prefix + path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)

    def evict_pages(self, path: str) -> None:
        with open(self._prefix + path, "rb", buffering=0) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def _write_chunks(self, path: str, offset: int, chunks: Sequence[Buffer], flags: int) -> None:
        descriptor = os.open(self._prefix + path, os.O_WRONLY | os.O_CREAT | flags, self._file_mode)
        dirty_offset = offset
        try:
            for chunk in chunks:
                remainder = memoryview(chunk).cast("B")
                while remainder:
                    written_bytes = os.pwrite(descriptor, remainder[:WRITEBACK_BYTES], offset)
                    offset += written_bytes
                    remainder = remainder[written_bytes:]
                    if (dirty_bytes := offset - dirty_offset) >= WRITEBACK_BYTES:
                        # Linux starts to write dirty pages, without waiting, and keeps them cached.
                        os.posix_fadvise(descriptor, dirty_offset, dirty_bytes, os.POSIX_FADV_DONTNEED)
                        dirty_offset = offset
        finally:
            os.close(descriptor)


class FileContent(NamedTuple):
    data: bytes
    """Has zeros in each unreadable sector."""
    unreadable_ranges: Sequence[range] = ()
    """The byte ranges whose content is unknown: a later read may return intact data."""
    read_error: str = ""


def read_if_present(file_system: FileSystem, path: str, max_bytes: int | None = None) -> bytes | None:
    """Return None only if the directory confirms the absence: an unmounted disk also reports ENOENT."""
    try:
        return file_system.read(path, max_bytes)
    except FileNotFoundError:
        directory, _, name = path.rpartition("/")
        if name not in file_system.list_directory(directory):
            return None
    return file_system.read(path, max_bytes)


def read_around_bad_sectors(file_system: FileSystem, path: str) -> FileContent:
    """Return the readable part of a file. An absent file is empty."""
    try:
        return FileContent(read_if_present(file_system, path) or b"")
    except OSError as error:
        if error.errno not in (errno.EIO, errno.EBADMSG, errno.ENODATA, errno.EUCLEAN):
            raise
    data, unreadable_ranges, read_error = bytearray(file_system.get_size(path)), [], ""
    for offset in range(0, len(data), file_system.sector_bytes):
        try:
            sector = file_system.read_sector(path, offset)
            data[offset : offset + len(sector)] = sector
        except OSError as error:
            unreadable_ranges.append(range(offset, min(offset + file_system.sector_bytes, len(data))))
            read_error = str(error.strerror)
    return FileContent(bytes(data), unreadable_ranges, read_error)


def replace_file(file_system: FileSystem, path: str, *chunks: Buffer) -> None:
    """Durably replace a file. A crash leaves the old or the new content."""
    directory, separator, name = path.rpartition("/")
    temporary_path = f"{directory}{separator}.{name}.tmp"
    file_system.delete(temporary_path)
    file_system.write(temporary_path, 0, chunks)
    file_system.sync(temporary_path)
    file_system.rename(temporary_path, path)
    file_system.sync(directory)


def write_file_atomically(path: Path, *chunks: Buffer) -> None:
    """Durably replace `path`, without adding a permission. Concurrent writers are not supported."""
    file_system = LocalFileSystem(path.parent, _choose_replacement_mode(path))
    try:
        replace_file(file_system, path.name, *chunks)
    except BaseException:
        with suppress(OSError):
            file_system.delete(f".{path.name}.tmp")
        raise


def _choose_replacement_mode(path: Path) -> int:
    if not path.exists():
        return 0o666
    previous, directory = path.stat(), path.parent.stat()
    if previous.st_gid == (directory.st_gid if directory.st_mode & stat.S_ISGID else os.getegid()):
        return previous.st_mode & 0o666
    common_bits = previous.st_mode >> 3 & previous.st_mode & 0o006  # Users move between group and others.
    return previous.st_mode & 0o600 | common_bits << 3 | common_bits


def create_directory(path: Path, mode: int = 0o777) -> None:
    """Create `path` and its missing parents durably."""
    if not path.is_dir():
        create_directory(path.parent)
        path.mkdir(mode, exist_ok=True)
        LocalFileSystem(path.parent).sync("")


def sync_tree(directory: Path) -> None:
    """Make every file and name under `directory` durable."""
    paths = ["", *(str(path.relative_to(directory)) for path in directory.rglob("*"))]
    file_system = LocalFileSystem(directory)

    def sync_paths(first_index: int) -> None:
        for path in paths[first_index::SYNC_THREAD_COUNT]:
            file_system.sync(path)

    with ThreadPoolExecutor(SYNC_THREAD_COUNT) as threads:  # Concurrent calls share journal commits.
        list(threads.map(sync_paths, range(min(SYNC_THREAD_COUNT, len(paths)))))


@contextmanager
def lock_directory(directory: Path) -> Iterator[int]:
    """Hold an exclusive lock on `directory`, and yield its descriptor. It ends when the process dies."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise StorageError(f"directory {directory} is in use by another process") from None
        yield descriptor
    finally:
        os.close(descriptor)
