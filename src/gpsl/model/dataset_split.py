"""A validation split that keeps each patient on one side, and stays the same when a client's data grows."""

import functools
import hashlib
import logging
import os
import re
from collections import Counter
from collections.abc import Iterable, Sequence, Sized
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
from gpsl.model.split_rules import get_split_rules
from gpsl.model.task import find_sample_ids

logger = logging.getLogger(__name__)

SampleT = TypeVar("SampleT")

UNINDEXED_PART_COUNT = 8
"""In this many parts of a `ConcatDataset`, equal ids have one key, and so are on one side."""
MIN_PATIENT_PARTS = 3
"""If this many parts each have one patient id of their own, those are no placeholders."""
_GLOBAL_ID = re.compile(r"[1-9]\d{3}\D*$|^.{32}")
"""Its last number is at least 1000, or it has 32 characters, so it is no row number of a small part."""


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
    is_former, has_indexed_parts, data_directory = get_split_rules()
    if groups is None:
        if not is_former:
            _accept_patient_parts(dataset)
        group_keys = find_groups(dataset, read_sample_groups if is_former else _read_default_groups)
    else:
        group_keys = normalize_groups(groups, sample_count, "split_dataset: groups")
    if has_indexed_parts or (group_keys and all(group_keys)):
        sample_ids = find_sample_ids(dataset)
    else:
        sample_ids = _find_stable_ids(dataset, data_directory)
    split_count = 0 if is_former else _count_splits(dataset, set())
    salt = split_count.to_bytes(hashlib.blake2b.SALT_SIZE)  # Zeros are the default.
    rows: tuple[list[int], list[int]] = [], []
    for row, sample_key in enumerate(range(sample_count) if sample_ids is None else sample_ids):
        key = (group_keys and group_keys[row]) or str(sample_key)
        digest = hashlib.blake2b(key.encode(errors="surrogatepass"), digest_size=8, salt=salt).digest()
        rows[int.from_bytes(digest) < validation_fraction * 2**64].append(row)
    subsets = Subset(dataset, rows[False]), Subset(dataset, rows[True])
    for subset in subsets:
        vars(subset)["split_count"] = split_count + 1
        if groups is not None:
            vars(subset)["base_groups"] = group_keys
    return subsets


def _read_default_groups(dataset: Any) -> Groups | None:
    return read_sample_groups(dataset) or read_split_groups(dataset)


def _accept_patient_parts(dataset: Any) -> None:
    """Keep the patient of each `ImageDataset` that has only one. Alone, it takes that for a placeholder."""
    parts = [part for part in _list_parts(dataset) if hasattr(type(part), "find_sole_patient")]
    if len(parts) < MIN_PATIENT_PARTS:
        return
    patients = [part.find_sole_patient() for part in parts]
    counts = Counter(filter(None, patients))
    if len(counts) >= MIN_PATIENT_PARTS:
        for part, patient in zip(parts, patients, strict=True):
            if patient and 2 * counts[patient] <= len(parts):
                part.accept_sole_patient()


def _list_parts(dataset: Any) -> list[Any]:
    if isinstance(dataset, Subset):
        return _list_parts(dataset.dataset)
    if isinstance(dataset, ConcatDataset):
        return [part for inner in dataset.datasets for part in _list_parts(inner)]
    return [dataset]


def _find_stable_ids(dataset: Dataset[Any], data_directory: Path | None) -> Sequence[str] | None:
    """Return a key for each sample that depends on no other sample, so that growth changes none.

    The index of a `ConcatDataset`'s part changes if a part is inserted. But without it, many parts with the
    same ids would have few keys. So it counts only from `UNINDEXED_PART_COUNT` on, and for no global id.
    An image has its part's directory, and its part's index among those with an equal prefix.
    """
    prefix_counts = Counter[str]()

    def get_prefix(index: int, part: Any, has_index: bool) -> str:
        while type(part) is Subset:
            part = part.dataset
        is_image_part = getattr(part, "reports_pixels", False)
        prefix = _get_directory_prefix(part.directory, data_directory) if is_image_part else ""
        if not has_index:
            return prefix
        index = prefix_counts[prefix] if is_image_part else index
        prefix_counts[prefix] += 1
        return f"{index}/{prefix}" if index >= UNINDEXED_PART_COUNT else prefix

    indexed_ids = find_sample_ids(dataset, functools.partial(get_prefix, has_index=True))
    if indexed_ids is None or not prefix_counts:
        return indexed_ids
    if data_directory is None and any(prefix_counts):
        logger.warning(
            "split_dataset has no client.data_dir here, so its split of ImageDataset parts without patients "
            "may differ from that of the same call in Task.load_dataset"
        )
    ids = find_sample_ids(dataset, functools.partial(get_prefix, has_index=False)) or ()
    return [  # The prefix "0/" keeps the split that 0.5.0 has for the first part.
        f"0/{sample_id}" if sample_id == indexed_id or _GLOBAL_ID.search(sample_id) else indexed_id
        for sample_id, indexed_id in zip(ids, indexed_ids, strict=True)
    ]


def _get_directory_prefix(directory: Path, data_directory: Path | None) -> str:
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
