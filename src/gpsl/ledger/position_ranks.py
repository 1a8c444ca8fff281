"""Tells a client which of its uploaded ranks a `PositionRange` covers."""

import numpy as np

from gpsl.ledger.commands import PositionRange
from gpsl.sampling.draws import Array
from gpsl.sampling.permutation import build_sample_order


def build_rank_mask(positions: PositionRange, order_seed: int, client: int) -> Array:
    """Return, for each rank of the epoch, whether its position is among `positions`."""
    allocation = positions.allocation
    keys = allocation.sample_count, order_seed, allocation.epoch, client
    order = build_sample_order(*keys, allocation.head_count, allocation.excluded, allocation.head_indices)
    return np.isin(build_sample_order(*keys), order[positions.start : positions.stop])
