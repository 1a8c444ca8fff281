"""One window in flight: its slots, and the replies that are still missing."""

import enum

import msgspec
import numpy as np

from gpsl.ledger.run_state import digest_samples
from gpsl.protocol.client_messages import WindowSpec, needs_pacing
from gpsl.protocol.fixed_point import GradientFormat
from gpsl.protocol.window_buffer import WindowSpan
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
        span: WindowSpan,
        weights: memoryview,
        selection: Selection,
        step_count: int,
        gradient_format: GradientFormat,
        requested_at: float,
    ) -> None:
        self.spec = spec
        self.span = span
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
        ranges = zip((stops - quotas)[clients].tolist(), stops[clients].tolist(), strict=True)
        self._row_ranges: dict[int, tuple[int, int]] = dict(zip(clients.tolist(), ranges, strict=True))
        self.participants = list(self._row_ranges)
        self.client_count = len(self._row_ranges)
        self.missing_clients = set(self._row_ranges)
        self.summing_gateways: set[int] = set()
        byte_count = span.shape.region_bytes[0] + self.client_count * max(len(weights), span.shape.sum_bytes)
        self.is_paced = needs_pacing(self.client_count, byte_count)

    def __contains__(self, client: int) -> bool:
        return client in self._row_ranges

    def get_assignment(self, client: int) -> tuple[int, memoryview, memoryview]:
        start, stop = self._row_ranges[client]
        start, stop = start * INDEX_DTYPE.itemsize, stop * INDEX_DTYPE.itemsize
        return client, self._position_bytes[start:stop], self._offset_bytes[start:stop]

    def get_positions(self, client: int) -> list[int]:
        positions: list[int] = self._positions[slice(*self._row_ranges[client])].tolist()
        return positions

    def add_reply(self, phase: Phase, client: int, gateway: int) -> bool:
        """Return whether the window was waiting for the reply that `gateway` has stored."""
        if self.phase is not phase or client not in self.missing_clients:
            return False
        self.missing_clients.remove(client)
        if phase is Phase.BACKWARD:
            self.summing_gateways.add(gateway)
        return True

    def begin_backward(self, now: float) -> None:
        """A window that does not train the client layers passes through this phase without a request."""
        if self.spec.trains_client:
            self.missing_clients = set(self._row_ranges)
        self.phase, self.phase_started_at = Phase.BACKWARD, now


def _view_bytes(array: Array) -> memoryview:
    return array.reshape(-1).view(np.uint8).data
