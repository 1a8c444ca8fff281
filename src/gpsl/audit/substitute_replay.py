"""Repeats the keyed draws of a window's substitutes, so that the audit need not trust the leader's."""

import bisect
import hashlib
import itertools
from collections.abc import Container, Iterator

_MASK = 2**64 - 1


def replay_substitutes(
    epoch_key: str, rows: list[int], candidates: list[range], void_keys: Container[int]
) -> list[tuple[int, int]]:
    """Return every draw as an index into `rows` and a sample key. Each row's last one is its substitute."""
    starts = list(itertools.accumulate(map(len, candidates), initial=0))
    substitutes: dict[int, int] = {}
    draws = []
    for state in _iterate_round_states(epoch_key):
        if not (holes := sorted(set(range(len(rows))).difference(substitutes.values()))):
            break
        for hole in holes:
            index = _compute_split_mix(state, rows[hole]) % starts[-1]
            client_index = bisect.bisect_right(starts, index) - 1
            key = candidates[client_index][index - starts[client_index]]
            draws.append((hole, key))
            if key not in void_keys:
                substitutes.setdefault(key, hole)
    return draws


def _iterate_round_states(epoch_key: str) -> Iterator[int]:
    for round_index in itertools.count():
        digest = hashlib.shake_128(f"gpsl/substitute/{epoch_key}/{round_index}".encode()).digest(8)
        yield int.from_bytes(digest, "little")


def _compute_split_mix(state: int, index: int) -> int:
    value = (state + index * 0x9E3779B97F4A7C15) & _MASK
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & _MASK
    value = (value ^ value >> 27) * 0x94D049BB133111EB & _MASK
    return value ^ value >> 31
