"""The commands that start, pause, continue and stop a run."""

import msgspec

from gpsl.ledger.commands.base import BaseCommand, RequestedCommand
from gpsl.ledger.commands.build import Build
from gpsl.ledger.commands.membership import (
    AcceptInputs,
    AcceptLoss,
    DepartClients,
)
from gpsl.ledger.layout import Layout
from gpsl.settings import (
    PipelineSettings,
    RunSettings,
    SettingValue,
    TaskPackage,
    TrainingSettings,
    WindowSchedule,
)


class AbandonedRun(msgspec.Struct, frozen=True):
    """A run that its schedule has abandoned and replaced by a successor."""

    run_id: str
    committed_steps: int
    reason: str

    def __str__(self) -> str:
        return f"run {self.run_id} was abandoned after step {self.committed_steps:,}: {self.reason}"


class Predecessor(msgspec.Struct, frozen=True):
    """The run that a `StartRun` abandons, and what the new run inherits from it."""

    run: AbandonedRun
    max_sample_counts: dict[int, int] = msgspec.field(name="holdings")
    membership: "tuple[DepartClients, AcceptLoss, AcceptInputs]"
    """The first commands of the new run."""
    learning_rate_factor: float
    build: Build | None = None
    """None before format 7."""


class StartRun(BaseCommand, frozen=True, tag="StartRun"):
    run_id: bytes
    settings: RunSettings
    initial_weights_digest: bytes | None = None
    pause_step: int | None = None
    predecessor: Predecessor | None = None
    suspends_training_run: bool = False
    """Whether the last training run can be reopened afterwards. From format 7 on, an evaluation sets it."""
    is_obsolete: bool = False
    """Whether a release before 0.6.0 created the run. `decode_record` sets it. Such a run never trains."""


class ReopenRun(BaseCommand, frozen=True, tag="ReopenRun"):
    """Replaces an ended evaluation with the suspended training run, in the state that it had."""

    run_id: bytes
    package: TaskPackage | None = None
    """A new signature, since clients refuse one that is older than the evaluation's. None keeps the run's."""


class QueueRun(BaseCommand, frozen=True, tag="QueueRun"):
    """Appends a run to the queue. This entry adds its blobs, so the later entry with `start` adds none."""

    start: StartRun


class DeleteRun(BaseCommand, frozen=True, tag="DeleteRun"):
    """Removes a queued run, or releases the blobs of an ended one. The run's entries stay for the audit."""

    run_id: bytes


class InitializeRun(BaseCommand, frozen=True, tag="InitializeRun"):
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
    state_parts: tuple[bytes, ...] = ()

    def has_grouped_commits(self, training: TrainingSettings) -> bool:
        """Return whether measured costs decide the steps of each commit, on which no result then depends."""
        return self.gradient_bytes == 0 and not training.has_explicit_windows

    def get_schedule(self) -> WindowSchedule:
        """Return the trainer's first schedule, or else that of `pipeline`."""
        is_frozen = self.gradient_bytes == 0
        reason = "the client model has no trainable parameters" if is_frozen else ""
        return self.schedule or WindowSchedule(
            self.pipeline.window_steps, self.pipeline.pipeline_depth, not is_frozen, reason
        )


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
    is_for_suspended_run: bool = False

    def __str__(self) -> str:
        return ", ".join(f"cluster.{key} = {value!r}" for key, value in self.values.items())

    def update_settings(self, settings: RunSettings) -> RunSettings:
        return msgspec.structs.replace(
            settings, cluster=msgspec.structs.replace(settings.cluster, **self.values)
        )


class SignPackage(RequestedCommand, frozen=True, tag="SignPackage"):
    """Renews the signature of the run's Task package, whose signed values stay the same."""

    package: TaskPackage
    queued_run_id: bytes = b""
    """Empty for the current run."""

    def update_settings(self, settings: RunSettings) -> RunSettings:
        return msgspec.structs.replace(settings, package=self.package)


class StopRun(BaseCommand, frozen=True, tag="StopRun"):
    is_for_suspended_run: bool = False
    """Whether it ends the continuation of the training run that the current evaluation has suspended."""
