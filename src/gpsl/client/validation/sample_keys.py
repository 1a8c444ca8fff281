"""A sample's key is a 64-bit hash of its id or of its input. Keys never leave the client."""

import contextlib
import os
import re
from collections import Counter
from collections.abc import Callable, Iterable, Sized
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from torch.utils.data import ConcatDataset, Subset

from gpsl.client.datasets.dataset_layers import COMPARED_ID_COUNT, find_wrapped_dataset, iterate_base_datasets
from gpsl.client.datasets.dataset_source import DatasetSource
from gpsl.client.datasets.sample_ids import hash_texts
from gpsl.model.sample_groups import (
    Groups,
    read_sample_groups,
    read_split_groups,
)
from gpsl.model.task import find_sample_ids
from gpsl.sampling.draws import Array

_FILE_SUFFIX = re.compile(r"\.[A-Za-z]\w{1,3}$")
INPUT_FORMAT = 1
_DICOM_FORMAT = 2
_FORMAT_BY_SUFFIX = {".png": 3, ".jpg": 4, ".jpeg": 4}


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


def list_sample_ids(source: DatasetSource, dataset: Any, has_part_indices: bool) -> SampleIds | None:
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
    return keys if keys.all() else np.where(keys != 0, keys, list_keys_of_groups(dataset, read_split_groups))


def list_keys_of_groups(dataset: Any, read_groups: Callable[[Any], Groups | None]) -> Array:
    """Unlike `find_groups`, this follows wrappers, also those of single parts."""
    if (groups := read_groups(dataset)) is not None:
        return np.where([group is not None for group in groups], hash_texts(groups), np.uint64(0))
    if layer := _remove_layer(dataset):
        return list_keys_of_groups(layer[0], read_groups)[layer[1]]
    if isinstance(dataset, ConcatDataset):
        return np.concatenate([list_keys_of_groups(part, read_groups) for part in dataset.datasets])
    return np.zeros(len(dataset), np.uint64)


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


def has_row_numbers_as_ids(dataset: Any, sample_ids: Iterable[object]) -> bool:
    """Return whether `sample_ids`, or the ids of a base dataset, count rows instead of naming samples."""
    base_ids = (getattr(base, "sample_ids", None) for base in iterate_base_datasets(dataset))
    return any(ids is not None and _are_row_numbers(ids) for ids in (sample_ids, *base_ids))


def _are_row_numbers(ids: Iterable[object]) -> bool:
    """Return whether most of `ids` are no file names, and differ from another one by a number below 100."""
    patterns_by_id = [
        {(text[: m.start()], int(m[0]) // 100, text[m.end() :]) for m in re.finditer(r"\d+", text)}
        for text in sorted(map(str, ids))[:COMPARED_ID_COUNT]
        if not _FILE_SUFFIX.search(text)
    ]
    counts = Counter(pattern for patterns in patterns_by_id for pattern in patterns)
    numbered_count = sum(any(counts[pattern] > 1 for pattern in patterns) for patterns in patterns_by_id)
    return 2 * numbered_count > len(patterns_by_id)
