"""Finds samples by their content, because an index names a sample only while the data is unchanged.

A fingerprint hashes a sample's input and label, loaded from a fixed random state. It never leaves the client.
"""

import functools
import hashlib
import itertools
import math
import random
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any, TypeVar

import msgspec
import numpy as np
import torch
from torch.utils._pytree import tree_leaves

from gpsl.client.datasets.row_reader import RowReader
from gpsl.client.datasets.sample_loader import raise_if_host_error
from gpsl.client.passes.inputs import iterate_tensors
from gpsl.errors import DataError
from gpsl.model.tensors import encode_tensor
from gpsl.sampling.draws import Array

MAX_SEARCHED_ROWS = 4096
MIN_ROWS_BEFORE_TIMEOUT = 20
SIGNATURE_GROUP_ROWS = 6
COMPARED_BATCH_ROWS = 3
HASH_BYTES = 8
MIN_LOAD_ATTEMPTS = 3
MAX_LOAD_ATTEMPTS = 32

T = TypeVar("T")


class Signature(msgspec.Struct, frozen=True, array_like=True):
    """A dataset's length, and the fingerprints of its first, its last and some evenly spaced rows."""

    row_count: int = 0
    fingerprints: dict[int, bytes] = {}


def compute_signature(reader: RowReader) -> Signature:
    rows, count = range(reader.row_count), SIGNATURE_GROUP_ROWS
    selected_rows = {*rows[:count], *rows[-count:], *rows[:: len(rows) // count + 1]}
    return Signature(len(rows), compute_fingerprints(reader, sorted(selected_rows)))


def compute_fingerprints(
    reader: RowReader,
    rows: Sequence[int],
    timeout_s: float = math.inf,
    reports_load: bool = True,
    key: str = "fingerprint",
) -> dict[int, bytes]:
    """Return the fingerprint of each readable one of `rows` that is reached within `timeout_s`.

    With `reports_load`, `reader.on_load` receives the durations. `key` determines the random state.
    """
    return dict(_iterate_fingerprints(reader, rows, timeout_s, reports_load, key))


def compute_batch_fingerprints(
    reader: RowReader, rows: list[int], batch: tuple[Any, torch.Tensor]
) -> dict[int, bytes]:
    """Return `compute_fingerprints` of `rows` from their `batch`, whose load drew no random number.

    Return none unless the inputs are one tensor. `load_batch` may mix rows, so some are loaded alone too.
    """
    if not all(
        torch.is_tensor(part) and part.is_cpu and part.layout is torch.strided and len(part) == len(rows)
        for part in batch
    ):
        return {}
    inputs, labels = map(hash_tensor_rows, batch)
    fingerprints = {
        row: inputs[start : start + HASH_BYTES] + labels[start : start + HASH_BYTES]
        for row, start in zip(rows, itertools.count(0, HASH_BYTES))
    }
    if hasattr(reader.dataset, "load_batch"):
        expected = compute_fingerprints(reader, rows[:COMPARED_BATCH_ROWS], reports_load=False)
        return fingerprints if expected.items() <= fingerprints.items() else {}
    return fingerprints


def list_changed_inputs(former: Mapping[int, bytes], current: Mapping[int, bytes]) -> list[int]:
    """Return the keys of the `current` fingerprints whose input differs from the `former` one."""
    return [key for key in current if former[key][:HASH_BYTES] != current[key][:HASH_BYTES]]


def has_other_samples(former: Mapping[int, bytes], current: Mapping[int, bytes]) -> bool:
    """Return whether most inputs have changed, and a label too, which a normalization would keep."""
    keys = list_changed_inputs(former, current)
    return 2 * len(keys) > len(current) and any(
        former[k][HASH_BYTES:] != current[k][HASH_BYTES:] for k in keys
    )


def compute_input_digests(
    reader: RowReader, rows: Sequence[int], key: str = "fingerprint"
) -> dict[int, bytes]:
    """Like `compute_fingerprints`, but without the labels, which a client may correct."""
    return {row: value[:HASH_BYTES] for row, value in compute_fingerprints(reader, rows, key=key).items()}


def hash_row_inputs(
    reader: RowReader, rows: Array, max_batch_rows: int, timeout_s: float = math.inf
) -> tuple[int, bytes]:
    """Return how many of `rows` were reached within `timeout_s`, and a hash of their inputs in that order.

    The first batches are small, so a slow dataset takes at most twice `timeout_s`.
    """
    digest, count, deadline = hashlib.sha256(), 0, time.monotonic() + timeout_s
    while count < len(rows) and (not count or time.monotonic() <= deadline):
        batch = rows[count : count + min(count + 1, max_batch_rows)]
        digest.update(retry_load(reader, functools.partial(_hash_batch_inputs, reader, batch)))
        count += len(batch)
    return count, digest.digest()


def retry_load(reader: RowReader, load: Callable[[], T]) -> T:
    """Repeat `load` after a `DataError`, so that a transient error does not restart a pass over all rows.

    After `MIN_LOAD_ATTEMPTS`, the attempts end at `reader.probe_timeout_s`.
    """
    deadline = time.monotonic() + reader.probe_timeout_s
    for attempt in range(1, MAX_LOAD_ATTEMPTS):
        try:
            return load()
        except DataError:
            if attempt >= MIN_LOAD_ATTEMPTS and time.monotonic() > deadline:
                raise
    return load()


def _hash_batch_inputs(reader: RowReader, rows: Array) -> bytes:
    """An unreadable sample has a constant hash."""
    started_at = time.monotonic()
    try:
        with reader.prefetch_rows(rows):
            return hash_values(reader.load_rows(rows, "order proof")[0])
    except Exception as error:  # Training reports the sample.
        raise_if_host_error(error)
    finally:
        if reader.on_load:
            reader.on_load(time.monotonic() - started_at)
    halves = np.array_split(rows, 2) if len(rows) > 1 else ()
    return b"(%b)" % b"".join(_hash_batch_inputs(reader, half) for half in halves)


def draw_rows(rows: range, max_count: int) -> list[int]:
    """Return a fixed random selection of `rows`. A stride could alias with a period of the data."""
    return random.Random(0).sample(rows, min(len(rows), max_count))


def find_samples(
    fingerprints: Mapping[int, bytes], reader: RowReader, other_rows: Iterable[int]
) -> dict[int, int]:
    """Map the former row of each sample that is found to its row in `reader`.

    The former rows are tried first, and `other_rows` are read only while a sample is missing.
    """
    compared = _select_compared_bytes(fingerprints)
    current = compute_fingerprints(reader, list(fingerprints))
    found_rows, missing_rows = {}, dict[bytes, list[int]]()
    for row, fingerprint in fingerprints.items():
        if current.get(row, b"")[compared] == fingerprint[compared]:
            found_rows[row] = row
        else:
            missing_rows.setdefault(fingerprint[compared], []).append(row)
    if missing_rows:
        rows = [row for row in dict.fromkeys([*current, *other_rows]) if row not in found_rows]
        for row, fingerprint in _iterate_fingerprints(reader, rows, math.inf):
            if former_rows := missing_rows.get(fingerprint[compared]):
                found_rows[former_rows.pop()] = row
                if len(found_rows) == len(fingerprints):
                    break
    return found_rows


def iterate_nearby_rows(
    former_rows: Iterable[int], former_count: int, row_count: int, max_rows: int = MAX_SEARCHED_ROWS
) -> Iterator[int]:
    """Yield the rows to which insertions or removals probably moved `former_rows`, the likeliest first."""
    former = np.array(list(former_rows), np.int64)
    if len(former):
        # The change precedes a sample, follows it, or is spread evenly.
        centers = np.unique([former + row_count - former_count, former, former * row_count // former_count])
        rows = np.arange(row_count)
        successors = np.searchsorted(centers, rows)
        neighbors = centers.take([successors - 1, successors], mode="clip")
        yield from np.argsort(np.abs(neighbors - rows).min(axis=0), kind="stable")[:max_rows].tolist()


def _select_compared_bytes(fingerprints: Mapping[int, bytes]) -> slice:
    """Labels, which a client may correct, are compared only if the inputs do not distinguish the samples."""
    input_count = len({fingerprint[:HASH_BYTES] for fingerprint in fingerprints.values()})
    return slice(HASH_BYTES if input_count == len(fingerprints) > 1 else None)


def _iterate_fingerprints(
    reader: RowReader,
    rows: Sequence[int],
    timeout_s: float,
    reports_load: bool = True,
    key: str = "fingerprint",
) -> Iterator[tuple[int, bytes]]:
    deadline = time.monotonic() + timeout_s
    rows = [row for row in rows if row < reader.row_count]
    with reader.prefetch_rows(rows):
        for index, row in enumerate(rows):
            if index >= MIN_ROWS_BEFORE_TIMEOUT and time.monotonic() > deadline:
                return
            started_at = time.monotonic()
            try:
                fingerprint = b"".join(map(hash_values, reader.load_rows(np.array([row]), key)))
            except Exception as error:  # Training or validation reports the sample.
                raise_if_host_error(error)
            else:
                if reports_load and reader.on_load:
                    reader.on_load(time.monotonic() - started_at)
                yield row, fingerprint


def hash_tensor_rows(tensor: torch.Tensor) -> bytes:
    """Return the concatenated `hash_values` of each row, faster."""
    data = bytes(encode_tensor(tensor))
    size = len(data) // len(tensor)
    rows = [data[row * size : (row + 1) * size] for row in range(len(tensor))]
    digests = {row: hashlib.sha256(b"[]" + row).digest()[:HASH_BYTES] for row in set(rows)}
    return b"".join(map(digests.__getitem__, rows))


def hash_values(value: object) -> bytes:
    digest = hashlib.sha256(ascii([leaf for leaf in tree_leaves(value) if isinstance(leaf, str)]).encode())
    for tensor in iterate_tensors(value):
        digest.update(encode_tensor(tensor))
    return digest.digest()[:HASH_BYTES]
