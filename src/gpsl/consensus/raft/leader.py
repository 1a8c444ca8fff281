"""The leader of one term: pipelined replication, the commit rule, check-quorum, rejoin entries,
ReadIndex, leadership transfer and the steps of a replica change. Times are in election timeouts."""

from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

from gpsl.consensus.blobs.transfer import Outbox
from gpsl.consensus.environment import Clock, Network, PeriodicTimer
from gpsl.consensus.interface import Entry, TermId
from gpsl.consensus.log import ReplicatedLog
from gpsl.consensus.messages import Append, AppendRejection, AppendReply, BlobChunk, Heartbeat
from gpsl.consensus.raft.replica_change import ChangeGate
from gpsl.consensus.replica_set import ReplicaSet
from gpsl.storage.files import Buffer

CHECK_QUORUM_TIMEOUT = 1.5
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


class Progress:
    """Replication to one follower. A stream probes for a matching position, then sends without waiting."""

    def __init__(self, term: int, log: ReplicatedLog, outbox: Outbox, now: float) -> None:
        self._term = term
        self._log = log
        self._outbox = outbox
        self.stream_id = 0
        self.match_index = 0
        self.contact_time = now
        self.voter_contact_time = now
        self.rejoin: tuple[int, int] | None = None
        self.is_catching_up = False
        self.is_ready = False
        self.read_id = 0
        self.is_disk_writable = True
        self.restart_stream(log.last_index)

    def restart_stream(self, previous_index: int) -> None:
        self.stream_id += 1
        self._sent_index = previous_index
        self._is_probing = True
        # The follower requests those blobs of committed entries that still have a reference.
        self._skip_blobs_index = self._log.commit_index
        self._in_flight: deque[tuple[int, int]] = deque()
        self._in_flight_bytes = 0
        self._prefix_id = self._pushed_digest = b""
        self._outbox.items.clear()
        self._queue_append([])

    def get_blob_index(self) -> int:
        """Return the index after which the blobs of every entry may still have to be sent."""
        return max(self._skip_blobs_index, self._in_flight[0][0] - 1 if self._in_flight else self._sent_index)

    def handle_reply(self, reply: AppendReply) -> None:
        self.is_disk_writable = reply.is_disk_writable
        self.is_ready = reply.is_application_ready and reply.is_disk_writable and reply.recovery_nonce is None
        if reply.stream_id != self.stream_id:
            return
        self._is_probing = False
        self.is_catching_up = reply.recovery_nonce is not None or not reply.has_all_blobs
        if not self.is_catching_up:
            self.match_index = max(self.match_index, reply.durable_index)
        while self._in_flight and self._in_flight[0][0] <= reply.durable_index:
            self._in_flight_bytes -= self._in_flight.popleft()[1]

    def send_probe(self) -> None:
        """Send an empty Append, which the follower rejects if it did not get the earlier ones."""
        is_behind = self._is_probing or self.match_index < self._sent_index
        if is_behind and self.is_disk_writable and not self._outbox.items:
            self._queue_append([])

    def send_prefixed_chunk(self, chunk: BlobChunk) -> None:
        """A follower that is behind when a prefix begins gets the whole blob with its entry instead."""
        if chunk.offset == 0:
            is_behind = self._is_probing or self._sent_index < self._log.last_index or self._outbox.items
            self._prefix_id = b"" if is_behind or not self.is_disk_writable else chunk.prefix_id
        if chunk.prefix_id == self._prefix_id:
            self._outbox.push_chunk(chunk)
            self._pushed_digest = chunk.digest

    def send_entries(self) -> None:
        log = self._log
        if self._is_probing or not self.is_disk_writable:
            return
        while self._sent_index < log.last_index and self._in_flight_bytes < log.limits.in_flight_bytes:
            if (entries := log.poll_batch(self._sent_index + 1, log.last_index)) is None:
                return
            pushed_entries = (entry for entry in entries if entry.index > self._skip_blobs_index)
            if any(blob not in log.blobs for entry in pushed_entries for blob in entry.added_blobs):
                self._skip_blobs_index = log.commit_index
            entries, byte_count = self._outbox.push_blobs(
                entries, self._skip_blobs_index, self._pushed_digest
            )
            self._pushed_digest = b""
            self._queue_append(entries)
            self._in_flight.append((self._sent_index, byte_count))
            self._in_flight_bytes += byte_count

    def _queue_append(self, entries: list[Entry]) -> None:
        position = self._log.get_position(self._sent_index)
        self._outbox.items.append(
            Append(self._term, self.stream_id, position, entries, self._log.commit_index)
        )
        self._sent_index += len(entries)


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
            peer: self.followers.get(peer) or Progress(self.term, self._log, outbox, self._clock.now)
            for peer, outbox in self._outboxes.items()
        }

    def append_entry(
        self,
        payload: bytes,
        added_blobs: Sequence[tuple[bytes, Buffer]] = (),
        released_blobs: Sequence[bytes] = (),
    ) -> int:
        index = self._log.last_index + 1
        for digest, content in added_blobs:
            self._log.blobs.write_blob(digest, [content], index)
        digests = tuple(digest for digest, _ in added_blobs)
        entry = Entry(self.term, index, payload, digests, tuple(released_blobs), term_nonce=self._term_nonce)
        self._log.append_entry(entry)
        return index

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
            progress.match_index = 0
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
            progress.restart_stream(min(rejection.retry_index, self._log.last_index))

    def find_reason_to_resign(self, application_problem: str) -> str | None:
        """Call this on every tick."""
        if not self._log.replicas.is_quorum([self._replica_id, *self._list_responsive_followers()]):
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

    def get_retention_index(self) -> int:
        """Return the index after which followers that are catching up, and can write, need released blobs."""
        indices = [
            progress.get_blob_index()
            for progress in self.followers.values()
            if progress.is_catching_up
            and progress.is_disk_writable
            and progress.contact_time >= self._clock.now - CHECK_QUORUM_TIMEOUT
        ]
        return min(indices, default=self._log.last_index)

    def send_heartbeats(self) -> None:
        if self._heartbeat_timer.poll_expiry():
            self._broadcast_heartbeat()
            for progress in self.followers.values():
                progress.send_probe()

    def replicate_entries(self) -> None:
        log = self._log
        if log.commit_index < log.last_index:
            self._commit_index(log.replicas.find_quorum_value(self._get_match_index))
        for progress in self.followers.values():
            progress.send_entries()

    def _get_match_index(self, replica_id: int) -> int:
        return (
            self._log.durable_index
            if replica_id == self._replica_id
            else self.followers[replica_id].match_index
        )

    def _can_change_replicas(self) -> bool:
        return self.transfer is None and self._log.commit_index >= max(
            self.first_index, self._log.replicas_index
        )

    def _broadcast_heartbeat(self) -> None:
        commit_index, read_id = self._log.commit_index, self._reads[-1][0] if self._reads else 0
        for peer_id, progress in self.followers.items():
            rejoin = None
            if progress.rejoin and progress.rejoin[1] <= commit_index:
                rejoin = progress.rejoin[0], self._log.get_position(progress.rejoin[1])
            self._network.send_control(peer_id, Heartbeat(self.term, commit_index, rejoin, read_id))

    def _list_responsive_followers(self) -> list[int]:
        min_time = self._clock.now - CHECK_QUORUM_TIMEOUT
        return [peer for peer, progress in self.followers.items() if progress.voter_contact_time >= min_time]

    def _list_ready_followers(self) -> list[int]:
        return [peer for peer in self._list_responsive_followers() if self.followers[peer].is_ready]

    def _choose_successor(self) -> int | None:
        ready_ids = filter(self._log.replicas.is_voter, self._list_ready_followers())
        return max(ready_ids, key=lambda peer: self.followers[peer].match_index, default=None)

    def _commit_index(self, quorum_index: int) -> None:
        # Only an entry of this term commits by counting replicas (Figure 8 of the Raft paper).
        if quorum_index >= self.first_index:
            self._log.commit_through(quorum_index)
