"""Sends the requests of an attempt's windows to the gateways.

Only one gateway at a time may store a row, so a request is repeated or revised after a barrier.
"""

from collections.abc import Iterable

from gpsl.replica.coordinator.environment import Environment, broadcast_command
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.coordinator.step.spans import Spans
from gpsl.replica.coordinator.step.window import Window
from gpsl.replica.coordinator.step.window_state import (
    WindowState,
)
from gpsl.replica.messages import gateway_messages as local


class WindowRequests:
    def __init__(
        self,
        windows: dict[int, Window],
        training_pass: int,
        environment: Environment,
        sessions: Sessions,
        spans: Spans,
    ) -> None:
        self.training_pass = training_pass
        self._windows = windows
        self._environment = environment
        self._sessions = sessions
        self._spans = spans
        self._new_sessions: set[int] = set()
        self._revised_windows: dict[int, Window] = {}
        self._sent_digests: dict[int, bytes] = {}
        """Of the weights that each gateway was sent last."""
        self._barrier_count = 0

    @property
    def has_pending_barrier(self) -> bool:
        """Whether a process may still use the spans for a cancelled request."""
        return self._barrier_count > 0

    def repeat_requests(self, client: int) -> None:
        self._new_sessions.add(client)

    def cancel_requests(self, window: Window, clients: Iterable[int]) -> None:
        """The window's revised requests follow after a barrier."""
        command = local.ReviseWindow(
            window.spec.window, window.span.offset, sorted(clients), window.substituted_row_offsets
        )
        broadcast_command(self._environment, command)
        self.queue_revisions(window)
        self._barrier_count += 1
        self._spans.call_after_barrier(self._handle_barrier_passed)

    def queue_revisions(self, window: Window) -> None:
        self._revised_windows[window.spec.window] = window

    def begin_training_pass(self, training_pass: int) -> None:
        self._barrier_count += 1
        self._spans.transfer_spans(self.training_pass, training_pass, self._handle_barrier_passed)
        self.training_pass = training_pass

    def request_rows(self, window: Window) -> None:
        self._send_forward(window, window.missing_clients, needs_rows=True)

    def request_gradients(self, window: Window) -> None:
        self._send_backward(window, window.missing_clients)

    def send_due_requests(self) -> None:
        if self.has_pending_barrier:
            return
        for index in sorted(self._revised_windows):
            window = self._revised_windows.pop(index)
            clients, window.rows.revised_clients = window.rows.revised_clients, set()
            if index in self._windows:
                self._send_window(window, clients)
        if self._new_sessions and (clients := self._new_sessions - self._sessions.moving_clients.keys()):
            self._new_sessions -= clients
            for window in self._windows.values():
                self._send_window(window, clients)

    def _send_window(self, window: Window, clients: set[int]) -> None:
        """A client may have lost a request whose rows the span holds, and needs it for the backward pass."""
        if not window.spec.trains_client:
            return
        clients = clients - self._new_sessions
        missing_clients = clients & window.missing_clients
        if window.state not in (WindowState.COLLECTING_ROWS, WindowState.TRAINING):
            self._send_forward(window, missing_clients, needs_rows=False)
            self._send_backward(window, missing_clients)
            return
        self._send_forward(window, missing_clients, needs_rows=True)
        self._send_forward(
            window, window.rows.assignments.keys() & clients - missing_clients, needs_rows=False
        )

    def _send_forward(self, window: Window, clients: Iterable[int], needs_rows: bool) -> None:
        for gateway, group in self._sessions.group_by_gateway(clients).items():
            assignments = [window.rows.get_request(client, needs_rows) for client in group]
            has_weights = self._sent_digests.get(gateway) == window.spec.weights_digest
            self._sent_digests[gateway] = window.spec.weights_digest
            batch = local.ForwardBatch(
                window.spec,
                None if has_weights else window.weights,
                assignments,
                window.span,
                needs_rows,
                window.is_paced,
                window.substituted_row_offsets,
            )
            self._environment.send_to_gateway(gateway, batch)

    def _send_backward(self, window: Window, clients: set[int]) -> None:
        clients = clients - self._new_sessions
        self._sessions.publish_masking_keys()
        for gateway, group in self._sessions.group_by_gateway(clients).items():
            batch = local.BackwardBatch(
                window.spec.attempt,
                window.spec.window,
                group,
                gateway,
                window.gradient_format,
                list(window.rows.assignments),
                self.training_pass,
                window.span,
                window.key_holder,
                {client: window.upcoming_rows[client] for client in window.upcoming_rows.keys() & group},
            )
            self._environment.send_to_gateway(gateway, batch)

    def _handle_barrier_passed(self) -> None:
        self._barrier_count -= 1
