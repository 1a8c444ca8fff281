"""Keeps a dataset without ids from repeating a sample within an epoch, even across a restart.

An index names a sample only while the data keeps its order. So the client logs the fingerprint of every row
before it sends that row. If an input recurs under another index, the earlier index is loaded again. If that
still has the input, the two samples are duplicates. Otherwise the sample has moved, and is not sent.
N uses without a repetition omit none of N samples, so no pass over the whole dataset is needed.
A log from a backup lacks the later uses. They are restored from a *snapshot*, which the inventory has saved.
A damaged record is read from the log's *copy*, an unsynced file that has each record at the same offset.

Format 1 of all three is a sequence of `gpsl.storage.records` of equal size, whose payload is `_ENTRY`.
"""

import contextlib
import functools
import hashlib
import logging
import os
import struct
import time
import weakref
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import torch

from gpsl.client.datasets.row_fingerprints import RowFingerprints
from gpsl.client.datasets.sample_list import SampleList, SampleListChangedError
from gpsl.client.datasets.sample_loader import SampleLoader, raise_if_host_error
from gpsl.client.datasets.sample_search import (
    HASH_BYTES,
    compute_batch_fingerprints,
    compute_fingerprints,
    draw_rows,
    list_changed_inputs,
    retry_load,
)
from gpsl.errors import DataError
from gpsl.ledger.commands import Allocation
from gpsl.storage.files import LocalFileSystem, create_directory
from gpsl.storage.records import RECORD_HEADER, encode_record, iterate_records

logger = logging.getLogger(__name__)

USE_LOGS_DIRECTORY_NAME = "used-samples"
USE_LOG_FORMAT_VERSION = 1
COMPARED_SAMPLE_COUNT = 16
_ENTRY = struct.Struct(f"<BI{2 * HASH_BYTES}s")
"""The format version, an index in the sample list, and its fingerprint."""
_RECORD_BYTES = RECORD_HEADER.size + _ENTRY.size


class SamplesMovedError(SampleListChangedError):
    def __init__(self) -> None:
        super().__init__(
            "samples that this epoch has used now have other indices, so they would be used twice; "
            "restore the dataset's order, and give the samples ids that are not row numbers"
        )


def get_log_name(allocation: Allocation) -> str:
    """A reopened epoch may have another order, so it gets another log.

    Neither `accept-inputs` nor the draw of the head changes the name, since rows are uploaded before that.
    """
    fields = allocation.digest, allocation.content_probes, allocation.head_indices
    return f"{allocation.epoch}-{hashlib.sha256(msgspec.msgpack.encode(fields)).hexdigest()[:16]}"


def delete_old_logs(directory: Path, first_epoch: int) -> None:
    """Delete the logs of the epochs before `first_epoch`."""
    for path in directory.glob("*-*"):
        if (epoch := path.name.partition("-")[0]).isdecimal() and int(epoch) < first_epoch:
            path.unlink()


class UseLog:
    """The samples that a client has loaded for training under one allocation."""

    def __init__(self, path: Path, is_synced: bool, copy_path: Path | None = None) -> None:
        self.path, self._is_synced, self._copy_path = path, is_synced, copy_path
        self._entries, self.lost_entry_count = _read_entries(path, copy_path)
        self._written_bytes = len(self._entries)
        self._indices_by_input: dict[bytes, tuple[int, ...]] = {}
        """The indices to load again when the input recurs. Each is loaded once, so duplicates take linear
        time."""
        self._refused_indices: Sequence[int] = ()
        self._checked_loaders = weakref.WeakSet[SampleLoader]()
        self.is_restored = False

    @property
    def is_empty(self) -> bool:
        return not self._entries

    def check_dataset(self, loader: SampleLoader, samples: SampleList) -> None:
        """Raise `SamplesMovedError` if a newly loaded dataset cannot continue the epoch.

        After a change of most inputs, such as a new normalization, no input would recur. The used samples
        must then have kept their labels, and are logged again.
        """
        loader.is_random = bool(loader.is_random)
        if (
            loader in self._checked_loaders
            and not self._refused_indices
            and self._has_same_inputs(loader, samples)
        ):
            return  # The check below makes the next request load every earlier duplicate again.
        entries = [entry[1:] for entry in _ENTRY.iter_unpack(self._entries)]
        logged, self._indices_by_input = dict[int, bytes](entries), _group_by_input(entries)
        indices = list(logged)
        selection = [indices[offset] for offset in draw_rows(range(len(indices)), COMPARED_SAMPLE_COUNT)]
        current = self._compute_fingerprints(loader, samples, selection, reports_load=True)
        if 2 * len(list_changed_inputs(logged, current)) > len(current):
            current = self._compute_fingerprints(loader, samples, indices, reports_load=True)
            changed = list_changed_inputs(logged, current)
            if any(logged[index][HASH_BYTES:] != current[index][HASH_BYTES:] for index in changed):
                raise SamplesMovedError
            self._add_fingerprints(loader, samples, current)
        if self._refused_indices:
            self.add_samples(loader, samples, self._refused_indices)
            self._refused_indices = ()
        self._checked_loaders = weakref.WeakSet([loader])

    def add_samples(
        self,
        loader: SampleLoader,
        samples: SampleList,
        indices: Sequence[int],
        batch: tuple[Any, torch.Tensor] | None = None,
    ) -> None:
        """Log the readable ones of `indices`. Raise `SamplesMovedError` if one has had another index.

        `batch` is their result of `load_checked_rows`, which may save a second load.
        """
        try:
            self._add_fingerprints(
                loader, samples, self._compute_fingerprints(loader, samples, indices, batch)
            )
        except SamplesMovedError:
            self._refused_indices = indices
            raise

    def add_missing_samples(
        self, loader: SampleLoader, samples: SampleList, indices: Iterable[int], known: RowFingerprints
    ) -> None:
        """Log and save those of `indices` that have no entry, because a lost log may have had one."""
        for added in self._iterate_chunk_fingerprints(loader, samples, indices, known):
            self._add_fingerprints(loader, samples, added)
        self.save_entries()

    def save_snapshot(
        self,
        loader: SampleLoader,
        samples: SampleList,
        indices: Iterable[int],
        known: RowFingerprints,
        timeout_s: float,
    ) -> None:
        """Save the fingerprints of those `indices` that are reached within `timeout_s`, without a check."""
        deadline = time.monotonic() + timeout_s
        for added in self._iterate_chunk_fingerprints(loader, samples, indices, known):
            self._entries += b"".join(_ENTRY.pack(USE_LOG_FORMAT_VERSION, *item) for item in added.items())
            if time.monotonic() > deadline:
                break
        self.save_entries()

    def restore_entries(self, snapshot_path: Path, indices: Iterable[int]) -> None:
        """Log those of `indices` that have no entry with their fingerprints from `save_snapshot`."""
        self.is_restored = True
        if missing := set(self._list_missing_indices(indices)):
            entries = _ENTRY.iter_unpack(_read_entries(snapshot_path)[0])
            self._entries += b"".join(_ENTRY.pack(*entry) for entry in entries if entry[1] in missing)
            self._indices_by_input = _group_by_input(entry[1:] for entry in _ENTRY.iter_unpack(self._entries))

    def save_entries(self) -> None:
        """Make the added samples durable. Call this before their rows leave the client."""
        if self._written_bytes == len(self._entries):
            return
        if is_new_file := not self.path.exists():
            self._written_bytes = 0
            create_directory(self.path.parent.parent)
            create_directory(self.path.parent)
        starts = range(self._written_bytes, len(self._entries), _ENTRY.size)
        records = b"".join(encode_record(bytes(self._entries[i : i + _ENTRY.size])) for i in starts)
        with self.path.open("ab") as file:
            offset = file.tell() - file.tell() % _RECORD_BYTES
            if offset < file.tell():
                file.truncate(offset)
            self._write_copy(records, offset)
            file.write(records)
            file.flush()
            if self._is_synced:
                os.fdatasync(file.fileno())
                if is_new_file:
                    LocalFileSystem(self.path.parent).sync("")
        self._written_bytes = len(self._entries)

    def _write_copy(self, records: bytes, offset: int) -> None:
        """This may fail, because a log with a lost entry is not trusted."""
        if self._copy_path:
            with contextlib.suppress(OSError):
                self._copy_path.parent.mkdir(parents=True, exist_ok=True)
                with self._copy_path.open("ab") as file:
                    if file.tell() != offset:
                        file.truncate(offset)
                    file.write(records)

    def _has_same_inputs(self, loader: SampleLoader, samples: SampleList) -> bool:
        """Compare `COMPARED_SAMPLE_COUNT` random entries."""
        offsets = draw_rows(range(0, len(self._entries), _ENTRY.size), COMPARED_SAMPLE_COUNT)
        logged = dict[int, bytes](_ENTRY.unpack_from(self._entries, offset)[1:] for offset in offsets)
        current = self._compute_fingerprints(loader, samples, list(logged), reports_load=True)
        return not list_changed_inputs(logged, current)

    def _list_missing_indices(self, indices: Iterable[int]) -> list[int]:
        logged = {index for _, index, _ in _ENTRY.iter_unpack(self._entries)}
        return [index for index in indices if index not in logged]

    def _iterate_chunk_fingerprints(
        self, loader: SampleLoader, samples: SampleList, indices: Iterable[int], known: RowFingerprints
    ) -> Iterator[dict[int, bytes]]:
        """Yield those of `indices` that have no entry. They are loaded only if `known` is incomplete."""

        def load_chunk(chunk: list[int]) -> dict[int, bytes]:
            started_at = time.monotonic()
            if is_known:
                rows = samples.get_rows(np.array(chunk, np.int64)).tolist()
                by_row = known.get_fingerprints(rows)
                fingerprints = {i: by_row[row] for i, row in zip(chunk, rows, strict=True) if row in by_row}
            else:
                fingerprints = _reload_as_batch(loader, samples, chunk, requires_no_draw=True)
            if fingerprints and loader.on_load:
                loader.on_load(time.monotonic() - started_at)
            return fingerprints or self._compute_fingerprints(loader, samples, chunk, reports_load=True)

        missing, is_known = self._list_missing_indices(indices), not known.missing_count
        for start in range(0, len(missing), loader.chunk_size):
            yield retry_load(
                loader, functools.partial(load_chunk, missing[start : start + loader.chunk_size])
            )

    def _add_fingerprints(self, loader: SampleLoader, samples: SampleList, added: dict[int, bytes]) -> None:
        inputs = {fingerprint[:HASH_BYTES] for fingerprint in added.values()}
        earlier = {(index, digest) for digest in inputs for index in self._indices_by_input.get(digest, ())}
        other_indices = sorted({index for index, _ in earlier}.difference(added))
        current = dict(added)
        for start in range(0, len(other_indices), loader.chunk_size):
            reloaded = _reload_as_batch(loader, samples, other_indices[start : start + loader.chunk_size])
            current |= {i: value for i, value in reloaded.items() if (i, value[:HASH_BYTES]) in earlier}
        current |= self._compute_fingerprints(loader, samples, [i for i in other_indices if i not in current])
        if any(current.get(index, b"")[:HASH_BYTES] != digest for index, digest in earlier):
            if loader.has_outage():
                raise DataError("no sample of its dataset is readable")
            raise SamplesMovedError
        self._indices_by_input.update(_group_by_input(added.items()))
        for index, fingerprint in added.items():
            if (index, fingerprint[:HASH_BYTES]) not in earlier:
                self._entries += _ENTRY.pack(USE_LOG_FORMAT_VERSION, index, fingerprint)

    def _compute_fingerprints(
        self,
        loader: SampleLoader,
        samples: SampleList,
        indices: Sequence[int],
        batch: tuple[Any, torch.Tensor] | None = None,
        reports_load: bool = False,
    ) -> dict[int, bytes]:
        """Return them by index. An unreadable row is tried twice, in case its error is transient."""
        rows = samples.get_rows(np.array(indices, np.int64)).tolist()
        by_row = (
            compute_batch_fingerprints(loader, rows, batch) if batch and loader.is_random is False else {}
        )
        for _ in range(2):
            if missing_rows := [row for row in rows if row not in by_row]:
                by_row |= compute_fingerprints(loader, missing_rows, reports_load=reports_load)
        return {index: by_row[row] for index, row in zip(indices, rows, strict=True) if row in by_row}


def _reload_as_batch(
    loader: SampleLoader, samples: SampleList, indices: list[int], requires_no_draw: bool = False
) -> dict[int, bytes]:
    """Return the fingerprints of `indices` from one load, or none if they are few, random or unreadable.

    In a table with many equal rows, nearly every sample is loaded again, and single loads would dominate.
    `loader.is_random` covers only earlier loads. With `requires_no_draw`, this one is checked too.
    """
    may_be_random = loader.is_random or (loader.is_random is None and not requires_no_draw)
    if may_be_random or len(indices) <= COMPARED_SAMPLE_COUNT:
        return {}
    rows = samples.get_rows(np.array(indices, np.int64))
    try:
        batch = loader.load_rows(rows, "fingerprint")
        if requires_no_draw and loader.has_drawn("fingerprint"):
            return {}
        by_row = compute_batch_fingerprints(loader, rows.tolist(), batch)
    except Exception as error:
        raise_if_host_error(error)
        return {}
    return {index: by_row[row] for index, row in zip(indices, rows.tolist(), strict=True) if row in by_row}


def _group_by_input(fingerprints: Iterable[tuple[int, bytes]]) -> dict[bytes, tuple[int, ...]]:
    """Return the indices of each input digest as a tuple, which the garbage collector does not traverse."""
    groups = defaultdict[bytes, list[int]](list)
    for index, fingerprint in fingerprints:
        groups[fingerprint[:HASH_BYTES]].append(index)
    return {digest: tuple(indices) for digest, indices in groups.items()}


def _read_entries(path: Path, copy_path: Path | None = None) -> tuple[bytearray, int]:
    """Also return the number of records that are damaged in both files. Each loses only its own entry."""
    copied, read_error = b"", None
    if copy_path:
        with contextlib.suppress(OSError):
            copied = copy_path.read_bytes()
    try:
        content = memoryview(path.read_bytes() if path.exists() else b"")
    except OSError as error:
        content, read_error = memoryview(bytes(path.stat().st_size)), error
    entries = bytearray()
    for start in range(0, len(content) - _RECORD_BYTES + 1, _RECORD_BYTES):
        record = slice(start, start + _RECORD_BYTES)
        entries += next(iterate_records(content[record]), b"") or next(iterate_records(copied[record]), b"")
    if lost_count := len(content) // _RECORD_BYTES - len(entries) // _ENTRY.size:
        if read_error:  # It may be transient, so only a complete copy replaces the file.
            raise read_error
        logger.warning("%s has %d damaged records", path, lost_count)
    return entries, lost_count
