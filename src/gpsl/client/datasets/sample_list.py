"""A client's list of samples for one epoch, which a committed digest pins.

If the Task gives sample ids, the list is the sorted ids. It is saved under its digest, so a reordered or
extended dataset still resolves it. Without ids, the list is the dataset's indices.

Format 1 is MessagePack: the version, then the ids or their count. Its digest is its SHA-256. Format 2 appends
a secret salt, without which nobody can test a guessed id. Its digest is `_SALTED_PREFIX`, 4 bytes that
identify the salt, a check byte, and the first 23 bytes of its SHA-256. Format 3 is a list that was rebuilt
without its salt. Its last field is a SHA-256 of the committed digest and the ids.
"""

import copy
import hashlib
import itertools
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Self

import msgspec
import numpy as np

from gpsl.errors import SAMPLE_LIST_CHANGED, GpslError, TaskError
from gpsl.sampling.draws import Array
from gpsl.storage.files import create_directory, write_file_atomically

SAMPLE_LIST_FORMAT_VERSION = 2
REBUILT_LIST_FORMAT_VERSION = 3
SAMPLE_LISTS_DIRECTORY_NAME = "sample-lists"
MISSING_ROW = -1
MIN_IDS_FOR_CHECK_BYTE = 100
"""The check byte is an unsalted hash of the ids. For fewer it is 0, because it would narrow them down."""
MAX_GUESSED_IDS = 10**8
"""Hashing them takes a few seconds."""
_SALTED_PREFIX = b"salt"
_SALT_ID, _CHECK_BYTE = slice(4, 8), 8


class SampleListChangedError(GpslError):
    """The client cannot reproduce the sample list that it committed for the epoch."""


class _SavedList(msgspec.Struct, array_like=True):
    format_version: int
    ids: list[str]
    salt: bytes = b""
    checksum: bytes = b""


class SampleList:
    def __init__(
        self, ids: list[str] | None, sample_count: int, row_by_id: dict[str, int], salt: bytes = b""
    ) -> None:
        self.ids = ids
        self._salt = salt
        self.sample_count = sample_count
        self._row_by_id = row_by_id
        self._rows = None if ids is None else self._find_rows(ids)
        self.digest = _compute_digest(sample_count if ids is None else ids, salt)

    @classmethod
    def from_dataset(cls, row_count: int, sample_ids: Sequence[str] | None, salt: bytes = b"") -> Self:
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
        return cls(sorted(ids), row_count, row_by_id, salt)

    def resolve_digest(self, digest: bytes, sample_count: int, directory: Path) -> "SampleList":
        """Return the list with `digest`, mapped to the rows of the dataset behind this list."""
        if digest == self.digest:
            self.save(directory)
            return self
        if self.ids is not None:
            if (ids := read_sample_ids(directory, digest)) is not None:
                return SampleList(ids, len(ids), self._row_by_id)
            if (unsalted := SampleList(self.ids, self.sample_count, self._row_by_id)).digest == digest:
                unsalted.save(directory)
                return unsalted
            # With a new key on an empty disk, the count, the check byte and the content probes are left.
            has_other_salt = digest.startswith(_SALTED_PREFIX) and digest[_SALT_ID] != self.digest[_SALT_ID]
            if has_other_salt and (sample_count, digest[_CHECK_BYTE]) == (
                len(self.ids),
                self.digest[_CHECK_BYTE],
            ):
                return self
        raise SampleListChangedError(SAMPLE_LIST_CHANGED)

    def remove_added_samples(self, digest: bytes, sample_count: int) -> "SampleList":
        """Guess a lost list of `sample_count` ids, for `resolve_digest` to verify.

        It is found if the added samples are the dataset's first or last rows, or adjacent in sorted order.
        """
        if self.ids is None or (added_count := self.sample_count - sample_count) <= 0:
            return self
        rows, ids = list(self._row_by_id), self.ids
        appended = sorted(rows[:sample_count])
        candidates = itertools.chain(
            [appended, sorted(rows[added_count:]), ids[added_count:]],
            (ids[:start] + ids[start + added_count :] for start in range(sample_count, 0, -1)),
        )
        guesses = itertools.islice(candidates, 4 + MAX_GUESSED_IDS // self.sample_count)
        former_ids = next(
            (guess for guess in guesses if _compute_digest(guess, self._salt) == digest), appended
        )
        return SampleList(former_ids, sample_count, self._row_by_id, self._salt)

    def save(self, directory: Path) -> None:
        if self.ids is not None and read_sample_ids(directory, self.digest) is None:
            create_directory(directory)
            write_file_atomically(directory / self.digest.hex(), _encode_list(self.ids, self._salt))

    def save_as(self, digest: bytes, directory: Path) -> None:
        """Save a list that has been accepted, with its content probes, for another salt's `digest`."""
        if self.ids is not None and digest != self.digest and read_sample_ids(directory, digest) is None:
            create_directory(directory)
            saved = _SavedList(
                REBUILT_LIST_FORMAT_VERSION, self.ids, b"", _compute_checksum(self.ids, digest)
            )
            write_file_atomically(directory / digest.hex(), msgspec.msgpack.encode(saved))

    def get_rows(self, indices: Array) -> Array:
        """Return the dataset row of each index, or `MISSING_ROW` for a sample that was removed."""
        return indices.astype(np.int64) if self._rows is None else self._rows[indices]

    def relocate_samples(self, current_ids: list[str]) -> "SampleList":
        """Return this list with the rows of `current_ids`, the ids that its samples have in the dataset."""
        relocated = copy.copy(self)
        relocated._rows = self._find_rows(current_ids)
        return relocated

    def _find_rows(self, ids: list[str]) -> Array:
        return np.array([self._row_by_id.get(id_, MISSING_ROW) for id_ in ids], np.int64)

    def has_order(self, sample_ids: Sequence[str] | None) -> bool:
        """Return whether the dataset's rows had `sample_ids` when this list was built."""
        return sample_ids is not None and list(map(str, sample_ids)) == list(self._row_by_id)

    def describe_sample(self, index: int) -> str:
        return f"dataset index {index}" if self.ids is None else f"sample {self.ids[index]!r}"

    def translate_indices(self, indices: Sequence[int], target: "SampleList") -> list[int]:
        """Return the indices in `target` of those of the given samples that it contains."""
        if self.ids is None or target.ids is None:
            return [index for index in indices if index < target.sample_count]
        ids = {self.ids[index] for index in indices}
        return [index for index, sample_id in enumerate(target.ids) if sample_id in ids]


def derive_salt(private_key: bytes) -> bytes:
    """A client whose state directory is lost still has its bundle."""
    return hashlib.sha256(b"gpsl sample list salt" + private_key).digest()


def is_digest_of_ids(digest: bytes) -> bool:
    """A digest of format 1 does not show whether its list has ids."""
    return digest.startswith(_SALTED_PREFIX)


def read_sample_ids(directory: Path, digest: bytes) -> list[str] | None:
    """Return the saved list with `digest`, or None if it is missing, unreadable or damaged."""
    try:
        saved = msgspec.msgpack.decode((directory / digest.hex()).read_bytes(), type=_SavedList)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError):
        return None
    if saved.checksum:
        return saved.ids if saved.checksum == _compute_checksum(saved.ids, digest) else None
    return saved.ids if _compute_digest(saved.ids, saved.salt) == digest else None


def _compute_checksum(ids: list[str], digest: bytes) -> bytes:
    return hashlib.sha256(digest + _encode_list(ids, b"")).digest()


def _encode_list(samples: list[str] | int, salt: bytes) -> bytes:
    return msgspec.msgpack.encode([SAMPLE_LIST_FORMAT_VERSION, samples, salt] if salt else [1, samples])


def _compute_digest(samples: list[str] | int, salt: bytes) -> bytes:
    digest = hashlib.sha256(_encode_list(samples, salt)).digest()
    if isinstance(samples, int) or not salt:
        return digest
    check_byte = _compute_digest(samples, b"")[:1] if len(samples) >= MIN_IDS_FOR_CHECK_BYTE else b"\0"
    return _SALTED_PREFIX + hashlib.sha256(salt).digest()[:4] + check_byte + digest[:23]
