"""Memory that the processes of one replica share, addressed by offset.

The arena is a sparse file without a name, so only the pages in use cost memory, and the kernel frees them
when the last process exits, however it does.
"""

import mmap
import os
import weakref
from typing import Protocol, Self

import numpy as np
import numpy.typing as npt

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
        descriptor = os.memfd_create("gpsl-arena")
        os.ftruncate(descriptor, ARENA_BYTES)
        arena = cls(descriptor)
        weakref.finalize(arena, os.close, descriptor)
        return arena

    def view_bytes(self, offset: int, byte_count: int) -> Bytes:
        if (end := offset + byte_count) > len(self._mapping):
            mapping = mmap.mmap(self.descriptor, min(max(2 * end, MIN_MAPPING_BYTES), ARENA_BYTES))
            mapping.madvise(mmap.MADV_DONTDUMP)  # A core dump would allocate every page.
            self._mapping = np.frombuffer(mapping, np.uint8)
        return self._mapping[offset:end]

    def free_pages(self, offset: int, byte_count: int) -> None:
        """Return the pages of an unused range to the kernel. `offset` is a multiple of the page size."""
        with mmap.mmap(self.descriptor, byte_count, offset=offset) as mapping:
            mapping.madvise(mmap.MADV_REMOVE)
