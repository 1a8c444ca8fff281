"""Decides which departed clients are offline. An inventory round awaits all others.

A client without a session may only be reconnecting. It counts as offline, until its next session:
- once this leader has seen it leave, or an operator has accepted its absence;
- after `departure_timeout_s` of silence;
- after `RECONNECT_TIMEOUT_S` of silence, if it was offline under the previous leader. That does not apply
  after a continuation or the off hours, with whose end a client may start.
"""

from gpsl.ledger.commands import RecordLeave, RecordPresence
from gpsl.ledger.run_state import RunState
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.coordinator.membership.timeouts import ClientTimers, get_departure_limit_s
from gpsl.replica.coordinator.proposer import Proposer

RECONNECT_TIMEOUT_S = 30.0


class Presence:
    def __init__(self, run: RunState, proposer: Proposer, sessions: Sessions) -> None:
        """`run` is the proposed state."""
        self.offline_clients: set[int] = set()
        self._run = run
        self._proposer = proposer
        self._sessions = sessions
        self._expects_all_clients = run.rate_change is not None

    def expect_all_clients(self) -> None:
        self.offline_clients.clear()
        self._expects_all_clients = True

    def handle_session_opened(self, client: int) -> None:
        self.offline_clients.discard(client)
        if client in self._run.leaving_clients:
            self._proposer.propose(RecordLeave(client, False))
        if (suspended := self._proposer.proposed.suspended_run) and client in suspended.leaving_clients:
            self._proposer.propose(RecordLeave(client, False, is_for_suspended_run=True))
        departure = self._run.departures.get(client)
        if departure and departure.implies_offline and not self._run.is_finished:
            self._proposer.propose(RecordPresence([client]))

    def check_silence(self, timers: ClientTimers) -> None:
        """Call it only while the run may train."""
        departures = self._run.departures
        limit_s = get_departure_limit_s(self._run.settings.cluster.departure_timeout_s)
        clients = [
            c
            for c in departures.keys() - self.offline_clients
            if not (c in self._sessions or self._run.is_present(c))
        ]
        for client, timeout in timers.find_timeouts(clients, min(RECONNECT_TIMEOUT_S, limit_s)).items():
            was_offline = departures[client].implies_offline and not self._expects_all_clients
            if was_offline or timeout.elapsed_s >= limit_s:
                self.offline_clients.add(client)
