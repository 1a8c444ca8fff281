"""Fetches the committed entries that a follower has skipped, while it already votes and acknowledges.

A follower that is far behind would hold up a failover until it had the whole log and every blob. So the
leader sends it the summary of a committed prefix in place of those entries, as Raft's InstallSnapshot does,
and lets a recovery end before the blobs have arrived. The rules:

- The leader does either only if a quorum without the follower holds every entry of the prefix, and every
  referenced blob. So each is as durable as its commit has made it, whichever minority loses its disks later.
- The follower counts only once the summary is durable. The skipped range is part of its checkpoint.
- Until its log is complete, it is no holder in the first rule, and does not count toward a change of the
  replicas. Its application cannot replay beyond the range's start.

See journal/decisions/log-backfill.md.
"""

import logging
from collections.abc import Collection

from gpsl.consensus.environment import Clock, Network
from gpsl.consensus.interface import Entry
from gpsl.consensus.log import ReplicatedLog, get_entry_position
from gpsl.consensus.messages import LogReply, LogRequest

logger = logging.getLogger(__name__)

BACKFILL_PROBLEM = "it votes, but still fetches the old part of the log; do not replace or back up a disk yet"
REQUEST_TIMEOUT = 2.0
MAX_BUFFERED_BATCHES = 4


class Backfill:
    def __init__(self, log: ReplicatedLog, peer_ids: Collection[int], network: Network, clock: Clock) -> None:
        """`peer_ids` is a view of all known replicas."""
        self._log = log
        self._peer_ids = peer_ids
        self._network = network
        self._clock = clock
        self._entries: list[Entry] = []
        """Received and consecutive. They stay here until the log has written them."""
        self._is_write_pending = False
        self._deadline = 0.0
        self._write_time = 0.0
        self._timeout_count = 0

    def process_changes(self, term: int, leader_id: int | None) -> None:
        """Call this while the log has a skipped range."""
        log, now = self._log, self._clock.now
        if self._entries and not self._is_write_pending and now >= self._write_time:
            self._is_write_pending = True
            log.write_skipped_entries(self._entries[:], self._finish_write)
        byte_count = sum(len(entry.payload) for entry in self._entries) if now >= self._deadline else 0
        batch_count = max(len(self._entries) / log.limits.batch_entries, byte_count / log.limits.batch_bytes)
        next_index = self._get_next_index()
        if now >= self._deadline and batch_count < MAX_BUFFERED_BATCHES and next_index in log.skipped_range:
            self._timeout_count += bool(self._deadline)
            self._deadline = now + REQUEST_TIMEOUT
            # A follower is asked first, since its reads delay no commit.
            peer_ids = sorted(self._peer_ids, key=lambda peer_id: (peer_id == leader_id, peer_id))
            for peer_id in peer_ids[self._timeout_count % (len(peer_ids) or 1) :][:1]:
                self._network.send_control(peer_id, LogRequest(term, next_index - 1))

    def handle_reply(self, reply: LogReply) -> bool:
        """Return whether `reply` has the next skipped entries. Entries with equal positions are equal."""
        log = self._log
        entries = [entry for entry in reply.entries if entry.index in log.skipped_range]
        if not entries or entries[0].index != self._get_next_index():
            return False
        if not all(log.has_position(get_entry_position(entry)) for entry in entries):
            return False
        self._entries += entries
        self._deadline = 0.0
        return True

    def _get_next_index(self) -> int:
        return self._entries[-1].index + 1 if self._entries else self._log.skipped_range.start

    def _finish_write(self, has_succeeded: bool) -> None:
        self._is_write_pending = False
        self._write_time = 0.0 if has_succeeded else self._clock.now + REQUEST_TIMEOUT
        self._entries = [entry for entry in self._entries if entry.index in self._log.skipped_range]
        if not self._log.skipped_range:
            logger.info("the log is complete again")
