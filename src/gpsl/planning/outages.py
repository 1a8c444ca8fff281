"""The timing model's rule for how long training waits for a stalled client.

After a departure, other clients serve the slots. The model gives them the absent one's speed.
"""

import bisect
import heapq
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from gpsl.planning.blocked_periods import BlockedPeriods, find_stall
from gpsl.sampling.returns import MAX_TOTAL_FRACTION
from gpsl.sampling.sampler import MAX_RETURN_FRACTION
from gpsl.schedule.windows import WindowPlan
from gpsl.simulation.population import build_population
from gpsl.simulation.stalls import build_link_profiles
from gpsl.simulation.workload import Workload

MAX_SIMULATED_OUTAGES = 50_000


class Removal(NamedTuple):
    """Training continues without a client that holds `share` of the pool, from `start_s` to `resume_s`."""

    share: float
    start_s: float
    resume_s: float


def count_dropped_samples(
    removals: list[Removal], times_s: ArrayLike, rows: ArrayLike, pool_size: int
) -> float:
    """Return the missed samples that exceed a return's limits. `rows` have committed at `times_s`."""
    shares, *bounds_s = np.reshape(removals, (-1, 3)).T
    first_rows, stop_rows = (np.interp(b, np.array(times_s, float), np.array(rows, float)) for b in bounds_s)
    missed_rows, remaining_rows = stop_rows - first_rows, pool_size - first_rows % pool_size
    is_dropped = missed_rows > np.minimum(MAX_TOTAL_FRACTION, MAX_RETURN_FRACTION / shares) * remaining_rows
    return float((shares * missed_rows)[is_dropped].sum())


class Outages:
    def __init__(self, workload: Workload) -> None:
        self.blocked_periods = BlockedPeriods(workload)
        self.removals: list[Removal] = []
        self._expired_stalls: set[tuple[int, float]] = set()
        """Pairs of a client and the end of its stall."""
        self._removal_times_s: list[float] = []
        """When each of those caused a departure, in ascending order."""

    def limit_wait(self, client: int, share: float, time_s: float, resume_s: float) -> float:
        """Return when training continues, if it needs `client` at `time_s` in a stall until `resume_s`."""
        stall, end_s = (client, resume_s), max(time_s, self.blocked_periods.find_removal_time(resume_s))
        if end_s < resume_s and stall not in self._expired_stalls:
            self._expired_stalls.add(stall)
            self.removals.append(Removal(share, end_s, resume_s))
            bisect.insort(self._removal_times_s, end_s)
        return end_s

    def count_removals(self, time_s: float) -> int:
        """Return the number of departures up to and including `time_s`."""
        return bisect.bisect(self._removal_times_s, time_s)


def estimate_outages(
    workload: Workload, windows: Sequence[WindowPlan], train_s: float
) -> tuple[float, float, float]:
    """Return what `workload`'s stalls add to `train_s`, the blocked periods' time, and the dropped samples.

    Only the stalls are events, and all forward and backward phases count as equally long, so the whole trace
    is affordable. After `MAX_SIMULATED_OUTAGES`, the results are extrapolated.
    """
    if not train_s:
        return 0.0, 0.0, 0.0
    population = build_population(workload.population, workload.training.seed)
    shares, periods = population.sample_counts / workload.population.pool_size, BlockedPeriods(workload)
    links, rng = build_link_profiles(workload, population), np.random.default_rng(workload.training.seed)
    phase_count = 2 * len(windows)
    phase_s = train_s / phase_count
    window_rows = sum(plan.step_count for plan in windows) * workload.length.batch_size / len(windows)
    stalls = sorted((*find_stall(links[client], 0.0), client) for client in np.flatnonzero(shares).tolist())
    requests: list[tuple[int, float, int]] = []  # The phase that needs a stalled client, its resume time.
    phase, waited_s, outage_count = 0, 0.0, 0
    removals: list[Removal] = []
    progress = [(0.0, 0)]  # Times, each with the completed phases.
    while phase < phase_count and (outage_count < MAX_SIMULATED_OUTAGES or not phase):
        next_phase = min(requests[0][0], phase_count) if requests else phase_count
        end_s = time_s = next_phase * phase_s + waited_s
        if stalls[0][0] < time_s:
            start_s, resume_s, client = stalls[0]
            heapq.heapreplace(stalls, (*find_stall(links[client], resume_s), client))
            outage_count += 1
            first_phase = min(max(phase, int((start_s - waited_s) / phase_s)), phase_count - 1)
            plan, probability = windows[first_phase // 2], 1 - (1 - shares[client]) ** window_rows
            depth = plan.delay_windows + 1
            # During a forward phase, the next request is for the gradients of a window that is in flight.
            is_forward = plan.trains_client and first_phase // depth % 2 == 0
            skipped_phases = max(0, 2 * (int(rng.geometric(probability)) - 1) - is_forward)
            delay_phases = depth if plan.trains_client else 2 * depth
            heapq.heappush(requests, (first_phase + skipped_phases + delay_phases, resume_s, client))
            continue
        phase = next_phase
        while requests and requests[0][0] == phase < phase_count:  # One phase's timeouts run concurrently.
            _, resume_s, client = heapq.heappop(requests)
            if (removal_s := periods.find_removal_time(resume_s)) < resume_s:
                removals.append(Removal(shares[client], removal_s, resume_s))
            end_s = max(end_s, removal_s)
        progress += [(time_s, phase), (end_s, phase)]
        waited_s += end_s - time_s
    blocked_s = periods.compute_total_s(phase * phase_s + waited_s)
    times_s, phases = np.transpose(progress)
    dropped_count = count_dropped_samples(
        removals, times_s, phases * window_rows / 2, workload.length.pool_size
    )
    scale = phase_count / phase
    return scale * waited_s, scale * blocked_s, scale * dropped_count
