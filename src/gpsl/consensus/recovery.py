"""Recovery after every start, since a replica cannot tell an old or empty disk from its current one.

The replica picks a random nonce. Until one of two conditions holds, it does not vote, campaign or count
toward a commit:

1. Two consecutive rounds of requests to all other replicas, recovering or not, returned the same nonces,
   and the durable log is at least as up-to-date as every log in the second round. The replicas are those
   that the log's last set polls (see `replica_set`), so a fetched entry can start the rounds again.
2. The durable log includes a rejoin entry: one that a leader created after it saw the nonce, and committed
   without this replica.

In both cases every referenced blob, and the highest term seen, marked as voted, must be durable too. The
rule is safe while at most a minority of the replicas has lost data and not yet recovered.
"""

from collections.abc import Collection

from gpsl.consensus.environment import Clock, Network, PeriodicTimer
from gpsl.consensus.log import ReplicatedLog
from gpsl.consensus.messages import LogPosition, LogReply, LogRequest, RecoveryReply, RecoveryRequest

UNREACHABLE_TIMEOUT = 2.0
LOG_REQUEST_TIMEOUT = 1.0


class Recovery:
    def __init__(
        self,
        replica_id: int,
        peer_ids: Collection[int],
        nonce: int,
        log: ReplicatedLog,
        network: Network,
        clock: Clock,
    ) -> None:
        """`peer_ids` is a view of all known replicas. Any of them can supply entries."""
        self.nonce = nonce
        self.rejoin_index: int | None = None
        self.is_overridden = False
        self._replica_id = replica_id
        self._peer_ids = peer_ids
        self._log = log
        self._network = network
        self._clock = clock
        self._request_timer = PeriodicTimer(clock, Clock.HEARTBEAT_INTERVAL)
        self._round_number = 0
        self._replies: dict[int, RecoveryReply] = {}
        self._previous_nonces: dict[int, int] | None = None
        self._target_position: LogPosition | None = None
        self._polled_ids = self._get_polled_ids()
        self._start_time = clock.now
        self._contact_times: dict[int, float] = {}
        self._peer_positions: dict[int, LogPosition] = {}
        self._fetched_index = 0
        self._fetch_deadline = 0.0

    def is_log_recovered(self) -> bool:
        log = self._log
        if self.rejoin_index is not None and log.stable_index >= self.rejoin_index:
            return True
        self._update_polled_ids()
        return (
            self._target_position is not None and log.get_position(log.durable_index) >= self._target_position
        )

    def send_requests(self, term: int) -> None:
        if self._request_timer.poll_expiry():
            self._update_polled_ids()
            self._finish_round()
            for peer_id in self._peer_ids:
                self._network.send_control(peer_id, RecoveryRequest(term, self.nonce, self._round_number))

    def handle_reply(self, peer_id: int, reply: RecoveryReply) -> None:
        if reply.request_nonce == self.nonce:
            self._contact_times[peer_id] = self._clock.now
            self._peer_positions[peer_id] = reply.durable_position
            if reply.round_number == self._round_number and peer_id in self._polled_ids:
                self._replies[peer_id] = reply

    def request_entries(self, term: int) -> None:
        """Ask the reachable peer with the most up-to-date log for entries; for use without a leader."""
        if self._clock.now < self._fetch_deadline:
            return
        sources = [
            (position, peer) for peer, position in self._peer_positions.items() if self._is_reachable(peer)
        ]
        log = self._log
        if sources and max(sources)[0] > log.get_last_position() and log.durable_index == log.last_index:
            self._fetch_deadline = self._clock.now + LOG_REQUEST_TIMEOUT
            self._network.send_control(
                max(sources)[1], LogRequest(term, max(self._fetched_index, log.commit_index))
            )

    def handle_entries(self, reply: LogReply) -> None:
        log = self._log
        self._fetched_index = 0
        if (
            reply.last_position > log.get_last_position()
            and log.has_position(reply.previous_position)
            and not log.conflicts_with_commit(reply.previous_position, reply.entries)
        ):
            self._fetched_index = log.merge_entries(
                reply.previous_position[1], reply.entries, reply.commit_index
            )
            if self._fetched_index > reply.previous_position[1]:
                self._fetch_deadline = self._clock.now

    def describe_problem(self) -> str:
        unreachable_ids = self._get_unreachable_ids()
        if not unreachable_ids or self.is_overridden or self.rejoin_index is not None:
            return "catching up with the other replicas' log and blobs"
        names = " and ".join(f"replica {peer_id}" for peer_id in unreachable_ids)
        return (
            f"waiting for {names}, because "
            "this disk may be out of date and an unreachable replica may hold the only copy of committed "
            f"entries. Start it, or run `gpsl coordinator override-recovery --replica {self._replica_id}`, "
            "which can lose committed entries if this disk was wiped or restored"
        )

    def get_required_ids(self) -> set[int]:
        """Return the peers that must answer: all, or after an override the reachable ones."""
        return self._polled_ids.difference(self._get_unreachable_ids() if self.is_overridden else ())

    def _get_polled_ids(self) -> set[int]:
        return self._log.replicas.get_polled_ids() - {self._replica_id}

    def _update_polled_ids(self) -> None:
        if (polled_ids := self._get_polled_ids()) != self._polled_ids:
            self._polled_ids, self._start_time = polled_ids, self._clock.now
            self._replies, self._previous_nonces, self._target_position = {}, None, None

    def _is_reachable(self, peer_id: int) -> bool:
        return self._contact_times.get(peer_id, self._start_time) >= self._clock.now - UNREACHABLE_TIMEOUT

    def _get_unreachable_ids(self) -> list[int]:
        return [peer_id for peer_id in sorted(self._polled_ids) if not self._is_reachable(peer_id)]

    def _is_round_complete(self) -> bool:
        return self._replies.keys() >= self.get_required_ids()

    def _is_round_stable(self, nonces: dict[int, int]) -> bool:
        return nonces == self._previous_nonces

    def _finish_round(self) -> None:
        if not self._is_round_complete():
            return
        nonces = {peer_id: reply.nonce for peer_id, reply in self._replies.items()}
        if self._is_round_stable(nonces):
            position = max((reply.durable_position for reply in self._replies.values()), default=(0, 0))
            # Each stable round gives a sufficient target. The lowest one does not move under load.
            self._target_position = min(position, self._target_position or position)
        self._previous_nonces = nonces
        self._replies = {}
        self._round_number += 1
