"""Files in memory that have no name (Linux), and large buffers."""

import _thread
import contextlib
import ctypes
import mmap
import os
import sys

_MFD_CLOEXEC = 1


def create_memory_file(name: str) -> int:
    """Return a descriptor. A Python built against an old glibc, as conda-forge's, lacks `os.memfd_create`."""
    descriptor: int = ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), _MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), f"memfd_create: {os.strerror(ctypes.get_errno())}")
    return descriptor


class LargeBuffer(mmap.mmap):
    """A mapping that another thread frees, without the GIL."""

    def __del__(self) -> None:
        """Freeing a gigabyte takes 0.1 s, which would delay an event loop's heartbeats."""
        if not sys.is_finalizing():
            with contextlib.suppress(RuntimeError):  # The exit has begun.
                # `threading` takes locks, which a finalizer must not.
                _thread.start_new_thread(self._release_memory, ())

    def _release_memory(self) -> None:
        with contextlib.suppress(BufferError):  # A view in the same garbage cycle unmaps it instead.
            self.close()


def allocate_buffer(byte_count: int) -> LargeBuffer:
    """Unlike a bytearray, an anonymous mapping is not zeroed in advance."""
    buffer = LargeBuffer(-1, byte_count, mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):  # The kernel may lack transparent huge pages.
        buffer.madvise(mmap.MADV_HUGEPAGE)
    return buffer
