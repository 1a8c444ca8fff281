"""The garbage collector, and the options of glibc's allocator. See journal/decisions/data-plane.md."""

import atexit
import contextlib
import ctypes
import gc
from collections.abc import Iterator

_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_MMAP_MAX = -4
_M_ARENA_MAX = -8
MAX_RETAINED_BYTES = 2**31 - 1
MIN_MAPPED_BYTES = 32 * 2**20
MAX_MAPPING_COUNT = 2**14

_is_retaining = False


def retain_freed_memory() -> None:
    """Make glibc keep freed memory for reuse.

    Otherwise glibc maps each large tensor anew, and the kernel must allocate and zero its pages.
    """
    global _is_retaining
    _is_retaining = True
    _set_allocator_option(_M_MMAP_MAX, 0)
    _set_allocator_option(_M_TRIM_THRESHOLD, MAX_RETAINED_BYTES)


@contextlib.contextmanager
def map_large_allocations() -> Iterator[None]:
    """Suspend `retain_freed_memory` for the block's allocations of at least `MIN_MAPPED_BYTES`.

    An aligned allocation needs more than its size, so it does not fit in the gap that an equal one has left.
    Long-lived tensors would thus grow the heap to many times their size.
    """
    if not _is_retaining:
        yield
        return
    _set_allocator_option(_M_MMAP_THRESHOLD, MIN_MAPPED_BYTES)
    _set_allocator_option(_M_MMAP_MAX, MAX_MAPPING_COUNT)
    try:
        yield
    finally:
        _set_allocator_option(_M_MMAP_MAX, 0)


def release_freed_memory() -> None:
    """Return what `retain_freed_memory` has kept so far, and what only garbage cycles hold, to the kernel."""
    if _is_retaining:
        gc.collect()
        if trim_heap := getattr(ctypes.CDLL(None), "malloc_trim", None):
            trim_heap(0)


def share_heap_among_threads() -> None:
    """Make all threads allocate from one heap.

    Otherwise each thread keeps the memory of its largest allocation.
    """
    _set_allocator_option(_M_ARENA_MAX, 1)


def reuse_freed_buffers(max_retained_bytes: int) -> None:
    """Like `retain_freed_memory`, within a limit, and only for allocations below `MIN_MAPPED_BYTES`."""
    _set_allocator_option(_M_MMAP_THRESHOLD, MIN_MAPPED_BYTES)
    _set_allocator_option(_M_TRIM_THRESHOLD, max_retained_bytes)


def _set_allocator_option(option: int, value: int) -> None:
    if set_option := getattr(ctypes.CDLL(None), "mallopt", None):
        set_option(option, value)


@contextlib.contextmanager
def pause_garbage_collection() -> Iterator[None]:
    """The block imports PyTorch, whose objects each collection would traverse, also those at the exit."""
    atexit.register(gc.freeze)
    gc.disable()
    try:
        yield
    finally:
        gc.enable()
