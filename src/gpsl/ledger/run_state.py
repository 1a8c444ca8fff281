"""The replicated state of one training run. Applying a command is deterministic and draws nothing.

Only `ContinueRun` discards a planned window, so a window's length, weights and kind do not depend on which
attempts were discarded.
"""

import hashlib
from typing import NamedTuple

import msgspec
import numpy as np

from gpsl.ledger import commands
from gpsl.ledger.chain import decode_links, encode_link
from gpsl.ledger.commands import Allocation, get_sample_counts
from gpsl.ledger.early_stopping import EarlyStopping
from gpsl.ledger.epoch import Epoch
from gpsl.ledger.epoch_loss import EpochLoss
from gpsl.sampling.draws import SLOT_DTYPE
from gpsl.sampling.permutation import INDEX_DTYPE
from gpsl.sampling.schedule import EpochCounts, Selection, rank_occurrences
from gpsl.sampling.substitution import MAX_ROUNDS
from gpsl.schedule.windows import PlannedWindow, fill_pipeline
from gpsl.settings import RateChange, RunSettings, WindowSchedule


class Effects(NamedTuple):
    """What applying a command asks of storage."""

    released_blobs: tuple[bytes, ...] = ()
    link: bytes = b""


class Checkpoint(msgspec.Struct, frozen=True):
    step: int
    weights_version: int
    state_digest: bytes
    is_exact: bool = True
    """`RunState.is_exact` at this step."""


class RunState(msgspec.Struct):
    run_id: bytes
    settings: RunSettings
    first_log_index: int
    initial_weights_digest: bytes | None
    pause_step: int | None
    chain_hash: bytes
    error: str = ""
    is_stopped: bool = False
    is_interrupted: bool = False
    """Whether it was stopped before it had finished."""
    predecessor: commands.AbandonedRun | None = None
    initialization: commands.InitializeRun | None = None
    epoch: Epoch | None = None
    opening: commands.OpenEpoch | None = None
    """The next epoch, while its boundary step has not committed."""
    provisional_epoch_index: int | None = None
    """An epoch that opened after the run's last one. A continued run reopens it before its draws."""
    departures: dict[int, commands.Departure] = {}
    """The clients that are departed now."""
    deferrals: dict[int, int] = {}
    """For each client that is deferred now, the steps that had committed before."""
    withdrawals: dict[int, list[commands.Withdrawal]] = {}
    """By client. One that is restored from a backup needs them all again."""
    step_count: int = 0
    window_count: int = 0
    is_exact: bool = True
    """Whether every committed step had no deferred client, and updated a trainable client half at once."""
    link_count: int = 0
    weights_digests: list[bytes] = []
    """The versions of the client-side weights, from that of the first planned window to the newest."""
    state_digest: bytes = b""
    checkpoints: list[Checkpoint] = []
    mean_loss: float | None = None
    build: commands.Build | None = None
    """The last recorded one."""
    activities: dict[int, commands.ClientActivity] = {}
    timers: commands.RecordTimers = msgspec.field(default_factory=commands.RecordTimers)
    holdings: dict[int, int] = {}
    """The largest sample count that each client has reported in this run."""
    earlier_holdings: dict[int, int] = {}
    """Each client's holdings in the last earlier run that has any. This run's Task may load other data."""
    closed_epoch_losses: list[EpochLoss] = []
    accepted_shortfalls: dict[int, int] = {}
    accepted_unreadable_counts: dict[int, int] = {}
    accepted_input_clients: set[int] = set()
    total_steps: int = 0
    """The learning-rate horizon."""
    learning_rate_factor: float = 1.0
    rate_change: RateChange | None = None
    early_stopping: EarlyStopping | None = None
    evaluation: commands.RecordEvaluation | None = None
    validated_clients: set[int] = set()
    """The clients that any evaluation of this run has covered."""
    split_summaries: dict[int, bytes] = {}
    """That of each client's last committed inventory, in this run or an earlier one."""
    last_epoch_counts: EpochCounts | None = None
    """Set once `epoch` is the one after the last, which only lends samples to the last step."""
    schedule: WindowSchedule | None = None
    planned_windows: list[PlannedWindow] = []
    """The windows from index `window_count` on."""
    gradient_exponents: tuple[int, ...] = ()
    """The fixed-point units for the next window. Empty for the default ones."""
    committed_gradient_exponents: tuple[int, ...] = ()
    """Those of the last committed window."""
    sealed_windows: list[commands.SealWindow] = []
    """From index `window_count` on."""
    continued_window_limit: int = 0
    """The windows below this index were sealed before the last `ContinueRun`."""
    has_changed_rates: bool = False
    """Whether a `ContinueRun` may have changed the learning rates or the loss of a sealed window."""
    discarded_sample_count: int = 0
    """The samples of discarded sealed windows, in all epochs."""
    leaving_clients: set[int] = set()
    """They have announced their departure while the run was finished."""
    unpaused_step_limit: int = 0
    """A window that starts before this step may have opened before `pause_step` was last set."""
    skipped_window_limit: int = 0
    """One more than the last window of any `SkipBackward`, until a `RestoreBackward`."""

    @property
    def first_unsealed_window(self) -> int:
        return self.window_count + len(self.sealed_windows)

    @property
    def has_skipped_windows(self) -> bool:
        """Whether release 0.3.0 has removed the backward phase of an uncommitted window."""
        return self.skipped_window_limit > self.window_count

    @property
    def is_finished(self) -> bool:
        training = self.settings.training
        if self.is_stopped or self.is_stopped_early or self.step_count == training.max_steps:
            return True
        if self.epoch is None or self.needs_verdict_in_epoch:
            return False
        return self.epoch.index >= training.epochs or (
            self.epoch.index == training.epochs - 1
            and self.get_remaining_samples() == 0
            and not self.deferrals
            and (self.epoch.is_tail_discarded or self.get_pool_size() >= training.batch_size)
        )

    @property
    def needs_verdict_in_epoch(self) -> bool:
        """Whether this is the last epoch, and the run's trial has not passed yet."""
        is_last_epoch = self.epoch is not None and self.epoch.index == self.settings.training.epochs - 1
        return is_last_epoch and self.schedule is not None and self.schedule.awaits_verdict

    @property
    def is_paused(self) -> bool:
        return self.pause_step is not None and self.step_count >= self.pause_step

    @property
    def is_stopped_early(self) -> bool:
        return self.early_stopping is not None and self.early_stopping.is_triggered

    @property
    def awaits_evaluation(self) -> bool:
        """With early stopping, no step follows a checkpoint before its evaluation, so no clock decides."""
        return (
            self.early_stopping is not None
            and self.latest_checkpoint in self.checkpoints[-1:]
            and (self.evaluation is None or self.evaluation.step < self.step_count)
        )

    def may_open_window(self, completed_steps: int) -> bool:
        return self.pause_step is None or completed_steps < self.pause_step

    def is_evaluation_due(self, completed_steps: int) -> bool:
        return self.early_stopping is not None and (
            self.awaits_evaluation or self._passes_checkpoint(completed_steps)
        )

    @property
    def latest_checkpoint(self) -> Checkpoint:
        """The last committed state. The next commit releases it unless it is in `checkpoints`."""
        return Checkpoint(self.step_count, self.window_count, self.state_digest, self.is_exact)

    @property
    def is_epoch_provisional(self) -> bool:
        return self.epoch is not None and self.epoch.index == self.provisional_epoch_index

    @property
    def accepts_returns(self) -> bool:
        return self.epoch is not None and not (
            self.is_finished or self.is_epoch_provisional or self.epoch.is_tail_discarded
        )

    @property
    def next_epoch_index(self) -> int:
        """The epoch of the next inventory round."""
        return self.epoch.index + (not self.is_epoch_provisional) if self.epoch else 0

    def list_initial_blobs(self) -> tuple[bytes, ...]:
        """A run with a trial keeps them for its successor. Any other releases them when it is initialized."""
        return (self.initial_weights_digest,) if self.initial_weights_digest else ()

    def is_present(self, client: int) -> bool:
        """A departed client is present again once the pending epoch counts on it."""
        allocations = self.opening.allocations if self.opening else []
        return client not in self.departures or (
            client < len(allocations) and allocations[client] is not None
        )

    def get_remaining_samples(self) -> int:
        return int(self.epoch.schedule.get_remaining_counts().sum()) if self.epoch else 0

    def get_pool_size(self) -> int:
        """Count the epoch's samples, used or not, that belong to present clients and are not unreadable."""
        if self.epoch is None:
            return 0
        schedule = self.epoch.schedule
        discarded_count = sum(
            n for client, n in self.epoch.discarded_counts.items() if schedule.is_active[client]
        )
        return int(schedule.get_usable_counts()[schedule.is_active].sum()) + discarded_count

    def get_unreadable_counts(self) -> dict[int, int]:
        """Return the clients with unreadable samples in the current epoch, and their counts."""
        counts = self.epoch.count_unreadable_samples().tolist() if self.epoch else []
        return {client: count for client, count in enumerate(counts) if count}

    def get_epoch_losses(self) -> list[EpochLoss]:
        """Cover the run's own epochs so far. The one after them only lends samples to the last step."""
        if self.epoch is None or self.epoch.index >= self.settings.training.epochs:
            return self.closed_epoch_losses
        return [*self.closed_epoch_losses, self.epoch.measure_loss()]

    def get_epoch_counts(self) -> EpochCounts | None:
        """Return the counts of the epoch in progress, or of a finished run's last epoch."""
        return self.last_epoch_counts or (self.epoch.count_samples() if self.epoch else None)

    def get_planned_window(self, window: int) -> PlannedWindow | None:
        offset = window - self.window_count
        return self.planned_windows[offset] if offset < len(self.planned_windows) else None

    def list_planned_steps(self) -> list[int]:
        """Return `step_count`, and the last step of each planned window in an epoch without an end."""
        steps = [self.step_count]
        for window in self.planned_windows:
            assert self.initialization
            steps.append(
                steps[-1] + self.initialization.pipeline.get_window_steps(steps[-1], window.window_steps)
            )
        return steps

    def get_lookahead_steps(self) -> int:
        """Return the steps of the planned windows and of the two that are planned next."""
        assert self.schedule
        return sum(window.window_steps for window in self.planned_windows) + 2 * self.schedule.window_steps

    def get_weights_digest(self, version: int) -> bytes:
        assert 0 <= self.window_count - version < len(self.weights_digests), f"version {version} is not held"
        return self.weights_digests[version - self.window_count - 1]

    def select_boundary_samples(self, max_rounds: int | None = MAX_ROUNDS) -> Selection:
        """Return the current epoch's tail followed by the pending epoch's head."""
        assert self.epoch and self.opening
        tail = self.epoch.schedule.select_samples(self.get_remaining_samples(), max_rounds=max_rounds)
        assert tail, "an epoch opens only after the previous tail is drawn"
        head = np.frombuffer(self.opening.head_slots, SLOT_DTYPE)
        positions = np.concatenate([tail.positions, rank_occurrences(head).astype(INDEX_DTYPE)])
        return Selection(np.concatenate([tail.clients, head]), positions, tail.end)

    def select_sealed_samples(self) -> list[Selection]:
        """Return the rows of each sealed window, as far as the epoch has them."""
        if self.opening:
            return [self.select_boundary_samples() for _ in self.sealed_windows]
        assert self.epoch
        schedule, cursor, selections = self.epoch.schedule, None, []
        for seal in self.sealed_windows:
            row_count = seal.step_count * self.settings.training.batch_size
            has_rows = schedule.get_remaining_counts(cursor).sum() >= row_count
            if not (has_rows and (selection := schedule.select_samples(row_count, cursor))):
                break
            selections.append(selection)
            cursor = selection.end
        return selections

    def get_seal(self, window: int) -> commands.SealWindow | None:
        offset = window - self.window_count
        return self.sealed_windows[offset] if offset < len(self.sealed_windows) else None

    def matches_seal(self, repetition: commands.SealWindow) -> bool:
        """Only a continuation changes the gradients by more than another replica's rounding."""
        seal = self.get_seal(repetition.window_index)
        if seal is None:
            return True
        is_continued = seal.window_index < self.continued_window_limit
        if seal.attempt == commands.UNKNOWN_ATTEMPT:
            is_changed = self.has_changed_rates or seal.step_count != repetition.step_count
            return not (seal.has_changed_rows or (is_continued and is_changed))
        return seal.input_checksum == repetition.input_checksum and (
            not is_continued or seal.gradient_checksum == repetition.gradient_checksum
        )

    def apply_command(self, command: commands.Command, payload: bytes) -> Effects:
        match command:
            case commands.InitializeRun():
                assert self.initialization is None
                self.initialization, self.total_steps = command, command.total_steps
                self.early_stopping = EarlyStopping.from_settings(self.settings.training)
                self.weights_digests, self.state_digest = [command.weights_digest], command.state_digest
                self._plan_windows(command.get_schedule())
                if self.learning_rate_factor != 1:  # That of the predecessor.
                    self.rate_change = RateChange(0, self.total_steps, 1.0)
                released = () if command.pipeline.trial else self.list_initial_blobs()
                return Effects(released, self._extend_chain(0, payload))
            case commands.CommitWindow():
                return self._commit_window(command, payload)
            case commands.RecordHoldings():
                self._update_holdings(command.sample_counts)
            case commands.OpenEpoch():
                is_provisional = command.epoch >= self.settings.training.epochs
                self.provisional_epoch_index = command.epoch if is_provisional else None
                self.total_steps = command.total_steps or self.total_steps
                assert self.opening is None and command.epoch == self.next_epoch_index and not self.deferrals
                assert self.get_remaining_samples() < self.settings.training.batch_size
                self.opening = command
                self.split_summaries |= command.split_summaries
                self._update_holdings(get_sample_counts(command.allocations))
                if not command.head_slots:
                    self._begin_pending_epoch()
                    self._extend_horizon(command.extended_total_steps)
            case commands.ReopenEpoch():
                self._reopen_epoch(command)
            case commands.DrawBlock():
                self.provisional_epoch_index = None  # Ledgers before format 4 have no `ReopenEpoch`.
                assert self.epoch and command.epoch == self.epoch.index
                assert command.block == self.epoch.schedule.sequence.block_count
                self.epoch.schedule.sequence.append_block(np.frombuffer(command.slots, SLOT_DTYPE))
            case commands.RescaleGradients():
                self.gradient_exponents = command.exponents
            case commands.SkipBackward():
                self._set_backward_phase(command.windows, trains_client=False)
                self.skipped_window_limit = max(
                    self.skipped_window_limit, max(command.windows, default=-1) + 1
                )
            case commands.RestoreBackward():
                self._set_backward_phase(command.windows, trains_client=True)
                self.skipped_window_limit = 0
            case commands.SealWindow():
                if seal := self.get_seal(command.window_index):
                    assert seal.attempt == commands.UNKNOWN_ATTEMPT
                    self.sealed_windows[command.window_index - self.window_count] = command
                else:
                    assert command.window_index == self.first_unsealed_window
                    self.sealed_windows.append(command)
            case commands.UnsealWindows():
                self._unseal_windows(command.first_window)
            case commands.RecordPresence():
                for client in command.clients:
                    departure = self.departures[client]
                    self.departures[client] = msgspec.structs.replace(departure, has_reconnected=True)
            case commands.RecordLeave():
                (self.leaving_clients.add if command.is_leaving else self.leaving_clients.discard)(
                    command.client
                )
            case commands.AdmitClient():
                self._admit_client(command)
            case commands.DropMissedSamples():
                assert self.epoch and command.client in self.departures
                self.epoch.schedule.drop_missed_samples(command.client)
                if self.departures[command.client].reason in commands.GUARDED_REASONS:
                    counts = self.epoch.guarded_missed_counts
                    counts[command.client] = counts.get(command.client, 0) + command.sample_count
            case commands.AcceptLoss():
                self.accepted_shortfalls |= command.shortfalls
                self.accepted_unreadable_counts |= command.unreadable_counts
                if self.epoch:
                    self.epoch.guarded_missed_counts.clear()
            case commands.AcceptInputs():
                self._accept_inputs(command.clients)
            case commands.PauseRun():
                self._set_pause_step(command.step, command.error)
            case commands.RecordBuild():
                if self.early_stopping:
                    self.early_stopping.record_build(command.build, self.build)
                self.build = command.build
            case commands.RecordActivity():
                commands.add_activities(self.activities, command.activities.items())
            case commands.RecordTimers():
                self.timers = command
            case commands.StopRun():
                self.is_interrupted |= not self.is_finished
                self.is_stopped = True
            case commands.RecordEvaluation():
                self.evaluation = command
                self.validated_clients.update(result.client for result in command.clients)
                if self.early_stopping and (error := self.early_stopping.add_evaluation(command)):
                    self._set_pause_step(self.step_count, error)
            case commands.ContinueRun():
                self._continue_run(command)
            case commands.ChangeSettings():
                self.settings, self.timers = command.update_settings(self.settings), commands.RecordTimers()
            case _:
                self._change_membership(command)
        return Effects()

    def _set_backward_phase(self, windows: list[int], trains_client: bool) -> None:
        for index in (window - self.window_count for window in windows):
            plan = self.planned_windows[index]
            self.planned_windows[index] = msgspec.structs.replace(plan, trains_client=trains_client)

    def _set_pause_step(self, step: int | None, error: str) -> None:
        for start in filter(self.may_open_window, self.list_planned_steps()[:-1]):
            self.unpaused_step_limit = max(self.unpaused_step_limit, start + 1)
        self.pause_step, self.error = step, error

    def _unseal_windows(self, first_window: int) -> None:
        del self.sealed_windows[first_window - self.window_count :]
        self.continued_window_limit = min(self.continued_window_limit, first_window)

    def _continue_run(self, command: commands.ContinueRun) -> None:
        if self.is_finished and self.latest_checkpoint not in self.checkpoints:
            self.checkpoints.append(self.latest_checkpoint)
        self._begin_rate_change()
        settings = command.update_settings(self.settings)
        if self.sealed_windows:  # A Task can derive its rates or its loss from any setting.
            self.has_changed_rates |= command.learning_rate_factor != self.learning_rate_factor
            self.has_changed_rates |= (settings, command.total_steps) != (self.settings, self.total_steps)
        if self.opening and self.opening.extended_total_steps and settings != self.settings:
            self.opening = msgspec.structs.replace(self.opening, extended_total_steps=command.total_steps)
        self.settings = settings
        self.total_steps, self.learning_rate_factor = command.total_steps, command.learning_rate_factor
        self.continued_window_limit = self.first_unsealed_window
        if command.replans_windows:
            del self.planned_windows[1:]
        self.pause_step, self.error, self.last_epoch_counts = None, "", None
        if self.early_stopping:
            self.early_stopping.restart_count(self.step_count)
            if self.evaluation and self.evaluation.is_partial:
                self.evaluation = None  # Training waits for a complete one.

    def _begin_rate_change(self) -> None:
        self.rate_change = self.rate_change or RateChange(
            self.step_count, self.total_steps, self.learning_rate_factor, self.settings.training
        )

    def _passes_checkpoint(self, completed_steps: int) -> bool:
        interval = self.settings.training.checkpoint_interval_steps
        return completed_steps // interval > self.step_count // interval

    def _update_holdings(self, sample_counts: dict[int, int]) -> None:
        self.holdings |= {c: max(count, self.holdings.get(c, 0)) for c, count in sample_counts.items()}

    def _accept_inputs(self, clients: list[int]) -> None:
        self.accepted_input_clients.update(clients)
        for allocations in (epoch.allocations for epoch in (self.epoch, self.opening) if epoch):
            for client in clients:
                if client < len(allocations) and (allocation := allocations[client]):
                    allocations[client] = msgspec.structs.replace(
                        allocation, max_input_magnitude=None, max_label_magnitude=None
                    )

    def _count_epoch_rows(self, planned_steps: int) -> int:
        """Return the current epoch's rows up to the end of step `planned_steps`, or 0 for step 0."""
        assert self.epoch
        row_count = (planned_steps - self.step_count) * self.settings.training.batch_size
        return planned_steps and int(self.epoch.schedule.used_counts.sum()) + row_count

    def _change_membership(self, command: commands.Command) -> None:
        if self.opening:
            assert self.epoch
            self.epoch.is_tail_discarded = isinstance(command, commands.DiscardSealedWindows)
            self.opening, self.gradient_exponents = None, self.committed_gradient_exponents
        match command:
            case commands.DepartClients():
                for departure in command.departures:
                    if earlier := self.departures.get(departure.client):
                        departure = msgspec.structs.replace(
                            departure, dropped_samples=earlier.dropped_samples
                        )
                    self.departures[departure.client] = departure
                    self.deferrals.pop(departure.client, None)
                    self.leaving_clients.discard(departure.client)
                    if departure.sample_count is not None:
                        self._update_holdings({departure.client: departure.sample_count})
                    self._remove_client(departure.client, command.withdrawal)
            case commands.DeferClients():
                for client in command.clients:
                    self.deferrals[client] = self.step_count
                    self._remove_client(client, command.withdrawal)
            case commands.ReadmitClient():
                self._readmit_client(command)
            case commands.DropSamples():
                assert self.epoch
                self.epoch.schedule.drop_samples(command.client, command.positions, command.is_substituted)
                if not command.is_substituted:
                    self.gradient_exponents = self.committed_gradient_exponents
            case commands.DiscardSealedWindows():
                assert self.epoch
                counts = self.epoch.discarded_counts
                for client, positions in command.positions.items():
                    self.epoch.schedule.drop_samples(client, positions)
                    counts[client] = counts.get(client, 0) + len(positions)
                self.discarded_sample_count += command.sample_count
                self._unseal_windows(self.window_count + command.kept_window_count)
                self.gradient_exponents = self.committed_gradient_exponents
            case _:
                assert isinstance(command, commands.VoidOpening)

    def _remove_client(self, client: int, withdrawal: commands.Withdrawal) -> None:
        self.gradient_exponents = self.committed_gradient_exponents
        if self.epoch and self.epoch.get_allocation(client):
            if self.epoch.schedule.is_active[client] and withdrawal.attempt:
                self.withdrawals.setdefault(client, []).append(withdrawal)
            planned_rows = self._count_epoch_rows(withdrawal.planned_steps)
            self.epoch.schedule.remove_client(client, planned_rows, client in self.deferrals)

    def _admit_client(self, command: commands.AdmitClient) -> None:
        assert self.epoch and not self.opening
        client, sample_count = command.client, command.allocation.sample_count
        self._update_holdings({client: sample_count})
        self.split_summaries |= command.split_summaries
        offsets = np.frombuffer(command.offsets, INDEX_DTYPE)
        self.epoch.add_absent_member(client, command.allocation, offsets, self.holdings[client])
        self.departures[client] = msgspec.structs.replace(
            self.departures[client], dropped_samples=sample_count, may_return=True
        )
        self._extend_horizon(command.total_steps)

    def _extend_horizon(self, total_steps: int | None) -> None:
        if total_steps:
            assert self.initialization and self.schedule and not self.sealed_windows
            self._begin_rate_change()
            self.total_steps = total_steps
            pipeline = self.initialization.pipeline
            has_passed_trial = pipeline.trial and not self.schedule.awaits_verdict
            has_last_step = has_passed_trial or pipeline.client_training_steps is not None
            if has_last_step and not self.planned_windows[-1].trains_client:
                del self.planned_windows[1:]  # The client layers train in a share of the added steps.

    def _readmit_client(self, command: commands.ReadmitClient) -> None:
        assert self.epoch
        self._extend_horizon(command.total_steps)
        self.epoch.schedule.readmit_client(
            command.client,
            np.frombuffer(command.offsets, INDEX_DTYPE),
            self._count_epoch_rows(command.planned_steps),
            command.planned_slots,
            np.frombuffer(command.hole_slots, INDEX_DTYPE),
        )
        if not command.planned_steps:
            self.gradient_exponents = self.committed_gradient_exponents
        if self.deferrals.pop(command.client, None) is None:
            self.epoch.returned_clients.add(command.client)
            del self.departures[command.client]

    def _commit_window(self, command: commands.CommitWindow, payload: bytes) -> Effects:
        assert self.epoch and self.schedule and command.window == self.window_count
        sample_count = command.step_count * self.settings.training.batch_size
        if opening := self.opening:
            selection: Selection | None = self.select_boundary_samples(command.max_substitute_rounds)
            self._begin_pending_epoch()
        else:
            selection = self.epoch.schedule.select_samples(
                sample_count, max_rounds=command.max_substitute_rounds
            )
            assert selection, "a window commits only after its slots"
            self.epoch.schedule.commit_selection(selection, self._count_epoch_rows(command.planned_steps))
        assert selection and len(selection.clients) == sample_count, "every step has exactly B samples"
        assert digest_samples(selection) == command.samples_digest, "a window uses the logged slots"
        self._confirm_returns(selection)

        is_checkpoint = self._passes_checkpoint(self.step_count + command.step_count)
        released = [] if self.latest_checkpoint in self.checkpoints[-1:] else [self.state_digest]
        self.is_exact &= self._is_window_exact(command.step_count)
        self.step_count += command.step_count
        self.window_count += 1
        self.mean_loss, self.rate_change = command.mean_loss, None
        self.committed_gradient_exponents = self.gradient_exponents
        self.state_digest = command.state_digest
        self.weights_digests.append(command.weights_digest)
        del self.planned_windows[0], self.sealed_windows[:1]
        self._plan_windows(command.schedule or self.schedule)
        self._extend_horizon(opening.extended_total_steps if opening else None)
        while len(self.weights_digests) > self.window_count + 1 - self.planned_windows[0].weights_version:
            released.append(self.weights_digests.pop(0))
        if is_checkpoint:
            self.checkpoints.append(self.latest_checkpoint)
            released += self._expire_checkpoints()
        return Effects(tuple(released), self._extend_chain(command.attempt, payload))

    def _is_window_exact(self, step_count: int) -> bool:
        """Return whether the first planned window equals `step_count` steps of centralized training."""
        assert self.initialization
        plan = self.planned_windows[0]
        is_synchronous = plan.trains_client and step_count == 1 and plan.weights_version == self.window_count
        return not self.deferrals and (is_synchronous or self.initialization.gradient_bytes == 0)

    def _confirm_returns(self, selection: Selection) -> None:
        """A client that trains but never validates must not cost a timeout in each required evaluation."""
        if self.epoch and self.epoch.returned_clients:
            result = self.evaluation if self.early_stopping else None
            failed_clients = set(result.missing_clients).difference(result.skipped_samples) if result else ()
            self.epoch.returned_clients -= set(selection.clients.tolist()).difference(failed_clients)

    def _expire_checkpoints(self) -> list[bytes]:
        """Remove the checkpoints beyond `keep_checkpoints` but the best, and return their digests."""
        kept_count = self.settings.training.keep_checkpoints or len(self.checkpoints)
        expired = [
            checkpoint
            for checkpoint in self.checkpoints[:-kept_count]
            if not (self.early_stopping and self.early_stopping.may_be_best(checkpoint.step))
        ]
        self.checkpoints = [checkpoint for checkpoint in self.checkpoints if checkpoint not in expired]
        return [checkpoint.state_digest for checkpoint in expired]

    def _plan_windows(self, schedule: WindowSchedule) -> None:
        self.schedule = schedule
        fill_pipeline(self.planned_windows, schedule, self.window_count)

    def _begin_pending_epoch(self) -> None:
        assert self.opening
        self.closed_epoch_losses = self.get_epoch_losses()
        unreadable_counts = self.get_unreadable_counts()
        for client in self.accepted_unreadable_counts.keys() - self.departures.keys():
            count = min(self.accepted_unreadable_counts[client], unreadable_counts.get(client, 0))
            self.accepted_unreadable_counts[client] = count
        if self.epoch and self.opening.epoch == self.settings.training.epochs:
            self.last_epoch_counts = counts = self.epoch.count_samples()
            counts.used = counts.total - counts.dropped  # The boundary step has used the tail.
            self.provisional_epoch_index = self.opening.epoch
        self._set_epoch(self.opening.epoch, self.opening.allocations)
        self._end_departures(self.opening.allocations)
        self.opening = None

    def _reopen_epoch(self, command: commands.ReopenEpoch) -> None:
        assert self.epoch and self.is_epoch_provisional
        previous = self.epoch
        self.provisional_epoch_index, self.total_steps = None, command.total_steps or self.total_steps
        self._update_holdings(get_sample_counts(command.allocations))
        self.split_summaries |= command.split_summaries
        self._set_epoch(previous.index, command.merge_allocations(previous.allocations))
        self._end_departures(command.allocations)
        for client in filter(previous.get_allocation, self.departures):
            self.epoch.schedule.is_active[client] = False

    def _set_epoch(self, index: int, allocations: list[Allocation | None]) -> None:
        seed = self.settings.training.get_order_seed()
        self.epoch = Epoch.from_allocations(index, allocations, seed, self.holdings, self.departures)

    def _end_departures(self, allocations: list[Allocation | None]) -> None:
        members = get_sample_counts(allocations)
        self.departures = {client: d for client, d in self.departures.items() if client not in members}

    def _extend_chain(self, attempt: int, payload: bytes) -> bytes:
        entry_digest = hashlib.sha256(payload).digest()
        link = encode_link(self.chain_hash, self.step_count, attempt, self.weights_digests[-1], entry_digest)
        self.chain_hash = next(decode_links(link)).chain_hash
        self.link_count += 1
        return link


def digest_samples(selection: Selection) -> bytes:
    return hashlib.sha256(selection.clients.tobytes() + selection.positions.tobytes()).digest()
