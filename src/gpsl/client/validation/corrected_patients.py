"""Applies the corrected patients of labels files to datasets that are already loaded.

Nothing here calls `load_dataset`, which may fail for an invalid file, or redraw a stored random split.
"""

import functools
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from gpsl.client.datasets.dataset_source import DatasetSource
from gpsl.client.datasets.sample_ids import hash_texts
from gpsl.client.validation.sample_keys import (
    INPUT_FORMAT,
    find_base,
    list_group_keys,
    list_keys_of_groups,
    list_sample_ids,
)
from gpsl.client.validation.split_history import SplitHistory
from gpsl.data.labels_file import LabelsFile, hash_current_patients
from gpsl.model.sample_groups import Groups, read_sample_groups
from gpsl.sampling.draws import Array


def find_rows_of_trained_patients(
    source: DatasetSource, history: SplitHistory, validation: Any, step: int
) -> Array:
    """Return the rows of `validation` whose patient has a training sample of the first `step` steps.

    The result is empty if `history` has listed the present patients, since its admissions then cover them.
    """
    training, files = source.last_labeled_load or ((), [])
    if hash_current_patients(files).issubset(history.patient_digests):
        return np.zeros(0, np.int64)
    groups = _list_corrected_group_keys(validation, files)
    is_trained = np.zeros(len(groups), bool)
    base = find_base(training)[0]  # A later load may have split off a trained image.
    for dataset in (training,) if base is training else (training, base):
        if groups.any() and (ids := list_sample_ids(source, dataset, history.kind == "base_ids")):
            mask = history.find_trained(ids.keys, step)
            if dataset is not training:  # A Task's own ids need only be valid for the training dataset.
                mask &= ids.formats > INPUT_FORMAT
            is_trained |= np.isin(groups, _list_corrected_group_keys(dataset, files)[mask])
    return np.flatnonzero(is_trained & (groups != 0))


def hash_patient_assignments(validation: Any, files: Sequence[LabelsFile]) -> frozenset[int]:
    """Return a hash of the path and the patient of each row of `files` whose patient is in `validation`."""
    pairs = list({pair for file in files for pair in file.get_current_patients().items()})
    if not pairs:
        return frozenset()
    groups = _list_corrected_group_keys(validation, files)
    is_shared = np.isin(hash_texts(patient for _, patient in pairs), groups)
    return frozenset(hash_texts(ascii(pairs[index]) for index in np.flatnonzero(is_shared)).tolist())


def _list_corrected_group_keys(dataset: Any, files: Sequence[LabelsFile]) -> Array:
    corrected_keys = list_keys_of_groups(dataset, _read_corrected_patients)
    if corrections := dict(item for file in files for item in file.get_patient_corrections().items()):
        wrapper_keys = list_keys_of_groups(dataset, functools.partial(_read_wrapper_corrections, corrections))
        corrected_keys = np.where(corrected_keys != 0, corrected_keys, wrapper_keys)
    return np.where(corrected_keys != 0, corrected_keys, list_group_keys(dataset))


def _read_wrapper_corrections(
    corrections: Mapping[tuple[str, str | None], str], dataset: Any
) -> Groups | None:
    """Match both `sample_ids` and `sample_groups`, because two labels files may have the same paths."""
    ids = getattr(dataset, "sample_ids", None)
    if hasattr(type(dataset), "get_labels_file") or ids is None or len(ids) != len(dataset):
        return None
    groups = read_sample_groups(dataset)
    return groups and list(map(corrections.get, zip(map(str, ids), groups, strict=True)))


def _read_corrected_patients(dataset: Any) -> Groups | None:
    file = dataset.get_labels_file() if hasattr(type(dataset), "get_labels_file") else None
    if not file or len(dataset.sample_ids) != len(dataset):
        return None
    paths, table_paths = dataset.sample_ids, file.copy_table().paths
    if len(paths) == len(table_paths) and set(paths).isdisjoint(table_paths):
        paths = table_paths  # The Task has rewritten the paths. `sample_groups` has this order too.
    return list(map(file.get_corrected_patients().get, paths))
