"""Loads rows of a Task's dataset from a keyed random state."""

import contextlib
from collections.abc import Iterable, Iterator, Sized
from typing import Any

import torch
from torch.utils.data import Dataset, Subset, default_collate

from gpsl.client.dataset_copy import copy_dataset
from gpsl.client.engine import ClientEngine
from gpsl.errors import TaskError
from gpsl.model.loading import convert_task_errors
from gpsl.model.private_generators import PrivateGenerators
from gpsl.model.randomness import seed_generators
from gpsl.sampling.draws import Array


class RowReader:
    def __init__(self, dataset: Dataset[Any], engine: ClientEngine) -> None:
        if not isinstance(dataset, Sized):
            raise TaskError(f"the Task returned a {type(dataset).__name__}, not a dataset with a length")
        self.row_count = len(dataset)
        self.engine = engine
        self._dataset = self._original_dataset = dataset
        """The original stays referenced after `copy_order`, since it may have a finalizer."""
        self._generators = PrivateGenerators(dataset)

    def copy_order(self) -> None:
        """Keep the rows' order although a later `load_dataset` may shuffle shared data in place."""
        if self._dataset is self._original_dataset:
            self._dataset = copy_dataset(self._dataset)

    @property
    def can_prefetch(self) -> bool:
        dataset: Any = self._dataset
        while type(dataset) is Subset:
            dataset = dataset.dataset
        return bool(getattr(dataset, "prefetch_samples", None))

    @contextlib.contextmanager
    def prefetch_rows(self, rows: Iterable[int]) -> Iterator[None]:
        """Let a dataset with `prefetch_samples` load `rows` ahead of the block, which loads them in order."""
        dataset: Any = self._dataset
        rows = (int(row) for row in rows if row >= 0)
        while type(dataset) is Subset:
            dataset, rows = dataset.dataset, map(int, map(dataset.indices.__getitem__, rows))
        with contextlib.ExitStack() as stack:
            if prefetch_samples := getattr(dataset, "prefetch_samples", None):
                with convert_task_errors("prefetch_samples"):
                    stack.enter_context(prefetch_samples(rows))
            yield

    def load_rows(self, rows: Array, *keys: int | str) -> tuple[Any, torch.Tensor]:
        """Return collated inputs and labels. `keys` determine the random state of augmentations."""
        if rows.min() < 0:
            raise LookupError("the sample is no longer in the dataset")
        shares_seed = keys == ("probe",)  # The ledgers of stored runs hold content probes.
        keys = (self.engine.training.seed, "dataset", *keys)
        seed_generators(self.engine.device, *keys, shares_seed=shares_seed)
        self._generators.seed_all(*keys)
        if hasattr(self._dataset, "load_batch"):
            batch = self._dataset.load_batch(rows)
        else:
            batch = default_collate([self._dataset[row] for row in rows.tolist()])
        if not isinstance(batch, list | tuple) or len(batch) != 2 or not isinstance(batch[1], torch.Tensor):
            raise TaskError(
                "a dataset item must be a pair (input, label) whose label is a number or a tensor"
            )
        return batch[0], batch[1]
