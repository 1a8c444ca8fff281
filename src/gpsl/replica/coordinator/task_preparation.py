"""Has the trainer load the run's Task, and decides whether this replica's build may train that run."""

import logging
from collections.abc import Callable

import msgspec

from gpsl.consensus.interface import VerifyBlob
from gpsl.errors import GpslError
from gpsl.ledger import commands
from gpsl.ledger.run_state import RunState
from gpsl.ledger.state import ClusterState
from gpsl.replica.coordinator.environment import Environment
from gpsl.replica.coordinator.evaluation import find_unevaluated_checkpoint
from gpsl.replica.coordinator.leadership import Leadership
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.replica.messages import trainer_messages as trainer
from gpsl.settings import RunSettings
from gpsl.training_hours import find_time_zone

logger = logging.getLogger(__name__)

PACKAGE_RETRY_INTERVAL_S = 2.0
PRELOAD_INTERVAL_S = 2.0
HANDOVER_TIMEOUT_S = 10.0
"""For this long, a leader that cannot load a Task which has trained waits for a ready follower.

So does one whose Task has other code than a finished run that lacks its final evaluation.
"""


class TaskPreparation:
    def __init__(
        self,
        replica_id: int,
        state: ClusterState,
        environment: Environment,
        leadership: Leadership,
        count_voters: Callable[[], int],
    ) -> None:
        self.run_id: bytes | None = None
        """The run of the last `Prepare` request. None if the trainer needs a new request."""
        self.prepared: trainer.Prepared | None = None
        self.prepare_error = ""
        self._replica_id = replica_id
        self._state = state
        self._environment = environment
        self._leadership = leadership
        self._count_voters = count_voters
        self._settings = RunSettings()
        """Those of the last `Prepare` request."""
        self._extraction_problem = ""
        """Why this replica's disk does not take the package's files. It lasts through the retries."""
        self._trainer_build: commands.Build | None = None
        self._handover_deadline: float | None = None
        self._ends_trainer = False
        """Whether `prepare_error` is the exit of the trainer, whose successor must not load the Task."""
        self._retry_time: float | None = None
        """When to repeat a `Prepare` request whose Task package was unreadable."""
        self._preload_time = 0.0

    def begin_preparation(self, run: RunState) -> trainer.Prepare:
        """Discard the loaded Task, and return the request that the caller must send to the trainer."""
        self.run_id, self.prepared, self.prepare_error = run.run_id, None, ""
        self._settings, self._retry_time = run.settings, None
        self._ends_trainer = False
        return trainer.Prepare(run.run_id, run.settings)

    def invalidate_preparation(self) -> None:
        """Make the coordinator call `begin_preparation` again."""
        self.run_id = None

    def has_training_settings(self, run: RunState) -> bool:
        return run.settings.training == self._settings.training

    def handle_trainer_started(self, reply: trainer.TrainerStarted) -> None:
        self._trainer_build = reply.build

    def handle_prepared(self, reply: trainer.Prepared) -> None:
        self.prepared = reply if reply.run_id == self.run_id else None
        self.prepare_error = self._extraction_problem = ""

    def handle_prepare_error(self, detail: str) -> None:
        logger.error("the trainer cannot load the Task: %s", detail)
        self.prepare_error, self._extraction_problem = detail, ""
        if self._state.run and self._state.run.settings.package != self._settings.package:
            self.handle_new_signature()

    def handle_new_signature(self) -> None:
        """An error may be due to the former signature, so it must not pause the run."""
        if self.prepare_error:
            self.invalidate_preparation()

    def handle_unreadable_package(self, reply: trainer.PackageUnreadable) -> None:
        """A follower may apply an entry before its blobs have arrived. Any other failure needs a repair."""
        if reply.extraction_problem and reply.extraction_problem != self._extraction_problem:
            logger.error("%s; retrying", reply.extraction_problem)
        self._extraction_problem = reply.extraction_problem
        if not reply.extraction_problem and (self._leadership.proposer or not reply.is_missing):
            self._environment.send_to_consensus(VerifyBlob(reply.digest))
        if reply.run_id == self.run_id:
            self._retry_time = self._environment.get_time() + PACKAGE_RETRY_INTERVAL_S

    def handle_fatal_load(self, detail: str) -> None:
        self.handle_prepare_error(detail)
        self._ends_trainer = True

    def handle_trainer_restart(self) -> None:
        self.prepared = None
        if not self._ends_trainer:
            self.run_id = None

    def handle_tick(self) -> None:
        if self._retry_time is not None and self._environment.get_time() >= self._retry_time:
            self.invalidate_preparation()
        if not (self._leadership.proposer and (self.prepare_error or self.has_other_evaluation_code())):
            self._handover_deadline = None
        self._preload_state()

    def _preload_state(self) -> None:
        run, now = self._state.run, self._environment.get_time()
        is_standby = self.prepared is not None and self._leadership.proposer is None
        if is_standby and run and run.state_parts and not run.is_finished and now >= self._preload_time:
            self._preload_time = now + PRELOAD_INTERVAL_S
            self._environment.send_to_trainer(trainer.PreloadState(run.state_digest))

    def describe_problem(self) -> str:
        prepare_error = "" if self._is_prepare_error_obsolete else self.prepare_error
        return prepare_error or self._extraction_problem or self.describe_build_problem()

    @property
    def build(self) -> commands.Build | None:
        build, prepared = self._trainer_build, self.prepared
        if not (build and prepared):
            return build
        return msgspec.structs.replace(
            build,
            task_digest=prepared.task_digest,
            former_task_digest=prepared.former_task_digest,
            data_digests=prepared.data_digests,
        )

    @property
    def is_ready(self) -> bool:
        run, prepared = self._state.run, self.prepared
        if run is None or self._is_prepare_error_obsolete:
            return True
        return prepared is not None and prepared.run_id == run.run_id

    def awaits_final_evaluation(self, run: RunState | None) -> bool:
        may_validate = self.prepared.has_validation if self.prepared else not self.prepare_error
        may_validate = may_validate or self.has_other_evaluation_code()
        return bool(may_validate and run and run.is_finished and find_unevaluated_checkpoint(run))

    def may_owe_evaluation(self, run: RunState) -> bool:
        """Unlike `awaits_final_evaluation`, this includes a finished run whose Task needs a repair."""
        needs_repair = self.prepare_error and run.is_finished and not run.is_stopped
        return self.awaits_final_evaluation(run) or bool(needs_repair and find_unevaluated_checkpoint(run))

    def check_final_evaluation(self, run: RunState) -> None:
        problem = f"a new run would cancel the final evaluation of run {run.run_id.hex()}"
        if self.awaits_final_evaluation(run):
            raise GpslError(f"{problem}; `gpsl run wait` awaits it, and so does --queue")
        if self.may_owe_evaluation(run):
            raise GpslError(
                f"{problem}, whose Task the leader cannot load; repair it and restart the replica, or run "
                "`gpsl run stop`"
            )

    def record_build(self, proposer: Proposer) -> None:
        run = proposer.proposed.run
        if run and self.build and self.build != run.build and not run.is_finished:
            proposer.propose(commands.RecordBuild(run.step_count, self._replica_id, self.build, True))

    def describe_build_problem(self) -> str:
        """Return why this build must not train the run, or "". Another build could round differently (P6)."""
        if self.has_other_evaluation_code():
            return "it cannot compute the final evaluation, because its Task has other code than the run"
        run, build = self._leadership.latest_state.run, self.build
        cluster = run.settings.cluster if run else None
        if cluster and cluster.training_hours and find_time_zone(cluster.time_zone) is None:
            return (
                f"it does not train, because its time zone database lacks {cluster.time_zone!r}; upgrade "
                "tzdata here, or choose another zone with `gpsl run set cluster.time_zone=ZONE`"
            )
        recorded = run and (run.build or run.predecessor_build)
        if not (run and recorded and build) or run.is_finished or run.is_obsolete:
            return ""
        if build.has_same_arithmetic(recorded):
            return ""
        without_task = msgspec.structs.replace(build, task_digest="", data_digests={})
        if not (run.initialization or run.predecessor_build) and without_task.has_same_arithmetic(recorded):
            return ""  # No state comes from the recorded code yet.
        return (
            f"it does not train, because the run's build is {recorded}; install that build here, or run "
            f"`gpsl replicas accept-build --replica {self._replica_id}`"
        )

    def has_other_evaluation_code(self) -> bool:
        """Return whether a final evaluation is due, and needs other code."""
        run, prepared = self._leadership.latest_state.run, self.prepared
        if not (run and run.is_finished and run.build and prepared and self.build):
            return False
        return (
            not self.build.has_same_code(run.build)
            and bool(prepared.has_validation or run.evaluation or run.early_stopping)
            and find_unevaluated_checkpoint(run) is not None
        )

    def fail_final_evaluation(self, proposer: Proposer) -> None:
        assert proposer.proposed.run
        if not self._wait_for_handover():
            step = proposer.proposed.run.latest_checkpoint.step
            error = "the leader's Task has other code than the run; validate the export instead"
            proposer.propose(commands.RecordEvaluation(step, 0, {}, [], [], error))

    def pause_for_prepare_error(self, proposer: Proposer, run: RunState) -> None:
        if run.initialization and self._wait_for_handover():
            return
        proposer.propose(
            commands.PauseRun(run.step_count, f"replica {self._replica_id}: {self.prepare_error}")
        )

    @property
    def _is_prepare_error_obsolete(self) -> bool:
        """Whether the error is that of a stopped run, which never needs its Task again."""
        run = self._state.run
        return bool(self.prepare_error and run and run.is_stopped and run.run_id == self.run_id)

    def _wait_for_handover(self) -> bool:
        """Start the timeout unless it runs. Return whether a ready follower may still take over."""
        if self._count_voters() < 2:
            return False
        now = self._environment.get_time()
        self._handover_deadline = self._handover_deadline or now + HANDOVER_TIMEOUT_S
        return now < self._handover_deadline
