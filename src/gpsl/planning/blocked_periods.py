"""Finds the periods of a workload's stall traces in which the drop guard lets no client depart."""

import bisect
import heapq
import math

import numpy as np
from msgspec.structs import replace

from gpsl.replica.coordinator.membership.departures import SUSPECT_FRACTION
from gpsl.replica.coordinator.membership.drop_guard import exceeds_drop_fraction
from gpsl.replica.coordinator.membership.timeouts import get_departure_limit_s
from gpsl.simulation.population import build_population
from gpsl.simulation.stalls import LinkProfile, build_link_profiles
from gpsl.simulation.workload import Workload


class BlockedPeriods:
    """A client counts as absent from `SUSPECT_FRACTION` of its timeout on. Queries may come in any order."""

    def __init__(self, workload: Workload) -> None:
        self._fraction = workload.cluster.max_drop_fraction
        self._departure_limit_s = get_departure_limit_s(workload.cluster.departure_timeout_s)
        self._suspect_s = SUSPECT_FRACTION * workload.cluster.departure_timeout_s
        population = build_population(workload.population, workload.training.seed)
        is_short = [table.max_ms / 1000 <= self._suspect_s for table in workload.stalls]
        self._links = build_link_profiles(disable_stalls(workload, is_short), population)
        self._sample_counts, self._pool_size = population.sample_counts.tolist(), workload.length.pool_size
        self._events = [(0.0, client, 0) for client in np.flatnonzero(population.sample_counts).tolist()]
        """A heap of times, each with a client and its change to `_absent_count`."""
        self._absent_count = self._absent_samples = 0
        self._boundaries_s: list[float] = []
        """The start and the end of each period, alternating."""
        self._start_times_s: dict[float, float] = {}
        """Of the stalls that count as an absence, by their end."""

    def find_removal_time(self, resume_s: float) -> float:
        """Return when a client departs, or else `resume_s`, the end of its stall."""
        self._process_events(resume_s)
        start_s = self._start_times_s.get(resume_s, resume_s)
        time_s = start_s + self._departure_limit_s
        while time_s < resume_s and (index := bisect.bisect(self._boundaries_s, time_s)) % 2:
            period_end_s = self._boundaries_s[index] if index < len(self._boundaries_s) else math.inf
            time_s = period_end_s + self._departure_limit_s  # The timers restart.
        return min(time_s, resume_s)

    def compute_total_s(self, end_s: float) -> float:
        """Return the duration of all periods before `end_s`."""
        self._process_events(end_s)
        return float(np.diff(np.minimum([*self._boundaries_s, end_s], end_s))[::2].sum())

    def _process_events(self, end_s: float) -> None:
        while self._events and self._events[0][0] <= end_s:
            time_s, client, change = heapq.heappop(self._events)
            self._absent_count += change
            self._absent_samples += change * self._sample_counts[client]
            is_blocked = exceeds_drop_fraction(
                self._fraction, self._absent_count, len(self._links), self._absent_samples, self._pool_size
            )
            if is_blocked != len(self._boundaries_s) % 2:
                self._boundaries_s.append(time_s)
            if change <= 0:
                start_s, resume_s = find_stall(self._links[client], time_s)
                if is_absence := start_s + self._suspect_s < resume_s:
                    self._start_times_s[resume_s] = start_s
                    heapq.heappush(self._events, (start_s + self._suspect_s, client, 1))
                heapq.heappush(self._events, (resume_s, client, -is_absence))


def find_stall(link: LinkProfile, time_s: float) -> tuple[float, float]:
    """Return the start and end of the stall that contains or follows `time_s`, or infinity for both."""
    if link.get_resume_time(time_s) == time_s:
        time_s = link.get_running_period()[1]
    return time_s, link.get_resume_time(time_s) if math.isfinite(time_s) else math.inf


def disable_stalls(workload: Workload, is_disabled: list[bool]) -> Workload:
    """Return `workload` with the selected stall tables disabled.

    Each table keeps its index, which seeds its traces.
    """
    pairs = zip(workload.stalls, is_disabled, strict=True)
    stalls = tuple(replace(table, fraction=0) if flag else table for table, flag in pairs)
    return replace(workload, stalls=stalls)
