"""A client's keyed order of its own samples. It does not depend on the NumPy version."""

import functools
import hashlib
from collections.abc import Collection, Iterator, Sequence

import numpy as np

from gpsl.sampling.draws import Array

INDEX_DTYPE = np.dtype("<u4")
MAX_COUNTED_RANKS = 32
"""For more indices, one sort is faster than one pass over all sort keys for each."""


def build_sample_order(
    sample_count: int,
    seed: int,
    epoch: int,
    client: int,
    head_count: int = 0,
    excluded: Sequence[int] = (),
    head_indices: Sequence[int] = (),
) -> Array:
    """Return the array that maps a position in `epoch` to a sample index.

    The first `head_count` samples are uniform outside `excluded`, because they share a step with those
    samples. All others follow in an independent uniform order. `head_indices` replaces the draw of the head.
    """
    order = _build_permutation(sample_count, f"gpsl/order/{seed}/{epoch}/{client}")
    if head_count == 0:
        return order
    head = _select_head(sample_count, seed, epoch, client, head_count, excluded, head_indices)
    return np.concatenate([head, order[~np.isin(order, head)]])


def _select_head(
    sample_count: int,
    seed: int,
    epoch: int,
    client: int,
    head_count: int,
    excluded: Sequence[int],
    head_indices: Sequence[int],
) -> Array:
    candidates = (
        np.array(head_indices, INDEX_DTYPE)
        if head_indices
        else _build_head_candidates(sample_count, seed, epoch, client)
    )
    candidates = candidates[: head_count + len(excluded)]
    head: Array = candidates[~np.isin(candidates, excluded)][:head_count]
    if len(head) < head_count:
        raise ValueError(f"head_count={head_count} exceeds the {len(head)} samples outside `excluded`")
    return head


@functools.lru_cache(maxsize=4096)
def compute_head_ranks(
    sample_count: int,
    seed: int,
    epoch: int,
    client: int,
    head_count: int,
    excluded: tuple[int, ...],
    head_indices: tuple[int, ...],
) -> tuple[int, ...]:
    """Return the position that each head sample of `build_sample_order` would have without a head."""
    head = _select_head(sample_count, seed, epoch, client, head_count, excluded, head_indices)
    return tuple(find_sample_ranks(sample_count, seed, epoch, client, head.tolist()))


def find_sample_ranks(
    sample_count: int, seed: int, epoch: int, client: int, indices: Sequence[int]
) -> list[int]:
    """Return the positions of the sample `indices` in the order without a head."""
    if len(indices) > MAX_COUNTED_RANKS:
        ranks = np.empty(sample_count, INDEX_DTYPE)
        ranks[build_sample_order(sample_count, seed, epoch, client)] = np.arange(sample_count)
        return list(map(int, ranks[list(indices)]))
    values = _draw_sort_keys(sample_count, f"gpsl/order/{seed}/{epoch}/{client}")
    return [
        int(
            np.count_nonzero(values[:index] <= values[index])
            + np.count_nonzero(values[index:] < values[index])
        )
        for index in indices
    ]


def find_head_ranks(
    sample_count: int, seed: int, epoch: int, client: int, tail: Collection[int], indices: Collection[int]
) -> tuple[int, ...]:
    """Return the ranks of the sample `indices` among the client's head candidates outside `tail`."""
    if not indices:
        return ()
    candidates = _build_head_candidates(sample_count, seed, epoch, client)
    candidates = candidates[~np.isin(candidates, list(tail))]
    return tuple(np.flatnonzero(np.isin(candidates, list(indices))).tolist())


def iterate_head_candidates(sample_count: int, seed: int, epoch: int, client: int) -> Iterator[int]:
    """Yield the sample indices in the order in which the head takes those that are not excluded."""
    yield from map(int, _build_head_candidates(sample_count, seed, epoch, client))


def _build_head_candidates(sample_count: int, seed: int, epoch: int, client: int) -> Array:
    return _build_permutation(sample_count, f"gpsl/head/{seed}/{epoch}/{client}")


def _build_permutation(length: int, key: str) -> Array:
    """Sort by 64-bit SHAKE-128 values. Unlike a Feistel network, this is uniform for tiny lengths too."""
    return _sort_indices(_draw_sort_keys(length, key))


def _sort_indices(keys: Array) -> Array:
    """Return the stable `argsort` of uint64 `keys`. Sorting each key's high bits with its index is faster."""
    index_mask = np.uint64(2 ** len(keys).bit_length() - 1)
    words = keys & ~index_mask
    words |= np.arange(len(keys), dtype=np.uint64)
    words.sort()
    order = (words & index_mask).astype(INDEX_DTYPE)
    if len(ties := np.flatnonzero((words[1:] ^ words[:-1]) <= index_mask)):
        ties = np.union1d(ties, ties + 1)
        order[ties] = order[ties][np.argsort(keys[order[ties]], kind="stable")]
    return order


def _draw_sort_keys(length: int, key: str) -> Array:
    return np.frombuffer(hashlib.shake_128(key.encode()).digest(8 * length), "<u8")
