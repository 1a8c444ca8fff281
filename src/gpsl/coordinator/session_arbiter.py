"""Chooses one process when several run with one client's bundle.

A session belongs to its process until it closes or is silent, and another process is refused meanwhile. A
gateway enforces that among its own connections, and the leader across gateways. After a failover either
process can be first, so one whose data differs from the committed sample list gives way to the other.
"""

from collections.abc import Callable

from gpsl.coordinator.sessions import Sessions
from gpsl.protocol import client_messages as wire


class SessionArbiter:
    def __init__(
        self, sessions: Sessions, get_time: Callable[[], float], get_timeout_s: Callable[[], float]
    ) -> None:
        self._sessions = sessions
        self._get_time = get_time
        self._get_timeout_s = get_timeout_s
        self._process_ids: dict[int, int] = {}
        """The process of each client's current or last session."""
        self._conflict_ends: dict[int, float] = {}
        self._exclusion_ends: dict[tuple[int, int], float] = {}
        """By client and process."""

    @property
    def _conflict_duration_s(self) -> float:
        return wire.SILENT_HEARTBEAT_LIMIT * wire.get_heartbeat_interval_s(self._get_timeout_s())

    def get_conflicting_clients(self) -> list[int]:
        """Return the clients of which a second process was refused recently."""
        now = self._get_time()
        return sorted(client for client, end in self._conflict_ends.items() if now < end)

    def is_new_process(self, client: int, process_id: int) -> bool:
        return self._process_ids.get(client, process_id) != process_id

    def admit_session(self, client: int, gateway: int, process_id: int) -> bool:
        """Open the session that `gateway` has accepted, or close it. Return whether it is open."""
        is_new_process = self.is_new_process(client, process_id)
        if is_new_process and self._sessions.get_gateway(client) not in (None, gateway):
            self.record_conflict(client)
            self._sessions.send_request(client, wire.Heartbeat())  # Its gateway closes a silent session.
        elif self._get_time() >= self._exclusion_ends.get((client, process_id), 0):
            if is_new_process:
                self._conflict_ends.pop(client, None)
            self._process_ids[client] = process_id
            self._sessions.open_session(client, gateway)
            return True
        self._sessions.refuse_session(client, gateway)
        return False

    def record_conflict(self, client: int) -> None:
        self._conflict_ends[client] = self._get_time() + self._conflict_duration_s

    def exclude_process(self, client: int) -> bool:
        """Close the client's session in favour of its other process. Return whether it has one."""
        gateway = self._sessions.get_gateway(client)
        if gateway is None or client not in self.get_conflicting_clients():
            return False
        self._exclusion_ends[client, self._process_ids[client]] = self._get_time() + self._conflict_duration_s
        self._sessions.refuse_session(client, gateway)
        return True
