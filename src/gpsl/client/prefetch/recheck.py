"""Finds the uploaded rows whose samples have since been deleted, replaced, restored or relabelled.

Rules:
- A recheck covers the rows that the leader holds, and every other uploaded and uncommitted row, of which a
  follower may have a copy. A chunk with no known state, or with two, counts as changed.
- A recheck takes at most `TIME_FRACTION` of the interval between two, and begins with the chunks that
  have been unchecked for longest. It skips those that this session has computed since the previous recheck.
- All rows of a sample list that the client cannot reproduce count as changed.
- An outage changes nothing: the stored rows stay valid, and the next recheck tries again.
"""

import dataclasses
import logging
import time
from collections.abc import Generator
from pathlib import Path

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
from gpsl.client.upload_records import ChunkState, read_upload_records
from gpsl.errors import DataError, GpslError, TaskError
from gpsl.protocol.stored_rows import MAX_CHANGED_RANGES, RowsChanged, StoredRanks, get_recheck_interval_s

logger = logging.getLogger(__name__)

TIME_FRACTION = 0.1


@dataclasses.dataclass(slots=True)
class _UploadedChunk:
    state: ChunkState | None
    """None if it is unknown, or if rows of two different states have been uploaded."""
    round_index: int
    """The index of the last recheck that has found the chunk unchanged, or of the first one after its
    upload."""


class Rechecker:
    def __init__(self, epochs: OpenEpochs, run_directory: Path) -> None:
        self._epochs, self._run_directory = epochs, run_directory
        self._chunks: dict[int, dict[int, _UploadedChunk]] = {}
        """By epoch and first rank."""
        self._has_read_records = not any(run_directory.glob(f"{UPLOAD_FILE_PREFIX}-*"))
        self._round_index = 0
        self._completed_rounds: dict[int, int] = {}
        """By epoch, the round in which the last of its chunks was checked."""
        self._remaining_s = 0.0

    def add_chunk(self, epoch: int, state: ChunkState) -> None:
        self._add_state(epoch, state, self._round_index + 1)

    def remove_chunks(self, epoch: int, ranges: list[tuple[int, int]]) -> None:
        """The replicas have deleted the rows of `ranges`, which consist of whole chunks."""
        chunks = self._chunks.get(epoch, {})
        for start, stop in ranges:
            for first_rank in chunks.keys() & range(start, stop):
                del chunks[first_rank]

    def remove_epochs(self, first_epoch: int) -> None:
        """Release the states of the epochs before `first_epoch`."""
        self._chunks = {epoch: chunks for epoch, chunks in self._chunks.items() if epoch >= first_epoch}

    def find_changed_rows(
        self, stored_ranks: list[StoredRanks], is_new_session: bool
    ) -> Generator[RowsChanged | None, None, None]:
        """Yield a report for each epoch with changed rows, and None between chunks."""
        engine = self._epochs.source.engine
        interval_s = get_recheck_interval_s(engine.departure_timeout_s)
        self._remaining_s = TIME_FRACTION * interval_s / len(engine.client_indices)
        self._round_index += 1 + is_new_session
        self._read_records({stored.allocation.epoch for stored in stored_ranks})
        list_error: SampleListChangedError | None = None
        for stored in sorted(stored_ranks, key=lambda s: self._completed_rounds.get(s.allocation.epoch, 0)):
            try:
                ranges = yield from self._check_epoch(stored)
            except SampleListChangedError as error:  # The drop guard may refuse the departure.
                list_error, ranges = error, [(0, stored.allocation.sample_count)]
            except (DataError, TaskError, OSError) as error:
                logger.warning("cannot check the uploaded samples for changes: %s", error)
                break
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
        if list_error:
            raise list_error

    def _check_epoch(self, stored: StoredRanks) -> Generator[None, None, list[tuple[int, int]]]:
        """Return the rank ranges of the changed chunks among those that the remaining time allows."""
        epochs, allocation, round_index = self._epochs, stored.allocation, self._round_index
        chunks = self._chunks.setdefault(allocation.epoch, {})
        if not (stored.ranges or (chunks and stored.first_rank < allocation.sample_count)):
            return []
        size = get_chunk_size(epochs.open_allocation(allocation).loader)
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
        ranges: list[tuple[int, int]] = []
        while pending and len(ranges) < MAX_CHANGED_RANGES:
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
        if not pending or pending[-1][0] > self._completed_rounds.get(allocation.epoch, 0):
            self._completed_rounds[allocation.epoch] = round_index
        return sorted(ranges)

    def _is_unchanged(self, chunk: Chunk, state: ChunkState) -> bool:
        salt = self._epochs.checksum_salt
        if state.row_count != len(chunk.indices):
            return False
        if checksum := compute_version_checksum(chunk, salt):
            return checksum == state.checksum
        readable = chunk._replace(indices=np.delete(chunk.indices, state.unreadable_rows))
        try:
            with prefetch_chunks([readable]):
                batch = load_chunk(self._epochs, readable, {}) if len(readable.indices) else None
        except (UnreadableChunkError, InputOutlierError):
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
        self._has_read_records = True
        try:
            for _, records in read_upload_records(self._run_directory):
                for record in records:
                    if record.epoch >= min(epochs):
                        self._add_state(record.epoch, record.chunk, 0)
        except (OSError, GpslError, msgspec.DecodeError) as error:
            logger.warning("cannot read the upload records, so their rows are uploaded again: %s", error)
