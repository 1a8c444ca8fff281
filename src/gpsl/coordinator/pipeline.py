"""One attempt: the speculative windows between two changes of the committed membership or epoch.

Rules:
- A window opens when the committed state has planned it and holds its slots.
- Windows train in order, once all their activations are in, and update in order, once all their weight
  gradients are in. Who answers first never matters. A window without a backward phase needs no gradients.
- A window waits for its span of the arena, if the spans of earlier ones leave no room.
- Only one gateway at a time may store a client's reply: requests are repeated after the previous one is done.
- A reply counts only for the attempt that requested it.
- A boundary step is an attempt of its own.
- An unreadable sample invalidates its window and the later ones. The earlier windows still commit.
  Invalid windows keep opening, so that one attempt finds the unreadable samples of `depth` windows.
"""

import sys
from collections.abc import Iterable

from gpsl.coordinator.environment import Environment, broadcast_command
from gpsl.coordinator.sessions import Sessions
from gpsl.coordinator.spans import Spans
from gpsl.coordinator.window import Phase, Window
from gpsl.ledger.commands import CommitWindow
from gpsl.ledger.run_state import RunState
from gpsl.protocol import gateway_messages as local
from gpsl.protocol import trainer_messages as trainer
from gpsl.protocol.client_messages import WindowSpec
from gpsl.protocol.fixed_point import GradientFormat
from gpsl.protocol.window_buffer import WindowShape, WindowSpan
from gpsl.sampling.schedule import Selection

MAX_UNANSWERED_WEIGHTS_BYTES = 16 * 2**20
MIN_REQUEST_BYTES = 2**12
"""What a request without weights counts for: the gateways' and the clients' work on it."""
MAX_PACING_DELAY_S = 0.25
"""After a failover or a long stall, every window is due at once. Sent together, their weights overflow the
leader's link and delay the first commit and the heartbeats. So the next window waits, for this long at most,
while the unanswered requests carry more than the bytes above. See journal/failover.md."""
MAX_UNCHECKED_FRACTION = 0.05
"""An invalid window does not wait for its slowest clients, which may be stalled.
See journal/unreadable-samples.md."""


class Pipeline:
    def __init__(
        self,
        attempt: int,
        run: RunState,
        environment: Environment,
        sessions: Sessions,
        spans: Spans,
        prepared: trainer.Prepared,
    ) -> None:
        """Start from `run`, the committed state, which the caller keeps up to date."""
        assert run.epoch and run.initialization
        self.attempt = attempt
        self.windows: dict[int, Window] = {}
        self.cursor = run.epoch.schedule.cursor
        self.remaining_samples = run.get_remaining_samples()
        """The epoch's usable samples after `cursor`, which is the end of the last opened window."""
        self.is_boundary = run.opening is not None
        self.needs_slots = False
        self._run = run
        self._schedule = run.epoch.schedule
        self._settings = run.initialization.pipeline
        self._environment = environment
        self._sessions = sessions
        self._spans = spans
        self._layout = run.initialization.layout
        self._snapshot_bytes = prepared.state_bytes + prepared.weights_bytes
        self._opened_steps = self._first_step = run.step_count
        self._next_to_open = self._next_to_train = self._next_to_update = run.window_count
        self._first_invalid_window = sys.maxsize
        self._weights = {
            digest: memoryview(environment.read_blob(digest)) for digest in set(run.weights_digests)
        }
        self._last_weights_digest = b""
        self._new_sessions: set[int] = set()

        initialization = run.initialization
        self._gradient_format = GradientFormat.from_layout(
            initialization.layout, prepared.gradient_sizes, run.gradient_exponents
        )
        environment.send_to_trainer(
            trainer.Restore(
                attempt,
                self._settings,
                run.total_steps,
                initialization.layout,
                run.state_digest,
                run.learning_rate_factor,
                run.rate_change,
            )
        )
        head_allocations = run.opening.allocations if run.opening else None
        broadcast_command(environment, local.BeginAttempt(run.epoch.allocations, head_allocations))

    @property
    def is_complete(self) -> bool:
        return not self.windows and self._get_max_step_count() == 0

    @property
    def is_invalidated(self) -> bool:
        """Whether only invalid windows remain, and nearly all clients have answered for the first."""
        window = next(iter(self.windows.values()), None)
        if window is None or window.spec.window != self._first_invalid_window:
            return False
        max_missing_count = MAX_UNCHECKED_FRACTION * window.client_count
        return window.phase is not Phase.FORWARD or len(window.missing_clients) <= max_missing_count

    def get_blocking_window(self) -> Window | None:
        """Return the oldest window that lacks a reply."""
        return next((window for window in self._list_awaited_windows() if window.missing_clients), None)

    def get_awaited_clients(self) -> set[int]:
        return set().union(*(window.missing_clients for window in self._list_awaited_windows()))

    def invalidate_window(self, window: Window, client: int) -> None:
        """`client` has answered with unreadable samples."""
        assert window.phase is not Phase.UPDATING
        window.missing_clients.discard(client)
        self._first_invalid_window = min(self._first_invalid_window, window.spec.window)

    def get_window(self, attempt: int, index: int) -> Window | None:
        return self.windows.get(index) if attempt == self.attempt else None

    def publish_allocations(self) -> None:
        """Apply the committed input limits to the later requests."""
        run = self._run
        assert run.epoch
        command = local.SetAllocations(
            run.epoch.allocations, run.opening.allocations if run.opening else None
        )
        broadcast_command(self._environment, command)

    def handle_session_opened(self, client: int) -> None:
        self._new_sessions.add(client)

    def handle_window_trained(self, reply: trainer.WindowTrained) -> None:
        window = self.windows[reply.window]
        window.begin_backward(self._environment.get_time())
        self._send_backward(window, window.missing_clients - self._new_sessions)

    def finish_window(self, reply: trainer.WindowFinished) -> CommitWindow:
        """Return the window's commit. Its weights stay here until the committed state names them."""
        window = self.windows.pop(reply.window)
        assert window.phase is Phase.UPDATING
        self._spans.release_span(self.attempt, window.span.offset)
        self._weights[reply.weights.digest] = memoryview(reply.weights.content)
        return CommitWindow(
            reply.window,
            self.attempt,
            window.step_count,
            window.samples_digest,
            reply.weights.digest,
            reply.state.digest,
            reply.mean_loss,
            window.requested_at,
            reply.schedule,
        )

    def retain_weights(self, digests: Iterable[bytes]) -> None:
        self._weights = {digest: self._weights[digest] for digest in digests}

    def send_ready_requests(self) -> None:
        """Send every request whose inputs are ready."""
        while window := self._begin_phase(self._next_to_update, Phase.BACKWARD, Phase.UPDATING):
            self._environment.send_to_trainer(
                trainer.ApplyGradient(
                    self.attempt,
                    self._next_to_update,
                    sorted(window.summing_gateways),
                    window.gradient_format,
                )
            )
            self._next_to_update += 1
        while window := self._begin_phase(self._next_to_train, Phase.FORWARD, Phase.TRAINING):
            self._environment.send_to_trainer(
                trainer.TrainWindow(
                    self.attempt,
                    self._next_to_train,
                    window.spec.completed_steps,
                    window.span,
                    window.spec.weights_version,
                    window.spec.trains_client,
                    weights=window.weights,
                )
            )
            self._next_to_train += 1
        if self._new_sessions and (clients := self._new_sessions - self._sessions.moving_clients.keys()):
            self._repeat_requests(clients)
            self._new_sessions -= clients
        while self._open_window():
            pass

    def _list_awaited_windows(self) -> list[Window]:
        return [
            window
            for index, window in self.windows.items()
            if index < self._first_invalid_window
            or (index == self._first_invalid_window and window.phase is Phase.FORWARD)
        ]

    def _begin_phase(self, index: int, previous_phase: Phase, phase: Phase) -> Window | None:
        """Return the window if it had every reply of `previous_phase`: partial steps are never applied."""
        window = self.windows.get(index) if index < self._first_invalid_window else None
        if window is None or window.phase is not previous_phase or window.missing_clients:
            return None
        window.phase = phase
        return window

    def _get_max_step_count(self) -> int:
        """Return the most steps that the next window can have, or 0 if this attempt has none."""
        run, training = self._run, self._run.settings.training
        if not run.may_open_window(self._opened_steps):
            return 0
        if self.is_boundary:
            return int(self._opened_steps == self._first_step)
        step_count = self.remaining_samples // training.batch_size
        return min(step_count, training.max_steps - self._opened_steps) if training.max_steps else step_count

    def _open_window(self) -> bool:
        plan = self._run.get_planned_window(self._next_to_open)
        if plan is None or (max_step_count := self._get_max_step_count()) == 0 or self._is_paced():
            return False
        step_count = min(
            max_step_count, self._settings.get_window_steps(self._opened_steps, plan.window_steps)
        )
        selection = self._select_samples(step_count)
        self.needs_slots = selection is None
        if selection is None:
            return False
        if (span := self._allocate_span(len(selection.clients), plan.trains_client)) is None:
            return False
        if not self.is_boundary:
            self.cursor = selection.end
            self.remaining_samples -= len(selection.clients)
        digest = self._run.get_weights_digest(plan.weights_version)
        spec = WindowSpec(
            self.attempt,
            self._next_to_open,
            self._opened_steps,
            plan.weights_version,
            digest,
            plan.trains_client,
        )
        window = Window(
            spec,
            span,
            self._weights[digest],
            selection,
            step_count,
            self._gradient_format,
            self._environment.get_time(),
        )
        window.has_new_weights, self._last_weights_digest = digest != self._last_weights_digest, digest
        self.windows[spec.window] = window
        self._next_to_open += 1
        self._opened_steps += step_count
        self._send_forward(window, window.missing_clients)
        return True

    def _allocate_span(self, row_count: int, trains_client: bool) -> WindowSpan | None:
        sum_count = self._environment.gateway_count if trains_client else 0
        shape = WindowShape(self._layout, row_count, sum_count, self._gradient_format.encoded_bytes)
        uncommitted_count = self._next_to_open + 1 - self._run.window_count
        limit_bytes = (
            self._run.settings.training.max_in_flight_bytes - uncommitted_count * self._snapshot_bytes
        )
        offset = self._spans.allocate_span(self.attempt, sum(shape.region_bytes), limit_bytes)
        return None if offset is None else WindowSpan(offset, shape)

    def _is_paced(self) -> bool:
        windows = [window for window in self.windows.values() if window.phase is Phase.FORWARD]
        unanswered_bytes = sum(
            len(window.missing_clients) * max(MIN_REQUEST_BYTES, len(window.weights) * window.has_new_weights)
            for window in windows
        )
        return (
            unanswered_bytes > MAX_UNANSWERED_WEIGHTS_BYTES
            and self._environment.get_time() < windows[-1].requested_at + MAX_PACING_DELAY_S
        )

    def _select_samples(self, step_count: int) -> Selection | None:
        if self.is_boundary:
            return self._run.select_boundary_samples()
        return self._schedule.select_samples(step_count * self._run.settings.training.batch_size, self.cursor)

    def _repeat_requests(self, clients: set[int]) -> None:
        """A new session may be a restarted client, so it gets each unfinished window's forward request."""
        for window in self.windows.values():
            if not window.spec.trains_client:
                self._send_forward(window, clients & window.missing_clients)
            elif window.phase in (Phase.FORWARD, Phase.TRAINING):
                self._send_forward(window, clients & window.missing_clients)
                answered = [client for client in clients - window.missing_clients if client in window]
                self._send_forward(window, answered, needs_rows=False)
            elif missing_clients := clients & window.missing_clients:
                self._send_forward(window, missing_clients, needs_rows=False)
                self._send_backward(window, missing_clients)

    def _send_forward(self, window: Window, clients: Iterable[int], needs_rows: bool = True) -> None:
        for gateway, group in self._sessions.group_by_gateway(clients).items():
            assignments = list(map(window.get_assignment, group))
            batch = local.ForwardBatch(
                window.spec, window.weights, assignments, window.span, needs_rows, window.is_paced
            )
            self._environment.send_to_gateway(gateway, batch)

    def _send_backward(self, window: Window, clients: Iterable[int]) -> None:
        self._sessions.publish_certificates()
        for gateway, group in self._sessions.group_by_gateway(clients).items():
            batch = local.BackwardBatch(
                self.attempt,
                window.spec.window,
                group,
                gateway,
                window.gradient_format,
                window.participants,
            )
            self._environment.send_to_gateway(gateway, batch)
