"""Moves one window's tensors between a gateway's clients and the arena.

Rules:
- A client's rows are written only if the coordinator lacks them, and once for each revision of its request.
  Its weight gradient is added once in each training pass.
- Only a substitute fills a hole. The row of the hole's own slot is ignored, and gets a zero gradient.
- Nothing is written before it has been checked, and nothing is read or written after the span's release.
"""

import dataclasses
from collections.abc import Iterator

import numpy as np

from gpsl.ledger.layout import RowType, is_finite
from gpsl.protocol import client_messages as wire
from gpsl.protocol.fixed_point import has_zero_sum
from gpsl.replica.messages.gateway_messages import BackwardBatch
from gpsl.replica.messages.window_buffer import WindowBuffer, WindowSpan
from gpsl.sampling.draws import Array
from gpsl.sampling.permutation import INDEX_DTYPE
from gpsl.transport.arena import Bytes, SharedMemory


class InvalidReplyError(Exception):
    pass


@dataclasses.dataclass(slots=True)
class OpenRequest:
    """One session's part of a window."""

    window: "GatewayWindow"
    client: int
    request_key: wire.RequestKey
    offsets: Array
    needs_rows: bool
    is_paced: bool = False
    first_row: int = 0
    substitute_count: int = 0
    received_rows: int = 0
    backward_batch: BackwardBatch | None = None
    """The backward batch of this request or of an earlier copy. A weight gradient counts once it is set."""
    is_backward_sent: bool = False
    """For this copy of the request."""
    has_finite_gradients: bool = True
    """If not, the client's backward pass may still mask them, as that of ReLU does."""


class GatewayWindow:
    def __init__(self, memory: SharedMemory, span: WindowSpan) -> None:
        self.shape = span.shape
        self._buffer: WindowBuffer | None = WindowBuffer(memory, span)
        self._memory = memory
        self._is_substituted: Array | None = None
        self._written_revisions: dict[int, int] = {}
        self._training_pass: int | None = None
        self._added_clients: set[int] = set()

    def set_substituted_rows(self, substituted_row_offsets: bytes) -> None:
        self._is_substituted = None
        if substituted_row_offsets:
            self._is_substituted = np.zeros(self.shape.row_count, bool)
            self._is_substituted[np.frombuffer(substituted_row_offsets, INDEX_DTYPE)] = True

    def begin_backward(self, batch: BackwardBatch) -> None:
        if self._buffer and batch.training_pass != self._training_pass:
            self._buffer = WindowBuffer(self._memory, batch.span)
            self._training_pass, self._added_clients = batch.training_pass, set()

    def release_span(self) -> None:
        self._buffer = None

    def write_leading_rows(self, request: OpenRequest, part: wire.ActivationRows) -> None:
        if buffer := self._get_row_destination(request, part.first_row):
            row_type = self.shape.layout.activation
            start = request.first_row + part.first_row
            row_count = min(len(part.activations) // row_type.row_bytes, len(request.offsets) - start)
            activations = check_rows("activations", part.activations, row_count, row_type)
            buffer.write_activations(*self._select_used_rows(request, start, activations))
            request.received_rows = part.first_row + row_count

    def write_last_rows(self, request: OpenRequest, reply: wire.ForwardReply) -> bool:
        """Return whether `reply` has completed the client's rows."""
        layout, start = self.shape.layout, request.first_row + reply.first_row
        if reply.layout not in (None, layout):
            raise InvalidReplyError(f"its samples have {reply.layout}, expected {layout}")
        if (buffer := self._get_row_destination(request, reply.first_row)) is None:
            return False
        activations = check_rows(
            "activations", reply.activations, len(request.offsets) - start, layout.activation
        )
        labels = check_rows("labels", reply.labels, len(request.offsets) - request.first_row, layout.label)
        offsets, labels = self._select_used_rows(request, request.first_row, labels)
        buffer.labels[offsets] = labels
        buffer.write_activations(*self._select_used_rows(request, start, activations))
        self._written_revisions[request.client] = request.request_key.revision
        return True

    def read_gradient_parts(self, request: OpenRequest) -> Iterator[tuple[memoryview, bool]]:
        """Until the release, yield parts of the activation gradients, and whether each is the last."""
        row_type, offsets = self.shape.layout.activation_gradient, request.offsets
        part_rows = wire.get_part_rows(row_type.row_bytes)
        for start in range(0, len(offsets), part_rows):
            if self._buffer is None:
                return
            rows = self._buffer.activation_gradients.take(offsets[start : start + part_rows], axis=0)
            if self._is_substituted is not None:
                rows[self._find_moved_rows(request, start, len(rows))] = 0
            if not is_finite(part := rows.reshape(-1).data, row_type):
                request.has_finite_gradients = False
            yield part, start + part_rows >= len(offsets)

    def add_gradient(self, client: int, gradient: memoryview, batch: BackwardBatch) -> bool:
        """Add masked words to this gateway's sum. Return whether they were the client's first."""
        if self._buffer is None or client in self._added_clients:
            return False
        _check_size("weight gradients", gradient, self.shape.sum_bytes)
        words = np.frombuffer(gradient, batch.gradient_format.word_dtype)
        if not has_zero_sum(words):
            raise InvalidReplyError("its weight gradients fail their checksum; test that host's memory")
        total = self._buffer.gradient_sums[batch.sum_index].view(words.dtype)
        if self._added_clients:
            total += words
        else:
            total[:] = words
        self._added_clients.add(client)
        return True

    def _find_moved_rows(self, request: OpenRequest, start: int, row_count: int) -> Array:
        """Return the indices, counted from `start`, of the request's own slots that are holes."""
        assert self._is_substituted is not None
        own_offsets = request.offsets[: len(request.offsets) - request.substitute_count]
        return np.flatnonzero(self._is_substituted[own_offsets[start : start + row_count]])

    def _select_used_rows(self, request: OpenRequest, start: int, rows: Bytes) -> tuple[Array, Bytes]:
        offsets = request.offsets[start : start + len(rows)]
        if self._is_substituted is not None and len(
            moved_rows := self._find_moved_rows(request, start, len(rows))
        ):
            return np.delete(offsets, moved_rows), np.delete(rows, moved_rows, axis=0)
        return offsets, rows

    def _get_row_destination(self, request: OpenRequest, first_row: int) -> WindowBuffer | None:
        """A part that continues no other belongs to the answer to an earlier copy of the request."""
        is_written = self._written_revisions.get(request.client) == request.request_key.revision
        is_needed = request.needs_rows and not is_written
        return self._buffer if is_needed and first_row in (0, request.received_rows) else None


def _check_size(name: str, data: memoryview, expected_bytes: int) -> None:
    if len(data) != expected_bytes:
        raise InvalidReplyError(
            f"its {name} have the wrong shape: {len(data)} bytes, expected {expected_bytes}"
        )


def check_rows(name: str, data: memoryview, row_count: int, row_type: RowType) -> Bytes:
    row_bytes = row_type.row_bytes
    _check_size(name, data, row_count * row_bytes)
    if row_count and not is_finite(data, row_type):
        advice = "if training diverges, lower the rate"
        if (name, row_type.dtype) == ("activations", "float16"):
            advice = f'float16 overflows above 65,504, so set activation_dtype = "bfloat16"; {advice}'
        raise InvalidReplyError(f"its {name} contain NaN or infinity ({advice})")
    return np.frombuffer(data, np.uint8).reshape(row_count, row_bytes)
