"""The leader's decisions on samples that a client cannot or will not load for a window.

Unreadable samples are dropped as soon as no other change of rows is pending. A report is held instead, so
that its window waits and its request is repeated:
- for a burst of unreadable samples, until `departure_timeout_s` has passed, because it may be an outage.
  That time continues in the next attempt, and under the next leader. A burst that
  resembles an earlier epoch's has `RECURRING_BURST_TIMEOUT_S`, or no retry if the last epoch dropped it;
- while a second process of the client may have the samples;
- while the drop guard refuses the loss, or the sum of the window may have been read;
- until the evaluation before its window, since early stopping may end the run there;
- for inputs above the epoch's limit, until an operator accepts them or drops the client.
"""

import dataclasses
import logging
import math
from collections import Counter, defaultdict
from collections.abc import Collection

from gpsl.ledger.commands import DropSamples, VoidOpening
from gpsl.ledger.run_state import RunState
from gpsl.protocol import client_messages as wire
from gpsl.replica.coordinator.epoch.recorded_round import list_head_indices
from gpsl.replica.coordinator.membership.departures import Membership
from gpsl.replica.coordinator.membership.drop_guard import (
    ALLOWED_UNREADABLE_SAMPLES,
    GuardedLoss,
    check_unreadable_samples,
)
from gpsl.replica.coordinator.membership.session_arbiter import SessionArbiter
from gpsl.replica.coordinator.step.pipeline import Pipeline
from gpsl.replica.coordinator.step.row_changes import RowChanges
from gpsl.replica.coordinator.step.window import Window
from gpsl.replica.coordinator.step.window_state import (
    WindowState,
)
from gpsl.replica.messages import gateway_messages as local
from gpsl.sampling.permutation import INDEX_DTYPE

logger = logging.getLogger(__name__)

MAX_ATTEMPTS_FOR_CHANGED_SAMPLES = 3

MAX_COINCIDENTAL_RANGE = 16
"""Among many scattered corrupt samples, this many may be adjacent by chance."""

RECURRING_BURST_TIMEOUT_S = 10.0
"""For a burst that may be an accepted one. It is dropped after twice this time."""

MAX_UPLOAD_FAILURE_GAP_S = 60.0
"""Failures of a client's uploads with a longer gap are separate outages."""

Burst = local.UnreadableResult | wire.RowFailure


@dataclasses.dataclass
class _HeldReport:
    window: Window
    state: WindowState
    reported_at: float
    is_outage: bool
    first_reported_at: float = 0.0
    burst: Burst | None = None
    is_accepted: bool = False
    """Whether an operator has ended its retries."""
    outage_duration_s: float = 0.0
    """How long consecutive reports have shown an outage. A gap counts as two retry intervals at most."""
    guarded_loss: GuardedLoss | None = None
    has_outlier: bool = False
    unconfirmed_samples: Collection[tuple[int, int]] = ()
    """The window and the position of each that the client's other process may have."""
    awaits_evaluation: bool = False

    @property
    def retried_count(self) -> int:
        return self.burst.burst_size if self.burst else len(self.unconfirmed_samples)


def _get_max_burst_size(estimated_size: int) -> int:
    """A burst's size is an estimate, which varies between requests."""
    return 2 * estimated_size + ALLOWED_UNREADABLE_SAMPLES


@dataclasses.dataclass
class _PersistentBursts:
    """A client's bursts that have outlasted the timeout. A burst of other samples is a new outage."""

    max_size: int = 0
    ranges: set[tuple[int, int]] = dataclasses.field(default_factory=set)
    is_scattered: bool = False
    estimated_size: int = 0

    def add_burst(self, event: Burst) -> None:
        self.estimated_size = max(self.estimated_size, event.burst_size)
        self.max_size = _get_max_burst_size(self.estimated_size)
        self.ranges.update(event.burst_ranges)
        self.is_scattered |= (
            event.burst_size > sum(stop - start for start, stop in self.ranges) or not event.burst_ranges
        )

    def contains_burst(self, event: Burst) -> bool:
        return event.burst_size <= self.max_size and (
            all(map(self._contains_range, event.burst_ranges)) if event.burst_ranges else self.is_scattered
        )

    def get_min_sample_count(self, event: Burst) -> int:
        """Return how many samples an epoch drops at least if it has the burst of `event` throughout."""
        range_size = sum(stop - start for start, stop in event.burst_ranges)
        return max(event.burst_size, range_size) if range_size else self.estimated_size

    def count_samples(self, event: Burst) -> int:
        """Return the number of distinct samples in these bursts and that of `event`."""
        sample_count = previous_stop = 0
        for start, stop in sorted([*self.ranges, *event.burst_ranges]):
            sample_count += max(0, stop - max(start, previous_stop))
            previous_stop = max(previous_stop, stop)
        return max(sample_count, self.estimated_size, event.burst_size)

    def _contains_range(self, bounds: tuple[int, int]) -> bool:
        start, stop = bounds
        is_coincidence = self.is_scattered and stop - start <= MAX_COINCIDENTAL_RANGE
        return is_coincidence or any(low <= start and stop <= high for low, high in self.ranges)


class SampleReports:
    def __init__(
        self, run: RunState, membership: Membership, changes: RowChanges, arbiter: SessionArbiter
    ) -> None:
        self.errors: dict[tuple[Window, int, int], str] = {}
        """The kind of error of each sample to drop, by window, client and position."""
        self._head_error: VoidOpening | None = None
        self._changes = changes
        self._arbiter = arbiter
        self._run = run
        self._membership = membership
        self._held: dict[tuple[int, int], _HeldReport] = {}
        """By client and window."""
        self._suspended_outages_s = {(c, step): duration_s for c, step, duration_s in run.timers.outages}
        """The `outage_duration_s` of discarded attempts, by client and the last step of the window."""
        self._retry_times: dict[int, float] = {}
        self._mismatch_counts: Counter[tuple[int, int]] = Counter()
        """By client and the count of committed windows."""
        self._persistent_bursts: dict[int, _PersistentBursts] = defaultdict(_PersistentBursts)
        self._epoch_bursts: dict[tuple[int, int], _PersistentBursts] = defaultdict(_PersistentBursts)
        """By client and epoch, the part of `_persistent_bursts` whose retries have ended in that epoch."""
        self._isolated_positions: dict[int, dict[int, set[int]]] = {}
        """By epoch and client, the samples that were dropped outside any burst. It has two epochs."""
        self._upload_failure_times: dict[int, tuple[float, float]] = {}
        """By client, the times of the first and the last recurring burst without a window."""
        self._accepted_samples: dict[int, set[tuple[int, int]]] = defaultdict(set)
        """By client, the `unconfirmed_samples` whose loss an operator has accepted."""

    @property
    def _timeout_s(self) -> float:
        return self._run.settings.cluster.departure_timeout_s

    @property
    def _retry_interval_s(self) -> float:
        return wire.get_heartbeat_interval_s(self._timeout_s)

    @property
    def _epoch_index(self) -> int:
        return self._run.epoch.index if self._run.epoch else 0

    @property
    def awaits_evaluation(self) -> bool:
        return any(held.awaits_evaluation for held in self._held.values())

    def discard_attempt(self) -> None:
        self._suspended_outages_s = {(c, step): duration_s for c, step, duration_s in self.list_outages()}
        self.errors, self._head_error, self._held, self._retry_times = {}, None, {}, {}

    def list_outages(self) -> list[tuple[int, int, float]]:
        """Return the client, the last step of the uncommitted window and the duration of each."""
        outages = ((client, held) for (client, _), held in self._held.items() if held.is_outage)
        held_s = {(client, held.window.last_step): held.outage_duration_s for client, held in outages}
        durations = sorted((self._suspended_outages_s | held_s).items())
        return [(c, step, time_s) for (c, step), time_s in durations if step > self._run.step_count]

    def get_retrying_clients(self) -> set[int]:
        """Return those whose unreadable samples wait for a timeout, or for their next report."""
        return {client for (client, _), held in self._held.items() if held.retried_count}

    def count_retried_samples(self, max_start_time: float = math.inf) -> dict[int, int]:
        """Return each client's largest retried report that began by `max_start_time` and is not accepted."""
        counts: dict[int, int] = {}
        for (client, _), held in self._held.items():
            if held.retried_count and not held.is_accepted and held.first_reported_at <= max_start_time:
                counts[client] = max(counts.get(client, 0), held.retried_count)
        return counts

    def end_retries(self, client: int, sample_count: int) -> None:
        """Time out the held reports of about `sample_count` samples. Later reports are retried anew."""
        for (other, _), held in self._held.items():
            if other == client and 0 < held.retried_count <= _get_max_burst_size(sample_count):
                held.is_accepted = True
                self._accepted_samples[client].update(held.unconfirmed_samples)
                if held.burst:
                    self._add_burst(client, held.burst)

    def allow_new_attempt(self, client: int) -> bool:
        """Two of its passes differ. A replaced sample needs a new attempt, but a defect must time out."""
        self._mismatch_counts[client, self._run.window_count] += 1
        return self._mismatch_counts[client, self._run.window_count] <= MAX_ATTEMPTS_FOR_CHANGED_SAMPLES

    def get_guarded_losses(self) -> list[GuardedLoss]:
        return [held.guarded_loss for held in self._held.values() if held.guarded_loss]

    def get_outlier_clients(self) -> list[int]:
        return sorted({client for (client, _), held in self._held.items() if held.has_outlier})

    def handle_tick(self, pipeline: Pipeline, now: float) -> dict[int, bool]:
        """Repeat the due requests of held reports. Map their clients to whether they must read again."""
        self._held = {
            (client, index): held
            for (client, index), held in self._held.items()
            if index in pipeline.windows
            and held.window.state is held.state
            and client in held.window.missing_clients
        }
        released_clients = set()
        for (client, _), held in self._held.items():
            if held.awaits_evaluation and not self._run.is_evaluation_due(held.window.spec.completed_steps):
                held.awaits_evaluation, self._retry_times[client] = False, now
                released_clients.add(client)
        clients = [client for client, time in self._retry_times.items() if time <= now]
        for client in clients:
            del self._retry_times[client]
            pipeline.requests.repeat_requests(client)
        return {client: client not in released_clients for client in clients}

    def classify_burst(self, window: Window | None, client: int, burst: Burst, now: float) -> bool:
        """Return whether the unreadable samples may be dropped. If they may be an outage, hold `window`."""
        if not self._is_outage(window, client, burst, now):
            return True
        if window:
            detail = f"at least {burst.burst_size} of its samples are unreadable ({burst.detail}); retrying"
            self._report_problem(client, detail, is_outage=True)
            self._hold_report(window, client, now, is_outage=True).burst = burst
        return False

    def handle_unreadable_samples(
        self, pipeline: Pipeline, event: local.UnreadableResult, now: float
    ) -> None:
        client, window = event.client, pipeline.get_window(event.attempt, event.window)
        if window is None or not (positions := window.get_requested_positions(client, event.revision)):
            return
        run = self._run
        keys = [(window.spec.window, positions[row]) for row in event.rows]
        is_confirmed = self._accepted_samples[client].issuperset(keys) or (
            self._arbiter.confirm_unreadable_samples(client, keys)
        )
        if not self.classify_burst(window, client, event, now):
            return
        if (seals := self._changes.seals).is_exposed(window.spec.window):
            self._report_problem(client, f"a sealed sample is unreadable ({event.detail})", is_outage=True)
            self._hold_report(window, client, now).guarded_loss = seals.build_loss("one is now unreadable")
            return
        if not is_confirmed:
            detail = f"a sample is unreadable ({event.detail}), but its other process may have it; retrying"
            self._report_problem(client, detail, is_outage=True)
            self._hold_report(window, client, now).unconfirmed_samples = keys
            return
        if run.is_evaluation_due(window.spec.completed_steps):
            held = _HeldReport(window, window.state, now, is_outage=False, awaits_evaluation=True)
            self._held[client, window.spec.window] = held  # No progress: earlier work may need the client.
            return
        head_allocation = run.pending_epoch.allocations[client] if run.pending_epoch else None
        tail_count = len(positions) - (head_allocation.head_count if head_allocation else 0)
        samples = {(window, client, positions[row]): event.detail for row in event.rows if row < tail_count}
        counts = Counter(other for other, _ in {key[1:] for key in self.errors | samples})
        predicted_count = event.burst_size - run.get_unreadable_counts().get(client, 0) if samples else 0
        if loss := check_unreadable_samples(run, client, counts | Counter({client: predicted_count})):
            if not self.get_guarded_losses():
                logger.error("%s", loss.reason)
            self._hold_report(window, client, now).guarded_loss = loss
        elif not samples:
            indices = list_head_indices(run, client, [positions[row] for row in event.rows])
            self._head_error = VoidOpening(client, event.detail, indices)
        else:
            self._membership.timers.record_progress(client)
            self._held.pop((client, window.spec.window), None)  # The drop may wait for a sealed window.
            self.errors |= samples
            if not event.burst_size:
                self._record_isolated_samples(client, [position for _, _, position in samples])

    def process_errors(self) -> None:
        """A drop affects no trained window, unless the sample was readable before."""
        if not (self.errors or self._head_error) or not self._changes.is_idle:
            return
        if self._head_error:
            self._changes.submit_change(self._drop_samples)
        elif all(
            w.state is WindowState.COLLECTING_ROWS
            and not self._run.get_seal(w.spec.window)
            and w.uses_sample(*sample)
            for w, *sample in self.errors
        ):
            self._drop_samples(min(window.spec.window for window, _, _ in self.errors))
        else:
            self._changes.submit_change(self._drop_samples)

    def handle_input_outlier(
        self, pipeline: Pipeline, client: int, report: wire.InputOutlier, now: float
    ) -> None:
        window = pipeline.get_window(report.attempt, report.window)
        if window and client in window.missing_clients:
            self.hold_outlier(window, client, report, now)

    def hold_outlier(self, window: Window, client: int, report: wire.InputOutlier, now: float) -> None:
        detail = (
            f"its {report.quantity} reach up to {report.magnitude:.3g}, above the limit of "
            f"{report.limit:.3g} (max_input_ratio times the median client's)"
        )
        self._report_problem(client, detail, is_outage=False)
        if not window.spec.trains_client:  # The client uploads nothing, so it cannot renew its other reports.
            self._held = {
                key: held
                for key, held in self._held.items()
                if key[0] != client or held.window.spec.trains_client or held.window.stored_rows.is_filled
            }
        self._hold_report(window, client, now).has_outlier = True

    def _drop_samples(self, first_window: int = -1) -> None:
        run, head_error = self._run, self._head_error
        groups: dict[tuple[int, str], set[int]] = {}
        for (window, client, position), detail in self.errors.items():
            if (
                run.epoch
                and run.epoch.sampler.is_active[client]
                and window.last_step > run.step_count  # Or else a repeated request has read the sample.
                and window.needs_sample(client, position)
                and not run.epoch.sampler.is_unreadable(client, position)
            ):
                groups.setdefault((client, detail), set()).add(position)
        self.errors, self._head_error = {}, None
        for (client, detail), positions in sorted(groups.items()):
            command = DropSamples(client, run.step_count, sorted(positions), detail, is_substituted=True)
            self._changes.propose_change(command, first_window=first_window)
        if head_error and run.pending_epoch:
            self._changes.propose_change(head_error)

    def _is_outage(self, window: Window | None, client: int, event: Burst, now: float) -> bool:
        epoch_bursts = self._epoch_bursts[client, self._epoch_index]
        if not event.burst_size or epoch_bursts.contains_burst(event):
            return False
        bursts, timeout_s = self._persistent_bursts[client], self._timeout_s
        is_known = bursts.contains_burst(event)
        if is_known and self._has_lasted(client, event):
            return False
        accepted_count = self._get_accepted_count(client)
        if is_recurring := is_known or event.burst_size <= accepted_count:
            timeout_s = min(timeout_s, RECURRING_BURST_TIMEOUT_S)
        if epoch_bursts.ranges and event.burst_ranges and epoch_bursts.count_samples(event) <= accepted_count:
            has_timed_out = True  # One retry in an epoch covers all ranges within `accepted_count`.
        elif window:
            held = self._held.get((client, window.spec.window))
            has_timed_out = held is not None and (
                held.outage_duration_s >= self._timeout_s
                or (  # One retry may cause several reports, as for uploads.
                    held.outage_duration_s >= timeout_s
                    and held.outage_duration_s + now - held.reported_at >= 2 * timeout_s
                )
            )
        else:
            has_timed_out = is_recurring and self._record_upload_failure(client, now) >= 2 * timeout_s
        if has_timed_out:
            self._add_burst(client, event)
            self._upload_failure_times.pop(client, None)
        return not has_timed_out

    def _record_upload_failure(self, client: int, now: float) -> float:
        """Return the duration of the consecutive bursts of `client` in rows that no window needs yet."""
        first_time, last_time = self._upload_failure_times.get(client, (now, now))
        if now - last_time > MAX_UPLOAD_FAILURE_GAP_S:
            first_time = now
        self._upload_failure_times[client] = first_time, now
        return now - first_time

    def _add_burst(self, client: int, burst: Burst) -> None:
        self._persistent_bursts[client].add_burst(burst)
        self._epoch_bursts[client, self._epoch_index].add_burst(burst)

    def _record_isolated_samples(self, client: int, positions: list[int]) -> None:
        epoch = self._epoch_index
        self._isolated_positions = {e: self._isolated_positions.get(e, {}) for e in (epoch - 1, epoch)}
        self._isolated_positions[epoch].setdefault(client, set()).update(positions)

    def _has_lasted(self, client: int, event: Burst) -> bool:
        """Return whether the previous epoch may have dropped half of the known burst of `event`."""
        dropped_count = self._count_previous_drops(client)
        isolated_count = len(self._isolated_positions.get(self._epoch_index - 1, {}).get(client, ()))
        range_size = sum(stop - start for start, stop in event.burst_ranges)
        return 2 * dropped_count >= self._persistent_bursts[client].get_min_sample_count(event) and (
            not range_size or 2 * (dropped_count - isolated_count) >= range_size
        )

    def _count_previous_drops(self, client: int) -> int:
        """Return the number of unreadable or discarded samples of `client` in the previous epoch."""
        return sum(
            len(entry.positions) // INDEX_DTYPE.itemsize
            for entry in self._run.void_positions.get(client, [])[-2:]
            if entry.allocation.epoch == self._epoch_index - 1
        )

    def _get_accepted_count(self, client: int) -> int:
        """Until the epoch of an acceptance ends, the ledger has the client's size, and no measured count."""
        count = self._run.accepted_unreadable_counts.get(client, 0)
        return count if count < self._run.max_sample_counts.get(client, 0) else 0

    def _report_problem(self, client: int, detail: str, is_outage: bool) -> None:
        """The numbers in `detail` differ between windows, so only the first report of a kind is logged."""
        if client not in self._membership.problems or not any(
            other == client and held.is_outage == is_outage for (other, _), held in self._held.items()
        ):
            self._membership.report_problem(client, detail, is_outage)

    def _hold_report(self, window: Window, client: int, now: float, is_outage: bool = False) -> _HeldReport:
        """The client has answered, so it does not time out."""
        self._membership.timers.record_progress(client)
        self._retry_times.setdefault(client, now + self._retry_interval_s)
        held = _HeldReport(window, window.state, now, is_outage)
        earlier = self._held.get((client, window.spec.window))
        held.first_reported_at = earlier.first_reported_at if earlier and not earlier.is_accepted else now
        if is_outage and earlier and earlier.is_outage:
            gap_s = min(now - earlier.reported_at, 2 * self._retry_interval_s)
            held.outage_duration_s = earlier.outage_duration_s + gap_s
        elif is_outage:
            key = client, window.last_step
            if self._run.has_grouped_commits:  # The windows of each attempt end at other steps.
                keys = (k for k in self._suspended_outages_s if k[0] == client)
                key = min((k for k in keys if k[1] > window.spec.completed_steps), default=key)
            held.outage_duration_s = self._suspended_outages_s.pop(key, 0.0)
        self._held[client, window.spec.window] = held
        return held
