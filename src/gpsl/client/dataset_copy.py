"""Copies what determines a dataset's order, which a later `load_dataset` may shuffle in place."""

import contextlib
import copy
from typing import Any

import numpy as np
import torch
from torch.utils.data import Dataset

from gpsl.model.object_kinds import is_installed_module

MAX_COPIED_BYTES = 256 * 2**20
"""Of one dataset's arrays. Lists are always copied."""
MAX_ARRAY_LENGTH_RATIO = 2
"""A matrix that is this much longer than the dataset is probably shared by many simulated clients."""
MAX_CONTAINER_ITEMS = 1024
"""A longer container holds samples, not datasets or columns."""


def copy_dataset(dataset: Any) -> Any:
    """Copy `dataset`, the datasets that it wraps, and their lists and arrays."""
    copies: dict[int, Any] = {}
    row_count, remaining_bytes = len(dataset), MAX_COPIED_BYTES

    def copy_once(value: Any) -> Any:
        if id(value) not in copies:
            copies[id(value)] = value
            with contextlib.suppress(Exception):  # An object may refuse to be copied.
                copies[id(value)] = copy_value(value)
        return copies[id(value)]

    def copy_item(item: Any) -> Any:
        is_column = isinstance(item, list | np.ndarray | torch.Tensor) and getattr(item, "ndim", 1) > 0
        return copy_once(item) if _is_dataset(item) or (is_column and len(item) == row_count) else item

    def copy_value(value: Any) -> Any:
        nonlocal remaining_bytes
        kind = type(value)
        if kind in (list, tuple):
            return kind(value if len(value) > MAX_CONTAINER_ITEMS else map(copy_item, value))
        if kind is dict and len(value) <= MAX_CONTAINER_ITEMS:
            items = {key: copy_item(item) for key, item in value.items()}
            return value if all(items[key] is value[key] for key in items) else items
        if kind in (np.ndarray, torch.Tensor) and value.ndim:
            is_shared = value.ndim > 1 and len(value) > MAX_ARRAY_LENGTH_RATIO * row_count
            if is_shared or value.nbytes > remaining_bytes:
                return value
            remaining_bytes -= value.nbytes
            return value.copy("K") if kind is np.ndarray else value.clone()
        if _is_dataset(value) and not hasattr(kind, "__del__"):
            result = copy.copy(value)
            vars(result).update({name: copy_once(item) for name, item in vars(value).items()})
            return result
        return value

    try:
        return copy_once(dataset)
    finally:  # The nested functions form a reference cycle, which must not keep the data alive.
        copies.clear()


def _is_dataset(value: object) -> bool:
    """A Task's own dataset class needs no base class."""
    kind = type(value)
    is_sequence = kind.__dictoffset__ != 0 and hasattr(kind, "__len__") and hasattr(kind, "__getitem__")
    return issubclass(kind, Dataset) or (is_sequence and not is_installed_module(kind.__module__))
