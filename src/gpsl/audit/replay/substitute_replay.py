"""Repeats the keyed draws of a window's substitutes, so that the audit need not trust the leader's."""

import hashlib
import itertools
from collections.abc import Container
from typing import Any

import numpy as np
from numpy.typing import NDArray

SPLIT_MIX_INCREMENT = np.uint64(0x9E3779B97F4A7C15)


def replay_substitutes(
    epoch_key: str,
    rows: list[int],
    candidates: list[range],
    void_keys: Container[int],
    max_rounds: int | None,
    drawn_keys: Container[int] = (),
) -> list[tuple[int, int]]:
    """Return the first draw of each sample, as an index into `rows` and a sample key.

    Each row's last one is its substitute. The void `drawn_keys` of earlier windows are omitted.
    """
    starts = np.array(list(itertools.accumulate(map(len, candidates), initial=0)), np.uint64)
    first_keys = np.array([keys.start for keys in candidates], np.uint64)
    draws: dict[int, int] = {}

    def get_keys(indices: NDArray[Any]) -> memoryview:
        client_indices = np.searchsorted(starts, indices, side="right") - 1
        return memoryview(first_keys[client_indices] + (indices - starts[client_indices]))

    def draw_candidate(hole: int, key: int) -> bool:
        """Return whether the candidate fills the hole."""
        if key in drawn_keys or key in draws:
            return False
        draws[key] = hole
        return key not in void_keys

    holes, round_index, row_array = list(range(len(rows))), 0, np.array(rows, np.uint64)
    while holes and round_index != max_rounds:
        keys = get_keys(_compute_split_mix(f"{epoch_key}/{round_index}", row_array[holes]) % starts[-1])
        holes = [hole for hole, key in zip(holes, keys, strict=True) if not draw_candidate(hole, key)]
        round_index += 1
    if holes:
        indices = np.arange(starts[-1], dtype=np.uint64)
        ranking = np.argsort(_compute_split_mix(f"{epoch_key}/order/{rows[0]}", indices))
        order = itertools.filterfalse(drawn_keys.__contains__, get_keys(indices[ranking]))
        for hole in holes:
            while not draw_candidate(hole, next(order)):
                pass
    return [(hole, key) for key, hole in draws.items()]


def _compute_split_mix(key: str, indices: NDArray[Any]) -> NDArray[Any]:
    """A bijection of the uint64 `indices`, so an order by it has no ties."""
    state = int.from_bytes(hashlib.shake_128(f"gpsl/substitute/{key}".encode()).digest(8), "little")
    return mix_bits(np.uint64(state) + indices * SPLIT_MIX_INCREMENT)


def mix_bits(values: NDArray[Any]) -> NDArray[Any]:
    """Apply the output function of SplitMix64 to each uint64."""
    values = (values ^ values >> 30) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ values >> 27) * np.uint64(0x94D049BB133111EB)
    values ^= values >> 31
    return np.asarray(values)
