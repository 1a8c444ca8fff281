"""Keeps the ledger's certificates current with what a replica learns from its bundle and its connections.

Rules:
- A client's use of a certificate revokes its earlier ones, and commits that certificate's exact expiry.
- A revocation that the bundle, a client or an operator has, but the ledger lacks, was lost in a restore or is
  not applied yet. This replica enforces it at once, and commits it if it leads.
"""

from collections.abc import Callable, Iterable
from datetime import datetime

from gpsl.ledger import commands
from gpsl.ledger.commands import Revocation
from gpsl.ledger.state import ClientEntry, ClusterState
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.replica.messages.gateway_messages import CertificateInUse


class CertificateTracker:
    def __init__(
        self,
        initial_expiry: datetime | None = None,
        revocations: Iterable[Revocation] = (),
        store_revocations: Callable[[tuple[Revocation, ...]], None] = lambda _: None,
    ) -> None:
        """`initial_expiry` is the initial roster's. `store_revocations` writes the next `revocations`."""
        self.initial_expiry = initial_expiry
        self.store_revocations = store_revocations
        self._reported = dict.fromkeys(revocations)
        self._certificates_in_use: dict[int, CertificateInUse] = {}

    def handle_certificate_use(self, use: CertificateInUse, proposer: Proposer | None) -> None:
        self._certificates_in_use[use.client] = use
        if proposer is None or use.serial not in (entry := proposer.proposed.clients[use.client]).serials:
            return
        if earlier_serials := entry.serials[: entry.serials.index(use.serial)]:
            proposer.propose(commands.RevokeCertificates(use.client, earlier_serials))
        if entry.expiries.get(use.serial) != use.expires_at:
            proposer.propose(commands.RecordExpiry([(use.client, use.serial)], use.expires_at))

    def handle_roster_change(self, state: ClusterState) -> None:
        """A revoked serial that is registered again must not count as the client's newest one."""
        self._certificates_in_use = {
            client: use
            for client, use in self._certificates_in_use.items()
            if use.serial in state.clients[client].serials
        }

    def begin_term(self, proposer: Proposer, initial_roster: list[tuple[str, int]]) -> list[int]:
        """Return the clients that a restored revocation has revoked."""
        clients = proposer.proposed.clients
        if not clients and initial_roster:
            proposer.propose(commands.RegisterClients(initial_roster, expires_at=self.initial_expiry))
        restoration = self.restore_revocations(proposer)
        undated = [
            (client, serial)
            for client, (entry, (_, serial)) in enumerate(zip(clients, initial_roster, strict=False))
            if serial in entry.serials and serial not in entry.expiries
        ]
        if undated and self.initial_expiry:  # Ledger formats 1 to 5 have no expiry.
            proposer.propose(commands.RecordExpiry(undated, self.initial_expiry))
        for use in list(self._certificates_in_use.values()):
            self.handle_certificate_use(use, proposer)
        return restoration.revoked_clients if restoration else []

    def add_revocations(self, revocations: Iterable[Revocation]) -> None:
        self._reported |= dict.fromkeys(revocations)

    def restore_revocations(self, proposer: Proposer) -> commands.RestoreRevocations | None:
        """Propose the reported revocations that the ledger lacks. Return that command, if any."""
        state = proposer.proposed
        if lost := state.find_unknown_revocations(self._reported):
            entries = zip(state.clients, state.preview_clients(lost), strict=True)
            clients = [client for client, (old, new) in enumerate(entries) if old.serials and not new.serials]
            readmissions = tuple(state.find_lost_readmissions(lost))
            opposed_serials = tuple(sorted(state.find_opposed_serials(lost)))
            restoration = commands.RestoreRevocations(lost, clients, readmissions, opposed_serials)
            proposer.propose(restoration)
            return restoration
        return None

    def get_clients(self, state: ClusterState) -> list[ClientEntry]:
        """Return the clients of `state` after the reported revocations."""
        return state.preview_clients(self._reported)
