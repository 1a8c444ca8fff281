"""Computes rows in chunks whose values depend on no request, window or attempt.

Rules:
- Chunk k of an epoch holds the ranks from k times the chunk size on, and is always computed whole, because
  the other samples of a batch change a row's rounding and its random numbers.
- Its random state is keyed by the seed, the epoch, the client and k.
- Its unreadable samples are left out, and the others are computed as one batch.
"""

from typing import NamedTuple

import numpy as np

from gpsl.client.datasets.open_epochs import EpochData, OpenEpochs
from gpsl.client.datasets.sample_loader import SampleLoader
from gpsl.client.datasets.unreadable_samples import SampleFailures, find_unreadable_samples
from gpsl.client.passes.chunks import Chunk, UnreadableChunkError, run_chunk_forward
from gpsl.client.prefetch.chunk_checksums import compute_content_checksum, compute_version_checksum
from gpsl.client.upload_records import ChunkState
from gpsl.data.pixel_digests import ImageSize
from gpsl.ledger.layout import Layout
from gpsl.model.tensors import encode_tensor
from gpsl.sampling.draws import Array

MAX_CHUNK_ROWS = 256
MAX_CHUNK_ACTIVATION_BYTES = 2**20
"""A request for one row costs a whole chunk's time, and the unsent rows stay in memory."""
_EMPTY = memoryview(b"")


class UnreadableBurstError(Exception):
    def __init__(self, failures: SampleFailures) -> None:
        super().__init__(failures.detail)
        self.failures = failures


class ChunkRows(NamedTuple):
    """The computed rows of consecutive ranks within one chunk."""

    first_rank: int
    indices: Array
    errors: dict[int, str]
    """The kind of error of each unreadable sample, by its offset in `indices`."""
    activations: memoryview
    labels: memoryview
    """Like `activations`, only those of the readable samples."""
    layout: Layout | None
    """None if no sample of the chunk is readable."""
    state: ChunkState

    @property
    def stop_rank(self) -> int:
        return self.first_rank + len(self.indices)

    def select_ranks(self, start_rank: int, stop_rank: int) -> "ChunkRows":
        start, stop = start_rank - self.first_rank, min(stop_rank, self.stop_rank) - self.first_rank
        first, last = (offset - sum(row < offset for row in self.errors) for offset in (start, stop))
        layout = self.layout
        row_bytes, label_bytes = (layout.activation.row_bytes, layout.label.row_bytes) if layout else (0, 0)
        return self._replace(
            first_rank=start_rank,
            indices=self.indices[start:stop],
            errors={row - start: kind for row, kind in self.errors.items() if start <= row < stop},
            activations=self.activations[first * row_bytes : last * row_bytes],
            labels=self.labels[first * label_bytes : last * label_bytes],
        )


def get_chunk_size(loader: SampleLoader) -> int:
    if loader.engine.training.client_chunk_size or loader.layout is None:
        return loader.chunk_size
    max_rows = max(1, MAX_CHUNK_ACTIVATION_BYTES // loader.layout.activation.row_bytes)
    return min(loader.chunk_size, max_rows, MAX_CHUNK_ROWS)


def find_chunk(epochs: OpenEpochs, data: EpochData, rank: int) -> Chunk:
    """Return the chunk that contains `rank`. Its `first_row` is its first rank."""
    size = get_chunk_size(data.loader)
    index = rank // size
    key = -1 - data.epoch, epochs.source.client_index, index  # No window has a negative number.
    return Chunk(data, key, index * size, epochs.get_rank_order(data)[index * size : (index + 1) * size])


def compute_chunk(
    epochs: OpenEpochs, chunk: Chunk, weights: memoryview, accepts_bursts: bool, images: dict[int, ImageSize]
) -> ChunkRows:
    """Return the rows of `chunk`, and add their pixel digests to `images`.

    Without `accepts_bursts`, raise `UnreadableBurstError` if its unreadable samples may be an outage.
    """
    errors: dict[int, str] = {}
    offsets, batch, activations = np.arange(len(chunk.indices)), None, _EMPTY
    checksum = compute_version_checksum(
        chunk, epochs.checksum_salt
    )  # A change during the load must count as later.
    while len(offsets) and batch is None:
        readable, digests = (
            chunk._replace(first_row=0, indices=chunk.indices[offsets]),
            dict[int, ImageSize](),
        )
        try:
            inputs, labels, activations = run_chunk_forward(epochs, readable, weights, digests)
        except UnreadableChunkError as error:
            failures = find_unreadable_samples(epochs, chunk.key, [readable], error)
            if failures.burst_size and not accepts_bursts:
                raise UnreadableBurstError(failures) from error
            errors |= {int(offsets[row]): kind for row, kind in failures.kinds.items()}
            offsets = np.delete(offsets, list(failures.kinds))
        else:
            images.update(digests)
            batch = inputs, labels
    unreadable_rows = tuple(sorted(errors))
    checksum = checksum or compute_content_checksum(chunk, unreadable_rows, batch, epochs.checksum_salt)
    state = ChunkState(chunk.first_row, len(chunk.indices), unreadable_rows, checksum)
    label_bytes, layout = (encode_tensor(batch[1]), chunk.data.loader.layout) if batch else (_EMPTY, None)
    return ChunkRows(chunk.first_row, chunk.indices, errors, activations, label_bytes, layout, state)
