"""Counts the bytes of each client's sessions, before encryption."""

from typing import Protocol

from gpsl.ledger.commands import ClientActivity, add_activities


class ByteCounters(Protocol):
    received_bytes: int
    written_bytes: int


class TrafficMeter:
    def __init__(self) -> None:
        self._sessions: dict[int, tuple[ByteCounters, int, int]] = {}
        """Each client's connection, and its received and written bytes that are already counted."""
        self._activities: dict[int, ClientActivity] = {}

    def begin_session(self, client: int, channel: ByteCounters) -> None:
        self.end_session(client)
        self._sessions[client] = channel, channel.received_bytes, channel.written_bytes

    def end_session(self, client: int) -> None:
        if session := self._sessions.pop(client, None):
            channel, received_bytes, written_bytes = session
            activity = ClientActivity(
                0.0, channel.received_bytes - received_bytes, channel.written_bytes - written_bytes
            )
            add_activities(self._activities, [(client, activity)])

    def take_activities(self) -> dict[int, ClientActivity]:
        """Return the bytes since the last call."""
        for client, (channel, _, _) in list(self._sessions.items()):
            self.begin_session(client, channel)
        activities, self._activities = self._activities, {}
        return activities
