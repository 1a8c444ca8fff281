"""Refuses datasets that move samples between training and validation during a run.

`random_split` does so whenever the data's length changes. A client stores the split that it has seen in its
state directory. Format 1 is `_Split` in MessagePack.
"""

import contextlib
from collections.abc import Sized
from pathlib import Path
from typing import Any, Literal, cast

import msgspec
import torch
from torch.overrides import TorchFunctionMode
from torch.utils.data import Dataset, Subset

from gpsl.client.dataset_source import DatasetSource
from gpsl.errors import DataError, TaskError
from gpsl.storage.files import create_directory, write_file_atomically

SPLITS_DIRECTORY_NAME = "validation-splits"


class SplitChangedError(TaskError, DataError):
    def __init__(self) -> None:
        super().__init__(
            "samples moved between its training and validation data, as with random_split when the data "
            "grows; restore the data, and use gpsl.split_dataset in the next run"
        )


class _Split(msgspec.Struct, frozen=True, array_like=True):
    format_version: Literal[1]
    training_keys: frozenset[str]
    validation_keys: frozenset[str]
    permutation_sizes: list[int]
    """For samples without keys: the lengths that `load_validation_dataset` shuffled."""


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

    def __init__(self, source: DatasetSource, state_directory: Path, run_id: bytes) -> None:
        self._source = source
        self._path = state_directory / SPLITS_DIRECTORY_NAME / run_id.hex()

    def load_training_dataset(self, epoch: int, previous_count: int = 0) -> Dataset[Any]:
        """`previous_count`, the last epoch's committed length, replaces a split that was lost with a disk."""
        validation, sizes = None, list[int]()
        with contextlib.suppress(Exception):  # An evaluation reports the error, and training continues.
            validation, sizes = self._load_validation_dataset()
        training = self._source.load_training_dataset(epoch)
        if any(sizes) and previous_count not in (0, len(cast(Sized, training))) and not self._path.exists():
            raise SplitChangedError
        if validation is not None:
            self._check_split(training, validation, sizes)
        return training

    def load_validation_dataset(self) -> Dataset[Any] | None:
        validation, sizes = self._load_validation_dataset()
        if validation is not None and (saved := self._read_split()):
            keys = self._list_keys(validation)
            if (keys & saved.training_keys) if keys else sizes != saved.permutation_sizes:
                self._check_split(self._source.load_training_dataset(0), validation, sizes)
        return validation

    def _load_validation_dataset(self) -> tuple[Dataset[Any] | None, list[int]]:
        with _PermutationRecorder() as recorder:
            return self._source.load_validation_dataset(), recorder.sizes

    def _check_split(self, training: Dataset[Any], validation: Dataset[Any], sizes: list[int]) -> None:
        """A key in both datasets names two samples, such as equal paths in different directories."""
        all_training_keys, all_validation_keys = self._list_keys(training), self._list_keys(validation)
        training_keys = all_training_keys - all_validation_keys
        validation_keys = all_validation_keys - all_training_keys
        if all_training_keys and all_validation_keys:
            sizes = []
        if saved := self._read_split():
            has_moved = training_keys & saved.validation_keys or validation_keys & saved.training_keys
            if has_moved or (
                any(sizes) and any(saved.permutation_sizes) and sizes != saved.permutation_sizes
            ):
                raise SplitChangedError
            training_keys |= saved.training_keys
            validation_keys |= saved.validation_keys
            sizes = sizes if any(sizes) else saved.permutation_sizes
        split = _Split(1, training_keys, validation_keys, sizes)
        if split != saved and (all_training_keys or sizes):
            create_directory(self._path.parent)
            write_file_atomically(self._path, msgspec.msgpack.encode(split))

    def _list_keys(self, dataset: Dataset[Any]) -> frozenset[str]:
        """Return the sample ids, or the indices of a `Subset`. Loading the dataset reports any error."""
        with contextlib.suppress(Exception):
            if (sample_ids := self._source.engine.task.get_sample_ids(dataset)) is not None:
                return frozenset(map(str, sample_ids))
            if isinstance(dataset, Subset):
                return frozenset(str(int(index)) for index in dataset.indices)
        return frozenset()

    def _read_split(self) -> _Split | None:
        try:
            return msgspec.msgpack.decode(self._path.read_bytes(), type=_Split)
        except (FileNotFoundError, msgspec.DecodeError):
            return None
