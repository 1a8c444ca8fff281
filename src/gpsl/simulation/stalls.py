"""Each simulated client's link: its delay, its bandwidth and its trace of stalls.

A `[[stalls]]` table gives each selected client an alternating renewal process: exponential running
periods and capped lognormal stalls. The process is stationary from time 0 and is generated on demand, in
an order that does not depend on the queries.
"""

import math
from bisect import bisect_right
from statistics import NormalDist

import numpy as np

from gpsl.simulation.population import Population
from gpsl.simulation.seeding import Stream, build_rng
from gpsl.simulation.timetable import ClientTimetable, Timetable
from gpsl.simulation.workload import StallSettings, Workload

BYTES_PER_MBIT = 125_000
_NORMAL = NormalDist()
_STALL_SELECTOR_SALT = 2**20  # Leaves the small salts to the `[[faults]]` tables.


class _StallDistribution:
    """The durations, in seconds, of one table's stalls and running periods."""

    def __init__(self, settings: StallSettings) -> None:
        self.fraction = settings.fraction
        self._median_s, self._max_s = settings.median_ms / 1000, settings.max_ms / 1000
        self._sigma = sigma = max(settings.sigma, 1e-9)
        cap_score = math.log(self._max_s / self._median_s) / sigma
        self._biased_cap_quantile = _NORMAL.cdf(cap_score - sigma)
        uncapped_mean_s = self._median_s * math.exp(sigma**2 / 2) * self._biased_cap_quantile
        mean_s = uncapped_mean_s + self._max_s * _NORMAL.cdf(-cap_score)
        self._uncapped_time_share = uncapped_mean_s / mean_s
        self.mean_running_s = mean_s * (1 - self.fraction) / self.fraction

    def draw_duration(self, rng: np.random.Generator) -> float:
        return min(self._median_s * math.exp(self._sigma * rng.standard_normal()), self._max_s)

    def draw_residual_duration(self, rng: np.random.Generator) -> float:
        """Draw the rest of a stall in progress: a uniform part of a length-biased duration."""
        if rng.random() >= self._uncapped_time_share:
            return rng.random() * self._max_s
        score = _NORMAL.inv_cdf(max(rng.random() * self._biased_cap_quantile, 1e-300))
        return rng.random() * self._median_s * math.exp(self._sigma * (score + self._sigma))


class _StallProcess:
    """The stalls of one client under one table."""

    __slots__ = ("_boundaries", "_distribution", "_keys", "_rng", "_seed")

    def __init__(self, distribution: _StallDistribution, seed: int, keys: tuple[int, int]) -> None:
        self._distribution, self._seed, self._keys = distribution, seed, keys
        self._rng: np.random.Generator | None = None
        self._boundaries = [0.0, 0.0]  # The start and end of each stall, alternating.

    def find_period(self, time_s: float) -> tuple[bool, float, float]:
        """Return whether the period that contains `time_s` is a stall, and its start and end."""
        boundaries, distribution = self._boundaries, self._distribution
        if self._rng is None:
            self._rng = build_rng(self._seed, Stream.STALLS, *self._keys)
            if self._rng.random() < distribution.fraction:
                boundaries[1] = distribution.draw_residual_duration(self._rng)
        while boundaries[-1] <= time_s:
            start_s = boundaries[-1] + self._rng.standard_exponential() * distribution.mean_running_s
            boundaries += (start_s, start_s + distribution.draw_duration(self._rng))
        index = bisect_right(boundaries, time_s)
        return index % 2 == 1, boundaries[index - 1] if index else -math.inf, boundaries[index]


class LinkProfile:
    """The network conditions of one client. `bytes_per_s` is the uplink's, and None if unlimited."""

    __slots__ = (
        "_processes",
        "_running_from_s",
        "_running_until_s",
        "bytes_per_s",
        "downlink_bytes_per_s",
        "has_slow_start",
        "one_way_delay_s",
    )

    def __init__(
        self, one_way_delay_s: float, bytes_per_s: float | None, has_slow_start: bool = False
    ) -> None:
        self.has_slow_start = has_slow_start
        self.one_way_delay_s = one_way_delay_s
        self.bytes_per_s = self.downlink_bytes_per_s = bytes_per_s
        self._processes: list[_StallProcess | ClientTimetable] = []
        self._running_from_s = self._running_until_s = 0.0  # The running period of the last query.

    def get_resume_time(self, time_s: float) -> float:
        """Return the first time at or after `time_s` at which the client is not stalled.

        Times are in seconds from the start of the trace. Queries may come in any order.
        """
        while not self._running_from_s <= time_s < self._running_until_s:
            running_from_s, running_until_s = -math.inf, math.inf
            for process in self._processes:
                is_stalled, start_s, end_s = process.find_period(time_s)
                if is_stalled:
                    time_s = end_s
                    break
                running_from_s, running_until_s = max(running_from_s, start_s), min(running_until_s, end_s)
            else:
                self._running_from_s, self._running_until_s = running_from_s, running_until_s
        return time_s

    def get_running_period(self) -> tuple[float, float]:
        """Return the start and end of the running period that contains the last resume time."""
        return self._running_from_s, self._running_until_s


def build_link_profiles(workload: Workload, population: Population) -> list[LinkProfile]:
    """Return one profile per client, as a function of the workload. Its off periods count as stalls."""
    seed, network, client_count = workload.training.seed, workload.network, len(population.sample_counts)
    rng = build_rng(seed, Stream.NETWORK)

    def draw_values(limits: float | list[float]) -> list[float]:
        low, high = limits if isinstance(limits, list) else (limits, limits)
        values: list[float] = rng.uniform(low, high, client_count).tolist()
        return values

    profiles = [
        LinkProfile(value / 2000, None, network.slow_start_after_idle)
        for value in draw_values(network.round_trip_ms)
    ]
    unset: list[float | None] = [None] * client_count
    for profile, default, uplink, downlink in zip(
        profiles,
        draw_values(network.bandwidth_mbit_s) if network.bandwidth_mbit_s else unset,
        network.uplinks_mbit_s or unset,
        network.downlinks_mbit_s or unset,
        strict=True,
    ):
        profile.bytes_per_s, profile.downlink_bytes_per_s = (
            mbit_s and mbit_s * BYTES_PER_MBIT
            for mbit_s in (uplink or default, downlink or uplink or default)
        )
    for table_index, settings in enumerate(workload.stalls):
        if settings.fraction > 0:
            distribution = _StallDistribution(settings)
            for client in population.select_clients(settings.clients, _STALL_SELECTOR_SALT + table_index):
                profiles[client]._processes.append(_StallProcess(distribution, seed, (table_index, client)))
    for timetable in Timetable(workload.off_periods, population).list_client_timetables():
        profiles[timetable.client]._processes.append(timetable)
    return profiles
