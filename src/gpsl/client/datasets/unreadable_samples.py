"""Finds the samples that made a chunk unreadable, and measures whether they belong to a burst."""

import itertools
import time
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from gpsl.client.datasets.manifest import MISSING
from gpsl.client.datasets.open_epochs import EpochData, OpenEpochs
from gpsl.client.datasets.sample_errors import (
    INITIAL_PROBE_COUNT,
    draw_probes,
    find_unreadable_ranges,
    measure_burst,
)
from gpsl.client.passes.chunks import Chunk
from gpsl.data.dicom_patients import has_readable_patient
from gpsl.errors import DataError
from gpsl.ledger.commands import Allocation
from gpsl.model.loading import convert_task_errors
from gpsl.protocol import client_messages as wire
from gpsl.sampling.permutation import iterate_head_candidates

SUSPECTED_HEAD_BATCHES = 4
"""After a burst in a boundary step's head, the next inventory checks this many batches of candidates."""


RequestIdentity = tuple[int, int, int]
"""Equal for a request and its repetition."""


class SampleFailures(NamedTuple):
    kinds: dict[int, str]
    """The kind of error, by the sample's offset in its chunk plus the chunk's `first_row`."""
    samples: list[tuple[EpochData, int]]
    """The epoch and the index of each."""
    is_augmentation: bool
    burst_size: int
    burst_ranges: list[tuple[int, int]]

    @property
    def detail(self) -> str:
        return ", ".join(sorted(set(self.kinds.values())))


def identify_request(request: wire.ForwardRequest) -> RequestIdentity:
    return request.spec.attempt, request.spec.window, request.revision


def discard_failed_datasets(epochs: OpenEpochs, identity: RequestIdentity) -> None:
    """A repeated request lists the samples again, because its missing rows may have been restored."""
    for epoch in [epoch for epoch, data in epochs.data_by_epoch.items() if identity in data.failed_requests]:
        epochs.discard_epoch(epoch)


def report_unreadable_samples(
    epochs: OpenEpochs, request: wire.ForwardRequest, chunks: list[Chunk], cause: Exception
) -> wire.UnreadableSamples:
    failures = find_unreadable_samples(epochs, identify_request(request), chunks, cause)
    for data, index in failures.samples:
        if (allocation := data.allocation) and allocation == request.head_allocation:
            heads = epochs.unreadable_heads.setdefault((allocation.epoch, allocation.digest), {})
            heads[index] = failures.is_augmentation
    if failures.burst_size:
        _add_suspected_heads(epochs, request.head_allocation)
    return wire.UnreadableSamples(
        request.request_key, list(failures.kinds), failures.detail, failures.burst_size, failures.burst_ranges
    )


def find_unreadable_samples(
    epochs: OpenEpochs, identity: RequestIdentity, chunks: list[Chunk], cause: Exception
) -> SampleFailures:
    """Return at least one sample of `chunks`, or raise the error behind `cause`."""
    errors, failures = {}, []
    chunks = [chunk for chunk in chunks if not chunk.is_preloaded]
    chunk_errors = [chunk.find_unreadable_rows() for chunk in _iterate_selected_chunks(epochs, chunks)]
    if is_augmentation := not any(chunk_errors):
        chunk_errors = [
            chunk.find_failed_augmentation() for chunk in _iterate_selected_chunks(epochs, chunks)
        ]
    for chunk, kinds in zip(chunks, chunk_errors, strict=True):
        for index, error in kinds.items():
            errors[chunk.first_row + index] = error
            failures.append((chunk.data, int(chunk.indices[index])))
    if not errors:
        # Every sample is readable alone: the failure was transient, or the labels vary in dtype.
        if isinstance(cause.__cause__, OSError):
            raise cause.__cause__
        with convert_task_errors("loading a batch"):
            raise cause.__cause__ or cause
    requested_count = sum(len(chunk.indices) for chunk in chunks)
    burst_size = 0 if is_augmentation else _measure_burst(epochs, identity, failures, requested_count)
    if not burst_size:
        _raise_if_patients_restored(epochs, failures)
    data = failures[0][0]
    indices = [index for other, index in failures if other is data and burst_size]
    ranges = find_unreadable_ranges(data.is_unreadable, data.committed_list.sample_count, indices)
    return SampleFailures(errors, failures, is_augmentation, burst_size, ranges)


def _add_suspected_heads(epochs: OpenEpochs, allocation: Allocation | None) -> None:
    """Make the next inventory check the replacements of an unreadable head.

    Each round of unreadable replacements would otherwise cost an inventory of every client.
    """
    training = epochs.source.engine.training
    if allocation and (heads := epochs.unreadable_heads.get((allocation.epoch, allocation.digest))):
        candidates = iterate_head_candidates(
            allocation.sample_count, training.get_order_seed(), allocation.epoch, epochs.source.client_index
        )
        for index in itertools.islice(candidates, SUSPECTED_HEAD_BATCHES * training.batch_size):
            heads.setdefault(index, False)


def _measure_burst(
    epochs: OpenEpochs, identity: RequestIdentity, failures: list[tuple[EpochData, int]], requested_count: int
) -> int:
    data = epochs.select_epoch(failures[0][0])
    indices = [index for other, index in failures if other is data]
    sample_count, is_current = data.committed_list.sample_count, not data.loader.has_processes
    probes = np.array(draw_probes(sample_count, indices[0])[:INITIAL_PROBE_COUNT])
    with data.loader.prefetch_rows(data.committed_list.get_rows(probes)):
        burst_size = measure_burst(data.is_unreadable, sample_count, indices, requested_count, is_current)
    if not all(epochs.select_epoch(other).is_unreadable(index) for other, index in failures):
        raise DataError("samples were unreadable for a moment")  # An outage ended during the probes.
    if burst_size and data.allocation and MISSING in data.committed_list.get_rows(np.array(indices)):
        data.failed_requests.add(identity)
        if time.monotonic() >= data.reload_at:
            epochs.discard_epoch(data.epoch)
    return burst_size


def _raise_if_patients_restored(epochs: OpenEpochs, failures: list[tuple[EpochData, int]]) -> None:
    """Discard a dataset that may lack a failed sample only because its patient was unknown to the split."""
    data_by_epoch = {
        data.epoch: data
        for data, index in failures
        if data.unavailable_paths and data.committed_list.get_rows(np.array(index)).item() == MISSING
    }
    for epoch, data in data_by_epoch.items():
        if has_readable_patient(data.unavailable_paths):
            epochs.discard_epoch(epoch)
            raise DataError(
                "its dataset was loaded while DICOM files were unavailable, and will be loaded again"
            )


def _iterate_selected_chunks(epochs: OpenEpochs, chunks: list[Chunk]) -> Iterator[Chunk]:
    for chunk in chunks:
        epochs.select_epoch(chunk.data)
        yield chunk
