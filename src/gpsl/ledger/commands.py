"""The records of the ledger: everything that changes the replicated state.

A step number counts completed steps across epochs, so a command with `step=10` takes effect before step 11.
"""

import heapq
import itertools
from collections.abc import Iterable
from datetime import datetime
from typing import Literal

import msgspec

from gpsl.errors import GpslError
from gpsl.ledger.layout import Layout
from gpsl.settings import PipelineSettings, RunSettings, SettingValue, WindowSchedule

LEDGER_FORMAT_VERSION = 6
"""Older versions lack commands, and fields whose defaults have their meaning."""

DepartureReason = Literal[
    "announced",
    "operator",
    "revoked",
    "no_contact",
    "no_progress",
    "sample_list_changed",
    "wrong_layout",
    "accepted",
]
"""`accepted` is a guarded departure that an operator has allowed. Unlike `operator`, it bars no return."""
TIMEOUT_REASONS = ("no_contact", "no_progress")
GUARDED_REASONS = (*TIMEOUT_REASONS, "sample_list_changed", "wrong_layout")


class Allocation(msgspec.Struct, frozen=True, array_like=True):
    """A client's committed part of one epoch. With the seed, it determines the client's sample order."""

    epoch: int
    sample_count: int
    digest: bytes
    """The digest of the client's sample list."""
    head_count: int = 0
    excluded: tuple[int, ...] = ()
    """Indices in the sample list that the head must avoid: the previous epoch's tail, and unreadable ones."""
    content_probes: bytes = b""
    """Identifies the data behind the list; see `gpsl.client.datasets.content_probes`."""
    max_input_magnitude: float | None = None
    """The client holds back a window with a larger input value."""
    max_label_magnitude: float | None = None
    """It holds back every window while `ContentProbes.label_magnitude` is larger."""
    head_indices: tuple[int, ...] = ()
    """The head's samples, if it was drawn from another sample list before a `ReopenEpoch`."""
    is_reordered: bool = False
    """Whether samples without ids have other indices than in the client's previous allocation."""
    probe_magnitude: float | None = None
    """The largest input behind `content_probes`. None in the allocations of 0.4.0 and earlier."""

    def keeps_indices(self, previous: "Allocation") -> bool:
        return self.digest == previous.digest and not self.is_reordered


def get_sample_counts(allocations: list[Allocation | None]) -> dict[int, int]:
    return {client: allocation.sample_count for client, allocation in enumerate(allocations) if allocation}


class _Command(msgspec.Struct, frozen=True):
    """Tags and field names are stored in the ledger, so they must outlive any renaming in the code."""


class RequestedCommand(_Command, frozen=True, kw_only=True):
    """A command that could undo a later one if the repetition of its request applied it again."""

    request_id: bytes = b""


class RecordRequest(RequestedCommand, frozen=True, tag="RecordRequest"):
    """Stores the id of a request that no other entry carries, such as one that has changed nothing."""


class RegisterClients(RequestedCommand, frozen=True, tag="RegisterClients"):
    """Adds clients to the roster, or certificates to known clients."""

    certificates: list[tuple[str, int]]
    """Pairs of client name and certificate serial number."""
    revokes_others: bool = False
    lifts_drop: bool = True
    """Whether a client that an operator has dropped may return. False for a renewal."""
    expires_at: datetime | None = None
    """Of all these certificates. None before format 6."""


class RecordExpiry(_Command, frozen=True, tag="RecordExpiry"):
    """Sets an expiry that the registration lacks, or that `gpsl reissue` has changed."""

    certificates: list[tuple[int, int]]
    """Pairs of client index and certificate serial number."""
    expires_at: datetime


class Revocation(msgspec.Struct, frozen=True, array_like=True):
    """The effect of a ledger entry that has revoked certificates of one client.

    A readmission amends it with a copy that has the readmitted certificate as its `remaining_serials`.
    """

    entry_digest: bytes
    """Distinguishes two revocations of a certificate that was registered again in between."""
    serials: tuple[int, ...]
    remaining_serials: tuple[int, ...]


class RestoreRevocations(_Command, frozen=True, tag="RestoreRevocations"):
    """Repeats the revocations of a history that was discarded, as by a restore of all replicas."""

    revocations: list[Revocation]
    revoked_clients: list[int]
    """Those that lose their last certificate."""


class RevokeCertificates(_Command, frozen=True, tag="RevokeCertificates"):
    """The client has connected with a certificate that was registered after those with `serials`."""

    client: int
    serials: list[int]


class RevokeClient(RequestedCommand, frozen=True, tag="RevokeClient"):
    client: int


class AbandonedRun(msgspec.Struct, frozen=True):
    """A run whose trial has failed."""

    run_id: str
    committed_steps: int
    reason: str

    def __str__(self) -> str:
        return f"run {self.run_id} was abandoned after step {self.committed_steps:,}: {self.reason}"


class Predecessor(msgspec.Struct, frozen=True):
    """The run that a `StartRun` abandons, and what the new run inherits from it."""

    run: AbandonedRun
    holdings: dict[int, int]
    membership: "tuple[DepartClients, AcceptLoss, AcceptInputs]"
    """The first commands of the new run."""
    learning_rate_factor: float


class StartRun(_Command, frozen=True, tag="StartRun"):
    run_id: bytes
    settings: RunSettings
    initial_weights_digest: bytes | None = None
    pause_step: int | None = None
    predecessor: Predecessor | None = None


class InitializeRun(_Command, frozen=True, tag="InitializeRun"):
    """Fixes the initial weights and every automatic setting."""

    fingerprint: bytes
    layout: Layout
    pipeline: PipelineSettings
    total_steps: int
    """The learning-rate horizon."""
    gradient_bytes: int
    weights_digest: bytes
    state_digest: bytes
    schedule: WindowSchedule | None = None

    def get_schedule(self) -> WindowSchedule:
        """Return the trainer's first schedule, or else that of `pipeline`."""
        is_frozen = self.gradient_bytes == 0
        reason = "the client model has no trainable parameters" if is_frozen else ""
        return self.schedule or WindowSchedule(
            self.pipeline.window_steps, self.pipeline.pipeline_depth, not is_frozen, reason
        )


class RecordHoldings(_Command, frozen=True, tag="RecordHoldings"):
    """Raises the holdings of clients that have answered an inventory round, even if no epoch opens."""

    sample_counts: dict[int, int]


class OpenEpoch(_Command, frozen=True, tag="OpenEpoch"):
    """Fixes an epoch's membership. With head slots, it takes effect when the boundary step commits."""

    epoch: int
    allocations: list[Allocation | None] = msgspec.field(name="shares")
    """Indexed by client; None for a client that is not a member."""
    head_slots: bytes
    total_steps: int | None = None
    """Corrects the learning-rate horizon of a `ContinueRun` that no step has followed yet."""
    extended_total_steps: int | None = None
    """The horizon once the epoch has begun, if a client that enters takes the run beyond the current one."""
    split_summaries: dict[int, bytes] = {}
    """By client; see `gpsl.client.validation.split_summary`."""


class ReopenEpoch(_Command, frozen=True, tag="ReopenEpoch"):
    """Fixes the membership of a continued run's epoch that had only lent its head to the last step."""

    allocations: list[Allocation | None]
    """None for a client that keeps its earlier allocation, if any, and stays departed."""
    total_steps: int | None = None
    split_summaries: dict[int, bytes] = {}

    def merge_allocations(self, previous: list[Allocation | None]) -> list[Allocation | None]:
        return [new or old for new, old in itertools.zip_longest(self.allocations, previous)]


class VoidOpening(_Command, frozen=True, tag="VoidOpening"):
    """Voids the pending `OpenEpoch`, because one of its head samples is unreadable."""

    client: int
    detail: str


class DrawBlock(_Command, frozen=True, tag="DrawBlock"):
    epoch: int
    block: int
    slots: bytes


class CommitWindow(_Command, frozen=True, tag="CommitWindow"):
    window: int
    attempt: int
    step_count: int
    samples_digest: bytes
    """SHA-256 of the window's clients (uint16) followed by its positions (uint32), in slot order."""
    weights_digest: bytes
    state_digest: bytes
    mean_loss: float
    requested_at: float
    """The Unix time of the window's first forward request in this attempt."""
    schedule: WindowSchedule | None = None
    """Replaces the schedule for the windows that are not planned yet. None leaves it unchanged."""
    planned_steps: int = 0
    """The last step of the planned windows. Up to it, the slots of this window's substitutes are holes."""
    max_substitute_rounds: int | None = 64
    """`gpsl.sampling.substitution.MAX_ROUNDS`. `decode_record` sets None, for no limit, before format 5."""


class RescaleGradients(_Command, frozen=True, tag="RescaleGradients"):
    """Sets the fixed-point units of the weight gradients, because the next window's sum was out of range.

    A client that leaves before that window commits voids it, since the window's samples then differ.
    """

    exponents: tuple[int, ...]


class Departure(msgspec.Struct, frozen=True):
    client: int
    reason: DepartureReason
    step: int
    dropped_samples: int
    may_return: bool
    """Whether the client may be readmitted within this epoch."""
    detail: str = ""
    sample_count: int | None = None
    """The client's answer to the inventory round that this departure ends, if any."""
    last_known_count: int | None = None
    """Stands for its holdings in the reports of losses, while it has none in this run."""
    has_reconnected: bool = False

    @property
    def is_exclusion(self) -> bool:
        """Whether an operator has dropped the client and not added it again."""
        return self.reason in ("operator", "revoked") and not self.may_return

    @property
    def implies_offline(self) -> bool:
        return self.reason in ("announced", "no_contact", "accepted") and not self.has_reconnected


class Withdrawal(msgspec.Struct, frozen=True):
    """The windows that were planned when a client left. Its slots in them are holes."""

    step: int = 0
    planned_steps: int = 0
    attempt: int = 0
    """The attempt that may commit them without the samples that the client has recorded for them."""

    def contains_window(self, attempt: int, completed_steps: int) -> bool:
        return attempt == self.attempt and self.step <= completed_steps < self.planned_steps


class DepartClients(RequestedCommand, frozen=True, tag="DepartClients"):
    """Drops the unused samples of clients. Like the next three commands, it voids a pending `OpenEpoch`."""

    departures: list[Departure]
    withdrawal: Withdrawal = Withdrawal()


class DeferClients(_Command, frozen=True, tag="DeferClients"):
    """Lets training go on without clients, within the limits of `gpsl.sampling.deferral`. Drops nothing."""

    clients: list[int]
    withdrawal: Withdrawal


class RecordPresence(_Command, frozen=True, tag="RecordPresence"):
    """Departed clients have had a session again, so a later leader awaits them before an epoch too."""

    clients: list[int]


class RecordLeave(_Command, frozen=True, tag="RecordLeave"):
    """A client has announced its departure from a finished run, or is back. A continuation departs it."""

    client: int
    is_leaving: bool


class AdmitClient(_Command, frozen=True, tag="AdmitClient"):
    """Makes a departed client a member of the epoch that opened without it, so that it can return."""

    client: int
    step: int
    allocation: Allocation
    offsets: bytes
    """The uint32 offsets of its later slots in the new sequence. It has missed the others."""
    total_steps: int | None = None
    """The new learning-rate horizon, if the client's samples take the run beyond the current one."""
    split_summaries: dict[int, bytes] = {}


class DropMissedSamples(_Command, frozen=True, tag="DropMissedSamples"):
    """Makes the drop of a departed client's missed slots final, so that it can return with its later ones."""

    client: int
    step: int
    sample_count: int


class ReadmitClient(_Command, frozen=True, tag="ReadmitClient"):
    client: int
    step: int
    offsets: bytes
    """The uint32 offsets of its missed slots in the new sequence after the `planned_slots`."""
    planned_steps: int = 0
    """The last step of the planned windows that keep their samples, or 0 if none does."""
    planned_slots: int = 0
    """The slots that those windows consume."""
    hole_slots: bytes = b""
    """The uint32 offsets of the client's holes among them."""
    limits_share: bool = True
    """Whether a departed client's missed slots count as a deferral. Not before format 5."""
    total_steps: int | None = None
    """As in `AdmitClient`."""


class DropSamples(_Command, frozen=True, tag="DropSamples"):
    client: int
    step: int
    positions: list[int]
    detail: str
    is_substituted: bool = False
    """Whether their slots are holes. Up to format 3 they were skipped."""


class SkipBackward(_Command, frozen=True, tag="SkipBackward"):
    """Removes the backward phase of planned windows, which makes them partial steps. Only format 4 has it."""

    windows: list[int]


class RestoreBackward(_Command, frozen=True, tag="RestoreBackward"):
    """Reverts `SkipBackward` for windows that had not committed before the upgrade."""

    windows: list[int]


UNKNOWN_ATTEMPT = 2**32 - 1
"""Below the attempts of any term. The seal of a window that 0.3.0 had planned has it, and no checksums."""


class SealWindow(_Command, frozen=True, tag="SealWindow"):
    """Fixes the rows and the inputs of the first unsealed window, before its gradient sum can be read."""

    window_index: int
    attempt: int
    step_count: int
    input_checksum: bytes
    """Of its activations and labels."""
    gradient_checksum: bytes
    """Of its last step's activation gradients, which depend on the learning rates of the steps before."""
    has_changed_rows: bool = False
    """Whether 0.3.0 may have summed it with other rows. No repetition matches such a seal."""


class UnsealWindows(_Command, frozen=True, tag="UnsealWindows"):
    """No replica has read the sums of the windows from `first_window` on, and none can any more."""

    first_window: int


class DiscardSealedWindows(_Command, frozen=True, tag="DiscardSealedWindows"):
    """Drops the samples of sealed windows, so that no later sum of this epoch contains one of them."""

    step: int
    positions: dict[int, list[int]]
    """By client. Their slots are holes."""
    kept_window_count: int = 0
    """This many of the oldest stay sealed."""

    @property
    def sample_count(self) -> int:
        return sum(map(len, self.positions.values()))


class AcceptLoss(RequestedCommand, frozen=True, tag="AcceptLoss"):
    """Exempts samples from the drop guard for the rest of the run. Both fields are indexed by client."""

    shortfalls: dict[int, int]
    """By how many samples its list may be shorter than its holdings."""
    unreadable_counts: dict[int, int]
    """The end of an epoch lowers each to the count that the epoch had."""


class AcceptInputs(_Command, frozen=True, tag="AcceptInputs"):
    """Lifts the limits on the inputs and labels in `Allocation` for the rest of the run."""

    clients: list[int]


class PauseRun(RequestedCommand, frozen=True, tag="PauseRun"):
    """Commits no window after the one that contains step `step`. None resumes the run."""

    step: int | None
    error: str = ""
    """The failure that paused the run, if it was not an operator."""


class ContinueRun(RequestedCommand, frozen=True, tag="ContinueRun"):
    """Resumes a paused or finished run with other limits or another rate, and with its optimizer state."""

    request_id: bytes
    epochs: int
    max_steps: int | None
    total_steps: int
    """The new learning-rate horizon. The schedulers continue as if the run had always had it."""
    learning_rate_factor: float
    """Multiplies the schedulers' rates."""
    replans_windows: bool
    """Discards all planned windows but the first, so that finished client layers train again at once."""

    def update_settings(self, settings: RunSettings) -> RunSettings:
        training = msgspec.structs.replace(settings.training, epochs=self.epochs, max_steps=self.max_steps)
        return msgspec.structs.replace(settings, training=training)


class ChangeSettings(RequestedCommand, frozen=True, tag="ChangeSettings"):
    values: dict[str, SettingValue]
    """By key of the `[cluster]` table."""

    def __str__(self) -> str:
        return ", ".join(f"cluster.{key} = {value!r}" for key, value in self.values.items())

    def update_settings(self, settings: RunSettings) -> RunSettings:
        return msgspec.structs.replace(
            settings, cluster=msgspec.structs.replace(settings.cluster, **self.values)
        )


class StopRun(_Command, frozen=True, tag="StopRun"):
    pass


class ClientMetrics(msgspec.Struct, frozen=True):
    client: int
    sample_count: int
    metrics: dict[str, float]


class RecordEvaluation(_Command, frozen=True, tag="RecordEvaluation"):
    step: int
    sample_count: int
    metrics: dict[str, float]
    clients: list[ClientMetrics]
    missing_clients: list[int]
    error: str = ""
    unreadable_samples: dict[int, int] = {}
    """The count of unreadable validation samples, by client. Optional in both formats."""
    is_partial: bool = False
    """Whether `missing_clients` has a client that had not departed, but failed or did not answer in time."""
    non_finite_metrics: list[str] = []
    """The names that `metrics` lacks because the value is NaN or infinite."""
    is_compared_by_client: bool = False
    """False before format 4, whose early stopping compared the pooled values even of different clients."""
    is_ranked: bool = False
    """False before format 5, whose early stopping compared it only with the best one so far."""
    skipped_samples: dict[int, int] = {}
    """By client, the count of validation samples that are left out because they may have been trained on."""


class Build(msgspec.Struct, frozen=True):
    """What must be equal on two replicas for their weights to be bit-identical."""

    release: str
    torch_version: str
    cpu_class: str
    has_native_kernel: bool
    device: str
    libraries: dict[str, str] = {}
    """The versions of NumPy and of the packages that build on PyTorch."""
    task_digest: str = ""
    """Of the Task's source files. Empty before format 5, and until the trainer has loaded the Task."""
    former_task_digest: str | None = None
    """The `code_digest` that format 5, which covered fewer files, has for this code. None before format 6."""

    @property
    def code_digest(self) -> str:
        """`task_digest` without the CPU's bfloat16 instructions, which may follow it."""
        return "" if self.task_digest.startswith("with ") else self.task_digest.partition(" ")[0]

    def has_same_code(self, recorded: "Build") -> bool:
        """Return whether this build has the Task code of the `recorded` one, in any stored format."""
        is_former_match = (
            recorded.former_task_digest is None and recorded.code_digest == self.former_task_digest
        )
        return is_former_match or recorded.code_digest in ("", self.code_digest)

    def has_same_arithmetic(self, other: "Build") -> bool:
        """Replicas of different releases refuse each other, and a Task uses no package that only one has."""
        shared_names = self.libraries.keys() & other.libraries.keys()
        task_digest = other.task_digest and (self.task_digest or other.task_digest)
        if self.has_same_code(other):
            task_digest = task_digest.replace(self.code_digest, other.code_digest).lstrip()
        is_equal = other == msgspec.structs.replace(
            self,
            release=other.release,
            libraries=other.libraries,
            task_digest=task_digest,
            former_task_digest=other.former_task_digest,
        )
        return is_equal and all(self.libraries[name] == other.libraries[name] for name in shared_names)

    def __str__(self) -> str:
        kernel = "native kernel" if self.has_native_kernel else "no native kernel"
        versions = {"gpsl": self.release, "PyTorch": self.torch_version} | self.libraries
        libraries = ", ".join(f"{name} {version}" for name, version in versions.items())
        task = self.task_digest and f", Task code {self.task_digest}"
        return f"{libraries}, {self.cpu_class}, {kernel}, device {self.device}{task}"


class RecordBuild(RequestedCommand, frozen=True, tag="RecordBuild"):
    """Written by a run's first leader, after an upgrade of gpsl, and by `gpsl replicas accept-build`."""

    step: int
    replica_id: int
    build: Build


class ClientActivity(msgspec.Struct, frozen=True, array_like=True, gc=False):
    waited_s: float = 0.0
    """The client's share of the time in which training waited for clients."""
    uploaded_bytes: int = 0
    downloaded_bytes: int = 0


class RecordActivity(_Command, frozen=True, tag="RecordActivity"):
    activities: dict[int, ClientActivity]
    """By client, since the leader's previous record. They never affect training."""


class RecordTimers(_Command, frozen=True, tag="RecordTimers"):
    """The departure timers that the next leader inherits, by client. Replaces the previous record."""

    silent_s: dict[int, float] = {}
    waiting_s: dict[int, float] = {}
    excluded_load_s: dict[int, float] = {}
    """The load time that has not counted as waiting since the client's last reply."""


Command = (
    RecordRequest
    | RegisterClients
    | RecordExpiry
    | RestoreRevocations
    | RevokeCertificates
    | RevokeClient
    | StartRun
    | InitializeRun
    | RecordHoldings
    | OpenEpoch
    | ReopenEpoch
    | VoidOpening
    | DrawBlock
    | CommitWindow
    | RescaleGradients
    | DepartClients
    | DeferClients
    | RecordPresence
    | RecordLeave
    | AdmitClient
    | DropMissedSamples
    | ReadmitClient
    | DropSamples
    | SkipBackward
    | RestoreBackward
    | SealWindow
    | UnsealWindows
    | DiscardSealedWindows
    | AcceptLoss
    | AcceptInputs
    | PauseRun
    | ContinueRun
    | ChangeSettings
    | StopRun
    | RecordEvaluation
    | RecordBuild
    | RecordActivity
    | RecordTimers
)


class Record(msgspec.Struct, frozen=True, array_like=True):
    """The payload of one log entry."""

    format_version: int
    time: float
    """The leader's Unix time at the proposal."""
    operator: str
    """The operator who ordered the command; empty if the leader did."""
    command: Command


class InvalidCommandError(GpslError):
    """A command has a value that the ledger's format excludes."""


_decoder = msgspec.msgpack.Decoder(Record)


def add_activities(
    totals: dict[int, ClientActivity], additions: Iterable[tuple[int, ClientActivity]]
) -> None:
    for client, addition in additions:
        total = totals.get(client)
        totals[client] = (
            addition
            if total is None
            else ClientActivity(
                total.waited_s + addition.waited_s,
                total.uploaded_bytes + addition.uploaded_bytes,
                total.downloaded_bytes + addition.downloaded_bytes,
            )
        )


def rank_activities(
    activities: dict[int, ClientActivity], max_count: int | None = None
) -> list[tuple[int, ClientActivity]]:
    """Return the clients that training waited for longest first."""
    return heapq.nsmallest(
        max_count or len(activities), activities.items(), key=lambda item: (-item[1].waited_s, item[0])
    )


def encode_record(command: Command, time: float, operator: str = "") -> bytes:
    return msgspec.msgpack.encode(Record(LEDGER_FORMAT_VERSION, time, operator, command))


def encode_valid_record(command: Command, time: float, operator: str) -> bytes:
    """Raise `InvalidCommandError` unless every replica can decode the result."""
    try:
        payload = encode_record(command, time, operator)
        _decoder.decode(payload)
    except (msgspec.MsgspecError, OverflowError, UnicodeError, RecursionError) as error:
        raise InvalidCommandError(f"the ledger cannot store {type(command).__name__}: {error}") from error
    return payload


def decode_record(payload: bytes) -> Record:
    try:
        record = _decoder.decode(payload)
    except msgspec.DecodeError as error:
        raise GpslError(f"a ledger entry is not of format 1 to {LEDGER_FORMAT_VERSION}: {error}") from error
    if not 1 <= record.format_version <= LEDGER_FORMAT_VERSION:
        raise GpslError(f"a ledger entry has format {record.format_version}; upgrade gpsl to read it")
    if record.format_version < 5:
        return msgspec.structs.replace(record, command=_upgrade_command(record.command))
    return record


def _upgrade_command(command: Command) -> Command:
    """Return a command of format 1 to 4 without the defaults that have changed since."""
    if isinstance(command, CommitWindow):
        return msgspec.structs.replace(command, max_substitute_rounds=None)
    if isinstance(command, ReadmitClient):
        return msgspec.structs.replace(command, limits_share=False)
    if isinstance(command, StartRun):
        settings = msgspec.structs.replace(
            command.settings,
            training=command.settings.training.apply_former_default(),
            cluster=command.settings.cluster.remove_former_default(),
        )
        return msgspec.structs.replace(command, settings=settings)
    return command
