"""The coordinator's logic in every role, without I/O.

Every replica applies the committed entries, extends the chain, and keeps its gateways' roster and its trainer
current. The leader also proposes. The caller passes in events, and calls `process_changes` after
each batch of them.
"""

import functools
import logging
from collections.abc import Callable
from operator import methodcaller

import msgspec

from gpsl.consensus import interface as consensus
from gpsl.consensus.log_segments import CorruptLogError
from gpsl.consensus.replica_set import ReplicaSet
from gpsl.errors import GpslError
from gpsl.ledger import commands
from gpsl.ledger.run_state import RunState
from gpsl.ledger.state import ClusterState
from gpsl.protocol import operator_messages as api
from gpsl.protocol.signed_revocations import MAX_SIGNED_REVOCATIONS
from gpsl.replica.coordinator.environment import Environment, broadcast_command
from gpsl.replica.coordinator.evaluation import find_unevaluated_checkpoint
from gpsl.replica.coordinator.health.processes import HealthMonitor
from gpsl.replica.coordinator.health.reachability import ReachabilityMonitor
from gpsl.replica.coordinator.membership.certificates import CertificateTracker
from gpsl.replica.coordinator.operator import status
from gpsl.replica.coordinator.operator.operations import (
    depart_leaving_clients,
    exclude_revoked_clients,
    propose_change,
)
from gpsl.replica.coordinator.operator.read_barrier import ReadBarrier
from gpsl.replica.coordinator.operator.task_changes import check_task_files
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.replica.coordinator.run_leader import RunLeader
from gpsl.replica.coordinator.step.inherited_seals import seal_inherited_windows
from gpsl.replica.coordinator.step.spans import Spans
from gpsl.replica.messages import gateway_messages as local
from gpsl.replica.messages import trainer_messages as trainer
from gpsl.settings import RunSettings
from gpsl.storage.blobs import BlobError

logger = logging.getLogger(__name__)
event_logger = logging.getLogger("gpsl.events")

TICK_INTERVAL_S = 0.2
LEDGER_PAGE_BYTES = 2**20
MAX_STEP_REQUESTS = 64
READ_RETRY_INTERVAL_S = 2.0
HANDOVER_TIMEOUT_S = 10.0
"""For this long, a leader that cannot load a Task which has trained waits for a ready follower.

So does one whose Task has other code than a finished run that lacks its final evaluation.
"""

_Requester = tuple[int, int]
"""Gateway and connection id."""


class Coordinator:
    def __init__(
        self,
        replica_id: int,
        state: ClusterState,
        initial_roster: list[tuple[str, int]],
        environment: Environment,
        certificates: CertificateTracker | None = None,
    ) -> None:
        """Continue from `state`, a committed state whose links are all in the environment's chain."""
        self.state = state
        self.consensus_status = consensus.ConsensusStatus("recovering", 0, None)
        self.health = HealthMonitor(environment)
        self._reachability = ReachabilityMonitor(replica_id, state, environment)
        self.spans = Spans(environment)
        self._reads = ReadBarrier(environment)
        self._committed_at = environment.get_time()
        self._replica_id = replica_id
        self._replicas = environment.bundle_replicas
        self._initial_roster = initial_roster
        self._environment = environment
        self._proposer: Proposer | None = None
        self._run_leader: RunLeader | None = None
        self._preparing_run_id: bytes | None = None
        self._training = RunSettings().training
        """Those of the last `Prepare`."""
        self._prepared: trainer.Prepared | None = None
        self._prepare_error = ""
        self._last_device_error: tuple[bytes, int] | None = None
        """The run id and the committed steps at that error."""
        self._trainer_build: commands.Build | None = None
        self._awaiting_commit: set[_Requester] = set()
        self._queued_changes: dict[_Requester, Callable[[], None]] = {}
        """For each request that waits in the `RunLeader`, a function that handles it again."""
        self._awaiting_step: dict[_Requester, int] = {}
        self._is_roster_stale = True
        self._was_evaluating = False
        self._certificates = certificates or CertificateTracker()
        self._read_retry_time: float | None = None
        self._handover_deadline: float | None = None
        self._report_health()
        term_id = state.applied_term, state.applied_term_nonce
        environment.send_to_consensus(consensus.Subscribe(state.applied_index, term_id))

    def handle_consensus_output(self, output: consensus.ConsensusOutput) -> None:
        self.health.consensus.message_count += 1
        match output:
            case consensus.Committed():
                for entry in output.entries:
                    self._apply_entry(entry)
                self._answer_step_requests()
            case consensus.ConsensusStatus():
                self._handle_consensus_status(output)
            case consensus.ReplicasChanged():
                self._update_replicas(output.replicas)
            case consensus.LeadershipConfirmed():
                self._reads.release_reads(output.read_id)
            case consensus.FromPeer():
                self._reachability.handle_peer_payload(output.peer_id, output.payload)

    def handle_trainer_reply(self, reply: trainer.TrainerReply) -> None:
        self.health.handle_trainer_reply(reply)
        if isinstance(reply, trainer.TrainerStarted):
            self._trainer_build = reply.build
        elif isinstance(reply, trainer.Prepared):
            self._prepared = reply if reply.run_id == self._preparing_run_id else None
            self._prepare_error = ""
            self._report_health()
        elif isinstance(reply, trainer.TrainerFailed):
            self._handle_trainer_failure(reply)
        elif isinstance(reply, trainer.AttemptEnded):
            self.spans.handle_attempt_ended(reply.attempt)
        else:
            self._call_run_leader(lambda leader: leader.handle_trainer_reply(reply))

    def handle_gateway_events(self, gateway: int, events: list[local.GatewayEvent]) -> None:
        self.health.gateways[gateway].message_count += 1
        for event in events:
            if isinstance(event, local.FromOperator):
                self._admit_operator_request((gateway, event.connection_id), event.operator, event.request)
            elif isinstance(event, local.HeardClients):
                self._reachability.handle_heard_clients(gateway, event.clients)
            elif isinstance(event, local.BarrierPassed):
                self.spans.handle_barrier_passed(event.barrier_id)
            elif isinstance(event, local.BlobUnreadable):
                self._environment.send_to_consensus(consensus.VerifyBlob(event.digest))
            elif isinstance(event, local.ChainDamaged):
                self._handle_chain_damage(event.detail)
            elif isinstance(event, local.CertificateInUse):
                self._certificates.handle_certificate_use(event, self._proposer)
            elif isinstance(event, local.RevocationsReported):
                self._handle_reported_revocations(event.revocations)
            else:
                self._call_run_leader(methodcaller("handle_session_event", gateway, event))

    def handle_tick(self) -> None:
        self.spans.handle_tick()
        self.health.check_processes()
        if self._read_retry_time is not None and self._environment.get_time() >= self._read_retry_time:
            self._read_retry_time = None
        if not (self._proposer and (self._prepare_error or self._has_other_evaluation_code())):
            self._handover_deadline = None
        self._report_health()
        if self.health.is_consensus_suspected:
            self._reads.release_reads()
        if self._reachability.is_round_due():
            if self._proposer:
                awaited = self._run_leader.find_awaited_clients() if self._run_leader else (set(), 0.0)
                session_count = len(self._run_leader.sessions) if self._run_leader else 0
                self._reachability.run_leader_round(self._proposer.term, *awaited, session_count)
            else:
                is_ready = self._is_ready and not self._describe_problem()
                self._reachability.run_follower_round(self.consensus_status.leader_id, is_ready)
        if self._run_leader and (run := self.state.run):
            if self.health.is_gateway_suspected(run.settings.cluster.departure_timeout_s):
                return  # No client times out for a gateway.
            if self.health.storage_problem:
                return  # Nor while its requests wait for the chain file.
            self._call_run_leader(RunLeader.handle_tick)
            if run.is_finished or run.is_paused or (self._run_leader and self._run_leader.resumes_at):
                self._committed_at = self._environment.get_time()

    def handle_worker_restart(self) -> None:
        """New processes have replaced the trainer and all gateways."""
        self.health.handle_worker_restart()
        self.spans.handle_worker_restart()
        self._reachability.handle_gateway_restart()
        self._reads.discard_reads()
        self._awaiting_commit.clear()
        self._queued_changes.clear()
        self._awaiting_step.clear()
        self._run_leader = self._preparing_run_id = self._prepared = None
        self._is_roster_stale = True

    def process_changes(self) -> None:
        run, proposer = self.state.run, self._proposer
        if self._is_roster_stale:
            self._is_roster_stale = False
            settings = run.settings if run else RunSettings()
            revocations = tuple(self.state.revocations[-MAX_SIGNED_REVOCATIONS:])
            clients = self._certificates.get_clients(self.state)
            roster = local.Roster(clients, settings.cluster.departure_timeout_s, self._replicas, revocations)
            broadcast_command(self._environment, roster)
            self._certificates.store_revocations(revocations)
        if run and run.run_id != self._preparing_run_id:
            self._preparing_run_id, self._prepared, self._prepare_error = run.run_id, None, ""
            self._training = run.settings.training
            self._report_health()
            self._environment.send_to_trainer(trainer.Prepare(run.run_id, run.settings))
        if self._describe_build_problem():
            if self._run_leader:
                self._end_run_leadership()
            if proposer and proposer.is_idle and self._has_other_evaluation_code():
                self._fail_final_evaluation(proposer)
        elif run and proposer and proposer.is_idle and self._run_leader is None:
            if self._prepared and self._read_retry_time is None:
                self._run_leader = RunLeader(proposer, self._prepared, self._environment, self.spans)
            elif self._prepare_error and not (run.is_paused or run.is_finished):
                self._pause_for_prepare_error(proposer, run)
        if proposer and self._run_leader:
            self._record_build(proposer)
            self._call_run_leader(RunLeader.process_changes)
        pipeline = self._run_leader and self._run_leader.pipeline
        self.spans.end_other_attempts(pipeline.training_pass if pipeline else None)
        is_evaluating = bool(self._run_leader and self._run_leader.evaluation)
        if self._was_evaluating and not is_evaluating:
            self._environment.send_to_trainer(trainer.EndEvaluation())
        self._was_evaluating = is_evaluating

    def get_status(self) -> api.ReplicaStatus:
        state, role = self.state, self.consensus_status
        leader = None
        if self._proposer and self._run_leader and self._prepared:
            now = self._environment.get_time()
            # The leader may await a client before its registration commits.
            leader_state = msgspec.structs.replace(state, clients=self._proposer.proposed.clients)
            leader = status.build_leader_status(leader_state, self._run_leader, self._prepared.has_validation)
            leader.trainer_busy_s, leader.commit_age_s = self.health.trainer_busy_s, now - self._committed_at
        return api.ReplicaStatus(
            self._replica_id,
            "unresponsive" if self.health.is_consensus_suspected else role.role,
            role.term,
            role.leader_id,
            self.health.problem
            or "; ".join(filter(None, [role.problem, self._describe_problem()]))
            or ("loading the Task" if not self._is_ready else ""),
            state.applied_index,
            len(state.clients),
            status.build_run_status(state, state.run, bool(leader and leader.resumes_at))
            if state.run
            else None,
            leader,
            min(filter(None, (client.get_expiry() for client in state.clients)), default=None),
            self._replicas,
            self._build,
            self._awaits_final_evaluation(state.run),
            not (self._is_ready or self._prepare_error),
        )

    @property
    def _build(self) -> commands.Build | None:
        build, prepared = self._trainer_build, self._prepared
        if not (build and prepared):
            return build
        return msgspec.structs.replace(
            build, task_digest=prepared.task_digest, former_task_digest=prepared.former_task_digest
        )

    @property
    def _is_ready(self) -> bool:
        run, prepared = self.state.run, self._prepared
        if run is None or self._is_prepare_error_obsolete:
            return True
        return prepared is not None and prepared.run_id == run.run_id

    @property
    def _is_prepare_error_obsolete(self) -> bool:
        """A stopped run never trains again, so a replica can lead without its Task."""
        run = self.state.run
        return bool(self._prepare_error and run and run.is_stopped and run.run_id == self._preparing_run_id)

    def _wait_for_handover(self) -> bool:
        """Start the timeout unless it runs. Return whether a ready follower may still take over."""
        if len(self._replicas.voter_ids) < 2:
            return False
        now = self._environment.get_time()
        self._handover_deadline = self._handover_deadline or now + HANDOVER_TIMEOUT_S
        return now < self._handover_deadline

    def _fail_final_evaluation(self, proposer: Proposer) -> None:
        assert proposer.proposed.run
        if not self._wait_for_handover():
            step = proposer.proposed.run.latest_checkpoint.step
            error = "the leader's Task has other code than the run; validate the export instead"
            proposer.propose(commands.RecordEvaluation(step, 0, {}, [], [], error))

    def _pause_for_prepare_error(self, proposer: Proposer, run: RunState) -> None:
        if run.initialization and self._wait_for_handover():
            return
        proposer.propose(
            commands.PauseRun(run.step_count, f"replica {self._replica_id}: {self._prepare_error}")
        )

    def _handle_blob_error(self, leader: RunLeader, run: RunState, error: BlobError) -> None:
        """If the consensus process cannot read the blob either, it repairs it and ends this term."""
        logger.error("%s; retrying in %.0f s", error, READ_RETRY_INTERVAL_S)
        evaluated_digest = leader.evaluation.checkpoint.state_digest if leader.evaluation else None
        digests = [run.initial_weights_digest, run.state_digest, evaluated_digest, *run.weights_digests]
        for digest in dict.fromkeys(filter(None, digests)):
            self._environment.send_to_consensus(consensus.VerifyBlob(digest))
        self._read_retry_time = self._environment.get_time() + READ_RETRY_INTERVAL_S
        self._end_run_leadership()

    def _handle_chain_damage(self, detail: str) -> None:
        """The next `RunLeader` makes the gateways open the new file."""
        run = self.state.run
        assert run
        logger.error("%s; rebuilding it from the log", detail)
        self._end_run_leadership()
        self._environment.rebuild_chain(run.run_id, run.first_log_index, self.state.applied_index)

    def _handle_trainer_failure(self, failure: trainer.TrainerFailed) -> None:
        """A device error pauses the run only if it recurs at the same step in a new trainer process."""
        if self.health.has_device_error:
            return  # The process has failed before, and is about to be replaced.
        if failure.is_device_error and (run := self.state.run):
            is_repeated = self._last_device_error == (run.run_id, run.step_count)
            self._last_device_error = run.run_id, run.step_count
            if not is_repeated or failure.attempt is not None:  # A new process would repeat `Prepare`.
                self.health.handle_device_error(failure.detail)
            if not is_repeated:
                return
        if failure.run_id not in (None, self._preparing_run_id):
            return  # A replay of the ledger has passed that run.
        if failure.attempt is None:
            logger.error("the trainer cannot load the Task: %s", failure.detail)
            self._prepare_error = failure.detail
        else:
            self._call_run_leader(lambda leader: leader.handle_trainer_reply(failure))

    def _call_run_leader(self, handle_event: Callable[[RunLeader], None]) -> None:
        """Any event may make the `RunLeader` abandon its run, after which it must propose nothing."""
        leader, proposer = self._run_leader, self._proposer
        if leader is None:
            return
        assert proposer and proposer.proposed.run
        run = proposer.proposed.run
        try:
            handle_event(leader)
        except commands.InvalidCommandError as error:
            leader.fail_run(str(error))
        except BlobError as error:
            self._handle_blob_error(leader, run, error)
        if proposer.proposed.run is not run:
            self._run_leader = None
            proposer.call_when_committed(lambda: self._end_abandoned_run(run.link_count))
            self._repeat_queued_changes()

    def _repeat_queued_changes(self) -> None:
        """The `RunLeader` whose queue held them is gone."""
        while self._queued_changes:
            self._queued_changes.pop(next(iter(self._queued_changes)))()

    def _awaits_final_evaluation(self, run: RunState | None) -> bool:
        may_validate = self._prepared.has_validation if self._prepared else not self._prepare_error
        may_validate = may_validate or self._has_other_evaluation_code()
        return bool(may_validate and run and run.is_finished and find_unevaluated_checkpoint(run))

    def _check_final_evaluation(self, run: RunState) -> None:
        problem = f"a new run would cancel the final evaluation of run {run.run_id.hex()}"
        if self._awaits_final_evaluation(run):
            raise GpslError(f"{problem}; `gpsl run wait` awaits it")
        if self._prepare_error and run.is_finished and find_unevaluated_checkpoint(run):
            raise GpslError(
                f"{problem}, whose Task the leader cannot load; repair it and restart the replica, or run "
                "`gpsl run stop`"
            )

    def _has_other_evaluation_code(self) -> bool:
        """Return whether a final evaluation is due, and needs other code. 0.3.0 recorded no digest."""
        run, prepared = (self._proposer.proposed if self._proposer else self.state).run, self._prepared
        if not (run and run.is_finished and run.build and prepared and self._build):
            return False
        return (
            not self._build.has_same_code(run.build)
            and bool(prepared.has_validation or run.evaluation or run.early_stopping)
            and find_unevaluated_checkpoint(run) is not None
        )

    def _record_build(self, proposer: Proposer) -> None:
        run = proposer.proposed.run
        if run and self._build and self._build != run.build and not run.is_finished:
            proposer.propose(commands.RecordBuild(run.step_count, self._replica_id, self._build))

    def _describe_build_problem(self) -> str:
        """P6: an election must not decide how a run rounds."""
        if self._has_other_evaluation_code():
            return "it cannot compute the final evaluation, because its Task has other code than the run"
        run, build = (self._proposer.proposed if self._proposer else self.state).run, self._build
        if not (run and run.build and build) or run.is_finished or build.has_same_arithmetic(run.build):
            return ""
        if not run.initialization and msgspec.structs.replace(build, task_digest="").has_same_arithmetic(
            run.build
        ):
            return ""  # No state comes from the recorded code yet.
        return (
            f"it does not train, because the run's build is {run.build}; install that build here, or run "
            f"`gpsl replicas accept-build --replica {self._replica_id}`"
        )

    def _describe_problem(self) -> str:
        prepare_error = "" if self._is_prepare_error_obsolete else self._prepare_error
        return self.health.problem or prepare_error or self._describe_build_problem()

    def _report_health(self) -> None:
        report = consensus.ReportHealth(self._is_ready, self._describe_problem(), self.state.applied_index)
        self._environment.send_to_consensus(report)

    def _update_replicas(self, replicas: ReplicaSet) -> None:
        address = self._environment.bundle_replicas.addresses[self._replica_id]
        if replicas.addresses.get(self._replica_id, address) != address:
            logger.error("the log has another address for this replica; is it another cluster's directory?")
            return  # Operators and clients would store these addresses.
        logger.info("the replicas are %s (%s)", replicas.describe_voters(), replicas.phase)
        self._replicas, self._reachability.voter_ids = replicas, replicas.voter_ids
        self._is_roster_stale = True

    def _handle_consensus_status(self, output: consensus.ConsensusStatus) -> None:
        if (
            msgspec.structs.replace(output, leader_id=self.consensus_status.leader_id)
            != self.consensus_status
        ):
            logger.info("%s in term %d%s", output.role, output.term, output.problem and f": {output.problem}")
        self.consensus_status = output
        if self._proposer and (output.role != "leader" or output.term != self._proposer.term):
            self._resign()
        if output.role == "leader" and self._proposer is None:
            self._proposer = Proposer(
                output.term, self.state, self._environment, self.state.applied_term_nonce
            )
            self._certificates.begin_term(self._proposer, self._initial_roster)
            seal_inherited_windows(self._proposer)
            exclude_revoked_clients(self._proposer, None)
            depart_leaving_clients(self._proposer, None)

    def _handle_reported_revocations(self, revocations: list[commands.Revocation]) -> None:
        self._certificates.add_revocations(revocations)
        self._is_roster_stale = True
        if self._proposer and self._certificates.restore_revocations(self._proposer):
            self._end_run_leadership()  # The windows in flight may have rows from a revoked certificate.
            exclude_revoked_clients(self._proposer, None)

    def _apply_entry(self, entry: consensus.Entry) -> None:
        state = self.state
        assert entry.index == state.applied_index + 1, "committed entries arrive in order"
        if self._proposer and entry.term != self._proposer.term:
            self._resign()
        state.applied_index, (state.applied_term, state.applied_term_nonce) = entry.index, entry.term_id
        command = commands.decode_record(entry.payload).command if entry.payload else None
        if not isinstance(
            command, commands.RecordTimers | commands.RecordActivity
        ):  # Also while training waits.
            self._committed_at = self._environment.get_time()
        if command is None:
            return
        earlier_departures = set(state.run.departures if state.run else ())
        effects = state.apply_command(command, entry.payload)
        run = state.run
        if run and effects.link:
            self._environment.write_links(run.run_id, run.link_count - 1, effects.link)
        if isinstance(
            command,
            commands.RegisterClients
            | commands.RestoreRevocations
            | commands.RevokeCertificates
            | commands.RevokeClient
            | commands.StartRun,
        ):
            self._is_roster_stale = True
            self._certificates.handle_roster_change(state)
        if run and isinstance(command, commands.ChangeSettings):
            self._is_roster_stale = True
            broadcast_command(self._environment, local.SettingsChanged(run.settings.cluster))
        if run and isinstance(command, commands.ContinueRun) and run.settings.training != self._training:
            self._preparing_run_id = None  # A Task must see the same settings as after a restart.
            self._end_run_leadership()
        if isinstance(command, commands.PauseRun) and not command.error and self._prepare_error:
            self._preparing_run_id = None  # The operator may have installed the Task since.
        # Every replica logs the events, since the leader that proposed the command may be gone.
        for line in status.describe_command(state, command, earlier_departures):
            event_logger.warning("%s (ledger entry %d)", line, entry.index)
        if self._proposer:
            if run and self._run_leader and (effects.link or run.is_finished):
                broadcast_command(self._environment, local.ChainExtended(run.link_count, run.is_finished))
            self._proposer.handle_commit()

    def _resign(self) -> None:
        self._proposer = None
        self._end_run_leadership()
        for requester in sorted(self._awaiting_commit):
            self._reply(requester, api.NotLeader())
        self._reads.release_reads()

    def _end_run_leadership(self) -> None:
        self._run_leader = None
        broadcast_command(self._environment, local.Resignation())
        self._repeat_queued_changes()

    def _end_abandoned_run(self, link_count: int) -> None:
        """The clients get its last links, which show which of their records count."""
        broadcast_command(self._environment, local.ChainExtended(link_count, is_final=True))
        self._end_run_leadership()

    def _admit_operator_request(
        self, requester: _Requester, operator: str, request: api.OperatorRequest
    ) -> None:
        """Committed entries and a step's commit never change, so only they need no confirmation."""
        handle_request = functools.partial(self._handle_operator_request, requester, operator, request)
        is_immutable = isinstance(request, api.ReadLedger | api.WaitForStep)
        if self._proposer is None or is_immutable or self.health.is_consensus_suspected:
            handle_request()
        else:
            self._reads.call_when_confirmed(handle_request)

    def _handle_operator_request(
        self, requester: _Requester, operator: str, request: api.OperatorRequest
    ) -> None:
        proposer = None if self.health.is_consensus_suspected else self._proposer
        try:
            if isinstance(request, api.GetStatus):
                self._reply(requester, self.get_status())
            elif isinstance(request, api.WaitForStep):
                self._awaiting_step[requester] = request.step
                if len(self._awaiting_step) > MAX_STEP_REQUESTS:  # The oldest has long been abandoned.
                    del self._awaiting_step[next(iter(self._awaiting_step))]
                self._answer_step_requests()
            elif isinstance(request, api.OverrideRecovery):
                if self.consensus_status.role != "recovering":
                    raise GpslError(f"replica {self._replica_id} is not recovering")
                logger.warning("operator %r overrides recovery", operator)
                self._environment.send_to_consensus(consensus.OverrideRecovery())
                self._reply(requester, api.Done())
            elif isinstance(request, api.ReadLedger):
                self._reply(requester, self._read_ledger(request))
            elif proposer is None:
                self._reply(requester, api.NotLeader())
            elif isinstance(request, api.ChangeReplicas):
                if step := self._replicas.plan_change(request.addresses):
                    event_logger.warning(
                        "operator %r changes the replicas: %s", operator, step.describe_voters()
                    )
                    self._environment.send_to_consensus(consensus.ProposeReplicas(step))
                self._reply(requester, self.get_status())
            elif isinstance(request, api.ListClients):
                state = msgspec.structs.replace(
                    self.state, clients=self._certificates.get_clients(self.state)
                )
                self._reply(requester, status.list_clients(state, self._run_leader))
            elif isinstance(request, api.ReadLastState):
                self._reply(
                    requester, api.Blob(memoryview(b""), status.find_last_state(self.state, request.run_id))
                )
            elif isinstance(request, api.ListRuns):
                self._reply(requester, status.list_runs(self.state))
            else:
                assert not isinstance(request, api.ReadBlob), "the gateway answers it"
                run = proposer.proposed.run
                is_new_run = isinstance(request, api.StartRun) and run and request.run_id != run.run_id
                if is_new_run and run and not run.is_stopped:
                    self._check_final_evaluation(run)
                if run and self._prepared and self._prepared.run_id == run.run_id:
                    check_task_files(request, run, self._prepared, self._build, self._environment)
                self._awaiting_commit.add(requester)
                self._queued_changes[requester] = functools.partial(
                    self._handle_operator_request, requester, operator, request
                )
                on_proposed = functools.partial(
                    self._await_change, requester, proposer, proposer.proposed.run
                )
                propose_change(request, operator, proposer, self._run_leader, on_proposed)
        except GpslError as error:
            self._reply(requester, api.Failed(str(error)))

    def _await_change(
        self,
        requester: _Requester,
        proposer: Proposer,
        previous_run: RunState | None,
        error: GpslError | None,
    ) -> None:
        self._queued_changes.pop(requester, None)
        if error:
            self._reply(requester, api.Failed(str(error)))
            return
        if proposer.proposed.run is not previous_run:
            self._end_run_leadership()
        proposer.call_when_committed(lambda: self._confirm_change(requester))

    def _confirm_change(self, requester: _Requester) -> None:
        if requester in self._awaiting_commit:
            self._reply(requester, api.Done())

    def _read_ledger(self, request: api.ReadLedger) -> api.LedgerPage:
        """A failed read starts a repair. Meanwhile the operator reads from another replica."""
        if self.consensus_status.has_diverged:
            raise GpslError(f"replica {self._replica_id} has the ledger of another history")
        try:
            return self._read_ledger_page(max(request.first_index, 1))
        except CorruptLogError as error:
            self._environment.send_to_consensus(consensus.VerifyEntry(error.index))
            raise

    def _read_ledger_page(self, first_index: int) -> api.LedgerPage:
        entries, page_bytes, last_index = [], 0, self.state.applied_index
        for entry in self._environment.read_entries(first_index, last_index):
            entries.append(entry)
            if (page_bytes := page_bytes + len(entry.payload)) >= LEDGER_PAGE_BYTES:
                break
        if not entries:
            raise GpslError(f"replica {self._replica_id} has not applied entry {first_index}")
        return api.LedgerPage(entries)

    def _answer_step_requests(self) -> None:
        if self.consensus_status.has_diverged:
            return
        run = self.state.run
        for requester, step in list(self._awaiting_step.items()):
            if run and (run.step_count >= step or run.is_finished):
                del self._awaiting_step[requester]
                self._reply(requester, self.get_status())

    def _reply(self, requester: _Requester, reply: api.OperatorReply) -> None:
        self._awaiting_commit.discard(requester)
        self._queued_changes.pop(requester, None)
        gateway, connection_id = requester
        self._environment.send_to_gateway(gateway, local.ReplyToOperator(connection_id, reply))
