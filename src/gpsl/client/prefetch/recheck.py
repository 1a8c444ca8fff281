"""Finds the uploaded rows whose samples have since been deleted, replaced, restored or relabelled.

Rules:
- A recheck covers the rows that the leader holds, and every other uploaded and uncommitted row, of which a
  follower may have a copy. A chunk with no known state, or with two, counts as changed.
- A recheck takes at most `TIME_FRACTION` of the interval between two, and begins with the chunks that
  have been unchecked for longest, also after a restart.
- An error counts as a change of all that it hides: a chunk, the rows of a sample list that the client cannot
  reproduce, or those of unreadable upload records. A withdrawn row is requested again, and is not dropped.
- After a loss of the upload records, each epoch that was allocated before it is withdrawn once.
- An outage of the whole dataset changes nothing: the rows stay valid, and the next recheck tries again.
"""

import contextlib
import dataclasses
import logging
import time
from collections.abc import Generator
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from gpsl.client.datasets.open_epochs import OpenEpochs
from gpsl.client.datasets.sample_list import SampleListChangedError
from gpsl.client.passes.chunks import (
    Chunk,
    InputOutlierError,
    UnreadableChunkError,
    load_chunk,
    prefetch_chunks,
)
from gpsl.client.prefetch.chunk_checksums import compute_content_checksum, compute_version_checksum
from gpsl.client.prefetch.row_chunks import find_chunk, get_chunk_size
from gpsl.client.records import UPLOAD_FILE_PREFIX
from gpsl.client.state_file import StateFile, StateFileError
from gpsl.client.upload_records import ChunkState, read_upload_records
from gpsl.errors import DataError, GpslError, TaskError
from gpsl.ledger.commands import VALIDATION_EPOCH
from gpsl.protocol.stored_rows import MAX_CHANGED_RANGES, RowsChanged, StoredRanks, get_recheck_interval_s

logger = logging.getLogger(__name__)

TIME_FRACTION = 0.1
ROUNDS_FILE_NAME = "recheck-rounds"
LOST_UPLOADS_NAME = "lost-uploads"
"""Exists while a replica may hold rows whose upload records were lost."""


@dataclasses.dataclass(slots=True)
class _UploadedChunk:
    state: ChunkState | None
    """None if it is unknown, or if rows of two different states have been uploaded."""
    round_index: int
    """The index of the last recheck that has found the chunk unchanged, or has preceded its upload."""


class _SavedRounds(NamedTuple):
    round_index: int
    by_chunk: dict[int, dict[int, int]]
    """Each `_UploadedChunk.round_index`, by epoch and first rank."""


class Rechecker:
    def __init__(self, epochs: OpenEpochs, run_directory: Path) -> None:
        self._epochs, self._run_directory = epochs, run_directory
        self._chunks: dict[int, dict[int, _UploadedChunk]] = {}
        """By epoch and first rank."""
        self._has_read_records = not any(run_directory.glob(f"{UPLOAD_FILE_PREFIX}-*"))
        self._invalidated_stops: dict[int, int] = {}
        """By epoch, the rank before which this process has seen all rows deleted at once."""
        self._has_lost_uploads = (run_directory / LOST_UPLOADS_NAME).exists()
        self._lost_epochs: set[int] | None = None
        """The epochs to withdraw for that loss. None until the leader has listed them."""
        self._rounds_file = StateFile(run_directory / ROUNDS_FILE_NAME, _SavedRounds, is_synced=False)
        self._saved_rounds = _SavedRounds(0, {})
        with contextlib.suppress(StateFileError):  # That costs only the order of the next rechecks.
            self._saved_rounds = self._rounds_file.read_value() or self._saved_rounds
        self._round_index = self._saved_rounds.round_index
        self._remaining_s = 0.0

    def add_chunk(self, epoch: int, state: ChunkState) -> None:
        self._add_state(epoch, state, self._round_index)

    def remove_chunks(self, epoch: int, ranges: list[tuple[int, int]]) -> None:
        """The replicas have deleted the rows of `ranges`, which consist of whole chunks."""
        chunks = self._chunks.get(epoch, {})
        for start, stop in ranges:
            for first_rank in chunks.keys() & range(start, stop):
                del chunks[first_rank]
            if start == 0:
                self._invalidated_stops[epoch] = max(stop, self._invalidated_stops.get(epoch, 0))

    def update_lost_epochs(self, stored_ranks: list[StoredRanks]) -> None:
        """Call this with all of a `RowProgress`. An epoch that is allocated later has all its records."""
        if self._has_lost_uploads:
            epochs = {
                allocation.epoch
                for allocation in (stored.allocation for stored in stored_ranks)
                if self._invalidated_stops.get(allocation.epoch, 0) < allocation.sample_count
            } - {VALIDATION_EPOCH}
            self._lost_epochs = epochs if self._lost_epochs is None else epochs & self._lost_epochs
            if not self._lost_epochs:
                (self._run_directory / LOST_UPLOADS_NAME).unlink(missing_ok=True)
                self._has_lost_uploads = False

    def remove_epochs(self, first_epoch: int) -> None:
        """Release the states of the epochs before `first_epoch`."""
        self._chunks = {epoch: chunks for epoch, chunks in self._chunks.items() if epoch >= first_epoch}

    def find_changed_rows(self, stored_ranks: list[StoredRanks]) -> Generator[RowsChanged | None, None, None]:
        """Yield a report for each epoch with changed rows, and None between chunks."""
        engine = self._epochs.source.engine
        interval_s = get_recheck_interval_s(engine.departure_timeout_s)
        self._remaining_s = TIME_FRACTION * interval_s / len(engine.client_indices)
        self._round_index += 1
        self._read_records({stored.allocation.epoch for stored in stored_ranks})
        list_error: SampleListChangedError | None = None
        for stored in sorted(stored_ranks, key=self._find_oldest_round):
            started_at = time.monotonic()
            try:
                ranges = yield from self._check_epoch(stored)
            except SampleListChangedError as error:  # The drop guard may refuse the departure.
                list_error, ranges = error, [(0, stored.allocation.sample_count)]
            except (DataError, TaskError, OSError) as error:
                logger.warning("cannot check the uploaded samples for changes: %s", error)
                ranges, self._remaining_s = [], self._remaining_s - (time.monotonic() - started_at)
            if ranges:
                epoch, row_count = stored.allocation.epoch, sum(stop - start for start, stop in ranges)
                logger.info(
                    "withdrawing %d uploaded rows of epoch %d, whose samples may have changed",
                    row_count,
                    epoch,
                )
                yield RowsChanged(epoch, ranges)
            if self._remaining_s <= 0 and not list_error:
                break
        self._save_rounds()
        if list_error:
            raise list_error

    def _find_oldest_round(self, stored: StoredRanks) -> int:
        chunks = self._chunks.get(stored.allocation.epoch, {}).values()
        return min(
            (
                chunk.round_index
                for chunk in chunks
                if chunk.state and chunk.state.first_rank + chunk.state.row_count > stored.first_rank
            ),
            default=0,
        )

    def _save_rounds(self) -> None:
        if self._has_read_records:
            by_chunk = {
                epoch: {rank: chunk.round_index for rank, chunk in chunks.items()}
                for epoch, chunks in self._chunks.items()
            }
            with contextlib.suppress(OSError):  # The next process then repeats some chunks.
                self._rounds_file.write_value(_SavedRounds(self._round_index, by_chunk))

    def _check_epoch(self, stored: StoredRanks) -> Generator[None, None, list[tuple[int, int]]]:
        """Return the rank ranges of the changed chunks among those that the remaining time allows."""
        epochs, allocation, round_index = self._epochs, stored.allocation, self._round_index
        chunks = self._chunks.setdefault(allocation.epoch, {})
        lacks_states = (
            not self._has_read_records or allocation.epoch in (self._lost_epochs or ())
        ) and self._invalidated_stops.get(allocation.epoch, 0) < allocation.sample_count
        if not (stored.ranges or ((chunks or lacks_states) and stored.first_rank < allocation.sample_count)):
            return []
        data = epochs.open_allocation(allocation)
        size = get_chunk_size(data.loader)
        first_ranks = {
            rank for start, stop in stored.ranges for rank in range(start - start % size, stop, size)
        }
        first_ranks.update(
            chunks.keys() & range(stored.first_rank - stored.first_rank % size, allocation.sample_count, size)
        )
        rounds = {rank: chunks[rank].round_index if rank in chunks else 0 for rank in first_ranks}
        pending = sorted(
            ((index, rank) for rank, index in rounds.items() if index < round_index), reverse=True
        )
        ranges = [(0, allocation.sample_count)] if lacks_states else []
        while pending and not lacks_states and len(ranges) < MAX_CHANGED_RANGES:
            _, rank = pending.pop()
            started_at = time.monotonic()
            data = epochs.select_epoch(epochs.open_allocation(allocation))
            if len(rounds) == len(first_ranks):
                started_at = time.monotonic()  # One slow `load_dataset` call must leave time for the chunks.
            del rounds[rank]
            chunk, uploaded = find_chunk(epochs, data, rank), chunks.get(rank)
            if uploaded and uploaded.state and self._is_unchanged(chunk, uploaded.state):
                uploaded.round_index = round_index
            else:
                start = ranges.pop()[0] if ranges and ranges[-1][1] == rank else rank
                ranges.append((start, rank + len(chunk.indices)))
            self._remaining_s -= time.monotonic() - started_at
            if self._remaining_s <= 0:
                break
            yield
        if ranges and epochs.select_epoch(data).loader.has_outage():
            raise DataError("no sample of its dataset is readable")
        return sorted(ranges)

    def _is_unchanged(self, chunk: Chunk, state: ChunkState) -> bool:
        salt = self._epochs.checksum_salt
        if state.row_count != len(chunk.indices):
            return False
        readable = chunk._replace(indices=np.delete(chunk.indices, state.unreadable_rows))
        try:
            if checksum := compute_version_checksum(chunk, salt):
                return checksum == state.checksum
            with prefetch_chunks([readable]):
                batch = load_chunk(self._epochs, readable, {}) if len(readable.indices) else None
        except (UnreadableChunkError, InputOutlierError, DataError, TaskError, OSError):
            return False
        return compute_content_checksum(chunk, state.unreadable_rows, batch, salt) == state.checksum

    def _add_state(self, epoch: int, state: ChunkState, round_index: int) -> None:
        chunk = self._chunks.setdefault(epoch, {}).setdefault(state.first_rank, _UploadedChunk(state, 0))
        if chunk.state == state:
            chunk.round_index = max(chunk.round_index, round_index)
        else:
            chunk.state, chunk.round_index = None, 0

    def _read_records(self, epochs: set[int]) -> None:
        """Add the chunks that earlier processes have uploaded, from the first of `epochs` on."""
        if self._has_read_records or not epochs:
            return
        last_round, rounds = self._saved_rounds
        try:
            for _, records in read_upload_records(self._run_directory):
                for record in records:
                    if record.epoch >= min(epochs):
                        round_index = rounds.get(record.epoch, {}).get(record.chunk.first_rank, last_round)
                        self._add_state(record.epoch, record.chunk, round_index)
        except (OSError, GpslError, msgspec.DecodeError) as error:
            logger.warning("cannot read the upload records, so their rows are uploaded again: %s", error)
        else:
            self._has_read_records = True
