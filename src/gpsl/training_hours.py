"""The weekly hours of a run or a client, such as `Mon-Fri 19:00-06:30, Sat-Sun 00:00-24:00`."""

import re
from collections.abc import Sequence
from datetime import datetime, time, timedelta
from typing import NamedTuple
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

from gpsl.errors import ConfigurationError

_DAYS = ["mon", "tue", "wed", "thu", "fri", "sat", "sun"]
_DAY = f"({'|'.join(_DAYS)})"
_TIME = r"((?:[01]?\d|2[0-3])(?::[0-5]\d){1,2}|24:00)"
_RANGE = re.compile(rf"(?:{_DAY}(?:\s*-\s*{_DAY})?\s+)?{_TIME}\s*-\s*{_TIME}", re.IGNORECASE | re.ASCII)


class _Range(NamedTuple):
    weekdays: set[int]
    """The days on which the range starts."""
    start: timedelta
    end: timedelta
    """The end, as the time since the midnight before `start`, by the local clock."""


class TrainingHours:
    def __init__(self, text: str, time_zone: str, table: str = "cluster.") -> None:
        """An empty `text` means all hours. `table` precedes the names of the settings in an error."""
        self._ranges = (
            [_parse_range(" ".join(part.split()), table) for part in text.split(",")] if text else []
        )
        self._zone = find_time_zone(time_zone) if text else None
        if text and self._zone is None:
            raise _build_time_zone_error(time_zone, table)

    def find_next_start(self, now: float) -> datetime | None:
        """Return None if the Unix time `now` is within the hours."""
        if not self._ranges:
            return None
        # Times of one zone compare by the local clock, also in an hour that it skips or repeats.
        local_time = datetime.fromtimestamp(now, self._zone)
        today = datetime.combine(local_time, time(), self._zone)
        start = min(
            midnight + hours.start
            for midnight in (today + timedelta(days) for days in range(-1, len(_DAYS) + 1))
            for hours in self._ranges
            if midnight.weekday() in hours.weekdays and local_time < midnight + hours.end
        )
        if start <= local_time:
            return None
        while datetime.fromtimestamp(start.timestamp(), self._zone) != start:  # The clock skips it.
            start += timedelta(seconds=60 - start.second)
        return start.replace(fold=local_time.fold)


def find_time_zone(name: str) -> ZoneInfo | None:
    """Return None if this host's time zone database lacks `name`."""
    try:
        return ZoneInfo(name)
    except (ZoneInfoNotFoundError, ValueError, OSError):
        return None


def is_portable_time_zone(name: str) -> bool:
    """Return whether this host knows `name`, and it is no link that each host directs to its own zone."""
    return name.rpartition("/")[2] not in ("localtime", "posixrules") and find_time_zone(name) is not None


def check_hours(text: str, time_zone: str, table: str = "cluster.") -> None:
    """Raise `ConfigurationError` unless a user's values are valid, and mean the same times on every host."""
    TrainingHours(text, time_zone, table)
    if time_zone and not is_portable_time_zone(time_zone):
        raise _build_time_zone_error(time_zone, table)


def _build_time_zone_error(time_zone: str, table: str) -> ConfigurationError:
    return ConfigurationError(
        f"{table}training_hours needs a {table}time_zone such as 'Europe/Berlin' or 'UTC', not {time_zone!r}"
    )


def have_overlap(all_hours: Sequence[TrainingHours], now: float) -> bool:
    """Return whether some time in the 8 days after the Unix time `now` is within each of `all_hours`."""
    end = now + timedelta(days=8).total_seconds()
    while now < end:
        if not (
            starts := [start.timestamp() for hours in all_hours if (start := hours.find_next_start(now))]
        ):
            return True
        now = max(now + 1, *starts)
    return False


def _parse_range(text: str, table: str) -> _Range:
    match = _RANGE.fullmatch(text)
    if match is None or (start := _parse_time(match[3])) == (end := _parse_time(match[4])):
        raise ConfigurationError(
            f"{table}training_hours: {text!r} must have the form '19:00-06:30', 'Sat 00:00-24:00' or "
            "'Mon-Fri 19:00-06:30', with two different times"
        )
    first_day, last_day = (
        _DAYS.index(name.lower()) for name in (match[1] or _DAYS[0], match[2] or match[1] or _DAYS[-1])
    )
    weekdays = {(first_day + offset) % 7 for offset in range((last_day - first_day) % 7 + 1)}
    return _Range(weekdays, start, end if start < end else end + timedelta(days=1))


def _parse_time(text: str) -> timedelta:
    hours, minutes, seconds, *_ = map(int, f"{text}:0".split(":"))
    return timedelta(hours=hours, minutes=minutes, seconds=seconds)
