"""Decides when the exits of this replica's trainers are the Task's fault, and then ends the attempts."""

from gpsl.ledger import commands
from gpsl.ledger.run_state import RunState
from gpsl.replica.coordinator.run_leader import RunLeader

MAX_EXIT_COUNT = 3
"""In the loading of one Task, or at one step. Fewer may be due to the host, such as its OOM killer."""


class TrainerExits:
    def __init__(self) -> None:
        self._operation: tuple[bytes, int | None] | None = None
        """The run id and the step of the last exit. The step is None while a training run's Task loads."""
        self._exit_count = 0

    def record_exit(self, run: RunState, is_loading: bool) -> bool:
        """Return whether the Task is at fault."""
        operation = (
            run.run_id,
            None if is_loading and not (run.is_finished or run.is_paused) else run.step_count,
        )
        self._exit_count = self._exit_count + 1 if operation == self._operation else 1
        self._operation = operation
        return self._exit_count >= MAX_EXIT_COUNT

    def handle_prepared(self) -> None:
        if self._operation and self._operation[1] is None:
            self._operation = None


def fail_current_work(leader: RunLeader, error: str) -> None:
    """Pause a run that trains. Of any other run, only an evaluation uses the trainer."""
    if not (leader.run.is_paused or leader.run.is_finished):
        leader.fail_run(error)
    elif evaluation := leader.evaluation:
        result = commands.RecordEvaluation(evaluation.checkpoint.step, 0, {}, [], [], error)
        if not evaluation.is_outdated(result):
            leader.proposer.propose(result)
        leader.evaluation = None
        leader.discard_speculation()
