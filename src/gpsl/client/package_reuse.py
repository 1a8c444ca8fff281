"""Finds the parts of a Task package that the client's previous package already has."""

import contextlib
import itertools
from pathlib import Path
from typing import NamedTuple

from gpsl.deployment.packages.archive import PackageError, list_segments
from gpsl.settings import ArchiveSegment, TaskPackage


class ReusableRange(NamedTuple):
    start: int
    end: int
    """Both are offsets in the new archive."""
    path: Path
    source_offset: int
    """That of `start` in the file `path`."""

    def read_content(self, offset: int) -> bytes:
        """Return the new archive's bytes from `offset` to `end`."""
        with self.path.open("rb") as source:
            source.seek(self.source_offset + offset - self.start)
            return source.read(self.end - offset)


def find_reusable_ranges(package: TaskPackage, archive_paths: list[Path]) -> list[ReusableRange]:
    """Return them in ascending order. An unreadable or damaged archive only makes the download longer."""
    if sum(segment.byte_count for segment in package.segments) != package.byte_count:
        return []
    sources: dict[ArchiveSegment, tuple[Path, int]] = {}
    for path in archive_paths:
        with contextlib.suppress(OSError, PackageError):
            segments = list_segments(path.read_bytes())
            sources |= {segment: (path, offset) for segment, offset in _add_offsets(segments)}
    return [
        ReusableRange(offset, offset + segment.byte_count, *sources[segment])
        for segment, offset in _add_offsets(package.segments)
        if segment in sources
    ]


def _add_offsets(segments: tuple[ArchiveSegment, ...]) -> list[tuple[ArchiveSegment, int]]:
    offsets = itertools.accumulate((segment.byte_count for segment in segments), initial=0)
    return list(zip(segments, offsets, strict=False))
