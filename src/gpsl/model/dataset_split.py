"""A validation split that keeps each patient on one side, and stays the same when a client's data grows."""

import hashlib
import re
from collections.abc import Iterable, Mapping, Set, Sized
from typing import Any, TypeVar, cast

from torch.utils.data import ConcatDataset, Dataset, Subset

from gpsl.errors import TaskError
from gpsl.model.task import find_sample_ids

SampleT = TypeVar("SampleT")

_INTEGER = re.compile(r"(\d+)(?:[.,]0+)?")
_UNKNOWN_GROUPS = frozenset({"", "-", "?", "none", "nan", "null", "na", "<na>", "n/a", "#n/a", "unknown"})


def split_dataset(
    dataset: Dataset[SampleT], validation_fraction: float, *, groups: Iterable[object] | None = None
) -> tuple[Subset[SampleT], Subset[SampleT]]:
    """Return the training and the validation samples. The samples of one group are on one side.

    `groups` has a string or a number for each sample, such as its patient. The default is the dataset's
    `sample_groups`. A hash of the group assigns a sample, or else of its id, or else of its index.
    """
    if not 0 <= validation_fraction <= 1:
        raise TaskError(f"split_dataset: validation_fraction must be from 0 to 1, not {validation_fraction}")
    sample_count = len(cast(Sized, dataset))
    group_keys = (
        find_sample_groups(dataset)
        if groups is None
        else _normalize_groups(groups, sample_count, "split_dataset: groups")
    )
    rows: tuple[list[int], list[int]] = [], []
    sample_ids = find_sample_ids(dataset)
    for row, sample_key in enumerate(range(sample_count) if sample_ids is None else sample_ids):
        key = (group_keys and group_keys[row]) or str(sample_key)
        digest = hashlib.blake2b(key.encode(), digest_size=8).digest()
        rows[int.from_bytes(digest) < validation_fraction * 2**64].append(row)
    return Subset(dataset, rows[False]), Subset(dataset, rows[True])


def find_sample_groups(dataset: Dataset[Any]) -> list[str | None] | None:
    """Return the normalized `sample_groups` of `dataset`, also through `Subset` and `ConcatDataset`.

    An entry is None if that sample's group is unknown. Equal groups of different parts are one group.
    """
    if (groups := getattr(dataset, "sample_groups", None)) is not None:
        return _normalize_groups(groups, len(cast(Sized, dataset)), f"{type(dataset).__name__}.sample_groups")
    if isinstance(dataset, Subset) and (base_groups := find_sample_groups(dataset.dataset)) is not None:
        return [base_groups[index] for index in dataset.indices]
    if isinstance(dataset, ConcatDataset) and any(parts := list(map(find_sample_groups, dataset.datasets))):
        return [
            group
            for part, part_groups in zip(dataset.datasets, parts, strict=True)
            for group in part_groups or [None] * len(cast(Sized, part))
        ]
    return None


def normalize_group(group: object) -> str | None:
    """Return a key that ignores letter case and how an integer is written, or None for a missing value."""
    text = str(group.tolist() if hasattr(group, "tolist") else group).strip().casefold()
    if match := _INTEGER.fullmatch(text):
        return match[1].lstrip("0") or "0"
    return None if text in _UNKNOWN_GROUPS else text


def _normalize_groups(groups: object, sample_count: int, name: str) -> list[str | None]:
    if isinstance(groups, str | bytes | Mapping | Set) or not isinstance(groups, Iterable):
        raise TaskError(f"{name} must be a sequence of each sample's group, not a {type(groups).__name__}")
    keys = list(map(normalize_group, groups))
    if len(keys) != sample_count:
        raise TaskError(f"{name} has {len(keys)} values, but the dataset has {sample_count} samples")
    return keys
