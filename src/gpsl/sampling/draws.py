"""The random draws of an epoch. A slot is a client index; a uniformly random slot sequence is an epoch.

The results depend on the NumPy version, so a coordinator logs them and never replays them.
`gpsl.audit.replay.epoch_replay` repeats the draw of a block, so a change must keep stored runs auditable.
"""

from collections import Counter
from collections.abc import Container
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]

SLOT_DTYPE = np.dtype("<u2")
BLOCK_SLOTS = 2**16
MAX_CLIENTS = 2**16 - 1
MAX_POOL_SAMPLES = 10**9 - 1
"""The limit of `numpy.random.Generator.multivariate_hypergeometric`."""

_BLOCK_STREAM, _HEAD_STREAM, _RETURN_STREAM, _ADMISSION_STREAM = range(4)


def draw_block(undrawn_counts: Array, seed: int, epoch: int, block: int) -> Array:
    """Return the next `BLOCK_SLOTS` slots, or all that remain."""
    slot_count = min(BLOCK_SLOTS, int(undrawn_counts.sum()))
    return _draw_slots(undrawn_counts, slot_count, _build_generator(seed, _BLOCK_STREAM, epoch, block))


def draw_head_slots(
    eligible_counts: Array,
    slot_count: int,
    seed: int,
    epoch: int,
    unreadable: Container[tuple[int, int]] = (),
) -> Array:
    """Return the first `slot_count` slots of `epoch`, which complete the last step of the epoch before.

    A client's slot of rank k is skipped if `unreadable` has the pair (client, k). The slot sequence does not
    depend on `unreadable`, so a readable head does not depend on which other pairs have been found.
    """
    generator = _build_generator(seed, _HEAD_STREAM, epoch)
    slots = _draw_slots(eligible_counts, slot_count, generator).tolist()
    undrawn_counts = eligible_counts - np.bincount(np.array(slots, np.int64), minlength=len(eligible_counts))
    head, ranks = [], Counter[int]()
    for client in slots:  # The loop appends a replacement for each skipped slot.
        if (client, ranks[client]) in unreadable:
            slots += _draw_slots(undrawn_counts, 1, generator).tolist()
            undrawn_counts[slots[-1]] -= 1
        else:
            head.append(client)
        ranks[client] += 1
    return np.array(head, SLOT_DTYPE)


def draw_return_offsets(sequence_length: int, slot_count: int, seed: int, step: int, client: int) -> Array:
    """Return the sorted offsets that `slot_count` slots take when interleaved uniformly into a sequence."""
    generator = _build_generator(seed, _RETURN_STREAM, step, client)
    return np.sort(generator.choice(sequence_length + slot_count, slot_count, replace=False))


def draw_admission_offsets(
    passed_count: int, sequence_length: int, slot_count: int, seed: int, epoch: int, client: int
) -> Array:
    """Interleave `slot_count` slots uniformly into an epoch, and return the offsets of those still ahead."""
    generator = _build_generator(seed, _ADMISSION_STREAM, epoch, client)
    offsets = np.sort(
        generator.choice(passed_count + sequence_length + slot_count, slot_count, replace=False)
    )
    missed_count = np.count_nonzero(offsets - np.arange(slot_count) < passed_count)
    return np.subtract(offsets[missed_count:], passed_count + missed_count)


def _build_generator(seed: int, *keys: int) -> np.random.Generator:
    return np.random.default_rng(np.random.SeedSequence(seed, spawn_key=keys))


def _draw_slots(counts: Array, slot_count: int, generator: np.random.Generator) -> Array:
    clients = np.flatnonzero(counts)
    quotas = generator.multivariate_hypergeometric(counts[clients], slot_count)
    return generator.permutation(np.repeat(clients.astype(SLOT_DTYPE), quotas))
