"""Repeats the ranks and the checksum of stored rows, so that the audit need not trust the leader's code."""

import hashlib

import numpy as np

from gpsl.audit.replay.epoch_replay import Array
from gpsl.audit.replay.substitute_replay import SPLIT_MIX_INCREMENT, mix_bits
from gpsl.ledger.commands import Allocation


def replay_ranks(allocation: Allocation, seed: int, client: int, positions: Array) -> Array:
    """Return the ranks of `positions`. An order has the ranks of its head first, and then all others."""
    if not allocation.head_count:
        return positions.astype(np.int64)

    if not (head := list(allocation.head_indices)):
        keys = _compute_sort_keys("head", allocation, seed, client)
        last = min(allocation.head_count + len(allocation.excluded), len(keys)) - 1
        head = sorted(np.flatnonzero(keys <= np.partition(keys, last)[last]).tolist(), key=keys.item)
    head = [index for index in head if index not in allocation.excluded][: allocation.head_count]
    keys = _compute_sort_keys("order", allocation, seed, client)
    head_ranks = [np.count_nonzero(keys[:i] <= keys[i]) + np.count_nonzero(keys[i:] < keys[i]) for i in head]
    ranks = np.concatenate([np.array(head_ranks, np.int64), np.delete(np.arange(len(keys)), head_ranks)])
    return ranks[positions]


def replay_indices(allocation: Allocation, seed: int, client: int, positions: Array) -> Array:
    """Return the sample indices of `positions`."""
    order = np.argsort(_compute_sort_keys("order", allocation, seed, client), kind="stable")
    return order[replay_ranks(allocation, seed, client, positions)]


def _compute_sort_keys(kind: str, allocation: Allocation, seed: int, client: int) -> Array:
    key = f"gpsl/{kind}/{seed}/{allocation.epoch}/{client}"
    return np.frombuffer(hashlib.shake_128(key.encode()).digest(8 * allocation.sample_count), "<u8")


def replay_row_checksum(clients: Array, indices: Array, first_offset: int = 0) -> int:
    """Return the `CommitWindow.row_checksum` of a window with these samples."""
    values = mix_bits((clients.astype(np.uint64) << 32 | indices) + SPLIT_MIX_INCREMENT)
    offsets = np.arange(first_offset, first_offset + len(values), dtype=np.uint64)
    return int(mix_bits(values + offsets + SPLIT_MIX_INCREMENT).sum())
