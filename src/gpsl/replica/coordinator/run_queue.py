"""Starts the first queued run once the current run and its final evaluation have ended.

The queue is replicated state, and the `StartRun` entry removes its run from it. So any leader starts each run
exactly once.
"""

from collections.abc import Callable

from msgspec.structs import replace

from gpsl.replica.coordinator.leadership import Leadership
from gpsl.replica.coordinator.task_preparation import TaskPreparation

START_DELAY_S = 3.0
"""For this long one leader serves the ended run, so that the clients get its last links for their records."""


class RunQueue:
    def __init__(self, leadership: Leadership, task: TaskPreparation, get_time: Callable[[], float]) -> None:
        self._leadership = leadership
        self._task = task
        self._get_time = get_time
        self._start_time: float | None = None

    def handle_tick(self) -> None:
        proposer = self._leadership.proposer
        if not (proposer and self._has_run_ended()):
            self._start_time = None
            return
        if self._start_time is None:
            self._start_time = self._get_time() + START_DELAY_S
        if proposer.proposed.queued_runs and self._get_time() >= self._start_time:
            start = proposer.proposed.queued_runs[0]  # An entry of format 6 lacks the field.
            proposer.propose(replace(start, suspends_training_run=start.settings.is_evaluation))
            self._leadership.end_run_leadership()
            self._start_time = None

    def _has_run_ended(self) -> bool:
        """The end must have committed, and the Task must be loaded, which tells whether it validates."""
        proposer, task = self._leadership.proposer, self._task
        assert proposer
        committed, proposed = proposer.committed.run, proposer.proposed.run
        if not (committed and proposed and committed.run_id == proposed.run_id == task.run_id):
            return False
        return all(run.is_finished and not task.may_owe_evaluation(run) for run in (committed, proposed))
