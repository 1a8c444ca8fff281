"""Starts the first queued run once the current run and its final evaluation have ended.

The queue is replicated state, and the `StartRun` entry removes its run from it. So any leader starts each run
exactly once. After a restore of all replicas, a queued run that a client has already trained in is deleted,
because that client would refuse it, and any other would repeat its batches.
"""

import logging
from collections.abc import Callable

from msgspec.structs import replace

from gpsl.ledger.commands import DeleteRun, RecordEvaluation
from gpsl.ledger.state import ClusterState
from gpsl.replica.coordinator.evaluation import find_unevaluated_checkpoint
from gpsl.replica.coordinator.leadership import Leadership
from gpsl.replica.coordinator.task_preparation import TaskPreparation
from gpsl.replica.messages import trainer_messages as trainer
from gpsl.replica.messages.gateway_messages import ChainHeadReported

logger = logging.getLogger(__name__)

START_DELAY_S = 3.0
"""For this long one leader serves the ended run, so that the clients get its last links for their records."""
_EVALUATION_OPERATIONS = {
    request.__name__
    for request in (trainer.Prepare, trainer.BeginEvaluation, trainer.EvaluateRows, trainer.FinishEvaluation)
}


class RunQueue:
    def __init__(self, leadership: Leadership, task: TaskPreparation, get_time: Callable[[], float]) -> None:
        self._reported_run_ids: dict[tuple[str, int], set[bytes]] = {}
        """By client name and certificate serial number, the runs of which that client has commits."""
        self._leadership = leadership
        self._task = task
        self._get_time = get_time
        self._start_time: float | None = None

    def add_chain_heads(self, event: ChainHeadReported) -> None:
        self._reported_run_ids[event.client_name, event.serial] = {head.run_id for head in event.heads}

    def handle_tick(self, hung_operation: str = "") -> None:
        if hung_operation in _EVALUATION_OPERATIONS:
            self._fail_stopped_evaluation(hung_operation)
        proposer = self._leadership.proposer
        if not (proposer and self._has_run_ended()):
            self._start_time = None
            return
        if self._start_time is None:
            self._start_time = self._get_time() + START_DELAY_S
        if proposer.proposed.queued_runs and self._get_time() >= self._start_time:
            start = proposer.proposed.queued_runs[0]  # An entry of format 6 lacks the field.
            if self._has_client_commits(proposer.proposed, start.run_id):
                logger.warning(
                    "queued run %s is deleted: a client has commits of it that the ledger has lost, as after "
                    "a restore from a backup; `gpsl run start --queue` repeats it under a new id",
                    start.settings.name or start.run_id.hex(),
                )
                proposer.propose(DeleteRun(start.run_id))
                return
            proposer.propose(replace(start, suspends_training_run=start.settings.is_evaluation))
            self._leadership.end_run_leadership()
            self._start_time = None

    def _has_client_commits(self, state: ClusterState, run_id: bytes) -> bool:
        """The gateways report chain heads before the admission, so only valid certificates count."""
        return any(
            run_id in self._reported_run_ids.get((client.name, serial), ())
            for client in state.clients
            for serial in client.serials
        )

    def _fail_stopped_evaluation(self, hung_operation: str) -> None:
        """Each new trainer would repeat the operation, and `gpsl run stop` must release the queue."""
        proposer = self._leadership.proposer
        if not (proposer and proposer.is_idle and (run := proposer.proposed.run) and run.is_stopped):
            return
        if proposer.proposed.queued_runs and (checkpoint := find_unevaluated_checkpoint(run)):
            if self._leadership.run_leader:
                self._leadership.run_leader.evaluation = None
            error = f"the run was stopped, and the trainer's operation {hung_operation} missed its deadline"
            proposer.propose(RecordEvaluation(checkpoint.step, 0, {}, [], [], error))

    def _has_run_ended(self) -> bool:
        """The end must have committed, and the Task must be loaded, which tells whether it validates."""
        proposer, task = self._leadership.proposer, self._task
        assert proposer
        committed, proposed = proposer.committed.run, proposer.proposed.run
        if not (committed and proposed and committed.run_id == proposed.run_id == task.run_id):
            return False
        return all(run.is_finished and not task.may_owe_evaluation(run) for run in (committed, proposed))
