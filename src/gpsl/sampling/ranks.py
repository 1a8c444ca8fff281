"""Converts positions to ranks, by which the row store addresses a client's rows.

A rank is an index in the client's permutation before its head is moved to the front. The head is drawn only
at the end of the previous epoch, so a rank names a sample earlier than a position does.
"""

from collections.abc import Sequence

import numpy as np

from gpsl.sampling.draws import Array

CHECKSUM_MODULUS = 2**64


def convert_positions_to_ranks(positions: Array, head_ranks: Sequence[int]) -> Array:
    """Return the ranks of one client's `positions`. `head_ranks` are those of its first positions."""
    head: Array = np.array(head_ranks, np.int64)
    ranks: Array = positions.astype(np.int64) - len(head)
    is_head = ranks < 0
    ranks += np.searchsorted(np.sort(head) - np.arange(len(head)), ranks, side="right")
    ranks[is_head] = head[positions[is_head]]
    return ranks


def compute_row_checksum(offsets: Array, clients: Array, indices: Array) -> int:
    """Return a checksum of which sample lies at each of the `offsets` in a window.

    `indices` refer to the clients' sample lists. The checksums of disjoint parts of a window add up, modulo
    `CHECKSUM_MODULUS`, because several gateways fill one window.
    """
    samples = clients.astype(np.uint64) << np.uint64(32) | indices.astype(np.uint64)
    return int(_mix_bits(_mix_bits(samples) + offsets.astype(np.uint64)).sum(dtype=np.uint64))


def _mix_bits(values: Array) -> Array:
    """Apply one step of SplitMix64 to each uint64."""
    values = values + np.uint64(0x9E3779B97F4A7C15)
    values = (values ^ values >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ values >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    mixed: Array = values ^ values >> np.uint64(31)
    return mixed
