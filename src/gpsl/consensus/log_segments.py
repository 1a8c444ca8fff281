"""The log on disk: segment files `log/<first index>.log`, each a sequence of records.

A record's payload is a uint8 format version, the uint64 commit index known when it was written (at most
its own index) and the `Entry` in MessagePack. An entry's record has the same size on every replica, so a
corrupt one can be overwritten in place.
"""

import re
import struct
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from itertools import islice
from pathlib import Path

import msgspec

from gpsl.consensus.interface import Entry
from gpsl.storage.files import FileSystem, LocalFileSystem, StorageError
from gpsl.storage.records import RECORD_HEADER, encode_record, iterate_records

LOG_DIRECTORY = "log"
LOG_VERSION = 1

_PREFIX = struct.Struct("<BQ")
_SEGMENT_NAME = re.compile(r"[0-9]{20}\.log")
_decoder = msgspec.msgpack.Decoder(Entry)


class CorruptLogError(StorageError):
    """The record of `index` is missing or fails its checksum."""

    def __init__(self, index: int, path: str) -> None:
        super().__init__(f"log record {index} in {path} is corrupt or missing")
        self.index = index


def get_segment_path(first_index: int) -> str:
    return f"{LOG_DIRECTORY}/{first_index:020}.log"


def list_segments(file_system: FileSystem) -> list[int]:
    """Return the first index of each segment, in order."""
    names = file_system.list_directory(LOG_DIRECTORY)
    return sorted(int(name[:20]) for name in names if _SEGMENT_NAME.fullmatch(name))


def _find_segment(segments: list[int], index: int) -> int:
    position = bisect_right(segments, index)
    return segments[position - 1] if position else 1


def _read_segment(file_system: FileSystem, segment: int) -> bytes:
    try:
        return file_system.read(get_segment_path(segment))
    except FileNotFoundError:
        return b""


def _find_offset(content: bytes, segment: int, index: int) -> int:
    """Return the offset of record `index`. The preceding records of the segment must be valid."""
    sizes = [len(payload) for payload in islice(iterate_records(content), index - segment)]
    if segment + len(sizes) < index:
        raise CorruptLogError(segment + len(sizes), get_segment_path(segment))
    return sum(sizes) + RECORD_HEADER.size * len(sizes)


def _encode_entry(entry: Entry, commit_index: int) -> bytes:
    prefix = _PREFIX.pack(LOG_VERSION, min(commit_index, entry.index))
    return encode_record(prefix + msgspec.msgpack.encode(entry))


def scan_log(
    file_system: FileSystem, first_index: int, last_index: int | None
) -> Iterator[tuple[Entry, int]]:
    """Yield entries, each with the commit index in its record.

    An invalid record ends the iteration if `last_index` is None, and raises `CorruptLogError` otherwise.
    """
    if last_index is not None and last_index < first_index:
        return
    segments = list_segments(file_system)
    index = _find_segment(segments, first_index)
    while True:
        segment = index
        for payload in iterate_records(_read_segment(file_system, segment)):
            if index >= first_index:
                if payload[0] != LOG_VERSION:
                    path = get_segment_path(segment)
                    raise StorageError(f"{path} has format version {payload[0]}, expected {LOG_VERSION}")
                entry = _decoder.decode(payload[_PREFIX.size :])
                if entry.index != index:
                    break
                yield entry, _PREFIX.unpack_from(payload)[1]
                if index == last_index:
                    return
            index += 1
        if index == segment or _find_segment(segments, index) != index:
            break
    if last_index is not None:
        raise CorruptLogError(index, get_segment_path(segment))


def is_committed_by_later_record(file_system: FileSystem, index: int) -> bool:
    """Return whether a valid record behind the invalid record `index` states that `index` was committed.

    A torn final write has no such record, so this tells corruption from a crash.
    """
    segments = list_segments(file_system)
    first_segment = _find_segment(segments, index)
    for segment in (segment for segment in segments if segment >= first_segment):
        content = _read_segment(file_system, segment)
        offset = _find_offset(content, segment, index) if segment == first_segment else 0
        while (version_offset := content.find(LOG_VERSION, offset + RECORD_HEADER.size)) >= 0:
            offset = version_offset - RECORD_HEADER.size
            for payload in iterate_records(memoryview(content)[offset:]):
                if _PREFIX.unpack_from(payload)[1] >= index:
                    return True
            offset += 1
    return False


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
        self._segment = _find_segment(segments, next_index)
        content = _read_segment(self._file_system, self._segment)
        self._offset = _find_offset(content, self._segment, next_index)
        for segment in reversed(segments):
            if segment > self._segment:
                self._file_system.delete(get_segment_path(segment))
        self._file_system.sync(LOG_DIRECTORY)
        if content:
            self._file_system.truncate(get_segment_path(self._segment), self._offset)
            self._file_system.sync(get_segment_path(self._segment))
        self._next_index = next_index
        has_removed_data = len(content) > self._offset or max(segments, default=1) > self._segment
        return get_segment_path(self._segment) if has_removed_data else None

    def append(self, entries: Sequence[Entry], commit_index: int) -> None:
        """Write `entries` with one fsync, in place of any records from the first entry's index on."""
        first_index = entries[0].index
        if first_index != self._next_index:
            self.truncate(first_index)
        self._next_index = None
        if self._offset >= self.max_segment_bytes or first_index - self._segment >= self.max_segment_entries:
            self._segment, self._offset = first_index, 0
        data = b"".join(_encode_entry(entry, commit_index) for entry in entries)
        self._write_records(self._segment, self._offset, data)
        self._offset += len(data)
        self._next_index = entries[-1].index + 1

    def repair(self, entries: Sequence[Entry]) -> None:
        """Overwrite the records of committed `entries`, up to the end of the first entry's segment."""
        segments = list_segments(self._file_system)
        segment = _find_segment(segments, entries[0].index)
        offset = _find_offset(_read_segment(self._file_system, segment), segment, entries[0].index)
        records = [
            _encode_entry(entry, entry.index)
            for entry in entries
            if _find_segment(segments, entry.index) == segment
        ]
        self._write_records(segment, offset, b"".join(records))

    def _write_records(self, segment: int, offset: int, data: bytes) -> None:
        path = get_segment_path(segment)
        self._file_system.write_durably(path, offset, [data])
        if offset == 0:
            self._file_system.sync(LOG_DIRECTORY)
