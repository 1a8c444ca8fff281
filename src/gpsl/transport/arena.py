"""Memory that the processes of one replica share, addressed by offset.

The arena is a sparse file without a name, so only the pages in use cost memory, and the kernel frees them
when the last process exits, however it does.
"""

import mmap
import os
import resource
import weakref
from typing import Protocol, Self

import numpy as np
import numpy.typing as npt

from gpsl.errors import GpslError
from gpsl.memory_files import create_memory_file

ARENA_BYTES = 2**44
MIN_MAPPING_BYTES = 2**37

Bytes = npt.NDArray[np.uint8]


class SharedMemory(Protocol):
    def view_bytes(self, offset: int, byte_count: int) -> Bytes:
        """Return a writable view. Only the owner of these bytes may use it."""


class Arena:
    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        self._mapping: Bytes = np.empty(0, np.uint8)

    @classmethod
    def create(cls) -> Self:
        descriptor = create_memory_file("gpsl-arena")
        os.ftruncate(descriptor, min(ARENA_BYTES, _get_resource_limit(resource.RLIMIT_FSIZE)))
        arena = cls(descriptor)
        weakref.finalize(arena, os.close, descriptor)
        return arena

    def view_bytes(self, offset: int, byte_count: int) -> Bytes:
        if (end := offset + byte_count) > len(self._mapping):
            mapping = self._map_prefix(end)
            mapping.madvise(mmap.MADV_DONTDUMP)  # A core dump would allocate every page.
            self._mapping = np.frombuffer(mapping, np.uint8)
        return self._mapping[offset:end]

    def free_pages(self, offset: int, byte_count: int) -> None:
        """Return the pages of an unused range to the kernel. `offset` is a multiple of the page size."""
        with mmap.mmap(self.descriptor, byte_count, offset=offset) as mapping:
            mapping.madvise(mmap.MADV_REMOVE)

    def _map_prefix(self, byte_count: int) -> mmap.mmap:
        """Map more than `byte_count` if addresses are plentiful: a new mapping faults on every page again."""
        if byte_count > (file_bytes := os.fstat(self.descriptor).st_size):
            raise _build_limit_error(byte_count, f"the file size limit is {file_bytes:,}", "-f")
        is_limited = _get_resource_limit(resource.RLIMIT_AS) < ARENA_BYTES
        mapped_bytes = byte_count * 5 // 4 if is_limited else max(2 * byte_count, MIN_MAPPING_BYTES)
        try:
            return mmap.mmap(self.descriptor, min(mapped_bytes, file_bytes))
        except OSError as error:
            raise _build_limit_error(byte_count, f"mmap failed: {error.strerror}", "-v") from error


def _get_resource_limit(kind: int) -> int:
    limit, _ = resource.getrlimit(kind)
    return ARENA_BYTES if limit == resource.RLIM_INFINITY else limit


def _build_limit_error(byte_count: int, cause: str, option: str) -> GpslError:
    return GpslError(
        f"the windows in flight need {byte_count:,} bytes of shared memory, but {cause}; raise "
        f"`ulimit {option}`, or lower training.max_in_flight_bytes"
    )
