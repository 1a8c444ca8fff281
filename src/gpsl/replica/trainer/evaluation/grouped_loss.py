"""Bounds the rows in one call of a validation loss that needs memory for all pairs of them."""

import contextlib
import math
from collections.abc import Callable
from typing import Any

import torch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

MAX_GROUP_ROWS = 4096


class _TensorSizeMeter(TorchDispatchMode):
    def __init__(self) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.max_element_count = 0

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = func(*args, **(kwargs or {}))
        sizes = [value.numel() for value in tree_leaves(result) if isinstance(value, torch.Tensor)]
        self.max_element_count = max([self.max_element_count, *sizes])
        return result


def _shuffle_rows(row_count: int) -> torch.Tensor:
    return torch.randperm(row_count, generator=torch.Generator().manual_seed(0), device="cpu")


def has_superlinear_memory(
    prepare_loss: Callable[[torch.Tensor], Callable[[], float]], row_count: int
) -> bool:
    """Return whether 4 times the rows give the loss a tensor of more than 6 times the size; pairs give 16.

    `prepare_loss` takes row indices, and returns a function that computes their loss.
    """
    rows, sizes = _shuffle_rows(row_count)[:MAX_GROUP_ROWS], []
    for compute_loss in map(prepare_loss, (rows[: len(rows) // 4], rows)):
        # The loss may be undefined for few rows. An error of all rows recurs in the final call.
        with contextlib.suppress(Exception), (meter := _TensorSizeMeter()):
            compute_loss()
        sizes.append(meter.max_element_count)
    return sizes[1] > 6 * sizes[0]


def compute_grouped_loss(compute_loss: Callable[[torch.Tensor], float], row_count: int) -> float:
    """Return the mean loss of equal groups of shuffled row indices. They depend only on `row_count`."""
    groups = _shuffle_rows(row_count).tensor_split(math.ceil(row_count / MAX_GROUP_ROWS))
    results = [(compute_loss(group), group) for group in groups]
    if not (defined := [(loss, group) for loss, group in results if not math.isnan(loss)]):
        return math.nan
    for loss, group in results:  # A NaN of ignored labels disappears with further rows; a divergence stays.
        if math.isnan(loss) and math.isnan(compute_loss(torch.cat([defined[0][1], group]))):
            return math.nan
    return sum(loss * len(group) for loss, group in defined) / sum(len(group) for _, group in defined)
