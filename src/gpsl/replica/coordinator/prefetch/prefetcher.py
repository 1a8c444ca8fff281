"""Supplies the rows of all windows without a backward phase, during one term and without I/O.

Clients upload into the row store, as far ahead as it has room, and windows are filled from it. Uploads belong
to no attempt, so a new attempt finds the rows of the discarded one.
"""

from collections.abc import Iterator
from typing import Protocol

import numpy as np

from gpsl.ledger.commands import Allocation, ReduceLimitMargin
from gpsl.ledger.run_state import RunState
from gpsl.protocol import client_messages as wire
from gpsl.replica.coordinator.environment import Environment
from gpsl.replica.coordinator.membership.departures import Membership
from gpsl.replica.coordinator.membership.sample_reports import SampleReports
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.coordinator.prefetch.copier import RowCopier
from gpsl.replica.coordinator.prefetch.horizons import ClientPlans
from gpsl.replica.coordinator.prefetch.intervals import Interval, IntervalSet
from gpsl.replica.coordinator.prefetch.lead import Target
from gpsl.replica.coordinator.prefetch.store import RowStore, TransferEvent
from gpsl.replica.coordinator.prefetch.streams import (
    StreamKey,
    build_stream_key,
    find_allocation,
    get_first_rank,
)
from gpsl.replica.coordinator.prefetch.uploads import OpenUpload, UploadScheduler
from gpsl.replica.coordinator.prefetch.weights import RowWeights, WeightsCache, has_final_weights
from gpsl.replica.coordinator.prefetch.window_feeder import WindowFeeder
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.replica.coordinator.step.pipeline import Pipeline
from gpsl.replica.coordinator.step.window import Window
from gpsl.replica.coordinator.step.window_state import WindowState
from gpsl.replica.messages import store_messages as local
from gpsl.replica.messages.gateway_messages import UnreadableResult

UNKNOWN_ERROR_DETAIL = "unreadable when it was uploaded"
REVIEW_FRACTION = 1 / 32
"""All clients are checked for further requests whenever this share of the planned rows has committed."""
REVIEWED_CLIENTS_PER_TICK = 128
"""In between, this many are checked in turn, since the store's free space and its peers change too."""


class Leader(Protocol):
    run: RunState
    committed_run: RunState
    environment: Environment
    proposer: Proposer
    pipeline: Pipeline | None
    sessions: Sessions
    membership: Membership
    reports: SampleReports

    def fail_run(self, error: str) -> None: ...


class Prefetcher:
    def __init__(self, leader: Leader, store: RowStore, copier: RowCopier, weight_bytes: int) -> None:
        """`weight_bytes` is the size of the client-side weights without their average."""
        self.store = store
        self.copier = copier
        self._leader = leader
        self._run = run = leader.committed_run
        self._uploads = UploadScheduler(run, store, copier, leader.sessions, leader.environment)
        self._weights = WeightsCache(run, weight_bytes, leader.environment.read_blob)
        self._feeder = WindowFeeder(run, store, self._weights, leader.environment)
        self.final_weights: RowWeights | None = None
        self.fetched_clients: set[int] = set()
        """Those whose rows the oldest unfilled window awaited from a peer or a deletion at the last tick."""
        self._plan: ClientPlans | None = None
        self._planned_state: object = None
        self._prune_count = store.prune_count
        self._reviewed_step = self._next_reviewed_client = 0
        self._inventory_counts: dict[int, int] = {}
        self._loss_count = store.loss_count
        self._tick_time = leader.environment.get_time()
        self._due_clients: set[int] = set()
        """The clients that may need a further request."""
        self._unreadable_details: dict[int, str] = {}
        self._accepted_bursts: dict[int, wire.RowFailure] = {}
        self._burst_blocks: dict[StreamKey, IntervalSet] = {}
        """Those whose last upload accepted a burst. Only their unreadable rows belong to it."""

    @property
    def is_active(self) -> bool:
        """Whether clients upload beyond the open windows."""
        return self.final_weights is not None

    def list_stored_ranges(self, client: int, allocation: Allocation) -> list[Interval]:
        """Return the ranges of the uncommitted ranks of `allocation` that this replica stores."""
        weights_id = self.final_weights.weights_id if self.final_weights else b""
        if (stream := self.store.streams.get(build_stream_key(client, allocation, weights_id))) is None:
            return []
        first_rank, block_rows = (
            get_first_rank(self._run, client, allocation),
            self.store.block_format.row_count,
        )
        ranges = (
            (max(start * block_rows, first_rank), min(stop * block_rows, allocation.sample_count))
            for start, stop in stream.stored.list_intervals(first_rank // block_rows, stream.block_count)
        )
        return [(start, stop) for start, stop in ranges if start < stop]

    def has_uploaded_epoch(self, client: int, epoch: int) -> bool:
        """Return whether `client` owes no row of `epoch`, which is the current one or a later one."""
        run = self._run
        current_allocation = run.epoch.get_allocation(client) if run.epoch else None
        for allocation in (current_allocation, *run.list_future_allocations(client)):
            if allocation and allocation.epoch == epoch >= run.settings.training.epochs:
                ranges = self.list_stored_ranges(client, allocation)
                candidates = run.get_head_candidate_ranks(client, epoch)
                return all(any(start <= rank < stop for start, stop in ranges) for rank in candidates)
            if allocation and allocation.epoch == epoch:
                first_rank = get_first_rank(run, client, allocation)
                if allocation is current_allocation:
                    first_rank = max(first_rank, self._get_first_lacking_rank(client, allocation))
                return first_rank == allocation.sample_count or any(
                    start <= first_rank and stop == allocation.sample_count
                    for start, stop in self.list_stored_ranges(client, allocation)
                )
        return True

    def _list_earlier_windows(self) -> list[Window]:
        """Return the open windows on weights before the final ones. No row of theirs is uploaded ahead."""
        pipeline, final = self._leader.pipeline, self.final_weights
        if not (pipeline and final):
            return []
        windows = (window for window in pipeline.windows.values() if window.stored_rows.has_plan)
        return [window for window in windows if window.stored_rows.weights.weights_id != final.weights_id]

    def _get_first_lacking_rank(self, client: int, allocation: Allocation) -> int:
        """Return a rank below which the earlier windows have the uncommitted rows of `client`, or else 0."""
        windows = self._list_earlier_windows()
        if not windows or any(client in window.missing_clients for window in windows):
            return 0
        position = int(windows[-1].selection.end.positions[client])
        return position if position == allocation.sample_count else position - allocation.head_count

    def owes_rows(self, client: int) -> bool:
        return not (self._run.epoch and self.has_uploaded_epoch(client, self._run.epoch.index))

    def handle_session_opened(self, client: int) -> None:
        self._uploads.begin_session(client)
        self._due_clients.add(client)

    def handle_tick(self) -> None:
        self._due_clients |= self._uploads.take_retrying_clients()
        if self._plan:
            self._review_clients()
        windows, now = self._list_unfilled_windows(), self._leader.environment.get_time()
        for window in windows:  # A peer may have become a source, or ceased to be one.
            self._due_clients |= window.missing_clients
        self.fetched_clients = set()
        for client in windows[0].missing_clients if windows else ():
            rows = windows[0].stored_rows
            if rows.has_rows_in_transit(client) and not self._uploads.owes_blocks(
                client, rows.list_runs(client)
            ):
                self.fetched_clients.add(client)
                self._leader.membership.timers.exclude_wait(client, now - self._tick_time)
        self._tick_time = now

    def handle_transfer_event(self, client: int, event: TransferEvent) -> None:
        """Call this after the store has handled `event`."""
        self._due_clients.add(client)
        upload, membership = self._uploads.handle_transfer_event(event), self._leader.membership
        if isinstance(event, local.BlocksStored):
            for window in self._list_unfilled_windows():
                window.stored_rows.check_client(client)
            if event.unreadable_detail:
                self._unreadable_details[client] = event.unreadable_detail
            if upload:
                self._update_burst_blocks(upload)
            if upload and not upload.session.has_failed_required_rows:
                membership.timers.record_progress(client)
                membership.problems.pop(client, None)
        elif event.memory_error:
            self._leader.fail_run(f"the leader cannot hold uploaded rows in memory: {event.memory_error}")
        elif upload and event.failure:
            self._handle_failure(client, upload, event.failure)

    def handle_rows_filled(self, result: local.RowsFilled) -> None:
        self.check_losses()
        for window in self._list_unfilled_windows():
            if (
                damaged_streams := window.stored_rows.add_result(result, window.selection.clients)
            ) is not None:
                self.store.discard_damaged_streams(damaged_streams)
                for client in window.stored_rows.unreadable_offsets:
                    self._report_unreadable_rows(window, client)

    def retry_unreadable_rows(self, client: int, needs_read: bool) -> None:
        """Ask again for the marked rows that hold a window back. An offline client's marks stand."""
        for window in self._list_unfilled_windows():
            if client not in window.stored_rows.unreadable_offsets:
                continue
            if needs_read and client in self._leader.sessions:
                for run in window.stored_rows.list_runs(client):
                    self.store.discard_blocks(*run)
                    self.copier.exclude_copies(*run)
            else:
                self._report_unreadable_rows(window, client)

    def process_changes(self, may_request_rows: bool) -> None:
        """Act on everything that has happened since the last call."""
        self.check_losses()
        windows, pipeline = self._list_unfilled_windows(), self._leader.pipeline
        for window in windows if pipeline and not pipeline.has_stale_cursor else ():
            if not window.stored_rows.has_plan:
                self._feeder.plan_window(window)
                self._due_clients |= window.missing_clients
            if window.stored_rows.is_ready_to_fill:
                self._feeder.fill_window(window)
        if not self._run.is_finished:  # The rechecks need `final_weights` during a pause too.
            self._update_plan()
        if may_request_rows:
            self._request_rows(windows)
        if pipeline and self._plan:
            pipeline.store_row_count = self.store.count_capacity_rows()
        if pipeline:
            pipeline.store_bytes = self.store.memory_bytes and min(
                self.store.memory_bytes, self.store.count_max_memory_bytes()
            )

    def _list_unfilled_windows(self) -> list[Window]:
        windows = self._leader.pipeline.windows.values() if self._leader.pipeline else ()
        return [w for w in windows if not w.spec.trains_client and w.state is WindowState.COLLECTING_ROWS]

    def check_losses(self) -> None:
        """Plan the untrained windows again if the store has lost rows. Call this before one trains."""
        if self._loss_count != self.store.loss_count:
            self._loss_count, self._planned_state = self.store.loss_count, None
            for window in self._list_unfilled_windows():
                window.stored_rows.discard_plan()

    def _review_clients(self) -> None:
        """Check the clients with a new inventory, and the next `REVIEWED_CLIENTS_PER_TICK` of all."""
        counts = {client: len(inventories) for client, inventories in self._run.inventories.items()}
        self._due_clients.update(client for client, _ in counts.items() - self._inventory_counts.items())
        start, client_count = self._next_reviewed_client, self._count_clients()
        stop = min(start + REVIEWED_CLIENTS_PER_TICK, client_count)
        self._due_clients.update(range(start, stop))
        self._inventory_counts, self._next_reviewed_client = counts, stop if stop < client_count else 0

    def _count_clients(self) -> int:
        return 1 + max((*self._run.max_sample_counts, *self._run.inventories), default=-1)

    def _update_plan(self) -> None:
        run, store = self._run, self.store
        state = has_final_weights(run), run.epoch and run.epoch.index, run.pause_step, len(run.departures)
        if (state, store.prune_count) == (self._planned_state, self._prune_count):
            return
        previous_weights, self.final_weights = self.final_weights, self._weights.load_final_weights(run)
        self._plan = None
        if self.final_weights:
            positions = self._feeder.get_earlier_end(self.final_weights)
            self._plan = ClientPlans(self._leader.proposer.committed, store, positions)
        committed_rows = (run.step_count - self._reviewed_step) * run.settings.training.batch_size
        if self._plan and (
            state != self._planned_state
            or previous_weights is None
            or committed_rows >= REVIEW_FRACTION * self._plan.row_count
        ):
            self._reviewed_step = run.step_count
            self._due_clients.update(range(self._count_clients()))
        self._planned_state, self._prune_count = state, store.prune_count
        window_ids = self._feeder.list_needed_weights()
        store.select_weights(self.final_weights.weights_id if self.final_weights else b"", window_ids)

    def _may_request_rows(self, client: int) -> bool:
        """The store follows the committed policy, so a stricter one must commit first."""
        leader = self._leader
        return (
            client in leader.sessions
            and leader.run.is_present(client)
            and self._run.is_present(client)
            and (leader.proposer.proposed.allows_row_storage(client) or not self.store.allows_disk(client))
        )

    def _request_rows(self, windows: list[Window]) -> None:
        clients, self._due_clients = self._due_clients, set()
        for window in windows:  # A peer serves fetches in order, and the oldest window must not wait.
            for client in sorted(clients & window.missing_clients):
                for run in window.stored_rows.list_runs(client):
                    self.copier.fetch_required_blocks(*run)
        has_grouped_commits = self._run.has_grouped_commits
        for client in sorted(clients) if windows or self._plan else ():
            if self._may_request_rows(client):
                for window in windows:
                    if client in (rows := window.stored_rows).missing_clients:
                        priority = window.spec.completed_steps if has_grouped_commits else window.spec.window
                        self._uploads.request_required_rows(
                            client, rows.list_runs(client), rows.weights, priority
                        )
                if self.final_weights and self._plan:
                    targets = self._iterate_current_targets(self._plan, client)
                    self._uploads.request_target_rows(client, targets, self.final_weights)
        self._uploads.send_requests()

    def _iterate_current_targets(self, plan: ClientPlans, client: int) -> Iterator[Target]:
        """A pending epoch has other limits than its recorded inventories."""
        for target in plan.iterate_targets(client):
            if allocation := find_allocation(self._run, build_stream_key(client, target.allocation, b"")):
                yield target._replace(allocation=allocation)

    def _handle_failure(self, client: int, upload: OpenUpload, failure: wire.RowFailure) -> None:
        """The failure of rows that no window needs yet has no effect but a later retry."""
        leader, now = self._leader, self._leader.environment.get_time()
        windows = self._list_unfilled_windows() if upload.is_required else ()
        window = next((window for window in windows if client in window.missing_clients), None)
        if failure.outlier and window:
            leader.reports.hold_outlier(window, client, failure.outlier, now)
        elif failure.outlier:
            self._reduce_limit_margin(upload.transfer.stream.key, failure.outlier)
        elif failure.burst_size and leader.reports.classify_burst(window, client, failure, now):
            self._accepted_bursts[client] = failure
            if self._uploads.accept_burst(upload):
                leader.membership.timers.record_progress(client)

    def _reduce_limit_margin(self, key: StreamKey, outlier: wire.InputOutlier) -> None:
        """Rows between a later epoch's provisional limit and its final one must not wait for its opening."""
        run, client = self._leader.run, key.client
        inventory = run.get_inventory(client, key.epoch)
        if not (inventory and run.epoch and run.epoch.get_allocation(client)) or run.is_finished:
            return
        limits = inventory.allocation.max_input_magnitude, inventory.allocation.max_label_magnitude
        if outlier.limit in limits and client not in run.clients_without_margin:
            self._leader.proposer.propose(ReduceLimitMargin(client))

    def _update_burst_blocks(self, upload: OpenUpload) -> None:
        key, blocks = upload.transfer.stream.key, upload.transfer.destination
        if upload.accepts_bursts:
            self._burst_blocks.setdefault(key, IntervalSet()).add_interval(blocks.start, blocks.stop)
        elif key in self._burst_blocks:
            self._burst_blocks[key].remove_interval(blocks.start, upload.transfer.next_block)

    def _report_unreadable_rows(self, window: Window, client: int) -> None:
        assert self._leader.pipeline
        client_offsets = np.flatnonzero(window.selection.clients == client)
        has_burst = any(
            stream.key in self._burst_blocks and self._burst_blocks[stream.key].list_intervals(start, stop)
            for stream, start, stop in window.stored_rows.list_runs(client)
        )
        burst = self._accepted_bursts.get(client) if has_burst else None
        result = UnreadableResult(
            client,
            window.spec.attempt,
            window.spec.window,
            client_offsets.searchsorted(window.stored_rows.unreadable_offsets[client]).tolist(),
            self._unreadable_details.get(client, UNKNOWN_ERROR_DETAIL),
            burst.burst_size if burst else 0,
            burst_ranges=burst.burst_ranges if burst else [],
        )
        now = self._leader.environment.get_time()
        self._leader.reports.handle_unreadable_samples(self._leader.pipeline, result, now)
