"""The data channel: entries and chunked blobs out, blobs in, and requests for missing blobs."""

from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import islice, starmap

from gpsl.consensus.environment import Clock, Network
from gpsl.consensus.log import ReplicatedLog
from gpsl.consensus.messages import Append, BlobChunk, BlobRequest, BlobUnavailable, LogReply
from gpsl.heap import MIN_MAPPED_BYTES
from gpsl.memory_files import allocate_buffer
from gpsl.storage.files import Buffer
from gpsl.storage.staged_blob import StagedBlob

MAX_BLOB_REQUESTS = 4
BLOB_REQUEST_TIMEOUT = 1.0
READ_AHEAD_COUNT = 3
"""Blobs are read from the disk and verified while this many items before them are still being sent."""


@dataclass
class _OutgoingBlob:
    digest: bytes
    entry_index: int | None
    unsent_bytes: int
    relay_ids: tuple[int, ...]
    is_read_started: bool = False
    chunks: Iterator[BlobChunk] | None = None


@dataclass
class _IncomingBlob:
    digest: bytes
    start_time: float
    chunks: list[Buffer] = field(default_factory=list)
    received_bytes: int = 0
    staged_bytes: int = 0
    staged: StagedBlob | None = None
    is_stalled: bool = False
    buffer: memoryview | None = None
    """Holds the chunks of a blob that is too large to free from the heap between two heartbeats."""


class Outbox:
    """One peer's data messages in order. They leave only as fast as the network accepts them."""

    def __init__(self, peer_id: int, network: Network, log: ReplicatedLog) -> None:
        self._peer_id = peer_id
        self._network = network
        self._log = log
        self.items: deque[_OutgoingBlob | Append | LogReply] = deque()
        self.unsent_bytes = 0
        """Of blobs."""
        self._is_stalled = False

    def clear_items(self) -> None:
        self.items.clear()
        self.unsent_bytes = 0

    def clear_stalled_items(self) -> None:
        """Clear the items if none has left since the last call, so that a dead peer holds no memory."""
        if self._is_stalled:
            self.clear_items()
        self._is_stalled = bool(self.items)

    def push_blob(
        self,
        digest: bytes,
        entry_index: int | None,
        buffers: Sequence[Buffer] | None = None,
        relay_ids: tuple[int, ...] = (),
    ) -> None:
        """Without `buffers`, the blob is read when its turn comes, and skipped if it is absent by then."""
        blob = _OutgoingBlob(digest, entry_index, self._log.blobs.get_size(digest), relay_ids)
        if buffers is not None:
            blob.is_read_started = True
            self._finish_read(blob, buffers)
        self.items.append(blob)
        self.unsent_bytes += blob.unsent_bytes

    def handle_blob_request(self, request: BlobRequest) -> None:
        if request.digest not in self._log.blobs:
            commit_position = self._log.get_position(self._log.commit_index)
            blobs = self._log.blobs  # The read of an unneeded blob is never repeated.
            is_unreadable = blobs.is_needed(request.digest) and bool(
                blobs.describe_read_error(request.digest)
            )
            reply = BlobUnavailable(request.digest, commit_position, is_unreadable)
            self._network.send_control(self._peer_id, reply)
        elif not any(
            isinstance(item, _OutgoingBlob) and item.digest == request.digest for item in self.items
        ):
            self.push_blob(request.digest, 0)

    def send_items(self) -> None:
        while self.items and self._network.can_send_data(self._peer_id):
            item, self._is_stalled = self.items[0], False
            if not isinstance(item, _OutgoingBlob):
                self._network.send_data(self._peer_id, item)
                self.items.popleft()
                continue
            self._start_reads()
            if item.chunks is None:
                return
            if (chunk := next(item.chunks, None)) is not None:
                self._network.send_data(self._peer_id, chunk)
                item.unsent_bytes -= len(chunk.data)
                self.unsent_bytes -= len(chunk.data)
            else:
                self.unsent_bytes -= item.unsent_bytes
                self.items.popleft()

    def _start_reads(self) -> None:
        for item in islice(self.items, 1 + READ_AHEAD_COUNT):
            if isinstance(item, _OutgoingBlob) and not item.is_read_started:
                item.is_read_started = True
                self._log.blobs.read_blob(item.digest, partial(self._finish_read, item))

    def _finish_read(self, blob: _OutgoingBlob, buffers: Sequence[Buffer] | None) -> None:
        total_bytes, chunk_bytes = sum(map(len, buffers or ())), self._log.limits.chunk_bytes
        build_chunk = partial(BlobChunk, blob.digest, blob.entry_index, total_bytes, relay_ids=blob.relay_ids)
        blob.chunks = starmap(build_chunk, _split_buffers(buffers or (), chunk_bytes))


def _split_buffers(buffers: Sequence[Buffer], chunk_bytes: int) -> Iterator[tuple[int, memoryview]]:
    offset = 0
    for buffer in buffers:
        for start in range(0, max(len(buffer), 1), chunk_bytes):
            yield offset + start, memoryview(buffer)[start : start + chunk_bytes]
        offset += len(buffer)


class BlobReceiver:
    """Assembles one blob at a time from each peer, and requests the missing blobs from one peer at a time."""

    def __init__(
        self, network: Network, log: ReplicatedLog, outboxes: Mapping[int, Outbox], clock: Clock
    ) -> None:
        self._outboxes = outboxes
        self._network = network
        self._log = log
        self._clock = clock
        self._sources: deque[int] = deque()
        self._source_deadline = 0.0
        self._leader_id: int | None = None
        self._request_deadlines: dict[bytes, float] = {}
        self._partial_blobs: dict[int, _IncomingBlob] = {}
        self.relay_duration = 0.0
        """The time that the last blob to relay took to arrive."""
        self.lacking_peers: dict[bytes, set[int]] = {}
        """For each missing blob, the peers that have answered that they lack it too."""

    def add_peer(self, peer_id: int) -> None:
        self._sources.append(peer_id)

    def remove_peer(self, peer_id: int) -> None:
        self._sources.remove(peer_id)
        self.discard_partial_blob(peer_id)

    def handle_chunk(self, peer_id: int, chunk: BlobChunk) -> None:
        if peer_id == self._sources[0]:
            self._source_deadline = self._clock.now + BLOB_REQUEST_TIMEOUT
        if chunk.digest in self._request_deadlines:
            self._request_deadlines[chunk.digest] = self._clock.now + BLOB_REQUEST_TIMEOUT
        if chunk.offset == 0:
            self.discard_partial_blob(peer_id)
            self._partial_blobs[peer_id] = _IncomingBlob(chunk.digest, self._clock.now)
        blob = self._partial_blobs.get(peer_id)
        if blob is None or (blob.digest, blob.received_bytes) != (chunk.digest, chunk.offset):
            return
        data = chunk.data
        if chunk.total_bytes >= MIN_MAPPED_BYTES:
            blob.buffer = blob.buffer or memoryview(allocate_buffer(chunk.total_bytes))
            data = blob.buffer[chunk.offset : chunk.offset + len(data)]
            data[:] = chunk.data
        blob.chunks.append(data)
        blob.received_bytes += len(chunk.data)
        blob.is_stalled = False
        if blob.received_bytes == chunk.total_bytes:
            del self._partial_blobs[peer_id]
            self._log.blobs.write_blob(chunk.digest, blob.chunks, chunk.entry_index, blob.staged)
            for outbox in filter(None, map(self._outboxes.get, chunk.relay_ids)):
                self.relay_duration = self._clock.now - blob.start_time
                has_memory = outbox.unsent_bytes < self._log.limits.unwritten_bytes / 2
                outbox.push_blob(chunk.digest, chunk.entry_index, blob.chunks if has_memory else None)
        elif (
            blob.received_bytes >= blob.staged_bytes + self._log.limits.stage_bytes
            and chunk.digest not in self._log.blobs
        ):
            blob.staged = self._log.blobs.stage_chunks(blob.chunks, blob.staged)
            blob.staged_bytes = blob.received_bytes

    def handle_unavailable(self, peer_id: int, message: BlobUnavailable) -> None:
        if self._log.has_position(message.commit_position):
            self._log.commit_through(message.commit_position[1])
        if message.digest in self._log.blobs.missing:
            lacking_ids = self.lacking_peers.setdefault(message.digest, set())
            if message.is_unreadable:
                lacking_ids.discard(peer_id)
            else:
                lacking_ids.add(peer_id)
            if peer_id == self._sources[0]:
                self._source_deadline = self._clock.now

    def discard_partial_blob(self, peer_id: int) -> None:
        if blob := self._partial_blobs.pop(peer_id, None):
            self._log.blobs.discard_staged_blob(blob.staged)

    def discard_stalled_blobs(self) -> None:
        """Discard the partial blobs that have not grown since the last call, such as a former leader's."""
        for peer_id, blob in list(self._partial_blobs.items()):
            if blob.is_stalled:
                self.discard_partial_blob(peer_id)
            blob.is_stalled = True

    def request_missing_blobs(self, leader_id: int | None) -> None:
        """A follower is asked first, since every commit needs the leader's link."""
        blobs, now = self._log.blobs, self._clock.now
        if not blobs.missing or not self._sources:
            self._request_deadlines.clear()
            self.lacking_peers.clear()
            self._leader_id = None
            return
        has_new_leader, self._leader_id = leader_id not in (None, self._leader_id), leader_id
        if has_new_leader or now >= self._source_deadline:
            self._sources.rotate(-1)
            if has_new_leader and self._sources[0] == leader_id:
                self._sources.rotate(-1)
            self._source_deadline = now + BLOB_REQUEST_TIMEOUT
            self._request_deadlines.clear()
        deadlines = {}
        released_blobs = self._log.list_pending_releases()
        absent_blobs = (blob for blob in blobs.missing if blob not in blobs and blob not in released_blobs)
        for digest in islice(absent_blobs, MAX_BLOB_REQUESTS):
            deadlines[digest] = self._request_deadlines.get(digest, now)
            if now >= deadlines[digest]:
                deadlines[digest] = now + BLOB_REQUEST_TIMEOUT
                self._network.send_control(self._sources[0], BlobRequest(digest))
        self._request_deadlines = deadlines
