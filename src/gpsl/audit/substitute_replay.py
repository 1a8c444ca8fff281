"""Repeats the keyed draws of a window's substitutes, so that the audit need not trust the leader's."""

import bisect
import hashlib
import itertools
from collections.abc import Container

_MASK = 2**64 - 1


def replay_substitutes(
    epoch_key: str,
    rows: list[int],
    candidates: list[range],
    void_keys: Container[int],
    max_rounds: int | None,
) -> list[tuple[int, int]]:
    """Return the first draw of each sample, as an index into `rows` and a sample key.

    Each row's last one is its substitute.
    """
    starts = list(itertools.accumulate(map(len, candidates), initial=0))
    draws: dict[int, int] = {}

    def draw_candidate(hole: int, index: int) -> bool:
        """Return whether the candidate fills the hole."""
        client_index = bisect.bisect_right(starts, index) - 1
        key = candidates[client_index][index - starts[client_index]]
        if key in draws:
            return False
        draws[key] = hole
        return key not in void_keys

    holes, round_index = list(range(len(rows))), 0
    while holes and round_index != max_rounds:
        state = _compute_state(f"{epoch_key}/{round_index}")
        holes = [h for h in holes if not draw_candidate(h, _compute_split_mix(state, rows[h]) % starts[-1])]
        round_index += 1
    if holes:
        state = _compute_state(f"{epoch_key}/order/{rows[0]}")
        order = iter(sorted(range(starts[-1]), key=lambda index: _compute_split_mix(state, index)))
        for hole in holes:
            while not draw_candidate(hole, next(order)):
                pass
    return [(hole, key) for key, hole in draws.items()]


def _compute_state(key: str) -> int:
    return int.from_bytes(hashlib.shake_128(f"gpsl/substitute/{key}".encode()).digest(8), "little")


def _compute_split_mix(state: int, index: int) -> int:
    value = (state + index * 0x9E3779B97F4A7C15) & _MASK
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & _MASK
    value = (value ^ value >> 27) * 0x94D049BB133111EB & _MASK
    return value ^ value >> 31
