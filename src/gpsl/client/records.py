"""A client's own record of the samples that it loaded: the evidence for an audit.

A records directory has one subdirectory for each run, named by the run id in hexadecimal:
- `chain`: the commits that the client saw, without gaps (`gpsl.ledger.chain`).
- `chain-head`: the newest commits, while `chain` lacks some before them (`gpsl.client.connection.chain`).
- `samples-NNNNNN`: one file for each start of the client, with a `RecordsHeader` and then `SampleRecord`s,
  framed by `gpsl.storage.records`. Format 1 lacks the last three fields of a record.
- `uploads-NNNNNN`: see `gpsl.client.upload_records`.
- `validated-NNNNNN`, `records-validation`: see `gpsl.client.validation_records`.
- `previous-run-ID`: an empty file that names the run before this one in the ledger, if any.
- `last-training-run-ID`: the same for the last earlier training run with this client. ID is empty for none.
- `lost-records`: an empty file, if the client has noticed that it lacks records of this run.
- `used-window-WINDOW-ATTEMPT`: a committed window, which must have a record. The file holds, in decimal, how
  many of the client's rows the windows up to it have used. Before 0.7.0 it was empty.
- `used-rank-EPOCH-RANK`: an empty file for a committed row whose upload record the client has found.
- `gradient-windows`, of 0.3.0 only: ignored.
- `withdrawal-STEP-PLANNED_STEPS-ATTEMPT`: an empty file for each received `InvalidatedWindowRange`.

A record is on disk before its reply is sent. It counts only if the chain's link `window + 1` has the same
attempt, and no withdrawal contains it. It may occur more than once. Records hold indices, never sample ids.
"""

import contextlib
import logging
import os
import re
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import BinaryIO, TypeVar

import msgspec
import numpy as np

from gpsl.client.connection.chain import HISTORY_NAME, ClientChain
from gpsl.client.record_index import RecordIndex
from gpsl.errors import GpslError
from gpsl.ledger.commands import InvalidatedWindowRange
from gpsl.ledger.layout import RowType
from gpsl.storage.files import LocalFileSystem, create_directory
from gpsl.storage.records import encode_record, iterate_records

logger = logging.getLogger(__name__)

RECORDS_FORMAT_VERSION = 4
RECORDED_DIGEST_BYTES = 16
MAX_RECORDED_LABEL_BYTES = 1024
MAX_HEADER_BYTES = 4096
CHAIN_FILE_NAME = HISTORY_NAME
RECORDS_DIRECTORY_NAME = "records"
LOST_RECORDS_NAME = "lost-records"
FIRST_NUMBER_AFTER_LOSS = 500_000
"""Of the files in a directory with `LOST_RECORDS_NAME`, so that the lost ones can be merged back."""
SAMPLE_FILE_PREFIX = "samples"
UPLOAD_FILE_PREFIX = "uploads"
RUN_DIRECTORY_PATTERN = re.compile("([0-9a-f]{2})+")

T = TypeVar("T")


class RecordsHeader(msgspec.Struct, frozen=True):
    format_version: int
    client_name: str
    batch_size: int


class SampleRecord(msgspec.Struct, array_like=True, gc=False):
    attempt: int
    window: int
    completed_steps: int
    weights_version: int
    weights_digest: bytes
    """The first `RECORDED_DIGEST_BYTES` of the received weights' SHA-256. Formats 1 and 2 have all of it."""
    link_count: int
    """The length of the client's chain when the weights arrived."""
    segments: list[tuple[int, bytes, int]]
    """Epoch, sample-list digest and row count. A boundary step may have two segments."""
    offsets: bytes
    """The uint32 offset of each row in the window. Its step is completed_steps + offset // B + 1."""
    indices: bytes
    """The uint32 index of each row in its segment's sample list."""
    label_type: RowType
    labels: bytes
    """Empty if one label exceeds `MAX_RECORDED_LABEL_BYTES`."""
    revision: int = 0
    """Of the request. A record replaces those of its window and kind that have a lower one."""
    is_substitution: bool = False
    """Whether the rows are the client's substitutes in this window, instead of its own slots."""
    moved_offsets: bytes = b""
    """In a substitution, the uint32 offsets of the own slots whose samples earlier windows have taken."""


class RecordWriter:
    def __init__(
        self,
        run_directory: Path,
        client_name: str,
        batch_size: int,
        is_synced: bool = True,
        file_prefix: str = SAMPLE_FILE_PREFIX,
        index: RecordIndex | None = None,
    ) -> None:
        self._file_prefix, self._index = file_prefix, index
        self._is_synced = is_synced
        self._run_directory = run_directory
        self._header = RecordsHeader(RECORDS_FORMAT_VERSION, client_name, batch_size)
        self._file: BinaryIO | None = None
        self._next_number = self._find_next_number()
        """No number is reused. A gap thus shows that records were moved away, and they can be merged back."""
        self._failed_write: tuple[Path, int] | None = None
        """The file and the offset of a failed write whose bytes are not removed yet."""

    def append_record(self, *records: msgspec.Struct) -> None:
        """Write `records`. A failed write is removed, and the next record starts a new file."""
        data = b"".join([encode_record(msgspec.msgpack.encode(record)) for record in records])
        self._remove_failed_write()
        if self._file and not os.path.exists(self._file.name):
            self.close_file()
        number = self._next_number
        if self._file is None:
            is_incomplete = (self._run_directory / LOST_RECORDS_NAME).exists()
            number = max(number, self._find_next_number(), is_incomplete * FIRST_NUMBER_AFTER_LOSS)
            self._file = (self._run_directory / f"{self._file_prefix}-{number:06d}").open("xb", buffering=0)
            data, number = encode_record(msgspec.msgpack.encode(self._header)) + data, number + 1
        file, offset = self._file, self._file.tell()
        try:
            while data:
                data = data[file.write(data) :]
            if self._is_synced:
                os.fdatasync(file.fileno())
                for name in () if offset else ("", ".."):
                    LocalFileSystem(self._run_directory).sync(name)
        except OSError:
            self._failed_write = Path(file.name), offset
            self._remove_failed_write()
            self.close_file()
            raise
        self._next_number, self._failed_write = number, None
        if self._index:
            self._index.write_size(Path(file.name), file.tell())

    def mark_moved_files(self) -> None:
        """Start a file in a restored directory, so that a later process also continues after the gap."""
        if self._next_number:
            self.append_record()

    def _find_next_number(self) -> int:
        pattern = f"{self._file_prefix}-{'[0-9]' * 6}"
        paths = list(self._run_directory.glob(pattern))
        if self._index:
            paths += self._index.get_run_directory(self._run_directory.name).glob(pattern)
        return max((int(path.name[-6:]) + 1 for path in paths), default=0)

    def _remove_failed_write(self) -> None:
        """Its reply was not sent. A lookup could not tell its bytes from a corrupt record."""
        if self._failed_write is None:
            return
        path, offset = self._failed_write
        with contextlib.suppress(OSError):
            if offset:
                os.truncate(path, offset)
            else:
                path.unlink(missing_ok=True)
            if self._is_synced:
                LocalFileSystem(self._run_directory).sync(path.name if offset else "")
            self._failed_write = None

    def close_file(self) -> None:
        file, self._file = self._file, None
        if file:
            file.close()


def restore_run_directory(run_directory: Path, chain: ClientChain) -> None:
    """Create a directory again that was deleted or moved while `chain` was open."""
    logger.warning("%s was deleted or moved; an audit needs the earlier records too", run_directory)
    create_directory(run_directory.parent, 0o700)
    create_directory(run_directory)
    chain.restore_segments()


def read_sample_records(run_directory: Path) -> Iterator[tuple[RecordsHeader, list[SampleRecord]]]:
    """Yield the header and the records of each file, oldest file first."""
    return read_record_files(run_directory, SAMPLE_FILE_PREFIX, SampleRecord)


def list_record_files(directory: Path, parent_pattern: str = "") -> list[Path]:
    """Return the files of both kinds of records, in the subdirectories `parent_pattern` if that is given."""
    prefixes = SAMPLE_FILE_PREFIX, UPLOAD_FILE_PREFIX
    return sorted(path for prefix in prefixes for path in directory.glob(f"{parent_pattern}{prefix}-*"))


def read_record_files(
    run_directory: Path, file_prefix: str, record_type: type[T]
) -> Iterator[tuple[RecordsHeader, list[T]]]:
    decoder = msgspec.msgpack.Decoder(record_type)
    for path in sorted(run_directory.glob(f"{file_prefix}-*")):
        payloads = iterate_records(path.read_bytes())
        if header := _decode_header(path, payloads):
            yield header, list(map(decoder.decode, payloads))


def merge_revisions(
    records: Iterable[SampleRecord], invalidated_ranges: Sequence[InvalidatedWindowRange]
) -> list[SampleRecord]:
    """Return one record for each attempt and window, with its final rows in the order of their offsets."""
    parts: dict[tuple[int, int], dict[bool, SampleRecord]] = {}
    for record in sorted(records, key=lambda record: record.revision):
        if not (
            invalidated_ranges
            and any(w.contains_window(record.attempt, record.completed_steps) for w in invalidated_ranges)
        ):
            parts.setdefault((record.window, record.attempt), {})[record.is_substitution] = record
    merged = (
        _add_substitution(kinds.get(False), kinds[True]) if True in kinds else kinds[False]
        for _, kinds in sorted(parts.items())
    )
    return [record for record in merged if record.offsets or not record.revision]


def get_previous_run_path(run_directory: Path, previous_run_id: bytes) -> Path:
    return run_directory / f"previous-run-{previous_run_id.hex()}"


def write_previous_run_id(run_directory: Path, previous_run_id: bytes) -> None:
    if previous_run_id and not (path := get_previous_run_path(run_directory, previous_run_id)).exists():
        path.touch()


def read_previous_run_ids(run_directory: Path) -> list[str]:
    """Return them in hexadecimal. A run has at most one."""
    return [path.name.rpartition("-")[2] for path in run_directory.glob("previous-run-?*")]


def write_last_training_run_id(run_directory: Path, run_id: bytes | None) -> None:
    if run_id is not None and not (path := run_directory / f"last-training-run-{run_id.hex()}").exists():
        path.touch()


def read_required_run_ids(run_directory: Path) -> list[str]:
    """Return, in hexadecimal, the last earlier run that may have used the client's samples."""
    run_ids = [path.name.rpartition("-")[2] for path in run_directory.glob("last-training-run-*")]
    return list(filter(None, run_ids)) if run_ids else read_previous_run_ids(run_directory)


def write_used_window(run_directory: Path, window: int, attempt: int, row_count: int) -> None:
    if not (path := run_directory / f"used-window-{window}-{attempt}").exists():
        path.write_text(str(row_count))


def read_used_windows(run_directory: Path) -> dict[tuple[int, int], int]:
    """Return the row count by window and attempt, or 0 if it is unknown."""
    row_counts = {}
    for path in run_directory.iterdir():
        if match := re.fullmatch(r"used-window-(\d+)-(\d+)", path.name):
            content = path.read_bytes()
            row_counts[int(match[1]), int(match[2])] = int(content) if content.isdigit() else 0
    return row_counts


def write_invalidated_range(run_directory: Path, invalidated_range: InvalidatedWindowRange) -> None:
    (run_directory / "withdrawal-{}-{}-{}".format(*msgspec.structs.astuple(invalidated_range))).touch()
    LocalFileSystem(run_directory).sync("")  # With a synced chain alone, the window's record counts as used.


def read_invalidated_ranges(run_directory: Path) -> list[InvalidatedWindowRange]:
    matches = (re.fullmatch(r"withdrawal-(\d+)-(\d+)-(\d+)", path.name) for path in run_directory.iterdir())
    return [InvalidatedWindowRange(*map(int, match.groups())) for match in matches if match]


def find_other_served_run(records_directory: Path, run_id: bytes) -> str | None:
    """Return the id of any run with sample records, or None if the run `run_id` already has some."""
    run_ids = {path.parent.name for path in list_record_files(records_directory, "*/")}
    return None if run_id.hex() in run_ids else min(run_ids, default=None)


def read_client_names(records_directory: Path) -> set[str]:
    """Return the clients that have written records to `records_directory`, in any run.

    An unreadable file is skipped, because the client can serve without it.
    """
    names = set()
    for path in list_record_files(records_directory, "*/"):
        try:
            with path.open("rb") as file:
                contents = file.read(MAX_HEADER_BYTES)
        except OSError as error:
            logger.warning("cannot read %s: %s; an audit of its run needs it", path, error.strerror)
            continue
        if header := _decode_header(path, iterate_records(contents)):
            names.add(header.client_name)
    return names


def _add_substitution(own_slots: SampleRecord | None, substitution: SampleRecord) -> SampleRecord:
    """A window with substitutes has one segment."""
    records = [substitution, own_slots] if own_slots else [substitution]
    offsets = np.frombuffer(b"".join(record.offsets for record in records), "<u4")
    is_moved = np.isin(offsets, np.frombuffer(substitution.moved_offsets, "<u4"))
    is_moved[: len(substitution.offsets) // offsets.itemsize] = False
    rows = np.flatnonzero(~is_moved)[np.argsort(offsets[~is_moved])]

    def take_rows(parts: Iterable[bytes]) -> bytes:
        data = np.frombuffer(b"".join(parts), np.uint8)
        is_regular = len(offsets) and len(data) % len(offsets) == 0
        return data.reshape(len(offsets), -1)[rows].tobytes() if is_regular else b""

    segments = {segment[:2] for record in records for segment in record.segments}
    return msgspec.structs.replace(
        substitution,
        segments=[(epoch, digest, len(rows)) for epoch, digest in segments],
        offsets=offsets[rows].tobytes(),
        indices=take_rows(record.indices for record in records),
        labels=take_rows(record.labels for record in records),
    )


def _decode_header(path: Path, payloads: Iterator[memoryview]) -> RecordsHeader | None:
    if (payload := next(payloads, None)) is None:
        return None
    header = msgspec.msgpack.decode(payload, type=RecordsHeader)
    if not 1 <= header.format_version <= RECORDS_FORMAT_VERSION:
        raise GpslError(f"{path} has format {header.format_version}; upgrade gpsl to read it")
    return header
