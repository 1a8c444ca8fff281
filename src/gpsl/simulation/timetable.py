"""Which clients a workload's `[[off_periods]]` stop at each time. Times are seconds from the run's start."""

import math
from dataclasses import dataclass

from gpsl.simulation.population import Population
from gpsl.simulation.workload import OffPeriod

_SELECTOR_SALT = 2**33
_TICKS_PER_S = 10**6
"""Times are computed in integer ticks, so that the end of one shift equals the start of the next."""


def _convert_to_ticks(time_s: float) -> int:
    return round(time_s * _TICKS_PER_S)


@dataclass(frozen=True)
class _Schedule:
    """One `[[off_periods]]` table, in ticks."""

    clients: frozenset[int]
    start: int
    duration: int
    period: int | None

    def get_state(self, now: int) -> tuple[bool, float]:
        """Return whether the clients are off at the tick `now`, and the tick at which that changes."""
        if now < self.start:
            return False, self.start
        last_start = now - (now - self.start) % self.period if self.period else self.start
        if now < last_start + self.duration:
            return True, last_start + self.duration
        return False, last_start + (self.period or math.inf)


class Timetable:
    """The union of the off periods. A client is off from a period's start until just before its end."""

    def __init__(self, off_periods: tuple[OffPeriod, ...], population: Population) -> None:
        self._schedules = [
            _Schedule(
                frozenset(population.select_clients(table.clients, _SELECTOR_SALT + index)),
                _convert_to_ticks(table.start_s),
                _convert_to_ticks(table.duration_s),
                _convert_to_ticks(table.period_s) if table.period_s else None,
            )
            for index, table in enumerate(off_periods)
        ]

    def get_off_clients(self, time_s: float) -> set[int]:
        now = _convert_to_ticks(time_s)
        return set[int]().union(*(table.clients for table in self._schedules if table.get_state(now)[0]))

    def get_next_change(self, time_s: float) -> float:
        """Return the first start or end of an off period after `time_s`, or infinity."""
        now = _convert_to_ticks(time_s)
        return min((table.get_state(now)[1] for table in self._schedules), default=math.inf) / _TICKS_PER_S

    def get_cycle_end(self, time_s: float) -> float:
        """Return when every table has ended or, after `time_s` and all starts, has repeated once."""
        steady_from = [table.start + (0 if table.period else table.duration) for table in self._schedules]
        longest_period = max((table.period or 0 for table in self._schedules), default=0)
        return (max([_convert_to_ticks(time_s), *steady_from]) + longest_period) / _TICKS_PER_S
