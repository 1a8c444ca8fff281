"""Loads batches from a Task's dataset, and tells an unreadable sample from an unreadable dataset."""

import bisect
import contextlib
import itertools
import logging
import pickle
import time
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import torch
from msgspec.structs import replace
from torch.utils._pytree import tree_leaves
from torch.utils.data import Dataset, TensorDataset, default_collate

from gpsl.client.datasets.batch_mixing import check_batch_mixing
from gpsl.client.datasets.class_lists import describe_classes
from gpsl.client.datasets.dataset_layers import iterate_base_datasets
from gpsl.client.datasets.row_reader import RowReader
from gpsl.client.datasets.sample_errors import raise_if_host_error
from gpsl.client.loaders.parallel_loads import Job
from gpsl.client.passes.engine import ClientEngine
from gpsl.client.passes.inputs import check_finite, iterate_tensors
from gpsl.data.pixel_cache import cache_pixels
from gpsl.errors import DataError, TaskError
from gpsl.ledger.layout import Layout
from gpsl.model.loading import convert_task_errors, describe_exception
from gpsl.model.private_generators import PrivateGenerators
from gpsl.model.tensors import encode_tensor, get_row_type
from gpsl.sampling.draws import Array

logger = logging.getLogger(__name__)

FURTHER_PAIR_COUNT = 4
"""Whether a model mixes two samples may depend on them, as on their lengths."""
PROBE_ROW_COUNT = 32
MIN_ROWS_FOR_OUTAGE = 4
"""If no probe of a dataset with this many rows is readable, the cause is taken to be the dataset."""
MAX_LOGGED_ROWS = 10
CHUNK_BYTES = 8 * 2**20
MAX_CHUNK_ROWS = 1024
MAX_REPETITION_S = 0.05
"""One load of the check for a modified sample repeats a slow sample fewer times."""
FIRST_CHECKED_JOB, CHECKED_JOB_INTERVAL = 15, 256


class SampleShapeError(Exception):
    """A sample cannot share a batch with the dataset's other samples."""


class SampleModifiedError(TaskError, DataError):
    def __init__(self) -> None:
        super().__init__(
            "the dataset returns different inputs from the same random state; clone a sample before an "
            "in-place augmentation or normalization, build transforms and generators once, keep no other "
            "state between samples, and restart the client"
        )


class SampleLoader(RowReader):
    def __init__(self, dataset: Dataset[Any], engine: ClientEngine) -> None:
        super().__init__(dataset, engine)
        self.layout: Layout | None = None
        self.chunk_size = engine.training.client_chunk_size or 1
        self._sample_shapes: list[torch.Size] | None = None
        bases = iterate_base_datasets(dataset)
        self._stores_samples = any(
            getattr(base, "stores_samples", type(base) is not TensorDataset) for base in bases
        )
        self._content_hashes: dict[int, int] = {}
        """Of each job that this loader process has run, by the hash of its rows."""
        self.raise_if_modified()
        self._parallel_loads.max_process_count = 0  # The probes change the state that their loads read.
        self._probe_dataset()
        self._parallel_loads.max_process_count = engine.loader_process_count

    def _probe_dataset(self) -> None:
        dataset, engine = self.dataset, self.engine
        row, error = self._probe_rows()
        if error and not isinstance(error, FloatingPointError):
            if self.row_count >= MIN_ROWS_FOR_OUTAGE:
                raise TaskError(
                    f"no sample of the dataset is readable: {describe_exception(error)}"
                ) from error
        elif row is not None:
            self._generators = PrivateGenerators(dataset)  # The first load may have created some.
            row = self._select_typical_row(row)
            with convert_task_errors("the client model's forward pass"):
                started_at = time.monotonic()
                inputs, labels = self.load_rows(np.array([row, row]), "probe")
                max_count = int(2 * MAX_REPETITION_S / max(time.monotonic() - started_at, 1e-6))
                self._sample_shapes = _list_shapes((inputs, labels))
                self.layout = self._measure_layout(inputs, labels)
                if not engine.is_model_checked:
                    self._check_weight_independence(np.array([row, row]))
                    check_batch_mixing(self, row)
                    self._check_model(row, inputs)
            row_bytes = max(sum(map(len, _encode_tensors(inputs))) // 2, self.layout.activation.row_bytes)
            self._check_repeatability(
                np.full(max(min(CHUNK_BYTES // row_bytes, PROBE_ROW_COUNT, max_count), 2), row)
            )
            input_bytes = inputs[0].nbytes if isinstance(inputs, torch.Tensor) else 0
            automatic_size = CHUNK_BYTES // max(input_bytes, self.layout.activation.row_bytes)
            self.chunk_size = engine.training.client_chunk_size or min(max(automatic_size, 1), MAX_CHUNK_ROWS)

    def load_checked_rows(self, rows: Array, *keys: int | str) -> tuple[Any, torch.Tensor]:
        """Like `load_rows`, but raise `SampleModifiedError` if loading changes a stored sample."""
        self.raise_if_modified()
        with cache_pixels() if self._stores_samples else contextlib.nullcontext():
            batch = self.load_rows(rows, *keys)
            if self._parallel_loads.start_if_worthwhile():  # The loader processes check their own copies.
                self.raise_if_modified()
            elif self._stores_samples:
                self._compare_loads(batch, rows, keys, self.has_drawn(*keys))
        return batch

    def raise_if_modified(self) -> None:
        """A refusal is final, because a cached sample that was erased in place would pass another check."""
        if type(self.dataset) in self.engine.modified_dataset_types:
            raise SampleModifiedError

    def check_labels(self, labels: torch.Tensor) -> torch.Tensor:
        if self.layout and (label_type := get_row_type(labels)) != self.layout.label:
            raise TaskError(f"labels have type {label_type}, but earlier ones had {self.layout.label}")
        return labels

    def check_output_shape(self) -> TaskError | None:
        """Return an error if the activations of the engine's last pass do not have the shape of `layout`."""
        shape = self.engine.output_shape
        if self.layout and shape != self.layout.activation.shape:
            return TaskError(
                f"activations have shape {list(shape)}, but earlier ones were {self.layout.activation}"
            )
        return None

    def find_unreadable_rows(
        self, rows: Array, get_name: Callable[[int], str] | None = None
    ) -> dict[int, str]:
        """Return the kind of error for each index of `rows` that is unreadable.

        `get_name` names such an index in the log.
        Raise `DataError` if the host fails or no sample is readable, because an outage must not drop samples.
        """
        self._keeps_results = True
        try:
            with self.prefetch_rows(rows):
                errors = self._find_row_errors(rows, 0, len(rows))
        finally:
            self._keeps_results = False
        kinds = {index: describe_sample_error(error) for index, error in errors.items()}
        for index, error in itertools.islice(errors.items(), MAX_LOGGED_ROWS):
            name = get_name(index) if get_name else f"dataset row {rows[index]}"
            logger.warning("%s is unreadable: %s", name, describe_exception(error))
        for error in errors.values():
            raise_if_host_error(error)
        if errors and self.has_outage():
            raise DataError(f"no sample of its dataset is readable ({min(kinds.values())})")
        return kinds

    def _find_row_errors(self, rows: Array, start: int, stop: int) -> dict[int, Exception]:
        """Divide the rows of `load_batch` into halves, because its cost is mostly that of the call."""
        if not self._has_load_batch or stop - start <= 2:
            return {index: error for index in range(start, stop) if (error := self.check_row(rows[index]))}
        middle = (start + stop) // 2
        if self._is_typical_batch(rows[start:middle]):
            return self._find_row_errors(rows, middle, stop)
        errors = self._find_row_errors(rows, start, middle)
        return (
            errors
            if self._is_typical_batch(rows[middle:stop])
            else errors | self._find_row_errors(rows, middle, stop)
        )

    def _is_typical_batch(self, rows: Array) -> bool:
        with contextlib.suppress(Exception):
            return _list_shapes(check_finite(self.load_rows(rows, "probe"))) == self._sample_shapes
        return False

    def has_outage(self) -> bool:
        return self.row_count >= MIN_ROWS_FOR_OUTAGE and self._probe_rows()[1] is not None

    def check_row(self, row: int) -> Exception | None:
        """Return the error that makes `row` unreadable, if any."""
        try:
            self._check_shapes(*check_finite(self.load_rows(np.array([row]), "probe")))
        except Exception as error:
            return error
        return None

    def find_failed_augmentation(self, rows: Array, *keys: int | str) -> tuple[int, Exception] | None:
        """Return the first index of `rows` that repeatably fails from the random state of `keys`."""
        if (error := self._try_load_rows(rows, keys)) is None or isinstance(error, OSError):
            return None
        index = None
        if isinstance(error, FloatingPointError):  # `load_batch` may draw other values for fewer rows.
            with contextlib.suppress(Exception):
                index = _find_non_finite_row(self.load_rows(rows, *keys), len(rows))
        if index is None:
            index = bisect.bisect_left(
                range(len(rows) - 1), True, key=lambda i: self._try_load_rows(rows[: i + 1], keys) is not None
            )
        return (index, error) if self._try_load_rows(rows, keys) else None

    def _try_load_rows(self, rows: Array, keys: tuple[int | str, ...]) -> Exception | None:
        try:
            check_finite(self.load_rows(rows, *keys))
        except Exception as error:
            raise_if_host_error(error)
            return error
        return None

    def _check_shapes(self, inputs: Any, labels: torch.Tensor) -> None:
        """Inputs may vary in shape if they are never collated, and if the activations do not."""
        if (shapes := _list_shapes((inputs, labels))) != (self._sample_shapes or shapes):
            is_collated = self.chunk_size > 1 and not self._has_load_batch
            if is_collated or self._measure_layout(inputs, labels) != self.layout:
                actual, expected = ([*map(list, group or ())] for group in (shapes, self._sample_shapes))
                raise SampleShapeError(f"its tensors have the shapes {actual}, expected {expected}")

    def _measure_layout(self, inputs: Any, labels: torch.Tensor) -> Layout:
        """The layout that a run of 0.6.0 or earlier has stored lacks the classes."""
        classes = describe_classes(self.dataset) if self.engine.settings.has_sample_seeds else ""
        return replace(self.engine.measure_layout(inputs, labels), classes=classes)

    def _select_typical_row(self, default_row: int) -> int:
        """Return a row whose shapes another row has too."""
        seen_shapes = []
        for row in self._list_probe_rows():
            with contextlib.suppress(Exception):
                batch = check_finite(self.load_rows(np.array([row, row]), "probe"))
                if _list_shapes(batch) in seen_shapes:
                    return row
                seen_shapes.append(_list_shapes(batch))
        return default_row

    def _check_model(self, row: int, inputs: Any) -> None:
        """`inputs` holds `row` twice. If the next row is unreadable, `inputs` is compared with itself."""
        other_inputs = inputs
        with contextlib.suppress(Exception):
            rows = np.array([row, (row + 1) % self.row_count])
            other_inputs = check_finite(self.load_rows(rows, "probe"))[0]
        self.engine.check_model(inputs, other_inputs, self._iterate_further_pairs(row))

    def _iterate_further_pairs(self, row: int) -> Iterator[Any]:
        for first in range(row + 2, row + min(2 + 2 * FURTHER_PAIR_COUNT, self.row_count), 2):
            try:
                pair = check_finite(self.load_rows(np.arange(first, first + 2) % self.row_count, "probe"))[0]
            except Exception:
                continue
            yield pair

    def _check_repeatability(self, rows: Array) -> None:
        """`rows` repeats one row, because an augmentation may apply with a low probability."""
        try:
            batch = self.load_rows(rows, "repetition")
        except Exception:  # The augmentation of this sample may fail for some draws.
            next_count = len(rows) // 2
        else:
            self._compare_loads(batch, rows, ("repetition",), self.has_drawn("repetition"))
            next_count = 1  # An even number of in-place flips has no effect.
        if len(rows) > 1:
            self._check_repeatability(rows[:next_count])

    def _compare_loads(self, batch: Any, rows: Array, keys: tuple[int | str, ...], has_drawn: bool) -> None:
        """Raise `SampleModifiedError` unless `batch`, the last result of `load_rows`, repeats.

        An immediate repetition shows a cumulative change. An erasure shows only after other random draws.
        """
        expected, is_modified = list(map(bytes, _encode_tensors(batch))), False
        with contextlib.suppress(Exception):  # An error may be transient, or depend on the draws.
            is_modified = self._encode_rows(rows, *keys) != expected
            if has_drawn and not is_modified:
                self._try_load_rows(rows, (*keys, "other"))
                is_modified = self._encode_rows(rows, *keys) != expected
        if is_modified:
            self.engine.modified_dataset_types.add(type(self.dataset))
            raise SampleModifiedError

    def _has_modified_sample(self, job: Job, content: bytes, has_drawn: bool) -> bool:
        """A change stays in this process. So check a sample of the jobs, and each that gave other values."""
        if not self._stores_samples:
            return False
        is_sampled, content_hash = (
            len(self._content_hashes) % CHECKED_JOB_INTERVAL == FIRST_CHECKED_JOB,
            hash(content),
        )
        if self._content_hashes.setdefault(hash(job.rows), content_hash) != content_hash or is_sampled:
            value = pickle.loads(content)
            with contextlib.suppress(SampleModifiedError), cache_pixels():
                batch = default_collate([value]) if self._has_sample_jobs else value
                self._compare_loads(batch, np.array(job.rows), job.keys, has_drawn)
        return type(self.dataset) in self.engine.modified_dataset_types

    def _check_weight_independence(self, rows: Array) -> None:
        try:
            first, repeated = self._encode_rows(rows, "probe"), self._encode_rows(rows, "probe")
            with self.engine.shift_parameters():
                second = self._encode_rows(rows, "probe")
        except Exception:  # Training reports the sample.
            return
        if first == repeated != second:
            raise TaskError(
                "the dataset's samples depend on the client model's trainable parameters, which would get no "
                "gradient from that use; move that computation into the client model, or use a copy of them"
            )

    def _encode_rows(self, rows: Array, *keys: int | str) -> list[bytes]:
        return list(map(bytes, _encode_tensors(self.load_rows(rows, *keys))))

    def _probe_rows(self) -> tuple[int | None, Exception | None]:
        """Return the first readable one of a few evenly spaced rows, or else the last with its error."""
        row, error = None, None
        for row in self._list_probe_rows():
            if (error := self.check_row(row)) is None:
                break
        return row, error

    def _list_probe_rows(self) -> list[int]:
        return list(map(int, np.linspace(0, self.row_count - 1, min(self.row_count, PROBE_ROW_COUNT))))


def describe_sample_error(error: Exception) -> str:
    """An error's message may name a file, and sample ids stay at the client."""
    return "NaN or infinity" if isinstance(error, FloatingPointError) else type(error).__name__


def _list_shapes(batch: Any) -> list[torch.Size]:
    return [leaf.shape[1:] for leaf in tree_leaves(batch) if isinstance(leaf, torch.Tensor)]


def _find_non_finite_row(batch: Any, row_count: int) -> int | None:
    tensors = (tensor for tensor in iterate_tensors(batch) if tensor.shape[:1] == (row_count,))
    return min((row for t in tensors for row in (~t.isfinite()).nonzero()[:1, 0].tolist()), default=None)


def _encode_tensors(inputs: Any) -> list[memoryview]:
    return [encode_tensor(leaf.to_dense()) for leaf in tree_leaves(inputs) if isinstance(leaf, torch.Tensor)]
