"""The messages between replicas. Safety holds if any of them is lost, duplicated, delayed or reordered.

`Append`, `LogReply`, `RepairReply` and `BlobChunk` use the data channel. All others use the control channel,
so they never queue behind large messages.
"""

from typing import Literal, NamedTuple

import msgspec

from gpsl.consensus.interface import Entry, TermId
from gpsl.consensus.metadata import Incarnation, LogSummary
from gpsl.consensus.replica_set import ReplicaSet
from gpsl.transport.framing import Message

LogPosition = tuple[int, int, int]
"""An entry's term, index and term nonce. Logs that share a position are equal up to it.

Tuple order is Raft's "more up-to-date" relation.
"""
INITIAL_POSITION = 0, 0, 0


class FencedMessage(Message, kw_only=True):
    """A message that counts only from the latest incarnation of its sender. See `recovery.fence`."""

    incarnations: dict[int, Incarnation] = msgspec.field(default_factory=dict)
    """By replica id, the latest that the sender knows."""


class IncarnationNotice(FencedMessage):
    """The answer to a message of an earlier incarnation."""


class TermMessage(FencedMessage):
    """A message with the sender's current term, which the receiver adopts if it is higher."""

    term: int


class VoteRequest(TermMessage):
    """A pre-vote asks whether the receiver would grant its vote in the term after `term`."""

    is_pre_vote: bool
    last_position: LogPosition


class VoteReply(TermMessage):
    is_pre_vote: bool
    is_granted: bool
    commit_position: LogPosition
    """The vote counts only for a candidate that has this entry."""


class Heartbeat(TermMessage):
    commit_index: int
    rejoin: tuple[int, LogPosition] | None
    """The receiver's recovery nonce, and a committed entry created after the leader saw it."""
    read_id: int = 0
    """Of the latest `ConfirmLeadership`. Replies echo it."""
    defers_campaign: bool = False
    """Another ready follower has a higher `ReportHealth.election_priority`."""
    has_other_holders: bool = False
    """A quorum without the receiver has the complete log through `rejoin`. See `recovery.backfill`."""


class Resignation(TermMessage):
    """The leader stepped down, so its followers need not wait for the election timeout."""

    successor_id: int | None = None
    """The replica that campaigns first."""


class Append(TermMessage):
    stream_id: int
    """Changes whenever the leader restarts replication to the receiver; replies echo it."""
    previous_position: LogPosition
    entries: list[Entry]
    commit_index: int
    summary: LogSummary | None = None
    """In place of `entries`: the committed log up to a far later index. See `recovery.backfill`."""
    relayed_blobs: tuple[bytes, ...] = ()
    """The entries' blobs that may still be on their way from other followers. See `blobs.relay`."""


class AppendReply(TermMessage):
    """The follower's state, sent on every change and in reply to every heartbeat."""

    stream_id: int
    durable_index: int
    recovery_nonce: int | None
    is_log_complete: bool
    is_disk_writable: bool
    is_application_ready: bool
    read_id: int
    commit_position: LogPosition = INITIAL_POSITION
    """A leader that lacks this entry ignores the reply. Its change alone causes no reply."""
    election_priority: int = 0


class AppendRejection(TermMessage):
    stream_id: int
    retry_index: int
    """The index to use in the next `previous_position`."""
    lacking_blobs: tuple[bytes, ...] = ()
    """The blobs without which the follower refused an uncommitted entry."""


class PayloadChecksums(NamedTuple):
    position: LogPosition
    entry_checksum: int
    log_checksum: int | None
    """Of all payloads through `position`, unless one of their records is damaged."""


class RecoveryRequest(TermMessage):
    nonce: int
    round_number: int
    stable_position: LogPosition
    payload_checksum: PayloadChecksums | None
    """See `content_check`."""


class RecoveryReply(TermMessage):
    request_nonce: int
    round_number: int
    nonce: int
    durable_position: LogPosition
    stable_position: LogPosition
    has_request_position: bool
    is_excluded: bool
    """A quorum has committed another history than the sender's."""
    payload_checksum: PayloadChecksums | None
    has_other_content: bool
    """See `content_check`."""
    is_incarnation_durable: bool
    """The sender has stored the incarnation of the request."""


class LogRequest(TermMessage):
    """Asks any replica for its entries after `previous_index`, for recovery or a backfill."""

    previous_index: int


class LogReply(TermMessage):
    previous_position: LogPosition
    entries: list[Entry]
    commit_index: int
    last_position: LogPosition


class RepairRequest(Message):
    """Asks for the entries of corrupt records. See `repair`."""

    first_index: int
    last_index: int
    later_terms: list[TermId]
    min_bytes: int
    """The reply exceeds a batch if its records would otherwise be smaller than this."""


class RepairReply(Message):
    request: RepairRequest
    outcome: Literal["matches", "missing", "differs", "obsolete", "unreadable"]
    """With "differs", the sender has an entry at `first_index`, but no proof that it is the requested one.

    With "obsolete", it leads a term that is not older than `later_terms`, and has no such entry.
    With "unreadable", a read has failed, so it may have the entries.
    """
    entries: list[Entry]
    commit_index: int
    replicas: ReplicaSet | None = None
    """The sender's last committed set, so that the receiver waits for no removed replica."""
    leader_term: int | None = None
    """The term that the sender leads."""


class BlobRequest(Message):
    digest: bytes


class BlobUnavailable(Message):
    """`commit_position` can prove to the receiver that the blob was released."""

    digest: bytes
    commit_position: LogPosition
    is_unreadable: bool
    """The sender may still have an intact copy."""


class BlobChunk(Message):
    digest: bytes
    entry_index: int | None
    """The receiver keeps the blob, even without a reference, until this index is committed. It is None for
    an early blob, whose entry does not exist yet."""
    total_bytes: int
    offset: int
    data: memoryview
    relay_ids: tuple[int, ...] = ()
    """The replicas to which the receiver sends the blob on."""


class ApplicationPayload(Message):
    payload: bytes


PeerMessage = (
    VoteRequest
    | VoteReply
    | Heartbeat
    | Resignation
    | Append
    | AppendReply
    | AppendRejection
    | IncarnationNotice
    | RecoveryRequest
    | RecoveryReply
    | LogRequest
    | LogReply
    | RepairRequest
    | RepairReply
    | BlobRequest
    | BlobUnavailable
    | BlobChunk
    | ApplicationPayload
)
