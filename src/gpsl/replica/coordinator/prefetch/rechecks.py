"""Tells each client which of its rows have trained and which are stored, and deletes those that it withdraws.

The deletion is a ledger entry, so that no follower's copy brings a withdrawn row back after a failover.
The rows of a window with a backward phase belong to one attempt, so a new attempt replaces them. An exposed
window keeps them, because other rows would give a second sum (`gpsl.replica.coordinator.step.seals`).
"""

import functools

from gpsl.ledger.commands import InvalidateRows
from gpsl.protocol.stored_rows import (
    MAX_CHANGED_RANGES,
    RowProgress,
    RowsChanged,
    RowsInvalidated,
    StoredRanks,
    WindowRecheck,
    WindowsChanged,
    get_recheck_interval_s,
    limit_void_positions,
)
from gpsl.replica.coordinator.prefetch.prefetcher import Prefetcher
from gpsl.replica.coordinator.prefetch.streams import get_first_rank, may_read_rows
from gpsl.replica.coordinator.prefetch.validation_streams import find_complete_stream
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.replica.coordinator.step.row_changes import Leader, RowChanges


class Rechecks:
    def __init__(
        self, leader: Leader, proposer: Proposer, changes: RowChanges, prefetcher: Prefetcher, now: float
    ) -> None:
        assert proposer.committed.run
        self._leader, self._proposer, self._changes, self._prefetcher = leader, proposer, changes, prefetcher
        self._run = proposer.committed.run
        self._last_tick_time = self._last_window_recheck_time = now
        self._due_client = 0.0
        """Passes all clients once in each interval, so that their rechecks are spread evenly."""
        self._was_idle = self._is_idle

    @property
    def _is_idle(self) -> bool:
        return self._run.is_finished or self._run.is_paused

    def send_progress(self, client: int) -> None:
        run = self._run
        if client not in self._leader.sessions or not (run.has_stored_windows or self._prefetcher.is_active):
            return
        positions = run.get_passed_positions(client)
        current_allocation = positions.allocation if positions and client not in run.departures else None
        stored_ranks = [
            StoredRanks(
                allocation,
                self._prefetcher.list_stored_ranges(client, allocation),
                get_first_rank(run, client, allocation),
            )
            for allocation in (current_allocation, *run.list_future_allocations(client))
            if allocation and self._prefetcher.is_active and not run.is_finished
        ]
        stored_ranks += (
            StoredRanks(upload.allocation, [], 0)
            for upload in run.validation_uploads.get(client, ())
            if may_read_rows(run) and find_complete_stream(self._prefetcher.store, client, upload)
        )
        epoch, dropped_positions = run.epoch.index if run.epoch else 0, run.dropped_positions.get(client, [])
        replaced_positions = run.replaced_positions.get(client, [])
        self._leader.sessions.send_request(
            client,
            RowProgress(
                run.step_count,
                epoch,
                positions,
                dropped_positions,
                stored_ranks,
                replaced_positions,
                limit_void_positions(run.void_positions.get(client, [])),
            ),
        )

    def handle_tick(self, now: float) -> None:
        client_count = len(self._proposer.committed.clients)
        interval_s = get_recheck_interval_s(self._run.settings.cluster.departure_timeout_s)
        stop = self._due_client + client_count * min(1.0, (now - self._last_tick_time) / interval_s)
        for client in range(int(self._due_client), int(stop)) if may_read_rows(self._run) else ():
            self.send_progress(client % client_count)
        self._last_tick_time, self._due_client = now, stop
        if now >= self._last_window_recheck_time + interval_s / 2:
            self._last_window_recheck_time = now
            self._request_window_rechecks(now - interval_s / 2)

    def _request_window_rechecks(self, max_requested_at: float) -> None:
        if (pipeline := self._leader.pipeline) is None:
            return
        windows_by_client: dict[int, list[int]] = {}
        for index, window in pipeline.windows.items():
            if window.requested_at <= max_requested_at and not self._changes.seals.is_exposed(index):
                for client in window.rows.checksums.keys() & window.rows.assignments.keys():
                    windows_by_client.setdefault(client, []).append(index)
        for client, indices in sorted(windows_by_client.items()):
            request = WindowRecheck(pipeline.attempt, indices[:MAX_CHANGED_RANGES])
            self._leader.sessions.send_request(client, request)

    def handle_changed_windows(self, report: WindowsChanged) -> None:
        def is_open() -> bool:
            pipeline = self._leader.pipeline
            return pipeline is not None and any(
                pipeline.get_window(report.attempt, index) for index in report.windows
            )

        if is_open():  # The action runs only while no window is sealed.
            self._changes.submit_change(lambda: self._leader.discard_speculation() if is_open() else None)

    def report_last_step(self) -> None:
        """Call this after each commit. It acts once when the run has finished or paused."""
        if self._is_idle and not self._was_idle:
            for client in range(len(self._proposer.committed.clients)):
                self.send_progress(client)
        self._was_idle = self._is_idle

    def handle_changed_rows(self, client: int, report: RowsChanged) -> None:
        if ranges := [(start, stop) for start, stop in report.ranges if start < stop]:
            command = InvalidateRows(client, report.epoch, ranges)
            self._changes.submit_change(functools.partial(self._propose_invalidation, command))

    def _propose_invalidation(self, command: InvalidateRows) -> None:
        """An open window may hold the rows. The next attempt starts only after `command` has committed."""
        run, pipeline = self._proposer.proposed.run, self._leader.pipeline
        if run is None or run.run_id != self._run.run_id or run.is_finished:
            return
        self._proposer.propose(command)
        if pipeline and command.epoch <= (
            run.pending_epoch.epoch if run.pending_epoch else run.next_epoch_index - 1
        ):
            self._leader.discard_speculation()
        confirmation = RowsInvalidated(command.epoch, command.ranges)
        self._proposer.call_when_committed(
            lambda: self._leader.sessions.send_request(command.client, confirmation)
        )
