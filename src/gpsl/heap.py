"""Keeps a pass's tensors in memory that the previous pass has used. See journal/data-plane.md."""

import ctypes

_M_TRIM_THRESHOLD = -1
_M_MMAP_MAX = -4
MAX_RETAINED_BYTES = 2**31 - 1


def retain_freed_memory() -> None:
    """Otherwise glibc maps each large tensor anew, and the kernel must allocate and zero its pages."""
    if set_option := getattr(ctypes.CDLL(None), "mallopt", None):
        set_option(_M_MMAP_MAX, 0)
        set_option(_M_TRIM_THRESHOLD, MAX_RETAINED_BYTES)
