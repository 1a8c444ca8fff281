"""The pixel digests of the images that a client has loaded for training. They identify copies under any name.

Each run has a file of `_Record`s in MessagePack, framed by `gpsl.storage.records`. A record is on disk before
the reply with its images is sent. The digests never leave the client.

After a state loss, each training sample's key counts as lost until a record has its digest again.
So it does after a *gap*: the rest of a file from a corrupt record on, or a file that was deleted.
Format 1 lacks the last two fields of a record.
"""

import hashlib
import logging
import os
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from gpsl.data.pixel_digests import ImageSize
from gpsl.ledger.commands import InvalidatedWindowRange
from gpsl.storage.files import create_directory, write_file_atomically
from gpsl.storage.records import RECORD_HEADER, encode_record, iterate_records, read_payloads_after

logger = logging.getLogger(__name__)

TRAINED_IMAGES_DIRECTORY_NAME = "trained-images"
_UPLOAD_STEP = 2**62


class _Record(msgspec.Struct, frozen=True, array_like=True):
    format_version: Literal[1, 2]
    attempt: int
    completed_steps: int
    digests: dict[int, ImageSize]
    lost_keys: frozenset[int] = frozenset()
    restored_keys: frozenset[int] = frozenset()
    uploaded_ranks: tuple[int, int, int] | None = None
    """The epoch, start and stop of an uploaded chunk. Its `completed_steps` only sorts it after windows."""
    gap_id: bytes = b""
    """Set if this record replaces lost ones."""
    replaced_gap_ids: frozenset[bytes] = frozenset()
    """The gaps that `lost_keys` stand for."""

    def is_withdrawn(self, invalidated_ranges: Sequence[InvalidatedWindowRange]) -> bool:
        return any(entry.contains_window(self.attempt, self.completed_steps) for entry in invalidated_ranges)


class TrainedImages:
    def __init__(
        self,
        state_directory: Path,
        run_id: bytes,
        read_invalidated_ranges: Callable[[], Sequence[InvalidatedWindowRange]],
        is_synced: bool,
    ) -> None:
        self._path = state_directory / TRAINED_IMAGES_DIRECTORY_NAME / run_id.hex()
        self._read_invalidated_ranges = read_invalidated_ranges
        self._is_synced = is_synced
        self._first_steps: dict[int, int] | None = None
        """The lowest `completed_steps` of each digest in the file. None until the file has been checked."""
        self._has_had_file = False
        self.lost_keys = _replay_lost_keys(_read_records(self._path))
        """Of the samples that may have been trained on, and whose digests are not in the file."""

    def create_file(self) -> None:
        self._append_record(_Record(2, 0, -1, {}))
        self.expect_file()

    def expect_file(self) -> None:
        """From now on, a missing file is a gap. It may have been deleted while the client was stopped."""
        self._has_had_file = True

    def add_images(self, digests: dict[int, ImageSize], attempt: int, completed_steps: int) -> None:
        """Store the `digests` of a window, unless an earlier window has had them."""
        self._append_record(_Record(2, attempt, completed_steps, digests))

    def add_uploaded_images(
        self, digests: dict[int, ImageSize], epoch: int, start_rank: int, stop_rank: int
    ) -> None:
        """Store the `digests` of an uploaded chunk, unless a window or an earlier epoch has had them."""
        self._append_record(
            _Record(2, 0, _UPLOAD_STEP + epoch, digests, uploaded_ranks=(epoch, start_rank, stop_rank))
        )

    def add_lost_keys(self, keys: Iterable[int], source_names: Iterable[str]) -> None:
        """Add those of `keys` that none of the runs `source_names` has restored."""
        known_keys = [record.lost_keys for record in _read_records(self._path)]
        known_keys += [record.restored_keys for record in self._read_other_records(source_names)]
        if added_keys := frozenset(keys).difference(*known_keys):
            self._append_record(_Record(2, 0, -1, {}, lost_keys=added_keys))
            self.lost_keys |= added_keys

    def inherit_lost_keys(self, source_names: Iterable[str]) -> None:
        """Add the keys that one of these runs has lost, and that none of them has restored."""
        self.add_lost_keys(_find_lost_keys(self._read_other_records(source_names)), ())

    def find_gaps(self, source_names: Iterable[str]) -> frozenset[bytes]:
        """Return the ids of the gaps in this run and the runs `source_names` that no lost keys stand for."""
        if (self._first_steps or self._has_had_file) and not self._path.exists():
            self._first_steps = self._open_file(is_deleted=True)
        records = [*_read_records(self._path), *self._read_other_records(source_names)]
        gap_ids = frozenset(record.gap_id for record in records if record.gap_id)
        return gap_ids.difference(*(record.replaced_gap_ids for record in records))

    def replace_gaps(self, gap_ids: frozenset[bytes], keys: Iterable[int]) -> None:
        """`keys` are those of all samples whose digests the gaps may have had."""
        self._first_steps = None  # A record behind the corrupt one would be unreadable.
        self._append_record(record := _Record(2, 0, -1, {}, frozenset(keys), replaced_gap_ids=gap_ids))
        self.lost_keys |= record.lost_keys

    def add_restored_images(self, digests: dict[int, ImageSize], keys: Iterable[int]) -> None:
        """If any of `keys` is lost, store their `digests` as trained before the first step."""
        if restored_keys := frozenset(self.lost_keys.intersection(keys)):
            self._append_record(_Record(2, 0, -1, digests, restored_keys=restored_keys))
            self.lost_keys -= restored_keys

    def _append_record(self, record: _Record) -> None:
        digests, completed_steps = record.digests, record.completed_steps
        first_steps, self._first_steps = self._first_steps, None
        if first_steps is None or not self._path.exists():
            first_steps = self._open_file(
                is_deleted=bool(first_steps or self._has_had_file) and not self._path.exists()
            )
        known_step = completed_steps - bool(record.uploaded_ranks)  # An epoch uses its chunks in any order.
        added = {d: size for d, size in digests.items() if first_steps.get(d, 2**63) > known_step}
        if added or record.replaced_gap_ids or record.lost_keys or record.restored_keys:
            with self._path.open("ab") as file:
                file.write(encode_record(msgspec.msgpack.encode(replace(record, digests=added))))
                file.flush()
                if self._is_synced:
                    os.fdatasync(file.fileno())
        first_steps.update(dict.fromkeys(added, completed_steps))
        self._first_steps = first_steps

    def handle_invalidated_range(self) -> None:
        """The images of withdrawn windows must be stored again when they are used."""
        self._first_steps = None

    def read_images(
        self, step: int, source_names: Iterable[str], has_used_rank: Callable[[int, int, int], bool]
    ) -> dict[int, ImageSize]:
        """Return the digests of the windows that began before `step`, and of some uploaded chunks.

        `has_used_rank` selects those by their epoch, start rank and stop rank. All digests of the runs
        `source_names` are included.
        """
        invalidated_ranges = self._read_invalidated_ranges() if self._path.exists() else ()
        records = [
            record
            for record in _read_records(self._path)
            if (record.completed_steps < step and not record.is_withdrawn(invalidated_ranges))
            or (record.uploaded_ranks and has_used_rank(*record.uploaded_ranks))
        ]
        records += self._read_other_records(source_names)
        return {digest: size for record in records for digest, size in record.digests.items()}

    def _read_other_records(self, run_names: Iterable[str]) -> list[_Record]:
        return [record for name in run_names for record in _read_records(self._path.with_name(name))]

    def _open_file(self, is_deleted: bool) -> dict[int, int]:
        """Write the file again without a torn record, which would hide those after it."""
        records, invalidated_ranges = _read_records(self._path), self._read_invalidated_ranges()
        records += [_build_gap(self._path, os.urandom(16))] if is_deleted else ()
        create_directory(self._path.parent)
        write_file_atomically(self._path, b"".join(map(encode_record, map(msgspec.msgpack.encode, records))))
        return {
            digest: record.completed_steps
            for record in sorted(records, key=lambda record: -record.completed_steps)
            if not record.is_withdrawn(invalidated_ranges)
            for digest in record.digests
        }


def _find_lost_keys(records: Sequence[_Record]) -> set[int]:
    lost_keys = {key for record in records for key in record.lost_keys}
    return lost_keys - {key for record in records for key in record.restored_keys}


def _replay_lost_keys(records: Sequence[_Record]) -> set[int]:
    """Like `_find_lost_keys`, for one file, in which a gap can lose a restored key again."""
    lost_keys: set[int] = set()
    for record in records:
        lost_keys |= record.lost_keys
        lost_keys -= record.restored_keys
    return lost_keys


def _read_records(path: Path) -> list[_Record]:
    content = path.read_bytes() if path.exists() else b""
    payloads = list(iterate_records(content))
    records = list(map(msgspec.msgpack.Decoder(_Record).decode, payloads))
    offset = sum(RECORD_HEADER.size + len(payload) for payload in payloads)
    if offset < len(content) and (not _is_torn(content[offset:]) or read_payloads_after(path, offset)):
        records.append(_build_gap(path, hashlib.sha256(content[offset:]).digest()[:16]))
    return records


def _is_torn(tail: bytes) -> bool:
    """Return whether `tail` may be an interrupted write. No reply has followed that, so it loses nothing."""
    if len(tail) < RECORD_HEADER.size or not any(tail):
        return True
    length, checksum = RECORD_HEADER.unpack_from(tail)
    whole_length, whole_checksum = RECORD_HEADER.unpack_from(encode_record(tail[RECORD_HEADER.size :]))
    return bool(length > whole_length and checksum != whole_checksum)


def _build_gap(path: Path, gap_id: bytes) -> _Record:
    logger.warning("%s is corrupt or was deleted, so validation decodes the training images again", path)
    return _Record(2, 0, -1, {}, gap_id=gap_id)
