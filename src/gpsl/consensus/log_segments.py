"""The log on disk: segment files `log/<first index>.log`, each a sequence of records.

A record's payload is a uint8 format version, the uint64 commit index known when it was written (at most
its own index) and the `Entry` in MessagePack. An entry's record has the same size on every replica, so a
corrupt one can be overwritten in place. It names its own index, so the records behind a corrupt one stay
readable. The intact records on a disk always belong to one Raft log.

Only an entry with a replica set has version 2. Version 1 lacks that field.
"""

import re
import struct
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from gpsl.consensus.interface import Entry
from gpsl.storage.files import FileSystem, LocalFileSystem, StorageError
from gpsl.storage.records import RECORD_HEADER, encode_record, iterate_records

LOG_DIRECTORY = "log"
LOG_VERSION = 2

_PREFIX = struct.Struct("<BQ")
_SEGMENT_NAME = re.compile(r"[0-9]{20}\.log")
_PAYLOAD_START = re.compile(rb"[\x01-%c].{8}[\x90-\x9f]" % LOG_VERSION, re.DOTALL)
"""The prefix and the first byte of a MessagePack array."""
_decoder = msgspec.msgpack.Decoder(Entry)


class CorruptLogError(StorageError):
    """The record of `index` is missing or fails its checksum."""

    def __init__(self, index: int, path: str) -> None:
        super().__init__(f"log record {index} in {path} is corrupt or missing")
        self.index = index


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


def _read_segment(file_system: FileSystem, segment: int) -> bytes:
    try:
        return file_system.read(get_segment_path(segment))
    except FileNotFoundError:
        return b""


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
    version, fields = (LOG_VERSION, entry) if entry.replicas else (1, msgspec.structs.astuple(entry)[:-1])
    prefix = _PREFIX.pack(version, min(commit_index, entry.index))
    return encode_record(prefix + msgspec.msgpack.encode(fields))


def scan_intact_records(file_system: FileSystem, first_index: int) -> Iterator[tuple[Entry, int]]:
    """Yield the entry and the commit index of each intact record from `first_index` on."""
    segments = list_segments(file_system)
    for segment in segments[max(bisect_right(segments, first_index) - 1, 0) :]:
        content = _read_segment(file_system, segment)
        for index, start, end in _locate_records(content, segment):
            if index >= first_index:
                payload = memoryview(content)[start + RECORD_HEADER.size : end]
                if not 1 <= payload[0] <= LOG_VERSION:
                    path = get_segment_path(segment)
                    raise StorageError(f"{path} has format version {payload[0]}, expected 1 to {LOG_VERSION}")
                if (entry := _decoder.decode(payload[_PREFIX.size :])).index == index:
                    yield entry, _PREFIX.unpack_from(payload)[1]


def scan_log(
    file_system: FileSystem, first_index: int, last_index: int | None
) -> Iterator[tuple[Entry, int]]:
    """Like `scan_intact_records`, for consecutive entries.

    An invalid record ends the iteration if `last_index` is None, and raises `CorruptLogError` otherwise.
    """
    if last_index is not None and last_index < first_index:
        return
    index = first_index
    for entry, commit_index in scan_intact_records(file_system, first_index):
        if entry.index != index:
            break
        yield entry, commit_index
        if index == last_index:
            return
        index += 1
    if last_index is not None:
        raise locate_corruption(file_system, index)


def locate_corruption(file_system: FileSystem, index: int) -> CorruptLogError:
    """Return the error for the first of the consecutive invalid records of a segment that include `index`."""
    segment = find_segment(list_segments(file_system), index)
    records = _locate_records(_read_segment(file_system, segment), segment)
    last_index = max((r.entry_index for r in records if r.entry_index < index), default=segment - 1)
    return CorruptLogError(last_index + 1, get_segment_path(segment))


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
        path, content = get_segment_path(self._segment), _read_segment(self._file_system, self._segment)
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

    def repair(self, entries: Sequence[Entry], commit_index: int) -> int:
        """Write the consecutive `entries` up to the next intact record or segment. Return the index there."""
        segments, first_index = list_segments(self._file_system), entries[0].index
        segment = find_segment(segments, first_index)
        content = _read_segment(self._file_system, segment)
        records = list(_locate_records(content, segment))
        if (offset := _find_offset(records, segment, first_index)) is None:
            raise locate_corruption(self._file_system, first_index - 1)
        limits = [record.entry_index for record in records if record.entry_index >= first_index]
        limits += [start for start in segments if start > segment]
        next_index = min([entries[-1].index + 1, *limits])
        if offset == len(content) and self._is_segment_full(segment, offset, first_index):
            segment, offset = first_index, 0  # The segment that followed is missing.
        data = b"".join(_encode_entry(entry, commit_index) for entry in entries[: next_index - first_index])
        self._write_records(segment, offset, data)
        if next_index in segments and next_index > segment:  # A torn write may follow its last record.
            self._file_system.truncate(get_segment_path(segment), offset + len(data))
            self._file_system.sync(get_segment_path(segment))
        return next_index

    def _is_segment_full(self, segment: int, size: int, next_index: int) -> bool:
        return size >= self.max_segment_bytes or next_index - segment >= self.max_segment_entries

    def _write_records(self, segment: int, offset: int, data: bytes) -> None:
        path = get_segment_path(segment)
        self._file_system.write_durably(path, offset, [data])
        if offset == 0:
            self._file_system.sync(LOG_DIRECTORY)
