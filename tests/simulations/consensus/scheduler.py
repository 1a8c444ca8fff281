"""Simulated time, in election timeouts."""

import heapq
from itertools import count


class Scheduler:
    def __init__(self):
        self.now = 0.0
        self._events = []
        self._sequence = count()

    def schedule(self, delay, callback, *arguments):
        self.schedule_at(self.now + delay, callback, *arguments)

    def schedule_at(self, time, callback, *arguments):
        """Events with equal times run in the order in which they were scheduled."""
        heapq.heappush(self._events, (time, next(self._sequence), callback, arguments))

    def run_for(self, duration):
        end_time, events = self.now + duration, self._events
        while events and events[0][0] <= end_time:
            self.now, _, callback, arguments = heapq.heappop(events)
            callback(*arguments)
        self.now = end_time

    def run_until(self, condition, timeout=60.0, interval=0.05):
        """Return whether `condition` became true within `timeout`."""
        end_time = self.now + timeout
        while not condition():
            if self.now >= end_time:
                return False
            self.run_for(interval)
        return True
