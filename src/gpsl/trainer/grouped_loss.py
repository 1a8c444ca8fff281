"""Bounds the rows in one call of a validation loss, which may need memory for all pairs of them."""

import math
from collections.abc import Callable

import torch

MAX_GROUP_ROWS = 4096


def compute_grouped_loss(compute_loss: Callable[[torch.Tensor], float], row_count: int) -> float:
    """Return the mean loss of equal groups of shuffled row indices. They depend only on `row_count`."""
    rows = torch.randperm(row_count, generator=torch.Generator().manual_seed(0), device="cpu")
    groups = rows.tensor_split(math.ceil(row_count / MAX_GROUP_ROWS))
    results = [(compute_loss(group), group) for group in groups]
    if not (defined := [(loss, group) for loss, group in results if not math.isnan(loss)]):
        return math.nan
    for loss, group in results:  # A NaN of ignored labels disappears with further rows; a divergence stays.
        if math.isnan(loss) and math.isnan(compute_loss(torch.cat([defined[0][1], group]))):
            return math.nan
    return sum(loss * len(group) for loss, group in defined) / sum(len(group) for _, group in defined)
