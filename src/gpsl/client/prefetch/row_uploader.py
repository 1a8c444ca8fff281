"""Answers a `RowRequest` with parts, and records each part before it is sent."""

import time
from collections.abc import Callable, Generator
from contextlib import AbstractContextManager, nullcontext
from typing import NamedTuple

from gpsl.client.datasets.open_epochs import EpochData, OpenEpochs
from gpsl.client.datasets.unreadable_samples import discard_failed_datasets
from gpsl.client.passes.byte_parts import join_parts
from gpsl.client.passes.chunks import Chunk, InputOutlierError, prefetch_chunks
from gpsl.client.prefetch.recheck import Rechecker
from gpsl.client.prefetch.row_chunks import (
    ChunkRows,
    UnreadableBurstError,
    compute_chunk,
    find_chunk,
    get_chunk_size,
)
from gpsl.client.records import MAX_RECORDED_LABEL_BYTES
from gpsl.client.upload_records import UploadRecord
from gpsl.data.pixel_digests import ImageSize
from gpsl.errors import DataError
from gpsl.ledger.commands import Allocation
from gpsl.protocol import client_messages as wire

MIN_RETENTION_S = 10.0
RETENTION_FACTOR = 20
"""Unsent rows are kept for this multiple of their chunk's duration. After that, a deleted file counts."""


class _UnsentRows(NamedTuple):
    """The rest of the last chunk, at which the next part or request normally continues."""

    allocation: Allocation
    weights_digest: bytes
    rows: ChunkRows
    expires_at: float


class RowUploader:
    def __init__(
        self, epochs: OpenEpochs, rechecker: Rechecker, append_records: Callable[[list[UploadRecord]], None]
    ) -> None:
        self._epochs, self._rechecker = epochs, rechecker
        self._append_records = append_records
        self._unsent: _UnsentRows | None = None

    def discard_unsent_rows(self) -> None:
        self._unsent = None

    def upload_rows(
        self, request: wire.RowRequest, link_count: int
    ) -> Generator[wire.RowPart | None, None, wire.RowPart | wire.RowFailure]:
        """Yield each part but the last, and None between the chunks of a part."""
        stop_rank = request.first_rank + request.row_count
        if (
            not 0 <= request.first_rank < stop_rank <= request.allocation.sample_count
            or request.part_rows < 1
        ):
            raise DataError(
                f"the leader requests ranks {request.first_rank} to {stop_rank} in parts of "
                f"{request.part_rows}, but the epoch has {request.allocation.sample_count} samples"
            )
        rank, pieces = request.first_rank, list[ChunkRows]()
        try:
            with self._prefetch_samples(request):
                while True:
                    part_stop = min((pieces[0].first_rank if pieces else rank) + request.part_rows, stop_rank)
                    pieces.append(self._take_rows(request, rank, part_stop))
                    if (rank := pieces[-1].stop_rank) < part_stop:
                        yield None
                        continue
                    part = _build_part(request, pieces)
                    self._append_records([_build_record(request, link_count, piece) for piece in pieces])
                    if rank == stop_rank:
                        return part
                    pieces = []
                    yield part
        except InputOutlierError as error:
            return wire.RowFailure(request.request_id, outlier=error.build_report(0, request.window))
        except UnreadableBurstError as error:
            burst = error.failures
            return wire.RowFailure(request.request_id, burst.detail, burst.burst_size, burst.burst_ranges)

    def list_unsent_chunks(self, request: wire.RowRequest, data: EpochData) -> list[Chunk]:
        """Return the chunks of `request` that have to be computed."""
        unsent, size = self._find_unsent_rows(request, request.first_rank), get_chunk_size(data.loader)
        start = unsent.rows.stop_rank if unsent else max(request.first_rank, 0) // size * size
        stop = min(request.first_rank + request.row_count, request.allocation.sample_count)
        return [find_chunk(self._epochs, data, rank) for rank in range(start, stop, size)]

    def _prefetch_samples(self, request: wire.RowRequest) -> AbstractContextManager[object]:
        """Let the samples of the request's later chunks load during the earlier ones."""
        unsent = self._find_unsent_rows(request, request.first_rank)
        if unsent and request.first_rank + request.row_count <= unsent.rows.stop_rank:
            return nullcontext()
        data = self._epochs.select_epoch(self._epochs.open_allocation(request.allocation))
        return prefetch_chunks(self.list_unsent_chunks(request, data))

    def _find_unsent_rows(self, request: wire.RowRequest, rank: int) -> _UnsentRows | None:
        """A rank that is requested again is not among them, so it is loaded again."""
        unsent = self._unsent
        is_usable = (
            unsent
            and (unsent.allocation, unsent.weights_digest) == (request.allocation, request.weights_digest)
            and unsent.rows.first_rank <= rank < unsent.rows.stop_rank
            and time.monotonic() < unsent.expires_at
        )
        return unsent if is_usable else None

    def _take_rows(self, request: wire.RowRequest, start_rank: int, stop_rank: int) -> ChunkRows:
        """Return the rows from `start_rank` up to `stop_rank` or the end of their chunk."""
        unsent = self._find_unsent_rows(request, start_rank) or self._compute_rows(request, start_rank)
        piece = unsent.rows.select_ranks(start_rank, stop_rank)
        rest = unsent.rows.select_ranks(piece.stop_rank, unsent.rows.stop_rank)
        self._unsent = unsent._replace(rows=rest) if len(rest.indices) else None
        return piece

    def _compute_rows(self, request: wire.RowRequest, rank: int) -> _UnsentRows:
        epochs, allocation = self._epochs, request.allocation
        discard_failed_datasets(epochs, find_chunk(epochs, epochs.open_allocation(allocation), rank).key)
        data = epochs.select_epoch(epochs.open_allocation(allocation))
        chunk, images, started_at = find_chunk(epochs, data, rank), dict[int, ImageSize](), time.monotonic()
        rows = compute_chunk(epochs, chunk, request.weights, request.accepts_bursts, images)
        if images:
            epochs.splits.trained_images.add_uploaded_images(
                images, data.epoch, rows.first_rank, rows.stop_rank
            )
        self._rechecker.add_chunk(data.epoch, rows.state)
        now = time.monotonic()
        expires_at = now + max(MIN_RETENTION_S, RETENTION_FACTOR * (now - started_at))
        return _UnsentRows(allocation, request.weights_digest, rows, expires_at)


def _build_part(request: wire.RowRequest, pieces: list[ChunkRows]) -> wire.RowPart:
    layouts = {piece.layout for piece in pieces if piece.layout}
    if len(layouts) > 1:
        raise DataError(f"its samples differ between two loads: {' or '.join(sorted(map(str, layouts)))}")
    first_rank = pieces[0].first_rank
    errors = {
        piece.first_rank - first_rank + row: kind for piece in pieces for row, kind in piece.errors.items()
    }
    return wire.RowPart(
        request.request_id,
        first_rank,
        join_parts([piece.activations for piece in pieces]),
        join_parts([piece.labels for piece in pieces]),
        join_parts([piece.indices.data.cast("B") for piece in pieces]),
        layouts.pop() if layouts else None,
        sorted(errors),
        ", ".join(sorted(set(errors.values()))),
    )


def _build_record(request: wire.RowRequest, link_count: int, piece: ChunkRows) -> UploadRecord:
    has_small_labels = piece.layout and piece.layout.label.row_bytes <= MAX_RECORDED_LABEL_BYTES
    return UploadRecord(
        request.allocation.epoch,
        request.allocation.digest,
        request.weights_version,
        request.weights_digest,
        link_count,
        piece.first_rank,
        piece.indices.tobytes(),
        sorted(piece.errors),
        bytes(piece.labels) if has_small_labels else b"",
        piece.state,
    )
