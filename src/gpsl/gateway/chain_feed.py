"""The committed links of the leader's chain, which each session receives in order."""

from collections.abc import Callable

from gpsl.gateway.peer import Peer
from gpsl.ledger.chain import LINK_BYTES, ChainError, ChainStore, count_valid_links, read_link
from gpsl.protocol import client_messages as wire

MAX_LINKS_PER_UPDATE = 4096


class ChainFeed:
    def __init__(self, open_chain: Callable[[bytes], ChainStore]) -> None:
        self.link_count = 0
        self._open_chain = open_chain
        self._run_id = b""
        self._store: ChainStore

    def open_run(self, run_id: bytes) -> None:
        self._run_id, self._store = run_id, self._open_chain(run_id)

    def has_prefix(self, link_count: int, chain_hash: bytes) -> bool:
        """Return whether the first `link_count` links exist and end in `chain_hash`."""
        return link_count <= self.link_count and (
            link_count == 0 or read_link(self._store, link_count - 1).chain_hash == chain_hash
        )

    def verify_links(self, first_index: int) -> None:
        """Raise if this replica's chain is damaged, so that no client is blamed. A restart rebuilds it."""
        if first_index < self.link_count:
            previous_hash = (
                read_link(self._store, first_index - 1).chain_hash if first_index else self._run_id
            )
            links = self._store.read_links(first_index, self.link_count - first_index)
            if (index := first_index + count_valid_links(previous_hash, links)) < self.link_count:
                raise ChainError(f"the chain file of run {self._run_id.hex()} is corrupt at link {index}")

    def take_updates(self, peer: Peer) -> list[wire.ChainUpdate]:
        """Return the links that `peer` lacks, and count them as sent."""
        updates = []
        while peer.link_count < self.link_count:
            link_count = min(self.link_count - peer.link_count, MAX_LINKS_PER_UPDATE)
            links = self._store.read_links(peer.link_count, link_count)
            assert len(links) == link_count * LINK_BYTES, "links are stored before they are announced"
            updates.append(wire.ChainUpdate(peer.link_count, links))
            peer.link_count += link_count
        return updates
