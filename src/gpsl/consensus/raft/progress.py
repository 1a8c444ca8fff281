"""A leader's replication to one follower. See journal/decisions/blob-streaming.md.

- An entry follows its blobs, and nothing waits for an acknowledgement: the follower's TCP window limits the
  large blobs, and `Limits.in_flight_bytes` the rest.
- A blob is pushed once, with the entry that first needs it. After a restart of the stream, or under a new
  leader, the follower names the blobs that it lacks.
- The next entries are chosen only when the earlier blobs have left. So a slow follower skips the states that
  were released meanwhile, and goes from one complete state to the newest committed one.
- The followers that would complete a quorum first get the link to themselves, except for a small share.
  They get the entry together: a successor would have to complete an entry that only it has, before its own.

Times are in election timeouts.
"""

import math
from collections import deque
from collections.abc import Callable, Mapping, Sequence

from gpsl.consensus.blobs.transfer import Outbox
from gpsl.consensus.interface import Entry
from gpsl.consensus.log import ReplicatedLog
from gpsl.consensus.messages import Append, AppendReply
from gpsl.storage.files import Buffer

ENTRY_OVERHEAD_BYTES = 256
THROTTLED_SHARE = 1 / 32
"""Of the bytes that the slowest follower of the quorum is sent. It keeps the others from starving."""
RATE_HALF_LIFE = 1.0
MIN_MEASURED_TIME = 0.2
"""No follower is throttled before each has been sent blobs for this long."""
PRIORITY_FACTOR = 2
"""A follower with the highest election priority is in the quorum unless it is this much slower."""


class Progress:
    """A stream probes for a matching position, then sends without waiting."""

    def __init__(
        self, term: int, log: ReplicatedLog, outbox: Outbox, contents: Mapping[bytes, Buffer], now: float
    ) -> None:
        self._term = term
        self._log = log
        self.outbox = outbox
        self._contents = contents
        self._max_backlog_bytes = 2 * log.limits.batch_bytes
        self.stream_id = 0
        self.match_index = 0
        """The follower has recovered, and has the entries through this one and all referenced blobs."""
        self.counted_index = 0
        """Like `match_index`, but it may lack entries and blobs that another quorum holds."""
        self.pushed_index = log.last_index
        """The blobs of the entries through this one are sent only on request."""
        self._early_blobs: set[bytes] = set()
        self.contact_time = now
        self.voter_contact_time = now
        self.rejoin: tuple[int, int] | None = None
        self.is_ready = False
        self.election_priority = 0
        self.read_id = 0
        self.is_disk_writable = True
        self.busy_time = self._busy_bytes = 0.0
        """Decaying sums over the time in which blobs waited unthrottled."""
        self._measured_bytes = outbox.sent_bytes
        self.previous_limit = math.inf
        """The outbox's `max_sent_bytes` before the last `measure_rate`."""
        self.recent_bytes = 0
        """Sent between the last two calls of `measure_rate`."""
        self.restart_stream(log.last_index)

    def restart_stream(self, previous_index: int, lacking_blobs: Sequence[bytes] = ()) -> None:
        self.stream_id += 1
        self._sent_index = previous_index
        self._is_probing = not lacking_blobs
        self.pushed_index = max(self.pushed_index, self._log.commit_index)
        self._early_blobs.clear()
        self._in_flight: deque[tuple[int, int]] = deque()
        self._in_flight_bytes = 0
        self.outbox.clear_items()
        self._queue_append([])
        for digest in lacking_blobs:  # The read verifies it, since the follower may have refused its content.
            self.outbox.push_blob(digest, self._log.blobs.first_indices.get(digest, previous_index + 1))

    def handle_reply(self, reply: AppendReply) -> None:
        self.is_disk_writable = reply.is_disk_writable
        self.is_ready = reply.is_application_ready and reply.is_disk_writable and reply.recovery_nonce is None
        self.election_priority = reply.election_priority
        if reply.stream_id != self.stream_id:
            return
        self._is_probing = False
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

    def push_early_blob(self, digest: bytes) -> None:
        """A follower that is behind gets the blob with its entry instead."""
        if not self._is_probing and self.is_disk_writable and self._sent_index == self._log.last_index:
            self._early_blobs.add(digest)
            self.outbox.push_blob(digest, None, self._contents[digest])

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

    def send_entries(self) -> None:
        log = self._log
        if self._is_probing or not self.is_disk_writable:
            return
        while self._sent_index < log.last_index and self._in_flight_bytes < log.limits.in_flight_bytes:
            if self._in_flight and self.outbox.unsent_bytes >= self._max_backlog_bytes:
                return
            if (entries := log.poll_batch(self._sent_index + 1, log.last_index)) is None:
                return
            entries, byte_count = self._push_blobs(entries)
            self._queue_append(entries)
            self._in_flight.append((self._sent_index, byte_count))
            self._in_flight_bytes += byte_count

    def measure_rate(self, elapsed_time: float) -> None:
        """Call this on every tick. It ends the throttling."""
        outbox = self.outbox
        self.recent_bytes, self._measured_bytes = outbox.sent_bytes - self._measured_bytes, outbox.sent_bytes
        if outbox.unsent_bytes and outbox.sent_bytes < outbox.max_sent_bytes:
            decay = 0.5 ** (elapsed_time / RATE_HALF_LIFE)
            self.busy_time = decay * self.busy_time + elapsed_time
            self._busy_bytes = decay * self._busy_bytes + self.recent_bytes
        self.previous_limit, outbox.max_sent_bytes = outbox.max_sent_bytes, math.inf
        self._early_blobs.intersection_update(self._contents)

    def estimate_duration(self) -> float:
        """Return the time until the follower has been sent every blob that it needs."""
        first_indices = self._log.blobs.first_indices
        byte_count = self.outbox.unsent_bytes + sum(
            len(content)
            for digest, content in self._contents.items()
            if first_indices.get(digest, math.inf) > self.pushed_index and digest not in self._early_blobs
        )
        return byte_count * max(self.busy_time, MIN_MEASURED_TIME) / max(self._busy_bytes, 1)

    def _push_blobs(self, entries: list[Entry]) -> tuple[list[Entry], int]:
        """Queue the new blobs of a prefix of `entries`. Return that prefix, and its size without large blobs.

        The prefix has all committed entries, since the last of them may release what the first ones add.
        """
        log, outbox, byte_count = self._log, self.outbox, 0
        max_unsent_bytes = outbox.unsent_bytes + self._max_backlog_bytes
        for position, entry in enumerate(entries):
            if entry.index > log.commit_index and outbox.unsent_bytes >= max_unsent_bytes:
                return entries[:position], byte_count
            byte_count += len(entry.payload) + ENTRY_OVERHEAD_BYTES
            if entry.index <= self.pushed_index:
                continue
            self.pushed_index = entry.index
            for digest in dict.fromkeys(entry.added_blobs):
                if digest in self._early_blobs:
                    self._early_blobs.remove(digest)
                elif log.blobs.first_indices.get(digest) == entry.index:
                    outbox.push_blob(digest, entry.index, self._contents.get(digest))
                    if (size := log.blobs.get_size(digest)) < log.limits.stage_bytes:
                        byte_count += size
        return entries, byte_count

    def _queue_append(self, entries: list[Entry]) -> Append:
        position = self._log.get_position(self._sent_index)
        append = Append(self._term, self.stream_id, position, entries, self._log.commit_index)
        self.outbox.items.append(append)
        self._sent_index += len(entries)
        return append


def throttle_slower_followers(
    voters: dict[int, Progress], is_quorum: Callable[[list[int]], bool], min_bytes: int
) -> None:
    """Call this after each `measure_rate`. The followers share the leader's link, processor or both."""
    busy_times = [p.busy_time for p in voters.values() if p.outbox.unsent_bytes > min_bytes]
    if min(busy_times, default=0) < MIN_MEASURED_TIME:
        return
    max_priority = max(progress.election_priority for progress in voters.values())

    def get_rank(peer_id: int) -> float:
        is_preferred = voters[peer_id].election_priority == max_priority
        return voters[peer_id].estimate_duration() / (PRIORITY_FACTOR if is_preferred else 1)

    peer_ids = sorted(voters, key=get_rank)
    count = next((count for count in range(len(peer_ids)) if is_quorum(peer_ids[:count])), 0)
    if count and (last := voters[peer_ids[count - 1]]).outbox.unsent_bytes > min_bytes:
        for outbox in (voters[peer_id].outbox for peer_id in peer_ids[: count - 1]):
            outbox.max_sent_bytes = outbox.sent_bytes + outbox.unsent_bytes
        for progress in map(voters.__getitem__, peer_ids[count:]):
            limit = min(progress.previous_limit, progress.outbox.sent_bytes)
            progress.outbox.max_sent_bytes = limit + THROTTLED_SHARE * last.recent_bytes
