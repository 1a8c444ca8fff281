"""Inspects and copies the `Subset` and `ConcatDataset` layers of a dataset."""

import contextlib
import copy
import string
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import torch
from torch.utils.data import ConcatDataset, Subset


def copy_wrappers(dataset: Any) -> Any:
    """Copy the layers of `dataset` with their indices, which a later `load_dataset` may shuffle in place.

    Nested subsets become one, because the inner one may have the rows of all simulated clients.
    """
    if type(dataset) is Subset:
        dataset = copy.copy(dataset)
        with contextlib.suppress(LookupError, TypeError):  # Training reports a sample with an invalid index.
            while type(base := dataset.dataset) is Subset:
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


def has_row_numbers_as_ids(dataset: Any, sample_ids: Iterable[object]) -> bool:
    """Return whether `sample_ids`, or the ids of a base dataset, count rows instead of naming samples."""
    base_ids = (getattr(base, "sample_ids", None) for base in iterate_base_datasets(dataset))
    return any(ids is not None and _are_row_numbers(ids) for ids in (sample_ids, *base_ids))


def _are_row_numbers(ids: Iterable[object]) -> bool:
    """Return whether at least half of `ids` end in consecutive numbers, as `row-7` and `row-8` do."""
    previous, pair_count, successor_count = "", -1, 0
    for sample_id in map(str, ids):
        digits = sample_id[len(sample_id.rstrip(string.digits)) :]
        successor_count += bool(previous and digits and int(digits) == int(previous) + 1)
        previous, pair_count = digits, pair_count + 1
    return 2 * successor_count >= pair_count > 0
