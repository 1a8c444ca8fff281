"""The data channel: entries and chunked blobs out, blobs in, and requests for missing blobs."""

from collections import deque
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from itertools import islice

import msgspec

from gpsl.consensus.environment import Clock, Network
from gpsl.consensus.interface import Entry
from gpsl.consensus.log import ReplicatedLog
from gpsl.consensus.messages import Append, BlobChunk, BlobRequest, BlobUnavailable, LogReply
from gpsl.storage.files import Buffer
from gpsl.storage.staged_blob import StagedBlob

MAX_BLOB_REQUESTS = 4
BLOB_REQUEST_TIMEOUT = 1.0
ENTRY_OVERHEAD_BYTES = 256


@dataclass
class _OutgoingBlob:
    digest: bytes
    entry_index: int
    is_read_started: bool = False
    chunks: Iterator[BlobChunk] | None = None


@dataclass
class _IncomingBlob:
    key: bytes
    """The blob's prefix id, or else its digest."""
    has_prefix: bool
    chunks: list[Buffer] = field(default_factory=list)
    received_bytes: int = 0
    staged_bytes: int = 0
    staged: StagedBlob | None = None


class Outbox:
    """One peer's data messages in order. They leave only as fast as the network accepts them."""

    def __init__(self, peer_id: int, network: Network, log: ReplicatedLog) -> None:
        self._peer_id = peer_id
        self._network = network
        self._log = log
        self.items: deque[_OutgoingBlob | Append | LogReply] = deque()

    def push_blobs(
        self, entries: list[Entry], skip_through_index: int, pushed_digest: bytes = b""
    ) -> tuple[list[Entry], int]:
        """Queue the blobs of a prefix of `entries` of bounded size. Return that prefix and its size."""
        byte_count = 0
        for position, entry in enumerate(entries):
            if byte_count >= self._log.limits.batch_bytes * 2:
                return entries[:position], byte_count
            byte_count += len(entry.payload) + ENTRY_OVERHEAD_BYTES
            if entry.index > skip_through_index:
                for digest in entry.added_blobs:
                    if digest != pushed_digest:
                        self.items.append(_OutgoingBlob(digest, entry.index))
                    byte_count += self._log.blobs.get_size(digest)
        return entries, byte_count

    def push_chunk(self, chunk: BlobChunk) -> None:
        """Queue a part of a blob, of any size."""
        chunks = _split_chunk(chunk, self._log.limits.chunk_bytes)
        self.items.append(_OutgoingBlob(chunk.digest, chunk.entry_index, True, chunks))

    def handle_blob_request(self, request: BlobRequest) -> None:
        if request.digest not in self._log.blobs:
            commit_position = self._log.get_position(self._log.commit_index)
            is_unreadable = bool(self._log.blobs.describe_read_error(request.digest))
            reply = BlobUnavailable(request.digest, commit_position, is_unreadable)
            self._network.send_control(self._peer_id, reply)
        elif not any(
            isinstance(item, _OutgoingBlob) and item.digest == request.digest for item in self.items
        ):
            self.items.append(_OutgoingBlob(request.digest, 0))

    def send_items(self) -> None:
        while self.items and self._network.can_send_data(self._peer_id):
            item = self.items[0]
            if not isinstance(item, _OutgoingBlob):
                self._network.send_data(self._peer_id, item)
                self.items.popleft()
            elif not item.is_read_started:
                self._start_read(item)
            elif item.chunks is None:
                return
            elif (chunk := next(item.chunks, None)) is not None:
                self._network.send_data(self._peer_id, chunk)
            else:
                self.items.popleft()

    def _start_read(self, blob: _OutgoingBlob) -> None:
        digest, entry_index, chunk_bytes = blob.digest, blob.entry_index, self._log.limits.chunk_bytes

        def finish_read(buffers: Sequence[Buffer] | None) -> None:
            blob.chunks = (
                iter(()) if buffers is None else _split_blob(digest, entry_index, buffers, chunk_bytes)
            )

        blob.is_read_started = True
        self._log.blobs.read_blob(digest, finish_read)


def _split_blob(
    digest: bytes, index: int, buffers: Sequence[Buffer], chunk_bytes: int
) -> Iterator[BlobChunk]:
    total_bytes = sum(map(len, buffers))
    offset = 0
    for buffer in buffers:
        yield from _split_chunk(
            BlobChunk(digest, index, total_bytes, offset, memoryview(buffer)), chunk_bytes
        )
        offset += len(buffer)


def _split_chunk(chunk: BlobChunk, chunk_bytes: int) -> Iterator[BlobChunk]:
    for start in range(0, max(len(chunk.data), 1), chunk_bytes):
        data = chunk.data[start : start + chunk_bytes]
        yield msgspec.structs.replace(chunk, offset=chunk.offset + start, data=data)


class BlobReceiver:
    """Assembles one blob at a time from each peer, and requests the missing blobs from one peer at a time."""

    def __init__(self, network: Network, log: ReplicatedLog, clock: Clock) -> None:
        self._network = network
        self._log = log
        self._clock = clock
        self._sources: deque[int] = deque()
        self._source_deadline = 0.0
        self._request_deadlines: dict[bytes, float] = {}
        self._partial_blobs: dict[int, _IncomingBlob] = {}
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
        self.add_chunk(peer_id, chunk)

    def get_received_bytes(self, peer_id: int, key: bytes) -> int:
        blob = self._partial_blobs.get(peer_id)
        return blob.received_bytes if blob and blob.key == key else 0

    def add_chunk(self, peer_id: int, chunk: BlobChunk) -> None:
        """A leader assembles its own copy of a prefix under its own id."""
        key = chunk.prefix_id or chunk.digest
        if chunk.offset == 0:
            self.discard_partial_blob(peer_id)
            self._partial_blobs[peer_id] = _IncomingBlob(key, bool(chunk.prefix_id))
        elif chunk.offset != self.get_received_bytes(peer_id, key):
            return
        blob = self._partial_blobs[peer_id]
        blob.chunks.append(chunk.data)
        blob.received_bytes += len(chunk.data)
        if chunk.digest and blob.received_bytes == chunk.total_bytes:
            del self._partial_blobs[peer_id]
            self._log.blobs.write_blob(chunk.digest, blob.chunks, chunk.entry_index, blob.staged)
        elif blob.received_bytes >= blob.staged_bytes + self._log.limits.stage_bytes:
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

    def discard_prefixes(self, leader_id: int | None) -> None:
        """Discard the incomplete prefixes of other senders than `leader_id`.

        Only the leader can still complete its prefix.
        """
        for peer_id, blob in list(self._partial_blobs.items()):
            if blob.has_prefix and peer_id != leader_id:
                self.discard_partial_blob(peer_id)

    def request_missing_blobs(self) -> None:
        blobs, now = self._log.blobs, self._clock.now
        if not blobs.missing or not self._sources:
            self._request_deadlines.clear()
            self.lacking_peers.clear()
            return
        if now >= self._source_deadline:
            self._sources.rotate(-1)
            self._source_deadline = now + BLOB_REQUEST_TIMEOUT
            self._request_deadlines.clear()
        deadlines = {}
        for digest in islice(blobs.missing, MAX_BLOB_REQUESTS):
            deadlines[digest] = self._request_deadlines.get(digest, now)
            if now >= deadlines[digest] and digest not in blobs:
                deadlines[digest] = now + BLOB_REQUEST_TIMEOUT
                self._network.send_control(self._sources[0], BlobRequest(digest))
        self._request_deadlines = deadlines
