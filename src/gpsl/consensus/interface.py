"""The messages between the consensus process and the application that it replicates for."""

from typing import Literal

import msgspec

from gpsl.consensus.replica_set import ReplicaSet
from gpsl.transport.framing import Message
from gpsl.transport.shared_buffer import Content

MAX_PAYLOAD_BYTES = 128 * 2**20

TermId = tuple[int, int]
"""A term and its `Entry.term_nonce`."""


class Entry(msgspec.Struct, array_like=True, frozen=True):
    """One log entry. Indices start at 1. An empty payload is the consensus layer's own entry.

    Blobs are named by SHA-256 and reference-counted: each occurrence in `added_blobs` adds one reference,
    and each occurrence in `released_blobs` removes one when the entry commits.
    """

    term: int
    index: int
    payload: bytes
    added_blobs: tuple[bytes, ...] = ()
    released_blobs: tuple[bytes, ...] = ()
    replicas: ReplicaSet | None = None
    """One step of a change of the replicas."""
    term_nonce: int = 0
    """A random number of the term's leader; 0 up to release 0.3.0. Terms alone repeat after an override of
    recovery or a restore of all replicas, and in other clusters."""

    @property
    def term_id(self) -> TermId:
        return self.term, self.term_nonce


class Subscribe(Message):
    """The application's first message: deliver the committed entries after `applied_index`."""

    applied_index: int
    applied_term: TermId | None = None
    """The term of the entry at `applied_index`, whose commit the consensus directory may not have
    recorded."""


class Propose(Message):
    """Append an entry. Ignored unless this replica leads `term`; accepted proposals keep their order."""

    term: int
    payload: bytes
    added_blobs: list[tuple[bytes, Content]]
    """Pairs of digest and content. The content must never change: the leader does not hash a large blob.

    A blob that the log references before this entry is not written or sent again. Its content may be None.
    """
    released_blobs: list[bytes]


class ReplicateBlobs(Message):
    """Start to replicate blobs whose `Propose` then has less to wait for, but must still have their content.

    It may be ignored. Blobs that no entry adds are deleted after `Limits.early_blob_lifetime`.
    """

    term: int
    blobs: list[tuple[bytes, Content]]


class ReportHealth(Message):
    """Sent at least every second, and answered with `HealthAcknowledgement`."""

    is_ready: bool
    """A replica whose application could not serve at once campaigns later, so that a ready one wins."""
    problem: str = ""
    """Why the application cannot work. The leader then transfers its leadership to a ready replica."""
    applied_index: int | None = None
    """Set if later entries can change the readiness. An added replica must then catch up to be ready."""
    released_version: int | None = None
    """Set if the replicas hold data outside the log. A leader then ends the phase "leaving" only of the
    `ReplicaSet` with this version."""
    election_priority: int = 0
    """Of the ready followers, those with the highest value campaign first."""


class TransferLeadership(Message):
    """Ignored unless this replica leads `term`."""

    term: int
    successor_id: int
    reason: str


class ProposeReplicas(Message):
    """The result of `plan_change`. Ignored unless this replica leads and its log has no later set."""

    replicas: ReplicaSet


class ConfirmLeadership(Message):
    """Raft's ReadIndex. Answered with `LeadershipConfirmed`, unless this replica stops leading first."""

    read_id: int
    """Positive and increasing."""


class SendToPeer(Message):
    """Deliver a small payload to another replica's application as `FromPeer`. It may be lost or repeated."""

    peer_id: int
    payload: bytes


class OverrideRecovery(Message):
    """The operator's order to finish recovery without the unreachable replicas."""


class VerifyEntry(Message):
    """The application could not read this committed entry: read it, and repair it if it is corrupt."""

    index: int


class VerifyBlob(Message):
    """Like `VerifyEntry`, for a blob."""

    digest: bytes


class Committed(Message):
    """The next committed entries, in order and without gaps."""

    entries: list[Entry]


class ConsensusStatus(Message):
    """Sent on every change.

    The role is "leader" only after `Committed` has delivered an entry of `term`, so the application then
    has the whole committed state, and every blob with a reference is on this replica's disk.
    """

    role: Literal["recovering", "follower", "candidate", "leader"]
    term: int
    leader_id: int | None
    problem: str = ""
    """Why this replica cannot participate, and what the operator can do; empty if it can."""
    has_diverged: bool = False
    """The delivered entries belong to another history than the cluster's."""
    is_replaying: bool = False
    """More than `Limits.max_unapplied_entries` committed entries have yet to be delivered."""
    gap_commit_index: int = 0
    """While the log has a gap, the highest commit index that this replica has recorded."""
    unreachable_ids: tuple[int, ...] = ()
    """The peers that the recovery waits for, and that an override would ignore."""

    @property
    def is_current(self) -> bool:
        """Whether the delivered entries are all committed ones, except for the most recent."""
        return self.role != "recovering" and not self.is_replaying


class ReplicasChanged(Message):
    """The last committed set. Sent after `Subscribe`, unless its version is 0, and on every change."""

    replicas: ReplicaSet


class HealthAcknowledgement(Message):
    pass


class LeadershipConfirmed(Message):
    """Every entry that any replica had committed before this `ConfirmLeadership` has been delivered."""

    read_id: int


class FromPeer(Message):
    peer_id: int
    payload: bytes


ApplicationMessage = (
    Subscribe
    | Propose
    | ReplicateBlobs
    | ReportHealth
    | TransferLeadership
    | ProposeReplicas
    | ConfirmLeadership
    | SendToPeer
    | OverrideRecovery
    | VerifyEntry
    | VerifyBlob
)
ConsensusOutput = (
    Committed | ConsensusStatus | ReplicasChanged | HealthAcknowledgement | LeadershipConfirmed | FromPeer
)
