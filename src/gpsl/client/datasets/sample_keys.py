"""A sample's key is a 64-bit hash of its id or of its input. Keys never leave the client."""

import contextlib
import hashlib
import os
import statistics
import time
from collections.abc import Callable, Iterable, Iterator, Sized
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np
import torch
from torch.utils.data import ConcatDataset, Subset

from gpsl.client.datasets.dataset_layers import find_wrapped_dataset
from gpsl.client.datasets.row_reader import RowReader
from gpsl.client.datasets.sample_loader import raise_if_host_error
from gpsl.client.datasets.sample_search import compute_fingerprints, hash_tensor_rows, hash_values
from gpsl.model.sample_groups import (
    Groups,
    find_groups,
    read_omitted_groups,
    read_sample_groups,
    read_split_groups,
)
from gpsl.model.task import find_sample_ids
from gpsl.sampling.draws import Array

if TYPE_CHECKING:
    from gpsl.client.datasets.dataset_source import DatasetSource

UNREADABLE_KEY = 0
CHUNK_ROWS = 32
MIN_TIMED_CHUNKS = 3
CHUNKS_PER_ESTIMATE = 64
MAX_FAST_CHUNK_S = 0.02
INPUT_FORMAT = 1
_DICOM_FORMAT = 2
_FORMAT_BY_SUFFIX = {".png": 3, ".jpg": 4, ".jpeg": 4}


class SlowDatasetError(Exception):
    """Loading every sample would take too long."""


class SampleIds(NamedTuple):
    """The ids of a dataset's samples. Each array has one entry for each row."""

    keys: Array
    stems: Array
    """The hash of an image's file name without its suffix, which a conversion usually keeps."""
    formats: Array
    """Nonzero if the sample's content is compared. That finds a move only between samples of one format."""

    @classmethod
    def from_keys(cls, keys: Array) -> "SampleIds":
        return cls(keys, keys, np.zeros(len(keys), np.uint8))

    @classmethod
    def from_inputs(cls, keys: Array) -> "SampleIds":
        return cls(keys, keys, np.full(len(keys), INPUT_FORMAT, np.uint8))


def hash_texts(values: Iterable[object]) -> Array:
    texts = (str(value).encode(errors="surrogatepass") for value in values)
    return np.frombuffer(b"".join(hashlib.blake2b(text, digest_size=8).digest() for text in texts), "<u8")


def find_base(dataset: Any) -> tuple[Any, Array]:
    """Return the dataset below all `Subset`s and wrappers, and the index in it of each row of `dataset`."""
    rows = np.arange(len(dataset))
    while layer := _remove_layer(dataset):
        dataset, rows = layer[0], layer[1][rows]
    if isinstance(dataset, ConcatDataset):  # Oversampling concatenates subsets of one base.
        bases, part_rows = zip(*map(find_base, dataset.datasets), strict=True)
        if all(base is bases[0] for base in bases):
            return bases[0], np.concatenate(part_rows)[rows]
    return dataset, rows


def is_held_out(dataset: object) -> bool:
    return getattr(dataset, "is_held_out", False) is True


def contains_held_out_dataset(dataset: Any) -> bool:
    if isinstance(dataset, ConcatDataset) and any(map(contains_held_out_dataset, dataset.datasets)):
        return True
    layer = _remove_layer(dataset)
    return is_held_out(dataset) or bool(layer and contains_held_out_dataset(layer[0]))


def list_sample_ids(source: "DatasetSource", dataset: Any, has_part_indices: bool) -> SampleIds | None:
    """Unlike `Task.get_sample_ids`, this follows wrappers and repeated rows, and adds an image's directory.

    Without `has_part_indices`, a sample has the same key in each part of a `ConcatDataset`, and outside it.
    """

    def resolve_ids(dataset: Any) -> SampleIds | None:
        if (ids := getattr(dataset, "sample_ids", None)) is not None and len(ids) == len(dataset):
            return _hash_ids(dataset, list(ids), source.context.data_dir)
        if layer := _remove_layer(dataset):
            inner = resolve_ids(layer[0])
            return inner and SampleIds(*(array[layer[1]] for array in inner))
        if not isinstance(dataset, ConcatDataset):
            return None
        parts = list(filter(None, map(resolve_ids, dataset.datasets)))
        if has_part_indices:
            parts = [part._replace(keys=part.keys + np.uint64(index)) for index, part in enumerate(parts)]
        is_complete = len(parts) == len(dataset.datasets)
        return SampleIds(*map(np.concatenate, zip(*parts, strict=True))) if is_complete else None

    with contextlib.suppress(Exception):  # The method need only support the training dataset.
        if (task_ids := source.get_sample_ids(dataset)) is not None and len(task_ids) == len(dataset):
            default_ids = find_sample_ids(dataset)
            if default_ids is None or list(task_ids) != list(default_ids):
                return SampleIds.from_keys(hash_texts(task_ids))
    return resolve_ids(dataset)


def describe_row(dataset: Any, row: int) -> str:
    """Name a sample in the client's own output."""
    base, rows = find_base(dataset)
    ids = find_sample_ids(base)
    return f"dataset index {row}" if ids is None or len(ids) != len(base) else repr(str([*ids][rows[row]]))


def list_group_keys(dataset: Any) -> Array:
    """Return the key of each row's group, or 0 if it has none. A dataset's own group precedes a split's."""
    keys = list_keys_of_groups(dataset, read_sample_groups)
    for read_groups in (read_omitted_groups, read_split_groups):
        if not keys.all():
            keys = np.where(keys != 0, keys, list_keys_of_groups(dataset, read_groups))
    return keys


def list_keys_of_groups(dataset: Any, read_groups: Callable[[Any], Groups | None]) -> Array:
    """Unlike `find_groups`, this follows wrappers."""
    if (groups := find_groups(dataset, read_groups)) is not None:
        return np.where([group is not None for group in groups], hash_texts(groups), np.uint64(0))
    if layer := _remove_layer(dataset):
        return list_keys_of_groups(layer[0], read_groups)[layer[1]]
    if isinstance(dataset, ConcatDataset):
        return np.concatenate([list_keys_of_groups(part, read_groups) for part in dataset.datasets])
    return np.zeros(len(dataset), np.uint64)


def compute_row_keys(reader: RowReader, rows: Array, is_random: bool = False) -> tuple[Array, bool]:
    """Return the hashes of each row's input and label under a fixed random state, in two columns.

    Also return whether the inputs are random, which is not tested again if `is_random`.
    """
    if not is_random:
        keys, is_random = _compute_batch_keys(reader, rows)
        if keys is not None:
            return keys, False
    fingerprints = compute_fingerprints(reader, rows.tolist())
    content = b"".join(fingerprints.get(row, bytes(16)) for row in rows.tolist())
    return np.frombuffer(content, "<u8").reshape(-1, 2), is_random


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


def _compute_batch_keys(reader: RowReader, rows: Array) -> tuple[Array | None, bool]:
    """Return no keys if the rows must be loaded one by one."""
    started_at = time.monotonic()
    try:
        with reader.prefetch_rows(rows):
            batch = reader.load_rows(rows, "key")
        if len(rows) == 1 or reader.has_drawn("key"):
            return None, hash_values(batch[0]) != hash_values(reader.load_rows(rows, "other key")[0])
        if not isinstance(batch[0], torch.Tensor) or hasattr(reader.dataset, "load_batch"):
            return None, False
        columns = [np.frombuffer(hash_tensor_rows(part), "<u8") for part in batch]
        return np.stack(columns, axis=1), False  # The batch only stacks the rows.
    except Exception as error:  # The rows may be readable alone.
        raise_if_host_error(error)
        return None, any(_is_row_random(reader, row) for row in rows[:, None])
    finally:
        if reader.on_load:
            reader.on_load(time.monotonic() - started_at)


def _is_row_random(reader: RowReader, row: Array) -> bool:
    with contextlib.suppress(Exception):
        return len({hash_values(reader.load_rows(row, key, int(row[0]))[0]) for key in range(2)}) > 1
    return False


def _remove_layer(dataset: Any) -> tuple[Any, Array] | None:
    if isinstance(dataset, Subset) and isinstance(dataset.dataset, Sized):
        with contextlib.suppress(TypeError, ValueError, IndexError):  # The keys may not be integers.
            rows = np.arange(len(dataset.dataset))[np.fromiter(map(int, dataset.indices), np.int64)]
            return (dataset.dataset, rows) if len(rows) == len(dataset) else None
    inner = find_wrapped_dataset(dataset)
    return None if inner is None else (inner, np.arange(len(dataset)))


def _hash_ids(dataset: Any, ids: list[object], data_directory: Path | None) -> SampleIds:
    """A path within `data_directory` is relative to it, because another host may mount it elsewhere."""
    if not getattr(dataset, "reports_pixels", False):
        return SampleIds.from_keys(hash_texts(ids))
    paths = [os.path.normpath(os.path.join(dataset.directory, str(sample_id))) for sample_id in ids]
    prefix = os.path.join(os.path.abspath(data_directory), "") if data_directory else ""
    names = [os.path.splitext(os.path.basename(path).lower()) for path in paths]
    return SampleIds(
        hash_texts(path.removeprefix(prefix) for path in paths),
        hash_texts(stem if suffix[1:].isalpha() else stem + suffix for stem, suffix in names),
        np.array([_FORMAT_BY_SUFFIX.get(suffix, _DICOM_FORMAT) for _, suffix in names], np.uint8),
    )
