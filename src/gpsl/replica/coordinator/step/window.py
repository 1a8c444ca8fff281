"""One window in flight: its selection of samples, its state, and the replies that it still needs."""

import numpy as np
from msgspec.structs import replace

from gpsl.ledger.commands import SealWindow
from gpsl.protocol.client_messages import UpcomingRows, WindowSpec, needs_pacing
from gpsl.protocol.fixed_point import GradientFormat
from gpsl.replica.coordinator.prefetch.stored_rows import StoredRows
from gpsl.replica.coordinator.step.client_rows import ClientRows
from gpsl.replica.coordinator.step.position_search import PositionSearch
from gpsl.replica.coordinator.step.window_state import (
    WindowEvent,
    WindowState,
    get_next_state,
)
from gpsl.replica.messages.window_buffer import WindowSpan
from gpsl.sampling.draws import Array
from gpsl.sampling.permutation import INDEX_DTYPE
from gpsl.sampling.sampler import Cursor, Selection


class Window:
    def __init__(
        self,
        spec: WindowSpec,
        span: WindowSpan,
        weights: memoryview,
        start: Cursor,
        selection: Selection,
        step_count: int,
        gradient_format: GradientFormat,
        requested_at: float,
    ) -> None:
        self.spec = spec
        self.span = span
        self.weights = weights
        self.has_new_weights = True
        """Whether `weights` differ from the previous window's. A session gets unchanged weights once."""
        self.start = start
        self.selection = selection
        self.step_count = step_count
        self.gradient_format = replace(gradient_format, step_count=step_count)
        self.requested_at = requested_at
        self._search = PositionSearch()
        self._state = WindowState.COLLECTING_ROWS
        self.phase_started_at = requested_at
        """When the rows or, after training, the weight gradients were requested."""
        self.rows = ClientRows(selection if spec.trains_client else None)
        self.stored_rows = StoredRows()
        """Used instead of `rows` if the window has no backward phase."""
        self._missing_gradients: set[int] = set()
        self.summing_gateways: set[int] = set()
        self.upcoming_rows: dict[int, UpcomingRows] = {}
        """The next requests of the participants, as far as they are predicted."""
        self.key_holder = -1
        self.sum_key = b""
        self.seal: SealWindow
        """The seal of the last training pass. Set when the gradients are requested."""
        client_count = len(self.rows.assignments)
        byte_count = span.shape.region_bytes[0] + client_count * max(len(weights), span.shape.sum_bytes)
        self.is_paced = needs_pacing(client_count, byte_count)

    @property
    def state(self) -> WindowState:
        return self._state

    @property
    def last_step(self) -> int:
        return self.spec.completed_steps + self.step_count

    @property
    def first_row(self) -> int:
        """The number of the run's rows that train before this window."""
        return self.spec.completed_steps * (len(self.selection.clients) // self.step_count)

    @property
    def missing_clients(self) -> set[int]:
        """The clients whose rows or weight gradients the window awaits."""
        return self.rows.missing_clients or self.stored_rows.missing_clients or self._missing_gradients

    @property
    def substituted_row_offsets(self) -> bytes:
        return self.selection.substituted_row_offsets.astype(INDEX_DTYPE).tobytes()

    def uses_sample(self, client: int, position: int) -> bool:
        selection = self.selection
        return self._search.has_position(
            selection, client, position, lambda: selection.positions[selection.clients == client]
        )

    def needs_sample(self, client: int, position: int) -> bool:
        """Return whether the window cannot train while that sample is unreadable."""
        if self.spec.trains_client:
            return self.rows.computes_sample(client, position)
        return client in self.stored_rows.unreadable_offsets and self.uses_sample(client, position)

    def get_requested_positions(self, client: int, revision: int) -> list[int]:
        """Return an empty list unless the window awaits a reply to that revision."""
        if client in self.stored_rows.missing_clients:
            return list(map(int, self.selection.positions[self.selection.clients == client]))
        return self.rows.get_requested_positions(client, revision) if client in self.missing_clients else []

    def apply_event(self, event: WindowEvent) -> None:
        self._state = get_next_state(self._state, event)

    def finish_training(
        self, now: float, input_checksum: bytes, gradient_checksum: bytes, is_pipelined: bool
    ) -> None:
        self.phase_started_at = now
        if not self.spec.trains_client:
            self.apply_event(WindowEvent.BACKWARD_SKIPPED)
            return
        self.apply_event(WindowEvent.GRADIENTS_REQUESTED)
        self._missing_gradients = set(self.rows.assignments)
        self.key_holder = self._select_key_holder(is_pipelined)
        self.upcoming_rows.pop(self.key_holder, None)  # Loading them would delay the key.
        self.seal = SealWindow(
            self.spec.window, self.spec.attempt, self.step_count, input_checksum, gradient_checksum
        )

    def add_gradient(self, client: int, gateway: int) -> bool:
        """Return whether the window was waiting for the gradient that `gateway` has added to its sum."""
        if client not in self._missing_gradients:
            return False
        self.summing_gateways.add(gateway)
        self._remove_missing_gradient(client)
        return True

    def add_sum_key(self, key: bytes) -> None:
        self.apply_event(WindowEvent.KEY_RECEIVED)
        self.sum_key = key

    def restart_training(self, now: float) -> None:
        """Discard the training pass. Rows are requested again only if gradients have overwritten them."""
        self.apply_event(WindowEvent.TRAINING_RESTARTED)
        self.phase_started_at = now
        self.summing_gateways, self._missing_gradients, self.sum_key = set(), set(), b""
        if self.spec.trains_client:
            self.rows.repeat_requests(keeps_rows=self.span.gradient_offset is not None)
        else:
            self.stored_rows.discard_plan()  # The store may have lost a row to a change of its sample.

    def revise_rows(self, start: Cursor, selection: Selection, is_active: Array) -> set[int] | None:
        """Adopt `selection`. Return the clients whose requests are void, or None if no row has changed."""
        is_unchanged = has_same_rows(self.selection, selection)
        self.start, self.selection = start, selection
        absent_clients = self.rows.remove_absent_clients(is_active)
        for client in absent_clients & self._missing_gradients:
            self._remove_missing_gradient(client)
        if is_unchanged:
            return None
        assert self._state is WindowState.COLLECTING_ROWS, "the rows of a trained window do not change"
        if self.spec.trains_client:
            self.rows.revise_requests(selection, absent_clients)
        else:
            self.stored_rows.discard_plan()
        return absent_clients | self.rows.revised_clients

    def _select_key_holder(self, is_pipelined: bool) -> int:
        """Return the participant whose rows arrived first, since the commit waits for its round trip.

        With other windows in flight, return the largest one. It is likely to hold the next key too, and only
        the requests to one holder can overlap.
        """
        rows = self.rows
        if is_pipelined:
            return max(rows.assignments, key=rows.count_rows)
        return next(client for client in rows.checksums if client in rows.assignments)

    def _remove_missing_gradient(self, client: int) -> None:
        self._missing_gradients.remove(client)
        if not self._missing_gradients:
            self.apply_event(WindowEvent.GRADIENTS_SUMMED)


def has_same_rows(first: Selection, second: Selection) -> bool:
    fields = ("clients", "positions", "substituted_row_offsets", "moved_keys")
    return all(np.array_equal(getattr(first, name), getattr(second, name)) for name in fields)
