"""The log on disk: segment files `log/<first index>.log`, each a sequence of records.

A record's payload is a uint8 format version, the uint64 commit index known when it was written (at most
its own index) and the `Entry` in MessagePack. An entry's record has the same size on every replica, so a
corrupt one can be overwritten in place. It names its own index, so the records behind a corrupt one stay
readable. The intact records on a disk always belong to one Raft log.

A segment ends where the next one begins. An unreadable sector is repaired like a corrupt one, but its records
may be intact, so it is never taken for a torn write.

A record has the lowest version that can hold its entry: 2 adds the replica set, and 3 the term nonce.
"""

import re
import struct
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import msgspec

from gpsl.consensus.interface import Entry
from gpsl.storage.files import (
    FileContent,
    FileSystem,
    LocalFileSystem,
    StorageError,
    read_around_bad_sectors,
    replace_file,
)
from gpsl.storage.records import RECORD_HEADER, encode_record, iterate_records

LOG_DIRECTORY = "log"
LOG_VERSION = 3
MAX_INDEX = 2**63 - 1

_PREFIX = struct.Struct("<BQ")
_SEGMENT_NAME = re.compile(r"[0-9]{20}\.log")
_PAYLOAD_START = re.compile(rb"[\x01-%c].{8}[\x90-\x9f]" % LOG_VERSION, re.DOTALL)
"""The prefix and the first byte of a MessagePack array."""
_decoder = msgspec.msgpack.Decoder(Entry)


class CorruptLogError(StorageError):
    """The record of `index` is missing, unreadable or fails its checksum."""

    def __init__(self, index: int, path: str, read_error: str = "", byte_count: int = 0) -> None:
        state = f"unreadable ({read_error})" if read_error else "corrupt or missing"
        super().__init__(f"log record {index} in {path} is {state}")
        self.index = index
        self.read_error = read_error
        self.byte_count = byte_count
        """Of the unreadable records. One write must replace them: a bad sector is writable only whole."""


class _Record(NamedTuple):
    entry_index: int
    start: int
    end: int


def get_segment_path(first_index: int) -> str:
    return f"{LOG_DIRECTORY}/{first_index:020}.log"


def list_segments(file_system: FileSystem) -> list[int]:
    """Return the first index of each segment, in order."""
    names = file_system.list_directory(LOG_DIRECTORY)
    return sorted(int(name[:20]) for name in names if _SEGMENT_NAME.fullmatch(name))


def find_segment(segments: list[int], index: int) -> int:
    position = bisect_right(segments, index)
    return segments[position - 1] if position else 1


def _read_segment(file_system: FileSystem, segment: int) -> FileContent:
    return read_around_bad_sectors(file_system, get_segment_path(segment))


def _locate_records(content: bytes, segment: int) -> Iterator[_Record]:
    """Yield every intact record of a segment."""
    record: _Record | None = _Record(segment, 0, 0)
    while record is not None:
        index, offset, _ = record
        for payload in iterate_records(memoryview(content)[offset:]):
            start, offset = offset, offset + RECORD_HEADER.size + len(payload)
            yield _Record(index, start, offset)
            index += 1
        record = _find_next_record(content, offset, index)


def _find_next_record(content: bytes, corrupt_offset: int, corrupt_index: int) -> _Record | None:
    for start in _iterate_candidate_offsets(content, corrupt_offset):
        if payload := next(iterate_records(memoryview(content)[start:]), None):
            with suppress(msgspec.DecodeError):
                if (index := _decoder.decode(payload[_PREFIX.size :]).index) > corrupt_index:
                    return _Record(index, start, start + RECORD_HEADER.size + len(payload))
    return None


def _iterate_candidate_offsets(content: bytes, corrupt_offset: int) -> Iterator[int]:
    """Yield the offsets at which the next record may start, first the one that the corrupt header states."""
    position = corrupt_offset + RECORD_HEADER.size
    if position <= len(content):
        yield position + RECORD_HEADER.unpack_from(content, corrupt_offset)[0]
    while match := _PAYLOAD_START.search(content, position + 1):
        position = match.start()
        yield position - RECORD_HEADER.size


def _find_offset(records: list[_Record], segment: int, index: int) -> int | None:
    """Return where record `index` belongs, or None if the preceding one is invalid."""
    return 0 if index == segment else next((r.end for r in records if r.entry_index == index - 1), None)


def _encode_entry(entry: Entry, commit_index: int) -> bytes:
    version = 3 if entry.term_nonce else 2 if entry.replicas else 1
    fields = msgspec.structs.astuple(entry)[: 4 + version]
    prefix = _PREFIX.pack(version, min(commit_index, entry.index))
    return encode_record(prefix + msgspec.msgpack.encode(fields))


def scan_records(file_system: FileSystem, first_index: int) -> Iterator[tuple[Entry, int] | CorruptLogError]:
    """Yield the entry and the commit index of each intact record from `first_index` on.

    Between them, yield an error for each sequence of invalid records in a segment. Its index is that of the
    first one, and may be below `first_index`. After the log's last intact record, only a failed read counts.
    """
    segments = sorted({1, *list_segments(file_system)})
    for segment, next_segment in pairwise(
        [*segments[max(bisect_right(segments, first_index) - 1, 0) :], MAX_INDEX]
    ):
        content, path = _read_segment(file_system, segment), get_segment_path(segment)
        next_index, offset = segment, 0
        for index, start, end in _locate_records(content.data, segment):
            if index >= next_segment:
                break
            if index >= first_index:
                payload = memoryview(content.data)[start + RECORD_HEADER.size : end]
                if not 1 <= payload[0] <= LOG_VERSION:
                    raise StorageError(f"{path} has format version {payload[0]}, expected 1 to {LOG_VERSION}")
                if (entry := _decoder.decode(payload[_PREFIX.size :])).index != index:
                    continue
                if index > max(next_index, first_index):
                    yield _build_error(next_index, path, content, range(offset, start))
                yield entry, _PREFIX.unpack_from(payload)[1]
            next_index, offset = index + 1, end
        error = _build_error(next_index, path, content, range(offset, len(content.data)))
        if next_index < next_segment and (error.read_error or next_segment < MAX_INDEX):
            yield error


def _build_error(index: int, path: str, content: FileContent, offsets: range) -> CorruptLogError:
    if any(max(offsets.start, r.start) < min(offsets.stop, r.stop) for r in content.unreadable_ranges):
        return CorruptLogError(index, path, content.read_error, len(offsets))
    return CorruptLogError(index, path)


def scan_intact_records(file_system: FileSystem, first_index: int) -> Iterator[tuple[Entry, int]]:
    return (record for record in scan_records(file_system, first_index) if isinstance(record, tuple))


def scan_log(
    file_system: FileSystem, first_index: int, last_index: int | None
) -> Iterator[tuple[Entry, int]]:
    """Like `scan_intact_records`, for consecutive entries.

    An invalid record raises `CorruptLogError`. If `last_index` is None and no read has failed, it ends the
    iteration instead.
    """
    if last_index is not None and last_index < first_index:
        return
    index = first_index
    for record in scan_records(file_system, first_index):
        if isinstance(record, CorruptLogError):
            if last_index is None and not record.read_error:
                return
            raise record
        yield record
        if index == last_index:
            return
        index += 1
    if last_index is not None:
        raise locate_corruption(file_system, index)


def locate_corruption(file_system: FileSystem, index: int) -> CorruptLogError:
    """Return the error for the first of the consecutive invalid records of a segment that include `index`."""
    segment = find_segment(list_segments(file_system), index)
    content = _read_segment(file_system, segment)
    records = _locate_records(content.data, segment)
    last_index = max((r.entry_index for r in records if r.entry_index < index), default=segment - 1)
    return CorruptLogError(last_index + 1, get_segment_path(segment), content.read_error)


def find_invalid_record(file_system: FileSystem, first_index: int, last_index: int) -> int:
    """Return the first index in that range without an intact record, or else `last_index` + 1."""
    index = first_index
    with suppress(CorruptLogError, OSError):
        for _ in scan_log(file_system, first_index, last_index):
            index += 1
    return index


def read_entries(directory: Path, first_index: int = 1, last_index: int | None = None) -> Iterator[Entry]:
    """Yield the entries of the replica in `directory`, which may be running.

    If `last_index` is None, stop at the last valid record, which need not be committed. Otherwise raise
    `CorruptLogError` unless every entry through `last_index` is readable.
    """
    try:
        for entry, _ in scan_log(LocalFileSystem(directory), first_index, last_index):
            yield entry
    except OSError as error:
        raise StorageError(f"cannot read the log in {directory}: {error}") from error


class LogWriter:
    """Changes the segment files. Every call is durable on return, and can be repeated after an OSError."""

    max_segment_bytes = 4 * 2**20
    max_segment_entries = 4096

    def __init__(self, file_system: FileSystem) -> None:
        self._file_system = file_system
        self._segment = 1
        self._offset = 0
        self._next_index: int | None = None

    def truncate(self, next_index: int) -> str | None:
        """Remove every byte from record `next_index` on. Return its segment's path if there were any."""
        self._next_index = None
        segments = list_segments(self._file_system)
        self._segment = find_segment(segments, next_index)
        path = get_segment_path(self._segment)
        content, unreadable_ranges, _ = _read_segment(self._file_system, self._segment)
        records = list(_locate_records(content, self._segment))
        offset = _find_offset(records, self._segment, next_index)
        later_starts = (record.start for record in records if record.entry_index >= next_index)
        self._offset = next(later_starts, len(content)) if offset is None else offset
        for segment in reversed(segments):
            if segment > self._segment:
                self._file_system.delete(get_segment_path(segment))
        self._file_system.sync(LOG_DIRECTORY)
        if content:
            self._file_system.truncate(path, self._offset)
            self._file_system.sync(path)
        has_removed_data = len(content) > self._offset or max(segments, default=1) > self._segment
        if offset is None:  # The preceding record awaits its repair, and its size is unknown.
            self._segment, self._offset = next_index, 0
            if unreadable_ranges:  # The new segment hides removed records that become readable again.
                self._write_records(next_index, 0, b"")
        self._next_index = next_index
        return path if has_removed_data else None

    def append(self, entries: Sequence[Entry], commit_index: int) -> None:
        """Write `entries` with one fsync, in place of any records from the first entry's index on."""
        first_index = entries[0].index
        if first_index != self._next_index:
            self.truncate(first_index)
        self._next_index = None
        if self._is_segment_full(self._segment, self._offset, first_index):
            self._segment, self._offset = first_index, 0
        data = b"".join(_encode_entry(entry, commit_index) for entry in entries)
        self._write_records(self._segment, self._offset, data)
        self._offset += len(data)
        self._next_index = entries[-1].index + 1

    def skip_records(self, first_index: int, next_index: int) -> None:
        """End the log before `first_index`, and begin a segment at `next_index`. `repair` fills the gap."""
        self.truncate(first_index)
        self._next_index = None
        self._write_records(next_index, 0, b"")

    def repair(self, entries: Sequence[Entry], commit_index: int) -> int:
        """Write the consecutive `entries` up to the next intact record or segment. Return the index there.

        A failure raises `StorageError`, since the retries of an OSError would block every append.
        """
        try:
            return self._overwrite_records(entries, commit_index)
        except OSError as error:
            self._next_index = None  # The next append then syncs the directory, in which a file may be new.
            raise StorageError(f"cannot repair log record {entries[0].index}: {error}") from error

    def _overwrite_records(self, entries: Sequence[Entry], commit_index: int) -> int:
        segments, first_index = list_segments(self._file_system), entries[0].index
        segment = find_segment(segments, first_index)
        content, unreadable_ranges, _ = _read_segment(self._file_system, segment)
        records = list(_locate_records(content, segment))
        if (offset := _find_offset(records, segment, first_index)) is None:
            raise locate_corruption(self._file_system, first_index - 1)
        limits = [record.entry_index for record in records if record.entry_index >= first_index]
        limits += [start for start in segments if start > segment]
        next_index = min([entries[-1].index + 1, *limits])
        if offset == len(content) and self._is_segment_full(segment, offset, first_index):
            segment, offset = first_index, 0  # The segment that followed is missing.
        data = b"".join(_encode_entry(entry, commit_index) for entry in entries[: next_index - first_index])
        path, end = get_segment_path(segment), offset + len(data)
        ends_segment = next_index in segments and next_index > segment
        suffix = b"" if ends_segment else content[end:]
        is_replaceable = all(offset <= r.start and (r.stop <= end or not suffix) for r in unreadable_ranges)
        if unreadable_ranges and is_replaceable and segment in segments:
            # A write to a part of a bad sector fails, because the kernel reads the sector first.
            replace_file(self._file_system, path, content[:offset] + data + suffix)
            return next_index
        self._write_records(segment, offset, data)
        if ends_segment:  # A torn write may follow its last record.
            self._file_system.truncate(path, end)
            self._file_system.sync(path)
        return next_index

    def _is_segment_full(self, segment: int, size: int, next_index: int) -> bool:
        return size >= self.max_segment_bytes or next_index - segment >= self.max_segment_entries

    def _write_records(self, segment: int, offset: int, data: bytes) -> None:
        path = get_segment_path(segment)
        self._file_system.write_durably(path, offset, [data])
        if offset == 0:
            self._file_system.sync(LOG_DIRECTORY)
