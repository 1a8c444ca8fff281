"""How the row store holds a client's validation replies, and how an evaluation reads them."""

from collections.abc import Iterator

import msgspec

from gpsl.ledger.commands import Allocation, ValidationUpload
from gpsl.ledger.layout import Layout
from gpsl.ledger.run_state import RunState
from gpsl.ledger.sample_results import KEY_BYTES
from gpsl.protocol.client_messages import ValidationReply
from gpsl.replica.coordinator.environment import Environment
from gpsl.replica.coordinator.prefetch.copier import RowCopier
from gpsl.replica.coordinator.prefetch.store import RowStore
from gpsl.replica.coordinator.prefetch.streams import Stream, build_stream_key, get_list_id
from gpsl.replica.messages.row_blocks import OVERHEAD_BYTES, get_block_format
from gpsl.replica.messages.store_messages import PlaintextRead, ReadPlaintext

_LENGTH_BYTES = 4
_MAX_HEADER_BYTES = 1024
"""Of a stored reply without its rows."""


def count_validation_row_bytes(layout: Layout) -> int:
    return layout.activation.row_bytes + max(label.row_bytes for label in layout.list_validation_labels())


def count_unreadable_rows(reply: ValidationReply, layout: Layout, max_rows: int) -> int:
    requested_count = min(max_rows, reply.total_rows - reply.first_row)
    return max(0, requested_count - len(reply.labels) // layout.label.row_bytes - reply.skipped_count)


def find_reply_blocks(layout: Layout, total_rows: int, max_rows: int, row: int) -> tuple[int, int]:
    """Return the start and the stop of the blocks that hold the reply with `row`."""

    def count_blocks(row_count: int) -> int:
        byte_count = _MAX_HEADER_BYTES + row_count * (count_validation_row_bytes(layout) + KEY_BYTES)
        return -(-byte_count // (get_block_format(layout).stored_bytes - OVERHEAD_BYTES))

    index = max(row, 0) // max_rows
    start = index * count_blocks(max_rows)
    return start, start + count_blocks(min(max_rows, total_rows - index * max_rows))


def encode_reply(reply: ValidationReply, stream: Stream, block_count: int) -> memoryview | None:
    """Return the plaintext of `block_count` blocks, or None if `reply` does not fit."""
    data, size = msgspec.msgpack.encode(reply), block_count * (stream.file.block_bytes - OVERHEAD_BYTES)
    plaintext = (len(data).to_bytes(_LENGTH_BYTES) + data).ljust(size, b"\0")
    return memoryview(plaintext) if len(plaintext) == size else None


def find_complete_stream(store: RowStore, client: int, upload: ValidationUpload) -> Stream | None:
    stream = store.streams.get(build_stream_key(client, upload.allocation, upload.weights_id))
    return stream if stream and stream.stored.contains_interval(0, stream.block_count) else None


def covers_allocation(upload: ValidationUpload, allocation: Allocation, later_epoch_count: int = 0) -> bool:
    """Return whether `upload` omits the samples that may be trained on under `allocation`.

    An unchanged sample list is also covered for `later_epoch_count` epochs after `upload.last_allocation`.
    """
    last = upload.last_allocation
    return allocation.epoch < last.epoch or (
        allocation.epoch <= last.epoch + later_epoch_count and get_list_id(allocation) == get_list_id(last)
    )


class ValidationReader:
    """Answers validation requests from the row store, in place of their clients."""

    def __init__(self, run: RunState, store: RowStore, copier: RowCopier, environment: Environment) -> None:
        self._run = run
        self._store = store
        self._copier = copier
        self._environment = environment
        self._reads: dict[int, tuple[int, Stream]] = {}
        """The evaluation id and the stream of each unanswered `ReadPlaintext`."""

    def find_upload(self, client: int, weights_digest: bytes) -> ValidationUpload | None:
        """Return the newest complete upload that is valid for these weights and for the current epoch."""
        uploads = self._iterate_valid_uploads(client, weights_digest)
        return next((upload for upload in uploads if find_complete_stream(self._store, client, upload)), None)

    def is_fetching_upload(self, client: int, weights_digest: bytes) -> bool:
        """Return whether a valid upload is on its way from another replica."""
        return any(
            self._copier.is_fetching_stream(
                build_stream_key(client, upload.allocation, upload.weights_id),
                self._store.block_format.count_blocks(upload.allocation.sample_count),
            )
            for upload in self._iterate_valid_uploads(client, weights_digest)
        )

    def request_reply(
        self, client: int, upload: ValidationUpload, evaluation_id: int, first_row: int
    ) -> None:
        """`upload` must be a result of `find_upload`."""
        stream, read_id = find_complete_stream(self._store, client, upload), next(self._store.request_ids)
        assert stream
        blocks = find_reply_blocks(self._store.layout, upload.total_rows, upload.max_rows, first_row)
        self._reads[read_id] = evaluation_id, stream
        gateway = client % self._environment.gateway_count
        self._environment.send_to_gateway(gateway, ReadPlaintext(read_id, stream.get_range(*blocks)))

    def take_reply(self, event: PlaintextRead) -> tuple[int, ValidationReply | None] | None:
        """Return the client and its reply, which is None if it was lost. Return None for an earlier term."""
        if event.read_id not in self._reads:
            return None
        evaluation_id, stream = self._reads.pop(event.read_id)
        if not event.plaintext:
            self._store.discard_damaged_streams([stream])
            return stream.key.client, None
        data = event.plaintext[_LENGTH_BYTES:][: int.from_bytes(event.plaintext[:_LENGTH_BYTES])]
        reply = msgspec.msgpack.decode(data, type=ValidationReply)
        reply.evaluation_id = evaluation_id
        return stream.key.client, reply

    def _iterate_valid_uploads(self, client: int, weights_digest: bytes) -> Iterator[ValidationUpload]:
        """Yield the newest first."""
        allocation = self._run.epoch.get_allocation(client) if self._run.epoch else None
        for upload in reversed(self._run.validation_uploads.get(client, ())):
            if (
                allocation
                and covers_allocation(upload, allocation, later_epoch_count=1)
                and upload.weights_digest == weights_digest
            ):
                yield upload
