"""Lists the keys of a client's training and validation samples, and finds those that may be in both.

The first of these that applies to the two datasets excludes an overlap:
- `declaration`: the validation dataset has `is_held_out = True`, and they are no `Subset`s of one base.
- `ids`: both have sample ids. For `Subset`s of one base (`base_ids`), a part of it may reuse another's ids.
  Separate datasets that number their rows from the same start count as having none.
- `base_indices`: both are `Subset`s of one base. A validation sample's key is its input, as rows can shift.
- `inputs`: few samples share their content ids, and neither dataset is an augmented copy of the other.
If none applies, every validation sample may be a training sample.
"""

import dataclasses
import hashlib
import os
from typing import Any, Literal

import numpy as np

from gpsl.client.datasets.dataset_source import DatasetSource
from gpsl.client.datasets.fingerprints import (
    SlowDatasetError,
    compute_fingerprints,
    compute_signature,
)
from gpsl.client.datasets.key_sets import find_members, sort_distinct_keys
from gpsl.client.datasets.manifest import UNREADABLE_KEY
from gpsl.client.datasets.row_reader import RowReader
from gpsl.client.datasets.sample_ids import hash_texts
from gpsl.client.validation.sample_keys import (
    SampleIds,
    contains_held_out_dataset,
    find_base,
    has_row_numbers_as_ids,
    is_held_out,
    list_group_keys,
    list_sample_ids,
)
from gpsl.data.labels_file import hash_loaded_patients
from gpsl.errors import TaskError
from gpsl.protocol.validation_skips import SkipCause
from gpsl.sampling.draws import Array

KeyKind = Literal["declaration", "ids", "base_ids", "base_indices", "inputs"]
ID_KINDS = ("ids", "base_ids")
BASE_KINDS = ("base_ids", "base_indices")
MAX_REPEATED_INPUT_FRACTION = 0.01
"""If more validation samples have the input of several training samples, skipping them biases the metrics."""
_RANDOMNESS_PROBE_ROWS = 8
_NO_KEYS = hash_texts(())


@dataclasses.dataclass
class SplitListing:
    kind: KeyKind
    training_reader: RowReader
    validation_reader: RowReader | None
    training: SampleIds
    """Where the rows have no keys, these are placeholders, of which a move of a row removes one."""
    validation: SampleIds
    is_overlapping: Array
    """For each validation row, whether it, or another sample of its group, may be a training row too."""
    problem: SkipCause | None = None
    """Why no overlap can be excluded, if so."""
    training_groups: Array = dataclasses.field(default_factory=_NO_KEYS.copy)
    validation_groups: Array = dataclasses.field(default_factory=_NO_KEYS.copy)
    """The key of each row's group, such as its patient, or 0."""
    patient_digests: frozenset[bytes] = frozenset()
    """`hash_loaded_patients` of the labels files that `load_dataset` has opened."""

    @property
    def overlap_cause(self) -> SkipCause:
        return self.problem or ("equal_inputs" if self.kind == "inputs" else "overlap")

    @property
    def is_held_out(self) -> bool:
        return self.validation_reader is not None and is_held_out(self.validation_reader.dataset)

    @property
    def has_training_row_keys(self) -> bool:
        return self.kind != "base_indices" and len(self.training.keys) == len(self.training_groups)

    def find_shared_groups(self, groups: Array) -> Array:
        """Return the mask of the validation rows whose group is in `groups`."""
        return np.isin(self.validation_groups, groups[groups != 0])

    def select_training_groups(self, key_mask: Array) -> Array:
        """Return the groups of the rows that `key_mask` selects in `training`, or all if a row has no key."""
        return self.training_groups[
            key_mask if self.has_training_row_keys else slice(None if key_mask.any() else 0)
        ]


def list_split(
    source: DatasetSource,
    training: RowReader,
    validation: RowReader | None,
    previous_kind: KeyKind | None = None,
    training_fingerprints: Array | None = None,
) -> SplitListing:
    """`previous_kind` is that of the last listing with validation samples. An empty dataset keeps it.

    `training_fingerprints` saves a pass over `training`. No variable here holds a reader's dataset, because
    each of the two may open only while the other is released.
    """
    if contains_held_out_dataset(training.dataset):
        raise TaskError(
            "load_dataset returns samples of a dataset with is_held_out = True; set that attribute only on "
            "a validation dataset that training does not read"
        )
    listing = _list_samples(source, training, validation, previous_kind, training_fingerprints)
    with source.report_duration():
        listing.patient_digests = hash_loaded_patients(source.labels_files)
        listing.training_groups = list_group_keys(
            training.dataset
        )  # A later evaluation needs those of removed rows.
        if validation and len(listing.is_overlapping):
            listing.validation_groups = list_group_keys(validation.dataset)
            listing.is_overlapping |= listing.find_shared_groups(listing.training_groups)
    return listing


def _list_samples(
    source: DatasetSource,
    training_reader: RowReader,
    reader: RowReader | None,
    previous_kind: KeyKind | None,
    training_fingerprints: Array | None,
) -> SplitListing:
    reader = reader if reader and reader.row_count else None
    row_count, kind = (reader.row_count, None) if reader else (0, previous_kind)
    is_training_empty = not training_reader.row_count
    if is_training_empty and previous_kind != "declaration":
        kind = previous_kind
    unknown = SampleIds.from_keys(hash_texts([os.urandom(16)]))
    listing = SplitListing(
        "declaration", training_reader, reader, unknown, SampleIds.from_keys(_NO_KEYS), np.zeros(0, bool)
    )
    base_length, base_rows = _measure_base(training_reader)
    other_length, other_rows = _measure_base(reader)
    has_one_base = kind in BASE_KINDS or (
        base_length == other_length > max(len(sort_distinct_keys(rows)) for rows in (base_rows, other_rows))
    )
    if is_training_empty and not (kind or listing.is_held_out):
        has_one_base = other_length > len(np.unique(other_rows))
    if kind == "declaration" or (listing.is_held_out and not has_one_base):
        return dataclasses.replace(
            listing, training=list_sample_ids(source, training_reader.dataset, False) or unknown
        )

    ids = list_sample_ids(source, reader.dataset, has_one_base) if reader else listing.validation
    training_ids = SampleIds.from_keys(_NO_KEYS) if is_training_empty else None
    is_id_kind = kind not in ("inputs", "base_indices") if is_training_empty else kind != "inputs"
    if (
        ids
        and is_id_kind
        and (training_ids := training_ids or list_sample_ids(source, training_reader.dataset, has_one_base))
    ):
        is_overlapping = find_members(ids.keys, training_ids.keys)
        if has_one_base:
            return SplitListing("base_ids", training_reader, reader, training_ids, ids, is_overlapping)
        has_row_numbers = previous_kind == "inputs" or _have_row_numbers(
            source, training_reader.dataset, training_ids, ids
        )
        if not (has_row_numbers and is_overlapping.any()):
            return SplitListing("ids", training_reader, reader, training_ids, ids, is_overlapping)

    listing.kind = "base_indices" if has_one_base else "inputs"
    listing.validation = SampleIds.from_keys(hash_texts(range(row_count)))
    listing.is_overlapping = np.ones(row_count, bool)
    try:
        fingerprints = source.hash_dataset(reader, is_validation=True) if reader else _NO_KEYS.reshape(0, 2)
        keys = fingerprints[:, 0]
        if has_one_base:
            rows_digest = hashlib.sha256(base_rows.tobytes()).digest()
            signature = hash_texts([(compute_signature(training_reader).tobytes(), rows_digest)])
            listing.training = SampleIds.from_keys(np.concatenate([signature, ~keys[keys != UNREADABLE_KEY]]))
            listing.validation = SampleIds.from_keys(keys)
            listing.is_overlapping = np.isin(other_rows, base_rows)
        elif source.has_validation:
            if training_fingerprints is None:
                training_fingerprints = source.hash_dataset(training_reader, is_validation=False)
            training_keys = training_fingerprints[:, 0]
            listing.training = SampleIds.from_inputs(training_keys[training_keys != UNREADABLE_KEY])
            listing.validation = SampleIds.from_inputs(keys)
            distinct_rows = np.unique(base_rows, return_index=True)[1]  # Oversampling repeats a sample.
            values, counts = np.unique(training_keys[distinct_rows], return_counts=True)
            repeated_keys = values[(counts > 1) & (values != UNREADABLE_KEY)]
            if np.isin(keys, repeated_keys).sum() > max(MAX_REPEATED_INPUT_FRACTION * row_count, 1):
                listing.problem = "repeated_inputs"
            elif (
                reader
                and base_length == other_length
                and _have_same_labels(base_rows, training_fingerprints, other_rows, fingerprints)
                and any(map(_has_random_inputs, (training_reader, reader)))
            ):
                listing.problem = "random_inputs"
            else:
                listing.is_overlapping = find_members(keys, listing.training.keys)
    except SlowDatasetError:
        listing.problem = "slow_inputs"
    return listing


def _measure_base(reader: RowReader | None) -> tuple[int, Array]:
    """Return the length of the dataset below the layers of `reader`, and the index in it of each row."""
    base, rows = find_base(reader.dataset if reader else ())
    return len(base), rows


def _have_row_numbers(
    source: DatasetSource, dataset: Any, training: SampleIds, validation: SampleIds
) -> bool:
    """Return whether both datasets number their rows from one start. `dataset` is the training dataset."""
    count = min(len(training.keys), len(validation.keys))
    if not count or training.formats.any() or (training.keys[:count] != validation.keys[:count]).any():
        return False
    ids = source.get_sample_ids(dataset)
    return has_row_numbers_as_ids(find_base(dataset)[0], () if ids is None else ids)


def _have_same_labels(rows: Array, fingerprints: Array, other_rows: Array, other_fingerprints: Array) -> bool:
    """Return whether two datasets share rows of their bases, and each of those has one label in both."""
    _, offsets, other_offsets = np.intersect1d(rows, other_rows, return_indices=True)
    labels, other_labels = fingerprints[offsets, 1], other_fingerprints[other_offsets, 1]
    is_readable = (labels != UNREADABLE_KEY) & (other_labels != UNREADABLE_KEY)
    return bool(is_readable.any() and (labels == other_labels)[is_readable].all())


def _has_random_inputs(reader: RowReader) -> bool:
    rows = range(min(reader.row_count, _RANDOMNESS_PROBE_ROWS))
    inputs = [compute_fingerprints(reader, [row], f"{seed} {row}")[0, 0] for seed in "ab" for row in rows]
    return inputs[: len(rows)] != inputs[len(rows) :]
