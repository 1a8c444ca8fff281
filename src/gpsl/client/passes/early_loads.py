"""Loads the samples of a client's next exact step while the current one commits.

Rules:
- An early load only saves time. It has the keyed random state of its step, and so the same bits.
- It records and reports nothing. After an error, the step's request loads the samples again.
- It counts only for the same attempt, window, samples and dataset, once, and for `MAX_AGE_S`.
"""

import contextlib
import time
from collections.abc import Generator
from typing import NamedTuple

import numpy as np

from gpsl.client.datasets.open_epochs import OpenEpochs
from gpsl.client.loaders.parallel_loads import MAX_AGE_S
from gpsl.client.passes.chunks import (
    Chunk,
    LoadedBatch,
    prefetch_chunks,
    read_chunk,
    split_positions,
)
from gpsl.client.passes.pass_cache import ChunkKey
from gpsl.protocol import client_messages as wire


class _Key(NamedTuple):
    attempt: int
    chunk_key: ChunkKey
    dataset_rows: bytes


class _Entry(NamedTuple):
    batch: LoadedBatch
    expires_at: float


class EarlyLoads:
    def __init__(self, epochs: OpenEpochs) -> None:
        self._epochs = epochs
        self._entries: dict[_Key, _Entry] = {}

    def load_rows(self, request: wire.ForwardRequest, rows: wire.UpcomingRows) -> Generator[None, None, None]:
        """Load `rows`, which follow those of `request`, and yield between their chunks."""
        self._entries.clear()
        if request.allocation is None or request.allocation.epoch not in self._epochs.data_by_epoch:
            return
        row_count = min(rows.row_count, self._epochs.source.engine.training.batch_size)
        with contextlib.suppress(Exception):
            positions = rows.first_position + np.arange(row_count)
            chunks = split_positions(self._epochs, request.allocation, positions, rows.window)
            with prefetch_chunks(chunks):
                for chunk in chunks:
                    if chunk.first_row:
                        yield
                    expires_at = time.monotonic() + MAX_AGE_S
                    batch = read_chunk(self._epochs.select_epoch(chunk.data).loader, chunk)
                    self._entries[_build_key(request.spec.attempt, chunk)] = _Entry(batch, expires_at)

    def has_window(self, spec: wire.WindowSpec) -> bool:
        return any((key.attempt, key.chunk_key[0]) == (spec.attempt, spec.window) for key in self._entries)

    def attach_batch(self, attempt: int, chunk: Chunk) -> Chunk:
        """Return `chunk` with its `early_batch`, if there is one."""
        entry = self._entries.pop(_build_key(attempt, chunk), None) if self._entries else None
        return (
            chunk._replace(early_batch=entry.batch)
            if entry and time.monotonic() < entry.expires_at
            else chunk
        )


def _build_key(attempt: int, chunk: Chunk) -> _Key:
    return _Key(attempt, chunk.key, chunk.dataset_rows.tobytes())
