"""The leader of one term: pipelined replication, the commit rule, check-quorum and rejoin entries."""

from collections import deque
from collections.abc import Sequence

from gpsl.consensus.environment import Clock, Network, PeriodicTimer
from gpsl.consensus.interface import Entry
from gpsl.consensus.log import ReplicatedLog
from gpsl.consensus.messages import Append, AppendRejection, AppendReply, Heartbeat
from gpsl.consensus.transfer import Outbox
from gpsl.storage.files import Buffer

CHECK_QUORUM_TIMEOUT = 1.5
DISK_STALL_TIMEOUT = 25.0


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
        self._is_disk_writable = True
        self.restart_stream(log.last_index)

    def restart_stream(self, previous_index: int) -> None:
        self.stream_id += 1
        self._sent_index = previous_index
        self._is_probing = True
        # The follower requests those blobs of committed entries that still have a reference.
        self._skip_blobs_index = self._log.commit_index
        self._in_flight: deque[tuple[int, int]] = deque()
        self._in_flight_bytes = 0
        self._outbox.items.clear()
        self._queue_append([])

    def get_blob_index(self) -> int:
        """Return the index after which the blobs of every entry may still have to be sent."""
        return max(self._skip_blobs_index, self._in_flight[0][0] - 1 if self._in_flight else self._sent_index)

    def handle_reply(self, reply: AppendReply) -> None:
        self._is_disk_writable = reply.is_disk_writable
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
        if is_behind and self._is_disk_writable and not self._outbox.items:
            self._queue_append([])

    def send_entries(self) -> None:
        log = self._log
        if self._is_probing or not self._is_disk_writable:
            return
        while self._sent_index < log.last_index and self._in_flight_bytes < log.limits.in_flight_bytes:
            if (entries := log.poll_batch(self._sent_index + 1, log.last_index)) is None:
                return
            pushed_entries = (entry for entry in entries if entry.index > self._skip_blobs_index)
            if any(blob not in log.blobs for entry in pushed_entries for blob in entry.added_blobs):
                self._skip_blobs_index = log.commit_index
            entries, byte_count = self._outbox.push_blobs(entries, self._skip_blobs_index)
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
        self, term: int, log: ReplicatedLog, network: Network, outboxes: dict[int, Outbox], clock: Clock
    ) -> None:
        self.term = term
        self._log = log
        self._network = network
        self._clock = clock
        self._heartbeat_timer = PeriodicTimer(clock, Clock.HEARTBEAT_INTERVAL)
        self._follower_quorum = (len(outboxes) + 1) // 2
        self.followers = {peer: Progress(term, log, outbox, clock.now) for peer, outbox in outboxes.items()}
        self._durable_index, self._disk_progress_time = log.durable_index, clock.now
        self.first_index = self.append_entry(b"")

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
        self._log.append_entry(Entry(self.term, index, payload, digests, tuple(released_blobs)))
        return index

    def handle_restart(self, peer_id: int, nonce: int) -> None:
        """Forget what earlier processes of a recovering peer acknowledged, and append its rejoin entry."""
        progress = self.followers[peer_id]
        if progress.rejoin is None or progress.rejoin[0] != nonce:
            progress.match_index = 0
            progress.restart_stream(self._log.last_index)
            progress.rejoin = nonce, self.append_entry(b"")

    def handle_reply(self, peer_id: int, reply: AppendReply) -> None:
        progress = self.followers[peer_id]
        progress.contact_time = self._clock.now
        if reply.recovery_nonce is None:
            progress.voter_contact_time = self._clock.now
        else:
            self.handle_restart(peer_id, reply.recovery_nonce)
        progress.handle_reply(reply)

    def handle_rejection(self, peer_id: int, rejection: AppendRejection) -> None:
        progress = self.followers[peer_id]
        if rejection.stream_id == progress.stream_id:
            progress.restart_stream(min(rejection.retry_index, self._log.last_index))

    def find_reason_to_resign(self) -> str | None:
        """Call this on every tick."""
        now, log = self._clock.now, self._log
        contact_times = [progress.voter_contact_time for progress in self.followers.values()]
        if sum(time >= now - CHECK_QUORUM_TIMEOUT for time in contact_times) < self._follower_quorum:
            return "no majority has replied within the check-quorum timeout"
        if log.durable_index != self._durable_index or log.durable_index >= log.commit_index:
            self._durable_index, self._disk_progress_time = log.durable_index, now
        elif now > self._disk_progress_time + DISK_STALL_TIMEOUT:
            return (
                f"the followers have committed entry {log.durable_index + 1}, but the local write is stalled"
            )
        return None

    def get_retention_index(self) -> int:
        """Return the index after which responsive followers that are catching up need released blobs."""
        indices = [
            progress.get_blob_index()
            for progress in self.followers.values()
            if progress.is_catching_up and progress.contact_time >= self._clock.now - CHECK_QUORUM_TIMEOUT
        ]
        return min(indices, default=self._log.last_index)

    def send_heartbeats(self) -> None:
        if self._heartbeat_timer.poll_expiry():
            commit_index = self._log.commit_index
            for peer_id, progress in self.followers.items():
                rejoin = progress.rejoin if progress.rejoin and progress.rejoin[1] <= commit_index else None
                self._network.send_control(peer_id, Heartbeat(self.term, commit_index, rejoin))
                progress.send_probe()

    def replicate_entries(self) -> None:
        log = self._log
        if log.commit_index < log.last_index:
            indices = sorted(
                [log.durable_index, *(progress.match_index for progress in self.followers.values())]
            )
            self._commit_index(indices[-1 - self._follower_quorum])
        for progress in self.followers.values():
            progress.send_entries()

    def _commit_index(self, quorum_index: int) -> None:
        # Only an entry of this term commits by counting replicas (Figure 8 of the Raft paper).
        if quorum_index >= self.first_index:
            self._log.commit_through(quorum_index)
