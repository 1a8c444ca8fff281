"""Maps the rows of a dataset to those of its `ImageDataset`s without loading a sample.

A wrapper is assumed to keep the order of its dataset, so the caller must compare loaded samples.
"""

import contextlib
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NoReturn

import numpy as np
from torch.utils.data import ConcatDataset, Dataset, Subset

from gpsl.client.datasets.dataset_layers import find_wrapped_dataset, iterate_base_datasets, may_reorder_rows
from gpsl.data.image_files import UnreadableImageError
from gpsl.data.sample_tracing import SampleSource, report_source
from gpsl.sampling.draws import Array

MAX_TARGET_PROBE_COUNT = 64


class RemovedSamples(Dataset[Any]):
    """Keeps the indices of removed rows occupied in a dataset without ids."""

    def __init__(self, sources: Iterable[SampleSource]) -> None:
        self.sources = [source._replace(dataset=None) for source in sources]

    def __len__(self) -> int:
        return len(self.sources)

    def __getitem__(self, index: int) -> NoReturn:
        report_source(*self.sources[index])
        raise UnreadableImageError(f"the labels file no longer lists {self.sources[index].path}")


def infer_sources(dataset: Any, rows: Sequence[int]) -> list[SampleSource] | None:
    """Return the image of each of `rows`, or None if one has none."""
    sources: dict[int, SampleSource] = {}
    with contextlib.suppress(Exception):  # The Task's objects may have any form.
        for base, base_rows, offsets in _iterate_bases(dataset, np.array(rows, int), np.arange(len(rows))):
            for row, offset in zip(base_rows.tolist(), offsets.tolist(), strict=True):
                if isinstance(base, RemovedSamples):
                    sources[offset] = base.sources[row]
                else:
                    sources[offset] = SampleSource(
                        base.get_labels_file().key, str(base.sample_ids[row]), base
                    )
        return [sources[offset] for offset in range(len(rows))]
    return None


def select_target_probes(dataset: Any) -> list[int]:
    """Return rows whose labels differ from those of an adjacent image, the rarest columns first.

    Only such a row shows that a table of targets has moved by one row.
    """
    if not any(getattr(base, "stores_samples", True) for base in iterate_base_datasets(dataset)):
        return []  # `ImageDataset.__getitem__` reads no other table.
    with contextlib.suppress(Exception):  # The Task's objects may have any form.
        all_rows, row_parts, mask_parts = np.arange(len(dataset)), [], []
        for base, base_rows, rows in _iterate_bases(dataset, all_rows, all_rows):
            if hasattr(type(base), "get_labels_file"):
                order = np.argsort(base_rows)
                own, *adjacent = (
                    base.labels[np.clip(base_rows[order] + shift, 0, len(base) - 1)].numpy()
                    for shift in (0, -1, 1)
                )
                mask_parts.append(np.hstack([(own != other).reshape(len(own), -1) for other in adjacent]))
                row_parts.append(rows[order])
        rows, masks = np.concatenate(row_parts), np.concatenate(mask_parts).T
        columns = sorted((rows[mask] for mask in masks if mask.any()), key=len)
        count = max(MAX_TARGET_PROBE_COUNT // max(len(columns), 1), 2)
        selected = (column[np.linspace(len(column) - 1, 0, count).round().astype(int)] for column in columns)
        return list(dict.fromkeys(row for part in selected for row in part.tolist()))[:MAX_TARGET_PROBE_COUNT]
    return []


def _iterate_bases(dataset: Any, rows: Array, keys: Array) -> Iterator[tuple[Any, Array, Array]]:
    """Yield each innermost dataset with its indices of `rows`, and the matching items of `keys`."""
    if isinstance(dataset, Subset):
        yield from _iterate_bases(dataset.dataset, np.asarray(dataset.indices, int)[rows], keys)
    elif isinstance(dataset, ConcatDataset):
        order, starts = np.argsort(rows), [0, *dataset.cumulative_sizes]
        bounds = np.searchsorted(rows[order], starts)
        for index, part in enumerate(dataset.datasets):
            if len(offsets := order[bounds[index] : bounds[index + 1]]):
                yield from _iterate_bases(part, rows[offsets] - starts[index], keys[offsets])
    elif (inner := find_wrapped_dataset(dataset)) is not None and not may_reorder_rows(dataset):
        yield from _iterate_bases(inner, rows, keys)
    else:
        yield dataset, rows, keys
