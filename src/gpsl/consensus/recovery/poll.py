"""Recovery after every start, since a replica cannot tell an old or empty disk from its current one.

The replica picks a random nonce. Until one of two conditions holds, it does not vote, campaign or count
toward a commit:

1. Two consecutive rounds of requests to all other replicas, recovering or not, returned the same nonces,
   and the durable log is at least as up-to-date as every log in the second round. The replicas are those
   that the log's last set polls (see `replica_set`), so a fetched entry can start the rounds again.
2. The durable log includes a rejoin entry: one that a leader created after it saw the nonce, and committed
   without this replica.

In both cases the highest term seen, marked as voted, must be durable too, and a quorum must have stored the
new incarnation (see `fence`). So must every old entry and referenced blob, unless a quorum of the others
holds them (see `backfill`). The rule is safe while at most a minority of the replicas has lost data and not
yet recovered.

An override, a restore of all replicas or another cluster's directory gives logs of different histories. Two
replicas conflict if each lacks the other's last stable entry, which is impossible within one history. Polling
ignores a log that lacks this replica's last stable entry, since it has no later committed entry of this
history. It requires the stable entries of all other logs, and a quorum of replicas without a conflict.
"""

from collections.abc import Collection

from msgspec.structs import replace

from gpsl.consensus.environment import Clock, Network, PeriodicTimer
from gpsl.consensus.log import ReplicatedLog
from gpsl.consensus.messages import (
    INITIAL_POSITION,
    LogPosition,
    LogReply,
    LogRequest,
    RecoveryReply,
    RecoveryRequest,
)
from gpsl.consensus.recovery.content_check import ContentCheck

UNREACHABLE_TIMEOUT = 2.0
LOG_REQUEST_TIMEOUT = 1.0
DIVERGENCE_PROBLEM = (
    "its committed entries conflict with those of other replicas, as after an override of recovery, or with "
    "a backup of a discarded history or of another cluster. If the others have the history to keep, stop "
    "this replica, move its directory elsewhere and start it again"
)


class Recovery:
    def __init__(
        self,
        replica_id: int,
        peer_ids: Collection[int],
        nonce: int,
        log: ReplicatedLog,
        content_check: ContentCheck,
        network: Network,
        clock: Clock,
    ) -> None:
        """`peer_ids` is a view of all known replicas. Any of them can supply entries."""
        self.nonce = nonce
        self.rejoin_position: LogPosition | None = None
        self.has_other_holders = False
        """See `Heartbeat`."""
        self.is_excluded = False
        """Set for good once a quorum conflicts with this replica, so that no empty replica copies its log."""
        self.is_overridden = False
        self._replica_id = replica_id
        self._peer_ids = peer_ids
        self._log = log
        self._content_check = content_check
        self._network = network
        self._clock = clock
        self._request_timer = PeriodicTimer(clock, Clock.HEARTBEAT_INTERVAL)
        self._round_number = 0
        self._replies: dict[int, RecoveryReply] = {}
        self._previous_nonces: dict[int, int] | None = None
        self._target: tuple[LogPosition, LogPosition] | None = None
        """The position to reach, and the stable entry to hold."""
        self._conflicting_ids: set[int] = set()
        self._polled_ids = self._get_polled_ids()
        self._start_time = clock.now
        self._contact_times: dict[int, float] = {}
        self._latest_replies: dict[int, RecoveryReply] = {}
        self._fetched_index = 0
        self._fetch_deadline = 0.0

    def is_log_recovered(self) -> bool:
        log = self._log
        if self._has_rejoin_entry():
            return True
        self._update_polled_ids()
        if self._target is None or self.has_diverged() or self._has_unconfirmed_log():
            return False
        if not self._polled_ids and (
            self._clock.now < self._start_time + UNREACHABLE_TIMEOUT or self._list_sources()
        ):
            return False  # The set may have grown since. Its other replicas then connect to this one.
        position, stable_position = self._target
        has_stable_entry = log.durable_index >= stable_position[1] and log.has_position(stable_position)
        return has_stable_entry and log.get_position(log.durable_index) >= position

    def is_waiting_for_copies(self) -> bool:
        """A skip from before the start proves nothing: the disk may be an old copy of a later holder's."""
        return not self._log.is_complete and not (self.has_other_holders and self._has_rejoin_entry())

    def is_incarnation_replicated(self) -> bool:
        """A quorum suffices, so that one peer's full disk does not block the recovery."""
        peer_ids = [i for i, reply in self._latest_replies.items() if reply.is_incarnation_durable]
        return self.is_overridden or self._log.replicas.is_quorum([self._replica_id, *peer_ids])

    def has_diverged(self) -> bool:
        if not self._conflicting_ids:
            return self.is_excluded
        replicas = self._log.replicas
        return self.is_excluded or not replicas.is_quorum(replicas.addresses.keys() - self._conflicting_ids)

    def send_requests(self, term: int) -> None:
        if self._request_timer.poll_expiry():
            self._update_polled_ids()
            self._finish_round()
            position = self._log.get_position(self._log.stable_index)
            request = RecoveryRequest(
                term, self.nonce, self._round_number, position, self._content_check.get_checksum()
            )
            for peer_id in self._peer_ids:
                self._network.send_control(peer_id, request)

    def handle_reply(self, peer_id: int, reply: RecoveryReply) -> None:
        if reply.request_nonce == self.nonce:
            self._contact_times[peer_id] = self._clock.now
            reply = replace(reply, has_other_content=self._content_check.has_conflict(peer_id))
            self._latest_replies[peer_id] = reply
            self._update_conflicts(peer_id, reply)
            if reply.round_number == self._round_number and peer_id in self._polled_ids:
                self._replies[peer_id] = reply

    def request_entries(self, term: int) -> None:
        """Ask the reachable peer with the most up-to-date log for entries; for use without a leader."""
        if self._clock.now < self._fetch_deadline:
            return
        log = self._log
        if log.durable_index == log.last_index and (sources := self._list_sources()):
            self._fetch_deadline = self._clock.now + LOG_REQUEST_TIMEOUT
            self._network.send_control(
                max(sources)[1], LogRequest(term, max(self._fetched_index, log.commit_index))
            )

    def handle_entries(self, reply: LogReply) -> None:
        log = self._log
        self._fetched_index = 0
        is_ahead = reply.last_position > log.get_last_position()
        entries = [entry for entry in reply.entries if is_ahead or entry.index <= reply.commit_index]
        if log.has_position(reply.previous_position) and not log.conflicts_with_commit(
            reply.previous_position, entries
        ):
            self._fetched_index = log.merge_entries(reply.previous_position[1], entries, reply.commit_index)
            if self._fetched_index > reply.previous_position[1]:
                self._fetch_deadline = self._clock.now

    def describe_problem(self) -> str:
        if self._has_unconfirmed_log():
            return (
                f"{self._log.corruption}, and the log names no other voter. Unless a replica that is being "
                "added has a copy, restore this cluster's directory from a backup"
            )
        if not (unreachable_ids := self.list_awaited_ids()):
            return "catching up with the other replicas' log and blobs"
        names = " and ".join(f"replica {peer_id}" for peer_id in unreachable_ids)
        return (
            f"waiting for {names}, because "
            "this disk may be out of date and an unreachable replica may hold the only copy of committed "
            f"entries. Start it, or run `gpsl coordinator override-recovery --replica {self._replica_id}`, "
            "which can lose committed entries if this disk was wiped or restored"
        )

    def list_awaited_ids(self) -> list[int]:
        """Return the unreachable peers without which the recovery cannot end."""
        return [] if self.is_overridden or self.rejoin_position is not None else self._get_unreachable_ids()

    def get_required_ids(self) -> set[int]:
        """Return the peers that must answer: all, or after an override the reachable ones."""
        return self._polled_ids.difference(self._get_unreachable_ids() if self.is_overridden else ())

    def _has_rejoin_entry(self) -> bool:
        rejoin = self.rejoin_position
        return rejoin is not None and self._log.stable_index >= rejoin[1] and self._log.has_position(rejoin)

    def _has_unconfirmed_log(self) -> bool:
        """A damaged log may be another cluster's, and its only voter compares it with no other."""
        return not self._polled_ids and self._log.corruption is not None

    def _list_sources(self) -> list[tuple[LogPosition, int]]:
        """Return the position and the id of each reachable peer that has entries for this replica."""
        log = self._log
        return [
            (reply.durable_position, peer_id)
            for peer_id, reply in self._latest_replies.items()
            if self._is_reachable(peer_id)
            and _extends_history(reply)
            and (
                reply.durable_position > log.get_last_position()
                or not log.has_position(reply.stable_position)
            )
        ]

    def _update_conflicts(self, peer_id: int, reply: RecoveryReply) -> None:
        shares_history = reply.has_request_position or self._log.has_position(reply.stable_position)
        has_conflict = reply.is_excluded or reply.has_other_content or not shares_history
        if has_conflict != (peer_id in self._conflicting_ids):
            self._conflicting_ids ^= {peer_id}
            self._target = None
            self._replies.pop(peer_id, None)
        other_history_ids = [i for i in self._conflicting_ids if not self._latest_replies[i].is_excluded]
        self.is_excluded |= self._log.replicas.is_quorum(other_history_ids)

    def _get_polled_ids(self) -> set[int]:
        return self._log.replicas.get_polled_ids() - {self._replica_id}

    def _update_polled_ids(self) -> None:
        if (polled_ids := self._get_polled_ids()) != self._polled_ids:
            self._polled_ids, self._start_time = polled_ids, self._clock.now
            self._replies, self._previous_nonces, self._target = {}, None, None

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
            replies = list(filter(_extends_history, self._replies.values()))
            target = (
                max((reply.durable_position for reply in replies), default=INITIAL_POSITION),
                max((reply.stable_position for reply in replies), default=INITIAL_POSITION),
            )
            # Each stable round gives a sufficient target. The lowest one does not move under load.
            self._target = min(target, self._target or target)
        self._previous_nonces = nonces
        self._replies = {}
        self._round_number += 1


def _extends_history(reply: RecoveryReply) -> bool:
    return reply.has_request_position and not (reply.is_excluded or reply.has_other_content)
