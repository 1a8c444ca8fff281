"""Estimates for how many steps the stored rows last, and which clients' rows run out first."""

import heapq
import math
from collections import Counter

from gpsl.ledger.commands import LeadSummary
from gpsl.ledger.run_state import RunState
from gpsl.replica.coordinator.prefetch.prefetcher import Prefetcher

MEASUREMENT_INTERVAL_S = 2.0
MAX_LIMITING_CLIENTS = 20
RECORDED_CLIENT_COUNT = 5


class LeadMeter:
    def __init__(self, run: RunState, prefetcher: Prefetcher) -> None:
        """`run` is the committed state."""
        self.lead_steps: int | None = None
        """The steps that need no further upload. None unless clients upload ahead, or the final evaluation
        has stored rows."""
        self.limiting_clients: list[tuple[int, int]] = []
        """The lead steps and the index of the clients with the least lead, among those that owe rows."""
        self.uploaded_client_count = 0
        """The clients that owe no row of the current epoch or, before it opens, of the first one."""
        self._run, self._prefetcher = run, prefetcher
        self._measured_at = -math.inf
        self._unrecorded_leads: list[int] = []
        self._limit_counts: Counter[int] = Counter()

    def handle_tick(self, now: float) -> None:
        run = self._run
        if run.is_finished or not self._prefetcher.is_active:
            copy = self._prefetcher.copier.status
            has_validation_rows = run.is_finished and (copy.copied_bytes or copy.uncopied_bytes)
            self.lead_steps, self.limiting_clients = 0 if has_validation_rows else None, []
        elif now >= self._measured_at + MEASUREMENT_INTERVAL_S:
            self._measured_at = now
            self._count_uploaded_clients()
            if run.epoch:
                self._measure_lead()
            else:
                self.lead_steps = 0

    def take_summary(self) -> LeadSummary | None:
        """Summarize the measurements during training since the previous call, if there are any."""
        leads, counts = self._unrecorded_leads, self._limit_counts
        self._unrecorded_leads, self._limit_counts = [], Counter()
        clients = [client for client, _ in counts.most_common(RECORDED_CLIENT_COUNT)]
        return (
            LeadSummary(self._run.step_count, min(leads), sum(leads) // len(leads), clients)
            if leads
            else None
        )

    def _count_uploaded_clients(self) -> None:
        run = self._run
        if run.epoch:
            index, clients = run.epoch.index, run.epoch.sampler.is_active.nonzero()[0].tolist()
        else:
            index, clients = 0, list(filter(run.list_future_allocations, run.inventories))
        self.uploaded_client_count = sum(self._prefetcher.has_uploaded_epoch(c, index) for c in clients)

    def _measure_lead(self) -> None:
        run = self._run
        assert run.epoch
        remaining_rows, pool_size = run.get_remaining_samples(), run.get_pool_size()
        remaining_steps, leads = max(0, run.total_steps - run.step_count), []
        for client in run.epoch.sampler.is_active.nonzero()[0].tolist():
            row_count = self._estimate_lead_rows(client, remaining_rows, pool_size)
            if (step_count := row_count / run.settings.training.batch_size) < remaining_steps:
                leads.append((int(step_count), client))
        self.limiting_clients = heapq.nsmallest(MAX_LIMITING_CLIENTS, leads)
        self.lead_steps = min(leads)[0] if leads else remaining_steps * bool(pool_size)
        if not run.is_paused:
            self._unrecorded_leads.append(self.lead_steps)
            self._limit_counts.update(client for _, client in self.limiting_clients[:1])

    def _estimate_lead_rows(self, client: int, remaining_rows: int, pool_size: int) -> float:
        """Return the expected rows of all clients that precede the first missing row of `client`."""
        run, positions = self._run, self._run.get_passed_positions(client)
        if positions is None or not positions.allocation.sample_count:
            return math.inf
        lead_rows, epoch_rows, position = 0, remaining_rows, positions.stop
        for allocation in (positions.allocation, *run.list_future_allocations(client)):
            ranges = self._prefetcher.list_stored_ranges(client, allocation)
            stored_stop = next((stop for start, stop in ranges if start <= position < stop), position)
            if stored_stop < allocation.sample_count:
                return lead_rows + epoch_rows * (stored_stop - position) / (
                    allocation.sample_count - position
                )
            if allocation.epoch + 1 >= run.settings.training.epochs:
                return math.inf
            lead_rows, epoch_rows, position = lead_rows + epoch_rows, pool_size, 0
        return lead_rows
