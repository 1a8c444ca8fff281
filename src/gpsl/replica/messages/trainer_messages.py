"""The messages between the coordinator and the trainer. This module does not import torch."""

import math

import msgspec

from gpsl.ledger.commands import Build, RecordEvaluation
from gpsl.ledger.layout import Layout, RowType
from gpsl.ledger.logged_values import ValueSums
from gpsl.protocol.fixed_point import GradientFormat
from gpsl.replica.messages.window_buffer import WindowSpan
from gpsl.schedule.memory import TensorSizes
from gpsl.settings import AssignedRates, PipelineSettings, RateChange, RunSettings, WindowSchedule
from gpsl.transport.framing import Message
from gpsl.transport.shared_buffer import Blob


class PackageConfig(msgspec.Struct):
    bundle_directory: str
    task_directory: str
    """Receives the files of the run's Task package."""


class WorkerPort(msgspec.Struct):
    host: str
    number: int
    bundle_directory: str


class TrainerConfig(msgspec.Struct):
    device: str
    consensus_directory: str
    arena_descriptor: int
    buffer_descriptor: int = -1
    packages: PackageConfig | None = None
    """None if the replica runs no Task package."""
    worker_port: WorkerPort | None = None
    """The trainer listens on it while its run has `trainer_shards`."""


class RunPlan(msgspec.Struct, frozen=True):
    """The committed values, besides the settings and the state, on which training depends."""

    pipeline: PipelineSettings
    total_steps: int
    layout: Layout
    learning_rate_factor: float = 1.0
    rate_change: RateChange | None = None
    assigned_rates: AssignedRates = "refuse"


class Prepare(Message):
    """Import the Task and build its models. Followers do this too, so that a failover finds them warm."""

    run_id: bytes
    settings: RunSettings


class Initialize(Message):
    training_pass: int
    pipeline: PipelineSettings
    total_steps: int
    initial_weights_digest: bytes | None


class Restore(Message):
    """Discard all speculative work and continue from a committed state."""

    training_pass: int
    plan: RunPlan
    state_digest: bytes


class PreloadState(Message):
    """A follower keeps this state in memory, so that its first `Restore` reads little. It has no reply."""

    state_digest: bytes


class EndTrainingPass(Message):
    """Answered with `TrainingPassEnded`, after which the trainer never touches the training pass's spans."""

    training_pass: int


class TrainWindow(Message):
    """Run a window's server-side steps, and replace its activations with their gradients."""

    training_pass: int
    window: int
    completed_steps: int
    span: WindowSpan
    weights_version: int = 0
    """The count of windows that the client-side weights behind `activations` include."""
    trains_client: bool = True
    """If False, the window has no gradients."""
    weights: memoryview | None = None
    """The client-side weights of `weights_version`, which computed the activations."""
    repeats_weights: bool = False
    """If True, `weights` is omitted, and equals that of the previous `TrainWindow`."""
    is_grouped: bool = False
    """If True, the window needs no `ApplyGradient`, and only a `SaveState` saves its result."""


class SaveState(Message):
    """Save the state after all grouped windows that were requested so far. Answered with `StateSaved`."""

    training_pass: int


class ApplyGradient(Message):
    """Finish a window: run its client-side step, if any, with the sum of its clients' gradients."""

    training_pass: int
    window: int
    sum_indices: list[int]
    """The gateways that have written a partial sum into the window's span."""
    gradient_format: GradientFormat
    sum_key: bytes = b""
    """Removes the key holder's mask from the sum. Empty if the sum has no such mask."""


class BeginEvaluation(Message):
    evaluation_id: int
    layout: Layout
    state_digest: bytes
    thread_count: int = 1


class EvaluateRows(Message):
    evaluation_id: int
    client: int
    activations: memoryview
    labels: memoryview
    label_type: RowType | None = None
    """None: that of the training labels."""
    is_first: bool = False
    """Whether the rows replace the client's earlier ones."""
    sample_keys: bytes = b""


class FinishEvaluation(Message):
    evaluation_id: int
    step: int
    missing_clients: list[int]
    keeps_samples: bool = False
    """Whether the reply has the result of each sample."""


class EndEvaluation(Message):
    """No evaluation is running, so the trainer releases the rows of an unfinished one. It has no reply."""


class WorkersChanged(Message):
    worker_count: int


class TrainerStarted(Message):
    build: Build


class Prepared(Message):
    run_id: bytes
    fingerprint: bytes
    sizes: TensorSizes
    """The tensor sizes, without those of a sample, which only the clients know."""
    has_validation: bool
    gradient_sizes: tuple[int, ...] = ()
    """The element count of each trainable client-side parameter that is not empty."""
    definition_digest: bytes = b""
    """What a client must match. Unlike `fingerprint`, the ledger does not store it."""
    task_digest: str = ""
    """See `Build`."""
    task_sources: dict[str, bytes] = msgspec.field(default_factory=dict)
    """The imported content of each file that `task_digest` covers, by path."""
    task_files: dict[str, bytes] = msgspec.field(default_factory=dict)
    """The digest of each of those files, by its relative name."""
    former_task_digest: str = ""
    """See `Build`."""
    unaveraged_weight_bytes: int | None = None
    """The size of the leading part of the client-side weights, which determines a row. None means all."""
    data_digests: dict[str, str] = msgspec.field(default_factory=dict)
    """See `Build`."""
    client_data_files: dict[str, bytes] = msgspec.field(default_factory=dict)
    """See `Announcement.data_files`."""
    data_paths: dict[str, str] = msgspec.field(default_factory=dict)
    """The path of each file in `data_digests`."""

    def get_tensor_sizes(self, layout: Layout) -> TensorSizes:
        return msgspec.structs.replace(
            self.sizes,
            sample_bytes=layout.activation.row_bytes + layout.label.row_bytes,
            cut_value_count=math.prod(layout.activation.shape),
        )


class Initialized(Message):
    training_pass: int
    weights: Blob
    state: Blob
    schedule: WindowSchedule | None = None
    """None selects the one in the pipeline settings."""
    state_parts: list[Blob] = msgspec.field(default_factory=list)


class WindowTrained(Message):
    training_pass: int
    window: int
    input_checksum: bytes = b""
    gradient_checksum: bytes = b""
    """Both as in `SealWindow`. Empty for a window without a backward phase."""
    mean_loss: float = 0.0
    step_s: float = 0.0
    value_sums: ValueSums = msgspec.field(default_factory=dict)
    """These three are as in `WindowFinished`. Set only for a grouped window."""


class StateSaved(Message):
    """The fields are as in `WindowFinished`."""

    training_pass: int
    weights: Blob
    state: Blob
    state_parts: list[Blob]


class EarlyStateParts(Message):
    """The new parts of the next state to commit, which are known before its backward phase ends."""

    training_pass: int
    parts: list[Blob]


class WindowFinished(Message):
    training_pass: int
    window: int
    mean_loss: float
    weights: Blob
    state: Blob
    schedule: WindowSchedule | None = None
    """None leaves it unchanged. It must follow from `state` and committed values alone."""
    step_s: float = 0.0
    """The mean time of the window's server-side steps."""
    state_parts: list[Blob] = msgspec.field(default_factory=list)
    """The blobs that `state` refers to. The content is None if the previous state has that part too."""
    value_sums: ValueSums = msgspec.field(default_factory=dict)
    """What `Task.log_value` has received."""


class TrainerHeartbeat(Message):
    """Sent by another thread than the one that computes, after each half second without a reply."""

    operation: str
    """A request's name, or that of a server-side step. Empty if the trainer is idle."""
    operation_count: int
    longest_s: float | None
    """Of this run's earlier operations with that name; None if they are too few."""


class GradientOutOfRange(Message):
    """The training pass has ended at an `ApplyGradient` whose sum needs other units."""

    training_pass: int
    exponents: tuple[int, ...]


class TrainingPassEnded(Message):
    training_pass: int


class PackageUnreadable(Message):
    """The answer to `Prepare` if the package's blob is damaged, or has not reached this follower yet."""

    run_id: bytes
    digest: bytes
    is_missing: bool
    extraction_problem: str = ""
    """Set if the blob is intact, but this replica's disk is full or fails."""


class StateUnreadable(Message):
    """The blob that a request names is corrupt, or has been deleted because the request is obsolete."""

    request_id: int
    """The training pass or the evaluation."""
    detail: str
    digest: bytes | None = None


class TrainerFailed(Message):
    training_pass: int | None
    """None if `Prepare` failed."""
    detail: str
    is_device_error: bool = False
    """If True, the process cannot use its device again."""
    abandons_run: bool = False
    """If True, training diverged under a provisional schedule, so the run's successor may succeed."""
    run_id: bytes | None = None
    """The run id of the last `Prepare`."""


class EvaluationBegun(Message):
    evaluation_id: int
    weights: memoryview
    weights_version: int | None = None
    """None if `weights` are the newest of the state."""


class RowsEvaluated(Message):
    evaluation_id: int
    client: int


class EvaluationFinished(Message):
    evaluation_id: int
    result: RecordEvaluation
    samples: Blob | None = None


class EvaluationFailed(Message):
    evaluation_id: int
    detail: str
    is_device_error: bool = False


EvaluationRequest = BeginEvaluation | EvaluateRows | FinishEvaluation
EvaluationReply = EvaluationBegun | RowsEvaluated | EvaluationFinished | EvaluationFailed
TrainerRequest = (
    Prepare
    | Initialize
    | Restore
    | PreloadState
    | SaveState
    | EndTrainingPass
    | TrainWindow
    | ApplyGradient
    | EvaluationRequest
    | EndEvaluation
)
TrainerReply = (
    Prepared
    | Initialized
    | WindowTrained
    | EarlyStateParts
    | StateSaved
    | WindowFinished
    | GradientOutOfRange
    | TrainingPassEnded
    | StateUnreadable
    | TrainerFailed
    | PackageUnreadable
    | TrainerHeartbeat
    | TrainerStarted
    | WorkersChanged
    | EvaluationReply
)
