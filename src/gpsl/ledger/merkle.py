"""An append-only Merkle tree, as in Certificate Transparency (RFC 6962).

Any range of leaves is covered by at most 2 log2(n) perfect subtrees. Their hashes, in order, are the range's
*compact range*. Every proof consists of compact ranges: the verifier appends them, and the leaves that it
knows, to a `Frontier`, and compares the result.
"""

import functools
import hashlib
from collections.abc import Iterable, Iterator, Sequence

import msgspec

from gpsl.errors import GpslError


class ProofError(GpslError):
    """A compact range has the wrong number of hashes."""


class Frontier(msgspec.Struct, frozen=True, array_like=True):
    """The compact range of a tree's first `leaf_count` leaves. It suffices to append further ones."""

    leaf_count: int = 0
    hashes: tuple[bytes, ...] = ()

    def append_leaves(self, leaves: Iterable[bytes]) -> "Frontier":
        frontier = self
        for leaf in leaves:
            frontier = frontier.append_range(frontier.leaf_count + 1, [_hash_leaf(leaf)])
        return frontier

    def append_range(self, leaf_count: int, range_hashes: Sequence[bytes]) -> "Frontier":
        """Return the frontier of `leaf_count` leaves. `range_hashes` is the compact range of the new ones."""
        subtrees = list(_split_range(self.leaf_count, leaf_count))
        if leaf_count < self.leaf_count or len(subtrees) != len(range_hashes):
            raise ProofError(
                f"{len(range_hashes)} hashes cannot cover leaves {self.leaf_count} to {leaf_count}"
            )
        hashes = list(self.hashes)
        for (_, index), node_hash in zip(subtrees, range_hashes, strict=True):
            while index % 2:
                index, node_hash = index // 2, _hash_children(hashes.pop(), node_hash)
            hashes.append(node_hash)
        return Frontier(leaf_count, tuple(hashes))

    def compute_root(self) -> bytes:
        """Return the hash of the root node and `leaf_count`, which must be positive.

        Without the count, one proof would be valid for several sizes.
        """
        node_hash = functools.reduce(lambda right, left: _hash_children(left, right), reversed(self.hashes))
        return hashlib.sha256(node_hash + self.leaf_count.to_bytes(8, "little")).digest()


class MerkleTree:
    """The hash of every perfect subtree, by height and index."""

    def __init__(self) -> None:
        self._levels: list[list[bytes]] = [[]]

    @property
    def leaf_count(self) -> int:
        return len(self._levels[0])

    def append_leaf(self, leaf: bytes) -> None:
        node_hash = _hash_leaf(leaf)
        for level in self._levels:
            level.append(node_hash)
            if len(level) % 2:
                return
            node_hash = _hash_children(level[-2], node_hash)
        self._levels.append([node_hash])

    def has_leaf(self, index: int, leaf: bytes) -> bool:
        return self._levels[0][index] == _hash_leaf(leaf)

    def get_range(self, start: int, stop: int) -> list[bytes]:
        """Return the compact range of the leaves from `start` to before `stop`."""
        return [self._levels[height][index] for height, index in _split_range(start, stop)]

    def compute_root(self, leaf_count: int) -> bytes:
        """Return the root hash that the tree had with `leaf_count` leaves."""
        return Frontier(leaf_count, tuple(self.get_range(0, leaf_count))).compute_root()


def _split_range(start: int, stop: int) -> Iterator[tuple[int, int]]:
    """Yield the height and the index of each maximal perfect subtree of these leaves."""
    while start < stop:
        height = (stop - start).bit_length() - 1
        if start:
            height = min(height, (start & -start).bit_length() - 1)
        yield height, start >> height
        start += 1 << height


def _hash_leaf(leaf: bytes) -> bytes:
    return hashlib.sha256(b"\0" + leaf).digest()


def _hash_children(left: bytes, right: bytes) -> bytes:
    return hashlib.sha256(b"\1" + left + right).digest()
