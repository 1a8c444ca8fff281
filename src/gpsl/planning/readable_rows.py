"""Loads samples for `gpsl plan` and `gpsl tune`, without those that a run drops or skips as unreadable."""

import contextlib
from typing import Any

import numpy as np
import torch

from gpsl.client.datasets.sample_loader import PROBE_ROW_COUNT, SampleLoader
from gpsl.client.passes.inputs import check_finite
from gpsl.errors import DataError
from gpsl.sampling.draws import Array

Batch = tuple[Any, torch.Tensor]


def load_readable_rows(loader: SampleLoader, rows: Array, *keys: int | str) -> tuple[Array, Batch | None]:
    """Return the indices of `rows` that are readable, and their batch unless there is none."""
    indices = np.arange(len(rows))
    if len(rows) > 1:  # A single sample of another shape would collate.
        with contextlib.suppress(Exception):  # The search below finds the cause.
            return indices, check_finite(loader.load_rows(rows, *keys))
    indices = np.delete(indices, list(loader.find_unreadable_rows(rows)))
    while len(indices):
        try:
            return indices, check_finite(loader.load_rows(rows[indices], *keys))
        except Exception:
            if not (failure := loader.find_failed_augmentation(rows[indices], *keys)):
                raise
            indices = np.delete(indices, failure[0])
    return indices, None


def select_probe_rows(loader: SampleLoader, max_count: int) -> Array:
    """Return 1 to `max_count` distinct, evenly spaced rows that are readable with the key "probe"."""
    for count in (max_count, PROBE_ROW_COUNT):
        rows = np.linspace(0, loader.row_count - 1, min(loader.row_count, count), dtype=int)
        if len(indices := load_readable_rows(loader, rows, "probe")[0]):
            return rows[indices[:max_count]]
    raise DataError(f"none of {len(rows)} evenly spaced samples of the dataset is readable")
