"""Tells a corrupt sample from an outage: an error of the host, or a burst of unreadable samples."""

import bisect
import errno
import math
import os
from collections.abc import Callable, Iterator, Sequence

import numpy as np

from gpsl.errors import DataError

MIN_BURST_COUNT = 6
MIN_BURST_FRACTION = 0.1
"""A group of samples shows a burst if this many and this fraction of them are unreadable."""
RANDOM_PROBE_COUNT = 64
INITIAL_PROBE_COUNT = 24
"""If this many random samples are readable, the others are not tried."""
MAX_RANGE_SEARCHES = 16

_FILE_ERRNOS = (
    errno.ENOENT,
    errno.EACCES,
    errno.EISDIR,
    errno.ENOTDIR,
    errno.ELOOP,
    errno.ENAMETOOLONG,
    errno.EINVAL,
)
"""The error numbers that can concern one file. A missing mount raises them too, but for many."""


def find_host_error(error: BaseException) -> BaseException | None:
    """Return the error or cause which shows that the host failed, so that the sample may be intact."""
    for cause in iterate_causes(error):
        if (
            isinstance(cause, MemoryError | TimeoutError | ConnectionError | ChildProcessError | ImportError)
            or (
                isinstance(cause, OSError)
                and isinstance(cause.errno, int)
                and cause.errno not in _FILE_ERRNOS
            )
            # PyTorch's allocators raise a RuntimeError.
            or (isinstance(cause, RuntimeError) and _is_allocation_failure(str(cause)))
        ):
            return cause
    return None


def raise_if_host_error(error: BaseException) -> None:
    if cause := find_host_error(error):
        raise DataError(f"its host cannot load samples: {describe_kind(cause)}") from error


def iterate_causes(error: BaseException | None) -> Iterator[BaseException]:
    """Yield each exception once. Raising an error's cause again makes the two refer to each other."""
    visited_ids = set()
    while error is not None and id(error) not in visited_ids:
        visited_ids.add(id(error))
        yield error
        error = error.__cause__ or error.__context__


def describe_kind(error: BaseException) -> str:
    """Return the type of the error. An OSError's own `strerror` is any text, so it may name a file."""
    if isinstance(error, OSError) and isinstance(error.errno, int):
        return f"{type(error).__name__} ({os.strerror(error.errno)})"
    return type(error).__name__


def measure_burst(
    is_unreadable: Callable[[int], bool],
    sample_count: int,
    failed_indices: Sequence[int],
    requested_count: int,
    is_request_current: bool = False,
) -> int:
    """Return 0 if the failures of a request are isolated, or else a low estimate of the unreadable samples.

    Three groups can show a burst: the request, random samples, and a failed sample's neighbours in the
    sample list, which usually share its directory. A large request that has just been checked stands in for
    the random samples, because a client's order is uniform.
    """
    if sample_count <= RANDOM_PROBE_COUNT:
        failed_count = sum(map(is_unreadable, range(sample_count)))
        return failed_count if _is_burst(failed_count, sample_count) else 0
    if (
        is_request_current
        and requested_count >= RANDOM_PROBE_COUNT
        and not (
            _is_burst(len(failed_indices), requested_count)
            or find_unreadable_ranges(is_unreadable, sample_count, failed_indices)
        )
    ):
        return 0
    probes = draw_probes(sample_count, failed_indices[0])
    failed_count = sum(map(is_unreadable, probes[:INITIAL_PROBE_COUNT]))
    if failed_count:
        failed_count += sum(map(is_unreadable, probes[INITIAL_PROBE_COUNT:]))
    if not (
        _is_burst(len(failed_indices), requested_count)
        or _is_burst(failed_count, RANDOM_PROBE_COUNT)
        or find_unreadable_ranges(is_unreadable, sample_count, failed_indices)
    ):
        return 0
    low_fraction = (failed_count - 2 * math.sqrt(failed_count)) / RANDOM_PROBE_COUNT
    return max(MIN_BURST_COUNT, len(failed_indices), int(low_fraction * sample_count))


def draw_probes(sample_count: int, seed: int) -> list[int]:
    probe_count = min(RANDOM_PROBE_COUNT, sample_count)
    return list(map(int, np.random.default_rng(seed).choice(sample_count, probe_count, replace=False)))


def find_unreadable_ranges(
    is_unreadable: Callable[[int], bool], sample_count: int, failed_indices: Sequence[int]
) -> list[tuple[int, int]]:
    """Return the start and stop of each run of adjacent unreadable samples that is a burst."""
    ranges: list[tuple[int, int]] = []
    for index in failed_indices:
        if len(ranges) < MAX_RANGE_SEARCHES and not any(start <= index < stop for start, stop in ranges):
            before = _count_unreadable_prefix(is_unreadable, range(index - 1, -1, -1))
            after = _count_unreadable_prefix(is_unreadable, range(index + 1, sample_count))
            ranges.append((index - before, index + 1 + after))
    return [(start, stop) for start, stop in ranges if stop - start >= MIN_BURST_COUNT]


def _count_unreadable_prefix(is_unreadable: Callable[[int], bool], indices: range) -> int:
    """Search exponentially, because a directory may hold many thousands of samples."""
    low, high = 0, 0
    while high < len(indices) and is_unreadable(indices[high]):
        low, high = high + 1, high + 1 if high < MIN_BURST_COUNT else 2 * high
    return bisect.bisect_left(indices, True, low, min(high, len(indices)), key=lambda i: not is_unreadable(i))


def _is_burst(failed_count: int, tried_count: int) -> bool:
    return failed_count >= max(MIN_BURST_COUNT, MIN_BURST_FRACTION * tried_count)


def _is_allocation_failure(message: str) -> bool:
    return "can't allocate memory" in message or "out of memory" in message
