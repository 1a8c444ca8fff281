"""The committed links of the leader's chain, which each session receives in order or skips with a proof.

No call reads more than a few blocks. Links that a session has missed are verified before they are sent.
"""

import contextlib
from collections.abc import Callable, Iterator

from gpsl.ledger import chain
from gpsl.ledger.chain import HASH_BYTES, LINK_BYTES, ChainError, ChainStore
from gpsl.ledger.merkle import MerkleTree
from gpsl.protocol import client_messages as wire
from gpsl.protocol.chain_messages import ConsistencyProof, HistoryLinks, InclusionProof
from gpsl.replica.gateway.peer import Peer
from gpsl.transport.framing import Message

HISTORY_PAGE_BLOCKS = 2
MAX_PROVEN_VERSIONS = 16
"""A session gets no second inclusion proof for this many of its latest versions."""


class ChainFeed:
    def __init__(self, open_chain: Callable[[bytes], ChainStore], on_damage: Callable[[str], None]) -> None:
        """After a call of `on_damage`, no link is read until the next `open_run`."""
        self.link_count = 0
        self.is_damaged = False
        self._open_chain = open_chain
        self._on_damage = on_damage
        self._run_id = b""
        self._store: ChainStore
        self._tree = MerkleTree()
        self.first_retained_index = 0
        """A client with `link_count` links has those from this one on."""

    def open_run(self, run_id: bytes, leaves: bytes) -> None:
        """`leaves` are those of the replicated state. `set_link_count` must follow."""
        self._run_id, self.is_damaged, self._tree = run_id, False, MerkleTree()
        for offset in range(0, len(leaves), HASH_BYTES):
            self._tree.append_leaf(leaves[offset : offset + HASH_BYTES])
        with self._report_damage():
            self._store = self._open_chain(run_id)

    def set_link_count(self, link_count: int) -> None:
        self.link_count, self.first_retained_index = link_count, chain.get_first_retained_index(link_count)
        block_count = chain.count_blocks(link_count) if self._run_id else 0
        while (block := self._tree.leaf_count) < block_count and not self.is_damaged:
            with self._report_damage():
                stop = chain.get_block_start(block + 1)
                self._tree.append_leaf(self._read_verified_links(stop - 1, stop)[-HASH_BYTES:])

    def has_prefix(self, link_count: int, chain_hash: bytes) -> bool:
        """Return whether the first `link_count` links exist and end in `chain_hash`.

        It verifies the links that the session would get. If that sets `is_damaged`, the result is void.
        """
        if link_count > self.link_count:
            return False
        with self._report_damage():
            first_index = max(link_count - 1, 0)
            links = self._read_verified_links(first_index, stop := self._find_update_stop(first_index))
            if stop < self.link_count:
                self._read_verified_links(self.first_retained_index, self.link_count)
            return link_count == 0 or next(chain.decode_links(links)).chain_hash == chain_hash
        return False

    def take_updates(self, peer: Peer) -> list[Message]:
        """Return the messages that bring `peer` to `link_count`, and count them as sent."""
        updates: list[Message] = []
        try:
            while (first_index := peer.link_count) < self.link_count and not self.is_damaged:
                stop = self._find_update_stop(first_index)
                updates.append(wire.ChainUpdate(first_index, self._read_links(first_index, stop)))
                peer.link_count = stop
                if stop < self.link_count:
                    updates.append(self._prove_consistency(stop, self.first_retained_index))
                    peer.link_count = self.first_retained_index
        except (OSError, ChainError) as error:
            self._handle_damage(error)
        return updates

    def take_weights_proof(self, peer: Peer, version: int) -> list[Message]:
        """Like `take_updates`, but `peer` can then check the weights of `version` after any further links."""
        messages = self.take_updates(peer)
        if version in peer.proven_versions or self.is_damaged or not self.link_count:
            return messages
        peer.proven_versions = (version, *peer.proven_versions)[:MAX_PROVEN_VERSIONS]
        if version >= self.first_retained_index:
            return [*messages, InclusionProof(version, b"", [])]
        with self._report_damage():
            block, tree = chain.count_blocks(version), self._tree
            links = self._read_verified_links(version, chain.get_block_start(block + 1))
            earlier, later = tree.get_range(0, block), tree.get_range(block + 1, tree.leaf_count)
            messages.append(InclusionProof(version, links, later, self._read_previous_hash(version), earlier))
        return messages

    def read_history(self, peer: Peer, first_index: int) -> list[HistoryLinks]:
        """Return the page from `first_index` on, or nothing if the session's tree does not have that link."""
        block, block_count = chain.count_blocks(first_index), chain.count_blocks(peer.link_count)
        if block < block_count and not self.is_damaged:
            with self._report_damage():
                stop_block = min(block + HISTORY_PAGE_BLOCKS, block_count)
                links = self._read_verified_links(first_index, chain.get_block_start(stop_block))
                return [HistoryLinks(first_index, links, self._tree.get_range(stop_block, block_count))]
        return []

    def _find_update_stop(self, first_index: int) -> int:
        """Return `link_count`, or the end of the block of `first_index` if the session skips later blocks."""
        if first_index >= self.first_retained_index:
            return self.link_count
        stop = chain.get_block_start(chain.count_blocks(first_index) + 1)
        return stop if stop < self.first_retained_index else self.link_count

    def _prove_consistency(self, old_link_count: int, new_link_count: int) -> ConsistencyProof:
        block_count = chain.count_blocks(new_link_count)
        return ConsistencyProof(
            block_count,
            self._tree.get_range(chain.count_blocks(old_link_count), block_count - 1),
            self._read_verified_links(new_link_count - 1, new_link_count)[-HASH_BYTES:],
            self._tree.compute_root(block_count),
        )

    def _read_verified_links(self, start: int, stop: int) -> bytes:
        """Check the links' hashes, and the leaves among them against the tree."""
        links = self._read_links(start, stop)
        if (index := start + chain.count_valid_links(self._read_previous_hash(start), links)) < stop:
            raise ChainError(f"link {index} is corrupt")
        for block, leaf in enumerate(chain.extract_leaves(start, links), chain.count_blocks(start)):
            if block < self._tree.leaf_count and not self._tree.has_leaf(block, leaf):
                raise ChainError(f"block {block} differs from the replicated state")
        return links

    def _read_previous_hash(self, index: int) -> bytes:
        return self._read_links(index - 1, index)[-HASH_BYTES:] if index else self._run_id

    def _read_links(self, start: int, stop: int) -> bytes:
        links = self._store.read_links(start, stop - start)
        if len(links) < (stop - start) * LINK_BYTES:
            raise ChainError(f"link {start + len(links) // LINK_BYTES} is missing")
        return links

    @contextlib.contextmanager
    def _report_damage(self) -> Iterator[None]:
        try:
            yield
        except (OSError, ChainError) as error:
            self._handle_damage(error)

    def _handle_damage(self, error: Exception) -> None:
        self.is_damaged = True
        self._on_damage(f"the chain file of run {self._run_id.hex()} is damaged: {error}")
