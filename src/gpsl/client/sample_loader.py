"""Loads batches from a Task's dataset, and tells an unreadable sample from an unreadable dataset."""

import contextlib
import itertools
import logging
from collections.abc import Callable, Iterable, Iterator, Sized
from typing import Any

import numpy as np
import torch
from torch.utils._pytree import tree_leaves
from torch.utils.data import Dataset, Subset, default_collate

from gpsl.client.engine import ClientEngine
from gpsl.client.inputs import check_finite
from gpsl.client.sample_errors import describe_kind, find_host_error
from gpsl.errors import DataError, TaskError
from gpsl.ledger.layout import Layout
from gpsl.model.loading import convert_task_errors, describe_exception
from gpsl.model.private_generators import PrivateGenerators
from gpsl.model.randomness import seed_generators
from gpsl.model.tensors import encode_tensor
from gpsl.sampling.draws import Array

logger = logging.getLogger(__name__)

PROBE_ROW_COUNT = 32
MIN_ROWS_FOR_OUTAGE = 4
"""If no probe of a dataset with this many rows is readable, the cause is taken to be the dataset."""
MAX_LOGGED_ROWS = 10
CHUNK_BYTES = 8 * 2**20
MAX_CHUNK_ROWS = 1024


class SampleLoader:
    def __init__(self, dataset: Dataset[Any], engine: ClientEngine) -> None:
        if not isinstance(dataset, Sized):
            raise TaskError(f"the Task returned a {type(dataset).__name__}, not a dataset with a length")
        self.row_count = len(dataset)
        self.layout: Layout | None = None
        self.chunk_size = engine.training.client_chunk_size or 1
        self._dataset = dataset
        self._engine = engine
        self._generators = PrivateGenerators(dataset)
        row, error = self._probe_rows()
        if error and not isinstance(error, FloatingPointError):
            if self.row_count >= MIN_ROWS_FOR_OUTAGE:
                raise TaskError(
                    f"no sample of the dataset is readable: {describe_exception(error)}"
                ) from error
        elif row is not None:
            self._generators = PrivateGenerators(dataset)  # The first load may have created some.
            with convert_task_errors("the client model's forward pass"):
                inputs, labels = self.load_rows(np.array([row, row]), "probe")
                self.layout = engine.measure_layout(inputs, labels)
                if not engine.is_model_checked:
                    self._check_model(row, inputs)
            row_bytes = max(sum(map(len, _encode_tensors(inputs))) // 2, self.layout.activation.row_bytes)
            self._check_repeatability(np.full(min(max(CHUNK_BYTES // row_bytes, 2), PROBE_ROW_COUNT), row))
            input_bytes = inputs[0].nbytes if isinstance(inputs, torch.Tensor) else 0
            automatic_size = CHUNK_BYTES // max(input_bytes, self.layout.activation.row_bytes)
            self.chunk_size = engine.training.client_chunk_size or min(max(automatic_size, 1), MAX_CHUNK_ROWS)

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
        keys = (self._engine.training.seed, "dataset", *keys)
        seed_generators(self._engine.device, *keys)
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

    def find_unreadable_rows(
        self, rows: Array, get_name: Callable[[int], str] | None = None
    ) -> dict[int, str]:
        """Return the kind of error for each index of `rows` that is unreadable.

        `get_name` names such an index in the log.
        Raise `DataError` if the host fails or no sample is readable, because an outage must not drop samples.
        """
        with self.prefetch_rows(rows):
            errors = {index: error for index, row in enumerate(rows) if (error := self.check_row(row))}
        # An error's message may name a file, and sample ids stay at the client.
        kinds = {
            index: "NaN or infinity" if isinstance(error, FloatingPointError) else type(error).__name__
            for index, error in errors.items()
        }
        for index, error in itertools.islice(errors.items(), MAX_LOGGED_ROWS):
            name = get_name(index) if get_name else f"dataset row {rows[index]}"
            logger.warning("%s is unreadable: %s", name, describe_exception(error))
        for error in errors.values():
            raise_if_host_error(error)
        if errors and self.row_count >= MIN_ROWS_FOR_OUTAGE and self._probe_rows()[1]:
            raise DataError(f"no sample of its dataset is readable ({min(kinds.values())})")
        return kinds

    def check_row(self, row: int) -> Exception | None:
        """Return the error that makes `row` unreadable, if any."""
        try:
            check_finite(self.load_rows(np.array([row]), "probe"))
        except Exception as error:
            return error
        return None

    def _check_model(self, row: int, inputs: Any) -> None:
        """`inputs` holds `row` twice. If the next row is unreadable, `inputs` is compared with itself."""
        other_inputs = inputs
        with contextlib.suppress(Exception):
            rows = np.array([row, (row + 1) % self.row_count])
            other_inputs = check_finite(self.load_rows(rows, "probe"))[0]
        self._engine.check_model(inputs, other_inputs)

    def _check_repeatability(self, rows: Array) -> None:
        """Load many rows twice, because an augmentation may apply with a low probability."""
        with convert_task_errors("loading a batch"):
            first, second = (
                list(map(bytes, _encode_tensors(self.load_rows(rows, "probe")))) for _ in range(2)
            )
        if first != second:
            raise TaskError(
                "the dataset returns different inputs from the same random state, so a backward pass could "
                "not repeat its forward pass; build its transforms and generators once, not for each sample, "
                "and keep no other state between samples"
            )

    def _probe_rows(self) -> tuple[int | None, Exception | None]:
        """Return the first readable one of a few evenly spaced rows, or else the last with its error."""
        row, error = None, None
        for row in np.linspace(
            0, self.row_count - 1, min(self.row_count, PROBE_ROW_COUNT), dtype=int
        ).tolist():
            if (error := self.check_row(row)) is None:
                break
        return row, error


def raise_if_host_error(error: BaseException) -> None:
    if cause := find_host_error(error):
        raise DataError(f"its host cannot load samples: {describe_kind(cause)}") from error


def _encode_tensors(inputs: Any) -> list[memoryview]:
    return [encode_tensor(leaf.to_dense()) for leaf in tree_leaves(inputs) if isinstance(leaf, torch.Tensor)]
