"""Loads rows of a Task's dataset from a keyed random state."""

import asyncio
import contextlib
import signal
from collections.abc import Callable, Iterable, Iterator, Sized
from typing import Any

import torch
from torch.utils._pytree import tree_map_only
from torch.utils.data import Dataset, Subset, TensorDataset, default_collate

from gpsl.client.datasets.dataset_layers import (
    find_wrapped_dataset,
    iterate_base_datasets,
    iterate_base_rows,
    may_reorder_rows,
)
from gpsl.client.datasets.interruption import INTERRUPTION_CHECK
from gpsl.client.passes.engine import ClientEngine
from gpsl.data.pixel_digests import count_reported_images
from gpsl.errors import TaskError
from gpsl.model.loading import convert_task_errors, describe_exception
from gpsl.model.private_generators import PrivateGenerators
from gpsl.model.randomness import encode_generator_states, seed_generators
from gpsl.sampling.draws import Array

PROBE_TIMEOUT_FRACTION = 0.01
"""Of `departure_timeout_s`. A client sends no heartbeat while it loads samples to check its data."""
MIN_BASE_TIMEOUT_S = 60.0
PART_PROBE_KEY = "part probe"
"""A load with this key ignores the paths of private generators, which contain the index of their part."""


class RowReader:
    def __init__(self, dataset: Dataset[Any], engine: ClientEngine) -> None:
        if not isinstance(dataset, Sized):
            raise TaskError(f"the Task returned a {type(dataset).__name__}, not a dataset with a length")
        self.row_count = len(dataset)
        self.engine = engine
        self.dataset: Any = dataset
        self.on_load: Callable[[float], None] | None = None
        """Receives the duration in seconds of each sample load of a check or a search."""
        base_timeout_s = max(engine.departure_timeout_s, MIN_BASE_TIMEOUT_S)
        self.probe_timeout_s = PROBE_TIMEOUT_FRACTION * base_timeout_s
        self._has_load_batch = hasattr(dataset, "load_batch")
        self._generators = PrivateGenerators(dataset)

    @property
    def can_prefetch(self) -> bool:
        dataset: Any = self.dataset
        while type(dataset) is Subset:
            dataset = dataset.dataset
        return bool(getattr(dataset, "prefetch_samples", None))

    @contextlib.contextmanager
    def prefetch_rows(self, rows: Iterable[int]) -> Iterator[None]:
        """Let a dataset with `prefetch_samples` load `rows` ahead of the block, which loads them in order."""
        dataset: Any = self.dataset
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
        if check_interruption := INTERRUPTION_CHECK.get():
            check_interruption()
        self._seed_generators(keys)
        image_count = count_reported_images() or 0
        try:
            with self.engine.server_values.watch_sample_load():
                self.engine.on_progress()
                batch = self._load_batch(rows)
                self.engine.on_progress()
        except (SystemExit, asyncio.CancelledError) as error:
            raise convert_base_exception(error) from error
        if not isinstance(batch, list | tuple) or len(batch) != 2 or not isinstance(batch[1], torch.Tensor):
            raise TaskError(
                "a dataset item must be a pair (input, label) whose label is a number or a tensor"
            )
        if (count := count_reported_images()) is not None and count - image_count < len(rows):
            _report_cached_images(self.dataset, rows)
        return batch[0], batch[1]

    def adopt_generators(self, inner_reader: "RowReader") -> None:
        """Seed as `inner_reader`, whose dataset this one wraps. A seed depends on the generator's path."""
        self._generators = inner_reader._generators

    def encode_random_states(self) -> bytes:
        """Return a value that changes with each random number that the dataset draws."""
        return encode_generator_states() + self._generators.encode_states()

    def has_drawn(self, *keys: int | str) -> bool:
        """Return whether the last `load_rows`, which had `keys`, drew a random number."""
        states = self.encode_random_states()
        self._seed_generators(keys)
        return states != self.encode_random_states()

    def _seed_generators(self, keys: tuple[int | str, ...]) -> None:
        shares_seed = keys == ("probe",)  # The ledgers of stored runs hold content probes.
        seed = self._generators.seed_all_equally if keys == (PART_PROBE_KEY,) else self._generators.seed_all
        keys = (self.engine.training.seed, "dataset", *keys)
        seed_generators(self.engine.device, *keys, shares_seed=shares_seed)
        seed(*keys)

    def _load_batch(self, rows: Array) -> Any:
        dataset = self.dataset
        if not self._has_load_batch:
            if type(dataset) is TensorDataset and all(map(_is_plain_tensor, dataset.tensors)):
                return [tensor[torch.from_numpy(rows.astype("int64"))] for tensor in dataset.tensors]
            return default_collate(
                [dataset[row] for row in _iterate_interruptibly(rows.tolist(), self.engine.on_progress)]
            )
        batch = dataset.load_batch(rows)  # It may reuse buffers.
        if type(batch) is tuple and len(batch) == 2 and type(batch[0]) is type(batch[1]) is torch.Tensor:
            return batch[0].clone(), batch[1].clone()  # `tree_map_only` costs more than these copies.
        return tree_map_only(torch.Tensor, torch.clone, batch)


def _report_cached_images(dataset: Any, rows: Array) -> None:
    """A subclass of `ImageDataset` that caches its samples decodes, and so reports, each only once."""
    if _has_image_dataset(dataset):
        for base, base_rows in iterate_base_rows(dataset, rows):
            if hasattr(type(base), "report_cached_images"):
                base.report_cached_images(base_rows.tolist())
            elif (
                len(base_rows)
                and (inner := find_wrapped_dataset(base)) is not None
                and not may_reorder_rows(base)
            ):
                _report_cached_images(inner, base_rows)


def _has_image_dataset(dataset: Any) -> bool:
    return any(
        hasattr(type(base), "report_cached_images")
        or ((inner := find_wrapped_dataset(base)) is not None and _has_image_dataset(inner))
        for base in iterate_base_datasets(dataset)
    )


def _iterate_interruptibly(rows: list[int], on_progress: Callable[[], None]) -> Iterator[int]:
    check_interruption = INTERRUPTION_CHECK.get()
    for row in rows:
        if check_interruption:
            check_interruption()
        yield row
        on_progress()


def _is_plain_tensor(tensor: torch.Tensor) -> bool:
    """Return whether indexing `tensor` with many rows gives the same result as stacking them."""
    return (
        type(tensor) is torch.Tensor
        and tensor.layout is torch.strided
        and tensor.dim() <= 2
        and tensor.is_contiguous()
    )


def convert_base_exception(error: SystemExit | asyncio.CancelledError) -> Exception:
    """Return an ordinary error for one that the Task has raised. The command's exit on SIGTERM continues."""
    if isinstance(error, SystemExit) and error.code == 128 + signal.SIGTERM:
        raise error
    return RuntimeError(describe_exception(error))
