"""Reuses the memory of `SharedBuffer`s, since the kernel takes longer to supply a page than to fill it.

A buffer's descriptor holds a shared `flock`, which lasts while any process has a copy of that descriptor,
a mapping of it or a message with it. So the kernel tells when a file is unused, even after a crash.
"""

import fcntl
import mmap
from collections.abc import Sequence
from typing import NamedTuple

from gpsl.memory_files import create_memory_file
from gpsl.transport.shared_buffer import SharedBuffer, share_file

MAX_SPARE_FILES_PER_BUFFER = 2
"""A pool keeps at most this many unused files for each buffer of its last allocation."""


class PooledBuffer(NamedTuple):
    view: memoryview
    """The writable memory. It may be used only while `content` has a reference."""
    content: SharedBuffer


class _PooledFile:
    def __init__(self, max_bytes: int) -> None:
        self._file = open(create_memory_file("gpsl-blob"), "r+b", buffering=0)  # noqa: SIM115
        self.byte_count = self._file.truncate(max_bytes)
        self._mapping = mmap.mmap(self._file.fileno(), max_bytes)

    def __del__(self) -> None:
        self._file.close()

    def is_unused(self) -> bool:
        try:
            fcntl.flock(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        fcntl.flock(self._file, fcntl.LOCK_UN)
        return True

    def create_buffer(self, byte_count: int) -> PooledBuffer:
        self.byte_count = self._file.truncate(byte_count)
        content = share_file(self._file)
        fcntl.flock(content.descriptor, fcntl.LOCK_SH)
        return PooledBuffer(memoryview(self._mapping)[:byte_count], content)


class BufferPool:
    def __init__(self, max_buffer_bytes: int) -> None:
        self._max_buffer_bytes = max_buffer_bytes
        self._files: list[_PooledFile] = []

    def allocate_buffers(self, sizes: Sequence[int]) -> list[PooledBuffer]:
        """The buffers have arbitrary content."""
        unused_files, buffers = [file for file in self._files if file.is_unused()], []
        for byte_count in sizes:
            if unused_files:
                unused_files.remove(file := min(unused_files, key=lambda x: abs(x.byte_count - byte_count)))
            else:
                self._files.append(file := _PooledFile(self._max_buffer_bytes))
            buffers.append(file.create_buffer(byte_count))
        for file in unused_files[MAX_SPARE_FILES_PER_BUFFER * len(sizes) :]:
            self._files.remove(file)
        return buffers
