"""One window in flight: its rows, and the replies that are still missing."""

import enum

import msgspec
import numpy as np

from gpsl.ledger.run_state import digest_samples
from gpsl.protocol.client_messages import WindowSpec
from gpsl.protocol.fixed_point import GradientFormat
from gpsl.sampling.draws import Array
from gpsl.sampling.permutation import INDEX_DTYPE
from gpsl.sampling.schedule import Selection


class Phase(enum.Enum):
    FORWARD = enum.auto()
    """Collecting activations."""
    TRAINING = enum.auto()
    BACKWARD = enum.auto()
    """Collecting weight gradients."""
    UPDATING = enum.auto()


class Window:
    """The trainer sees rows in slot order. Clients see them grouped by client, each group in slot order."""

    def __init__(
        self,
        spec: WindowSpec,
        weights: memoryview,
        selection: Selection,
        step_count: int,
        gradient_format: GradientFormat,
        requested_at: float,
    ) -> None:
        self.spec = spec
        self.weights = weights
        self.has_new_weights = True
        """Whether they differ from the previous window's. A session gets unchanged weights once."""
        self.step_count = step_count
        self.gradient_format = msgspec.structs.replace(gradient_format, step_count=step_count)
        self.requested_at = requested_at
        self.samples_digest = digest_samples(selection)
        self.phase = Phase.FORWARD
        self.phase_started_at = requested_at
        self._offsets = np.argsort(selection.clients, kind="stable").astype(INDEX_DTYPE)
        self._offset_bytes = _view_bytes(self._offsets)
        self._positions = selection.positions[self._offsets]
        self._position_bytes = _view_bytes(self._positions)
        quotas = np.bincount(selection.clients)
        clients, stops = np.flatnonzero(quotas), np.cumsum(quotas)
        spans = zip((stops - quotas)[clients].tolist(), stops[clients].tolist(), strict=True)
        self._spans: dict[int, tuple[int, int]] = dict(zip(clients.tolist(), spans, strict=True))
        self.participants = list(self._spans)
        self.client_count = len(self._spans)
        self.missing_clients = set(self._spans)
        self.reply_bytes = 0
        """The size of the replies that the last completed phase collected."""
        self._replies: dict[int, tuple[memoryview, ...]] = {}
        self._gradients = memoryview(b"")
        self._gradient_sum = np.empty(0, gradient_format.word_dtype)

    def __contains__(self, client: int) -> bool:
        return client in self._spans

    def get_assignment(self, client: int) -> tuple[int, memoryview, memoryview]:
        start, stop = self._spans[client]
        start, stop = start * INDEX_DTYPE.itemsize, stop * INDEX_DTYPE.itemsize
        return client, self._position_bytes[start:stop], self._offset_bytes[start:stop]

    def get_positions(self, client: int) -> list[int]:
        positions: list[int] = self._positions[slice(*self._spans[client])].tolist()
        return positions

    def get_gradients(self, client: int) -> tuple[int, memoryview]:
        start, stop = self._spans[client]
        row_bytes = len(self._gradients) // len(self._offsets)
        return client, self._gradients[start * row_bytes : stop * row_bytes]

    def add_reply(self, phase: Phase, client: int, *tensors: memoryview) -> bool:
        """Keep the client's first reply in `phase`. Return whether this was it."""
        if self.phase is not phase or client not in self.missing_clients:
            return False
        self.missing_clients.remove(client)
        if phase is Phase.FORWARD:
            self._replies[client] = tensors
        else:
            self._gradient_sum += np.frombuffer(tensors[0], self._gradient_sum.dtype)
        return True

    def assemble_batches(self) -> tuple[memoryview, memoryview]:
        """Return the activations and the labels in slot order."""
        assert self.phase is Phase.FORWARD and not self.missing_clients, "partial steps are never applied"
        activations, labels = (self._scatter_rows(parts) for parts in zip(*self._take_replies(), strict=True))
        self.phase = Phase.TRAINING
        return activations, labels

    def begin_backward(self, activation_gradients: memoryview, now: float) -> None:
        """A window that does not train the client layers passes through this phase without a request."""
        if self.spec.trains_client:
            rows = np.frombuffer(activation_gradients, np.uint8).reshape(len(self._offsets), -1)
            self._gradients = _view_bytes(rows.take(self._offsets, axis=0))
            self._gradient_sum = np.zeros(self.gradient_format.encoded_bytes, np.uint8).view(
                self.gradient_format.word_dtype
            )
            self.missing_clients = set(self._spans)
        self.phase, self.phase_started_at = Phase.BACKWARD, now

    def take_gradient_sum(self) -> memoryview:
        """Return the modular sum of the clients' words, in which their masks have cancelled."""
        assert self.phase is Phase.BACKWARD and not self.missing_clients, "an update needs every gradient"
        self.phase, self._gradients = Phase.UPDATING, memoryview(b"")
        self.reply_bytes = self._gradient_sum.nbytes
        return _view_bytes(self._gradient_sum)

    def _take_replies(self) -> list[tuple[memoryview, ...]]:
        replies = [self._replies.pop(client) for client in self._spans]
        self.reply_bytes = sum(len(tensor) for reply in replies for tensor in reply)
        return replies

    def _scatter_rows(self, parts: tuple[memoryview, ...]) -> memoryview:
        grouped = np.frombuffer(b"".join(parts), np.uint8).reshape(len(self._offsets), -1)
        rows = np.empty_like(grouped)
        rows[self._offsets] = grouped
        return _view_bytes(rows)


def _view_bytes(array: Array) -> memoryview:
    return array.reshape(-1).view(np.uint8).data
