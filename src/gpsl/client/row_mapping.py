"""Infers how a dataset's rows were permuted in place, from its lists and arrays with one item for each row.

Every sample is still read from the Task's own object, so a mapping cannot separate an input from its label.
"""

import contextlib
import copy
import operator
import sys
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from torch.utils.data import ConcatDataset, Subset

MAX_SNAPSHOT_BYTES = 256 * 2**20
"""Of one dataset's columns. A `Subset` gets its fraction, because simulated clients may share a table."""
MAX_CONTAINER_ITEMS = 64
"""A longer list, tuple or dictionary holds samples, not columns."""
MAX_ATTRIBUTE_DEPTH = 4

_Columns = dict[tuple[Any, ...], Any]
"""Lists, tuples and NumPy arrays by attribute path."""


def record_order(dataset: Any, max_bytes: int = MAX_SNAPSHOT_BYTES) -> Callable[[], Any]:
    """Return a function that builds an unverified view of `dataset` in its present order.

    That function returns `dataset` itself if no recorded column was permuted.
    """
    if type(dataset) is Subset:
        fraction = min(len(dataset) / max(_count_rows(dataset.dataset), 1), 1)
        build_view = record_order(dataset.dataset, int(max_bytes * fraction))
        return lambda: _replace_base(dataset, build_view())
    if type(dataset) is ConcatDataset:
        builders = [record_order(part, max_bytes // len(dataset.datasets)) for part in dataset.datasets]
        return lambda: _replace_parts(dataset, [build_part() for build_part in builders])
    snapshots: _Columns = {}
    for path, column in _find_columns(dataset).items():
        byte_count = column.nbytes if isinstance(column, np.ndarray) else sys.getsizeof(column)
        if byte_count <= max_bytes:
            snapshots[path], max_bytes = copy.copy(column), max_bytes - byte_count
    return lambda: Subset(dataset, rows) if (rows := _map_rows(snapshots, dataset)) else dataset


def _replace_base(subset: Any, base: Any) -> Any:
    return subset if base is subset.dataset else Subset(base, subset.indices)


def _replace_parts(dataset: Any, parts: list[Any]) -> Any:
    return dataset if _is_unchanged(dataset.datasets, parts) else ConcatDataset(parts)


def _count_rows(dataset: Any) -> int:
    with contextlib.suppress(Exception):  # The base of a `Subset` needs no length.
        return len(dataset)
    return 0


def _find_columns(dataset: Any) -> _Columns:
    columns: _Columns = {}
    row_count, visited = _count_rows(dataset), set[int]()
    queue = deque[tuple[tuple[Any, ...], Any]]([((), dataset)])
    while queue:
        path, value = queue.popleft()
        if id(value) in visited or len(path) > MAX_ATTRIBUTE_DEPTH:
            continue
        visited.add(id(value))
        kind, children = type(value), {}
        with contextlib.suppress(TypeError, RuntimeError):  # A scalar, or a tensor that NumPy cannot view.
            if kind in (list, tuple, np.ndarray, torch.Tensor) and len(value) == row_count:
                columns[path] = value.numpy() if kind is torch.Tensor else value
            if kind in (list, tuple, dict) and len(value) <= MAX_CONTAINER_ITEMS:
                children = dict(value if kind is dict else enumerate(value))
            elif hasattr(kind, "__len__"):
                children = dict(vars(value))
        queue.extend(((*path, name), child) for name, child in children.items())
    return columns


def _map_rows(snapshots: _Columns, dataset: Any) -> list[int]:
    """Return the current row of each former row, or no rows unless the permuted columns agree on them."""
    former_columns, current_columns = [], []
    for path, column in _find_columns(dataset).items():
        if path in snapshots and not _is_unchanged(snapshots[path], column):
            former, current = (list(map(_hash_item, items)) for items in (snapshots[path], column))
            if former != current[: len(former)] and Counter(former) <= Counter(current):
                former_columns.append(former)
                current_columns.append(current)
    rows = defaultdict[tuple[int, ...], deque[int]](deque)
    for row, key in enumerate(zip(*current_columns, strict=True)):
        rows[key].append(row)
    with contextlib.suppress(IndexError):
        return [rows[key].popleft() for key in zip(*former_columns, strict=True)]
    return []


def _is_unchanged(former: Any, current: Any) -> bool:
    if isinstance(former, np.ndarray) or isinstance(current, np.ndarray):
        are_numeric = all(isinstance(a, np.ndarray) and not a.dtype.hasobject for a in (former, current))
        return are_numeric and former.dtype == current.dtype and np.array_equal(former, current)
    return len(former) == len(current) and all(map(operator.is_, former, current))


def _hash_item(item: Any) -> int:
    with contextlib.suppress(Exception):  # A snapshot keeps an unhashable item, and thus its id, alive.
        return hash(item.tobytes() if isinstance(item, np.ndarray | np.generic) else item)
    return id(item)
