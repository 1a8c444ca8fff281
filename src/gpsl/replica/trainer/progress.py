"""Times the trainer's operations, so that the coordinator can tell a hung one from a long one."""

import time
from collections import Counter, defaultdict

from gpsl.replica.messages.trainer_messages import TrainerHeartbeat

MIN_TIMED_OPERATIONS = 3
"""The first operations of a name may be much shorter or longer than the rest."""


class ProgressTracker:
    """The main thread begins the operations, and another thread builds the heartbeats."""

    def __init__(self) -> None:
        self._operation = ""
        self._operation_count = 0
        self._started_at = 0.0
        self._counts: Counter[str] = Counter()
        self._longest_s: dict[str, float] = defaultdict(float)

    def begin_operation(self, name: str) -> None:
        """End the current operation. An empty `name` means that the trainer is idle."""
        now, previous = time.monotonic(), self._operation
        self._counts[previous] += 1
        self._longest_s[previous] = max(self._longest_s[previous], now - self._started_at)
        self._operation_count += 1
        self._operation, self._started_at = name, now

    def build_heartbeat(self) -> TrainerHeartbeat:
        name = self._operation
        longest_s = self._longest_s.get(name) if self._counts[name] >= MIN_TIMED_OPERATIONS else None
        return TrainerHeartbeat(name, self._operation_count, longest_s)
