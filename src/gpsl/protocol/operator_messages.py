"""The protocol between an operator and a replica. After `Hello`, each request gets one reply.

Without a new `PROTOCOL_VERSION`, a message may only gain fields and values (see deployment/versions.py).
"""

import itertools
from collections.abc import Callable, Iterator
from datetime import datetime
from typing import Literal

import msgspec

from gpsl.consensus.interface import Entry
from gpsl.consensus.replica_set import ReplicaAddress, ReplicaSet
from gpsl.ledger.commands import AbandonedRun, Build, DeclaredPolicy, DepartureReason, RecordEvaluation
from gpsl.ledger.early_stopping import EarlyStopping
from gpsl.ledger.epoch_loss import EpochLoss
from gpsl.ledger.run_state import Checkpoint
from gpsl.ledger.state import PastRun
from gpsl.protocol.chain_messages import ChainHead
from gpsl.protocol.client_messages import MAX_PART_BYTES, Heartbeat, Hello, Refusal, RevocationUpdate
from gpsl.schedule.speed import Speed
from gpsl.settings import (
    PipelineSettings,
    PositiveFloat,
    PositiveInt,
    RunSettings,
    SettingValue,
    TaskPackage,
    WindowSchedule,
)
from gpsl.transport.framing import Message, UnknownMessage
from gpsl.transport.shared_buffer import StateWithParts

RunPhase = Literal["starting", "training", "evaluating", "off_hours", "paused", "finished", "stopped"]
RegistrationPurpose = Literal["add", "renew", "admit"]
"""`add` needs a new name, and `renew` a client that is not revoked. `admit` lifts a drop or a revocation."""


class DepartureStatus(msgspec.Struct):
    client: str
    reason: DepartureReason
    step: int
    dropped_samples: int
    detail: str


class RunStatus(msgspec.Struct):
    run_id: str
    phase: RunPhase
    error: str
    committed_steps: int
    total_steps: int | None
    epoch: int | None
    mean_loss: float | None
    pipeline: PipelineSettings | None
    dropped_samples: int
    """All that the epochs so far lack of the clients' holdings."""
    departures: list[DepartureStatus]
    """The clients that are departed now."""
    unreadable_samples: dict[str, int]
    """By client, in this epoch."""
    dropped_by_size_decile: list[int]
    """In this epoch, smallest clients first."""
    checkpoint_steps: list[int]
    evaluation: RecordEvaluation | None
    """The latest evaluation, without its per-client metrics."""
    schedule: WindowSchedule | None = None
    epoch_losses: list[EpochLoss] = []
    early_stopping: EarlyStopping | None = None
    learning_rate_factor: float = 1.0
    empty_clients: list[str] = []
    """The clients that have never reported a training sample, so no loss covers them."""
    predecessor: AbandonedRun | None = None
    """The abandoned run that this one replaces."""
    build: Build | None = None
    """The run's recorded build. Only replicas with the same arithmetic train the run."""
    is_stopped: bool = False
    """Whether the operator has stopped the run, also after it had finished."""
    discarded_samples: int = 0
    """The part of `dropped_samples` that was in discarded sealed windows."""
    pause_step: int | None = None
    sample_order_seed: int = 0
    validation_skips: dict[str, str] = {}
    """For each client whose last inventory has validation samples to skip, their count and the remedy."""
    name: str | None = None


class GuardedLoss(msgspec.Struct):
    """What the drop guard holds, by client name."""

    absent_clients: list[str] = []
    missing_sample_counts: dict[str, int] = msgspec.field(default_factory=dict, name="shortfalls")
    """By how many samples each list is shorter than the client's holdings."""
    unreadable_clients: list[str] = []
    sealed_attempt: int = 0
    """If not 0, the sealed windows cannot be repeated. The first of them was sealed in this attempt."""
    retried_sample_counts: dict[str, int] = {}
    """The estimated number of unreadable samples that each client is retrying."""


class AwaitedClient(msgspec.Struct):
    client: str
    waiting_s: float


class SlowClient(msgspec.Struct):
    """The fields of `ClientActivity`, for the whole run."""

    name: str
    waited_s: float
    uploaded_bytes: int
    downloaded_bytes: int


class LimitingClient(msgspec.Struct):
    name: str
    lead_steps: int
    is_connected: bool


class PrefetchStatus(msgspec.Struct):
    lead_steps: int
    """An estimate of the steps that can commit without a further upload."""
    limiting_clients: list[LimitingClient]
    """The clients whose stored rows run out first."""
    disk_bytes: int
    memory_bytes: int
    disk_problem: str
    """Why the store's disk takes no rows for now; empty if it does."""
    backup_id: int | None = None
    """The follower that keeps a copy of a disk store. None while `awaited_replica_ids` has a replica."""
    copied_bytes: int = 0
    uncopied_bytes: int = 0
    """Of any replica's rows that the leader or the backup lacks. Both sizes are up to 2 s old."""
    uploaded_client_count: int = 0
    """The clients that owe no row of the current epoch or, before it opens, of the first one."""
    awaited_replica_ids: tuple[int, ...] = ()
    """The followers that have yet to report their rows, after an election or a restart."""
    lost_at_step: int | None = None
    """The committed steps at the leader's election, if no replica had a row then."""


class LeaderStatus(msgspec.Struct):
    connected_clients: int
    awaited_count: int
    awaited: list[AwaitedClient]
    """The clients that the next commit has waited for longest."""
    blocked_reason: str
    """Why training cannot continue until clients return or an operator acts; empty if it can."""
    timed_out_clients: list[str]
    """The clients that the drop guard keeps in the pool."""
    client_problems: dict[str, str]
    is_evaluating: bool
    trainer_busy_s: float = 0.0
    """For how long the trainer has been in one step or request."""
    commit_age_s: float = 0.0
    """The time since the last committed entry, while the run should be training."""
    guarded_loss: GuardedLoss | None = None
    outage_clients: list[str] = []
    """The clients in `client_problems` whose host or data fails. They retry until the timeout."""
    slowest_clients: list[SlowClient] = []
    """The clients that training has waited for longest."""
    decoding_clients: list[str] = []
    """The clients that spend most of their time decoding images, and have no pixel cache."""
    resumes_at: datetime | None = None
    """Set outside the run's training hours."""
    speed: Speed | None = None
    client_releases: dict[str, int] = {}
    """The number of clients with each gpsl release, of those that have connected to this replica."""
    prefetch: PrefetchStatus | None = None
    """None unless clients upload ahead."""
    remedy: str = ""
    """Names the command that ends a long wait for `awaited`, unless `blocked_reason` does."""
    optional_loss: GuardedLoss | None = None
    """What `gpsl run accept-loss` drops to end that wait before its timeout."""
    validation_problems: dict[str, str] = {}
    """By client, why an evaluation could use none of its validation samples."""


class ReplicaStatus(Message, tag="ReplicaStatus"):
    replica_id: int
    role: str
    """In the reply to `GetStatus`, "leader" means that a majority confirmed it after the request."""
    term: int
    leader_id: int | None
    problem: str
    applied_index: int
    registered_clients: int
    run: RunStatus | None
    leader: LeaderStatus | None
    first_client_expiry: datetime | None = None
    """The earliest `ClientStatus.certificate_expires_at`."""
    replicas: ReplicaSet | None = None
    """The last set whose commit this replica knows of."""
    build: Build | None = None
    """None until the trainer has started."""
    awaits_final_evaluation: bool = False
    """The run has ended, and its last state is to be validated, or may be once the Task is loaded."""
    is_loading_task: bool = False
    """Whether the trainer is loading the Task. Until that has succeeded or failed, `build` is incomplete."""
    queued_run_ids: tuple[str, ...] = ()
    recovery_losses: tuple[str, ...] = ()
    """Each loss that an operator has accepted with an override of recovery."""
    worker_count: int | None = None
    """The workers of this replica's last sharded step. None unless the run has `trainer_shards`."""


class ClientStatus(msgspec.Struct):
    name: str
    state: Literal["member", "departed", "revoked", "not_member"]
    is_connected: bool
    sample_count: int
    used_samples: int
    dropped_samples: int
    certificate_expires_at: datetime | None = None
    """Of its oldest valid certificate. A renewal counts once the client has connected with it."""
    waited_s: float = 0.0
    uploaded_bytes: int = 0
    downloaded_bytes: int = 0
    release: str = ""
    """The gpsl release of its last connection to the leader; empty if it has had none."""
    protocol_version: int | None = None
    """The highest version that this release speaks."""
    task_digest: str = ""
    """The digest of the Task code which the client has imported."""
    policy: DeclaredPolicy = DeclaredPolicy()
    is_dropped_from_suspended_run: bool = False
    """Whether an operator has dropped it from the training run that only evaluations have followed."""


# Requests that every replica answers.


class GetStatus(Message, tag="GetStatus"):
    pass


class WaitForStep(Message, tag="WaitForStep"):
    """Answered with the status once this replica has applied `step` steps, or the run has ended."""

    step: int


class OverrideRecovery(Message, tag="OverrideRecovery"):
    accepted_loss: str = ""
    """The proven commits that the operator has agreed to discard."""


class ReadCommitEvidence(Message, tag="ReadCommitEvidence"):
    """Any replica answers with `CommitEvidence`."""


class LogContents(msgspec.Struct):
    """The readable part of a replica's log. The dicts are by run id."""

    last_index: int = 0
    ended_run_ids: list[bytes] = []
    """The earlier runs without a step count, which old snapshots lack."""
    committed_steps: dict[bytes, int] = {}
    logged_steps: dict[bytes, int] = {}
    """With those whose commit the replica does not know of."""
    later_chain_hashes: list[bytes] = []
    """The chain hashes of the links after `committed_steps`."""


class CommitEvidence(Message, tag="CommitEvidence"):
    replica_id: int
    log: LogContents
    commit_index: int
    """The highest that the replica knows of. It exceeds `log.last_index` if records are damaged."""
    client_heads: dict[str, tuple[ChainHead, ...]]
    """By name, from each client's last connection to this replica's process."""
    uptime_s: float
    is_recovering: bool
    own_head: ChainHead | None = None
    """The last link that the replica has applied."""
    unreachable_ids: tuple[int, ...] = ()
    """The peers that an override of this replica would ignore."""


class ReadLedger(Message, tag="ReadLedger"):
    first_index: int


class ReadBlob(Message, tag="ReadBlob"):
    digest: bytes
    part_digests: tuple[bytes, ...] = ()
    """Further blobs, whose content follows."""


# Requests that only the leader answers. A majority first confirms its term, and a change also commits.


class ListClients(Message, tag="ListClients"):
    pass


class ListRuns(Message, tag="ListRuns"):
    pass


class ReadLastState(Message, tag="ReadLastState"):
    """Answered with a `Blob`. A commit may release a listed state before a `ReadBlob` for it arrives."""

    run_id: bytes


class ChangeReplicas(Message, tag="ChangeReplicas"):
    """Answered with the status at once. Repeat it until the status has a set with this target."""

    addresses: list[ReplicaAddress]


class StartRun(Message, tag="StartRun"):
    run_id: bytes
    settings: RunSettings
    initial_weights: memoryview | None = None
    pause_step: int | None = None
    has_earlier_run: bool = False
    """Whether the operator has started another run before, which the ledger lacks after a restore."""
    archive: memoryview | None = None
    """The content of `settings.package`. It travels ahead of this message, and ends with `ArchiveEnd`."""
    is_queued: bool = False
    """Whether the run waits until the earlier runs and their evaluations have ended."""


class DeleteRun(Message, tag="DeleteRun"):
    """Removes a queued run, or deletes the model states and the Task package of an ended one."""

    run_id: bytes
    is_queued: bool = False
    """Refuses the request if the run has left the queue, so that a late repetition deletes no model."""


class RunRequest(Message, kw_only=True):
    """A change of one run. A repeated request must not reach a later run."""

    run_id: str | None = None
    """The run, or its successor if it was abandoned. None names the current run."""
    request_id: bytes = b""


class PauseRun(RunRequest, tag="PauseRun"):
    step: int | None = None
    """Pause after the window that contains this step. None pauses at once."""


class ResumeRun(RunRequest, tag="ResumeRun"):
    pass


class ContinueRun(RunRequest, tag="ContinueRun"):
    """None keeps a value. `run_id` may name the last training run, if only evaluations have followed it."""

    request_id: bytes
    epochs: PositiveInt | None = None
    max_steps: PositiveInt | None = None
    learning_rate_factor: PositiveFloat | None = None
    package: TaskPackage | None = None
    """After an evaluation, the run's package with a new signature."""


class ChangeSettings(RunRequest, tag="ChangeSettings"):
    values: dict[str, SettingValue]
    """By key of the `[cluster]` table."""


class SignPackage(RunRequest, tag="SignPackage"):
    """Replaces the certificate and the signature of the run's package."""

    package: TaskPackage


class StopRun(RunRequest, tag="StopRun"):
    pass


class RegisterClients(Message, tag="RegisterClients"):
    certificates: list[tuple[str, int]]
    revokes_others: bool = False
    """Whether the clients' earlier certificates become invalid."""
    purpose: RegistrationPurpose = "admit"
    request_id: bytes = b""
    expires_at: datetime | None = None


class RevokeClient(Message, tag="RevokeClient"):
    name: str
    request_id: bytes = b""


class DropClients(RunRequest, tag="DropClients"):
    names: list[str]


class AcceptLoss(RunRequest, tag="AcceptLoss"):
    loss: GuardedLoss


class AcceptInputs(RunRequest, tag="AcceptInputs"):
    names: list[str]


class AcceptBuild(RunRequest, tag="AcceptBuild"):
    replica_id: int
    build: Build


# Replies.


class Done(Message, tag="Done"):
    pass


class Failed(Message, tag="Failed"):
    detail: str


class NotLeader(Message, tag="NotLeader"):
    pass


class ClientList(Message, tag="ClientList"):
    clients: list[ClientStatus]


class RunList(Message, tag="RunList"):
    runs: list[PastRun]
    """Oldest first, including the current run and the deleted ones."""
    queued_runs: list[PastRun] = msgspec.field(default_factory=list)
    """In the order in which they start."""


class LedgerPage(Message, tag="LedgerPage"):
    entries: list[Entry]
    """Committed entries from `first_index` on, at least one."""


class BlobPart(Message, tag="BlobPart"):
    """A leading part of the next `Blob` or `ArchiveEnd`, or of the next `StartRun.initial_weights`."""

    content: memoryview


class ArchiveEnd(Message, tag="ArchiveEnd"):
    """The last part of the `archive` of the next `StartRun`."""

    content: memoryview


class Blob(Message, tag="Blob"):
    content: memoryview
    checkpoint: Checkpoint | None = None
    """Set in the reply to `ReadLastState`, whose content the gateway adds."""
    part_sizes: tuple[int, ...] = ()
    """Those of the blobs after the first one in `content`: the `part_digests`, or the checkpoint's parts."""

    def split_state(self, checkpoint: Checkpoint) -> StateWithParts:
        offsets = list(
            itertools.accumulate(self.part_sizes, initial=len(self.content) - sum(self.part_sizes))
        )
        parts = (self.content[start:end] for start, end in itertools.pairwise(offsets))
        return StateWithParts(
            self.content[: offsets[0]], dict(zip(checkpoint.state_parts, parts, strict=True))
        )


IdentifiedRequest = RunRequest | RegisterClients | RevokeClient
"""Takes effect at most once for each `request_id`, unless that is empty."""
ChangeRequest = (
    StartRun
    | DeleteRun
    | PauseRun
    | ResumeRun
    | ContinueRun
    | ChangeSettings
    | SignPackage
    | StopRun
    | RegisterClients
    | RevokeClient
    | DropClients
    | AcceptLoss
    | AcceptInputs
    | AcceptBuild
)
ReadRequest = ListClients | ListRuns | ReadLastState | ReadLedger | ReadBlob
RecoveryRequest = OverrideRecovery | ReadCommitEvidence
OperatorRequest = GetStatus | WaitForStep | RecoveryRequest | ChangeReplicas | ReadRequest | ChangeRequest
OperatorReply = (
    Done | Failed | NotLeader | ReplicaStatus | ClientList | RunList | LedgerPage | Blob | CommitEvidence
)
FromOperator = Hello | Heartbeat | BlobPart | ArchiveEnd | OperatorRequest | UnknownMessage
ToOperator = Heartbeat | Refusal | RevocationUpdate | BlobPart | OperatorReply | UnknownMessage


def split_content(content: memoryview, build_last: Callable[[memoryview], Message]) -> Iterator[Message]:
    while len(content) > MAX_PART_BYTES:
        yield BlobPart(content[:MAX_PART_BYTES])
        content = content[MAX_PART_BYTES:]
    yield build_last(content)
