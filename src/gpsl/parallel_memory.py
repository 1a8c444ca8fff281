"""Compares and copies memory on several cores. The C library's functions run without the GIL."""

import ctypes
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from typing import TypeVar

import numpy as np

from gpsl.processes import count_usable_cores

THREAD_COUNT = min(8, count_usable_cores())
"""More threads gain nothing, because these use the memory's bandwidth."""

T = TypeVar("T")
R = TypeVar("R")

_threads = ThreadPoolExecutor(THREAD_COUNT, "memory")
_memcmp = ctypes.CDLL(None).memcmp
_memcmp.argtypes = ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t


def map_in_parallel(function: Callable[[T], R], items: Sequence[T]) -> list[R]:
    """Return the results in order. No call is still running when this returns or raises."""
    results: dict[int, R] = {}
    remaining_items = enumerate(items)

    def process_items() -> None:
        for index, item in remaining_items:
            results[index] = function(item)

    jobs = [_threads.submit(process_items) for _ in range(min(THREAD_COUNT, len(items)) - 1)]
    try:
        process_items()
    finally:
        jobs = [job for job in jobs if not job.cancel()]  # The threads may be busy, or lost in a fork.
        wait(jobs)
    for job in jobs:
        job.result()
    return [results[index] for index in range(len(items))]


def have_equal_bytes(first: memoryview, second: memoryview) -> bool:
    """The comparison ends at the first difference."""
    if len(first) != len(second) or first[:16] != second[:16]:
        return False
    addresses = (np.frombuffer(content, np.uint8).ctypes.data for content in (first, second))
    return not _memcmp(*addresses, len(first))


def copy_bytes(destination: memoryview, source: bytes | memoryview) -> None:
    np.copyto(np.frombuffer(destination, np.uint8), np.frombuffer(source, np.uint8))
