"""Keeps the gateways of a deposed leader from announcing it, without I/O.

`Resignation` does not arrive while the coordinator or its consensus process is stopped, or the chain file
cannot be written. A client that has just started knows no later term, and would load an ended run.
So a gateway announces only while the coordinator keeps confirming the term.
"""

import math
from collections.abc import Callable

from gpsl.replica.gateway.peer import Peer

LEASE_DURATION_S = 3.0
"""Below the time after which a stopped coordinator loses the leadership."""


class AnnouncementLease:
    def __init__(self, get_time: Callable[[], float]) -> None:
        self._get_time = get_time
        self._expires_at = -math.inf
        self._waiting_peers: dict[Peer, None] = {}

    def postpone_announcement(self, peer: Peer) -> bool:
        """Return whether `peer` must wait for the next renewal."""
        if is_expired := self._get_time() >= self._expires_at:
            self._waiting_peers[peer] = None
        return is_expired

    def renew_lease(self) -> list[Peer]:
        """Return the peers whose announcement was postponed."""
        self._expires_at = self._get_time() + LEASE_DURATION_S
        peers, self._waiting_peers = list(self._waiting_peers), {}
        return peers

    def revoke_lease(self) -> None:
        self._expires_at = -math.inf

    def remove_peer(self, peer: Peer) -> None:
        self._waiting_peers.pop(peer, None)
