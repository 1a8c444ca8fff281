"""The samples of one client that a boundary step may use, which are known before its slots are drawn.

A client's tail is the end of its permutation of one epoch, and its head is the start of its head order in the
next. So a short list of each determines its part of the step for any slots, and the client may be offline.
"""

import itertools
import math
from collections.abc import Collection

from gpsl.sampling.permutation import build_sample_order, find_sample_ranks, iterate_head_candidates

_MARGIN = 6


def count_boundary_candidates(sample_count: int, pool_size: int, batch_size: int) -> int:
    """Return a count that a client's slots in one step exceed with a probability below 1e-8."""
    mean = batch_size * sample_count / max(pool_size, 1)
    return min(math.ceil(mean + _MARGIN * math.sqrt(mean)), batch_size) + _MARGIN


def list_tail_candidates(sample_count: int, seed: int, epoch: int, client: int, count: int) -> list[int]:
    """Return the sample indices of the last `count` ranks of `epoch`, from the last rank backwards."""
    indices: list[int] = build_sample_order(sample_count, seed, epoch, client)[::-1][:count].tolist()
    return indices


def list_head_candidates(
    sample_count: int, seed: int, epoch: int, client: int, count: int, tail: Collection[int | None]
) -> tuple[tuple[int, int], ...]:
    """Return the index and the rank of each first head candidate, until `count` are outside `tail`."""
    indices: list[int] = []
    tail_indices, candidates = set(tail), iterate_head_candidates(sample_count, seed, epoch, client)
    for index in itertools.islice(candidates, count + len(tail)):
        if count > 0:
            indices.append(index)
            count -= index not in tail_indices
    if not indices:
        return ()
    return tuple(zip(indices, find_sample_ranks(sample_count, seed, epoch, client, indices), strict=True))
