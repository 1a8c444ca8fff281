"""Finds the validation samples that two evaluations have in common."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from gpsl.ledger.sample_results import KEY_BYTES, SampleResults
from gpsl.sampling.draws import Array


class Pairs(NamedTuple):
    """Each array has one entry for each common sample."""

    first_rows: Array
    second_rows: Array
    clients: Array
    first_groups: Array
    second_groups: Array


def pair_samples(first: Mapping[int, bytes], second: Mapping[int, bytes]) -> Pairs:
    """The arguments are `SampleResults.keys`. The n-th repetition of a key is paired with its n-th one.

    The parts of a dataset may share ids. So a key is omitted unless it is equally frequent on both sides.
    """
    first_starts, second_starts = map(list_first_rows, (first, second))
    parts = [np.zeros((5, 0), np.int64)]
    for client in sorted(first.keys() & second.keys()):
        keys = [np.frombuffer(side[client], "<u8") for side in (first, second)]
        first_ids, second_ids = map(_identify_samples, keys)
        _, first_rows, second_rows = np.intersect1d(first_ids, second_ids, True, return_indices=True)
        rows = first_rows + first_starts[client], second_rows + second_starts[client]
        groups = (np.stack([keys[0][first_rows], keys[1][second_rows]]) & 0xFF).astype(np.int64)
        parts.append(np.stack([*rows, np.full(len(first_rows), client), *groups]))
    return Pairs(*np.concatenate(parts, axis=1))


def find_equal_labels(first: SampleResults, second: SampleResults, pairs: Pairs) -> Array | None:
    """Return the mask of the `pairs` with equal labels, or None if labels are unknown or differ in size."""
    if (
        not (first.label_digests and second.label_digests)
        or first.label_value_count != second.label_value_count
    ):
        return None
    a, b = (np.frombuffer(side.label_digests, "<u8") for side in (first, second))
    mask: Array = a[pairs.first_rows] == b[pairs.second_rows]
    return mask


def list_first_rows(keys: Mapping[int, bytes]) -> dict[int, int]:
    starts = np.cumsum([0, *(len(value) // KEY_BYTES for value in keys.values())])
    return dict(zip(keys, starts.tolist(), strict=False))


def _identify_samples(keys: Array) -> Array:
    """Return a distinct value for each row. It omits the group, because only one Task may know patients."""
    hashes = keys >> np.uint64(8)
    order = np.argsort(hashes, kind="stable")
    starts, stops = (np.searchsorted(hashes[order], hashes[order], side) for side in ("left", "right"))
    repetitions = np.empty(len(keys), np.uint64)
    repetitions[order] = (stops - starts) << 32 | np.arange(len(keys)) - starts  # The count, and which one.
    identities: Array = hashes + repetitions * np.uint64(0x9E3779B97F4A7C15)
    return identities
