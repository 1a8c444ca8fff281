"""Compares an epoch's dataset with the result of a later `load_dataset` call that has read other tables.

Both calls have read the files as they were, so each dataset pairs its samples with their own targets.
The epoch takes the new dataset if that has all of its samples. Otherwise, as after a redrawn split, it keeps
the former one, into which `copy_labels` copies by path the labels that the Task has derived in the new call.
"""

import contextlib
import functools
from collections import defaultdict
from collections.abc import Iterable, Sequence, Sized
from typing import Any

import numpy as np
import torch
from torch.utils.data import ConcatDataset, Dataset, Subset

from gpsl.client.datasets.image_rows import RemovedSamples, infer_sources
from gpsl.client.datasets.interruption import INTERRUPTION_CHECK
from gpsl.client.datasets.row_reader import RowReader
from gpsl.client.datasets.sample_list import MISSING_ROW, SampleList
from gpsl.client.datasets.sample_search import HASH_BYTES, compute_fingerprints, compute_signature, draw_rows
from gpsl.data.labels_file import LabelsFile
from gpsl.data.sample_tracing import SampleSource, trace_row

UNTRACED_COMPARED_ROW_COUNT = 256
"""Without ids and traced image paths, only the inputs show whether the rows have moved."""

_RowLabels = tuple[Any, ...]
"""`LabelsFile.get_labels` of a row, followed by its values in `ImageDataset.labels`."""


class DatasetMatcher:
    def __init__(self, former: RowReader, current: RowReader, first_files: Sequence[LabelsFile]) -> None:
        """`first_files` are those of the epoch's first load."""
        self._former, self._current = former, current
        self._first_files = {file.key: file for file in first_files}
        self._has_inferred_sources = False

    def has_all_ids(self, former_list: SampleList, current_list: SampleList) -> bool:
        """Return whether the new dataset lacks only removed rows, and those that a filter by label omits."""
        ids = former_list.ids or []
        rows = np.full(len(ids), MISSING_ROW)
        rows[former_list.get_rows(np.arange(len(ids)))] = current_list.relocate_samples(ids).get_rows(
            np.arange(len(ids))
        )
        missing = self._find_sources(self._former, np.flatnonzero(rows == MISSING_ROW).tolist())
        return (
            missing is not None
            and len(missing) < len(ids)
            and all(self._is_removed(source) or self._is_filtered(source) for source in missing)
            and self._has_same_inputs(rows.tolist())
        )

    def align_dataset(self) -> Dataset[Any] | None:
        """Return the new dataset, which has no ids, with the former one's rows, or None if it lacks one."""
        dataset: Dataset[Any] = self._current.dataset
        former, current = self._former_sources, self._current_sources
        rows = list(range(self._former.row_count))
        if former is None or current is None:
            has_same_rows = len(rows) == self._current.row_count and self._has_same_inputs(
                rows, UNTRACED_COMPARED_ROW_COUNT
            )
            return dataset if has_same_rows else None
        extra_row_count = UNTRACED_COMPARED_ROW_COUNT if self._has_inferred_sources else 0
        former_keys, current_keys = ([source[:2] for source in sources] for sources in (former, current))
        if former_keys == current_keys:
            return dataset if self._has_same_inputs(rows, extra_row_count) else None
        row_by_key = {key: row for row, key in enumerate(current_keys)}
        has_duplicates = len(row_by_key) < len(current) or len(set(former_keys)) < len(former)
        rows = [row_by_key.get(key, MISSING_ROW) for key in former_keys]
        missing_rows = [former_row for former_row, row in enumerate(rows) if row == MISSING_ROW]
        if (
            has_duplicates
            or hasattr(dataset, "load_batch")  # A `Subset` would bypass it.
            or not all(self._is_removed(former[row]) for row in missing_rows)
            or not self._has_same_inputs(rows, extra_row_count)
        ):
            return None
        if missing_rows:
            dataset = ConcatDataset([dataset, RemovedSamples(former[row] for row in missing_rows)])
        for row, former_row in enumerate(missing_rows, len(current)):
            rows[former_row] = row
        return Subset(dataset, rows)

    def copy_labels(self, replaced_values: Iterable[tuple[Any, Any]]) -> int:
        """Update the former dataset, and those that its load has stored, as for validation.

        `replaced_values` pairs what the two loads have stored. Return the number of changed rows.
        """
        training_labels = {
            id(source.dataset.labels) for source in self._former_sources or () if source.dataset is not None
        }
        row_count = _copy_dataset_labels(self._former_sources, self._current_sources, set())
        for pair in replaced_values:
            if pair[0] is not pair[1] and all(isinstance(v, Dataset) and isinstance(v, Sized) for v in pair):
                former, current = (
                    self._find_sources(RowReader(value, self._former.engine)) for value in pair
                )
                row_count += _copy_dataset_labels(former, current, training_labels)
        return row_count

    @functools.cached_property
    def _former_sources(self) -> list[SampleSource] | None:
        return self._find_sources(self._former)

    @functools.cached_property
    def _current_sources(self) -> list[SampleSource] | None:
        return self._find_sources(self._current)

    @functools.cached_property
    def _selected_labels(self) -> dict[str, tuple[LabelsFile, set[bytes | None]]]:
        """Each labels file of the new dataset, with the distinct labels that it lists for those samples."""
        selected: dict[str, tuple[LabelsFile, set[bytes | None]]] = {}
        for source in self._current_sources or ():
            file = source.dataset.get_labels_file()
            selected.setdefault(source.file_key, (file, set()))[1].add(file.get_labels(source.path))
        return selected

    def _find_sources(
        self, reader: RowReader, rows: Sequence[int] | None = None
    ) -> list[SampleSource] | None:
        """A cached row loads no image, so its source follows from the dataset's layers."""
        rows = range(reader.row_count) if rows is None else rows
        if (sources := _trace_rows(reader, rows)) is not None:
            return sources
        self._has_inferred_sources = True
        return infer_sources(reader.dataset, rows)

    def _is_removed(self, source: SampleSource) -> bool:
        """A row that was added during the epoch is only in the file of its own dataset."""
        own_file = None if source.dataset is None else source.dataset.get_labels_file()
        files = self._first_files.get(source.file_key), own_file
        return any(file.is_removed(source.path) for file in files if file)

    def _is_filtered(self, source: SampleSource) -> bool:
        """Return whether a correction has given `source` labels that no sample of the new dataset has."""
        if source.file_key not in self._selected_labels:
            return False
        file, selected_labels = self._selected_labels[source.file_key]
        labels = file.get_labels(source.path)
        is_corrected = labels not in (None, source.dataset.get_labels_file().get_labels(source.path))
        return is_corrected and labels not in selected_labels

    def _has_same_inputs(self, current_rows: list[int], extra_row_count: int = 0) -> bool:
        """`current_rows` has an entry for each former row. The inputs may depend on the whole table."""
        former = compute_signature(self._former).fingerprints
        former |= compute_fingerprints(self._former, draw_rows(range(len(current_rows)), extra_row_count))
        inputs = {current_rows[row]: value[:HASH_BYTES] for row, value in former.items()}
        inputs.pop(MISSING_ROW, None)
        current = compute_fingerprints(self._current, list(inputs))
        return all(value[:HASH_BYTES] == inputs[row] for row, value in current.items())


def _trace_rows(reader: RowReader, rows: Iterable[int]) -> list[SampleSource] | None:
    """Return None unless each of `rows` loads an image of an `ImageDataset`."""
    sources, check_interruption = [], INTERRUPTION_CHECK.get()
    for row in rows:
        if check_interruption:
            check_interruption()
        if (source := trace_row(reader.dataset, row)) is None:
            return None
        sources.append(source)
        reader.engine.on_progress()
    return sources


def _group_datasets(sources: Iterable[SampleSource]) -> defaultdict[str, list[Any]]:
    """Return the distinct `ImageDataset`s of `sources`, by `file_key`."""
    datasets = defaultdict[str, list[Any]](list)
    for source in {id(source.dataset): source for source in sources if source.dataset is not None}.values():
        datasets[source.file_key].append(source.dataset)
    return datasets


def _copy_dataset_labels(
    former: list[SampleSource] | None, current: list[SampleSource] | None, excluded_tensor_ids: set[int]
) -> int:
    row_count = 0
    former_datasets, paths_by_key = _group_datasets(former or ()), defaultdict[str, set[str]](set)
    for source in current or ():
        paths_by_key[source.file_key].add(source.path)
    for key, datasets in _group_datasets(current or ()).items():
        if all(_has_row_labels(dataset) and _has_same_labels(dataset, datasets[0]) for dataset in datasets):
            for target in former_datasets[key]:
                if _has_row_labels(target) and id(target.labels) not in excluded_tensor_ids:
                    row_count += _copy_labels(datasets[0], target, paths_by_key[key])
    return row_count


def _has_same_labels(first: Any, second: Any) -> bool:
    return first is second or (
        list(first.sample_ids) == list(second.sample_ids) and torch.equal(first.labels, second.labels)
    )


def _copy_labels(source: Any, target: Any, selected_paths: set[str]) -> int:
    """Return the number of changed rows. `selected_paths` are the Task's samples of `source`."""
    if (source.labels.dtype, source.labels.shape[1:]) != (target.labels.dtype, target.labels.shape[1:]):
        return 0
    file, values = source.get_labels_file(), source.labels.reshape(len(source.labels), -1).tolist()
    paths = list(map(str, source.sample_ids))
    labels = [(file.get_labels(path), *row) for path, row in zip(paths, values, strict=True)]
    selected = {labels[row] for row, path in enumerate(paths) if path in selected_paths}
    omitted = {labels[row] for row, path in enumerate(paths) if path not in selected_paths}
    accepted = selected | _find_unfiltered_labels(selected, omitted)
    row_by_path = {path: row for row, path in enumerate(paths) if labels[row] in accepted}
    rows = torch.tensor([row_by_path.get(str(path), MISSING_ROW) for path in target.sample_ids])
    former_labels = target.labels.clone()
    with contextlib.suppress(RuntimeError):  # The rows of an expanded tensor share their memory.
        target.labels[rows != MISSING_ROW] = source.labels[rows[rows != MISSING_ROW]]
    return int((target.labels != former_labels).reshape(len(rows), -1).any(1).sum())


def _find_unfiltered_labels(selected: set[_RowLabels], omitted: set[_RowLabels]) -> set[_RowLabels]:
    """Return those of `omitted` whose value in each column is that of a selected sample, or a plain 0 or 1.

    The Task may filter out other values. Return none if it may have mapped only its selected samples.
    """
    if any(row[0] is None or len(row[0]) != len(row) - 1 for row in selected | omitted):
        return set()
    selected_cells = {cell for row in selected for cell in _list_cells(row)}
    mapped_cells = {(column, listed) for column, listed, value in selected_cells if listed != value}
    if mapped_cells and all(listed == value for row in omitted for _, listed, value in _list_cells(row)):
        return set()
    return {
        row
        for row in omitted
        if all(
            (column, listed, value) in selected_cells
            or (listed == value >= 0 and (column, listed) not in mapped_cells)
            for column, listed, value in _list_cells(row)
        )
    }


def _list_cells(row: _RowLabels) -> list[tuple[int, int, float]]:
    """Return each column with its value in the file and in the dataset."""
    return list(zip(range(len(row) - 1), memoryview(row[0]).cast("b"), row[1:], strict=True))


def _has_row_labels(dataset: Any) -> bool:
    return torch.is_tensor(dataset.labels) and dataset.labels.shape[:1] == (len(dataset.sample_ids),)
