"""Spreads a state over the links of all replicas. See journal/decisions/blob-streaming.md.

The leader sends each large blob to one follower, whichever is idle, and that one relays it to the others. So
every replica sends and receives a state at most once, and all followers have it at about the same time.

A relay is only an optimization. A follower holds an `Append` back while its blobs keep arriving, which is to
Raft a delay in the network. Then it names the blobs that it still lacks, and the leader sends those itself.
"""

from collections import deque
from collections.abc import Iterator

from gpsl.consensus.environment import Clock
from gpsl.consensus.log import ReplicatedLog
from gpsl.consensus.messages import Append

RELAY_TIMEOUT = 1.0
"""Election timeouts without a further blob, in addition to twice the time that one takes from the leader."""


class HeldAppends:
    """A follower's `Append` messages in order. The first one awaits relayed blobs."""

    def __init__(self, log: ReplicatedLog, clock: Clock) -> None:
        self._log = log
        self._clock = clock
        self.items: deque[tuple[int, Append, float]] = deque()
        """With the sender, and the time of arrival."""
        self._awaited_count = 0
        self._blob_time = 0.0
        """When the last awaited blob arrived, or this replica last refused to read one."""

    def take_ready_items(self, term: int, blob_duration: float) -> Iterator[tuple[int, Append]]:
        while self.items:
            peer_id, append, arrival_time = self.items[0]
            awaited_count = sum(digest not in self._log.blobs for digest in append.relayed_blobs)
            if awaited_count < self._awaited_count or self._log.blobs.is_backlogged:
                self._blob_time = self._clock.now
            deadline = max(arrival_time, self._blob_time) + RELAY_TIMEOUT + 2 * blob_duration
            if awaited_count and self._clock.now < deadline and append.term >= term:
                self._awaited_count = awaited_count
                return
            self._awaited_count = 0
            self.items.popleft()
            yield peer_id, append
