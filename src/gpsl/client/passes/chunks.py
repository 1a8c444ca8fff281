"""Splits the rows of a request into chunks, and loads a chunk for training."""

import contextlib
import itertools
import logging
import math
import time
from collections.abc import Generator, Iterable
from typing import Any, NamedTuple, TypeVar

import numpy as np
import torch

from gpsl.client.datasets.open_epochs import EpochData, OpenEpochs
from gpsl.client.datasets.sample_errors import raise_if_host_error
from gpsl.client.datasets.sample_loader import (
    SampleLoader,
    SampleModifiedError,
    describe_sample_error,
)
from gpsl.client.loaders.parallel_loads import MAX_AGE_S
from gpsl.client.passes.decoding_meter import DECODING_METER
from gpsl.client.passes.inputs import hash_batch, measure_magnitude
from gpsl.client.passes.pass_cache import ChunkKey
from gpsl.data.pixel_digests import ImageSize, PixelCollector
from gpsl.errors import DataError
from gpsl.ledger.commands import Allocation
from gpsl.model.loading import convert_task_errors, describe_exception
from gpsl.protocol import client_messages as wire
from gpsl.sampling.draws import Array
from gpsl.sampling.permutation import (
    INDEX_DTYPE,
)

logger = logging.getLogger(__name__)

_Step = TypeVar("_Step")
_Reply = TypeVar("_Reply")


class LoadedBatch(NamedTuple):
    loader: SampleLoader
    inputs: Any
    labels: torch.Tensor
    pixel_digests: dict[int, ImageSize]
    input_magnitude: float
    label_magnitude: float


class Chunk(NamedTuple):
    data: EpochData
    key: ChunkKey
    first_row: int
    indices: Array
    early_batch: LoadedBatch | None = None

    @property
    def dataset_rows(self) -> Array:
        return self.data.committed_list.get_rows(self.indices)

    @property
    def batch_key(self) -> tuple[ChunkKey, bytes]:
        return self.key, self.indices.tobytes()

    @property
    def is_preloaded(self) -> bool:
        return bool(self.data.tail_batches) and self.batch_key in self.data.tail_batches

    def hash_current_samples(self) -> bytes | None:
        """Return None if they are unreadable. Unless the epoch is selected, only a match is conclusive."""
        loader, rows = self.data.loader, self.dataset_rows
        with contextlib.suppress(Exception):
            if not self.data.needs_load:
                return hash_batch([], loader.load_rows(rows, *self.key), b"")
        return None

    def find_unreadable_rows(self) -> dict[int, str]:
        return self.data.loader.find_unreadable_rows(
            self.dataset_rows, lambda row: self.data.committed_list.describe_sample(self.indices[row])
        )

    def find_failed_augmentation(self) -> dict[int, str]:
        if (failure := self.data.loader.find_failed_augmentation(self.dataset_rows, *self.key)) is None:
            return {}
        row, error = failure
        name = self.data.committed_list.describe_sample(self.indices[row])
        logger.warning("%s is unreadable with its random augmentation: %s", name, describe_exception(error))
        return {row: describe_sample_error(error)}


class UnreadableChunkError(Exception):
    pass


class InputOutlierError(Exception):
    def build_report(self, attempt: int, window: int) -> wire.InputOutlier:
        """The exact value is one sample's, so only the client's own log has it."""
        quantity, magnitude, limit = self.args
        logger.warning(
            "window %d: the %s reach %g, above the limit of %g", window, quantity, magnitude, limit
        )
        power_of_ten = float(f"1e{math.ceil(math.log10(magnitude))}")
        return wire.InputOutlier(attempt, window, power_of_ten, limit, quantity)


def split_request(epochs: OpenEpochs, request: wire.ForwardRequest, first_row: int = 0) -> list[Chunk]:
    positions = np.frombuffer(request.positions, INDEX_DTYPE)
    head_start = len(positions) - (request.head_allocation.head_count if request.head_allocation else 0)
    chunks: list[Chunk] = []
    for allocation, start, stop in (
        (request.allocation, 0, head_start - request.substitute_count),
        (request.allocation, head_start - request.substitute_count, head_start),
        (request.head_allocation, head_start, len(positions)),
    ):
        if allocation and start < stop:
            part = positions[start:stop]
            chunks += split_positions(epochs, allocation, part, request.spec.window, len(chunks), start)
    return [chunk for chunk in chunks if chunk.first_row >= first_row]


def split_positions(
    epochs: OpenEpochs,
    allocation: Allocation,
    positions: Array,
    window: int,
    first_chunk: int = 0,
    first_row: int = 0,
) -> list[Chunk]:
    """`first_chunk` and `first_row` are the indices in their request at which `positions` begin."""
    data, client = epochs.open_allocation(allocation), epochs.source.client_index
    size = data.loader.chunk_size
    return [
        Chunk(data, (window, client, index), first_row + start, data.order[positions[start : start + size]])
        for index, start in enumerate(range(0, len(positions), size), first_chunk)
    ]


def preload_tail(epochs: OpenEpochs, allocation: Allocation, positions: Array, window: int) -> None:
    """Keep an epoch's part of the boundary step, so that it can be served after the next epoch has loaded.

    A chunk that fails is left to the step's request, which reports it.
    """
    for chunk in split_positions(epochs, allocation, positions, window):
        images = chunk.data.tail_images.setdefault(chunk.batch_key, {})
        with contextlib.suppress(UnreadableChunkError, InputOutlierError), prefetch_chunks([chunk]):
            chunk.data.tail_batches[chunk.batch_key] = load_chunk(epochs, chunk, images)
            chunk.data.tail_check_times.setdefault(chunk.batch_key, time.monotonic())


def _recheck_tail(chunk: Chunk) -> None:
    """Discard the preloaded batch of `chunk` if it has waited, and its samples have changed meanwhile."""
    data, key, now = chunk.data, chunk.batch_key, time.monotonic()
    if now >= data.tail_check_times[key] + MAX_AGE_S:
        if chunk.hash_current_samples() == hash_batch([], data.tail_batches[key], b""):
            data.tail_check_times[key] = now
        else:
            del data.tail_batches[key], data.tail_check_times[key]
            data.tail_images[key].clear()


def read_chunk(loader: SampleLoader, chunk: Chunk) -> LoadedBatch:
    started_at = time.monotonic()
    with PixelCollector() as digests:
        inputs, labels = loader.load_checked_rows(chunk.dataset_rows, *chunk.key)
    if digests:
        DECODING_METER.waited_s += time.monotonic() - started_at
    return _check_batch(loader, inputs, labels, digests)


def _check_batch(
    loader: SampleLoader, inputs: Any, labels: torch.Tensor, digests: dict[int, ImageSize]
) -> LoadedBatch:
    magnitudes = measure_magnitude(inputs), measure_magnitude(loader.check_labels(labels))
    return LoadedBatch(loader, inputs, labels, digests, *magnitudes)


def load_chunk(epochs: OpenEpochs, chunk: Chunk, images: dict[int, ImageSize]) -> tuple[Any, torch.Tensor]:
    """Return the checked inputs and labels of `chunk`, and add its pixel digests to `images`."""
    data = chunk.data
    if chunk.is_preloaded:
        _recheck_tail(chunk)
    batch = data.tail_batches[chunk.batch_key] if chunk.is_preloaded else None
    loader = (data if batch else epochs.select_epoch(data)).loader
    assert data.allocation
    try:
        if batch:
            loaded = _check_batch(loader, *batch, data.tail_images[chunk.batch_key])
        elif chunk.early_batch and chunk.early_batch.loader is loader:
            loaded = chunk.early_batch
        else:
            loaded = read_chunk(loader, chunk)
    except SampleModifiedError:
        raise
    except Exception as error:
        raise_if_host_error(error)
        raise UnreadableChunkError from error
    _, inputs, labels, digests, magnitude, label_magnitude = loaded
    if not batch and not epochs.verify_samples(data, chunk.dataset_rows, (inputs, labels)):
        return load_chunk(epochs, chunk._replace(early_batch=None), images)
    images.update(digests)
    if digests and not batch:
        epochs.splits.record_loaded_rows(loader.dataset, chunk.dataset_rows, digests)
    if loader.layout is None:
        epochs.discard_epoch(data.epoch)
        raise DataError("the dataset became readable after it was loaded; it will be loaded again")
    if (limit := data.allocation.max_input_magnitude) and magnitude > limit:
        raise InputOutlierError("inputs", magnitude, limit)
    # If the probes found too few nonzero labels for a median, each label is compared.
    label_magnitude = data.label_magnitude or label_magnitude * labels.is_floating_point()
    if (limit := data.allocation.max_label_magnitude) and label_magnitude > limit:
        raise InputOutlierError("labels", label_magnitude, limit)
    return inputs, labels


def run_chunk_forward(
    epochs: OpenEpochs,
    chunk: Chunk,
    weights: memoryview,
    images: dict[int, ImageSize],
    attempt: int | None = None,
    checksums: dict[tuple[ChunkKey, bytes], bytes] | None = None,
) -> tuple[Any, torch.Tensor, memoryview]:
    """Like `load_chunk`, but also return the activations. `attempt` is that of any backward pass.

    The checksum of the samples is added to `checksums` first, because the model may change its inputs.
    """
    inputs, labels = load_chunk(epochs, chunk, images)
    if checksums is not None:
        checksums[chunk.batch_key] = hash_batch([], (inputs, labels), b"")
    with convert_task_errors("the client model's forward pass"):
        activations = epochs.source.engine.run_forward(weights, inputs, chunk.key, attempt)
    if shape_error := chunk.data.loader.check_output_shape():
        chunk.data.tail_batches.clear()
        raise UnreadableChunkError from shape_error
    return inputs, labels, activations


def find_loading_epoch(epochs: OpenEpochs, allocation: Allocation | None) -> EpochData | None:
    """Return the open epoch of `allocation` if its loader processes run. That calls no dataset method."""
    data = epochs.data_by_epoch.get(allocation.epoch) if allocation else None
    return data if data and data.loader.has_processes and data.allocation == allocation else None


def prefetch_chunks(chunks: Iterable[Chunk]) -> contextlib.ExitStack:
    """The prefetch starts at once, and ends when the result is closed."""
    stack, unread = contextlib.ExitStack(), (c for c in chunks if not (c.early_batch or c.is_preloaded))
    for loader, group in itertools.groupby(unread, lambda chunk: chunk.data.loader):
        stack.enter_context(loader.prefetch_loads((chunk.dataset_rows, chunk.key) for chunk in list(group)))
    return stack


def prefetch_waiting_request(
    chunks: Iterable[Chunk], steps: Generator[_Step, None, _Reply]
) -> Generator[_Step, None, _Reply]:
    """Return `steps`, and prefetch `chunks` from now until those end or are discarded."""

    def run_steps() -> Generator[Any, None, _Reply]:
        with prefetch_chunks(chunks):
            yield
            return (yield from steps)

    next(started_steps := run_steps())
    return started_steps
