"""The commands that change the cluster's clients and their certificates."""

from datetime import datetime

import msgspec

from gpsl.ledger.commands.base import BaseCommand, RequestedCommand


class RegisterClients(RequestedCommand, frozen=True, tag="RegisterClients"):
    """Adds clients to the roster, or certificates to known clients."""

    certificates: list[tuple[str, int]]
    """Pairs of client name and certificate serial number."""
    revokes_others: bool = False
    lifts_drop: bool = True
    """Whether a client that an operator has dropped may return. False for a renewal."""
    expires_at: datetime | None = None
    """Of all these certificates. None before format 6."""


class RecordExpiry(BaseCommand, frozen=True, tag="RecordExpiry"):
    """Sets an expiry that the registration lacks, or that `gpsl reissue` has changed."""

    certificates: list[tuple[int, int]]
    """Pairs of client index and certificate serial number."""
    expires_at: datetime


class DeclaredPolicy(msgspec.Struct, frozen=True):
    """The parts of a `ClientPolicy` that the replicas must respect."""

    training_hours: str = ""
    time_zone: str = ""
    allows_row_storage: bool = True


class RecordPolicy(BaseCommand, frozen=True, tag="RecordPolicy"):
    """It holds for later runs too. If it forbids storage, every replica deletes the client's stored rows."""

    client: int
    policy: DeclaredPolicy


class Revocation(msgspec.Struct, frozen=True, array_like=True):
    """The effect of a ledger entry that has revoked certificates of one client.

    A readmission amends it with a copy that has the readmitted certificate as its `remaining_serials`.
    """

    entry_digest: bytes
    """Distinguishes two revocations of a certificate that was registered again in between."""
    serials: tuple[int, ...]
    remaining_serials: tuple[int, ...]


class RestoreRevocations(BaseCommand, frozen=True, tag="RestoreRevocations"):
    """Repeats the revocations of a history that was discarded, as by a restore of all replicas."""

    revocations: list[Revocation]
    revoked_clients: list[int]
    """The clients that lose their last certificate."""
    readmissions: tuple[tuple[int, int], ...] = ()
    """Pairs of a revoked client and a serial number with which that history had readmitted it."""
    opposed_serials: tuple[int, ...] = ()
    """The renewals that become or stay invalid, because another history has revoked their client."""


class RevokeCertificates(BaseCommand, frozen=True, tag="RevokeCertificates"):
    """The client has connected with a certificate that was registered after those with `serials`."""

    client: int
    serials: list[int]


class RevokeClient(RequestedCommand, frozen=True, tag="RevokeClient"):
    client: int
    is_always_listed: bool = False
    """Whether it leaves a `Revocation` for an already revoked client too. False before format 7."""
