"""Reads those of a client's records that belong to one segment of the run.

The scan for segment 0 reads the whole files, and indexes the byte ranges that later segments need. So the
records may be in any order, and those that a running client appends afterwards are ignored.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Generic, NamedTuple, Protocol, TypeVar

import msgspec

from gpsl.client.records import MAX_HEADER_BYTES, _decode_header
from gpsl.errors import GpslError
from gpsl.storage.records import RECORD_HEADER, iterate_record_blocks, iterate_records


class _LinkedRecord(Protocol):
    link_count: int


Record = TypeVar("Record", bound=_LinkedRecord)


@dataclass
class FileIndex:
    """Where one file has the records of each segment."""

    path: Path
    last_link_count: int = 0
    """The link count of the file's last record."""
    byte_ranges: dict[int, list[tuple[int, int]]] = field(default_factory=dict)
    """By segment."""

    def add_range(self, segment: int, start: int, stop: int) -> None:
        ranges = self.byte_ranges.setdefault(segment, [])
        ranges.append((ranges.pop()[0] if ranges and ranges[-1][1] == start else start, stop))


class ScannedFile(NamedTuple, Generic[Record]):
    file_index: FileIndex
    records: list[Record]
    """The records of one segment, in the file's order."""


@dataclass
class RecordScanner(Generic[Record]):
    file_pattern: str
    decoder: msgspec.msgpack.Decoder[Record]
    batch_size: int
    find_segments: Callable[[list[Record]], range]
    """Returns the smallest range with the indices of all segments that need any of the records."""

    def scan_directory(self, directory: Path, client_name: str) -> list[ScannedFile[Record]]:
        """Return each file that has a header, oldest first, with its records of segment 0."""
        files = []
        for path in sorted(directory.glob(self.file_pattern)):
            with path.open("rb") as file:
                prefix = file.read(MAX_HEADER_BYTES)
            if not (header := _decode_header(path, iterate_records(prefix))):
                continue
            if (header.client_name, header.batch_size) != (client_name, self.batch_size):
                raise GpslError(
                    f"they belong to {header.client_name!r} with batch_size = {header.batch_size}"
                )
            files.append(self._scan_file(path, RECORD_HEADER.size + RECORD_HEADER.unpack_from(prefix)[0]))
        return files

    def read_segment(self, index: FileIndex, segment: int) -> ScannedFile[Record]:
        """Return the file's records of a `segment` after the first."""
        records = []
        for byte_range in index.byte_ranges.get(segment, ()):
            for _, payloads in iterate_record_blocks(index.path, *byte_range):
                block = list(map(self.decoder.decode, payloads))
                records += self._select_records(block, self.find_segments(block), segment)
        return ScannedFile(index, records)

    def _scan_file(self, path: Path, start: int) -> ScannedFile[Record]:
        index, records = FileIndex(path), []
        for stop, payloads in iterate_record_blocks(path, start, path.stat().st_size):
            block = list(map(self.decoder.decode, payloads))
            segments = self.find_segments(block)
            records += self._select_records(block, segments, 0)
            for segment in filter(None, segments):
                index.add_range(segment, start, stop)
            start, index.last_link_count = stop, block[-1].link_count
        return ScannedFile(index, records)

    def _select_records(self, block: list[Record], segments: range, segment: int) -> list[Record]:
        """Bisect a `block` of several `segments`. Its records are nearly sorted, so few halves are mixed."""
        if segment not in segments:
            return []
        if len(segments) == 1 or len(block) == 1:
            return block
        halves = block[: len(block) // 2], block[len(block) // 2 :]
        first, second = (self._select_records(half, self.find_segments(half), segment) for half in halves)
        return first + second
