"""Chooses the lengths of windows and the times of commits from measured costs, where they change no result.

That holds only for a frozen client half. See journal/decisions/grouped-commits.md.
"""

import dataclasses
import math

WINDOW_S = 0.5
"""The trainer's time for one window. Each window costs the coordinator some work for each of its clients."""
COMMIT_INTERVAL_FACTOR = 3.0
"""The time between two states, as a multiple of the time that a state takes to commit.

A majority has the state after that time. The rest of the interval leaves the link to the other replicas'
copies and to the rows. A failover repeats about one interval of training.
"""
GROUPS_PER_STORE = 3
"""The row store holds this many groups: one commits, one trains, and one is being uploaded."""


@dataclasses.dataclass
class CommitTimer:
    step_s: float | None = None
    """The trainer's time for a step of the last window."""
    _next_state_time: float = -math.inf
    _commit_s: float = 0.0

    def choose_window_steps(self, max_steps: int) -> int:
        """A new leader begins with single steps, so that its first commit waits for few rows."""
        if self.step_s is None:
            return 1
        return max_steps if self.step_s * max_steps <= WINDOW_S else max(1, int(WINDOW_S / self.step_s))

    def is_state_due(self, now: float) -> bool:
        return now >= self._next_state_time

    def record_commit(self, trained_at: float, committed_at: float) -> None:
        """Use the shorter of the last two commit times, so that one slow commit does not delay the next.

        A new leader's first commit is often slow, because a restarted replica catches up meanwhile.
        """
        previous_s, self._commit_s = self._commit_s, committed_at - trained_at
        self._next_state_time = trained_at + COMMIT_INTERVAL_FACTOR * min(previous_s, self._commit_s)
