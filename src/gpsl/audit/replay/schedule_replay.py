"""Replays the window schedule of a run: the weights version and the kind of every planned window."""

from array import array
from typing import NamedTuple

from gpsl.ledger import commands
from gpsl.settings import WindowSchedule


class ScheduleChange(NamedTuple):
    step: int
    """The committed steps at the change. The windows that were already planned keep their schedule."""
    schedule: WindowSchedule


class ScheduleReplay:
    def __init__(self, initialization: commands.InitializeRun) -> None:
        self.changes = [ScheduleChange(0, initialization.get_schedule())]
        self.weights_versions = array("q")
        """Indexed by window, for the committed and the planned ones."""
        self.trains_client = bytearray()
        """Whether each of those windows has a backward phase."""
        self.discarded_versions: set[tuple[int, int]] = set()
        """Pairs of window and version that were planned before a continuation."""
        self.skipped_backward_windows: set[int] = set()
        self.max_staleness_steps = 0
        """The most steps of client-side training from a window's weights version to that window's end."""
        self.pipeline = initialization.pipeline
        self.trained_steps = array("q", [0])
        """The steps in which the client layers trained, indexed by weights version."""
        self._step_count = 0
        self._is_replanned = False
        """Whether a continuation since the last commit has discarded the planned windows."""
        self._is_extended = self._is_extended_after_commit = False
        """Whether an entering client has lengthened the run since the last commit, or will with the next."""
        self._plan_windows()

    @property
    def client_training_fraction(self) -> float:
        """The share of the committed steps in which the client layers trained."""
        return self.trained_steps[-1] / max(1, self._step_count)

    def apply_command(self, command: commands.Command) -> None:
        """Call it for each command of the run after its initialization."""
        match command:
            case commands.CommitWindow():
                self._commit_window(command)
            case commands.AdmitClient() | commands.ReadmitClient():
                self._is_extended_after_commit = (
                    False  # A return voids the opening, and a full step may follow.
                )
                self._is_extended |= bool(command.total_steps)
            case commands.OpenEpoch():
                self._is_extended_after_commit = bool(command.extended_total_steps and command.head_slots)
                self._is_extended |= bool(command.extended_total_steps and not command.head_slots)
            case commands.ContinueRun():
                self._is_replanned |= command.replans_windows
            case commands.SkipBackward():
                self.skipped_backward_windows.update(command.windows)
            case commands.RestoreBackward():
                commit_count = len(self.trained_steps) - 1
                self.skipped_backward_windows -= {w for w in command.windows if w >= commit_count}

    def _commit_window(self, window: commands.CommitWindow) -> None:
        has_verdict = self.pipeline.may_abandon_run and not self.changes[-1].schedule.awaits_verdict
        has_last_step = has_verdict or self.pipeline.client_training_steps is not None
        if self._is_replanned or (has_last_step and self._is_extended and not self.trains_client[-1]):
            self._discard_windows(window.window + 1)
        self._is_extended = self._is_extended_after_commit
        self._is_replanned = self._is_extended_after_commit = False
        self.trains_client[window.window] &= window.window not in self.skipped_backward_windows
        trained_steps = self.trained_steps[-1] + window.step_count * self.trains_client[window.window]
        staleness = trained_steps - self.trained_steps[self.weights_versions[window.window]]
        self.max_staleness_steps = max(self.max_staleness_steps, staleness)
        self.trained_steps.append(trained_steps)
        self._step_count += window.step_count
        if window.schedule and window.schedule != self.changes[-1].schedule:
            self.changes.append(ScheduleChange(self._step_count, window.schedule))
        self._plan_windows()

    def _discard_windows(self, first_window: int) -> None:
        self.discarded_versions.update(enumerate(self.weights_versions[first_window:], first_window))
        del self.weights_versions[first_window:], self.trains_client[first_window:]

    def _plan_windows(self) -> None:
        version, schedule = len(self.trained_steps) - 1, self.changes[-1].schedule
        new_count = version + schedule.pipeline_depth - len(self.weights_versions)
        self.weights_versions.extend([version] * new_count)
        self.trains_client.extend([schedule.trains_client] * new_count)
