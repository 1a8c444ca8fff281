"""Independent random streams for the parts of a simulation, all derived from `training.seed`."""

from enum import IntEnum

import numpy as np


class Stream(IntEnum):
    """The purpose of a random stream. Changing a value changes every simulation's results."""

    HOLDINGS = 1
    LABEL_MIXES = 2
    SELECTOR = 3
    NETWORK = 4
    STALLS = 5
    SAMPLES = 6
    BASELINE = 7
    UNREADABLE = 8


def build_rng(seed: int, stream: Stream, *keys: int) -> np.random.Generator:
    """Return a generator that is a function of `seed`, `stream` and `keys` alone."""
    return np.random.default_rng(np.random.SeedSequence(seed, spawn_key=(stream.value, *keys)))
