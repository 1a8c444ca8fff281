"""The timers of one evaluation.

Rules:
- No timer runs outside the run's hours, and no timer of a client outside its own. Each continues afterwards.
- Any progress of the evaluation restarts the idle time of all clients.
- A client has no session outside its hours, so its time to reconnect begins with them.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable


class EvaluationTimers:
    def __init__(self, get_time: Callable[[], float]) -> None:
        self.outage_start_times: dict[int, float] = {}
        self._get_time = get_time
        self._suspended_at: float | None = None
        self._suspended_s = 0.0
        self._last_progress_at = self._last_tick_at = get_time()
        self._off_hours_s: dict[int, float] = defaultdict(float)
        """By client, since the last progress."""
        self._off_hours_ends: dict[int, float] = {}

    @property
    def is_suspended(self) -> bool:
        return self._suspended_at is not None

    def get_time(self) -> float:
        """Return the time without the suspensions."""
        return (self._get_time() if self._suspended_at is None else self._suspended_at) - self._suspended_s

    def set_suspended(self, is_suspended: bool) -> None:
        now = self._get_time()
        if self._suspended_at is not None:
            self._suspended_s += now - self._suspended_at
        self._suspended_at = now if is_suspended else None

    def record_progress(self) -> None:
        self._last_progress_at = self.get_time()
        self._off_hours_s.clear()

    def exclude_off_hours(self, clients: Iterable[int]) -> None:
        """Call it on each tick with the clients that are outside their hours."""
        now = self.get_time()
        for client in clients:
            self._off_hours_s[client] += now - max(self._last_tick_at, self._last_progress_at)
            self._off_hours_ends[client] = now
            if (started_at := self.outage_start_times.get(client)) is not None:
                self.outage_start_times[client] += now - max(self._last_tick_at, started_at)
        self._last_tick_at = now

    def get_time_since_progress_s(self) -> float:
        return self.get_time() - self._last_progress_at

    def get_idle_s(self, client: int) -> float:
        return self.get_time_since_progress_s() - self._off_hours_s.get(client, 0.0)

    def get_continuous_idle_s(self, client: int) -> float:
        """Return the part of the idle time that lies in the current period of the client's hours."""
        return self.get_time() - max(self._last_progress_at, self._off_hours_ends.get(client, 0.0))

    def measure_outage_s(self, client: int) -> float:
        """Start the client's outage timer unless it runs, and return its time."""
        now = self.get_time()
        return now - self.outage_start_times.setdefault(client, now)
