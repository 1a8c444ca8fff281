"""A leader's replication to one follower. See journal/decisions/blob-streaming.md.

- An entry follows its blobs, and nothing waits for an acknowledgement: the follower's TCP window limits the
  large blobs, and `Limits.in_flight_bytes` the rest.
- A blob is pushed once, with the entry that first needs it. After a restart of the stream, or under a new
  leader, the follower names the blobs that it lacks.
- The next entries are chosen only when the earlier blobs have left. So a slow follower skips the states that
  were released meanwhile, and goes from one complete state to the newest committed one.
- A follower that keeps up gets the large blobs through the other followers (see `blobs.relay`).
"""

from collections import deque
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from itertools import takewhile

from gpsl.consensus.blobs.transfer import Outbox
from gpsl.consensus.interface import Entry
from gpsl.consensus.log import ReplicatedLog
from gpsl.consensus.messages import Append, AppendReply
from gpsl.storage.files import Buffer

ENTRY_OVERHEAD_BYTES = 256


@dataclass
class ProposedBlob:
    """A blob of the application, which stays in memory while a follower may still be sent it."""

    content: Buffer
    recipient_ids: set[int]
    """The followers that get it apart from its entry: before that exists, or through a relay."""
    is_relayed: bool


class Progress:
    """A stream probes for a matching position, then sends without waiting."""

    def __init__(
        self,
        peer_id: int,
        term: int,
        log: ReplicatedLog,
        outbox: Outbox,
        blobs: Mapping[bytes, ProposedBlob],
        now: float,
    ) -> None:
        self._peer_id = peer_id
        self._term = term
        self._log = log
        self.outbox = outbox
        self._blobs = blobs
        self._max_backlog_bytes = 2 * log.limits.batch_bytes
        self.stream_id = 0
        self.match_index = 0
        """The follower has recovered, and has the entries through this one and all referenced blobs."""
        self.counted_index = 0
        """Like `match_index`, but it may lack entries and blobs that another quorum holds."""
        self.pushed_index = log.last_index
        """The blobs of the entries through this one are sent only on request."""
        self.contact_time = now
        self.voter_contact_time = now
        self.rejoin: tuple[int, int] | None = None
        self.is_ready = False
        self.election_priority = 0
        self.read_id = 0
        self.is_disk_writable = True
        self._is_log_complete = self.is_recovering = False
        self.has_relayed = False
        """Once it has been sent an entry with relayed blobs, missing blobs mean that it cannot keep up."""
        self._unsent_bytes = 0
        self.restart_stream(log.last_index)

    def restart_stream(self, previous_index: int, lacking_blobs: Sequence[bytes] = ()) -> None:
        self.stream_id += 1
        self._sent_index = previous_index
        self._is_probing = not lacking_blobs
        self.pushed_index = max(self.pushed_index, self._log.commit_index)
        self._in_flight: deque[tuple[int, int]] = deque()
        self._in_flight_bytes = 0
        self.outbox.clear_items()
        self._queue_append([])
        for digest in lacking_blobs:  # The read verifies it, since the follower may have refused its content.
            self.outbox.push_blob(digest, self._log.blobs.first_indices.get(digest, previous_index + 1))

    def handle_reply(self, reply: AppendReply) -> None:
        self.is_disk_writable = reply.is_disk_writable
        self.is_ready = reply.is_application_ready and reply.is_disk_writable and reply.recovery_nonce is None
        self.election_priority, self.is_recovering = reply.election_priority, reply.recovery_nonce is not None
        if reply.stream_id != self.stream_id:
            return
        self._is_probing, self._is_log_complete = False, reply.is_log_complete
        if reply.recovery_nonce is None:
            if reply.is_log_complete:
                self.match_index = max(self.match_index, reply.durable_index)
            # A quorum of each new set must hold everything before a quorum of the old one is unnecessary.
            if reply.is_log_complete or self._log.is_replica_set_settled:
                self.counted_index = max(self.counted_index, reply.durable_index)
        while self._in_flight and self._in_flight[0][0] <= reply.durable_index:
            self._in_flight_bytes -= self._in_flight.popleft()[1]

    def send_probe(self) -> None:
        """Send an empty Append, which the follower rejects if it did not get the earlier ones."""
        is_behind = self._is_probing or self.match_index < self._sent_index
        if is_behind and self.is_disk_writable and not self.outbox.items:
            self._queue_append([])

    def is_current(self) -> bool:
        """Return whether the follower counts, has been sent every committed entry, and keeps up."""
        is_behind = self._is_probing or self._sent_index < self._log.commit_index
        return not (is_behind or self.is_recovering) and (self._is_log_complete or not self.has_relayed)

    def poll_streaming(self) -> bool:
        """Return whether the follower has a backlog, which has changed since the last call."""
        previous_bytes, self._unsent_bytes = self._unsent_bytes, self.outbox.unsent_bytes
        return self.has_backlog() and self._unsent_bytes != previous_bytes

    def has_backlog(self) -> bool:
        return self.outbox.unsent_bytes >= self._max_backlog_bytes

    def is_far_behind(self) -> bool:
        """Entries without a term nonce are never skipped, since their positions do not identify them."""
        log = self._log
        if log.stable_index - self._sent_index < log.limits.min_skipped_entries or self._is_probing:
            return False
        return self.is_disk_writable and bool(log.get_position(self._sent_index + 1)[2])

    def send_summary(self) -> None:
        summary = self._log.build_summary()
        self._queue_append([]).summary = summary
        self._sent_index, self.pushed_index = summary.index, max(self.pushed_index, summary.index)

    def send_entries(self, last_index: int, unassigned_blobs: Collection[bytes]) -> None:
        """An entry waits while it has relayed blobs that no follower has been sent yet."""
        log = self._log
        if self._is_probing or not self.is_disk_writable:
            return
        while self._sent_index < last_index and self._in_flight_bytes < log.limits.in_flight_bytes:
            if self._in_flight and self.has_backlog():
                return
            if (entries := log.poll_batch(self._sent_index + 1, last_index)) is None:
                return
            if unassigned_blobs and not (entries := self._take_assigned_entries(entries, unassigned_blobs)):
                return
            byte_count = self._queue_batch(entries)
            self._in_flight.append((self._sent_index, byte_count))
            self._in_flight_bytes += byte_count

    def _is_recipient(self, digest: bytes) -> bool:
        return digest in self._blobs and self._peer_id in self._blobs[digest].recipient_ids

    def _take_assigned_entries(
        self, entries: list[Entry], unassigned_blobs: Collection[bytes]
    ) -> list[Entry]:
        awaited_blobs = set(filter(self._is_recipient, unassigned_blobs))
        return list(takewhile(lambda entry: awaited_blobs.isdisjoint(entry.added_blobs), entries))

    def _queue_batch(self, entries: list[Entry]) -> int:
        """Queue a prefix of `entries` behind its new blobs. Return its size without the large ones.

        The prefix has all committed entries, since the last of them may release what the first ones add.
        """
        log, outbox, byte_count = self._log, self.outbox, 0
        relayed_blobs: list[bytes] = []
        max_unsent_bytes = outbox.unsent_bytes + self._max_backlog_bytes
        for position, entry in enumerate(entries):
            if entry.index > log.commit_index and (relayed_blobs or outbox.unsent_bytes >= max_unsent_bytes):
                entries = entries[:position]
                break
            byte_count += len(entry.payload) + ENTRY_OVERHEAD_BYTES
            for digest in dict.fromkeys(entry.added_blobs) if entry.index > self.pushed_index else ():
                if log.blobs.first_indices.get(digest) != entry.index:
                    continue  # The follower has it from an earlier entry, or a committed one has released it.
                blob = self._blobs.get(digest)
                if not self._is_recipient(digest):
                    outbox.push_blob(digest, entry.index, [blob.content] if blob else None)
                    if (size := log.blobs.get_size(digest)) < log.limits.stage_bytes:
                        byte_count += size
                elif blob and blob.is_relayed:
                    relayed_blobs.append(digest)
        self._queue_append(entries).relayed_blobs = tuple(relayed_blobs)
        self.has_relayed |= bool(relayed_blobs)
        self.pushed_index = max(self.pushed_index, self._sent_index)
        return byte_count

    def _queue_append(self, entries: list[Entry]) -> Append:
        position = self._log.get_position(self._sent_index)
        append = Append(self._term, self.stream_id, position, entries, self._log.commit_index)
        self.outbox.items.append(append)
        self._sent_index += len(entries)
        return append
