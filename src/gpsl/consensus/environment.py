"""What the consensus core needs from its caller. No method blocks or calls back before it returns."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Protocol

from gpsl.consensus.interface import ConsensusOutput
from gpsl.consensus.messages import PeerMessage
from gpsl.consensus.replica_set import ReplicaSet


class Network(Protocol):
    def send_control(self, peer_id: int, message: PeerMessage) -> None: ...

    def send_data(self, peer_id: int, message: PeerMessage) -> None: ...

    def can_send_data(self, peer_id: int) -> bool: ...

    def set_replicas(self, committed: ReplicaSet, latest: ReplicaSet) -> None:
        """Connect to the replicas of both sets, and to any later one that connects to this replica."""


class Application(Protocol):
    def send_output(self, output: ConsensusOutput) -> None: ...

    def can_send_output(self) -> bool: ...


class Executor(Protocol):
    def submit(self, job: Callable[[], Any], on_done: Callable[[Any], None]) -> None:
        """Run `job` concurrently, then call `on_done` with its result or its exception."""


@dataclass(frozen=True)
class Limits:
    batch_entries: int = 512
    batch_bytes: int = 2**20
    chunk_bytes: int = 2**19
    in_flight_bytes: int = 32 * 2**20
    """Per follower: payloads and small blobs that are sent, but not yet durable. One batch may exceed it."""
    unwritten_bytes: int = 128 * 2**20
    """A replica stops reading blobs from the network while complete ones of this size await its disk."""
    relayed_sizes: range = range(4 * 2**20, 64 * 2**20)
    """The leader sends a blob of such a size to one follower, which relays it to the others once it has all
    of it. A smaller one is not worth the further hop."""
    cache_entries: int = 2048
    cache_bytes: int = 16 * 2**20
    early_blob_lifetime: int = 75
    """Garbage collections for which a blob of `ReplicateBlobs` is kept without an entry."""
    pack_bytes: int = 2**20
    """A larger blob is written to its own file, as is every blob while `pack_count` packs are in use."""
    pack_count: int = 256
    pack_lifetime: int = 8
    """Garbage collections after which a pack's blobs move to their own files, and the pack is deleted."""
    stage_bytes: int = 2**20
    """A blob of at least this size is hashed and written while it arrives, in batches of this size."""
    scrub_interval: float = 25.0
    """Election timeouts between the verifications of consecutive batches of old log records."""
    blob_verification_interval: float = 10.0
    """Election timeouts between the verifications of consecutive batches of blobs."""
    blob_verification_bytes: int = 64 * 2**20
    """Of a batch. Each multiple of this in one blob's size delays the next batch by one more interval."""
    max_unapplied_entries: int = 4096
    """An application that lags further behind the commit index is replaying the log, and is not ready."""
    min_skipped_entries: int = 8192
    """A follower that lacks this many committed entries skips them, and fetches them in the background."""


def count_sent_copies(state_bytes: float, follower_count: int) -> int:
    """Return how many times the leader sends a state, for estimates."""
    return min(follower_count, 1) if state_bytes >= Limits.relayed_sizes.start else follower_count


class Clock:
    """Logical time in election timeouts.

    One tick advances it by at most one heartbeat interval, so a process that was paused or starved of CPU
    reads its pending messages before any of its timeouts expires.
    """

    HEARTBEAT_INTERVAL = 0.1

    def __init__(self) -> None:
        self.now = 0.0

    def add_elapsed_time(self, elapsed_timeouts: float) -> None:
        self.now += min(elapsed_timeouts, self.HEARTBEAT_INTERVAL)


class PeriodicTimer:
    def __init__(self, clock: Clock, interval: float) -> None:
        self._clock = clock
        self._interval = interval
        self._deadline = clock.now

    def poll_expiry(self) -> bool:
        """Return whether the timer has expired, and restart it if so."""
        if self._clock.now < self._deadline:
            return False
        self._deadline = self._clock.now + self._interval
        return True
