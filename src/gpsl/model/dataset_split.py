"""A validation split that keeps each patient on one side, and stays the same when a client's data grows."""

import hashlib
import os
import statistics
from collections.abc import Iterable, Sequence, Sized
from typing import Any, TypeVar, cast

from torch.utils.data import ConcatDataset, Dataset, Subset

from gpsl.errors import TaskError
from gpsl.model.sample_groups import (
    Groups,
    find_groups,
    normalize_groups,
    read_sample_groups,
    read_split_groups,
)
from gpsl.model.split_rules import has_former_split_rules
from gpsl.model.task import find_sample_ids

SampleT = TypeVar("SampleT")

MIN_PART_SAMPLES = 10
"""Smaller parts of a `ConcatDataset` that repeat each other's ids have too few distinct ids for a split."""


def split_dataset(
    dataset: Dataset[SampleT], validation_fraction: float, *, groups: Iterable[object] | None = None
) -> tuple[Subset[SampleT], Subset[SampleT]]:
    """Return the training and the validation samples. The samples of one group are on one side.

    `groups` has a string or a number for each sample, such as its patient. The default is the dataset's
    `sample_groups`. A hash of the group assigns a sample, or else of its id, or else of its index.
    A split of a result is independent of the first split, and has its `groups` as the default.
    """
    if not 0 <= validation_fraction <= 1:
        raise TaskError(f"split_dataset: validation_fraction must be from 0 to 1, not {validation_fraction}")
    sample_count, is_former = len(cast(Sized, dataset)), has_former_split_rules()
    if groups is None:
        group_keys = find_groups(dataset, read_sample_groups if is_former else _read_default_groups)
    else:
        group_keys = normalize_groups(groups, sample_count, "split_dataset: groups")
    sample_ids = find_sample_ids(dataset) if is_former else _find_stable_ids(dataset)
    split_count = 0 if is_former else _count_splits(dataset, set())
    salt = split_count.to_bytes(hashlib.blake2b.SALT_SIZE)  # Zeros are the default.
    rows: tuple[list[int], list[int]] = [], []
    for row, sample_key in enumerate(range(sample_count) if sample_ids is None else sample_ids):
        key = (group_keys and group_keys[row]) or str(sample_key)
        digest = hashlib.blake2b(key.encode(), digest_size=8, salt=salt).digest()
        rows[int.from_bytes(digest) < validation_fraction * 2**64].append(row)
    subsets = Subset(dataset, rows[False]), Subset(dataset, rows[True])
    for subset in subsets:
        vars(subset)["split_count"] = split_count + 1
        if groups is not None:
            vars(subset)["base_groups"] = group_keys
    return subsets


def _read_default_groups(dataset: Any) -> Groups | None:
    return read_sample_groups(dataset) or read_split_groups(dataset)


def _find_stable_ids(dataset: Dataset[Any]) -> Sequence[str] | None:
    """Give every part of a `ConcatDataset` the first part's prefix, since a new part can shift the others."""
    parts: list[Any] = []

    def record_part(_: int, part: Dataset[Any]) -> str:
        parts.append(part)
        return "0/"

    ids = find_sample_ids(dataset, record_part)
    parts = [part for part in parts if not isinstance(part, ConcatDataset)]
    if ids is None or not parts:
        return ids
    if 2 * len(set(ids)) >= len(ids) or statistics.median(map(len, parts)) >= MIN_PART_SAMPLES:
        return ids
    if not all(getattr(part, "reports_pixels", False) for part in parts):
        return find_sample_ids(dataset)
    root = os.path.commonpath([part.directory for part in parts])

    def get_directory(_: int, part: Any) -> str:
        return "" if isinstance(part, ConcatDataset) else f"{os.path.relpath(part.directory, root)}/"

    return find_sample_ids(dataset, get_directory)


def _count_splits(dataset: object, visited_ids: set[int]) -> int:
    """Return how many nested calls of `split_dataset` have selected the samples, through any wrapper."""
    if id(dataset) in visited_ids:
        return 0
    visited_ids.add(id(dataset))
    attributes = getattr(dataset, "__dict__", {})
    if isinstance(dataset, Subset) and "split_count" in attributes:
        return int(attributes["split_count"])
    inner = [value for value in attributes.values() if isinstance(value, Dataset)]
    inner += dataset.datasets if isinstance(dataset, ConcatDataset) else []
    return max((_count_splits(part, visited_ids) for part in inner), default=0)
