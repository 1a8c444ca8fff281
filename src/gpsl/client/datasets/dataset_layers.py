"""Inspects and copies the `Subset` and `ConcatDataset` layers of a dataset."""

import contextlib
import copy
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Sized
from typing import Any, cast

import numpy as np
import torch
from torch.utils.data import ConcatDataset, Dataset, Subset

from gpsl.model.sample_groups import has_split_groups
from gpsl.sampling.draws import Array

COMPARED_ID_COUNT = 256
_FILE_SUFFIX = re.compile(r"\.[A-Za-z]\w{1,3}$")


def copy_wrappers(dataset: Any) -> Any:
    """Copy the layers of `dataset` with their indices, which a later `load_dataset` may shuffle in place.

    Nested subsets become one, because the inner one may have the rows of all simulated clients.
    """
    if type(dataset) is Subset:
        dataset = copy.copy(dataset)
        with contextlib.suppress(LookupError, TypeError):  # Training reports a sample with an invalid index.
            while type(base := dataset.dataset) is Subset and not any(map(has_split_groups, (dataset, base))):
                dataset.dataset, dataset.indices = (
                    base.dataset,
                    [int(base.indices[i]) for i in dataset.indices],
                )
        dataset.dataset, indices = copy_wrappers(dataset.dataset), dataset.indices
        if isinstance(indices, torch.Tensor):
            dataset.indices = indices.clone()
        elif isinstance(indices, list | np.ndarray):
            dataset.indices = indices.copy()
    elif type(dataset) is ConcatDataset:
        dataset = copy.copy(dataset)
        dataset.datasets = list(map(copy_wrappers, dataset.datasets))
    return dataset


def iterate_base_datasets(dataset: Any) -> Iterator[Any]:
    """Yield the datasets below the layers of `dataset`, or `dataset` itself if it is no such layer."""
    if type(dataset) is Subset:
        yield from iterate_base_datasets(dataset.dataset)
    elif type(dataset) is ConcatDataset:
        for part in dataset.datasets:
            yield from iterate_base_datasets(part)
    else:
        yield dataset


def iterate_base_rows(dataset: Any, rows: Array) -> Iterator[tuple[Any, Array]]:
    """Yield each of `iterate_base_datasets`, with its indices of those `rows` of `dataset` that it holds."""
    if type(dataset) is Subset:
        base_rows = [int(dataset.indices[row]) for row in rows.tolist()]
        yield from iterate_base_rows(dataset.dataset, np.array(base_rows, np.int64))
    elif type(dataset) is ConcatDataset:
        rows = rows + len(dataset) * (rows < 0)
        for part, stop in zip(dataset.datasets, dataset.cumulative_sizes, strict=True):
            start = stop - len(cast(Sized, part))
            yield from iterate_base_rows(part, rows[(start <= rows) & (rows < stop)] - start)
    else:
        yield dataset, rows


def find_wrapped_dataset(dataset: Any) -> Any:
    """Return None unless `dataset` is a wrapper, which holds exactly one other dataset of its own length."""
    inner = [value for value in _list_attributes(dataset) if isinstance(value, Dataset)]
    if len(inner) != 1 or any(value is dataset for value in _list_attributes(inner[0])):
        return None
    return inner[0] if isinstance(inner[0], Sized) and len(inner[0]) == len(dataset) else None


def may_reorder_rows(wrapper: Any) -> bool:
    """Return whether an attribute of `wrapper` may have another index of its dataset for each row."""
    for name, value in vars(wrapper).items():
        if name == "sample_groups":
            continue
        is_array = isinstance(value, np.ndarray | torch.Tensor) and value.ndim == 1
        if (is_array or isinstance(value, list | tuple | range)) and len(rows := cast(Any, value)) == len(
            wrapper
        ):
            head = rows[:COMPARED_ID_COUNT].tolist() if is_array else list(rows[:COMPARED_ID_COUNT])
            has_indices = all(
                isinstance(row, int | np.integer) and abs(int(row)) <= len(rows) for row in head
            )
            if has_indices and 2 * len(set(head)) > len(head) and head != list(range(len(head))):
                return True  # Class labels have fewer distinct values.
    return False


def _list_attributes(value: object) -> list[object]:
    return list(getattr(value, "__dict__", {}).values())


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
