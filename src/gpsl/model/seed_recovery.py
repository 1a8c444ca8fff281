"""Tells from the state of a `random.Random` whether the program or the operating system seeded it.

CPython passes a seed's 32-bit words to the Mersenne Twister's `init_by_array`, which repeats them to 624
words. Without a seed, it passes 624 random words. That function and each later twist are invertible, so the
words can be recovered, and only those of an explicit seed are periodic.
"""

import random

import numpy as np
from numpy.typing import NDArray

MAX_TWIST_COUNT = 2**14
"""Covers a generator that has drawn 10 million words since it was seeded."""

_WORD_COUNT, _MIDDLE_OFFSET = 624, 397
_UPPER_MASK, _LOWER_MASK, _TWIST_MATRIX = map(np.uint32, (0x80000000, 0x7FFFFFFF, 0x9908B0DF))
_INITIAL_SEED = 19650218
_COMPARED_WORD_COUNT = 4
_Words = NDArray[np.uint32]


def has_explicit_seed(generator: random.Random) -> bool:
    state = np.array(random.Random.getstate(generator)[1][:_WORD_COUNT], np.uint32)
    initial_state = np.random.RandomState(_INITIAL_SEED).get_state(legacy=False)["state"]["key"]
    for _ in range(MAX_TWIST_COUNT):
        words = _recover_seed_words(state, initial_state)
        if words[-_COMPARED_WORD_COUNT:].tobytes() in words[:-1].tobytes():
            return True
        if state[0] == _UPPER_MASK:  # Seeding sets this word, and the first draw replaces it.
            break
        state = _invert_twist(state)
    return False


def _recover_seed_words(state: _Words, initial_state: _Words) -> _Words:
    """Invert both passes of `init_by_array`, except for the words at which they wrap around."""
    indices = np.arange(_WORD_COUNT, dtype=np.uint32)
    first_pass: _Words = np.add(state, indices)[3:] ^ _mix_words(state[2:-1], 1566083941)
    words: _Words = np.subtract(first_pass[1:], initial_state[4:] ^ _mix_words(first_pass[:-1], 1664525))
    return words


def _mix_words(words: _Words, multiplier: int) -> _Words:
    return (words ^ (words >> 30)) * np.uint32(multiplier)


def _invert_twist(state: _Words) -> _Words:
    """Word i + 624 follows from word i + 397, the upper bit of word i, and the lower bits of word i + 1."""
    words = np.concatenate([np.zeros(_WORD_COUNT + 1, np.uint32), state])
    for stop in range(_WORD_COUNT + 1, 1, 1 - _MIDDLE_OFFSET):
        start = max(stop - _MIDDLE_OFFSET, 0)
        twisted = words[_WORD_COUNT:][start:stop] ^ words[_MIDDLE_OFFSET:][start:stop]
        lowest_bits = twisted >> 31
        joined = ((twisted ^ (lowest_bits * _TWIST_MATRIX)) << 1) | lowest_bits
        words[start + 1 : stop] = (joined[1:] & _UPPER_MASK) | (joined[:-1] & _LOWER_MASK)
    return words[1 : _WORD_COUNT + 1]
