"""The timing model's rule for how long training waits for a stalled client.

After a deferral or a departure, other clients serve the slots. The model gives them the absent one's speed.
"""

import bisect
import heapq
import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from gpsl.sampling.deferral import MAX_DEFERRAL_FRACTION, MAX_TOTAL_FRACTION
from gpsl.sampling.schedule import MAX_RETURN_FRACTION
from gpsl.schedule.windows import WindowPlan
from gpsl.simulation.population import build_population
from gpsl.simulation.stalls import LinkProfile, build_link_profiles
from gpsl.simulation.workload import Workload


class _Stall(NamedTuple):
    resume_s: float
    awaited_s: float
    """When training first waited for it."""
    first_row: int
    """Of the windows in flight then."""


class Outages:
    def __init__(self, workload: Workload) -> None:
        self._workload, self._length = workload, workload.length
        self._stalls: dict[int, _Stall] = {}
        self._expired_stalls: set[_Stall] = set()
        self._removal_times_s: list[float] = []
        """When each of those caused a deferral or a departure, in ascending order."""
        self._first_row = self._end_row = 0
        self._scaled_end_row = 0.0

    def add_window(self, plan: WindowPlan, weight: float) -> None:
        """The newly requested window stands for `weight` windows of the run."""
        row_count = plan.step_count * self._length.batch_size
        self._first_row = self._end_row - plan.delay_windows * row_count
        self._end_row += row_count
        self._scaled_end_row += weight * row_count

    def limit_wait(self, client: int, share: float, time_s: float, resume_s: float) -> float:
        """Return when training continues, if it needs `client` at `time_s` in a stall until `resume_s`."""
        stall = self._stalls.get(client)
        if stall is None or stall.resume_s != resume_s:
            stall = self._stalls[client] = _Stall(resume_s, time_s, self._first_row)
        timeout_s = _get_timeout_s(
            self._workload, share, self._end_row - stall.first_row, self._scaled_end_row
        )
        end_s = min(resume_s, max(time_s, stall.awaited_s + timeout_s))
        if end_s < resume_s and stall not in self._expired_stalls:
            self._expired_stalls.add(stall)
            bisect.insort(self._removal_times_s, end_s)
        return end_s

    def count_removals(self, time_s: float) -> int:
        """Return the number of deferrals and departures up to and including `time_s`."""
        return bisect.bisect(self._removal_times_s, time_s)


def estimate_outage_wait_s(workload: Workload, windows: Sequence[WindowPlan], train_s: float) -> float:
    """Return what the stalls of `workload` add to a run that takes `train_s` without them.

    Only the stalls are events, and all windows count as equally long, so the whole trace is affordable.
    """
    if not train_s:
        return 0.0
    population = build_population(workload.population, workload.training.seed)
    shares = population.sample_counts / workload.population.pool_size
    links, rng = build_link_profiles(workload, population), np.random.default_rng(workload.training.seed)
    window_s, length = train_s / len(windows), workload.length
    window_rows = sum(plan.step_count for plan in windows) * length.batch_size / len(windows)
    stalls = sorted((*_find_stall(links[client], 0.0), client) for client in np.flatnonzero(shares).tolist())
    requests: list[tuple[int, float, int]] = []  # The window that needs a stalled client, its resume time.
    window, waited_s = 0, 0.0
    while True:
        next_window = min(requests[0][0], len(windows)) if requests else len(windows)
        time_s = next_window * window_s + waited_s
        if stalls[0][0] < time_s and window < len(windows):
            start_s, resume_s, client = stalls[0]
            heapq.heapreplace(stalls, (*_find_stall(links[client], resume_s), client))
            first_window = min(max(window, int((start_s - waited_s) / window_s)), len(windows) - 1)
            window_count = int(rng.geometric(1 - (1 - shares[client]) ** window_rows))
            delay_windows = windows[first_window].delay_windows
            heapq.heappush(requests, (first_window + window_count + delay_windows, resume_s, client))
            continue
        if (window := next_window) == len(windows):
            return waited_s
        row_count, end_s = (windows[window].delay_windows + 1) * window_rows, time_s
        while requests and requests[0][0] == window:  # The timeouts of one window run concurrently.
            _, resume_s, client = heapq.heappop(requests)
            timeout_s = _get_timeout_s(workload, shares[client], row_count, window * window_rows)
            end_s = max(end_s, min(resume_s, time_s + timeout_s))
        waited_s += end_s - time_s


def _find_stall(link: LinkProfile, time_s: float) -> tuple[float, float]:
    """Return the start and end of the stall that contains or follows `time_s`, or infinity for both."""
    if link.get_resume_time(time_s) == time_s:
        time_s = link.get_running_period()[1]
    return time_s, link.get_resume_time(time_s) if math.isfinite(time_s) else math.inf


def _get_timeout_s(workload: Workload, share: float, row_count: float, end_row: float) -> float:
    """Return the wait before the `row_count` rows up to `end_row` may lack a client with `share`."""
    cluster, pool_size = workload.cluster, workload.length.pool_size
    if share > cluster.max_drop_fraction:
        return math.inf
    remaining_rows = -end_row % pool_size
    max_fraction = min(MAX_TOTAL_FRACTION, MAX_RETURN_FRACTION / share)
    if row_count > min(MAX_DEFERRAL_FRACTION * pool_size, max_fraction * remaining_rows):
        return cluster.departure_timeout_s
    return cluster.silence_timeout_s
