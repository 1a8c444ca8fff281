"""The timing model of the steps after the client layers have finished, whose rows clients upload ahead.

The rows are divided into equal slices, of which each client holds its share. A client uploads its part of a
slice while it is online, once the store has room for that slice. The trainer takes the slices in order.
"""

import dataclasses
import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from gpsl.consensus.environment import count_sent_copies
from gpsl.planning.blocked_periods import BlockedPeriods, disable_stalls
from gpsl.planning.client_timing import Floats
from gpsl.planning.outages import Removal, count_dropped_samples
from gpsl.planning.timing import Costs, SharedMachine, Timing, estimate_timing
from gpsl.replica.coordinator.epoch.recorder import MAX_EPOCHS_AHEAD
from gpsl.schedule.commit_timing import COMMIT_INTERVAL_FACTOR, GROUPS_PER_STORE
from gpsl.schedule.memory import MAX_OPEN_WINDOWS, count_held_states
from gpsl.schedule.windows import WindowPlan
from gpsl.simulation.population import build_population
from gpsl.simulation.stalls import LinkProfile, build_link_profiles
from gpsl.simulation.workload import Workload

MIN_WORK_S = 1e-9
"""Work without any duration would not wait for an absent client."""
MIN_SLICE_COUNT = 256
SLICES_PER_LEAD = 16
MAX_SIMULATED_SLICES = 8192
MAX_SIMULATED_S = 14 * 86_400
"""Beyond either limit, the results are extrapolated."""


def estimate_run(
    workload: Workload, windows: Sequence[WindowPlan], costs: Costs, machine: SharedMachine | None = None
) -> Timing:
    """Like `estimate_timing`, from the run's start, and with prefetch after the last backward phase.

    As in a simulation, the off periods count from the run's start, and the stalls from the first request.
    """
    stop = next((index + 1 for index in reversed(range(len(windows))) if windows[index].trains_client), 0)
    startup_s = machine.startup_s if machine else costs.startup_s
    if workload.off_periods and (stop or not workload.training.max_prefetch_bytes):
        startup_s = _estimate_inventory_s(workload, startup_s)
    off_periods = tuple(replace(table, start_s=table.start_s - startup_s) for table in workload.off_periods)
    workload = replace(workload, off_periods=off_periods)
    if stop == 0:
        has_grouped_commits = not workload.training.has_explicit_windows
        timing = _Prefetch(workload, windows, costs, machine, has_grouped_commits).run_slices(
            0.0, _estimate_inventory_s(workload, 0.0) if workload.off_periods else 0.0
        )
    else:
        timing = estimate_timing(workload, windows[:stop], costs, machine)
    if 0 < stop < len(windows):
        prefetch = _Prefetch(workload, windows[stop:], costs, machine)
        timing = timing.add_timing(prefetch.run_slices(timing.train_s))
    return dataclasses.replace(timing, train_s=startup_s + timing.train_s, startup_s=startup_s)


def _estimate_inventory_s(workload: Workload, startup_s: float) -> float:
    """Return when every client has been online for `startup_s`. The first epoch opens only then."""
    population = build_population(workload.population, workload.training.seed)
    links = build_link_profiles(replace(workload, stalls=()), population)
    work_s = np.full(len(links), max(startup_s, MIN_WORK_S))
    return float(_OnlineClock(links).finish_work(np.zeros(len(links)), work_s).max())


class _OnlineClock:
    """Advances each client's time by work that pauses while the client is absent. Times never decrease."""

    def __init__(self, links: list[LinkProfile]) -> None:
        self._links = links
        self._online_until_s = np.zeros(len(links))
        self.resumed_at_s = np.zeros(len(links))
        """The end of the last absence that has delayed each client."""

    def finish_work(self, start_s: Floats, work_s: Floats) -> Floats:
        end_s = start_s + work_s
        for client in np.flatnonzero((end_s >= self._online_until_s) & (work_s > 0)).tolist():
            link, time_s = self._links[client], max(start_s[client], self._online_until_s[client])
            while time_s <= end_s[client]:
                if (resume_s := link.get_resume_time(time_s)) > time_s:
                    end_s[client] += resume_s - time_s
                    self.resumed_at_s[client] = resume_s
                time_s = link.get_running_period()[1]
            self._online_until_s[client] = time_s
        return end_s


class _Prefetch:
    def __init__(
        self,
        workload: Workload,
        windows: Sequence[WindowPlan],
        costs: Costs,
        machine: SharedMachine | None,
        has_grouped_commits: bool = False,
    ) -> None:
        training, self._workload = workload.training, workload
        self._population = build_population(workload.population, training.seed)
        self._shares = self._population.sample_counts / workload.population.pool_size
        self._row_count = row_count = sum(window.step_count for window in windows) * training.batch_size
        window_rows = max(window.step_count for window in windows) * training.batch_size
        open_count = min(MAX_OPEN_WINDOWS, 1 + max(window.delay_windows for window in windows))
        open_bytes = MAX_OPEN_WINDOWS * window_rows * costs.stored_row_bytes
        open_bytes += count_held_states(has_grouped_commits) * costs.state_bytes
        memory_bytes = max(0, training.max_in_flight_bytes - open_bytes)
        capacity_rows = max(training.max_prefetch_bytes, memory_bytes) / max(1, costs.stored_row_bytes)
        epochs_ahead = MAX_EPOCHS_AHEAD if training.max_prefetch_bytes else 1
        capacity_rows = min(capacity_rows, epochs_ahead * workload.population.pool_size)
        self._early_rows = training.max_prefetch_bytes / max(1, costs.stored_row_bytes)
        """Until every client has reported, no memory holds rows."""
        self._lead_rows = min(row_count, max(capacity_rows, open_count * window_rows))

        links, client_rows = build_link_profiles(workload, self._population), self._shares * row_count
        self._round_trips_s = np.array([2 * link.one_way_delay_s for link in links])
        self._upload_bytes = client_rows * costs.activation_bytes
        self._download_bytes = np.where(client_rows > 0, float(costs.weight_bytes), 0.0)
        uplink_s = self._upload_bytes / [link.bytes_per_s or math.inf for link in links]
        computation_s = client_rows * costs.client_forward_s
        self._client_s = np.maximum(np.maximum(uplink_s, computation_s), MIN_WORK_S * client_rows)

        follower_count = workload.cluster.replicas - 1
        copied_bytes = (
            bool(training.max_prefetch_bytes and follower_count) * row_count * costs.stored_row_bytes
        )
        s_per_byte = 0.0 if machine else costs.leader_s_per_byte
        steps_s = row_count / training.batch_size * costs.step_s
        copy_count = count_sent_copies(costs.state_bytes, follower_count)
        commit_count: float = len(windows)
        if has_grouped_commits:
            majority_s_per_byte = max(costs.disk_s_per_byte, copy_count * s_per_byte)
            interval_s = COMMIT_INTERVAL_FACTOR * (costs.commit_s + costs.state_bytes * majority_s_per_byte)
            min_count = GROUPS_PER_STORE * row_count / self._lead_rows
            commit_count = min(commit_count, max(min_count, steps_s / max(interval_s, MIN_WORK_S)))
        state_bytes = commit_count * costs.state_bytes
        stages_s = {
            "the trainer": steps_s + commit_count * (costs.window_s + costs.snapshot_s),
            "the replicas' disks": commit_count * costs.commit_s + state_bytes * costs.disk_s_per_byte,
            "the leader's uplink": (copy_count * state_bytes + copied_bytes) * s_per_byte,
        }
        self._training_s = max(*stages_s.values(), sum(stages_s.values()) / open_count)
        self._ingest_s = float(self._upload_bytes.sum()) * s_per_byte
        self._busy_s = stages_s | {
            "the leader's downlink": self._ingest_s,
            "one client's uplink": float(uplink_s.max()),
            "one client's computation": float(computation_s.max()),
        }
        if machine:
            hosts_s, gateways_s = machine.hosts.sample_s * row_count, machine.gateways.sample_s * row_count
            replicas_s = sum(
                c.get_total_s(len(windows), row_count) for c in (machine.trainer, machine.replication)
            )
            self._ingest_s = max(
                hosts_s / machine.host_count,
                gateways_s / machine.gateway_count,
                (hosts_s + gateways_s) / machine.core_count,
            )
            cores_s = (hosts_s + gateways_s + replicas_s) / machine.core_count
            self._training_s = max(self._training_s, cores_s, machine.stored_row_s * row_count)

    def run_slices(self, start_s: float, reported_s: float = 0.0) -> Timing:
        """At `reported_s`, the last client reports its first inventory."""
        workload, periods = self._workload, BlockedPeriods(self._workload)
        lead_count = self._row_count / self._lead_rows
        slices_per_lead = min(SLICES_PER_LEAD, max(MAX_OPEN_WINDOWS, MAX_SIMULATED_SLICES // lead_count))
        slice_count = max(MIN_SLICE_COUNT, math.ceil(slices_per_lead * lead_count))
        lead_slices = round(slice_count / lead_count)
        clock, timeout_s = self._build_clock(), workload.cluster.departure_timeout_s
        work_s, ingested_s = self._client_s / slice_count, 0.0
        uploaded_s: Floats = np.zeros(len(self._shares))
        returns_s = np.zeros(len(self._shares))
        commits_s, removals = [start_s], []
        for index in range(min(slice_count, MAX_SIMULATED_SLICES)):
            requested_s, awaited_s = commits_s[max(0, index + 1 - lead_slices)], commits_s[-1]
            if awaited_s > start_s + MAX_SIMULATED_S and index > lead_slices and index % lead_slices == 0:
                break
            requested_s = max(requested_s, ingested_s)  # The leader takes the earlier slices first.
            if (index + 1) * self._row_count > self._early_rows * slice_count:
                requested_s = max(requested_s, reported_s)
            uploaded_s = clock.finish_work(np.maximum(uploaded_s, requested_s), work_s)
            ready_s = np.where(returns_s > awaited_s, 0.0, uploaded_s + self._round_trips_s)
            is_late = np.minimum(ready_s, clock.resumed_at_s) > awaited_s + timeout_s
            for client in np.flatnonzero(is_late).tolist():
                resume_s = clock.resumed_at_s[client]
                if (removal_s := periods.find_removal_time(resume_s)) < resume_s:
                    ready_s[client], returns_s[client] = max(removal_s, awaited_s + timeout_s), resume_s
                    removals.append(Removal(self._shares[client], ready_s[client], resume_s))
            ingested_s = requested_s + self._ingest_s / slice_count
            commits_s.append(
                max(awaited_s, ingested_s, float(ready_s.max())) + self._training_s / slice_count
            )
        scale, length = slice_count / (len(commits_s) - 1), workload.length
        first_row = length.total_steps * length.batch_size - self._row_count
        rows = first_row + np.arange(len(commits_s)) * self._row_count / slice_count
        return Timing(
            scale * (commits_s[-1] - start_s),
            self._busy_s,
            self._upload_bytes,
            self._download_bytes,
            0.0,
            scale * count_dropped_samples(removals, commits_s, rows, length.pool_size),
        )

    def _build_clock(self) -> _OnlineClock:
        """Omit rare stalls if 99.9% of them are shorter than half of the store's lead."""
        lead_s = max(self._training_s, self._client_s.max()) * self._lead_rows / self._row_count
        is_short = [
            table.fraction < 0.05
            and min(table.max_ms, table.median_ms * math.exp(3.1 * table.sigma)) / 1000 < lead_s / 2
            for table in self._workload.stalls
        ]
        return _OnlineClock(build_link_profiles(disable_stalls(self._workload, is_short), self._population))
