"""A validation split that keeps each patient on one side, and stays the same when a client's data grows."""

import contextlib
import hashlib
import logging
import os
from collections.abc import Iterable, Iterator, Sequence, Sized
from pathlib import Path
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
from gpsl.model.task import find_sample_ids

logger = logging.getLogger(__name__)

SampleT = TypeVar("SampleT")

_data_directory: Path | None = None
"""This variable is global, because a Task may load on many threads."""


@contextlib.contextmanager
def select_data_directory(data_directory: Path | None) -> Iterator[None]:
    """Make `split_dataset` identify each `ImageDataset` part by its path within `data_directory`."""
    global _data_directory
    previous, _data_directory = _data_directory, data_directory
    try:
        yield
    finally:
        _data_directory = previous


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
    sample_count = len(cast(Sized, dataset))
    if groups is None:
        group_keys = find_groups(dataset, _read_default_groups)
    else:
        group_keys = normalize_groups(groups, sample_count, "split_dataset: groups")
    sample_ids = None if group_keys and all(group_keys) else _find_stable_ids(dataset, _data_directory)
    split_count = _count_splits(dataset, set())
    salt = split_count.to_bytes(hashlib.blake2b.SALT_SIZE)  # Zeros are the default.
    rows: tuple[list[int], list[int]] = [], []
    for row, sample_key in enumerate(range(sample_count) if sample_ids is None else sample_ids):
        key = (group_keys and group_keys[row]) or str(sample_key)
        digest = hashlib.blake2b(key.encode(errors="surrogatepass"), digest_size=8, salt=salt).digest()
        rows[int.from_bytes(digest) < validation_fraction * 2**64].append(row)
    if not rows[True] and validation_fraction * sample_count >= 1:
        logger.warning(
            "split_dataset assigned none of %d samples to validation; they may have few groups", sample_count
        )
    subsets = Subset(dataset, rows[False]), Subset(dataset, rows[True])
    for subset in subsets:
        vars(subset)["split_count"] = split_count + 1
        if groups is not None:
            vars(subset)["base_groups"] = group_keys
    return subsets


def _read_default_groups(dataset: Any) -> Groups | None:
    return read_sample_groups(dataset) or read_split_groups(dataset)


def _find_stable_ids(dataset: Dataset[Any], data_directory: Path | None) -> Sequence[str] | None:
    """Return ids that depend on no other sample, so that added samples and appended parts change none.

    An id has the position of its `ConcatDataset` part. An image has its part's directory instead, which an
    inserted part does not change, and also the position if an earlier, other directory has the same prefix.
    """
    prefixes: list[str] = []
    directory_by_prefix: dict[str, Path] = {}
    positions = iter(_list_part_positions(dataset)[0])

    def get_prefix(_: int, part: Any) -> str:
        if _list_parts(part):
            return ""  # Its parts have prefixes.
        base, position = part, next(positions) or "0/"
        while type(base) is Subset:
            base = base.dataset
        if not getattr(base, "reports_pixels", False):
            return position
        prefixes.append(prefix := get_directory_prefix(base.directory, data_directory))
        is_first_directory = directory_by_prefix.setdefault(prefix, base.directory) == base.directory
        return ("0/" if is_first_directory else position) + prefix

    ids = find_sample_ids(dataset, get_prefix)
    if ids is not None and data_directory is None and any(prefixes):
        logger.warning(
            "split_dataset has no client.data_dir here, so its split of ImageDataset parts without patients "
            "may differ from that of the same call in Task.load_dataset"
        )
    return ids


def _list_parts(dataset: Any) -> Sequence[Any]:
    """Return the parts whose ids `find_sample_ids` concatenates for `dataset`."""
    while type(dataset) is Subset and not hasattr(dataset, "sample_ids"):
        dataset = dataset.dataset
    return dataset.datasets if type(dataset) is ConcatDataset and not hasattr(dataset, "sample_ids") else ()


def _list_part_positions(dataset: Any) -> tuple[list[str], int]:
    """Return a distinct index path for each innermost part, and the nesting depth of the first one.

    `dataset + part` nests `dataset` as a first part, so a path omits the index 0. To keep the paths distinct,
    each other index has the nesting depth within the first part of its `ConcatDataset`.
    """
    if not (parts := _list_parts(dataset)):
        return [""], 0
    positions, depth = _list_part_positions(parts[0])
    for index, part in enumerate(parts[1:], 1):
        prefix = f"{depth}+{index}/" if depth else f"{index}/"
        positions += (prefix + position for position in _list_part_positions(part)[0])
    return positions, depth + 1


def get_directory_prefix(directory: Path, data_directory: Path | None) -> str:
    """Use the path within `data_directory`, or else the name, because another host may have other mounts."""
    for normalize in (os.path.abspath, os.path.realpath) if data_directory else ():
        path, root = Path(normalize(directory)), normalize(cast(Path, data_directory))
        if path.is_relative_to(root):
            return "".join(f"{name}/" for name in path.relative_to(root).parts)
    return f"{directory.name}/"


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
