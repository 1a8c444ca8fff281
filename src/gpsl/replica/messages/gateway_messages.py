"""The messages between the coordinator and its gateways."""

from datetime import datetime

import msgspec

from gpsl.consensus.replica_set import ReplicaSet
from gpsl.ledger.commands import (
    Allocation,
    ClientActivity,
    DeclaredPolicy,
    InvalidatedWindowRange,
    Revocation,
)
from gpsl.ledger.state import ClientEntry
from gpsl.protocol import client_messages as wire
from gpsl.protocol.chain_messages import ChainHead
from gpsl.protocol.fixed_point import GradientFormat
from gpsl.protocol.operator_messages import OperatorReply, OperatorRequest, StartRun
from gpsl.replica.messages.store_messages import StoreCommand, StoreEvent
from gpsl.replica.messages.window_buffer import WindowSpan
from gpsl.settings import ClusterSettings, RunSettings
from gpsl.transport.framing import Message
from gpsl.transport.key_agreement import MaskingKey
from gpsl.transport.shared_buffer import Blob


class Roster(Message):
    clients: list[ClientEntry]
    departure_timeout_s: float
    replicas: ReplicaSet | None = None
    """None until this replica has recovered. Its bundle or its disk may list a removed replica."""
    revocations: tuple[Revocation, ...] = ()
    """The latest committed ones, oldest first."""
    is_current: bool = True
    """False while the replica catches up. A later entry may then register an unknown certificate."""
    signed_at_ms: int = 0
    """As in `gpsl.protocol.client_messages.Admission`."""


class MembershipUpdate(msgspec.Struct, frozen=True):
    """The committed additions since the last update."""

    member_clients: list[int] = msgspec.field(default_factory=list)
    """See `Announcement.has_been_member`."""
    invalidated_ranges: dict[int, list[InvalidatedWindowRange]] = msgspec.field(default_factory=dict)
    """All ranges of each of these clients."""


class Leadership(Message):
    """This replica leads. It ends all earlier sessions, as `Resignation` does."""

    term: int
    run_id: bytes
    settings: RunSettings
    fingerprint: bytes
    link_count: int
    task_digest: str = ""
    previous_run_id: bytes = b""
    task_files: dict[str, bytes] = msgspec.field(default_factory=dict)
    chain_leaves: bytes = b""
    data_files: dict[str, bytes] = msgspec.field(default_factory=dict)
    membership: MembershipUpdate = msgspec.field(default_factory=MembershipUpdate)
    last_training_run_ids: dict[int, bytes] = msgspec.field(default_factory=dict)


class SettingsChanged(Message):
    cluster: ClusterSettings


class Resignation(Message):
    pass


class ChainExtended(Message):
    link_count: int
    is_final: bool
    """Whether every client gets the links now, instead of with its next request or heartbeat."""
    membership: MembershipUpdate = msgspec.field(default_factory=MembershipUpdate)


class SetAllocations(Message):
    """The allocations of all later forward requests."""

    allocations: list[Allocation | None]
    head_allocations: list[Allocation | None] | None


class BeginAttempt(SetAllocations):
    """Starts an attempt, and discards all outstanding requests."""


class Assignment(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One client's part of a window. `ForwardRequest` describes the fields."""

    client: int
    positions: memoryview
    offsets: memoryview
    substitute_count: int = 0
    moved_offsets: bytes = b""
    revision: int = 0
    first_row: int = 0


class ForwardBatch(Message):
    spec: wire.WindowSpec
    weights: memoryview | None
    """None if they are those of this gateway's previous batch."""
    assignments: list[Assignment]
    span: WindowSpan
    needs_rows: bool
    """If False, the rows are in use, and the request only prepares a new session for the backward phase."""
    is_paced: bool = False
    """Whether the window's transfers go through `gpsl.replica.gateway.pacing`."""
    substituted_row_offsets: bytes = b""
    """The uint32 offsets of the rows that only substitutes may fill."""


class ReviseWindow(Message):
    """Cancels the requests of `clients` for a window, and replaces its `substituted_row_offsets`."""

    window: int
    span_offset: int
    clients: list[int]
    substituted_row_offsets: bytes


class BackwardBatch(Message):
    attempt: int
    window: int
    clients: list[int]
    sum_index: int
    gradient_format: GradientFormat
    participants: list[int]
    """All clients of the window, in order."""
    training_pass: int
    span: WindowSpan
    key_holder: int | None = None
    upcoming_rows: dict[int, wire.UpcomingRows] = msgspec.field(default_factory=dict)


class MaskingKeys(Message):
    """The certificates of the clients' latest sessions, from which their neighbors derive the masks."""

    keys: dict[int, MaskingKey]


class Barrier(Message):
    """Answered with `BarrierPassed`, after which the gateway never touches the spans at these offsets."""

    barrier_id: int
    released_offsets: list[int]


class SendToClient(Message):
    client: int
    request: wire.ControlRequest
    reply_bytes: int = 0


class CloseSession(Message):
    client: int
    is_refused: bool = False
    """Whether another process of the client has precedence."""


class ObserveClients(Message):
    """Sent several times a second in every role, and answered with `HeardClients`."""

    clients: list[int]
    probed_clients: list[tuple[int, int | None]] = msgspec.field(default_factory=list)
    """Further clients, which also get a `Probe` with the given `unreachable_replica`."""
    leader_term: int | None = None
    """The term that this replica still leads, if any. It renews the `AnnouncementLease`."""


class ReportTraffic(Message):
    """Answered with `ClientTraffic`."""


class ReplyToOperator(Message):
    connection_id: int
    reply: OperatorReply


class SessionOpened(Message):
    client: int
    masking_key: MaskingKey
    process_id: int = 0
    refusal_age_s: float | None = None
    policy: DeclaredPolicy = DeclaredPolicy()


class SessionRefused(Message):
    """Another process of the client has a session at this gateway."""

    client: int


class SessionClosed(Message):
    client: int


class Contact(Message):
    """The clients whose sessions received bytes in the last heartbeat interval."""

    clients: list[int]
    queued_clients: list[int]
    """The clients that upload a reply or wait for the gateway's budget, which is no lack of progress."""
    interval_s: float


class ForwardResult(Message, gc=False):
    """The client's rows are in the window's span."""

    client: int
    attempt: int
    window: int
    revision: int
    checksums: wire.PassChecksums = msgspec.field(default_factory=wire.PassChecksums)


class BackwardResult(Message, gc=False):
    """The client's weight gradient is in this gateway's sum."""

    client: int
    training_pass: int
    window: int
    checksums: wire.PassChecksums = msgspec.field(default_factory=wire.PassChecksums)


class NonFiniteGradients(Message):
    """The trainer's activation gradients hold NaN or infinity, and so does a client's weight gradient."""

    training_pass: int
    window: int


class BarrierPassed(Message):
    barrier_id: int


class BlobUnreadable(Message):
    digest: bytes


class ChainDamaged(Message):
    detail: str


class StartRunWithBlobs(StartRun, kw_only=True, tag="StartRunWithBlobs"):
    """A `StartRun` whose `initial_weights` and `archive` the gateway has collected."""

    weights: Blob | None = None
    package: Blob | None = None


class UnreadableResult(Message):
    client: int
    attempt: int
    window: int
    rows: list[int]
    detail: str
    burst_size: int = 0
    revision: int = 0
    burst_ranges: list[tuple[int, int]] = msgspec.field(default_factory=list)


class FromClient(Message):
    client: int
    event: wire.ClientEvent


class CertificateInUse(Message):
    client: int
    serial: int
    expires_at: datetime


class ClientProfile(Message):
    """A client's release, Task code and policy, from its `Hello` or its session."""

    client: int
    release: str
    protocol_version: int
    task_digest: str
    policy: DeclaredPolicy | None = None
    """None if the client's protocol version is not supported."""
    connection_id: int = 0


class PolicyWithdrawn(Message):
    """The connection behind a `ClientProfile` with a policy has closed."""

    client: int
    connection_id: int


class ChainHeadReported(Message):
    """From a client's `Hello`. An empty replica has no roster, and so no index for the client."""

    client_name: str
    heads: tuple[ChainHead, ...]
    serial: int
    """Of the client's certificate, which may be revoked."""


class RevocationsReported(Message):
    """A peer has these with a replica's valid signature, and the `Roster` lacks them."""

    revocations: list[Revocation]


class ClientTraffic(Message):
    activities: dict[int, ClientActivity]


class HeardClients(Message):
    """The observed clients that have sent bytes since they were last observed, with or without a session."""

    clients: list[int]


class FromOperator(Message):
    connection_id: int
    operator: str
    request: OperatorRequest | StartRunWithBlobs


GatewayCommand = (
    Roster
    | Leadership
    | SettingsChanged
    | Resignation
    | ChainExtended
    | SetAllocations
    | BeginAttempt
    | ForwardBatch
    | ReviseWindow
    | BackwardBatch
    | MaskingKeys
    | Barrier
    | SendToClient
    | CloseSession
    | ObserveClients
    | ReportTraffic
    | ReplyToOperator
    | StoreCommand
)
SessionEvent = (
    SessionOpened
    | SessionRefused
    | SessionClosed
    | Contact
    | ClientTraffic
    | ForwardResult
    | BackwardResult
    | NonFiniteGradients
    | UnreadableResult
    | FromClient
)
GatewayEvent = (
    SessionEvent
    | CertificateInUse
    | ClientProfile
    | PolicyWithdrawn
    | ChainHeadReported
    | RevocationsReported
    | HeardClients
    | BarrierPassed
    | BlobUnreadable
    | ChainDamaged
    | FromOperator
    | StoreEvent
)


class GatewayEvents(msgspec.Struct, array_like=True):
    events: list[GatewayEvent]
