"""Sends row requests to the sessions of a gateway, and validates and stores their replies.

Rules:
- A session gets equal weights of consecutive requests once.
- A part is stored only if it continues an outstanding request, with the right sizes and finite values.
  A part of an ended request is ignored. An invalid one is reported, and ends the connection.
- An unreadable row is stored as a mark, so that a copy of the store has it too.
"""

from collections.abc import Callable, Iterator
from typing import NamedTuple

import msgspec
import numpy as np

from gpsl.ledger.layout import Layout
from gpsl.protocol import client_messages as wire
from gpsl.replica.gateway.chain_feed import ChainFeed
from gpsl.replica.gateway.pacing import Priority
from gpsl.replica.gateway.peer import Peer
from gpsl.replica.gateway.store.blocks import BlockStorage
from gpsl.replica.gateway.store.transfer import TransferWriter
from gpsl.replica.gateway.windows import InvalidReplyError, check_rows
from gpsl.replica.messages.row_blocks import get_block_format
from gpsl.replica.messages.store_messages import RequestUploads, StoreEvent
from gpsl.sampling.permutation import INDEX_DTYPE


class _OpenUpload(NamedTuple):
    request: wire.RowRequest
    layout: Layout
    writer: TransferWriter


class UploadRelay:
    def __init__(
        self,
        emit: Callable[[StoreEvent], None],
        storage: BlockStorage,
        chain: ChainFeed,
        find_session: Callable[[int], Peer | None],
    ) -> None:
        """`find_session` returns None for a client that must get no request now."""
        self._emit = emit
        self._storage = storage
        self._chain = chain
        self._find_session = find_session
        self._weights: memoryview
        self._uploads: dict[Peer, dict[int, _OpenUpload]] = {}
        """Each session's outstanding requests, by id."""
        self._sent_digests: dict[Peer, bytes] = {}

    def send_requests(self, command: RequestUploads, batch_index: int) -> None:
        """`batch_index` orders the paced downloads of all kinds."""
        if command.weights is not None:
            self._weights = command.weights
        row_bytes = get_block_format(command.layout).row_dtype.itemsize
        for upload in command.uploads:
            request = upload.request
            writer = TransferWriter(request.request_id, upload.destination, self._storage, self._emit)
            if (peer := self._find_session(upload.client)) is None:
                writer.report_failure()
                continue
            self._uploads.setdefault(peer, {})[request.request_id] = _OpenUpload(
                request, command.layout, writer
            )
            peer.allow_reply(request.part_rows * row_bytes)
            request.is_paced &= peer.flow is not None
            if self._sent_digests.get(peer) != request.weights_digest:
                self._sent_digests[peer], request.weights = request.weights_digest, self._weights
            updates = self._chain.take_weights_proof(peer, request.weights_version)
            if flow := peer.get_download_flow(request.is_paced and len(request.weights) > 0):
                peer.channel.send(*updates)  # Later ones would overtake them.
                flow.queue_download(Priority(batch_index, 0, request.window), iter([request]))
            else:
                messages: Iterator[msgspec.Struct] = iter([*updates, request])
                peer.send_lazily(messages, len(request.weights))

    def cancel_requests(self, peer: Peer) -> None:
        """The session has ended, or its client has discarded its work."""
        self._sent_digests.pop(peer, None)
        for upload in self._uploads.pop(peer, {}).values():
            upload.writer.report_failure()

    def handle_reply(self, peer: Peer, reply: wire.RowPart | wire.RowFailure) -> None:
        uploads = self._uploads.get(peer, {})
        if (upload := uploads.get(reply.request_id)) is None:
            return
        if isinstance(reply, wire.RowFailure):
            uploads.pop(reply.request_id).writer.report_failure(reply)
            return
        upload.writer.write_blocks(_build_blocks(upload, reply), reply.detail)
        if upload.writer.is_complete:
            del uploads[reply.request_id]


def _build_blocks(upload: _OpenUpload, part: wire.RowPart) -> memoryview:
    """Return the plaintext blocks of `part`, or raise `InvalidReplyError`."""
    request, layout, block_format = upload.request, upload.layout, get_block_format(upload.layout)
    first_rank = upload.writer.next_block * block_format.row_count
    row_count = min(request.part_rows, request.first_rank + request.row_count - first_rank)
    if part.layout not in (None, layout):
        raise InvalidReplyError(f"its samples have {part.layout}, expected {layout}")
    if (part.first_rank, len(part.indices)) != (first_rank, row_count * INDEX_DTYPE.itemsize):
        raise InvalidReplyError(f"its rows are not the {row_count} requested ones from rank {first_rank}")
    if max(part.unreadable_rows, default=0) >= row_count:
        raise InvalidReplyError(f"it reports unreadable rows outside the {row_count} requested")
    rows = np.zeros(block_format.count_blocks(row_count) * block_format.row_count, block_format.row_dtype)
    rows["index"][:row_count] = np.frombuffer(part.indices, INDEX_DTYPE)
    is_readable = rows["is_readable"]
    is_readable[:row_count] = True
    is_readable[part.unreadable_rows] = False
    count = int(np.count_nonzero(is_readable))
    readable_rows = is_readable.copy() if part.unreadable_rows else slice(row_count)
    rows["activations"][readable_rows] = check_rows("activations", part.activations, count, layout.activation)
    rows["labels"][readable_rows] = check_rows("labels", part.labels, count, layout.label)
    return rows.view(np.uint8).data
