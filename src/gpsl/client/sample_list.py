"""A client's list of samples for one epoch, which a committed digest pins.

If the Task gives sample ids, the list is the sorted ids. It is saved under its digest, so a reordered or
extended dataset still resolves it. Format 1 is MessagePack: the version, then the ids. Without ids, the list
is the dataset's indices, and its digest covers their count.
"""

import hashlib
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Self

import msgspec
import numpy as np

from gpsl.errors import SAMPLE_LIST_CHANGED, GpslError, TaskError
from gpsl.sampling.draws import Array
from gpsl.storage.files import create_directory, write_file_atomically

SAMPLE_LIST_FORMAT_VERSION = 1
SAMPLE_LISTS_DIRECTORY_NAME = "sample-lists"
MISSING_ROW = -1


class SampleListChangedError(GpslError):
    """The client cannot reproduce the sample list that it committed for the epoch."""


class SampleList:
    def __init__(self, ids: list[str] | None, sample_count: int, row_by_id: dict[str, int]) -> None:
        self.ids = ids
        self.sample_count = sample_count
        self._rows = (
            None if ids is None else np.array([row_by_id.get(id_, MISSING_ROW) for id_ in ids], np.int64)
        )
        self._row_by_id = row_by_id
        self.digest = hashlib.sha256(self._encode()).digest()

    @classmethod
    def from_dataset(cls, row_count: int, sample_ids: Sequence[str] | None) -> Self:
        if sample_ids is None:
            return cls(None, row_count, {})
        ids = [str(sample_id) for sample_id in sample_ids]
        row_by_id = {sample_id: row for row, sample_id in enumerate(ids)}
        if len(ids) != row_count:
            raise TaskError(f"get_sample_ids returned {len(ids)} ids for {row_count} samples")
        if len(row_by_id) != row_count:
            raise TaskError(
                f"get_sample_ids repeats an id in row {ids.index(Counter(ids).most_common(1)[0][0])}"
            )
        return cls(sorted(ids), row_count, row_by_id)

    def resolve_digest(self, digest: bytes, directory: Path) -> "SampleList":
        """Return the list with `digest`, mapped to the rows of the dataset behind this list."""
        if digest == self.digest:
            self.save(directory)
            return self
        ids = None if self.ids is None else read_sample_ids(directory, digest)
        if ids is None:
            raise SampleListChangedError(SAMPLE_LIST_CHANGED)
        return SampleList(ids, len(ids), self._row_by_id)

    def save(self, directory: Path) -> None:
        if self.ids is not None and read_sample_ids(directory, self.digest) is None:
            create_directory(directory)
            write_file_atomically(directory / self.digest.hex(), self._encode())

    def get_rows(self, indices: Array) -> Array:
        """Return the dataset row of each index, or `MISSING_ROW` for a sample that was removed."""
        return indices.astype(np.int64) if self._rows is None else self._rows[indices]

    def describe_sample(self, index: int) -> str:
        return f"dataset index {index}" if self.ids is None else f"sample {self.ids[index]!r}"

    def translate_indices(self, indices: Sequence[int], target: "SampleList") -> list[int]:
        """Return the indices in `target` of those of the given samples that it contains."""
        if self.ids is None or target.ids is None:
            return [index for index in indices if index < target.sample_count]
        ids = {self.ids[index] for index in indices}
        return [index for index, sample_id in enumerate(target.ids) if sample_id in ids]

    def _encode(self) -> bytes:
        return msgspec.msgpack.encode(
            [SAMPLE_LIST_FORMAT_VERSION, self.sample_count if self.ids is None else self.ids]
        )


def read_sample_ids(directory: Path, digest: bytes) -> list[str] | None:
    """Return the saved list with `digest`, or None if it is missing or damaged."""
    try:
        content = (directory / digest.hex()).read_bytes()
    except FileNotFoundError:
        return None
    if hashlib.sha256(content).digest() != digest:
        return None
    return msgspec.msgpack.decode(content, type=tuple[int, list[str]])[1]
