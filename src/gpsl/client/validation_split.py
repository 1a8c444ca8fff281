"""Refuses datasets that move samples between training and validation during a run.

`random_split` does so whenever the data's length changes, and a split by position whenever samples shift. A
client compares the samples' keys and the content of a few samples with those that it has stored in its state
directory. Format 2 is `_Split` in MessagePack. Format 1 lacks its last five fields.
"""

import contextlib
import copy
import itertools
import math
import re
from collections.abc import Collection, Iterable, Sized
from pathlib import Path
from typing import Any, Literal, cast

import msgspec
import torch
from msgspec.structs import replace
from torch.overrides import TorchFunctionMode
from torch.utils.data import ConcatDataset, Dataset, Subset

from gpsl.client.dataset_source import DatasetSource
from gpsl.client.records import read_used_lists
from gpsl.client.row_reader import RowReader
from gpsl.client.sample_list import SAMPLE_LISTS_DIRECTORY_NAME, read_sample_ids
from gpsl.client.sample_search import (
    Signature,
    compute_signature,
    estimate_match_probability,
    find_samples,
    has_duplicate_inputs,
    iterate_nearby_rows,
)
from gpsl.client.sample_similarity import are_same_samples
from gpsl.client.state_file import StateFile
from gpsl.errors import DataError, TaskError
from gpsl.ledger.commands import Allocation
from gpsl.model.task import find_sample_ids

MIN_MOVED_SAMPLES = 2
"""A single sample whose content appears in the other dataset may be a duplicate."""
SIGNIFICANCE_LEVEL = 1e-3
SPLITS_DIRECTORY_NAME = "validation-splits"
_PART_INDEX_PATTERN = re.compile(r"\d+/")


class SplitChangedError(TaskError, DataError):
    def __init__(self) -> None:
        super().__init__(
            "samples moved between its training and validation data, as with a random or positional split "
            "when the data grows; restore the data, and use gpsl.split_dataset on each dataset with sample "
            "ids in the next run"
        )


class SplitOverlapError(TaskError, DataError):
    def __init__(self, sample_count: int) -> None:
        super().__init__(f"{sample_count} samples are in its training data too; remove them from validation")


class _Split(msgspec.Struct, frozen=True, array_like=True):
    format_version: Literal[1, 2]
    training_keys: frozenset[str]
    validation_keys: frozenset[str]
    permutation_sizes: list[int]
    """For samples without keys: the lengths that `load_validation_dataset` shuffled."""
    training_signature: Signature = Signature()
    validation_signature: Signature = Signature()
    is_random: bool = False
    """`DatasetSource.is_split_random`, which a process cannot determine while validation fails."""
    uncommitted_epoch: int | None = None
    uncommitted_keys: frozenset[str] = frozenset()
    """The `training_keys` that only the inventory of that epoch has listed, until its allocation arrives."""


class _PermutationRecorder(TorchFunctionMode):
    """Sees `random_split` with any generator, and inside any wrapper."""

    def __init__(self) -> None:
        super().__init__()
        self.sizes: list[int] = []

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = func(*args, **(kwargs or {}))
        if func is torch.randperm:
            self.sizes.append(len(result))
        return result


class CheckedDatasets:
    """Loads the datasets of `source`, and raises `SplitChangedError` if a sample has changed its role."""

    def __init__(
        self, source: DatasetSource, state_directory: Path, run_directory: Path, is_synced: bool
    ) -> None:
        """`run_directory` holds the run's records, and has its id as its name."""
        self._source, self._run_directory = source, run_directory
        self._lists_directory = state_directory / SAMPLE_LISTS_DIRECTORY_NAME
        self._file = StateFile(
            state_directory / SPLITS_DIRECTORY_NAME / run_directory.name, _Split, is_synced
        )

    def load_training_dataset(
        self, epoch: int, previous_allocation: Allocation | None = None, allocation: Allocation | None = None
    ) -> Dataset[Any]:
        """The length of `previous_allocation` replaces a split that was lost with a disk.

        An epoch with a committed `allocation` trains on no other samples, so a dataset that differs is not
        recorded.
        """
        source = self._source
        training, used_ids = self._load_with_history(epoch, allocation or previous_allocation)
        if not source.has_validation:
            return training
        validation, sizes = None, list[int]()
        with contextlib.suppress(Exception):  # An evaluation reports the error, and training continues.
            validation, sizes = self._load_validation_dataset()
        row_count = len(cast(Sized, training))
        previous_count = previous_allocation.sample_count if previous_allocation else 0
        if validation is not None and previous_count not in (0, row_count) and not self._file.read_value():
            with _PermutationRecorder() as recorder:
                training, _ = source.call_load_dataset(epoch, 0 if source.is_split_random else epoch)
            counts = [len(cast(Sized, dataset)) for dataset in (training, validation)]
            if all(counts) and not {*sizes, sum(counts)}.isdisjoint(recorder.sizes):
                raise SplitChangedError  # Both datasets are parts of one permutation.
        if allocation is None:
            if previous_allocation and previous_allocation.epoch < epoch:
                self.record_commit(previous_allocation.epoch)  # The boundary step may be its first use.
            self._check_split(training, validation, sizes, used_ids, inventory_epoch=epoch)
            return training
        ids = read_sample_ids(self._lists_directory, allocation.digest)
        is_committed = row_count == allocation.sample_count and (
            ids is None or _list_keys(source, training).keys() == set(ids)
        )
        self._check_split(training, validation, sizes, used_ids, None if is_committed else ids or ())
        return training

    def record_commit(self, epoch: int) -> None:
        """Call this before any sample of `epoch` is trained."""
        if (
            self._source.has_validation
            and (saved := self._file.read_value())
            and saved.uncommitted_epoch == epoch
        ):
            self._file.write_value(replace(saved, uncommitted_epoch=None, uncommitted_keys=frozenset()))

    def load_validation_dataset(self) -> Dataset[Any] | None:
        """Raise `SplitOverlapError` if the datasets list the same samples."""
        validation, sizes = self._load_validation_dataset()
        if validation is None:
            return None
        saved, keys = self._file.read_value(), _list_keys(self._source, validation)
        if (
            saved is None
            or not (keys.keys() <= saved.validation_keys if keys else sizes == saved.permutation_sizes)
            or compute_signature(self._open_reader(validation)) != saved.validation_signature
        ):
            try:
                training, used_ids = self._load_with_history(0)
            except Exception:
                if saved:
                    raise
                return validation  # No training sample is known.
            if shared_keys := self._check_split(training, validation, sizes, used_ids, trained_keys=()):
                raise SplitOverlapError(len(shared_keys))
        return validation

    def has_recorded_validation_samples(self) -> bool:
        """Return whether a load in this run has found validation samples."""
        saved = self._file.read_value()
        return bool(saved and (saved.validation_keys or saved.validation_signature.row_count))

    def _load_with_history(
        self, epoch: int, allocation: Allocation | None = None
    ) -> tuple[Dataset[Any], frozenset[str]]:
        """Return the training dataset and, if no split is stored, the ids of the run's committed lists."""
        source, saved = self._source, self._file.read_value()
        source.is_split_random |= bool(saved and saved.is_random)
        if not source.has_validation or (saved and saved.format_version > 1):
            return source.load_training_dataset(epoch), frozenset()
        lists = read_used_lists(self._run_directory)
        if allocation:
            lists.add((allocation.epoch, allocation.digest))
        training = source.load_training_dataset(epoch)
        digests = set() if saved else {digest for _, digest in lists}
        id_lists = (read_sample_ids(self._lists_directory, digest) or () for digest in digests)
        return training, frozenset(itertools.chain.from_iterable(id_lists))

    def _load_validation_dataset(self) -> tuple[Dataset[Any] | None, list[int]]:
        self._source.restore_task_datasets()
        with _PermutationRecorder() as recorder:
            return self._source.load_validation_dataset(), recorder.sizes

    def _check_split(
        self,
        training: Dataset[Any],
        validation: Dataset[Any] | None,
        sizes: list[int],
        used_ids: frozenset[str],
        trained_keys: Collection[str] | None = None,
        inventory_epoch: int | None = None,
    ) -> list[str]:
        """Return the keys of the samples that are in both datasets.

        `used_ids` replace the training keys of a missing split.
        With `trained_keys`, only those are known to be trained, and `training` may yet be restored. It is
        then recorded only if no split is stored, and without the other keys that `validation` lists too.
        """
        validation = Subset(training, []) if validation is None else validation
        stored = self._file.read_value()
        is_trained = stored is None or trained_keys is None
        all_training_keys, all_validation_keys = (
            _list_keys(self._source, d).keys() for d in (training, validation)
        )
        empty = _Split(2, frozenset(), frozenset(), [])
        saved = stored or replace(empty, training_keys=used_ids.difference(all_training_keys))
        committed_keys = saved.training_keys | used_ids
        if inventory_epoch is not None and inventory_epoch >= (saved.uncommitted_epoch or 0):
            committed_keys -= saved.uncommitted_keys
            unlisted_keys = saved.uncommitted_keys.difference(all_training_keys)
            saved = replace(saved, training_keys=saved.training_keys - unlisted_keys)
        training_keys = all_training_keys - all_validation_keys
        validation_keys = all_validation_keys - all_training_keys
        if all_training_keys and all_validation_keys:
            sizes = []
        has_moved = training_keys & saved.validation_keys or validation_keys & saved.training_keys
        if has_moved or (any(sizes) and any(saved.permutation_sizes) and sizes != saved.permutation_sizes):
            raise SplitChangedError
        _check_part_ids(training, all_training_keys, validation, all_validation_keys, saved)
        training_signature, validation_signature = self._check_content(training, validation, saved)
        exclusive_keys = frozenset[str]()
        if saved.training_keys and saved.validation_keys:  # Row numbers as ids leave one of them empty.
            exclusive_keys = saved.training_keys | saved.validation_keys
        shared_keys = find_shared_samples(self._source, training, validation, exclusive_keys)
        training_keys |= shared_keys.keys()
        if trained_keys is not None:
            training_keys -= shared_keys.keys() - used_ids.union(trained_keys)
        split = _Split(
            2,
            saved.training_keys.union(training_keys) if is_trained else saved.training_keys,
            (saved.validation_keys | validation_keys).difference(all_training_keys, shared_keys.values()),
            sizes if any(sizes) else saved.permutation_sizes,
            training_signature if is_trained else saved.training_signature,
            validation_signature,
            self._source.is_split_random or saved.is_random,
            saved.uncommitted_epoch,
            saved.uncommitted_keys,
        )
        if inventory_epoch is not None:
            added_keys = split.training_keys - committed_keys
            split = replace(
                split, uncommitted_epoch=inventory_epoch if added_keys else None, uncommitted_keys=added_keys
            )
        if split != (stored or empty) and (is_trained or not shared_keys):
            self._file.write_value(split)
        return list(shared_keys)

    def _check_content(
        self, training: Dataset[Any], validation: Dataset[Any], saved: _Split
    ) -> tuple[Signature, Signature]:
        """Refuse moved samples whose ids are missing or have changed. Return the signatures to store."""
        training_reader = self._open_reader(_apply_validation_transform(training, validation))
        validation_reader = self._open_reader(validation)
        signature, validation_signature = map(compute_signature, (training_reader, validation_reader))
        if not validation_signature.fingerprints:  # The validation data may return.
            validation_signature = saved.validation_signature
        if validation_signature != saved.validation_signature:
            training_candidates, validation_candidates = training_reader, validation_reader
            if self._has_stable_ids(training) and self._has_stable_ids(validation):
                training_rows, validation_rows = (_list_keys(self._source, d) for d in (training, validation))
                training_candidates = _select_renaming_candidates(
                    training_reader,
                    training_rows,
                    saved.training_keys,
                    validation_rows,
                    saved.validation_keys,
                )
                validation_candidates = _select_renaming_candidates(
                    validation_reader,
                    validation_rows,
                    saved.validation_keys,
                    training_rows,
                    saved.training_keys,
                )
            if (
                signature != saved.training_signature
                and _has_moved_candidates(
                    saved.validation_signature, validation_reader, training_reader, training_candidates
                )
            ) or _has_moved_candidates(
                saved.training_signature, training_reader, validation_reader, validation_candidates
            ):
                raise SplitChangedError
        return signature if signature.fingerprints else saved.training_signature, validation_signature

    def _has_stable_ids(self, dataset: Dataset[Any]) -> bool:
        """The ids of a `ConcatDataset` contain the positions of its parts."""
        with contextlib.suppress(Exception):
            has_ids = self._source.get_sample_ids(dataset) is not None
            return has_ids and not isinstance(_list_layers(dataset)[-1], ConcatDataset)
        return False

    def _open_reader(self, dataset: Dataset[Any]) -> RowReader:
        reader = RowReader(dataset, self._source.engine)
        reader.on_load = self._source.on_load
        return reader


def find_shared_samples(
    source: DatasetSource,
    training: Dataset[Any],
    validation: Dataset[Any],
    exclusive_keys: frozenset[str] = frozenset(),
) -> dict[str, str]:
    """Map the training key of each sample that is in both datasets to its validation key.

    A key in both datasets names one sample if they have one directory, or if the content is similar.
    `exclusive_keys` were in only one of the datasets earlier in the run. For them, equal labels suffice.
    """
    training_rows, validation_rows = _list_keys(source, training), _list_keys(source, validation)
    if keys := _find_shared_keys(
        source, training, training_rows, validation, validation_rows, exclusive_keys
    ):
        return {key: key for key in keys}
    training_ids = _strip_part_indices(training_rows, _list_concat_prefixes(training, training_rows))
    validation_ids = _strip_part_indices(validation_rows, _list_concat_prefixes(validation, validation_rows))
    if (
        (training_ids.keys() == training_rows.keys() and validation_ids.keys() == validation_rows.keys())
        # An id that several parts have does not identify a sample.
        or len(training_ids) + len(validation_ids) < len(training_rows) + len(validation_rows)
    ):
        return {}
    training_rows = {id_: training_rows[key] for id_, key in training_ids.items()}
    validation_rows = {id_: validation_rows[key] for id_, key in validation_ids.items()}
    ids = _find_shared_keys(source, training, training_rows, validation, validation_rows, frozenset())
    return {training_ids[id_]: validation_ids[id_] for id_ in ids}


def _find_shared_keys(
    source: DatasetSource,
    training: Dataset[Any],
    training_rows: dict[str, int],
    validation: Dataset[Any],
    validation_rows: dict[str, int],
    exclusive_keys: frozenset[str],
) -> list[str]:
    if not (shared_keys := sorted(training_rows.keys() & validation_rows.keys())):
        return []
    directory, other = map(_find_directory, (training, validation))
    if directory:
        if directory != other:
            exclusive_keys = frozenset()
        elif (directory / shared_keys[0]).is_file():
            return shared_keys
    row_pairs = [(training_rows[key], validation_rows[key]) for key in shared_keys]
    labels_suffice = len(shared_keys) >= MIN_MOVED_SAMPLES and exclusive_keys.issuperset(shared_keys)
    readers = RowReader(training, source.engine), RowReader(validation, source.engine)
    return shared_keys if are_same_samples(*readers, row_pairs, labels_suffice) else []


def _find_directory(dataset: Dataset[Any]) -> Path | None:
    """Return the `directory` of an `ImageDataset`, or the one that all parts of a `ConcatDataset` share."""
    base = _list_layers(dataset)[-1]
    if isinstance(directory := getattr(base, "directory", None), Path):
        return directory
    directories = set(map(_find_directory, base.datasets)) if type(base) is ConcatDataset else set()
    return directories.pop() if len(directories) == 1 else None


def _check_part_ids(
    training: Dataset[Any],
    training_keys: Collection[str],
    validation: Dataset[Any],
    validation_keys: Collection[str],
    saved: _Split,
) -> None:
    """Refuse a moved sample whose keys differ only in the part indices of a `ConcatDataset`."""
    training_prefixes = _list_concat_prefixes(training, training_keys)
    validation_prefixes = _list_concat_prefixes(validation, validation_keys)
    if not (training_prefixes or validation_prefixes):
        return
    if training_prefixes and validation_prefixes:  # The ids of another dataset may be an array.
        base_ids = [find_sample_ids(_list_layers(dataset)[-1]) for dataset in (training, validation)]
        if base_ids[0] == base_ids[1] and not _find_directory(training):
            return  # Both are subsets of one `ConcatDataset`, so a sample has the same key in either.
    training_ids, saved_training_ids = (
        _strip_part_indices(keys, training_prefixes).keys() for keys in (training_keys, saved.training_keys)
    )
    validation_ids, saved_validation_ids = (
        _strip_part_indices(keys, validation_prefixes).keys()
        for keys in (validation_keys, saved.validation_keys)
    )
    if not saved_training_ids.isdisjoint(saved_validation_ids):
        return  # The parts number their samples independently.
    if (training_ids - validation_ids) & saved_validation_ids or (
        validation_ids - training_ids
    ) & saved_training_ids:
        raise SplitChangedError


def _list_concat_prefixes(dataset: Dataset[Any], keys: Collection[str] = ()) -> set[str]:
    """Return the key prefixes that a part index follows, unless the Task has chosen `keys` itself."""
    base = _list_layers(dataset)[-1]
    if type(base) is not ConcatDataset or hasattr(base, "sample_ids"):
        return set()
    if keys and not set(keys).issubset(find_sample_ids(base) or ()):
        return set()
    parts = enumerate(base.datasets)
    return {"", *(f"{index}/{prefix}" for index, part in parts for prefix in _list_concat_prefixes(part))}


def _strip_part_indices(keys: Iterable[str], concat_prefixes: set[str]) -> dict[str, str]:
    """Map the id that each sample has within its part to its key."""
    key_by_id = {}
    for key in keys:
        offset = 0
        while key[:offset] in concat_prefixes and (match := _PART_INDEX_PATTERN.match(key, offset)):
            offset = match.end()
        key_by_id[key[offset:]] = key
    return key_by_id


def _list_keys(source: DatasetSource, dataset: Dataset[Any]) -> dict[str, int]:
    """Map the sample ids, or the indices of a `Subset`, to rows. The inventory reports any error."""
    with contextlib.suppress(Exception):
        keys: Any = source.get_sample_ids(dataset)
        if keys is None and isinstance(dataset, Subset):
            keys = map(int, dataset.indices)
        return {str(key): row for row, key in enumerate(() if keys is None else keys)}
    return {}


def _select_renaming_candidates(
    reader: RowReader,
    row_by_key: dict[str, int],
    saved_keys: frozenset[str],
    other_keys: Collection[str],
    saved_other_keys: frozenset[str],
) -> RowReader:
    """Return the rows of `reader` with new ids, or no rows if the other dataset has lost no id."""
    rows = []
    if saved_other_keys.difference(other_keys):
        rows = [row for key, row in row_by_key.items() if key not in saved_keys and key not in other_keys]
    candidates = copy.copy(reader)  # A new reader would seed private generators from other attribute paths.
    candidates.dataset, candidates.row_count = Subset(reader.dataset, rows), len(rows)
    return candidates


def _has_moved_candidates(
    saved: Signature, own_reader: RowReader, other_reader: RowReader, candidates: RowReader
) -> bool:
    """`candidates` are rows of `other_reader`. A minority is usually new data, which may repeat samples."""
    if 2 * candidates.row_count > other_reader.row_count:
        return _has_moved_samples(saved, own_reader, candidates)
    rows = iterate_nearby_rows(saved.fingerprints, saved.row_count, candidates.row_count)
    return (
        len(find_samples(saved.fingerprints, candidates, rows, candidates.search_timeout_s))
        >= MIN_MOVED_SAMPLES
        and _has_moved_samples(saved, own_reader, candidates)
        and not any(map(has_duplicate_inputs, (candidates, other_reader)))
    )


def _has_moved_samples(saved: Signature, own_reader: RowReader, other_reader: RowReader) -> bool:
    """Return whether samples of `saved` have left their own dataset, and are in the other one."""
    if other_reader.row_count < MIN_MOVED_SAMPLES:
        return False
    missing = dict(saved.fingerprints)
    for reader in (own_reader, other_reader):
        if len(searched := missing) < MIN_MOVED_SAMPLES:
            return False
        rows = list(iterate_nearby_rows(searched, saved.row_count, reader.row_count))
        found_rows = find_samples(searched, reader, rows, reader.search_timeout_s)
        missing = {row: fingerprint for row, fingerprint in searched.items() if row not in found_rows}
    if len(found_rows) < MIN_MOVED_SAMPLES:
        return False
    # A binomial test, because different samples with categorical features often have equal content.
    probability, count = estimate_match_probability(searched, own_reader, other_reader, rows), len(searched)
    p_value = sum(
        math.comb(count, k) * probability**k * (1 - probability) ** (count - k)
        for k in range(len(found_rows), count + 1)
    )
    return p_value < SIGNIFICANCE_LEVEL


def _apply_validation_transform(training: Dataset[Any], validation: Dataset[Any]) -> Dataset[Any]:
    """Return the training samples as `validation` would load them, if both are `Subset`s of equal data.

    An augmentation would otherwise hide that a training sample is a former validation sample.
    """
    subset, other_subset = (
        next((layer for layer in _list_layers(dataset) if isinstance(layer, Subset)), None)
        for dataset in (training, validation)
    )
    with contextlib.suppress(Exception):  # A map-style dataset may lack a length or integer keys.
        if (
            subset
            and other_subset
            and len(cast(Sized, subset.dataset)) == len(cast(Sized, other_subset.dataset))
            and set(map(int, subset.indices)).isdisjoint(map(int, other_subset.indices))
        ):
            return _replace_indices(validation, subset.indices)
    return training


def _replace_indices(dataset: Dataset[Any], indices: Any) -> Dataset[Any]:
    """Copy the wrappers down to the first `Subset`, which gets `indices`."""
    result = copy.copy(dataset)
    if isinstance(result, Subset):
        result.indices = indices
    else:
        ((name, wrapped),) = _list_wrapped_datasets(dataset).items()
        vars(result)[name] = _replace_indices(wrapped, indices)
    return result


def _list_layers(dataset: Dataset[Any]) -> list[Dataset[Any]]:
    """Return `dataset`, the single dataset that it wraps, and so on."""
    layers = [dataset]
    while len(wrapped := [*_list_wrapped_datasets(layers[-1]).values()]) == 1 and wrapped[0] not in layers:
        layers += wrapped
    return layers


def _list_wrapped_datasets(dataset: Dataset[Any]) -> dict[str, Dataset[Any]]:
    attributes = getattr(dataset, "__dict__", {})
    return {name: value for name, value in attributes.items() if isinstance(value, Dataset)}
