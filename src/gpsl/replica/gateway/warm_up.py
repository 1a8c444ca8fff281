"""Exchanges padding once on each remote client's connection, so that BBR measures the link's rate.

BBR paces a message at the highest rate that it has seen. If all messages are small, that rate is about one
message for each round trip, and each takes half a round trip longer. See journal/decisions/slow-start.md.
"""

import random

from gpsl.protocol import client_messages as wire
from gpsl.replica.gateway.peer import Peer

PADDING_BYTES = 3 * 2**16
MAX_EXCHANGES = 4
"""Of one gateway at a time, which leaves most of the replica's link to training."""
_PADDING = wire.Padding(memoryview(random.Random(0).randbytes(PADDING_BYTES)))


class WarmUpQueue:
    def __init__(self) -> None:
        self._requesters: set[Peer] = set()
        self._waiting: dict[Peer, None] = {}
        """An ordered set."""
        self._is_overdue: dict[Peer, bool] = {}
        """For each running exchange, whether it has outlasted a heartbeat timer."""

    def handle_message(self, peer: Peer, message: wire.PaddingRequest | wire.Padding) -> None:
        if isinstance(message, wire.Padding):
            self._is_overdue.pop(peer, None)
        elif peer.flow and peer not in self._requesters:
            self._requesters.add(peer)
            self._waiting[peer] = None
        self._start_exchanges()

    def remove_peer(self, peer: Peer) -> None:
        self._requesters.discard(peer)
        self._waiting.pop(peer, None)
        self._is_overdue.pop(peer, None)
        self._start_exchanges()

    def handle_heartbeat_timer(self) -> None:
        """An exchange stops counting after a whole heartbeat interval."""
        self._is_overdue = {peer: True for peer, is_overdue in self._is_overdue.items() if not is_overdue}
        self._start_exchanges()

    def _start_exchanges(self) -> None:
        while self._waiting and len(self._is_overdue) < MAX_EXCHANGES:
            del self._waiting[peer := next(iter(self._waiting))]
            if not peer.is_silent:
                self._is_overdue[peer] = False
                peer.allow_reply(PADDING_BYTES)
                peer.channel.send(_PADDING)
