"""Sizes and sends the requests for validation rows, so that those of all clients fit in memory together."""

from gpsl.ledger.layout import Layout
from gpsl.ledger.run_state import RunState
from gpsl.ledger.sample_results import KEY_BYTES
from gpsl.protocol.client_messages import SplitContext, ValidationRequest, needs_pacing
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.coordinator.prefetch.validation_streams import count_validation_row_bytes

MAX_REPLY_BYTES = 16 * 2**20
MAX_REPLY_ROWS = 4096
MEMORY_FRACTION = 0.125
"""The replies in flight take at most this fraction of `max_in_flight_bytes`, or one row for each client."""


class ValidationRequests:
    def __init__(self, run: RunState, layout: Layout, client_count: int, sessions: Sessions) -> None:
        self.layout = layout
        self._sessions = sessions
        self._client_count = client_count
        self._memory_bytes = run.settings.training.max_in_flight_bytes * MEMORY_FRACTION
        self._row_bytes = count_validation_row_bytes(layout)
        reply_bytes = min(MAX_REPLY_BYTES, self._memory_bytes / client_count)
        self.max_rows = min(max(1, int(reply_bytes / self._row_bytes)), MAX_REPLY_ROWS)

    def has_capacity(self, request_count: int, weights: memoryview) -> bool:
        """Return whether another request may follow `request_count`, which each hold a copy of `weights`."""
        return request_count * len(weights) <= max(self._memory_bytes, MAX_REPLY_BYTES)

    def send_request(
        self,
        client: int,
        request_id: int,
        weights_version: int,
        weights: memoryview,
        first_row: int,
        context: SplitContext,
    ) -> None:
        reply_bytes = self.max_rows * self._row_bytes
        is_paced = needs_pacing(self._client_count, self._client_count * max(reply_bytes, len(weights)))
        request = ValidationRequest(
            request_id, weights_version, weights, first_row, self.max_rows, is_paced, self._row_bytes, context
        )
        self._sessions.send_request(client, request, reply_bytes + self.max_rows * KEY_BYTES)
