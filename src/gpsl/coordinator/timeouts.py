"""Departure timeouts. Timers belong to one leader and restart with the next."""

from collections.abc import Iterable
from typing import Literal, NamedTuple

MAX_TICK_FRACTION = 0.01
MIN_TICK_LIMIT_S = 0.25
"""A longer interval between ticks means that the leader itself was paused, which is no client's fault."""
RESTART_PAUSE_FRACTION = 0.1
MIN_RESTART_PAUSE_S = 1.0
"""After a pause this long the timers restart, as with a new leader: clients may have returned unheard."""


class Timeout(NamedTuple):
    reason: Literal["no_contact", "no_progress"]
    elapsed_s: float


class ClientTimers:
    def __init__(self, now: float) -> None:
        self._last_tick = now
        self._elapsed_s = 0.0
        self._last_contact: dict[int, float] = {}
        self._waiting_since: dict[int, float] = {}

    def record_contact(self, client: int) -> None:
        self._last_contact[client] = self._elapsed_s

    def record_progress(self, client: int) -> None:
        self._last_contact[client] = self._elapsed_s
        self._waiting_since.pop(client, None)

    def exclude_wait(self, client: int, duration_s: float) -> None:
        """The leader has held the client's transfers back for `duration_s`."""
        if client in self._waiting_since:
            self._waiting_since[client] = min(self._waiting_since[client] + duration_s, self._elapsed_s)

    def restart_timers(self) -> None:
        self._last_contact.clear()
        self.restart_progress_timers()

    def restart_progress_timers(self) -> None:
        self._waiting_since.clear()

    def advance_time(self, now: float, awaited_clients: Iterable[int] | None, timeout_s: float) -> None:
        """Run the progress timers of `awaited_clients`. None, between two attempts, suspends them."""
        if now - self._last_tick > max(RESTART_PAUSE_FRACTION * timeout_s, MIN_RESTART_PAUSE_S):
            self.restart_timers()
        tick_s = min(now - self._last_tick, max(MAX_TICK_FRACTION * timeout_s, MIN_TICK_LIMIT_S))
        self._elapsed_s += tick_s
        self._last_tick = now
        if awaited_clients is None:
            self._waiting_since = {client: since + tick_s for client, since in self._waiting_since.items()}
        else:
            self._waiting_since = {c: self._waiting_since.get(c, self._elapsed_s) for c in awaited_clients}

    def find_silent_clients(self, clients: Iterable[int], timeout_s: float) -> list[int]:
        """Return those that have been both awaited and without contact for `timeout_s`."""
        now = self._elapsed_s
        return sorted(
            client
            for client in clients
            if now - max(self._last_contact.get(client, now), self._waiting_since.get(client, now))
            >= timeout_s
        )

    def find_timeouts(self, clients: Iterable[int], timeout_s: float) -> dict[int, Timeout]:
        timeouts = {}
        for client in clients:
            silent_s = self._elapsed_s - self._last_contact.setdefault(client, self._elapsed_s)
            waiting_s = self._elapsed_s - self._waiting_since.get(client, self._elapsed_s)
            if max(silent_s, waiting_s) >= timeout_s:
                reason: Literal["no_contact", "no_progress"] = (
                    "no_contact" if silent_s >= timeout_s else "no_progress"
                )
                timeouts[client] = Timeout(reason, max(silent_s, waiting_s))
        return timeouts
