"""The timing model: a discrete-event simulation of the windows' forward, trainer, backward and commit phases.

The population, links and stall traces are those that `gpsl simulate` injects for the same workload and seed.
A window's participants are drawn from a multinomial. Each resource serves its work in order of arrival.
"""

import dataclasses
import functools
import heapq
import itertools
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gpsl.consensus.environment import count_sent_copies
from gpsl.planning.blocked_periods import disable_stalls
from gpsl.planning.client_timing import Clients, Floats, Indices, Resource
from gpsl.planning.outages import count_dropped_samples, estimate_outages
from gpsl.replica.coordinator.step.upcoming_rows import MAX_PREDICTED_STEPS
from gpsl.schedule.windows import WindowPlan
from gpsl.simulation.workload import Workload

MAX_SIMULATED_WINDOWS = 2000
MIN_SERIES_ROUNDS = 16
"""Of a longer run, each series of equal windows is shortened in proportion, and its time is scaled."""
MAX_SIMULATED_STALLS = 50_000
MIN_SIMULATED_WINDOWS = 200
"""A shortened run is shortened further, down to this, while the trainer's time alone spans more stalls."""
MIN_OUTAGE_MS = 30_000
"""A shortened run has too few stalls with this median duration or more, so those are added afterwards."""


@dataclass(frozen=True, kw_only=True)
class Costs:
    """Seconds and bytes. With the defaults, only round trips and stalls cost time."""

    startup_s: float = 0.0
    """The time that a client must be online before its first request, to load its dataset and report it."""
    step_s: float = 0.0
    """The trainer's time for one step."""
    window_s: float = 0.0
    """The trainer's further time for one window: an exact client-side update, and its snapshot."""
    stale_update_s: float = 0.0
    """What the client-side update of a window with staleness adds to that."""
    snapshot_s: float = 0.0
    """The trainer's time to copy the server half's state, after it has reported the activation gradients."""
    commit_s: float = 0.0
    """The time to make one window's state durable, without the part that `disk_s_per_byte` gives."""
    disk_s_per_byte: float = 0.0
    request_s: float = 0.0
    """The leader's time for one request to a client, and again for the reply."""
    leader_s_per_byte: float = 0.0
    client_forward_s: float = 0.0
    client_backward_s: float = 0.0
    """Like `client_forward_s`, for one sample."""
    client_load_s: float = 0.0
    """The part of `client_forward_s` that loads the sample, which an exact step's client does early."""
    client_sync_s: float = 0.0
    """The time for which a client waits for its disk before each forward reply."""
    activation_bytes: int = 0
    """One sample's activations and label. Bytes on a client's link count after compression."""
    stored_row_bytes: int = 0
    """`activation_bytes` without compression."""
    activation_gradient_bytes: int = 0
    weight_bytes: int = 0
    weight_gradient_bytes: int = 0
    state_bytes: int = 0
    stale_state_bytes: int = 0
    """What the client-side update of a window with staleness adds to that."""
    early_state_bytes: int = 0
    """The server half's part of `state_bytes`, which can be replicated during the backward phase."""

    def get_client_s(self, is_backward: bool) -> float:
        return self.client_backward_s if is_backward else self.client_forward_s


class LinearCost(NamedTuple):
    fixed_s: float
    sample_s: float

    def get_total_s(self, fixed_count: int, sample_count: int) -> float:
        return fixed_count * self.fixed_s + sample_count * self.sample_s


@dataclass(frozen=True, kw_only=True)
class SharedMachine:
    """The machine of a simulation. Its cores, and single-threaded processes, replace the leader's link."""

    core_count: int
    host_count: int
    gateway_count: int
    hosts: LinearCost
    gateways: LinearCost
    """The CPU time of these two has a fixed part for each participant, and the rest one for each window."""
    trainer: LinearCost
    replication: LinearCost
    latency: LinearCost
    """What a window takes in an empty pipeline beyond its modelled phases, such as hashing its state."""
    startup_s: float = 0.0
    """From the start of a run to its first request, while all clients connect and report."""
    stored_row_s: float = 0.0
    """The time for each trained row of a frozen client half, if no client is absent."""


@dataclass(frozen=True)
class Timing:
    train_s: float
    """The time to the last commit, from the first request. `estimate_run` adds `startup_s`."""
    busy_s: dict[str, float]
    """The time for which each resource works. Each is a lower bound on `train_s`."""
    upload_bytes: Floats
    download_bytes: Floats
    """Like `upload_bytes`, by client."""
    drop_guard_s: float
    """The part of `train_s` in which too many clients are absent for any to depart."""
    dropped_samples: float
    startup_s: float = 0.0
    """The part of `train_s` before the first request."""

    def add_timing(self, later: "Timing") -> "Timing":
        return Timing(
            self.train_s + later.train_s,
            {name: busy_s + later.busy_s.get(name, 0.0) for name, busy_s in self.busy_s.items()},
            self.upload_bytes + later.upload_bytes,
            self.download_bytes + later.download_bytes,
            self.drop_guard_s + later.drop_guard_s,
            self.dropped_samples + later.dropped_samples,
        )


def estimate_timing(
    workload: Workload, windows: Iterable[WindowPlan], costs: Costs, machine: SharedMachine | None = None
) -> Timing:
    """Return the modelled time of `windows`.

    Without `machine`, each client and each replica has a machine of its own.
    """
    windows = list(windows)
    simulated_windows: list[tuple[WindowPlan, float]] = []
    series = [
        (WindowPlan(*key), sum(1 for _ in group))
        for key, group in itertools.groupby(windows, lambda plan: plan[:3])
    ]
    fraction = _count_simulated_windows(workload, windows, costs) / len(windows)
    for plan, window_count in series:
        min_count = MIN_SERIES_ROUNDS * (plan.delay_windows + 1)
        simulated_count = min(window_count, max(round(fraction * window_count), min_count))
        simulated_windows += [(plan, window_count / simulated_count)] * simulated_count
    is_shortened = len(simulated_windows) < len(windows)
    is_outage = [is_shortened and table.median_ms >= MIN_OUTAGE_MS for table in workload.stalls]
    simulated = disable_stalls(replace(workload, off_periods=()) if is_shortened else workload, is_outage)
    if machine:
        timing = _SharedMachineSimulation(simulated, simulated_windows, costs, machine).run_windows()
    else:
        timing = _Simulation(simulated, simulated_windows, costs).run_windows()
    if not (any(is_outage) or (is_shortened and workload.off_periods)):
        return timing
    outage_workload = disable_stalls(workload, [not value for value in is_outage])
    wait_s, blocked_s, dropped_samples = estimate_outages(outage_workload, windows, timing.train_s)
    return dataclasses.replace(
        timing,
        train_s=timing.train_s + wait_s,
        drop_guard_s=timing.drop_guard_s + blocked_s,
        dropped_samples=dropped_samples,
    )


def _count_simulated_windows(workload: Workload, windows: list[WindowPlan], costs: Costs) -> float:
    if len(windows) <= MAX_SIMULATED_WINDOWS:
        return len(windows)
    stalls_per_s = sum(1000 * table.fraction / table.median_ms for table in workload.stalls)
    window_s = costs.step_s * sum(plan.step_count for plan in windows) / len(windows)
    stall_count = workload.population.client_count * stalls_per_s * window_s
    return min(MAX_SIMULATED_WINDOWS, max(MIN_SIMULATED_WINDOWS, MAX_SIMULATED_STALLS / max(1, stall_count)))


def _has_staleness(plan: WindowPlan) -> bool:
    return plan.trains_client and (plan.step_count > 1 or plan.delay_windows > 0)


class _Simulation:
    """An event is the time at which a window starts a phase. Windows train and commit in order."""

    def __init__(self, workload: Workload, windows: list[tuple[WindowPlan, float]], costs: Costs) -> None:
        self._windows, self._costs = windows, costs
        self._batch_size, self._follower_count = workload.training.batch_size, workload.cluster.replicas - 1
        self._pool_size = workload.population.pool_size
        self._rng = np.random.default_rng(workload.training.seed)
        self._clients = Clients(workload)
        self._trainer, self._disk, self._egress, self._ingress = (Resource() for _ in range(4))
        self._events: list[tuple[float, int, Callable[[float, int], None]]] = []
        self._participants: dict[int, tuple[Indices, Indices]] = {}
        self._trained_at_s: dict[int, float] = {}
        self._update_counts = list(
            itertools.accumulate((plan.trains_client for plan, _ in windows), initial=0)
        )
        self._held_versions = np.full(len(self._clients.shares), -1)
        self._last_windows = np.full(len(self._clients.shares), -np.inf)
        """Each client's last exact step."""
        self._requested_count = 0
        self._last_activations_s = self._last_gradients_s = 0.0
        self._commit_times_s = [0.0]

    def run_windows(self) -> Timing:
        self._request_windows(0.0)
        while self._events:
            time_s, window, start_phase = heapq.heappop(self._events)
            start_phase(time_s, window)
        self._add_omitted_traffic()
        clients = self._clients
        resources = {
            "the trainer": self._trainer,
            "the replicas' disks": self._disk,
            "the leader's uplink": self._egress,
            "the leader's downlink": self._ingress,
            "one client's uplink": clients.uplinks,
            "one client's downlink": clients.downlinks,
            "one client's computation": clients.processors,
        }
        train_s = float(np.diff(self._commit_times_s) @ [weight for _, weight in self._windows])
        simulated_s = float(self._commit_times_s[-1])
        blocked_s = clients.outages.blocked_periods.compute_total_s(simulated_s)
        step_counts = [0, *(plan.step_count * weight for plan, weight in self._windows)]
        rows = np.cumsum(step_counts) * self._batch_size
        return Timing(
            train_s,
            {name: float(resource.busy_s.max()) for name, resource in resources.items()},
            clients.upload_bytes,
            clients.download_bytes,
            blocked_s and blocked_s * train_s / simulated_s,
            count_dropped_samples(clients.outages.removals, self._commit_times_s, rows, self._pool_size),
        )

    def _add_omitted_traffic(self) -> None:
        """Add its expectation. Scaling would give a small client that no simulated window has drawn none."""
        costs, clients = self._costs, self._clients
        for (plan, weight), count in Counter(self._windows).items():
            row_count, omitted_count = plan.step_count * self._batch_size, (weight - 1) * count
            rows = omitted_count * row_count * clients.shares
            updates = plan.trains_client * omitted_count * (1 - (1 - clients.shares) ** row_count)
            clients.upload_bytes += rows * costs.activation_bytes + updates * costs.weight_gradient_bytes
            gradient_bytes = plan.trains_client * costs.activation_gradient_bytes
            clients.download_bytes += rows * gradient_bytes + updates * costs.weight_bytes

    def _schedule_phase(self, time_s: float, window: int, start_phase: Callable[[float, int], None]) -> None:
        heapq.heappush(self._events, (time_s, window, start_phase))

    def _request_windows(self, time_s: float) -> None:
        costs = self._costs
        while (window := self._requested_count) < len(self._windows):
            plan, _ = self._windows[window]
            if (required_commits := max(0, window - plan.delay_windows)) >= len(self._commit_times_s):
                return
            self._requested_count += 1
            quotas = self._rng.multinomial(plan.step_count * self._batch_size, self._clients.shares)
            clients = np.flatnonzero(quotas)
            self._participants[window] = clients, quotas = clients, quotas[clients]
            version = self._update_counts[required_commits]  # Unchanged weights are sent once.
            weight_bytes = costs.weight_bytes * (self._held_versions[clients] != version)
            self._held_versions[clients] = version
            replied_s = self._exchange_messages(
                time_s, window, weight_bytes, quotas * costs.activation_bytes, is_backward=False
            )
            self._last_activations_s = max(self._last_activations_s, replied_s + costs.client_sync_s)
            self._schedule_phase(self._last_activations_s, window, self._train_window)

    def _train_window(self, time_s: float, window: int) -> None:
        plan, weight = self._windows[window]
        work_s = plan.step_count * self._costs.step_s + self._costs.window_s
        if _has_staleness(plan):
            work_s += self._costs.stale_update_s
        trained_s = self._trainer.serve_work(time_s, work_s, weight)
        copied_s = self._trainer.serve_work(trained_s, self._costs.snapshot_s, weight)
        self._schedule_phase(trained_s, window, functools.partial(self._request_gradients, copied_s))

    def _request_gradients(self, copied_s: float, time_s: float, window: int) -> None:
        """The snapshot of the server half ends at `copied_s`."""
        costs, (clients, quotas) = self._costs, self._participants[window]
        if self._windows[window][0].trains_client:
            self._trained_at_s[window] = time_s
            time_s = self._exchange_messages(
                time_s,
                window,
                quotas * costs.activation_gradient_bytes,
                np.full(len(quotas), costs.weight_gradient_bytes),
                is_backward=True,
            )
            is_pipelined = self._windows[window][0].delay_windows > 0
            holder = clients[quotas.argmax()] if is_pipelined else self._clients.find_nearest_client(clients)
            time_s = self._clients.answer_key_request(time_s, holder)
        self._last_gradients_s = max(self._last_gradients_s, time_s, copied_s)
        replicate_early_parts = functools.partial(self._replicate_early_parts, self._last_gradients_s)
        self._schedule_phase(copied_s, window, replicate_early_parts)

    def _replicate_early_parts(self, gradients_s: float, time_s: float, window: int) -> None:
        """Only the oldest window that waits for gradients, which arrive at `gradients_s`, sends them."""
        costs = self._costs
        state_bytes = costs.state_bytes + costs.stale_state_bytes * _has_staleness(self._windows[window][0])
        byte_count = costs.early_state_bytes * (window == min(self._trained_at_s, default=None))
        if byte_count:
            self._write_state(time_s, window, byte_count, 0.0)
        sum_gradients = functools.partial(self._sum_gradients, state_bytes - byte_count)
        self._schedule_phase(gradients_s, window, sum_gradients)

    def _sum_gradients(self, unwritten_bytes: int, time_s: float, window: int) -> None:
        """A window that has lost a client during its backward phase trains again."""
        count_removals = self._clients.outages.count_removals
        if count_removals(time_s) > count_removals(self._trained_at_s.pop(window, time_s)):
            self._train_window(time_s, window)
        else:
            del self._participants[window]
            self._replicate_state(time_s, window, unwritten_bytes)

    def _replicate_state(self, time_s: float, window: int, byte_count: int) -> None:
        durable_s = self._write_state(time_s, window, byte_count, self._costs.commit_s)
        self._schedule_phase(durable_s, window, self._commit_window)

    def _write_state(self, time_s: float, window: int, byte_count: int, fixed_s: float) -> float:
        """Return when these bytes and all earlier ones are on the replicas' disks."""
        costs, weight = self._costs, self._windows[window][1]
        transfer_s = (
            count_sent_copies(byte_count, self._follower_count) * byte_count * costs.leader_s_per_byte
        )
        written_s = self._disk.serve_work(time_s, fixed_s + byte_count * costs.disk_s_per_byte, weight)
        return float(max(self._egress.serve_work(time_s, transfer_s, weight), written_s))

    def _commit_window(self, time_s: float, window: int) -> None:
        self._commit_times_s.append(time_s)
        self._request_windows(time_s)

    def _load_samples_early(self, time_s: float, window: int) -> Floats:
        """Return the seconds for which each participant has loaded samples since its last backward pass."""
        plan, (clients, quotas) = self._windows[window][0], self._participants[window]
        if _has_staleness(plan) or not plan.trains_client:
            return np.zeros(len(clients))
        is_predicted = window - self._last_windows[clients] <= MAX_PREDICTED_STEPS
        self._last_windows[clients] = window
        idle_s = self._clients.measure_idle_times(time_s, clients)
        return np.asarray(is_predicted * np.minimum(idle_s, quotas * self._costs.client_load_s))

    def _exchange_messages(
        self, time_s: float, window: int, request_bytes: Indices, reply_bytes: Indices, is_backward: bool
    ) -> float:
        """Return when every participant has replied. The leader's and the clients' transfers overlap."""
        costs, weight, (clients, quotas) = self._costs, self._windows[window][1], self._participants[window]
        overhead_s, work_s = len(clients) * costs.request_s, quotas * costs.get_client_s(is_backward)
        if not is_backward:
            work_s = work_s - self._load_samples_early(time_s, window)
        start_s = max(time_s, float(self._egress.free_at_s[0]))
        return float(
            max(
                self._egress.serve_work(
                    start_s, overhead_s + request_bytes.sum() * costs.leader_s_per_byte, weight
                ),
                self._ingress.serve_work(
                    start_s, overhead_s + reply_bytes.sum() * costs.leader_s_per_byte, weight
                ),
                self._clients.answer_requests(
                    start_s, clients, request_bytes, work_s, reply_bytes, weight, is_backward
                ).max(),
            )
        )


class _SharedMachineSimulation(_Simulation):
    """All work also queues for the cores. The trainer takes its share of them without waiting."""

    def __init__(
        self,
        workload: Workload,
        windows: list[tuple[WindowPlan, float]],
        costs: Costs,
        machine: SharedMachine,
    ) -> None:
        sync_s = costs.client_sync_s * workload.simulation.client_fsync
        costs = dataclasses.replace(costs, leader_s_per_byte=0.0, client_sync_s=sync_s)
        super().__init__(workload, windows, costs)
        self._machine = machine
        self._cores, self._hosts, self._gateways = (Resource() for _ in range(3))

    def _use_cores(self, time_s: float, window: int, cpu_s: float) -> float:
        return float(
            self._cores.serve_work(time_s, cpu_s / self._machine.core_count, self._windows[window][1])
        )

    def _train_window(self, time_s: float, window: int) -> None:
        super()._train_window(time_s, window)
        sample_count = self._windows[window][0].step_count * self._batch_size
        self._use_cores(time_s, window, self._machine.trainer.get_total_s(1, sample_count))

    def _replicate_state(self, time_s: float, window: int, byte_count: int) -> None:
        plan = self._windows[window][0]
        machine, sample_count = self._machine, plan.step_count * self._batch_size
        self._use_cores(time_s, window, machine.replication.get_total_s(1, sample_count))
        ready_s = time_s + machine.latency.get_total_s(1, sample_count) * plan.trains_client
        super()._replicate_state(ready_s, window, byte_count)

    def _exchange_messages(
        self, time_s: float, window: int, request_bytes: Indices, reply_bytes: Indices, is_backward: bool
    ) -> float:
        machine, weight = self._machine, self._windows[window][1]
        clients, quotas = self._participants[window]
        count, sample_count, sample_s = len(clients), int(quotas.sum()), self._costs.get_client_s(is_backward)
        share = sample_s / (self._costs.client_forward_s + self._costs.client_backward_s)
        host_s = share * machine.hosts.get_total_s(count, sample_count)
        gateway_s = machine.gateways.get_total_s(count, sample_count) / 2
        stages = (
            (self._hosts, host_s / min(count, machine.host_count)),
            (self._gateways, gateway_s / min(count, machine.gateway_count)),
            (self._cores, (host_s + gateway_s) / machine.core_count),
        )
        scheduled_s = max(stage.serve_work(time_s, work_s, weight) for stage, work_s in stages)
        times_s = self._clients.answer_requests(
            time_s, clients, request_bytes, quotas * sample_s, reply_bytes, weight, is_backward, scheduled_s
        )
        return float(times_s.max())
