"""The replicated state of one training run, and its queries. `gpsl.ledger.transitions` changes it."""

import hashlib
import itertools
from typing import NamedTuple

import msgspec
import numpy as np

from gpsl.ledger import commands
from gpsl.ledger.best_checkpoints import BestCheckpoints
from gpsl.ledger.early_stopping import EarlyStopping
from gpsl.ledger.epoch import Epoch
from gpsl.ledger.epoch_loss import EpochLoss
from gpsl.ledger.layout import Layout
from gpsl.sampling.draws import SLOT_DTYPE
from gpsl.sampling.permutation import INDEX_DTYPE
from gpsl.sampling.sampler import EpochCounts, Selection, rank_occurrences
from gpsl.schedule.windows import PlannedWindow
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
    state_parts: tuple[bytes, ...] = ()


def list_state_blobs(checkpoints: list[Checkpoint]) -> list[bytes]:
    """Each checkpoint has its own reference to a part that several share."""
    return [digest for item in checkpoints for digest in (item.state_digest, *item.state_parts)]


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
    is_deleted: bool = False
    """Whether its states are released. The next run's start releases its other blobs."""
    predecessor: commands.AbandonedRun | None = None
    initialization: commands.InitializeRun | None = None
    epoch: Epoch | None = None
    pending_epoch: commands.OpenEpoch | None = msgspec.field(default=None, name="opening")
    """The next epoch, while its boundary step has not committed."""
    provisional_epoch_index: int | None = None
    """An epoch that opened after the run's last one. A continued run reopens it before its draws."""
    departures: dict[int, commands.Departure] = {}
    """The clients that are departed now."""
    deferrals: dict[int, int] = {}
    """For each client that a stored run has deferred, the steps that had committed before."""
    invalidated_ranges: dict[int, list[commands.InvalidatedWindowRange]] = msgspec.field(
        default_factory=dict, name="withdrawals"
    )
    """By client. One that is restored from a backup needs them all again."""
    step_count: int = 0
    window_count: int = 0
    is_exact: bool = True
    """Whether every committed step had no deferred client, and updated a trainable client half at once."""
    link_count: int = 0
    chain_leaves: bytes = b""
    """The leaves of the chain's Merkle tree. A gateway proves links with them, and checks its file."""
    weights_digests: list[bytes] = []
    """The versions of the client-side weights, from that of the first planned window to the newest."""
    state_digest: bytes = b""
    state_parts: tuple[bytes, ...] = ()
    checkpoints: list[Checkpoint] = []
    mean_loss: float | None = None
    build: commands.Build | None = None
    """The last recorded one."""
    predecessor_build: commands.Build | None = None
    """That of the abandoned run that this one replaces. It applies until a build is recorded."""
    activities: dict[int, commands.ClientActivity] = {}
    timers: commands.RecordTimers = msgspec.field(default_factory=commands.RecordTimers)
    max_sample_counts: dict[int, int] = msgspec.field(default_factory=dict, name="holdings")
    """The largest sample count that each client has reported in this run."""
    inherited_clients: frozenset[int] = frozenset()
    """Those of `max_sample_counts` that have reported only to the abandoned run that this one replaces."""
    earlier_max_sample_counts: dict[int, int] = msgspec.field(default_factory=dict, name="earlier_holdings")
    """Each client's largest sample count in the last earlier run that has any. This run's Task may load other
    data."""
    closed_epoch_losses: list[EpochLoss] = []
    accepted_missing_counts: dict[int, int] = msgspec.field(default_factory=dict, name="accepted_shortfalls")
    accepted_unreadable_counts: dict[int, int] = {}
    accepted_input_clients: set[int] = set()
    total_steps: int = 0
    """The learning-rate horizon."""
    learning_rate_factor: float = 1.0
    rate_change: RateChange | None = None
    early_stopping: EarlyStopping | None = None
    best_checkpoints: BestCheckpoints = msgspec.field(default_factory=BestCheckpoints)
    """Empty without `keep_checkpoints`."""
    evaluation: commands.RecordEvaluation | None = None
    samples_digest: bytes = b""
    """That of the last evaluation, even if a continuation has discarded `evaluation`."""
    validated_clients: set[int] = set()
    """The clients that any evaluation of this run has covered."""
    accepted_validation_failures: set[int] = set()
    """The clients whose failing validation an operator has accepted, until an evaluation covers them."""
    split_summaries: dict[int, bytes] = {}
    """The split summary of each client's last committed inventory, in this run or an earlier one."""
    has_export_sources: bool = True
    """False if the run `settings.weights_run_id` began from random weights."""
    last_epoch_counts: EpochCounts | None = None
    """Set once `epoch` is the one after the last, which only lends samples to the last step."""
    schedule: WindowSchedule | None = None
    planned_windows: list[PlannedWindow] = []
    """The windows from index `window_count` on."""
    gradient_exponents: tuple[int, ...] = ()
    """The fixed-point units for the next window. Empty for the default ones."""
    committed_gradient_exponents: tuple[int, ...] = ()
    """The fixed-point units of the last committed window."""
    sealed_windows: list[commands.SealWindow] = []
    """The seals of the uncommitted windows, from index `window_count` on."""
    continued_window_limit: int = 0
    """The windows below this index were sealed before the last `ContinueRun` or change of the code."""
    has_changed_rates: bool = False
    """Whether either may have changed the learning rates or the loss of a sealed window."""
    discarded_sample_count: int = 0
    """The samples of discarded sealed windows, in all epochs."""
    leaving_clients: set[int] = set()
    """The clients that announced their departure while the run was finished."""
    is_obsolete: bool = False
    """See `StartRun`."""
    inventories: dict[int, list[commands.RecordedInventory]] = {}
    """By client, for consecutive epochs from `next_epoch_index` on."""
    recounts: dict[int, bytes] = {}
    """By client, its `RecordRecount` for the provisional epoch."""
    clients_without_margin: set[int] = set()
    """Those that have a `ReduceLimitMargin` entry."""
    publication: commands.PublishWeights | None = None
    validation_uploads: dict[int, list[commands.ValidationUpload]] = {}
    """By client, oldest first."""
    validation_row_count: int = 0
    """The total size of `validation_uploads`, in rows of the training layout."""
    last_trained_version: int = 0
    """The newest weights version that a window with a backward phase has committed."""
    has_stored_windows: bool = False
    """Whether the row store has supplied a committed window."""
    dropped_positions: dict[int, list[commands.PositionRange]] = {}
    """By client, those that its absences have dropped. An empty allocation stands for a whole epoch."""
    void_positions: dict[int, list[commands.PositionSet]] = {}
    """By client, those of the unreadable and the discarded samples of each epoch."""
    replaced_positions: dict[int, list[commands.PositionRange]] = {}
    """By client, the heads that a run's last step has used of sample lists which a continuation replaced."""
    last_used_windows: dict[int, tuple[int, int]] = {}
    """By client, the last committed window with a `ForwardRequest` for it, and that window's attempt."""
    used_row_counts: dict[int, int] = {}
    """By client, its rows in all such windows."""
    last_used_ranks: dict[int, tuple[int, int]] = {}
    """By client, the epoch of its last committed row from the row store, and a lower bound of its rank."""

    @property
    def first_unsealed_window(self) -> int:
        return self.window_count + len(self.sealed_windows)

    @property
    def is_finished(self) -> bool:
        training = self.settings.training
        if self.is_stopped or self.is_stopped_early or self.step_count == training.max_steps:
            return True
        if self.epoch is None or self.needs_verdict_in_epoch or self.settings.is_evaluation:
            return False
        return self.epoch.index >= training.epochs or (
            self.epoch.index == training.epochs - 1
            and not self.epoch.sampler.has_remaining_samples()
            and not self.deferrals
            and (self.epoch.is_tail_discarded or self.get_pool_size() >= training.batch_size)
        )

    @property
    def needs_verdict_in_epoch(self) -> bool:
        """Whether this is the last epoch, and the schedule may still abandon the run."""
        is_last_epoch = self.epoch is not None and self.epoch.index == self.settings.training.epochs - 1
        return is_last_epoch and self.schedule is not None and self.schedule.awaits_verdict

    @property
    def has_grouped_commits(self) -> bool:
        return self.initialization is not None and self.initialization.has_grouped_commits(
            self.settings.training
        )

    @property
    def is_paused(self) -> bool:
        return self.pause_step is not None and self.step_count >= self.pause_step

    @property
    def is_stopped_early(self) -> bool:
        return self.early_stopping is not None and self.early_stopping.is_triggered

    @property
    def awaits_evaluation(self) -> bool:
        """Whether training waits for an evaluation.

        With early stopping, no step follows a checkpoint before its evaluation, so no clock decides.
        """
        if self.settings.is_evaluation:
            return self.epoch is not None and self.evaluation is None
        return (
            self.early_stopping is not None
            and self.latest_checkpoint in self.checkpoints[-1:]
            and (self.evaluation is None or self.evaluation.step < self.step_count)
        )

    @property
    def has_required_evaluations(self) -> bool:
        """Whether an evaluation waits for every client that has not departed."""
        return self.early_stopping is not None or self.settings.is_evaluation

    def may_open_window(self, completed_steps: int) -> bool:
        return self.pause_step is None or completed_steps < self.pause_step

    def is_evaluation_due(self, completed_steps: int) -> bool:
        return self.early_stopping is not None and (
            self.awaits_evaluation or self.passes_checkpoint(completed_steps)
        )

    @property
    def latest_checkpoint(self) -> Checkpoint:
        """The last committed state. The next commit releases it unless it is in `checkpoints`."""
        return Checkpoint(
            self.step_count, self.window_count, self.state_digest, self.is_exact, self.state_parts
        )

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

    @property
    def records_inventories(self) -> bool:
        """Whether the next epoch opens from `inventories`, because the next window has no backward phase."""
        if self.initialization is None or self.epoch is None or self.settings.is_evaluation:
            return self.settings.training.max_prefetch_bytes > 0
        return not (self.planned_windows[0].trains_client or self.is_epoch_provisional)

    @property
    def row_layout(self) -> Layout | None:
        """The layout of the stored rows. It is provisional before the run is initialized."""
        command = self.initialization or self.publication
        return command.layout if command else None

    def estimate_pool_size(self) -> int:
        """Count the samples of a later epoch. A client that has not reported yet counts as an average one."""
        pool_size = sum(self.max_sample_counts.values())
        if self.publication and self.max_sample_counts and not self.initialization:
            pool_size = max(
                pool_size, pool_size * self.publication.client_count // len(self.max_sample_counts)
            )
        return max(pool_size, 1)

    def count_reported_samples(self) -> int:
        """Count those of the clients that have not departed. Later reports only add to the pool."""
        counts = commands.get_sample_counts(self.epoch.allocations) if self.epoch else self.max_sample_counts
        return max(1, sum(count for client, count in counts.items() if client not in self.departures))

    def get_inventory(self, client: int, epoch: int) -> commands.RecordedInventory | None:
        return next(
            (item for item in self.inventories.get(client, ()) if item.allocation.epoch == epoch), None
        )

    def list_future_allocations(self, client: int) -> list[commands.Allocation]:
        """Return the allocations, without heads, of the later epochs whose rows `client` may upload."""
        layout = self.row_layout
        inventories = itertools.takewhile(
            lambda item: layout is not None and item.layout == layout, self.inventories.get(client, ())
        )
        return [inventory.allocation for inventory in inventories]

    def get_head_candidate_ranks(self, client: int, epoch: int) -> tuple[int, ...]:
        """Return the ranks of a later `epoch` that its boundary step may use, the likeliest first."""
        inventory = self.get_inventory(client, epoch)
        return tuple(rank for _, rank in inventory.head_candidates) if inventory else ()

    def list_initial_blobs(self) -> tuple[bytes, ...]:
        """Return the blobs that a run releases at initialization, unless a successor may need them."""
        return (self.initial_weights_digest,) if self.initial_weights_digest else ()

    def list_result_blobs(self) -> tuple[bytes, ...]:
        return (self.samples_digest,) if self.samples_digest else ()

    def is_present(self, client: int) -> bool:
        """A departed client is present again once the pending epoch counts on it."""
        allocations = self.pending_epoch.allocations if self.pending_epoch else []
        return client not in self.departures or (
            client < len(allocations) and allocations[client] is not None
        )

    def get_passed_positions(self, client: int) -> commands.PositionRange | None:
        """Return those of the current epoch whose slots have committed, or None if `client` is no member."""
        if self.epoch and (allocation := self.epoch.get_allocation(client)):
            return commands.PositionRange(allocation, 0, int(self.epoch.sampler.positions[client]))
        return None

    def build_final_progress(self, client: int) -> commands.FinalProgress:
        return commands.FinalProgress(
            self.run_id,
            self.settings.training.get_order_seed(),
            self.settings.training.batch_size,
            self.step_count,
            self.epoch.index if self.epoch else 0,
            self.get_passed_positions(client),
            list(self.dropped_positions.get(client, ())),
            list(self.replaced_positions.get(client, ())),
            list(self.void_positions.get(client, ())),
        )

    def get_remaining_samples(self) -> int:
        return int(self.epoch.sampler.get_remaining_counts().sum()) if self.epoch else 0

    def get_pool_size(self) -> int:
        """Count the epoch's samples, used or not, that belong to present clients and are not unreadable."""
        if self.epoch is None:
            return 0
        sampler = self.epoch.sampler
        discarded_count = sum(
            n for client, n in self.epoch.discarded_counts.items() if sampler.is_active[client]
        )
        return int(sampler.get_usable_counts()[sampler.is_active].sum()) + discarded_count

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

    def select_next_samples(
        self, row_count: int, commit: commands.CommitWindow | None = None
    ) -> Selection | None:
        """Return the epoch's next rows, by the rules of `commit` or else of the first planned window."""
        assert self.epoch
        if commit:
            return self.epoch.sampler.select_samples(
                row_count, None, commit.max_substitute_rounds, commit.skips_void_slots
            )
        return self.epoch.sampler.select_samples(
            row_count, skips_void_slots=not self.planned_windows[0].trains_client
        )

    def select_boundary_samples(self, commit: commands.CommitWindow | None = None) -> Selection:
        """Return the current epoch's tail followed by the pending epoch's head."""
        assert self.epoch and self.pending_epoch
        tail = self.select_next_samples(self.get_remaining_samples(), commit)
        assert tail, "an epoch opens only after the previous tail is drawn"
        head = np.frombuffer(self.pending_epoch.head_slots, SLOT_DTYPE)
        positions = np.concatenate([tail.positions, rank_occurrences(head).astype(INDEX_DTYPE)])
        return Selection(np.concatenate([tail.clients, head]), positions, tail.end)

    def select_sealed_samples(self) -> list[Selection]:
        """Return the rows of each sealed window, as far as the epoch has them."""
        if self.pending_epoch:
            return [self.select_boundary_samples() for _ in self.sealed_windows]
        assert self.epoch
        sampler, cursor, selections = self.epoch.sampler, None, []
        for seal in self.sealed_windows:
            row_count = seal.step_count * self.settings.training.batch_size
            has_rows = sampler.get_remaining_counts(cursor).sum() >= row_count
            if not (has_rows and (selection := sampler.select_samples(row_count, cursor))):
                break
            selections.append(selection)
            cursor = selection.end
        return selections

    @property
    def last_sealed_step(self) -> int:
        return self.step_count + sum(seal.step_count for seal in self.sealed_windows)

    def get_seal(self, window: int) -> commands.SealWindow | None:
        offset = window - self.window_count
        return self.sealed_windows[offset] if offset < len(self.sealed_windows) else None

    def has_changed_task_since(self, seal: commands.SealWindow) -> bool:
        return seal.window_index < self.continued_window_limit and self.has_changed_rates

    def matches_seal(self, repetition: commands.SealWindow) -> bool:
        """Return whether `repetition` agrees with the window's committed seal."""
        seal = self.get_seal(repetition.window_index)
        if seal is None:
            return True
        has_same_gradients = repetition.gradient_checksum == seal.gradient_checksum
        return has_same_gradients and seal.input_checksum == repetition.input_checksum

    def passes_checkpoint(self, completed_steps: int) -> bool:
        interval = self.settings.training.checkpoint_interval_steps
        return completed_steps // interval > self.step_count // interval

    def count_epoch_rows(self, planned_steps: int) -> int:
        """Return the current epoch's rows up to the end of step `planned_steps`, or 0 for step 0."""
        assert self.epoch
        row_count = (planned_steps - self.step_count) * self.settings.training.batch_size
        return planned_steps and int(self.epoch.sampler.used_counts.sum()) + row_count


def digest_samples(selection: Selection) -> bytes:
    return hashlib.sha256(selection.clients.tobytes() + selection.positions.tobytes()).digest()
