"""Selects rows of collated inputs, in which `default_collate` keeps the samples' strings in a sequence."""

from typing import Any

import torch
from torch.utils._pytree import tree_leaves, tree_map


def select_rows(inputs: Any, row_count: int, rows: list[int]) -> Any:
    """`inputs` has `row_count` samples."""

    def select_from_value(value: Any) -> Any:
        if _count_rows(value) != row_count:
            return value
        if isinstance(value, torch.Tensor):
            return value.index_select(0, torch.tensor(rows, device=value.device))
        return type(value)(value[row] for row in rows)

    return tree_map(select_from_value, inputs, is_leaf=is_string_batch)


def has_row_count(inputs: Any, row_count: int) -> bool:
    return all(_count_rows(value) == row_count for value in tree_leaves(inputs, is_string_batch))


def _count_rows(value: Any) -> int | None:
    return len(value) if is_string_batch(value) or (isinstance(value, torch.Tensor) and value.ndim) else None


def is_string_batch(value: Any) -> bool:
    return type(value) in (list, tuple) and bool(value) and all(type(item) in (str, bytes) for item in value)
