"""Replays the window schedule of a run: the weights version and the kind of every planned window."""

from collections.abc import Collection, Iterable
from typing import NamedTuple

from gpsl.ledger.commands import AdmitClient, Command, CommitWindow, InitializeRun, OpenEpoch, ReadmitClient
from gpsl.settings import WindowSchedule


class ScheduleChange(NamedTuple):
    step: int
    """The committed steps at the change. The windows that were already planned keep their schedule."""
    schedule: WindowSchedule


def list_extension_steps(commands: Iterable[Command]) -> set[int]:
    """Return the step counts at which an entering client lengthened the horizon of the last run."""
    steps, step_count, is_pending = set[int](), 0, False
    for command in commands:
        match command:
            case InitializeRun():
                steps, step_count, is_pending = set(), 0, False
            case AdmitClient() | ReadmitClient():
                is_pending = False  # A return voids the opening, and a full step may follow.
                if command.total_steps:
                    steps.add(step_count)
            case OpenEpoch():
                is_pending = bool(command.extended_total_steps and command.head_slots)
                if command.extended_total_steps and not is_pending:
                    steps.add(step_count)
            case CommitWindow():
                step_count += command.step_count
                if is_pending:
                    steps.add(step_count)
                is_pending = False
    return steps


class ScheduleReplay:
    def __init__(
        self,
        initialization: InitializeRun,
        windows: Iterable[CommitWindow],
        replanned_steps: Collection[int] = (),
        skipped_backward_windows: Collection[int] = (),
        extension_steps: Collection[int] = (),
    ) -> None:
        """`replanned_steps` has the step counts at which a continuation discarded planned windows."""
        self.changes = [ScheduleChange(0, initialization.get_schedule())]
        self.weights_versions: list[int] = []
        """Indexed by window, for the committed and the planned ones."""
        self.discarded_versions: set[tuple[int, int]] = set()
        """Pairs of window and version that were planned before a continuation."""
        self.max_staleness_steps = 0
        """The most steps of client-side training from a window's weights version to that window's end."""
        self._trains_client: list[bool] = []
        self._trained_steps = [0]
        """The steps in which the client layers trained, indexed by weights version."""
        self._step_count = 0
        self._plan_windows()
        pipeline = initialization.pipeline
        for window in windows:
            has_passed_trial = pipeline.trial and not self.changes[-1].schedule.awaits_verdict
            has_last_step = has_passed_trial or pipeline.client_training_steps is not None
            is_extended = has_last_step and self._step_count in extension_steps
            if self._step_count in replanned_steps or (is_extended and not self._trains_client[-1]):
                self._discard_windows(window.window + 1)
            self._trains_client[window.window] &= window.window not in skipped_backward_windows
            self._commit_window(window)

    @property
    def client_training_fraction(self) -> float:
        """The share of the committed steps in which the client layers trained."""
        return self._trained_steps[-1] / max(1, self._step_count)

    def _commit_window(self, window: CommitWindow) -> None:
        trained_steps = self._trained_steps[-1] + window.step_count * self._trains_client[window.window]
        staleness = trained_steps - self._trained_steps[self.weights_versions[window.window]]
        self.max_staleness_steps = max(self.max_staleness_steps, staleness)
        self._trained_steps.append(trained_steps)
        self._step_count += window.step_count
        if window.schedule and window.schedule != self.changes[-1].schedule:
            self.changes.append(ScheduleChange(self._step_count, window.schedule))
        self._plan_windows()

    def _discard_windows(self, first_window: int) -> None:
        self.discarded_versions.update(enumerate(self.weights_versions[first_window:], first_window))
        del self.weights_versions[first_window:], self._trains_client[first_window:]

    def _plan_windows(self) -> None:
        version, schedule = len(self._trained_steps) - 1, self.changes[-1].schedule
        new_count = version + schedule.pipeline_depth - len(self.weights_versions)
        self.weights_versions += [version] * new_count
        self._trains_client += [schedule.trains_client] * new_count
