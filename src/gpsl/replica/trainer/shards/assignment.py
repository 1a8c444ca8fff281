"""Divides a batch's shards among the workers by their measured speeds. The result changes no bit."""

import itertools
import statistics
from collections.abc import Sequence

DECAY = 0.8
IDLE_FACTOR = 0.98
"""A worker without a shard is assumed to get this much faster with each pass, until it is measured again."""


def assign_shards(shard_count: int, shard_times_s: Sequence[float | None]) -> list[range]:
    """Return consecutive ranges that minimize the longest time. An unmeasured worker has the median speed."""
    default_s = statistics.median([time_s for time_s in shard_times_s if time_s] or [1.0])
    times_s, counts = [time_s or default_s for time_s in shard_times_s], [0] * len(shard_times_s)
    for _ in range(shard_count):
        counts[min(range(len(counts)), key=lambda index: (counts[index] + 1) * times_s[index])] += 1
    return list(itertools.starmap(range, itertools.pairwise([0, *itertools.accumulate(counts)])))


def update_shard_time(previous_s: float | None, shard_count: int, busy_s: float) -> float | None:
    if shard_count == 0:
        return previous_s and previous_s * IDLE_FACTOR
    measured_s = busy_s / shard_count
    return DECAY * (previous_s or measured_s) + (1 - DECAY) * measured_s
