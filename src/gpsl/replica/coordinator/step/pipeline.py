"""One attempt: the speculative windows of one leader, up to a pause, a failure or the end of an epoch.

Rules:
- A window opens when the committed state has planned it and holds its slots.
- Windows train in order, once all their activations are in, and update in order, once all their weight
  gradients and the key of their sum are in (`seals.py`). Who answers first never matters.
  A window without a backward phase needs no gradients, and gets its rows from the `Prefetcher`.
- A window waits for its span of the arena, if the spans of earlier ones leave no room.
- A window that may not commit without an absent client does not train.
- A reply counts only for the attempt that requested it.
- With early stopping, the windows after a checkpoint open during its evaluation, and train after it.
- A boundary step is an attempt of its own.
- A window of a frozen client half ends at each checkpoint, so that no result depends on the windows' lengths.
- When the committed state changes the rows of a trained window, a new training pass starts from the committed
  weights and the rows in the arena. The attempt ends before a window whose length or kind changes.
"""

import mmap
import sys
from collections.abc import Collection, Iterable, Iterator

from gpsl.ledger.commands import CommitWindow
from gpsl.ledger.logged_values import compute_means
from gpsl.ledger.run_state import RunState, digest_samples
from gpsl.protocol.client_messages import WindowSpec
from gpsl.protocol.fixed_point import GradientFormat
from gpsl.replica.coordinator.environment import Environment, broadcast_command
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.coordinator.prefetch.weights import has_final_weights
from gpsl.replica.coordinator.step.spans import Spans
from gpsl.replica.coordinator.step.upcoming_rows import MAX_PREDICTED_STEPS, find_upcoming_rows
from gpsl.replica.coordinator.step.window import Window, has_same_rows
from gpsl.replica.coordinator.step.window_requests import WindowRequests
from gpsl.replica.coordinator.step.window_state import (
    MASKED_STATES,
    WindowEvent,
    WindowState,
)
from gpsl.replica.messages import gateway_messages as local
from gpsl.replica.messages import trainer_messages as trainer
from gpsl.replica.messages.window_buffer import WindowShape, WindowSpan
from gpsl.sampling.sampler import Cursor, Selection
from gpsl.schedule.memory import MAX_OPEN_WINDOWS
from gpsl.schedule.windows import PlannedWindow

MAX_OPENING_S = 0.5
"""Further windows open in the next call. Hundreds with substitutes would look like a hung leader."""
MAX_REVISION_S = 2.0
"""The time after which a change of rows closes the remaining untrained windows. The next attempt opens
them."""
MAX_UNANSWERED_WEIGHTS_BYTES = 16 * 2**20
MIN_REQUEST_BYTES = 2**12
"""What a request without weights counts for: the gateways' and the clients' work on it."""
MAX_PACING_DELAY_S = 0.25
"""After a failover or a long stall, every window is due at once. Sent together, their weights overflow the
leader's link and delay the first commit and the heartbeats. So the next window waits, for this long at most,
while the unanswered requests carry more than the bytes above. See journal/decisions/failover.md."""


class Pipeline:
    def __init__(
        self,
        ids: Iterator[int],
        run: RunState,
        environment: Environment,
        sessions: Sessions,
        spans: Spans,
        prepared: trainer.Prepared,
    ) -> None:
        """Start from `run`, the committed state, which the caller keeps up to date."""
        assert run.epoch and run.initialization
        self.attempt = next(ids)
        self.windows: dict[int, Window] = {}
        self.cursor = run.epoch.sampler.cursor
        self.remaining_samples = run.get_remaining_samples()
        """The epoch's usable samples after `cursor`, which is the end of the last opened window."""
        self.is_boundary = run.pending_epoch is not None
        self.needs_slots = False
        self.store_bytes = 0
        """The part of `max_in_flight_bytes` that the row store uses."""
        self.store_row_count = 0
        """The uncommitted rows that the row store has room for."""
        self._is_training_suspended = False
        self._has_stale_cursor = False
        self.requests = WindowRequests(self.windows, self.attempt, environment, sessions, spans)
        self._ids = ids
        self._run = run
        self._sampler = run.epoch.sampler
        self._settings = run.initialization.pipeline
        self._environment = environment
        self._spans = spans
        self._sessions = sessions
        self._layout = run.initialization.layout
        self._is_frozen = run.initialization.gradient_bytes == 0
        self._snapshot_bytes = prepared.sizes.state_bytes + prepared.sizes.client_weight_bytes
        self._opened_steps = self._first_step = run.step_count
        self._next_to_open = self._next_to_train = self._next_to_update = run.window_count
        self._first_suspended_window = sys.maxsize
        self._last_backward_window = -1
        self._is_truncated = False
        self._weights = {
            digest: memoryview(environment.read_blob(digest)) for digest in set(run.weights_digests)
        }
        self._last_weights_digest = self._trained_weights_digest = b""

        initialization = run.initialization
        self._gradient_format = GradientFormat.from_layout(
            initialization.layout, prepared.gradient_sizes, run.gradient_exponents
        )
        self._restore_trainer()
        head_allocations = run.pending_epoch.allocations if run.pending_epoch else None
        broadcast_command(environment, local.BeginAttempt(run.epoch.allocations, head_allocations))

    @property
    def is_complete(self) -> bool:
        return not self.windows and not self._has_next_window()

    @property
    def training_pass(self) -> int:
        """The trainer's attempt. The first one has the number of this attempt."""
        return self.requests.training_pass

    @property
    def is_training_suspended(self) -> bool:
        return self._is_training_suspended

    @property
    def has_stale_cursor(self) -> bool:
        return self._has_stale_cursor

    @property
    def is_updating(self) -> bool:
        window = self.windows.get(self._next_to_update)
        return self._next_to_update - 1 in self.windows or bool(window and window.sum_key)

    def iterate_masked_windows(self) -> Iterator[Window]:
        """Yield the oldest windows that lack only the key of their sum."""
        for index, window in self.windows.items():
            if window.state in MASKED_STATES and index < self._first_suspended_window:
                yield window
            elif not window.sum_key:
                return

    def get_blocking_window(self) -> Window | None:
        """Return the oldest window that lacks activations or weight gradients."""
        return next((window for window in self.windows.values() if window.missing_clients), None)

    def list_unfinished_windows(self) -> list[int]:
        """Return the indices of the windows that lack more than their turn to commit."""
        return [i for i, window in self.windows.items() if window.state is not WindowState.READY_TO_UPDATE]

    def get_window_awaiting_key(self) -> Window | None:
        """Return the oldest window, if it waits only for its key holder."""
        window = next(self.iterate_masked_windows(), None)
        return window if window and self._run.matches_seal(window.seal) else None

    def get_awaited_clients(self, window_indices: Collection[int] = ()) -> set[int]:
        """Consider only `window_indices`, unless it is empty."""
        indices = self.windows.keys() & window_indices if window_indices else self.windows.keys()
        clients = set()
        if (window := self.get_window_awaiting_key()) and (
            self._run.get_seal(window.spec.window) or window.key_holder not in self._sessions
        ):
            clients.add(window.key_holder)
        return clients.union(*(self.windows[index].missing_clients for index in indices))

    def add_rows(self, result: local.ForwardResult) -> Window | None:
        """Return the window, if it was waiting for `result`."""
        window = self.get_window(result.attempt, result.window)
        if window is None or not window.rows.add_rows(result.client, result.revision, result.checksums):
            return None
        if window.rows.revised_clients:
            self.requests.queue_revisions(window)
        return window

    def add_gradient(self, result: local.BackwardResult, gateway: int) -> Window | None:
        window = self.windows.get(result.window) if result.training_pass == self.training_pass else None
        return window if window and window.add_gradient(result.client, gateway) else None

    def suspend_training(self) -> None:
        """Until `resume_training`, no further window trains. The trained ones continue."""
        self._is_training_suspended = True

    def resume_training(self) -> None:
        self._is_training_suspended = False

    def invalidate_cursor(self) -> None:
        """Open no window until `revise_windows`, because a change of rows has committed."""
        self._has_stale_cursor = True

    def suspend_windows(self, first_window: int) -> None:
        """Until `revise_windows`, no window from `first_window` on trains or updates."""
        self._first_suspended_window = min(self._first_suspended_window, first_window)

    def revise_windows(self) -> None:
        """Select the rows again, after the committed state has changed them."""
        selections = self._select_open_windows()
        trained_windows = [
            window for window in self.windows.values() if window.state is not WindowState.COLLECTING_ROWS
        ]
        if any(
            index not in selections or not has_same_rows(window.selection, selections[index][1])
            for index, window in enumerate(trained_windows, self._next_to_open - len(self.windows))
        ):
            self.repeat_training()
        for index, window in list(self.windows.items()):
            if index not in selections:
                self._close_window(window)
            elif (clients := window.revise_rows(*selections[index], self._sampler.is_active)) is not None:
                self.requests.cancel_requests(window, clients)
        self.remaining_samples = int(self._sampler.get_remaining_counts(self.cursor).sum())
        self._first_suspended_window = sys.maxsize
        self._has_stale_cursor = False

    def repeat_training(self) -> None:
        """Train the uncommitted windows again, with new masks. No commit may be pending."""
        if windows := [
            window for window in self.windows.values() if window.state is not WindowState.COLLECTING_ROWS
        ]:
            assert windows[0].spec.window == self._next_to_update == self._run.window_count
            self.requests.begin_training_pass(next(self._ids))
            self._restore_trainer()
            self._next_to_train = self._next_to_update
        for window in windows:
            window.restart_training(self._environment.get_time())
            self.requests.cancel_requests(window, window.rows.revised_clients)

    def get_window(self, attempt: int, index: int) -> Window | None:
        return self.windows.get(index) if attempt == self.attempt else None

    def publish_allocations(self) -> None:
        """Apply the committed input limits to the later requests."""
        run = self._run
        assert run.epoch
        command = local.SetAllocations(
            run.epoch.allocations, run.pending_epoch.allocations if run.pending_epoch else None
        )
        broadcast_command(self._environment, command)

    def handle_window_trained(self, reply: trainer.WindowTrained) -> None:
        window = self.windows[reply.window]
        window.finish_training(
            self._environment.get_time(),
            reply.input_checksum,
            reply.gradient_checksum,
            is_pipelined=len(self._run.planned_windows) > 1,
        )
        if window.spec.trains_client:
            self.requests.request_gradients(window)

    def finish_window(self, reply: trainer.WindowFinished, planned_steps: int) -> CommitWindow:
        """Return the window's commit. Its weights stay here until the committed state names them."""
        window = self.windows.pop(reply.window)
        window.apply_event(WindowEvent.UPDATE_FINISHED)
        self._spans.release_span(self.training_pass, window.span.offset, window.span.gradient_offset)
        self._weights[reply.weights.digest] = memoryview(reply.weights.content)
        return CommitWindow(
            reply.window,
            self.attempt,
            window.step_count,
            digest_samples(window.selection),
            reply.weights.digest,
            reply.state.digest,
            reply.mean_loss,
            window.requested_at,
            reply.schedule,
            planned_steps,
            row_checksum=None if window.spec.trains_client else window.stored_rows.checksum,
            skips_void_slots=not window.spec.trains_client,
            state_parts=tuple(part.digest for part in reply.state_parts),
            first_checksum_offset=0 if window.spec.trains_client else window.first_row,
            logged_values=compute_means([reply.value_sums]),
        )

    def retain_weights(self, digests: Iterable[bytes]) -> None:
        self._weights = {digest: self._weights[digest] for digest in digests}

    def send_ready_requests(self) -> None:
        """Send every request whose inputs are ready."""
        self._request_updates()
        self.requests.send_due_requests()
        while (
            window := self._find_complete_window(self._next_to_train, WindowState.COLLECTING_ROWS)
        ) and self._may_train(window):
            self._request_training(window)
        deadline = self._environment.get_time() + MAX_OPENING_S
        while self._open_window() and self._environment.get_time() < deadline:
            pass

    def _request_updates(self) -> None:
        while window := self._find_complete_window(self._next_to_update, WindowState.READY_TO_UPDATE):
            window.apply_event(WindowEvent.UPDATE_REQUESTED)
            self._environment.send_to_trainer(
                trainer.ApplyGradient(
                    self.training_pass,
                    self._next_to_update,
                    sorted(window.summing_gateways),
                    window.gradient_format,
                    window.sum_key,
                )
            )
            self._next_to_update += 1

    def _request_training(self, window: Window) -> None:
        window.apply_event(WindowEvent.TRAINING_REQUESTED)
        self._allocate_gradient_span(window)
        repeats_weights = window.spec.weights_digest == self._trained_weights_digest
        self._trained_weights_digest = window.spec.weights_digest
        self._environment.send_to_trainer(
            trainer.TrainWindow(
                self.training_pass,
                self._next_to_train,
                window.spec.completed_steps,
                window.span,
                window.spec.weights_version,
                window.spec.trains_client,
                None if repeats_weights else window.weights,
                repeats_weights,
                self._run.has_grouped_commits,
            )
        )
        self._next_to_train += 1
        self._predict_requests(window)

    def _predict_requests(self, window: Window) -> None:
        """At 1 x 1, set `window.upcoming_rows` while the trainer runs the window's step."""
        run, batch_size = self._run, self._run.settings.training.batch_size
        if len(run.planned_windows) > 1 or window.step_count > 1 or not window.spec.trains_client:
            return
        assert run.epoch
        sequence = run.epoch.sampler.sequence
        drawn_count = sequence.consumed_count + len(sequence.drawn) - self.cursor.slot_offset
        step_count = min(
            self._get_max_step_count(self._opened_steps, min(self.remaining_samples, drawn_count)),
            MAX_PREDICTED_STEPS,
            (run.pause_step or sys.maxsize) - self._opened_steps,
        )
        if step_count > 0 and (selection := self._select_samples(step_count, self._run.planned_windows[-1])):
            clients = window.rows.assignments
            window.upcoming_rows = find_upcoming_rows(selection, self._next_to_open, batch_size, clients)

    def _restore_trainer(self) -> None:
        run = self._run
        plan = trainer.RunPlan(
            self._settings,
            run.total_steps,
            self._layout,
            run.learning_rate_factor,
            run.rate_change,
            run.settings.cluster.assigned_rates,
        )
        self._environment.send_to_trainer(trainer.Restore(self.training_pass, plan, run.state_digest))

    def _find_complete_window(self, index: int, state: WindowState) -> Window | None:
        """Return the window if it is in `state` and lacks no reply: partial steps are never applied."""
        window = self.windows.get(index) if index < self._first_suspended_window else None
        return window if window and window.state is state and not window.missing_clients else None

    def _may_train(self, window: Window) -> bool:
        if self.requests.has_pending_barrier or self._is_training_suspended:
            return False
        if self._run.is_evaluation_due(window.spec.completed_steps):
            return False
        return window.spec.trains_client or window.stored_rows.is_filled

    def _get_max_step_count(self, completed_steps: int, remaining_samples: int) -> int:
        """Return the most steps that the window after `completed_steps` can have in this attempt."""
        training = self._run.settings.training
        if self.is_boundary:
            return int(completed_steps == self._first_step)
        step_count = remaining_samples // training.batch_size
        return min(step_count, training.max_steps - completed_steps) if training.max_steps else step_count

    def _get_step_count(self, plan: PlannedWindow, completed_steps: int, remaining_samples: int) -> int:
        max_step_count = self._get_max_step_count(completed_steps, remaining_samples)
        if self._is_frozen:
            interval = self._run.settings.training.checkpoint_interval_steps
            max_step_count = min(max_step_count, interval - completed_steps % interval)
        return min(max_step_count, self._settings.get_window_steps(completed_steps, plan.window_steps))

    def _get_planned_window(self, index: int) -> PlannedWindow | None:
        return self._run.get_planned_window(index)

    def _get_first_uncommitted_window(self) -> int:
        """Call this only while no commit is pending."""
        return self._run.window_count

    def _count_held_states(self) -> int:
        """Return how many states the uncommitted windows hold, with the next one to open."""
        return self._next_to_open + 1 - self._run.window_count

    def _has_next_window(self) -> bool:
        may_open = not self._is_truncated and self._run.may_open_window(self._opened_steps)
        return may_open and self._get_max_step_count(self._opened_steps, self.remaining_samples) > 0

    def _select_open_windows(self) -> dict[int, tuple[Cursor, Selection]]:
        """Return the start and the rows of each window that stays open, and move `cursor` after them."""
        run, selections = self._run, {}
        self.cursor, completed_steps = self._sampler.cursor, run.step_count
        first_window = self._get_first_uncommitted_window()
        if suspended := self.windows.get(self._first_suspended_window):
            self.cursor, completed_steps, first_window = (
                suspended.start,
                suspended.spec.completed_steps,
                suspended.spec.window,
            )
            selections = {i: (w.start, w.selection) for i, w in self.windows.items() if i < first_window}
        deadline = self._environment.get_time() + MAX_REVISION_S
        for index in range(first_window, self._next_to_open):
            plan, window = self._get_planned_window(index), self.windows.get(index)
            assert plan, "an open window is planned"
            if (
                window
                and window.state is WindowState.COLLECTING_ROWS
                and self._environment.get_time() > deadline
            ):
                break
            remaining_samples = int(self._sampler.get_remaining_counts(self.cursor).sum())
            step_count = self._get_step_count(plan, completed_steps, remaining_samples)
            if window and (step_count, plan.trains_client) != (window.step_count, window.spec.trains_client):
                break
            selection = self._select_samples(step_count, plan)
            if selection is None or self._has_withdrawn_client(selection, completed_steps):
                break
            selections[index] = self.cursor, selection
            self.cursor, completed_steps = selection.end, completed_steps + step_count
        return selections

    def _has_withdrawn_client(self, selection: Selection, completed_steps: int) -> bool:
        """The records of such a substitute would not count in this attempt."""
        invalidated_ranges = self._run.invalidated_ranges
        clients = invalidated_ranges.keys() & selection.clients[selection.substituted_row_offsets].tolist()
        return any(
            invalidated_ranges[client][-1].contains_window(self.attempt, completed_steps)
            for client in clients
        )

    def _close_window(self, window: Window) -> None:
        """Remove `window` from the pipeline. Its spans are released with the attempt."""
        del self.windows[window.spec.window]
        window.rows.assignments.clear()
        window.stored_rows.discard_plan()
        self._is_truncated = True
        self._next_to_open = min(self._next_to_open, window.spec.window)

    def _open_window(self) -> bool:
        plan = self._get_planned_window(self._next_to_open)
        if plan is None or self._has_stale_cursor or not self._has_next_window() or self._is_paced(plan):
            return False
        step_count = self._get_step_count(plan, self._opened_steps, self.remaining_samples)
        start, selection = self.cursor, self._select_samples(step_count, plan)
        self.needs_slots = selection is None
        if selection is None:
            return False
        self._is_truncated = self._has_withdrawn_client(selection, self._opened_steps)
        if (
            self._is_truncated
            or (span := self._allocate_span(len(selection.clients), plan.trains_client)) is None
        ):
            return False
        if not self.is_boundary:
            self.cursor = selection.end
            self.remaining_samples -= len(selection.clients)
        digest = self._run.get_weights_digest(plan.weights_version)
        seal = self._run.get_seal(self._next_to_open)
        spec = WindowSpec(
            self.attempt,
            self._next_to_open,
            self._opened_steps,
            plan.weights_version,
            digest,
            plan.trains_client,
            seal.attempt if seal else 0,
            seal is not None and self._run.has_changed_task_since(seal),
        )
        window = Window(
            spec,
            span,
            self._weights[digest],
            start,
            selection,
            step_count,
            self._gradient_format,
            self._environment.get_time(),
        )
        window.has_new_weights, self._last_weights_digest = digest != self._last_weights_digest, digest
        self.windows[spec.window] = window
        self._next_to_open += 1
        self._opened_steps += step_count
        if plan.trains_client:
            self._last_backward_window = spec.window
            self.requests.request_rows(window)
        return True

    def _allocate_gradient_span(self, window: Window) -> None:
        """Keep the window's activations, if that takes no room from the planned windows."""
        if window.spec.trains_client and window.span.gradient_offset is None:
            run, shape = self._run, window.span.shape
            page_count = -(-shape.row_count * self._layout.activation_gradient.row_bytes // mmap.PAGESIZE)
            offset = self._spans.allocate_spare_span(
                self.training_pass,
                page_count * mmap.PAGESIZE,
                len(run.planned_windows) * sum(shape.region_bytes),
                run.settings.training.max_in_flight_bytes - len(run.planned_windows) * self._snapshot_bytes,
            )
            window.span = WindowSpan(window.span.offset, shape, offset)

    def _allocate_span(self, row_count: int, trains_client: bool) -> WindowSpan | None:
        sum_count = self._environment.gateway_count if trains_client else 0
        shape = WindowShape(self._layout, row_count, sum_count, self._gradient_format.encoded_bytes)
        limit_bytes = (
            self._run.settings.training.max_in_flight_bytes
            - self.store_bytes
            - self._count_held_states() * self._snapshot_bytes
        )
        offset = self._spans.allocate_span(self.training_pass, sum(shape.region_bytes), limit_bytes)
        return None if offset is None else WindowSpan(offset, shape)

    def _is_paced(self, plan: PlannedWindow) -> bool:
        if has_final_weights(self._run):  # The row store, and not the depth, absorbs the stalls.
            has_earlier_weights = plan.weights_version <= self._last_backward_window  # Never uploaded ahead.
            return len(self.windows) >= MAX_OPEN_WINDOWS and not has_earlier_weights
        windows = [window for window in self.windows.values() if window.state is WindowState.COLLECTING_ROWS]
        unanswered_bytes = sum(
            len(window.missing_clients) * max(MIN_REQUEST_BYTES, len(window.weights) * window.has_new_weights)
            for window in windows
        )
        return (
            unanswered_bytes > MAX_UNANSWERED_WEIGHTS_BYTES
            and self._environment.get_time() < windows[-1].requested_at + MAX_PACING_DELAY_S
        )

    def _select_samples(self, step_count: int, plan: PlannedWindow) -> Selection | None:
        if self.is_boundary:
            return self._run.select_boundary_samples()
        row_count = step_count * self._run.settings.training.batch_size
        return self._sampler.select_samples(row_count, self.cursor, skips_void_slots=not plan.trains_client)
