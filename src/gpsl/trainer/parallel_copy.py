"""Copies and converts a large step's rows on several threads. See journal/data-plane.md.

Every row is converted alone, so the result depends neither on the slices nor on the threads.
"""

import functools
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import torch

from gpsl.processes import count_usable_cores

SLICE_BYTES = 12 * 2**20
MAX_THREADS = 6
CORES_PER_THREAD = 2


def copy_rows(
    destination: torch.Tensor,
    source: torch.Tensor,
    convert: Callable[[torch.Tensor], torch.Tensor] = lambda rows: rows,
) -> torch.Tensor:
    """Fill `destination` with `convert(source)`, and return it."""
    byte_count = max(source.nbytes, destination.nbytes)
    # With `training.trainer_threads`, PyTorch divides each operation itself.
    if byte_count < 2 * SLICE_BYTES or not source.is_cpu or torch.get_num_threads() > 1:
        return destination.copy_(convert(source))

    def copy_slice(destination_slice: torch.Tensor, source_slice: torch.Tensor) -> None:
        destination_slice.copy_(convert(source_slice))

    row_count = max(1, len(source) * SLICE_BYTES // byte_count)
    list(_get_thread_pool().map(copy_slice, destination.split(row_count), source.split(row_count)))
    return destination


@functools.cache
def _get_thread_pool() -> ThreadPoolExecutor:
    """Its threads inherit the first caller's floating-point mode."""
    return ThreadPoolExecutor(min(MAX_THREADS, max(1, count_usable_cores() // CORES_PER_THREAD)))
