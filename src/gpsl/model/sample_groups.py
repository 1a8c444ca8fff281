"""Finds each sample's group, such as its patient, through `Subset` and `ConcatDataset`."""

import re
from collections.abc import Callable, Iterable, Mapping, Set, Sized
from typing import Any, cast

from torch.utils.data import ConcatDataset, Subset

from gpsl.errors import TaskError

Groups = list[str | None]
"""An entry is None if that sample's group is unknown."""

_INTEGER = re.compile(r"(\d+)(?:[.,]0+)?")
_UNKNOWN_GROUPS = frozenset({"", "-", "?", "none", "nan", "null", "na", "<na>", "n/a", "#n/a", "unknown"})


def find_groups(dataset: Any, read_groups: Callable[[Any], Groups | None]) -> Groups | None:
    """Apply `read_groups` to the outermost layers that have groups. Equal groups of two parts are one."""
    if (groups := read_groups(dataset)) is not None:
        return groups
    if isinstance(dataset, Subset) and (groups := find_groups(dataset.dataset, read_groups)) is not None:
        return [groups[index] for index in dataset.indices]
    if isinstance(dataset, ConcatDataset) and any(
        parts := [find_groups(part, read_groups) for part in dataset.datasets]
    ):
        return [
            group
            for part, part_groups in zip(dataset.datasets, parts, strict=True)
            for group in part_groups or [None] * len(cast(Sized, part))
        ]
    return None


def read_sample_groups(dataset: Any) -> Groups | None:
    """Return the normalized attribute `sample_groups`."""
    if (groups := getattr(dataset, "sample_groups", None)) is None:
        return None
    if isinstance(groups, list) and len(groups) != len(dataset) and hasattr(dataset, "list_patients"):
        groups = dataset.list_patients() or groups  # A Task has filtered only the ids and the labels.
    return normalize_groups(groups, len(dataset), f"{type(dataset).__name__}.sample_groups")


def read_split_groups(dataset: Any) -> Groups | None:
    """Return the `groups` argument of the `split_dataset` call that has returned `dataset`."""
    if not has_split_groups(dataset) or len(dataset.base_groups) != len(dataset.dataset):
        return None
    return [dataset.base_groups[index] for index in dataset.indices]


def has_split_groups(dataset: Any) -> bool:
    return isinstance(dataset, Subset) and "base_groups" in vars(dataset)


def normalize_group(group: object) -> str | None:
    """Return a key that ignores letter case and how an integer is written, or None for a missing value."""
    text = str(group.tolist() if hasattr(group, "tolist") else group).strip().casefold()
    if match := _INTEGER.fullmatch(text):
        return match[1].lstrip("0") or "0"
    return None if text in _UNKNOWN_GROUPS else text


def normalize_groups(groups: object, sample_count: int, name: str) -> Groups:
    if isinstance(groups, str | bytes | Mapping | Set) or not isinstance(groups, Iterable):
        raise TaskError(f"{name} must be a sequence of each sample's group, not a {type(groups).__name__}")
    keys = list(map(normalize_group, groups))
    if len(keys) != sample_count:
        raise TaskError(f"{name} has {len(keys)} values, but the dataset has {sample_count} samples")
    return keys
