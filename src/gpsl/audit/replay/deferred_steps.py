"""Counts the committed steps that were drawn without a deferred client, and so are not uniform draws."""

from collections import Counter


class DeferredSteps:
    def __init__(self) -> None:
        self._first_steps: dict[int, int] = {}
        self._intervals: list[tuple[int, int, int]] = []

    def begin_deferral(self, client: int, step: int) -> None:
        self._first_steps[client] = step

    def end_deferral(self, client: int, step: int) -> None:
        """`step` is the last one without the client, if it was deferred."""
        if client in self._first_steps:
            self._intervals.append((self._first_steps.pop(client), step, client))

    def count_steps(self, committed_steps: int) -> tuple[int, Counter[int]]:
        """Return how many steps lack any deferred client, and how many lack each."""
        open_intervals = [(start, committed_steps, client) for client, start in self._first_steps.items()]
        total, last_stop, counts = 0, 0, Counter[int]()
        for start, planned_stop, client in sorted(self._intervals + open_intervals):
            stop = min(planned_stop, committed_steps)
            counts[client] += stop - start
            total += max(0, stop - max(start, last_stop))
            last_stop = max(last_stop, stop)
        return total, +counts
