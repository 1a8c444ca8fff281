"""The committed links of the leader's chain, which each session receives in order."""

import contextlib
from collections.abc import Callable, Iterator

from gpsl.ledger.chain import LINK_BYTES, ChainError, ChainStore, count_valid_links, decode_links
from gpsl.protocol import client_messages as wire
from gpsl.replica.gateway.peer import Peer

MAX_LINKS_PER_UPDATE = 4096


class ChainFeed:
    def __init__(self, open_chain: Callable[[bytes], ChainStore], on_damage: Callable[[str], None]) -> None:
        """After a call of `on_damage`, no link is read until the next `open_run`."""
        self.link_count = 0
        self.is_damaged = False
        self._open_chain = open_chain
        self._on_damage = on_damage
        self._run_id = b""
        self._store: ChainStore

    def open_run(self, run_id: bytes) -> None:
        self._run_id, self.is_damaged = run_id, False
        with self._report_damage():
            self._store = self._open_chain(run_id)

    def has_prefix(self, link_count: int, chain_hash: bytes) -> bool:
        """Return whether the first `link_count` links exist and end in `chain_hash`.

        It verifies the links from there on. If that sets `is_damaged`, the result says nothing of the client.
        """
        if link_count > self.link_count:
            return False
        with self._report_damage():
            first_index, previous_hash = max(link_count - 1, 0), self._run_id
            if first_index:
                previous_hash = next(decode_links(self._read_links(first_index - 1, 1))).chain_hash
            links = self._read_links(first_index, self.link_count - first_index)
            if (index := first_index + count_valid_links(previous_hash, links)) < self.link_count:
                raise ChainError(f"link {index} is corrupt")
            return link_count == 0 or next(decode_links(links)).chain_hash == chain_hash
        return False

    def take_updates(self, peer: Peer) -> list[wire.ChainUpdate]:
        """Return the links that `peer` lacks, and count them as sent."""
        updates = []
        while peer.link_count < self.link_count and not self.is_damaged:
            link_count = min(self.link_count - peer.link_count, MAX_LINKS_PER_UPDATE)
            with self._report_damage():
                updates.append(
                    wire.ChainUpdate(peer.link_count, self._read_links(peer.link_count, link_count))
                )
                peer.link_count += link_count
        return updates

    def _read_links(self, first_index: int, link_count: int) -> bytes:
        links = self._store.read_links(first_index, link_count)
        if len(links) < link_count * LINK_BYTES:
            raise ChainError(f"link {first_index + len(links) // LINK_BYTES} is missing")
        return links

    @contextlib.contextmanager
    def _report_damage(self) -> Iterator[None]:
        try:
            yield
        except (OSError, ChainError) as error:
            self.is_damaged = True
            self._on_damage(f"the chain file of run {self._run_id.hex()} is damaged: {error}")
