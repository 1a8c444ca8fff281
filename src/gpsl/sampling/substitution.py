"""Draws the substitutes that fill the holes of a window.

Unlike `gpsl.sampling.draws`, these draws are a keyed hash that does not depend on the NumPy version. So they
follow from the ledger without an entry of their own, and a leader cannot choose them.
"""

import hashlib

import numpy as np

from gpsl.sampling.draws import Array

MAX_ROUNDS = 64
"""A row fails this many rounds only if most candidates are excluded, so ranking them costs little more."""


def encode_sample_keys(clients: Array | int, positions: Array) -> Array:
    """Return one int64 for each pair of client and position, in the same order as the pairs."""
    keys: Array = np.asarray(clients, np.int64) << 32 | positions
    return keys


def decode_sample_keys(keys: Array) -> tuple[Array, Array]:
    return keys >> 32, keys & 0xFFFFFFFF


def find_keys(sorted_keys: Array, keys: Array) -> Array:
    """Return whether each of `keys` is in `sorted_keys`."""
    if len(sorted_keys) == 0:
        return np.zeros(len(keys), bool)
    is_found: Array = sorted_keys.take(np.searchsorted(sorted_keys, keys), mode="clip") == keys
    return is_found


def draw_substitutes(
    seed: int,
    epoch: int,
    rows: Array,
    first_positions: Array,
    counts: Array,
    excluded_keys: Array,
    max_rounds: int | None = MAX_ROUNDS,
) -> Array:
    """Return the keys of distinct uniform samples, one for each of the epoch's `rows`.

    The candidates are each client's `counts` positions from `first_positions` on. In each round, every row
    without a sample draws one, and keeps it unless it is in the sorted `excluded_keys` or another row has it.
    After `max_rounds`, the other rows take the first free candidates in a keyed order of all candidates.
    So excluding one more sample changes nothing unless a row has drawn it.
    """
    stops = np.cumsum(counts)
    keys = np.full(len(rows), -1)

    def get_candidates(indices: Array) -> Array:
        clients = np.searchsorted(stops, indices, side="right")
        return encode_sample_keys(clients, (first_positions + counts - stops)[clients] + indices)

    def find_free_candidates(candidates: Array) -> Array:
        return ~(find_keys(excluded_keys, candidates) | find_keys(np.sort(keys), candidates))

    round_index = 0
    while len(pending := np.flatnonzero(keys < 0)):
        if round_index == max_rounds:
            indices = np.flatnonzero(find_free_candidates(get_candidates(np.arange(stops[-1]))))
            order = np.argsort(_hash_indices(f"{seed}/{epoch}/order/{rows[0]}", indices))
            keys[pending] = get_candidates(indices[order[: len(pending)]])
            break
        indices = draw_candidates(f"{seed}/{epoch}/{round_index}", rows[pending], int(stops[-1]))
        candidates, first_rows = np.unique(get_candidates(indices), return_index=True)
        is_free = find_free_candidates(candidates)
        keys[pending[first_rows[is_free]]] = candidates[is_free]
        round_index += 1
    return keys


def draw_candidates(key: str, rows: Array, candidate_count: int) -> Array:
    return (_hash_indices(key, rows) % np.uint64(candidate_count)).astype(np.int64)


def _hash_indices(key: str, indices: Array) -> Array:
    """Return the outputs of SplitMix64 with these `indices`. Distinct indices have distinct outputs."""
    state = np.frombuffer(hashlib.shake_128(f"gpsl/substitute/{key}".encode()).digest(8), "<u8")
    values: Array = state + indices.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    for shift, multiplier in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1)):
        values = (values ^ values >> np.uint64(shift)) * np.uint64(multiplier)
    return values
