"""Refuses a `load_batch` that mixes its samples, because it receives only one client's share of a batch."""

import contextlib

import numpy as np
import torch
from torch.utils._pytree import tree_leaves

from gpsl.client.datasets.row_reader import RowReader
from gpsl.errors import TaskError

RANDOM_STATE_COUNT = 6
"""Mixup may apply only with some probability, or pair a sample with itself."""
_PROBE_ROW_OFFSETS = ([0, 1, 2], [0, 3, 4])
_RELATIVE_TOLERANCE = 1e-3


def check_batch_mixing(reader: RowReader, first_row: int) -> None:
    """Compare two loads from one random state, which have only `first_row` in common."""
    if not hasattr(reader.dataset, "load_batch") or reader.row_count <= np.max(_PROBE_ROW_OFFSETS):
        return
    row_arrays = (np.array(_PROBE_ROW_OFFSETS) + first_row) % reader.row_count
    for index in range(RANDOM_STATE_COUNT):
        batches, random_states = [], set()
        with contextlib.suppress(Exception):  # The step that uses an unreadable sample reports it.
            for rows in row_arrays:
                batches.append(tree_leaves(reader.load_rows(rows, "mixing", index)))
                random_states.add(reader.encode_random_states())
        # If the number of draws depends on the other samples, the first one may get another augmentation.
        if len(batches) == 2 and len(random_states) == 1 and any(map(_has_no_common_row, *batches)):
            raise TaskError(
                "load_batch returns a sample that depends on the other samples of the call, but it receives "
                "only one client's share of a batch, which is often one sample; move mixup or a similar "
                "augmentation to Task.transform_batch, which receives the whole batch"
            )
        if not reader.has_drawn("mixing", index):
            return


def _has_no_common_row(first: object, second: object) -> bool:
    """`load_batch` may sort its rows. Tensors with other shapes are padded or packed, and prove nothing."""
    if not (isinstance(first, torch.Tensor) and isinstance(second, torch.Tensor)):
        return False
    row_count = len(_PROBE_ROW_OFFSETS[0])
    if first.shape != second.shape or first.shape[:1] != (row_count,) or first.layout is not torch.strided:
        return False
    rows, other_rows = (x.detach().reshape(row_count, -1).to(torch.complex128) for x in (first, second))
    return all(
        (row - other_row).norm() > _RELATIVE_TOLERANCE * row.norm()
        for row in rows
        for other_row in other_rows
    )
