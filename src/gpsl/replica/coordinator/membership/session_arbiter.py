"""Chooses one process when several run with one client's bundle.

A session belongs to its process until it closes or is silent, and another process is refused meanwhile. A
gateway enforces that among its own connections, and the leader across gateways. After a failover either
process can be first, so one whose data differs from the committed sample list gives way to the other.
So does one that cannot read a sample, until both have failed to.
"""

from collections.abc import Callable, Collection

from gpsl.protocol import client_messages as wire
from gpsl.protocol.process_ids import may_run_together
from gpsl.replica.coordinator.membership.sessions import Sessions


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
        self._takeover_ends: dict[int, float] = {}
        """By client, the time until which the process that a refused one has replaced may only be
        disconnected."""
        self._unreadable_reports: dict[tuple[int, object], set[int]] = {}
        """The processes that have failed to read it, by client and sample."""

    @property
    def _conflict_duration_s(self) -> float:
        return wire.SILENT_HEARTBEAT_LIMIT * wire.get_heartbeat_interval_s(self._get_timeout_s())

    def get_conflicting_clients(self) -> list[int]:
        """Return the clients of which a second process was refused recently."""
        now = self._get_time()
        return sorted(client for client, end in self._conflict_ends.items() if now < end)

    def is_new_process(self, client: int, process_id: int) -> bool:
        return self._process_ids.get(client, process_id) != process_id

    def admit_session(
        self, client: int, gateway: int, process_id: int, refusal_age_s: float | None = None
    ) -> bool:
        """Open the session that `gateway` has accepted, or close it. Return whether it is open."""
        if refusal_age_s is not None and client not in self._process_ids:  # An earlier leader has refused it.
            refused_at = self._get_time() - refusal_age_s
            self._conflict_ends[client] = refused_at + self._conflict_duration_s
            self._takeover_ends[client] = refused_at + self._get_timeout_s()
        is_second_process = may_run_together(self._process_ids.get(client, process_id), process_id)
        if is_second_process and self._sessions.get_gateway(client) not in (None, gateway):
            self.record_conflict(client)
            self._sessions.send_request(client, wire.Heartbeat())  # Its gateway closes a silent session.
        elif self._get_time() >= self._exclusion_ends.get((client, process_id), 0):
            if is_second_process and self._get_time() < self._conflict_ends.pop(client, 0):
                self._takeover_ends[client] = self._get_time() + self._get_timeout_s()
            self._process_ids[client] = process_id
            self._sessions.open_session(client, gateway)
            return True
        self._sessions.refuse_session(client, gateway)
        return False

    def record_conflict(self, client: int) -> None:
        self._conflict_ends[client] = self._get_time() + self._conflict_duration_s

    def confirm_unreadable_samples(self, client: int, samples: Collection[object]) -> bool:
        """Return whether no other process of `client` may have `samples`. Otherwise let that one try."""
        if self._get_time() >= max(self._conflict_ends.get(client, 0), self._takeover_ends.get(client, 0)):
            return True
        for sample in samples:
            self._unreadable_reports.setdefault((client, sample), set()).add(self._process_ids[client])
        if all(len(self._unreadable_reports[client, sample]) > 1 for sample in samples):
            return True
        self.exclude_process(client)
        return False

    def exclude_process(self, client: int) -> bool:
        """Close the client's session in favour of its other process. Return whether it has one."""
        gateway = self._sessions.get_gateway(client)
        if gateway is None or client not in self.get_conflicting_clients():
            return False
        self._exclusion_ends = {key: end for key, end in self._exclusion_ends.items() if key[0] != client}
        self._exclusion_ends[client, self._process_ids[client]] = self._get_time() + self._conflict_duration_s
        self._sessions.refuse_session(client, gateway)
        return True
