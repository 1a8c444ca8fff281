"""The leader of one term: pipelined replication, the commit rule, check-quorum, rejoin entries,
ReadIndex, leadership transfer and the steps of a replica change. Times are in election timeouts."""

from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

from gpsl.consensus.blobs.transfer import Outbox
from gpsl.consensus.environment import Clock, Network, PeriodicTimer
from gpsl.consensus.interface import Entry, TermId
from gpsl.consensus.log import ReplicatedLog
from gpsl.consensus.messages import AppendRejection, AppendReply, Heartbeat
from gpsl.consensus.raft.progress import Progress, ProposedBlob
from gpsl.consensus.raft.replica_change import ChangeGate
from gpsl.consensus.replica_set import ReplicaSet
from gpsl.errors import GpslError
from gpsl.storage.files import Buffer

CHECK_QUORUM_TIMEOUT = 1.5
STREAMING_TIMEOUT = 6.0
"""Replaces `CHECK_QUORUM_TIMEOUT` for this long after a state was being sent. That can saturate a link, on
which a heartbeat then waits for TCP's retransmissions."""
TRANSFER_TIMEOUT = 2.5
ONLY_SUCCESSOR_TIMEOUT = 16.0
"""Added to `TRANSFER_TIMEOUT` if no other replica can work. Each other winner would append another entry."""
SLOW_WRITE_DELAY = 0.25
"""A local write is slow if it ends this long after the followers alone have committed its entry."""
SLOW_DISK_TIMEOUT = 15.0
"""Limits the time with a slow write minus the time without one."""


class Transfer(NamedTuple):
    successor_id: int | None
    reason: str
    deadline: float


class DiskLagMonitor:
    """Compares the leader's disk with the followers', so disks that are all slow cause no election."""

    def __init__(self, log: ReplicatedLog, clock: Clock) -> None:
        self._log = log
        self._clock = clock
        self._awaited_index = 0
        self._commit_time = self._check_time = clock.now
        self._slow_time = 0.0

    def poll_slowness(self) -> bool:
        now = self._clock.now
        if self._log.durable_index >= self._awaited_index:
            self._awaited_index, self._commit_time = self._log.commit_index, now
        elapsed_time, self._check_time = now - self._check_time, now
        is_slow = now > self._commit_time + SLOW_WRITE_DELAY
        self._slow_time = max(0.0, self._slow_time + (elapsed_time if is_slow else -elapsed_time))
        return self._slow_time > SLOW_DISK_TIMEOUT


class Leader:
    def __init__(
        self,
        replica_id: int,
        term_id: TermId,
        log: ReplicatedLog,
        network: Network,
        outboxes: dict[int, Outbox],
        clock: Clock,
    ) -> None:
        self.term, self._term_nonce = term_id
        self._replica_id = replica_id
        self._outboxes = outboxes
        self._log = log
        self._network = network
        self._clock = clock
        self._heartbeat_timer = PeriodicTimer(clock, Clock.HEARTBEAT_INTERVAL)
        self._change_gate = ChangeGate(log, clock)
        self._blobs: dict[bytes, ProposedBlob] = {}
        self._unassigned_blobs: deque[bytes] = deque()
        """The relayed blobs that no follower has been sent yet."""
        self._streaming_deadline = 0.0
        self.followers: dict[int, Progress] = {}
        self.update_followers()
        self.transfer: Transfer | None = None
        """The leadership transfer in progress. Once set, proposals are ignored, so that the successor's log
        can catch up."""
        self._disk_monitor = DiskLagMonitor(log, clock)
        self._reads: deque[tuple[int, int]] = deque()
        """Pairs of read id and the commit index at its request."""
        self.first_index = self.append_entry(b"")

    def update_followers(self) -> None:
        """Call this when the outboxes have changed. Learners and leaving replicas are followers too."""
        self.followers = {
            peer: self.followers.get(peer)
            or Progress(peer, self.term, self._log, outbox, self._blobs, self._clock.now)
            for peer, outbox in self._outboxes.items()
        }

    def append_entry(
        self,
        payload: bytes,
        added_blobs: Sequence[tuple[bytes, Buffer | None]] = (),
        released_blobs: Sequence[bytes] = (),
    ) -> int:
        index = self._log.last_index + 1
        for digest, content in added_blobs:
            if content is not None:
                self.add_blob(digest, content, index)
            elif not self._log.blobs.is_needed(digest) and digest not in self._blobs:
                raise GpslError(f"entry {index} adds blob {digest.hex()}, which has no content or reference")
        digests = tuple(digest for digest, _ in added_blobs)
        entry = Entry(self.term, index, payload, digests, tuple(released_blobs), term_nonce=self._term_nonce)
        self._log.append_entry(entry)
        return index

    def add_blob(self, digest: bytes, content: Buffer, entry_index: int | None) -> None:
        """Write a blob, and start to send it if it is relayed or has no entry yet."""
        is_new = digest not in self._blobs and not self._log.blobs.is_needed(digest)
        self._log.blobs.write_blob(digest, [content], entry_index, is_verified=True)
        if not is_new:
            return
        is_large = len(content) in self._log.limits.relayed_sizes
        receivers = self._get_receivers() if is_large or entry_index is None else {}
        recipient_ids = {peer_id for peer_id, progress in receivers.items() if progress.is_current()}
        self._blobs[digest] = ProposedBlob(content, recipient_ids, is_large and len(recipient_ids) > 1)
        if self._blobs[digest].is_relayed:
            self._unassigned_blobs.append(digest)
        else:
            for peer_id in recipient_ids:
                self._outboxes[peer_id].push_blob(digest, entry_index, [content])

    def append_replicas(self, replicas: ReplicaSet) -> None:
        if self._can_change_replicas() and replicas.version == self._log.replicas.version + 1:
            index = self._log.last_index + 1
            self._log.append_entry(Entry(self.term, index, b"", (), (), replicas, self._term_nonce))

    def advance_change(self, released_version: int | None) -> None:
        """Call this on every tick, with the last `ReportHealth.released_version`."""
        replicas = self._log.replicas
        if replicas.phase == "stable" or not self._can_change_replicas():
            return
        match_indices = {peer: self.followers[peer].match_index for peer in self._list_ready_followers()}
        match_indices[self._replica_id] = self._log.durable_index
        if not replicas.is_voter(self._replica_id):
            self.begin_transfer(self._choose_successor(), "a change of the replicas removes it")
        elif replicas.phase == "leaving" and released_version not in (None, replicas.version):
            return
        elif replicas.phase in ("joint", "leaving") or self._change_gate.poll_readiness(match_indices):
            self.append_replicas(replicas.advance_change())

    def handle_restart(self, peer_id: int, nonce: int) -> None:
        """Forget what earlier processes of a recovering peer acknowledged, and append its rejoin entry."""
        progress = self.followers[peer_id]
        if progress.rejoin is None or progress.rejoin[0] != nonce:
            progress.match_index = progress.counted_index = 0
            progress.is_recovering, progress.has_relayed = True, False
            progress.restart_stream(self._log.last_index)
            progress.rejoin = nonce, self.append_entry(b"")

    def handle_reply(self, peer_id: int, reply: AppendReply) -> None:
        progress = self.followers[peer_id]
        if not self._log.has_position(reply.commit_position):
            return
        progress.contact_time = self._clock.now
        if reply.recovery_nonce is None:
            progress.voter_contact_time = self._clock.now
            progress.read_id = max(progress.read_id, reply.read_id)
        else:
            self.handle_restart(peer_id, reply.recovery_nonce)
        progress.handle_reply(reply)

    def handle_rejection(self, peer_id: int, rejection: AppendRejection) -> None:
        progress = self.followers[peer_id]
        if rejection.stream_id == progress.stream_id:
            progress.restart_stream(min(rejection.retry_index, self._log.last_index), rejection.lacking_blobs)

    def find_reason_to_resign(self, application_problem: str) -> str | None:
        """Call this on every tick."""
        min_time = self._clock.now - self._get_silence_timeout()
        peer_ids = [
            peer for peer, progress in self.followers.items() if progress.voter_contact_time >= min_time
        ]
        if not self._log.replicas.is_quorum([self._replica_id, *peer_ids]):
            return "no majority has replied within the check-quorum timeout"
        is_slow = self._disk_monitor.poll_slowness()
        problem = "its disk is much slower than the followers' disks" if is_slow else application_problem
        if problem and (successor_id := self._choose_successor()) is not None:
            self.begin_transfer(successor_id, problem)
        if self.transfer is None:
            return None
        successor_id, reason, deadline = self.transfer
        successor = None if successor_id is None else self.followers.get(successor_id)
        is_current = successor is None or successor.match_index == self._log.last_index
        if application_problem and self._list_ready_followers() == [successor_id]:
            deadline += ONLY_SUCCESSOR_TIMEOUT
        return reason if is_current or self._clock.now > deadline else None

    def begin_transfer(self, successor_id: int | None, reason: str) -> None:
        self.transfer = self.transfer or Transfer(successor_id, reason, self._clock.now + TRANSFER_TIMEOUT)

    def begin_read(self, read_id: int) -> None:
        self._reads.append((read_id, max(self._log.commit_index, self.first_index)))
        self._broadcast_heartbeat()

    def take_confirmed_read(self, delivered_index: int) -> int | None:
        """Return the latest read that a majority has confirmed and whose entries are delivered."""
        read_id = None
        while self._reads and self._reads[0][1] <= delivered_index:
            echo_ids = [
                peer for peer, progress in self.followers.items() if progress.read_id >= self._reads[0][0]
            ]
            if not self._log.replicas.is_quorum([self._replica_id, *echo_ids]):
                break
            read_id, _ = self._reads.popleft()
        return read_id

    def watch_transfers(self) -> None:
        """Call this on every tick. A follower that is silent or cannot write keeps no blob in memory."""
        log, receivers = self._log, self._get_receivers(self._get_silence_timeout())
        min_index = min((progress.pushed_index for progress in receivers.values()), default=log.last_index)
        for digest in list(self._blobs):
            if log.blobs.first_indices.get(digest, 0) <= min_index and not log.blobs.is_early(digest):
                del self._blobs[digest]
        for peer_id, progress in self.followers.items():
            if progress.poll_streaming() and not progress.is_recovering:
                self._streaming_deadline = self._clock.now + STREAMING_TIMEOUT
            if progress.outbox.unsent_bytes and peer_id not in receivers:
                progress.restart_stream(log.last_index)

    def send_heartbeats(self) -> None:
        if self._heartbeat_timer.poll_expiry():
            self._broadcast_heartbeat()
            for progress in self.followers.values():
                progress.send_probe()

    def replicate_entries(self) -> None:
        log = self._log
        if log.commit_index < log.last_index:
            self._commit_index(log.replicas.find_quorum_value(self._get_counted_index))
        if self._unassigned_blobs:
            self._assign_blobs()
        for peer_id, progress in self.followers.items():
            if progress.is_far_behind() and self._has_other_holders(peer_id, log.stable_index):
                progress.send_summary()
            if progress.is_recovering and self._is_streaming():  # The link is left to those that count.
                progress.pushed_index = max(progress.pushed_index, log.commit_index)
                progress.send_entries(log.commit_index, ())
            else:
                progress.send_entries(log.last_index, self._unassigned_blobs)

    def _is_streaming(self) -> bool:
        return self._clock.now < self._streaming_deadline

    def _get_silence_timeout(self) -> float:
        return STREAMING_TIMEOUT if self._is_streaming() else CHECK_QUORUM_TIMEOUT

    def _assign_blobs(self) -> None:
        """Send each relayed blob to the next idle follower, so that a slow one relays few."""
        receivers = self._get_receivers(self._get_silence_timeout())
        while self._unassigned_blobs:
            blob = self._blobs.get(digest := self._unassigned_blobs[0])
            if blob and (peer_ids := sorted(blob.recipient_ids & receivers.keys())):
                peer_id = min(peer_ids, key=lambda peer_id: self._outboxes[peer_id].unsent_bytes)
                if receivers[peer_id].has_backlog():
                    return
                peer_ids.remove(peer_id)
                entry_index = self._log.blobs.first_indices.get(digest)
                self._outboxes[peer_id].push_blob(digest, entry_index, [blob.content], tuple(peer_ids))
            self._unassigned_blobs.popleft()

    def _has_other_holders(self, peer_id: int, index: int) -> bool:
        """Return whether a quorum without `peer_id` has the complete log through `index`."""
        log = self._log
        match_indices = {peer: self.followers[peer].match_index for peer in self._list_responsive_followers()}
        match_indices |= {peer_id: 0, self._replica_id: log.stable_index if log.is_complete else 0}
        holder_ids = [holder_id for holder_id, match_index in match_indices.items() if match_index >= index]
        is_settled = log.is_replica_set_settled and log.stable_index >= self.first_index
        return is_settled and log.replicas.is_quorum(holder_ids)

    def _get_counted_index(self, replica_id: int) -> int:
        if replica_id != self._replica_id:
            return self.followers[replica_id].counted_index
        return self._log.durable_index if self._log.is_complete or self._log.is_replica_set_settled else 0

    def _can_change_replicas(self) -> bool:
        return self.transfer is None and self._log.commit_index >= max(
            self.first_index, self._log.replicas_index
        )

    def _broadcast_heartbeat(self) -> None:
        commit_index, read_id = self._log.commit_index, self._reads[-1][0] if self._reads else 0
        priorities = [self.followers[peer].election_priority for peer in self._list_successors()]
        for peer_id, progress in self.followers.items():
            rejoin = None
            if progress.rejoin and progress.rejoin[1] <= commit_index:
                rejoin = progress.rejoin[0], self._log.get_position(progress.rejoin[1])
            defers_campaign = any(priority > progress.election_priority for priority in priorities)
            heartbeat = Heartbeat(self.term, commit_index, rejoin, read_id, defers_campaign)
            if rejoin and not progress.match_index:
                heartbeat.has_other_holders = self._has_other_holders(peer_id, rejoin[1][1])
            self._network.send_control(peer_id, heartbeat)

    def _get_receivers(self, timeout: float = CHECK_QUORUM_TIMEOUT) -> dict[int, Progress]:
        """Return the followers, recovering or not, that reply and can write."""
        min_time = self._clock.now - timeout
        return {i: p for i, p in self.followers.items() if p.contact_time >= min_time and p.is_disk_writable}

    def _list_responsive_followers(self) -> list[int]:
        min_time = self._clock.now - CHECK_QUORUM_TIMEOUT
        return [peer for peer, progress in self.followers.items() if progress.voter_contact_time >= min_time]

    def _list_ready_followers(self) -> list[int]:
        return [peer for peer in self._list_responsive_followers() if self.followers[peer].is_ready]

    def _list_successors(self) -> list[int]:
        return list(filter(self._log.replicas.is_voter, self._list_ready_followers()))

    def _choose_successor(self) -> int | None:
        def get_rank(peer_id: int) -> tuple[int, int]:
            progress = self.followers[peer_id]
            return min(progress.match_index, self._log.commit_index), progress.election_priority

        return max(self._list_successors(), key=get_rank, default=None)

    def _commit_index(self, quorum_index: int) -> None:
        # Only an entry of this term commits by counting replicas (Figure 8 of the Raft paper).
        if quorum_index >= self.first_index:
            self._log.commit_through(quorum_index)
