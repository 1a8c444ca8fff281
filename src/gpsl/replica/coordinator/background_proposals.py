"""Keeps the entries that clients cause at any time from delaying an epoch or an attempt.

Those begin only when every proposal has committed.
"""

from collections import deque
from collections.abc import Callable


class BackgroundProposals:
    def __init__(self, is_awaiting_commits: Callable[[], bool]) -> None:
        self._is_awaiting_commits = is_awaiting_commits
        self._actions: deque[Callable[[], None]] = deque()

    def submit_action(self, action: Callable[[], None]) -> None:
        """Queue `action`, which must check that its entry is still due."""
        self._actions.append(action)

    def run_actions(self) -> None:
        """Call this after the leader has had the chance to open an epoch or to start an attempt."""
        if self._actions and not self._is_awaiting_commits():
            while self._actions:
                self._actions.popleft()()
