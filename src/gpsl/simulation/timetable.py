"""Which clients a workload's `[[off_periods]]` stop at each time. Times are seconds from the run's start."""

import math
from dataclasses import dataclass

from gpsl.errors import ConfigurationError
from gpsl.simulation.population import Population
from gpsl.simulation.workload import OffPeriod

_SELECTOR_SALT = 2**33
_MAX_ADJACENT_PERIODS = 10_000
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


@dataclass(frozen=True)
class ClientTimetable:
    """The off periods of one client, with the interface of a stall process."""

    client: int
    schedules: list[_Schedule]

    def find_period(self, time_s: float) -> tuple[bool, float, float]:
        """Return whether the client is off at `time_s`, that time, and when its state changes."""
        now = first_tick = _convert_to_ticks(time_s)
        for _ in range(_MAX_ADJACENT_PERIODS):
            states = [schedule.get_state(now) for schedule in self.schedules]
            if ends := [end for is_off, end in states if is_off]:
                now = int(max(ends))
            else:
                end = now if now > first_tick else min(start for _, start in states)
                return now > first_tick, time_s, end / _TICKS_PER_S
        raise ConfigurationError(f"off_periods keep client {self.client} off forever, from {time_s:g} s on")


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
            if _convert_to_ticks(table.duration_s)
        ]

    def list_client_timetables(self) -> list[ClientTimetable]:
        """Return one for each client that has an off period."""
        schedules: dict[int, list[_Schedule]] = {}
        for schedule in self._schedules:
            for client in schedule.clients:
                schedules.setdefault(client, []).append(schedule)
        return [ClientTimetable(*item) for item in schedules.items()]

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
