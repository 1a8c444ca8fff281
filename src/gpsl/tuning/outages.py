"""The timing model's rule for how long training waits for a stalled client.

After a deferral or a departure, other clients serve the slots. The model gives them the absent one's speed.
"""

import bisect
import math
from typing import NamedTuple

from gpsl.sampling.deferral import MAX_DEFERRAL_FRACTION, MAX_TOTAL_FRACTION
from gpsl.sampling.schedule import MAX_RETURN_FRACTION
from gpsl.schedule.windows import WindowPlan
from gpsl.simulation.workload import Workload


class _Stall(NamedTuple):
    resume_s: float
    awaited_s: float
    """When training first waited for it."""
    first_row: int
    """Of the windows in flight then."""


class Outages:
    def __init__(self, workload: Workload) -> None:
        self._cluster, self._length = workload.cluster, workload.length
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
        timeout_s = self._get_timeout_s(share, self._end_row - stall.first_row)
        end_s = min(resume_s, max(time_s, stall.awaited_s + timeout_s))
        if end_s < resume_s and stall not in self._expired_stalls:
            self._expired_stalls.add(stall)
            bisect.insort(self._removal_times_s, end_s)
        return end_s

    def count_removals(self, time_s: float) -> int:
        """Return the number of deferrals and departures up to and including `time_s`."""
        return bisect.bisect(self._removal_times_s, time_s)

    def _get_timeout_s(self, share: float, row_count: int) -> float:
        """Return the wait before `row_count` rows may lack a client with `share` of the samples."""
        cluster, pool_size = self._cluster, self._length.pool_size
        if share > cluster.max_drop_fraction:
            return math.inf
        remaining_rows = -self._scaled_end_row % pool_size
        max_fraction = min(MAX_TOTAL_FRACTION, MAX_RETURN_FRACTION / share)
        if row_count > min(MAX_DEFERRAL_FRACTION * pool_size, max_fraction * remaining_rows):
            return cluster.departure_timeout_s
        return cluster.silence_timeout_s
