"""Options of glibc's allocator. Other allocators keep their defaults. See journal/decisions/data-plane.md."""

import ctypes

_M_TRIM_THRESHOLD = -1
_M_MMAP_MAX = -4
_M_ARENA_MAX = -8
MAX_RETAINED_BYTES = 2**31 - 1


def retain_freed_memory() -> None:
    """Make glibc keep freed memory for reuse.

    Otherwise glibc maps each large tensor anew, and the kernel must allocate and zero its pages.
    """
    _set_allocator_option(_M_MMAP_MAX, 0)
    _set_allocator_option(_M_TRIM_THRESHOLD, MAX_RETAINED_BYTES)


def share_heap_among_threads() -> None:
    """Make all threads allocate from one heap.

    Otherwise each thread keeps the memory of its largest allocation.
    """
    _set_allocator_option(_M_ARENA_MAX, 1)


def _set_allocator_option(option: int, value: int) -> None:
    if set_option := getattr(ctypes.CDLL(None), "mallopt", None):
        set_option(option, value)
