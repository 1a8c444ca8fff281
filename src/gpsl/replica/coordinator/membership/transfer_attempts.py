"""Decides whether a client's unfinished transfer counts as progress.

A transfer may take any time. But each session begins it again, so one that outlasts every session never ends.
"""

from collections import Counter

MAX_INTERRUPTED_TRANSFERS = 3
"""After this many without a reply in between, only a reply is progress."""


class TransferAttempts:
    def __init__(self) -> None:
        self._transferring_clients: set[int] = set()
        self._interruption_counts: Counter[int] = Counter()

    def record_transfer(self, client: int) -> bool:
        """Return whether it counts as progress."""
        self._transferring_clients.add(client)
        return self._interruption_counts[client] < MAX_INTERRUPTED_TRANSFERS

    def record_reply(self, client: int) -> None:
        self._transferring_clients.discard(client)
        self._interruption_counts.pop(client, None)

    def handle_session_opened(self, client: int) -> None:
        if client in self._transferring_clients:
            self._transferring_clients.remove(client)
            self._interruption_counts[client] += 1
