"""Where a window's tensors lie in the arena. Rows are in slot order.

Without a span of their own, the activation gradients overwrite the activations. They start at the beginning
of their region and the activations end at its end, so a step's gradients never reach a later step's rows.
"""

import mmap

import msgspec

from gpsl.ledger.layout import Layout
from gpsl.protocol.checksum import compute_checksum, split_bytes
from gpsl.sampling.draws import Array
from gpsl.transport.arena import Bytes, SharedMemory

FAULT_AROUND_BYTES = 2**16


class WindowShape(msgspec.Struct, frozen=True, array_like=True):
    layout: Layout
    row_count: int
    sum_count: int
    """One sum of weight gradients for each gateway, or 0 in a window without a backward phase."""
    sum_bytes: int

    @property
    def region_bytes(self) -> list[int]:
        """The sizes of the rows, the labels and the sums, in whole pages."""
        layout = self.layout
        row_bytes = max(
            layout.activation.row_bytes, layout.activation_gradient.row_bytes * (self.sum_count > 0)
        )
        sizes = (
            self.row_count * row_bytes,
            self.row_count * layout.label.row_bytes,
            self.sum_count * self.sum_bytes,
        )
        return [-(-size // mmap.PAGESIZE) * mmap.PAGESIZE for size in sizes]


class WindowSpan(msgspec.Struct, frozen=True, array_like=True):
    offset: int
    shape: WindowShape
    gradient_offset: int | None = None
    """The offset of a second span for the activation gradients, with which the window can be trained
    again."""


class WindowBuffer:
    """Two-dimensional views of a span's bytes."""

    def __init__(self, memory: SharedMemory, span: WindowSpan) -> None:
        def view_rows(start: int, row_count: int, row_bytes: int) -> Bytes:
            return memory.view_bytes(span.offset + start, row_count * row_bytes).reshape(row_count, row_bytes)

        shape = span.shape
        layout, row_count = shape.layout, shape.row_count
        rows_bytes, labels_bytes, _ = shape.region_bytes
        activation_bytes = layout.activation.row_bytes
        gradient_bytes = layout.activation_gradient.row_bytes if shape.sum_count else 0
        gradient_start = 0 if span.gradient_offset is None else span.gradient_offset - span.offset
        self.activation_gradients = view_rows(gradient_start, row_count, gradient_bytes)
        self.activations = view_rows(
            row_count * max(0, gradient_bytes - activation_bytes), row_count, activation_bytes
        )
        self.labels = view_rows(rows_bytes, row_count, layout.label.row_bytes)
        self.gradient_sums = view_rows(rows_bytes + labels_bytes, shape.sum_count, shape.sum_bytes)

    def write_activations(self, indices: Array, rows: Bytes) -> None:
        """Read first: a read fault maps `FAULT_AROUND_BYTES` of shared memory, and a write fault one page."""
        if rows.shape[1] >= FAULT_AROUND_BYTES:
            self.activations[indices, ::FAULT_AROUND_BYTES]
        self.activations[indices] = rows

    def compute_input_checksum(self) -> bytes:
        """Call it before training, which may overwrite the activations."""
        return _compute_rows_checksum(self.activations, self.labels)

    def compute_gradient_checksum(self, batch_size: int) -> bytes:
        """See `SealWindow.gradient_checksum`."""
        parts = self.activation_gradients[-batch_size:], self.activation_gradients[:-batch_size]
        return b"".join(_compute_rows_checksum(rows) for rows in parts if len(rows))


def _compute_rows_checksum(*arrays: Bytes) -> bytes:
    return compute_checksum(part for rows in arrays for part in split_bytes(rows.reshape(-1).data))
