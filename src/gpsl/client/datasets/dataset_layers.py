"""Resolves and copies the `Subset` and `ConcatDataset` layers of a dataset."""

import contextlib
import copy
from collections.abc import Iterator, Sized
from typing import Any, NamedTuple, cast

import numpy as np
import torch
from torch.utils.data import ConcatDataset, Dataset, Subset

from gpsl.model.sample_groups import has_split_groups
from gpsl.sampling.draws import Array

COMPARED_ID_COUNT = 256


class DatasetPart(NamedTuple):
    dataset: Any
    rows: Array
    """The indices in `dataset` of the requested rows that it holds."""
    offsets: Array
    """The offsets of those rows in the request."""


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


def resolve_parts(dataset: Any) -> list[DatasetPart]:
    """Return the parts that hold the rows of `dataset`.

    A layer that declares ids of its own is a part, and so is a `Subset` whose indices are no valid integers.
    """
    rows = np.arange(len(dataset))
    return list(_iterate_parts(dataset, rows, rows, stops_at_ids=True))


def iterate_base_rows(dataset: Any, rows: Array) -> Iterator[tuple[Any, Array]]:
    """Yield each of `iterate_base_datasets`, with its indices of those `rows` of `dataset` that it holds."""
    return (part[:2] for part in _iterate_parts(dataset, rows, np.arange(len(rows)), stops_at_ids=False))


def _iterate_parts(dataset: Any, rows: Array, offsets: Array, stops_at_ids: bool) -> Iterator[DatasetPart]:
    is_layer = not (stops_at_ids and (hasattr(dataset, "sample_ids") or hasattr(dataset, "has_fixed_order")))
    if is_layer and type(dataset) is Subset and (base_rows := _select_base_rows(dataset, rows)) is not None:
        yield from _iterate_parts(dataset.dataset, base_rows, offsets, stops_at_ids)
    elif is_layer and type(dataset) is ConcatDataset:
        for part, stop in zip(dataset.datasets, dataset.cumulative_sizes, strict=True):
            start = stop - len(cast(Sized, part))
            mask = (start <= rows) & (rows < stop)
            yield from _iterate_parts(part, rows[mask] - start, offsets[mask], stops_at_ids)
    else:
        yield DatasetPart(dataset, rows, offsets)


def _select_base_rows(subset: Any, rows: Array) -> Array | None:
    with contextlib.suppress(LookupError, TypeError):  # A map-style dataset may have keys of any type.
        indices, all_rows = subset.indices, range(len(subset.dataset))
        indices = indices.numpy(force=True) if isinstance(indices, torch.Tensor) else indices
        return np.array([all_rows[indices[row]] for row in rows.tolist()], np.int64)
    return None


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
