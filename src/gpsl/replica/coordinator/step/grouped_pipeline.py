"""An attempt of a run with a frozen client half, in which one commit covers a group of short windows.

No result of such a run depends on the lengths of its windows or groups, so both follow measured costs.

Rules:
- A window only carries rows to the trainer. Its span is released when it has trained, and it stays open until
  its group is proposed. The ledger records the group as one window, so the indices here run ahead of it.
- One state is being saved or replicated at a time, while the next windows train. States never queue.
- A group ends at each checkpoint, and no window trains past a checkpoint before its state is requested.
- Uncommitted rows stay in the row store, so its capacity bounds the steps that train ahead of the commits.
- The attempt ends if the rows of a trained window change, because the arena no longer has the others.
"""

import dataclasses
import itertools
from collections.abc import Iterator

import numpy as np

from gpsl.ledger.commands import CommitWindow
from gpsl.ledger.logged_values import ValueSums, compute_means
from gpsl.ledger.run_state import RunState, digest_samples
from gpsl.replica.coordinator.environment import Environment
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.coordinator.step.pipeline import Pipeline
from gpsl.replica.coordinator.step.spans import Spans
from gpsl.replica.coordinator.step.window import Window
from gpsl.replica.coordinator.step.window_state import WindowState
from gpsl.replica.messages import trainer_messages as trainer
from gpsl.sampling.ranks import CHECKSUM_MODULUS
from gpsl.sampling.sampler import Selection
from gpsl.schedule.commit_timing import GROUPS_PER_STORE, CommitTimer
from gpsl.schedule.memory import MAX_OPEN_WINDOWS, count_held_states
from gpsl.schedule.windows import PlannedWindow


@dataclasses.dataclass
class _Group:
    """The windows whose state has been requested, until that state commits."""

    windows: list[Window]
    trained_at: float
    """When the trainer could begin to save the state."""
    state: trainer.StateSaved | None = None
    is_proposed: bool = False


class GroupedPipeline(Pipeline):
    def __init__(
        self,
        ids: Iterator[int],
        run: RunState,
        environment: Environment,
        sessions: Sessions,
        spans: Spans,
        prepared: trainer.Prepared,
        timer: CommitTimer,
    ) -> None:
        """`timer` keeps its measurements from one attempt to the next."""
        super().__init__(ids, run, environment, sessions, spans, prepared)
        self._timer = timer
        self._group: _Group | None = None
        self._saved_steps = self._trained_steps = run.step_count
        """The last step of the latest `SaveState`, and of the latest `TrainWindow`."""
        self._loss_sums: dict[int, float] = {}
        self._value_sums: dict[int, ValueSums] = {}
        """Both are by index, of each trained window."""

    @property
    def is_updating(self) -> bool:
        return False

    def suspend_windows(self, first_window: int) -> None:
        """A revision that does not start at an open window starts at the last commit, so none may follow."""
        super().suspend_windows(first_window if first_window in self.windows else -1)

    def repeat_training(self) -> None:
        for window in list(self.windows.values()):
            self._close_window(window)
        self._group = None

    def handle_window_trained(self, reply: trainer.WindowTrained) -> None:
        if (window := self.windows.get(reply.window)) is None:
            return
        super().handle_window_trained(reply)
        self._spans.release_span(self.training_pass, window.span.offset)
        self._loss_sums[reply.window] = reply.mean_loss * window.step_count
        self._value_sums[reply.window] = reply.value_sums
        self._timer.step_s = reply.step_s
        if self._group and window is self._group.windows[-1]:
            self._group.trained_at = self._environment.get_time()

    def handle_state_saved(self, reply: trainer.StateSaved) -> None:
        if self._group:
            self._group.state = reply

    def finish_group(self, proposed: RunState) -> tuple[CommitWindow, trainer.StateSaved] | None:
        """Return the next commit and its state, if they are ready. Call `handle_group_commit` after it."""
        group = self._group
        if not (group and group.state) or group.is_proposed:
            return None
        first, last = group.windows[0], group.windows[-1]
        if last.spec.window >= self._first_suspended_window:
            return None
        if not proposed.may_open_window(last.spec.completed_steps):  # The operator has just set `pause_step`.
            self.repeat_training()
            return None
        group.is_proposed, self._next_to_update = True, last.spec.window + 1
        windows = [self.windows.pop(window.spec.window) for window in group.windows]
        step_count = sum(window.step_count for window in windows)
        selection = Selection(
            np.concatenate([window.selection.clients for window in windows]),
            np.concatenate([window.selection.positions for window in windows]),
            last.selection.end,
        )
        commit = CommitWindow(
            proposed.window_count,
            self.attempt,
            step_count,
            digest_samples(selection),
            group.state.weights.digest,
            group.state.state.digest,
            sum(self._loss_sums.pop(window.spec.window) for window in windows) / step_count,
            first.requested_at,
            row_checksum=sum(window.stored_rows.checksum for window in windows) % CHECKSUM_MODULUS,
            first_checksum_offset=first.first_row,
            skips_void_slots=True,
            state_parts=tuple(part.digest for part in group.state.state_parts),
            logged_values=compute_means(self._value_sums.pop(window.spec.window) for window in windows),
        )
        self._weights[commit.weights_digest] = memoryview(group.state.weights.content)
        self.retain_weights([self._run.weights_digests[-1], commit.weights_digest])
        return commit, group.state

    def handle_group_commit(self) -> None:
        if group := self._group:
            self._timer.record_commit(group.trained_at, self._environment.get_time())
        self._group = None

    def _request_updates(self) -> None:
        """Request the state after the last window that was sent to the trainer, if one is due."""
        windows = self._list_unsaved_windows() if not self._group and self._is_state_due() else []
        if windows and windows[-1].spec.window < self._first_suspended_window:
            self._group, self._saved_steps = (
                _Group(windows, self._environment.get_time()),
                self._trained_steps,
            )
            self._environment.send_to_trainer(trainer.SaveState(self.training_pass))

    def _request_training(self, window: Window) -> None:
        super()._request_training(window)
        self._trained_steps += window.step_count
        self._request_updates()

    def _list_unsaved_windows(self) -> list[Window]:
        windows = self.windows.values()
        return list(itertools.takewhile(lambda window: window.spec.window < self._next_to_train, windows))

    def _is_state_due(self) -> bool:
        is_last = self._next_to_train == self._next_to_open and not self._has_next_window()
        return self._trained_steps > self._saved_steps and (
            is_last
            or self._ends_group(self._trained_steps)
            or self._timer.is_state_due(self._environment.get_time())
            or (self._trained_steps - self._saved_steps) * GROUPS_PER_STORE >= self._count_max_ahead_steps()
        )

    def _ends_group(self, completed_steps: int) -> bool:
        is_checkpoint = completed_steps % self._run.settings.training.checkpoint_interval_steps == 0
        return is_checkpoint or not self._run.may_open_window(completed_steps)

    def _count_max_ahead_steps(self) -> int:
        """Return how many steps may be open beyond the last commit."""
        store_steps = self.store_row_count // self._run.settings.training.batch_size
        window_steps = self._settings.window_steps
        return max(MAX_OPEN_WINDOWS * window_steps, min(store_steps, self._settings.max_staleness_steps))

    def _may_train(self, window: Window) -> bool:
        steps = window.spec.completed_steps
        awaits_state = steps > self._saved_steps and self._ends_group(steps)
        return not awaits_state and self._run.may_open_window(steps) and super()._may_train(window)

    def _get_planned_window(self, index: int) -> PlannedWindow | None:
        if window := self.windows.get(index):
            return PlannedWindow(window.step_count, window.spec.weights_version, trains_client=False)
        run = self._run
        stop_step = self._opened_steps + self._timer.choose_window_steps(self._settings.window_steps)
        if stop_step > run.step_count + self._count_max_ahead_steps():
            return None
        step_count = min(stop_step, run.pause_step or stop_step) - self._opened_steps
        return PlannedWindow(step_count, run.window_count, trains_client=False)

    def _get_first_uncommitted_window(self) -> int:
        return self._next_to_update

    def _count_held_states(self) -> int:
        return count_held_states(has_grouped_commits=True)

    def _is_paced(self, plan: PlannedWindow) -> bool:
        windows = itertools.islice(reversed(self.windows.values()), MAX_OPEN_WINDOWS)
        return sum(window.state is not WindowState.READY_TO_UPDATE for window in windows) == MAX_OPEN_WINDOWS
