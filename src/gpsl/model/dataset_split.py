"""A validation split that stays the same when a client's data grows."""

import hashlib
from collections.abc import Sized
from typing import TypeVar, cast

from torch.utils.data import Dataset, Subset

from gpsl.errors import TaskError
from gpsl.model.task import find_sample_ids

SampleT = TypeVar("SampleT")


def split_dataset(
    dataset: Dataset[SampleT], validation_fraction: float
) -> tuple[Subset[SampleT], Subset[SampleT]]:
    """Return the training and the validation samples. A hash of its id, or its index, assigns each sample."""
    if not 0 <= validation_fraction <= 1:
        raise TaskError(f"split_dataset: validation_fraction must be from 0 to 1, not {validation_fraction}")
    rows: tuple[list[int], list[int]] = [], []
    sample_ids = find_sample_ids(dataset)
    for row, key in enumerate(range(len(cast(Sized, dataset))) if sample_ids is None else sample_ids):
        digest = hashlib.blake2b(str(key).encode(), digest_size=8).digest()
        rows[int.from_bytes(digest) < validation_fraction * 2**64].append(row)
    return Subset(dataset, rows[False]), Subset(dataset, rows[True])
