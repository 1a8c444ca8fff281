"""The protocol between a client and a gateway.

A client connects to every replica and sends `Hello`. The leader sends `Announcement`, and the client answers
with `Join`, which opens a session. Requests flow only within a session. Every request may be repeated, and a
repetition names the same samples unless it has a higher revision.
"""

import itertools
from typing import TYPE_CHECKING, Annotated, Any, Literal

import msgspec
from msgspec import Meta

from gpsl.consensus.replica_set import ReplicaSet
from gpsl.ledger.commands import Allocation, FinalProgress, InvalidatedWindowRange, LastUse, PositionRange
from gpsl.ledger.layout import Layout
from gpsl.protocol.chain_messages import MAX_CHAIN_HEADS, ChainHead, ChainProof, HistoryRequest
from gpsl.protocol.fixed_point import GradientFormat
from gpsl.protocol.package_messages import PackagePart, PackageProgress, PackageRequest
from gpsl.protocol.signed_revocations import SignedRevocations
from gpsl.protocol.stored_rows import RowProgress, RowsChanged, RowsInvalidated, WindowRecheck, WindowsChanged
from gpsl.protocol.versions import MIN_PROTOCOL_VERSION, PROTOCOL_VERSION, convert_known_values
from gpsl.release import FIRST_RELEASE, RELEASE
from gpsl.sampling.permutation import INDEX_DTYPE
from gpsl.settings import RunSettings
from gpsl.transport.framing import MAX_FRAME_BYTES, Message, UnknownMessage
from gpsl.transport.key_agreement import MaskingKey

MAX_DETAIL_CHARACTERS = 2000
SECOND_PROCESS_DETAIL = "two processes use its bundle, and one is refused; run each bundle on one host only"
MAX_CONTROL_FRAME_BYTES = 2**20
MAX_HELLO_LISTS = 64
MAX_PART_BYTES = 2**18
"""Activations and their gradients travel in parts of at most this size, or of one row."""
MIN_PACED_CLIENTS = 32
MIN_PACED_BYTES = 2**25
"""TCP alone shares a link among fewer clients, and fewer bytes pass 1 Gbit/s within an election timeout.
Such transfers are spared the round trip that pacing adds to each upload."""

Digest = Annotated[bytes, Meta(min_length=32, max_length=32)]
Detail = Annotated[str, Meta(max_length=MAX_DETAIL_CHARACTERS)]
Count = Annotated[int, Meta(ge=0, lt=2**32)]
ErrorCode = Annotated[str, Meta(max_length=64)]
"""A constant of `gpsl.protocol.error_codes`. A receiver treats an unknown code like the empty one."""
if TYPE_CHECKING:
    AnnouncedSettings = RunSettings
else:
    AnnouncedSettings = dict[str, Any]  # `Announcement.__post_init__` converts it.


class WindowSpec(msgspec.Struct, frozen=True, array_like=True):
    attempt: int
    """Increases whenever speculative work is discarded; unique across leaders."""
    window: int
    completed_steps: int
    """The number of steps before this window."""
    weights_version: int
    weights_digest: bytes
    trains_client: bool = True
    """If False, the row store fills the window, and no client gets this spec."""
    sealed_attempt: int = 0
    """If not 0, this repeats a window that was sealed in that attempt, and needs the same labels."""
    has_changed_task: bool = False
    """Whether the Task's code or limits have changed since `sealed_attempt`."""


class RequestKey(msgspec.Struct, array_like=True):
    """Identifies the request that a reply answers."""

    attempt: int
    window: int
    weights_digest: Digest
    positions: memoryview
    revision: int = 0


class PassChecksums(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Of the activations that a pass has computed. Each is empty if the pass had no such row."""

    own_rows: Annotated[bytes, Meta(max_length=16)] = b""
    substitutes: Annotated[bytes, Meta(max_length=16)] = b""


class SplitContext(msgspec.Struct, frozen=True, array_like=True):
    """The ledger's part of deciding which validation samples are untrained."""

    step: int = 0
    """The steps before an inventory's samples can be used, or the evaluated step."""
    summary: bytes = b""
    """The client's last committed `Inventory.split_summary`, which may be of an earlier run."""
    has_initial_weights: bool = False
    epoch: int | None = None
    """The current one. With None, every uploaded row counts as trained."""
    passed_positions: PositionRange | None = None
    """As in `RowProgress`."""
    has_export_sources: bool = True
    """False if the run `RunSettings.weights_run_id` began from random weights."""


class Heartbeat(Message, tag="Heartbeat"):
    """Sent by both sides, so that each detects a silently dead connection."""


# From the client.


class Hello(Message, tag="Hello"):
    protocol_version: int
    """The highest version that the sender speaks."""
    release: Annotated[str, Meta(max_length=64)] = FIRST_RELEASE
    revocations: Annotated[list[SignedRevocations], Meta(max_length=MAX_HELLO_LISTS)] | None = None
    """The revocation lists that the sender has stored. With None, it gets no `RevocationUpdate`."""
    min_protocol_version: int | None = None
    """The lowest version that the sender speaks. None means `protocol_version`."""
    task_digest: Annotated[str, Meta(max_length=64)] | None = None
    """The digest of the imported Task code, or "" without any. None unless this is a client's main
    connection."""
    training_hours: Annotated[str, Meta(max_length=1000)] = ""
    """The hours of the client's policy. Outside them it opens no session."""
    time_zone: Annotated[str, Meta(max_length=100)] = ""
    allows_row_storage: bool = True
    """That of the client's policy."""
    chain_heads: Annotated[tuple[ChainHead, ...], Meta(max_length=MAX_CHAIN_HEADS)] = ()
    """Of the runs in the client's records. An override of recovery must not discard them unnoticed."""

    def supports_version(self, version: int) -> bool:
        return (self.min_protocol_version or self.protocol_version) <= version <= self.protocol_version


HELLO = Hello(PROTOCOL_VERSION, RELEASE, min_protocol_version=MIN_PROTOCOL_VERSION)


class PaddingRequest(Message, tag="PaddingRequest"):
    """The client's connection has no bandwidth limit, so the gateway may send it `Padding` once."""


class Padding(Message, tag="Padding"):
    """Lets TCP measure the link. A client returns it unchanged."""

    content: memoryview


class Join(Message, tag="Join"):
    term: int
    run_id: bytes
    fingerprint: Digest
    link_count: Count
    chain_hash: bytes
    masking_key: MaskingKey
    process_id: int = 0
    """See `gpsl.protocol.process_ids`. It tells a reconnection or a restart from a second host."""
    refusal_age_s: Annotated[float, Meta(ge=0)] | None = None
    """The time since a leader last refused this process in favour of another one."""
    task_files: dict[str, bytes] = msgspec.field(default_factory=dict)
    """As in `Announcement`, for the code that this process runs."""
    has_worker: bool = True
    """False if the client cannot run the Task, and joins only to leave."""


class Inventory(Message, tag="Inventory"):
    request_id: int
    sample_count: Count
    digest: Digest
    excluded: tuple[Count, ...]
    layout: Layout | None
    """None if the client has no samples."""
    unreadable_ranks: tuple[Count, ...] = ()
    """`find_head_ranks` of the unreadable samples in `excluded`."""
    content_probes: Annotated[bytes, Meta(max_length=64)] = b""
    input_magnitude: Annotated[float, Meta(ge=0, le=1e300)] = 0.0
    """The largest absolute input value of the probed samples, or a larger one that recurs in others."""
    label_magnitude: Annotated[float, Meta(ge=0, le=1e300)] = 0.0
    is_reordered: bool = False
    """Whether samples without ids have other indices than in the request's `previous_allocation`."""
    probe_magnitude: Annotated[float, Meta(ge=0, le=1e300)] = 0.0
    """The largest absolute input value of the probed samples."""
    split_summary: Annotated[bytes, Meta(max_length=1024)] = b""
    """See `gpsl.client.validation.split_summary`."""
    tail_candidates: tuple[Count | None, ...] = ()
    """The index in this list of each requested tail candidate, or None if the list lacks the sample."""
    head_candidates: tuple[tuple[Count, Count], ...] = ()
    """See `gpsl.sampling.boundary.list_head_candidates`."""
    validation_problem: Detail = ""
    """Why an evaluation could use none of the client's validation samples."""


class ActivationRows(Message, tag="ActivationRows"):
    """A leading part of the activations. The `ForwardReply` holds the last one."""

    request_key: RequestKey
    first_row: Count
    activations: memoryview


class ForwardReply(Message, tag="ForwardReply"):
    request_key: RequestKey
    activations: memoryview
    labels: memoryview
    """The labels of all requested rows."""
    first_row: Count = 0
    layout: Layout | None = None
    """The layout of the rows, if there are any. Their byte count does not show a dtype or a transposed
    shape."""
    checksums: PassChecksums = PassChecksums()


class BackwardReply(Message, tag="BackwardReply"):
    request_key: RequestKey
    gradient: memoryview
    """The gradients of the trainable parameters, summed over the window, as masked fixed-point words."""
    checksums: PassChecksums = PassChecksums()


class SumKey(Message, tag="SumKey"):
    """The answer to `SumKeyRequest`."""

    training_pass: int
    window: int
    key: Digest


class UploadOffer(Message, tag="UploadOffer"):
    """A paced reply is ready. Each of its parts waits for an `UploadGrant`."""

    upload_id: Count
    window: Count
    part_count: Annotated[int, Meta(ge=1, lt=2**32)]
    part_bytes: Annotated[int, Meta(ge=0, le=MAX_FRAME_BYTES)]


class CancelUploads(Message, tag="CancelUploads"):
    """The remaining parts of all offers so far will not be sent."""


class Pong(Message, tag="Pong"):
    is_delayed: bool = False
    """Whether a computation may have kept the client from reading, so that the round trip says nothing."""


class UnreadableSamples(Message, tag="UnreadableSamples"):
    request_key: RequestKey
    rows: list[Count]
    """Indices into the request's positions."""
    detail: Detail
    burst_size: Count = 0
    """If the failures are not isolated, a low estimate of the client's unreadable samples."""
    burst_ranges: Annotated[list[tuple[Count, Count]], Meta(max_length=64)] = msgspec.field(
        default_factory=list
    )
    """The start and stop, in the sample list, of each run of unreadable samples. They identify the burst."""


class InputOutlier(Message, tag="InputOutlier"):
    """Sent instead of a reply whose inputs or labels exceed their limit in the `Allocation`."""

    attempt: int
    window: int
    magnitude: float
    """Rounded up to a power of ten, because the exact value is one sample's."""
    limit: float
    quantity: Literal["inputs", "labels"] = "inputs"


class RowPart(Message, tag="RowPart"):
    """Consecutive ranks of a `RowRequest`. Its parts arrive in order, and the last one ends it."""

    request_id: int
    first_rank: Count
    activations: memoryview
    labels: memoryview
    indices: memoryview
    """The uint32 index in the sample list of each rank, readable or not."""
    layout: Layout | None
    """The layout of the rows. It may be None if every sample of the part is unreadable."""
    unreadable_rows: list[Count] = msgspec.field(default_factory=list)
    """The ascending offsets in `indices` of the samples that `activations` and `labels` omit."""
    detail: Detail = ""
    """The kinds of their errors."""


class RowFailure(Message, tag="RowFailure"):
    """Ends a `RowRequest` at a burst of unreadable samples or an outlier. Its earlier parts stay valid."""

    request_id: int
    detail: Detail = ""
    burst_size: Count = 0
    burst_ranges: Annotated[list[tuple[Count, Count]], Meta(max_length=64)] = msgspec.field(
        default_factory=list
    )
    """Like `detail` and `burst_size`, as in `UnreadableSamples`."""
    outlier: InputOutlier | None = None


class ValidationReply(Message, tag="ValidationReply"):
    evaluation_id: int
    first_row: Count
    total_rows: Count
    activations: memoryview
    labels: memoryview
    error: Detail = ""
    layout: Layout | None = None
    """As in `ForwardReply`."""
    had_samples: bool = False
    """Whether a validation set that is now empty had samples when an epoch of the run was loaded."""
    is_outage: bool = False
    """As in `Problem`, for `error`."""
    skipped_count: Count = 0
    """The requested rows that are left out because they may have been trained on."""
    skip_reason: Detail = ""
    sample_keys: bytes = b""
    """One for each row, from `ResultKeys`. Empty if the client's results must not be stored."""
    has_dataset: bool = False
    """Whether `load_validation_dataset` has returned a dataset, which may be empty, instead of None."""


class Leave(Message, tag="Leave"):
    reason: Literal["announced", "sample_list_changed"]


class ReturnRequest(Message, tag="ReturnRequest"):
    """The answer to `ReturnOffer`: the client has the sample list and can serve again."""

    blocked_s: float = 0.0
    """The longest time that a pass has blocked the client's event loop since its last `ReturnRequest`."""


class DatasetLoaded(Message, tag="DatasetLoaded"):
    """Loads of datasets or samples have returned. They block the heartbeats. This needs no session."""

    duration_s: Annotated[float, Meta(ge=0)]
    needs_pixel_cache: bool | None = None
    """If set, whether the client has lately spent most of its time decoding images, and has no such cache."""


class Problem(Message, tag="Problem"):
    """Why the client cannot serve."""

    detail: Detail
    is_outage: bool = False
    """Whether the cause is its host or its data, whose recovery the client checks before it returns."""
    code: ErrorCode = ""


# From the gateway.


class Admission(Message, tag="Admission"):
    """The answer to the `Hello` of a registered client. It is repeated when one of its values changes."""

    client_index: int
    replicas: ReplicaSet | None
    """The last committed set."""
    signed_at_ms: int = 0
    """The latest signing time among the Task packages of all started runs. 0 while the replica catches up."""


class Announcement(Message, tag="Announcement"):
    """This replica leads `term` and trains the given run."""

    term: int
    run_id: bytes
    settings: AnnouncedSettings
    client_index: int
    link_count: int
    task_digest: str = ""
    """See `Build`."""
    previous_run_id: bytes = b""
    """The run before this one in the ledger, if any. The client records it for the audit."""
    task_files: dict[str, bytes] = msgspec.field(default_factory=dict)
    """The digest of each file of the run's Task code, by its relative name."""
    data_files: dict[str, bytes] | None = None
    """The same for the data files that a client reads to define the Task. None if they are unknown."""
    has_been_member: bool = False
    """Whether the ledger has an inventory of the client in this run, so that the client has had records."""
    last_training_run_id: bytes | None = None
    """The last earlier training run that had the client as a member, or b"". None from 0.5.0."""

    def __post_init__(self) -> None:
        if isinstance(table := self.settings, dict):
            self.settings = convert_known_values(table, RunSettings)

    @property
    def code_key(self) -> tuple[str, dict[str, bytes] | None]:
        return self.task_digest, self.data_files

    @property
    def task_key(self) -> object:
        """A client loads the Task again when this changes, as after other limits or accepted code."""
        return self.run_id, self.settings.training, self.code_key


class RevocationUpdate(Message, tag="RevocationUpdate"):
    """The receiver stores it for every later `Hello`. See `gpsl.replica.gateway.revocation_exchange`."""

    signed: SignedRevocations


class Refusal(Message, tag="Refusal"):
    """Why the gateway closes the connection."""

    detail: str
    code: ErrorCode = ""


class Probe(Message, tag="Probe"):
    """The leader does not hear this client, which answers with a `Heartbeat` to every replica."""

    unreachable_replica: int | None = None
    """The client replaces its connection to this replica, or its attempt to connect."""
    received_bytes: int | None = None
    """What the sender has received on this connection. It stays constant if the client's answers are lost."""


class Ping(Message, tag="Ping"):
    """Answered with a `Pong` at once."""


class UploadGrant(Message, tag="UploadGrant"):
    """Answered with the next part, unless the upload was cancelled, and a `Pong`."""

    upload_id: int


class HeartbeatInterval(Message, tag="HeartbeatInterval"):
    """Replaces the interval that follows from the settings of the `Announcement`."""

    interval_s: float


class ChainUpdate(Message, tag="ChainUpdate"):
    first_index: int
    links: bytes


class InventoryRequest(Message, tag="InventoryRequest"):
    request_id: int
    epoch: int
    previous_allocation: Allocation | None
    """None if the client is not a member of the previous epoch."""
    tail_positions: list[int]
    """The positions in `previous_allocation` that are left over for the boundary step."""
    split_context: SplitContext = SplitContext()
    tail_candidate_count: int = 0
    """Instead of `tail_positions`, the reply covers this many of the last ranks of `previous_allocation`."""
    head_candidate_count: int = 0
    """If not 0, the leader derives `Inventory.excluded` from the reply's candidates, at any later time."""
    confirmation_count: int = 0
    """Increases when the leader repeats an answered request, because the answer has waited for others."""


class ForwardRequest(Message, tag="ForwardRequest"):
    spec: WindowSpec
    weights: memoryview
    """Empty if the session has had them for this window, or if they are the last that it was sent."""
    allocation: Allocation | None
    head_allocation: Allocation | None
    """In a boundary step, the next epoch's allocation. The last `head_count` positions refer to it."""
    positions: memoryview
    """uint32 positions in the client's sample order."""
    offsets: memoryview
    """For each position, the uint32 offset of its slot in the window."""
    is_paced: bool = False
    """Whether large replies for this window begin with an `UploadOffer`."""
    revision: int = 0
    """A request replaces those for its window that have a lower one, and their replies."""
    first_row: int = 0
    """The leader holds the earlier rows. The reply omits them, and counts its rows from this one."""
    substitute_count: int = 0
    """The last rows are substitutes. They have chunks of their own, so they change no other row's values."""
    moved_offsets: bytes = b""
    """Own slots whose samples an earlier window has taken. They are computed, but get a zero gradient."""

    @property
    def request_key(self) -> RequestKey:
        spec = self.spec
        return RequestKey(spec.attempt, spec.window, spec.weights_digest, self.positions, self.revision)

    @property
    def row_count(self) -> int:
        return len(self.positions) // INDEX_DTYPE.itemsize


class RowRequest(Message, tag="RowRequest"):
    """Requests rows for windows without a backward phase, by rank (`gpsl.sampling.ranks`).

    It outlasts attempts. The end of its session cancels it, and so does a `Problem` or a `Leave`.
    """

    request_id: int
    weights_version: int
    weights_digest: bytes
    weights: memoryview
    """Empty if they are those of the session's previous `RowRequest`."""
    allocation: Allocation
    """The client's allocation, possibly in an epoch that has not opened yet."""
    first_rank: int
    row_count: int
    part_rows: int
    """The ranks in each `RowPart` but the last."""
    window: int
    """An estimate of the window that needs `first_rank`. It sets the priority, and changes no value."""
    is_paced: bool = False
    accepts_bursts: bool = False
    """Whether the samples of a burst count as unreadable, instead of causing a `RowFailure`."""


class GradientRows(Message, tag="GradientRows"):
    """A leading part of the activation gradients. The `BackwardRequest` holds the last one."""

    attempt: int
    window: int
    activation_gradients: memoryview


class UpcomingRows(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The predicted window and consecutive positions of a client's next `ForwardRequest`."""

    window: Count
    first_position: Count
    row_count: Count


class BackwardRequest(Message, tag="BackwardRequest"):
    attempt: int
    window: int
    activation_gradients: memoryview
    gradient_format: GradientFormat
    neighbors: list[int]
    """The clients that share a mask with this one."""
    masking_keys: dict[int, MaskingKey]
    """The neighbors' keys that this session has not been sent yet."""
    training_pass: int = 0
    """Changes when the leader trains the attempt's windows again, and with it the masks."""
    holds_sum_key: bool = False
    """Whether the client also adds the mask that only its `SumKey` removes."""
    upcoming_rows: UpcomingRows | None = None


class SumKeyRequest(Message, tag="SumKeyRequest"):
    """The window's seal has committed."""

    training_pass: int
    window: int
    public_key: bytes
    """The masking key that the client had in the backward phase. Without it, the client does not answer."""


class ValidationRequest(Message, tag="ValidationRequest"):
    evaluation_id: int
    weights_version: int
    weights: memoryview
    first_row: int
    max_rows: int
    is_paced: bool = False
    max_row_bytes: int | None = None
    """The row size of the largest accepted layout. A client with larger rows replies with its layout and no
    row."""
    split_context: SplitContext = SplitContext()


class ReturnOffer(Message, tag="ReturnOffer"):
    allocation: Allocation
    requires_validation: bool = False
    """Whether the client may return only if its validation set loads."""


class RowsWithdrawn(Message, tag="RowsWithdrawn"):
    """The last time that the client left. Sent before each `ReturnOffer`, and in each new session."""

    invalidated_range: InvalidatedWindowRange = msgspec.field(name="withdrawal")


class PastUse(Message, tag="PastUse"):
    """What the ledger says of the client's samples, for its lookups. Sent in each new session."""

    last_uses: list[LastUse]
    final_progress: FinalProgress | None = None


class Departed(Message, tag="Departed"):
    """The client's departure has committed."""

    detail: str


class LeavePostponed(Message, tag="LeavePostponed"):
    """The announced departure waits for the commit of the sealed windows, which end with `last_step`."""

    last_step: int


ClientEvent = (
    SumKey
    | Inventory
    | InputOutlier
    | ValidationReply
    | Leave
    | ReturnRequest
    | RowsChanged
    | WindowsChanged
    | DatasetLoaded
    | Problem
)
WindowReply = ActivationRows | ForwardReply | BackwardReply | UnreadableSamples
RowReply = RowPart | RowFailure
PacedReply = ActivationRows | ForwardReply | BackwardReply | ValidationReply
ClientMessage = (
    Hello
    | Heartbeat
    | Join
    | Pong
    | PaddingRequest
    | Padding
    | UploadOffer
    | CancelUploads
    | PackageRequest
    | PackageProgress
    | HistoryRequest
    | WindowReply
    | RowReply
    | ClientEvent
    | UnknownMessage
)
ControlRequest = (
    Heartbeat
    | SumKeyRequest
    | InventoryRequest
    | ValidationRequest
    | ReturnOffer
    | RowsWithdrawn
    | PastUse
    | RowProgress
    | RowsInvalidated
    | WindowRecheck
    | Departed
    | LeavePostponed
)
GatewayMessage = (
    Heartbeat
    | Admission
    | Announcement
    | HeartbeatInterval
    | Refusal
    | RevocationUpdate
    | Probe
    | Ping
    | Padding
    | UploadGrant
    | ChainUpdate
    | PackagePart
    | ChainProof
    | ForwardRequest
    | RowRequest
    | GradientRows
    | BackwardRequest
    | ControlRequest
    | UnknownMessage
)


def needs_pacing(client_count: int, byte_count: int) -> bool:
    """Return whether transfers of `byte_count` in all should go through `gpsl.replica.gateway.pacing`."""
    return client_count >= MIN_PACED_CLIENTS and byte_count >= MIN_PACED_BYTES


def count_payload_bytes(message: msgspec.Struct) -> int:
    return sum(len(field) for field in msgspec.structs.astuple(message) if isinstance(field, memoryview))


def get_part_rows(row_bytes: int) -> int:
    return max(1, MAX_PART_BYTES // row_bytes)


def split_forward_reply(reply: ForwardReply, omitted_rows: int = 0) -> list[ActivationRows | ForwardReply]:
    activations = reply.activations
    if len(activations) <= MAX_PART_BYTES:
        return [reply]
    row_count = len(reply.request_key.positions) // INDEX_DTYPE.itemsize - omitted_rows
    row_bytes = len(activations) // row_count
    starts = range(0, row_count, get_part_rows(row_bytes))
    return [
        *(
            ActivationRows(reply.request_key, start, activations[start * row_bytes : stop * row_bytes])
            for start, stop in itertools.pairwise(starts)
        ),
        msgspec.structs.replace(
            reply, activations=activations[starts[-1] * row_bytes :], first_row=starts[-1]
        ),
    ]


def get_heartbeat_interval_s(departure_timeout_s: float) -> float:
    """Return the interval between heartbeats. `SILENT_HEARTBEAT_LIMIT` silent intervals end a connection."""
    return min(10.0, departure_timeout_s / 12)


SILENT_HEARTBEAT_LIMIT = 4
