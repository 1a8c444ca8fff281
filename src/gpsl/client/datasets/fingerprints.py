"""Computes the fingerprints of a dataset's rows, from which content ids are made. They stay at the client.

A fingerprint is two 64-bit hashes, of a sample's input and of its label, loaded under one constant seed.
Both are 0 for an unreadable sample.
"""

import contextlib
import hashlib
import math
import statistics
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np
import torch
from torch.utils._pytree import tree_leaves

from gpsl.client.datasets.manifest import UNREADABLE_KEY
from gpsl.client.datasets.row_reader import MIN_BASE_TIMEOUT_S, RowReader
from gpsl.client.datasets.sample_errors import raise_if_host_error
from gpsl.client.datasets.sample_loader import MAX_CHUNK_ROWS
from gpsl.client.passes.inputs import iterate_tensors
from gpsl.errors import DataError
from gpsl.model.tensors import encode_tensor
from gpsl.sampling.draws import Array

SEED_KEY = "fingerprint"
HASH_BYTES = 8
MAX_REHASH_S = 0.5
"""A pass that has found no change in this time keeps the known fingerprints of the other rows."""
MIN_SAVE_INTERVAL_S = 0.1
SAVE_INTERVAL_FACTOR = 20
"""The interval between two saves of a pass is at least this multiple of their duration."""
PASS_TIMEOUT_FACTOR = 5
"""Of `departure_timeout_s`. The leader awaits a client that reports its loads for 6 times that value."""
MIN_LOAD_ATTEMPTS = 3
MAX_LOAD_ATTEMPTS = 32
CHUNK_ROWS = 32
MIN_TIMED_CHUNKS = 3
CHUNKS_PER_ESTIMATE = 64
MAX_FAST_CHUNK_S = 0.02
_SIGNATURE_GROUP_ROWS = 6


class SlowDatasetError(DataError):
    def __init__(self) -> None:
        super().__init__(
            f"its samples have no ids, and hashing them all would take over {PASS_TIMEOUT_FACTOR} times "
            "departure_timeout_s; in the dataset, set `self.sample_ids = file_names`, or "
            "`self.has_fixed_order = True` if no index ever names another sample"
        )


class RowHasher:
    def __init__(self, reader: RowReader) -> None:
        self._reader = reader
        self._is_batchable: bool | None = None
        """Whether a batch gives the fingerprints of its rows. None until one has been tried."""

    def hash_dataset(
        self,
        rows: Array,
        known: Array | None,
        timeout_factor: int = PASS_TIMEOUT_FACTOR,
        save_progress: Callable[[Array], None] | None = None,
        is_resumed: bool = False,
    ) -> Array:
        """Return the fingerprints of `rows`, or raise `SlowDatasetError`.

        `known` has those of the first of `rows` from an earlier pass. They are hashed again in a random
        order, and are kept if none has changed within `MAX_REHASH_S`. So a caller that passes them must
        verify each row that it uses. A long pass gives `save_progress` the `known` for its next attempt,
        which `is_resumed`, and compares only one chunk.
        """
        fingerprints, is_hashed = np.zeros((len(rows), 2), "<u8"), np.zeros(len(rows), bool)
        if known is not None and len(known) <= len(rows):
            deadline = time.monotonic() + MAX_REHASH_S / len(self._reader.engine.client_indices)
            order = np.random.default_rng(0).permutation(len(known))
            for chunk in iterate_chunks(len(known), math.inf, MAX_CHUNK_ROWS):
                offsets = order[chunk]
                fingerprints[offsets], is_hashed[offsets] = self.hash_rows(rows[offsets]), True
                if (fingerprints[offsets] != known[offsets]).any():
                    break
                if is_resumed or time.monotonic() > deadline:
                    fingerprints[: len(known)] = known
                    is_hashed[: len(known)] |= known[:, 0] != UNREADABLE_KEY
                    break
        pending = np.flatnonzero(~is_hashed)
        timeout_s = timeout_factor * get_pass_timeout_s(self._reader)
        save_at = time.monotonic() + MIN_SAVE_INTERVAL_S
        for chunk in iterate_chunks(len(pending), timeout_s, MAX_CHUNK_ROWS):
            offsets = pending[chunk]
            fingerprints[offsets] = self.hash_rows(rows[offsets])
            if save_progress and (started_at := time.monotonic()) >= save_at:
                save_progress(fingerprints[: offsets[-1] + 1])
                save_at = started_at + max(
                    MIN_SAVE_INTERVAL_S, SAVE_INTERVAL_FACTOR * (time.monotonic() - started_at)
                )
        return fingerprints

    def hash_rows(self, rows: Array) -> Array:
        """Return the fingerprints of `rows`. A transient error of the host does not end a long pass."""
        deadline = time.monotonic() + self._reader.probe_timeout_s
        for attempt in range(1, MAX_LOAD_ATTEMPTS):
            try:
                return self._hash_rows_once(rows)
            except DataError:
                if attempt >= MIN_LOAD_ATTEMPTS and time.monotonic() > deadline:
                    raise
        return self._hash_rows_once(rows)

    def _hash_rows_once(self, rows: Array) -> Array:
        reader, started_at = self._reader, time.monotonic()
        if self._is_batchable is False or len(rows) < 2:
            return compute_fingerprints(reader, rows)
        try:
            fingerprints = hash_batch_rows(reader.load_rows(rows, SEED_KEY), len(rows))
        except Exception as error:  # The rows may be readable alone.
            raise_if_host_error(error)
            return compute_fingerprints(reader, rows)
        if reader.on_load:
            reader.on_load(time.monotonic() - started_at)
        if fingerprints is None or reader.has_drawn(SEED_KEY):
            self._is_batchable = False
            return compute_fingerprints(reader, rows)
        if self._is_batchable is None and hasattr(reader.dataset, "load_batch"):  # It may pad or mix rows.
            batch_fingerprints, fingerprints = fingerprints, compute_fingerprints(reader, rows)
            self._is_batchable = np.array_equal(batch_fingerprints, fingerprints)
        return fingerprints


def get_pass_timeout_s(reader: RowReader) -> float:
    return max(reader.engine.departure_timeout_s, MIN_BASE_TIMEOUT_S)


def compute_fingerprints(reader: RowReader, rows: Sequence[int] | Array, seed_key: str = SEED_KEY) -> Array:
    """Load each of `rows` alone, which defines its fingerprint. Raise `DataError` if the host fails."""
    fingerprints = np.zeros((len(rows), 2), "<u8")
    with reader.prefetch_rows(rows, seed_key):
        for offset, row in enumerate(rows):
            started_at = time.monotonic()
            try:
                digests = b"".join(map(_hash_values, reader.load_rows(np.array([row]), seed_key)))
            except Exception as error:  # Training or validation reports the sample.
                raise_if_host_error(error)
            else:
                fingerprints[offset] = np.frombuffer(digests, "<u8")
                if reader.on_load:
                    reader.on_load(time.monotonic() - started_at)
    return fingerprints


def compute_signature(reader: RowReader) -> Array:
    """Return the fingerprints of the first, the last and some evenly spaced rows."""
    rows, count = range(reader.row_count), _SIGNATURE_GROUP_ROWS
    return compute_fingerprints(
        reader, sorted({*rows[:count], *rows[-count:], *rows[:: len(rows) // count + 1]})
    )


def hash_batch_rows(batch: tuple[Any, torch.Tensor], row_count: int) -> Array | None:
    """Hash each row of a loaded `batch` as a fingerprint. Return None unless it has only stacked tensors."""
    if not all(torch.is_tensor(leaf) and leaf.shape[:1] == (row_count,) for leaf in tree_leaves(batch)):
        return None
    with contextlib.suppress(TypeError, RuntimeError):  # A nested tensor has no bytes for each row.
        return np.stack([_hash_tensor_rows(part, row_count) for part in batch], axis=1)
    return None


def iterate_chunks(row_count: int, timeout_s: float, max_chunk_rows: int = 0) -> Iterator[Array]:
    """Yield all rows. Raise `SlowDatasetError` if the caller's work on them would exceed `timeout_s`.

    The chunks grow from `CHUNK_ROWS` up to `max_chunk_rows` while they are fast.
    The estimate is a median, so that a suspension of the host does not change the outcome.
    """
    start, chunk_rows, row_durations_s = 0, CHUNK_ROWS, list[float]()
    while start < row_count:
        is_checked = len(row_durations_s) % CHUNKS_PER_ESTIMATE == MIN_TIMED_CHUNKS
        if is_checked:
            estimate_s = statistics.median(row_durations_s[-CHUNKS_PER_ESTIMATE:]) * row_count
            if len(row_durations_s) == MIN_TIMED_CHUNKS and chunk_rows > CHUNK_ROWS:
                estimate_s *= CHUNK_ROWS / max_chunk_rows  # A lower bound: small chunks are mostly overhead.
            if estimate_s > timeout_s:
                raise SlowDatasetError
        started_at = time.monotonic()
        yield np.arange(start, min(start := start + chunk_rows, row_count))
        duration_s = time.monotonic() - started_at
        row_durations_s.append(duration_s / chunk_rows)
        next_rows = 2 * chunk_rows if duration_s < MAX_FAST_CHUNK_S else chunk_rows // 2
        chunk_rows = max(CHUNK_ROWS, min(next_rows, max_chunk_rows))


def _hash_values(value: object) -> bytes:
    digest = hashlib.sha256(ascii([leaf for leaf in tree_leaves(value) if isinstance(leaf, str)]).encode())
    for tensor in iterate_tensors(value):
        digest.update(encode_tensor(tensor))
    return digest.digest()[:HASH_BYTES]


def _hash_tensor_rows(value: object, row_count: int) -> Array:
    """Return `_hash_values` of each row of the tensors in `value`."""
    rows = [b"[]"] * row_count
    for tensor in iterate_tensors(value):
        data = bytes(encode_tensor(tensor))
        size = len(data) // row_count
        rows = [prefix + data[row * size : (row + 1) * size] for row, prefix in enumerate(rows)]
    digests = {row: hashlib.sha256(row).digest()[:HASH_BYTES] for row in set(rows)}
    return np.frombuffer(b"".join(map(digests.__getitem__, rows)), "<u8")
