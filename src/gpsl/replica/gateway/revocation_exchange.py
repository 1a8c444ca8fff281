"""Copies the ledger's revocations to clients and operators, and takes back those that the ledger has lost.

Rules:
- A peer's `Hello` has its stored lists. Only those signed by a replica that is not removed count.
- A peer that lacks a revocation then gets all of them, and later each new one.
"""

from collections.abc import Callable

from gpsl.ledger.commands import Revocation
from gpsl.protocol import client_messages as wire
from gpsl.protocol.signed_revocations import RevocationSigner
from gpsl.replica.gateway.peer import Peer
from gpsl.replica.messages import gateway_messages as local

MAX_STORED_LISTS = 16
"""A peer with this many gets a complete list, which replaces the others."""


class RevocationExchange:
    def __init__(self, emit: Callable[[local.GatewayEvent], None], signer: RevocationSigner) -> None:
        self._emit = emit
        self._signer = signer

    def update_peer(self, peer: Peer, roster: local.Roster) -> None:
        """Call this before any other message of `peer` is handled, and again for each new `roster`."""
        if peer.reported_revocations is not None:
            self._handle_report(peer, roster)
        revocations = roster.revocations
        if peer.revocation_list_count is None or not revocations or revocations[-1] == peer.last_revocation:
            return
        if revocations[-2:-1] == (peer.last_revocation,) and peer.revocation_list_count < MAX_STORED_LISTS:
            revocations = revocations[-1:]
            peer.revocation_list_count += 1
        else:
            peer.revocation_list_count = 1
        peer.last_revocation = revocations[-1]
        peer.channel.send(wire.RevocationUpdate(self._signer.sign_revocations(revocations)))

    def _handle_report(self, peer: Peer, roster: local.Roster) -> None:
        signed_lists, peer.reported_revocations = peer.reported_revocations or [], None
        verified: dict[Revocation, None] = {}
        for signed in signed_lists:
            replica_id = self._signer.find_signing_replica(signed)
            if replica_id is not None and not (roster.replicas and roster.replicas.is_removed(replica_id)):
                verified |= dict.fromkeys(signed.revocations)
        committed = set(roster.revocations)
        if lost := [revocation for revocation in verified if revocation not in committed]:
            self._emit(local.RevocationsReported(lost))
        peer.revocation_list_count = len(signed_lists)
        if committed and committed <= verified.keys():
            peer.last_revocation = roster.revocations[-1]
