"""The history of one run as the ledger alone implies it.

A row is one sample of one committed step. Rows are numbered across the run, so row r belongs to step
r // B + 1. The rows of an epoch are consecutive.
"""

import dataclasses
import functools
import hashlib
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from gpsl.audit.replay.deferred_steps import DeferredSteps
from gpsl.audit.replay.epoch_replay import CLIENT_DTYPE, UINT32, Array, EpochReplay
from gpsl.audit.replay.schedule_replay import ScheduleReplay
from gpsl.audit.result import Drop, Findings
from gpsl.audit.spill import SpillArray, SpillList
from gpsl.consensus.interface import Entry
from gpsl.deciles import assign_size_deciles
from gpsl.errors import GpslError
from gpsl.ledger import commands
from gpsl.ledger.chain import LINK_BYTES
from gpsl.ledger.commands import StartRun
from gpsl.settings import RunSettings

COMMIT_DTYPE = np.dtype(
    [
        ("completed_steps", np.int64),  # The number of steps up to the end of this window.
        ("attempt", np.uint64),
        ("term", np.uint64),
        ("time", float),
        ("requested_at", float),
        ("mean_loss", float),
        ("is_revisable", bool),  # It may have holes, and so several revisions in a client's records.
        ("is_stored", bool),  # Its rows came from the row store.
        ("row_checksum", np.uint64),
        ("first_checksum_offset", np.int64),
    ]
)
LOGGED_VALUE_DTYPE = np.dtype([("value", float), ("completed_steps", np.int64), ("time", float)])


class LoggedCommand(NamedTuple):
    log_index: int
    term: int
    time: float
    digest: bytes
    """The SHA-256 of the payload, for the commands that the chain covers."""
    command: commands.Command


@dataclasses.dataclass(eq=False)
class RunLog:
    start: commands.StartRun
    client_names: list[str]
    initial_clients: set[int]
    """The clients with a valid certificate when the run started."""
    entries: SpillList[Entry]
    """The ledger entries while the run was current, and those that applied to it while it was suspended."""
    successor: StartRun | commands.ReopenRun | None = None
    recovery_losses: list[str] = dataclasses.field(default_factory=list)
    """Those in the ledger, at least up to the end of this run."""

    def iterate_commands(self) -> Iterator[LoggedCommand]:
        for entry in self.entries:
            record = commands.decode_record(entry.payload)
            if isinstance(command := record.command, StartRun):
                for inherited in command.predecessor.membership if command.predecessor else ():
                    yield LoggedCommand(entry.index, entry.term, record.time, b"", inherited)
            else:
                is_link = isinstance(command, (commands.InitializeRun, commands.CommitWindow))
                digest = hashlib.sha256(entry.payload).digest() if is_link else b""
                yield LoggedCommand(entry.index, entry.term, record.time, digest, command)


class RecomputedChain(SpillArray):
    """The links that the ledger implies, as a `gpsl.ledger.chain.ChainStore` that only appends."""

    def __init__(self) -> None:
        super().__init__((np.uint8, LINK_BYTES))

    def read_links(self, first_index: int, link_count: int) -> bytes:
        return self[first_index : first_index + link_count].tobytes()

    def write_links(self, first_index: int, links: bytes) -> None:
        assert first_index == len(self)
        self.append_items(links)

    def get_link_count(self) -> int:
        return len(self)


class Stratum(NamedTuple):
    """Consecutive rows that are drawn from one pool: a head, or an epoch between membership changes."""

    first_row: int
    first_slot: int
    """`first_row` plus the slots of unreadable samples before it."""
    pool: Array


@dataclasses.dataclass
class History:
    run_id: bytes
    settings: RunSettings
    client_names: list[str]
    initialization: commands.InitializeRun | None = None
    published_digests: set[bytes] = dataclasses.field(default_factory=set)
    schedule: ScheduleReplay | None = None
    step_count: int = 0
    commits: SpillArray = dataclasses.field(default_factory=lambda: SpillArray(COMMIT_DTYPE))
    """Indexed by window."""
    logged_values: dict[str, SpillArray] = dataclasses.field(default_factory=dict)
    """By name, the records of `LOGGED_VALUE_DTYPE`."""
    chain: RecomputedChain = dataclasses.field(default_factory=RecomputedChain)
    row_clients: SpillArray = dataclasses.field(default_factory=lambda: SpillArray(CLIENT_DTYPE))
    row_positions: SpillArray = dataclasses.field(default_factory=lambda: SpillArray(UINT32))
    unreadable_slots: list[tuple[int, int]] = dataclasses.field(default_factory=list)
    """For each tested slot without a row (`gpsl.audit.checks.strata`), the next row and its client."""
    strata: list[Stratum] = dataclasses.field(default_factory=list)
    censored_strata: list[int] = dataclasses.field(default_factory=list)
    """The indices of those that end at the next slot of a removed client."""
    epochs: list[EpochReplay] = dataclasses.field(default_factory=list)
    drops: list[Drop] = dataclasses.field(default_factory=list)
    deferrals: DeferredSteps = dataclasses.field(default_factory=DeferredSteps)
    evaluations: list[commands.RecordEvaluation] = dataclasses.field(default_factory=list)
    continuations: list[tuple[int, commands.ContinueRun]] = dataclasses.field(default_factory=list)
    """Each `ContinueRun` with the step count at its commit. `settings` has the last one's limits."""
    invalidated_ranges: dict[int, list[commands.InvalidatedWindowRange]] = dataclasses.field(
        default_factory=dict
    )
    """By client."""
    builds: list[commands.RecordBuild] = dataclasses.field(default_factory=list)
    activities: dict[int, commands.ClientActivity] = dataclasses.field(default_factory=dict)
    leads: list[commands.LeadSummary] = dataclasses.field(default_factory=list)
    is_finished: bool = False
    is_stopped: bool = False
    abandonment: commands.AbandonedRun | None = None
    predecessor: commands.Predecessor | None = None

    @property
    def batch_size(self) -> int:
        return self.settings.training.batch_size

    @property
    def own_epochs(self) -> list[EpochReplay]:
        """The run's epochs, without the one after the last, which only lends samples to the last step."""
        return self.epochs[: self.settings.training.epochs]

    @property
    def skipped_backward_windows(self) -> set[int]:
        return self.schedule.skipped_backward_windows if self.schedule else set()

    @property
    def is_exact(self) -> bool:
        """The audit's own result for `RunState.is_exact`."""
        if not (self.schedule and self.initialization and self.commits):
            return True
        is_synchronous = self.schedule.max_staleness_steps == self.schedule.client_training_fraction == 1
        has_deferral = self.deferrals.count_steps(self.step_count)[0] > 0
        is_frozen = self.initialization.gradient_bytes == 0
        is_lossless = self.initialization.layout.is_lossless(has_gradients=not is_frozen)
        return is_lossless and not has_deferral and (is_synchronous or is_frozen)

    @functools.cached_property
    def window_steps(self) -> Array:
        """The completed steps before each committed window, and after the last."""
        return np.append(0, self.commits.read_field("completed_steps"))

    @functools.cached_property
    def client_sizes(self) -> Array:
        """Each client's largest reported sample count."""
        sizes = np.zeros(len(self.client_names), np.int64)
        return functools.reduce(np.maximum, (epoch.max_sample_counts for epoch in self.epochs), sizes)

    @functools.cached_property
    def client_deciles(self) -> Array:
        """Each client's size decile, from 0, or -1 for a client that never had a sample."""
        return assign_size_deciles(self.client_sizes)


def extract_run(
    entries: Iterable[Entry], run_id: str | None, findings: Findings, ledger_run_ids: set[str] | None = None
) -> RunLog:
    """Return the commands of the last run named `run_id`, or else of the only one whose id starts with it.

    None selects the ledger's last run that `gpsl evaluate` has not started, or else its last one.
    With `ledger_run_ids`, it reads all entries, and adds the id of each run to that set.
    """
    matches: list[RunLog] = []
    training_run: RunLog | None = None
    client_indices: dict[str, int] = {}
    valid_clients: set[int] = set()
    run: RunLog | None = None
    previous = Entry(0, 0, b"")
    recovery_losses: list[str] = []
    for entry in entries:
        if entry.index != previous.index + 1 or entry.term < previous.term:
            findings.add_violation(
                "P3",
                f"ledger entry {entry.index} of term {entry.term} follows "
                f"entry {previous.index} of term {previous.term}",
            )
        previous = entry
        if not entry.payload:
            continue
        match command := commands.decode_record(entry.payload).command:
            case commands.RegisterClients():
                for name, _ in command.certificates:
                    valid_clients.add(client_indices.setdefault(name, len(client_indices)))
            case commands.RevokeClient():
                valid_clients.discard(command.client)
                if training_run and training_run is not run:  # It may be reopened.
                    training_run.entries.append_item(entry, len(entry.payload))
            case commands.RecordRecoveryLoss():
                recovery_losses.append(str(command))
            case commands.RestoreRevocations():
                valid_clients.difference_update(command.revoked_clients)
                valid_clients.update(client for client, _ in command.readmissions)
                if training_run and training_run is not run:
                    training_run.entries.append_item(entry, len(entry.payload))
            case commands.ChangeSettings() | commands.StopRun() | commands.RecordLeave() if (
                command.is_for_suspended_run
            ):
                if training_run:
                    training_run.entries.append_item(entry, len(entry.payload))
                continue
            case commands.StartRun() | commands.ReopenRun():
                if run:
                    run.client_names, run.successor = list(client_indices), command
                if isinstance(command, StartRun):
                    run = RunLog(
                        command, [], set(valid_clients), SpillList(list[Entry]), None, recovery_losses
                    )
                    training_run = training_run if command.settings.is_evaluation else run
                    if run_id and (command.settings.name == run_id or _has_prefix(run, run_id)):
                        matches.append(run)
                elif training_run and training_run.start.run_id == command.run_id:
                    run, training_run.successor = training_run, None
                else:
                    raise GpslError(f"ledger entry {entry.index} reopens a run that is not suspended")
                if ledger_run_ids is not None:
                    ledger_run_ids.add(command.run_id.hex())
                elif (
                    matches
                    and matches[0].start.run_id.hex() == run_id
                    and matches[0] not in (run, training_run)
                ):
                    return matches[0]
        if run:
            run.entries.append_item(entry, len(entry.payload))
    if run:
        run.client_names = list(client_indices)
    if not run_id:
        if selected := training_run or run:
            return selected
        raise GpslError("the ledger has no run")
    matches = [match for match in matches if match.start.settings.name == run_id][-1:] or matches
    if not matches:
        raise GpslError(f"the ledger has no run {run_id}")
    if len(matches) > 1:
        example = matches[1].start.run_id.hex()
        raise GpslError(f"the ids of several runs start with {run_id}, such as {example}")
    return matches[0]


def _has_prefix(run: RunLog, prefix: str) -> bool:
    return run.start.run_id.hex().startswith(prefix.lower())
