"""Moves the leadership to a replica that reaches clients which the leader does not reach. No I/O.

Rules:
- In each round, every gateway says which of a few observed clients it has received bytes from.
- The leader observes the clients that a commit waits for, and a fixed sample for the times without training.
- The followers probe those that the leader does not hear. A probed client writes to all replicas at once, so
  a client that is down, busy or cut off from all replicas is evidence against none.
- The leader probes them too, and a client skips a replica from which nothing arrives. So a connection that is
  dead in either direction is silent.
- A client that only a follower hears is first told to reconnect: after an outage, TCP may retransmit late.
- While the leader gains sessions it is working off handshakes, and the evidence starts again.
- The successor must miss fewer clients than the leader, so that two replicas do not alternate.
"""

import logging
from collections import Counter
from collections.abc import Callable, Collection

import msgspec

from gpsl.consensus.interface import SendToPeer, TransferLeadership
from gpsl.ledger.commands import RecordRecoveryLoss
from gpsl.ledger.state import ClusterState
from gpsl.protocol.client_messages import get_heartbeat_interval_s
from gpsl.replica.coordinator.environment import Environment, broadcast_command
from gpsl.replica.messages.gateway_messages import ObserveClients
from gpsl.replica.messages.replica_messages import (
    ProbeReport,
    ProbeRequest,
    RecoveryLossReport,
    ReplicaMessage,
)
from gpsl.settings import RunSettings
from gpsl.transport.framing import FrameError, decode_message

logger = logging.getLogger(__name__)

MIN_ROUND_INTERVAL_S = 0.35
MIN_WAIT_S = 1.0
MAX_AWAITED_CLIENTS = 16
SAMPLE_SIZE = 8
MESSAGE_LIFETIME_S = 1.5
RECONNECT_ROUND_COUNT = 6
TRANSFER_ROUND_COUNT = 18

_decoder = msgspec.msgpack.Decoder(ReplicaMessage)


class ReachabilityMonitor:
    def __init__(self, replica_id: int, state: ClusterState, environment: Environment) -> None:
        self._state = state
        self._environment = environment
        self._replica_id = replica_id
        self.voter_ids = environment.bundle_replicas.voter_ids
        self._round_started_at = 0.0
        self._pending_gateways: set[int] = set()
        self._heard_clients: set[int] = set()
        self._missed_clients: dict[int, float] = {}
        """When each entry expires. By then a successor that also misses clients has let them time out."""
        # As a follower:
        self._request, self._request_expires_at = ProbeRequest([], []), 0.0
        # As the leader:
        self._contact_times: dict[int, float] = {}
        """For each observed client, when this replica last heard it or began to observe it."""
        self._report_times: dict[tuple[int, int], float] = {}
        self._evidence: Counter[tuple[int, int]] = Counter()
        """For each pair of follower and client, the rounds in which only the follower heard the client."""
        self._missed_counts: dict[int, int] = {}
        self._peak_session_count = 0
        """The most sessions since the evidence began."""

    def is_round_due(self) -> bool:
        is_late = self._environment.get_time() >= self._round_started_at + MIN_ROUND_INTERVAL_S
        return is_late and not self._pending_gateways

    def handle_heard_clients(self, gateway: int, clients: list[int]) -> None:
        self._pending_gateways.discard(gateway)
        self._heard_clients.update(clients)

    def handle_gateway_restart(self) -> None:
        self._pending_gateways.clear()
        self._evidence.clear()

    def handle_peer_payload(
        self, peer_id: int, payload: bytes, on_loss: Callable[[RecordRecoveryLoss], None] = lambda _: None
    ) -> None:
        try:
            message, now = decode_message(_decoder, payload), self._environment.get_time()
        except FrameError as error:
            logger.warning("ignoring a message from replica %d: %s", peer_id, error)
            return
        if isinstance(message, RecoveryLossReport):
            on_loss(message.loss)
        elif isinstance(message, ProbeRequest):
            message.reconnecting_clients += self._request.reconnecting_clients
            self._request, self._request_expires_at = message, now + MESSAGE_LIFETIME_S
        else:
            if message.missed_count < self._missed_counts.get(peer_id, 0):
                self._evidence.clear()  # Its outage ends, so this replica's may too.
            self._missed_counts[peer_id] = message.missed_count
            self._report_times |= {(peer_id, client): now for client in message.heard_clients}

    def run_follower_round(self, leader_id: int | None, is_ready: bool) -> None:
        heard_clients, request = self._finish_round(), self._request
        self._contact_times.clear()
        self._evidence.clear()
        self._request = ProbeRequest(request.clients, [])
        command = ObserveClients(sorted(self._missed_clients))
        if leader_id is not None and is_ready and self._round_started_at < self._request_expires_at:
            self._send_message(leader_id, ProbeReport(sorted(heard_clients), len(self._missed_clients)))
            command.probed_clients = [
                (client, leader_id if client in request.reconnecting_clients else None)
                for client in request.clients
            ]
        broadcast_command(self._environment, command)

    def run_leader_round(
        self,
        term: int,
        awaited_clients: Collection[int],
        waiting_s: float,
        session_count: int,
        is_term_current: bool = True,
    ) -> None:
        heard_clients, now = self._finish_round(), self._round_started_at
        if not self._evidence or session_count > self._peak_session_count:
            self._peak_session_count = session_count
            self._evidence.clear()
        awaited = sorted(awaited_clients)[:MAX_AWAITED_CLIENTS] if waiting_s >= MIN_WAIT_S else []
        roster_size = len(self._state.clients)
        observed = sorted({*awaited, *range(0, roster_size, -(-roster_size // SAMPLE_SIZE) or 1)})
        self._contact_times = {
            client: now if client in heard_clients else self._contact_times.get(client, now)
            for client in observed
        }
        sample_timeout_s = MIN_WAIT_S + get_heartbeat_interval_s(self._get_departure_timeout_s())
        silent_clients = [
            client
            for client, contact_time in self._contact_times.items()
            if now - contact_time > (0 if client in awaited else sample_timeout_s)
        ]
        reconnecting_clients = self._count_evidence(silent_clients, heard_clients)
        for peer_id in sorted({*self.voter_ids} - {self._replica_id}) if silent_clients else ():
            self._send_message(peer_id, ProbeRequest(silent_clients, reconnecting_clients))
        self._transfer_leadership(term)
        command = ObserveClients(sorted({*observed, *self._missed_clients}))
        command.leader_term = term if is_term_current else None
        command.probed_clients = [(client, None) for client in silent_clients]
        broadcast_command(self._environment, command)

    def _finish_round(self) -> set[int]:
        heard_clients, self._heard_clients = self._heard_clients, set()
        self._round_started_at = now = self._environment.get_time()
        self._pending_gateways = set(range(self._environment.gateway_count))
        self._missed_clients = {
            client: expires_at
            for client, expires_at in self._missed_clients.items()
            if client not in heard_clients and expires_at > now
        }
        self._report_times = {
            pair: time for pair, time in self._report_times.items() if now < time + MESSAGE_LIFETIME_S
        }
        return heard_clients

    def _count_evidence(self, silent_clients: list[int], heard_clients: set[int]) -> list[int]:
        """Return the clients that should reconnect now."""
        is_catching_up = any(client in heard_clients for _, client in self._evidence)
        self._evidence = Counter(
            {pair: count for pair, count in self._evidence.items() if pair[1] in silent_clients}
        )
        if is_catching_up:  # After an outage, one replica may work off its handshakes later than another.
            self._evidence.clear()
        pairs = [pair for pair in self._report_times if pair[1] in silent_clients]
        self._evidence.update(pairs)
        return sorted(
            {client for peer, client in pairs if self._evidence[peer, client] == RECONNECT_ROUND_COUNT}
        )

    def _transfer_leadership(self, term: int) -> None:
        for (peer_id, client), round_count in self._evidence.most_common():
            if round_count < TRANSFER_ROUND_COUNT:
                return
            missed_clients = [other for peer, other in self._evidence if peer == peer_id]
            if (peer_id, client) in self._report_times and self._missed_counts[peer_id] < len(missed_clients):
                expires_at = self._round_started_at + 2 * self._get_departure_timeout_s() + 60
                self._missed_clients |= dict.fromkeys(missed_clients, expires_at)
                self._evidence.clear()
                name = self._state.clients[client].name
                reason = f"clients such as {name!r} reach replica {peer_id}, but not this one"
                self._environment.send_to_consensus(TransferLeadership(term, peer_id, reason))
                return

    def _get_departure_timeout_s(self) -> float:
        return (self._state.run.settings if self._state.run else RunSettings()).cluster.departure_timeout_s

    def _send_message(self, peer_id: int, message: ReplicaMessage) -> None:
        self._environment.send_to_consensus(SendToPeer(peer_id, msgspec.msgpack.encode(message)))
