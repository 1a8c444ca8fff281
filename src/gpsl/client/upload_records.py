"""A client's record of the rows that it has uploaded for windows without a backward phase.

The files `uploads-NNNNNN` lie beside those of `gpsl.client.records`, with the same header and framing.
A record is on disk before its rows are sent. It names no step, and an uploaded row may never be trained on.
The `ProgressRecord`s in the files `progress-NNNNNN` say which rows were.
"""

from collections.abc import Iterator
from pathlib import Path

import msgspec

from gpsl.client.records import UPLOAD_FILE_PREFIX, RecordsHeader, read_record_files
from gpsl.ledger.commands import PositionRange, PositionSet

PROGRESS_FILE_PREFIX = "progress"


class ChunkState(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A whole chunk's samples when it was computed. A recheck compares the current ones with it."""

    first_rank: int
    row_count: int
    unreadable_rows: tuple[int, ...]
    checksum: bytes
    """See `gpsl.client.prefetch.chunk_checksums`. Its salt is secret, so it confirms no guessed sample."""


class UploadRecord(msgspec.Struct, array_like=True, gc=False):
    """Consecutive ranks of one chunk. A rank occurs again in a later record if it was requested again."""

    epoch: int
    list_digest: bytes
    weights_version: int
    weights_digest: bytes
    """The SHA-256 of the weights as the client received them."""
    link_count: int
    """The length of the client's chain when the request arrived."""
    first_rank: int
    indices: bytes
    """The uint32 index in the sample list of each rank."""
    unreadable_rows: list[int]
    """The offsets in `indices` of the samples that have no row."""
    labels: bytes
    """The labels of the readable samples. Empty if one label exceeds `MAX_RECORDED_LABEL_BYTES`."""
    chunk: ChunkState


class ProgressRecord(msgspec.Struct, array_like=True):
    """A `RowProgress`, with the keys of the client's sample order."""

    order_seed: int
    client_index: int
    step: int
    epoch: int
    passed_positions: PositionRange | None
    dropped_positions: list[PositionRange]
    replaced_positions: list[PositionRange] = []
    void_positions: list[PositionSet] | None = None
    """Formats 1 to 3 lack this and the next."""
    link_count: int = 0
    """The length of the client's chain when the report arrived."""


def read_upload_records(run_directory: Path) -> Iterator[tuple[RecordsHeader, list[UploadRecord]]]:
    """Yield the header and the records of each file, oldest file first."""
    return read_record_files(run_directory, UPLOAD_FILE_PREFIX, UploadRecord)


def read_progress_records(run_directory: Path) -> list[ProgressRecord]:
    """Return them in the order of their steps."""
    files = read_record_files(run_directory, PROGRESS_FILE_PREFIX, ProgressRecord)
    return sorted((record for _, records in files for record in records), key=lambda record: record.step)
