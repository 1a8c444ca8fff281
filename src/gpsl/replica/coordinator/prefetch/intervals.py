"""A set of integers whose size in memory depends only on its number of gaps."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable

Interval = tuple[int, int]
"""A start, and a stop that is excluded."""


class IntervalSet:
    __slots__ = ("bounds",)

    def __init__(self, bounds: Iterable[int] = ()) -> None:
        self.bounds = list(bounds)
        """The start and the stop of each interval, strictly ascending."""

    def __len__(self) -> int:
        return sum(self.bounds[1::2]) - sum(self.bounds[::2])

    def __bool__(self) -> bool:
        return bool(self.bounds)

    def add_interval(self, start: int, stop: int) -> None:
        self._assign_interval(start, stop, is_member=True)

    def remove_interval(self, start: int, stop: int) -> None:
        self._assign_interval(start, stop, is_member=False)

    def contains_interval(self, start: int, stop: int) -> bool:
        return self.find_next_gap(start) >= stop

    def find_next_gap(self, start: int) -> int:
        """Return the lowest integer from `start` on that is not in the set."""
        index = bisect_right(self.bounds, start)
        return self.bounds[index] if index % 2 else start

    def list_intervals(self, start: int, stop: int) -> list[Interval]:
        """Return the parts of the range from `start` to `stop` that are in the set."""
        return self._split_range(start, stop, is_member=True)

    def list_gaps(self, start: int, stop: int) -> list[Interval]:
        """Return the parts of the range from `start` to `stop` that are not in the set."""
        return self._split_range(start, stop, is_member=False)

    def _split_range(self, start: int, stop: int, is_member: bool) -> list[Interval]:
        if start >= stop:
            return []
        first = bisect_right(self.bounds, start)
        points = [start, *self.bounds[first : bisect_left(self.bounds, stop)], stop]
        offset = (first + is_member) % 2
        return list(zip(points[offset::2], points[offset + 1 :: 2], strict=False))

    def _assign_interval(self, start: int, stop: int, is_member: bool) -> None:
        if start < stop:
            first, last = bisect_left(self.bounds, start), bisect_right(self.bounds, stop)
            self.bounds[first:last] = [start] * (first % 2 != is_member) + [stop] * (last % 2 != is_member)
