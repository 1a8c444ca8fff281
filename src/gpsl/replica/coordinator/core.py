"""The coordinator's logic in every role, without I/O.

Every replica applies the committed entries, extends the chain, and keeps its gateways' roster and its trainer
current. The leader also proposes. The caller passes in events, and calls `process_changes` after
each batch of them.
"""

import logging
from collections import Counter

import msgspec

from gpsl.consensus import interface as consensus
from gpsl.consensus.replica_set import ReplicaSet
from gpsl.deployment.packages.signing import get_latest_signing_time_ms
from gpsl.ledger import commands
from gpsl.ledger.state import ClusterState
from gpsl.protocol import operator_messages as api
from gpsl.protocol.signed_revocations import MAX_SIGNED_REVOCATIONS
from gpsl.replica.coordinator.environment import Environment, broadcast_command
from gpsl.replica.coordinator.health.processes import HealthMonitor
from gpsl.replica.coordinator.health.reachability import ReachabilityMonitor
from gpsl.replica.coordinator.health.trainer_exits import TrainerExits, fail_current_work
from gpsl.replica.coordinator.leadership import Leadership
from gpsl.replica.coordinator.membership.certificates import CertificateTracker
from gpsl.replica.coordinator.membership.client_hours import ClientHours
from gpsl.replica.coordinator.membership.client_policies import PolicyRecorder
from gpsl.replica.coordinator.operator import status
from gpsl.replica.coordinator.operator.operations import (
    depart_leaving_clients,
    exclude_revoked_clients,
)
from gpsl.replica.coordinator.operator.requests import OperatorRequests
from gpsl.replica.coordinator.prefetch.copier import RowCopier
from gpsl.replica.coordinator.prefetch.store import RowStore
from gpsl.replica.coordinator.run_leader import RunLeader
from gpsl.replica.coordinator.run_queue import RunQueue
from gpsl.replica.coordinator.session_events import handle_session_event
from gpsl.replica.coordinator.step.spans import Spans
from gpsl.replica.coordinator.task_preparation import TaskPreparation
from gpsl.replica.coordinator.trainer_replies import handle_trainer_reply
from gpsl.replica.messages import gateway_messages as local
from gpsl.replica.messages import store_messages
from gpsl.replica.messages import trainer_messages as trainer
from gpsl.settings import RunSettings

logger = logging.getLogger(__name__)
event_logger = logging.getLogger("gpsl.events")

TICK_INTERVAL_S = 0.2
_RESULT_TYPES = local.ForwardResult, local.BackwardResult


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
        self._worker_count: int | None = None
        self.health = HealthMonitor(environment)
        self._reachability = ReachabilityMonitor(replica_id, state, environment)
        self.spans = Spans(environment)
        self.store = RowStore(state, environment)
        self.copier = RowCopier(replica_id, state, self.store, environment)
        self.leadership: Leadership = Leadership(
            state,
            environment,
            self.spans,
            self.store,
            self.copier,
            lambda: self.operator_requests.repeat_queued_changes(),
        )
        self.task = TaskPreparation(
            replica_id, state, environment, self.leadership, lambda: len(self.replicas.voter_ids)
        )
        self.operator_requests: OperatorRequests = OperatorRequests(
            self, environment, self.leadership, self.task
        )
        self._committed_at = environment.get_time()
        self.replica_id = replica_id
        self.replicas: ReplicaSet = environment.bundle_replicas
        self._initial_roster = initial_roster
        self._environment = environment
        self._is_roster_stale = True
        self._has_recovered = False
        self._was_evaluating = False
        self._client_hours = ClientHours()
        self._policies = PolicyRecorder()
        self._run_queue = RunQueue(self.leadership, self.task, environment.get_time)
        self._failed_evaluation: tuple[bytes, int | None] | None = None
        """The run and its last evaluated step, when the device last failed in an evaluation."""
        self._last_device_error: tuple[bytes, int] | None = None
        """The run id and the committed step count at the trainer's last device error."""
        self._trainer_exits = TrainerExits()
        self.certificates = certificates or CertificateTracker()
        self._report_health()
        term_id = state.applied_term, state.applied_term_nonce
        environment.send_to_consensus(consensus.Subscribe(state.applied_index, term_id))

    def handle_consensus_output(self, output: consensus.ConsensusOutput) -> None:
        self.health.consensus.message_count += 1
        match output:
            case consensus.Committed():
                for entry in output.entries:
                    self._apply_entry(entry)
                self.operator_requests.answer_step_requests()
            case consensus.ConsensusStatus():
                self._handle_consensus_status(output)
            case consensus.ReplicasChanged():
                self._update_replicas(output.replicas)
            case consensus.LeadershipConfirmed():
                self.operator_requests.reads.release_reads(output.read_id)
            case consensus.FromPeer():
                add_loss = self.operator_requests.recovery_losses.add_loss
                self._reachability.handle_peer_payload(output.peer_id, output.payload, add_loss)

    def handle_trainer_reply(self, reply: trainer.TrainerReply) -> None:
        self.health.handle_trainer_reply(reply)
        if isinstance(reply, trainer.TrainerStarted):
            self.task.handle_trainer_started(reply)
            self._worker_count = None
        elif isinstance(reply, trainer.WorkersChanged):
            self._worker_count = reply.worker_count
        elif isinstance(reply, trainer.Prepared):
            self.task.handle_prepared(reply)
            self._trainer_exits.handle_prepared()
            self.store.reserve_space(reply.sizes)
            self._report_health()
        elif isinstance(reply, trainer.TrainerFailed):
            self._handle_trainer_failure(reply)
        elif isinstance(reply, trainer.EvaluationFailed) and reply.is_device_error:
            self._handle_evaluation_device_error(reply)
        elif isinstance(reply, trainer.PackageUnreadable):
            self.task.handle_unreadable_package(reply)
        elif isinstance(reply, trainer.TrainingPassEnded):
            self.spans.handle_training_pass_ended(reply.training_pass)
        else:
            self.leadership.call_run_leader(lambda leader: handle_trainer_reply(leader, reply))

    def handle_trainer_exit(self, exit_code: int) -> None:
        """The trainer has exited after a `Prepare`. Further calls before its replacement have no effect."""
        if self.health.has_device_error or (run := self.state.run) is None:
            return
        detail, is_loading = f"the trainer process exited with code {exit_code}", self.task.prepared is None
        self.health.handle_trainer_loss(detail)
        leader = self.leadership.run_leader
        is_unused = (run.is_finished or run.is_paused) and not (leader and leader.evaluation)
        if (is_loading or is_unused or leader) and self._trainer_exits.record_exit(run, is_loading):
            if is_loading or is_unused:
                self.task.handle_fatal_load(f"{detail} whenever it loaded the Task; see the replica's log")
            else:
                error = f"{detail} repeatedly at this step; see the log of replica {self.replica_id}"
                self.leadership.call_run_leader(lambda leader: fail_current_work(leader, error))

    def handle_gateway_events(self, gateway: int, events: list[local.GatewayEvent]) -> None:
        self.health.gateways[gateway].message_count += 1
        for event in events:
            if isinstance(event, _RESULT_TYPES):  # The most frequent ones skip the other tests.
                self._handle_session_event(gateway, event)
            elif isinstance(event, local.FromOperator):
                self.operator_requests.admit_request(
                    (gateway, event.connection_id), event.operator, event.request
                )
            elif isinstance(event, store_messages.StoreEvent):
                self._handle_store_event(event)
            elif isinstance(event, local.HeardClients):
                self._reachability.handle_heard_clients(gateway, event.clients)
            elif isinstance(event, local.BarrierPassed):
                self.spans.handle_barrier_passed(event.barrier_id)
            elif isinstance(event, local.BlobUnreadable):
                self._environment.send_to_consensus(consensus.VerifyBlob(event.digest))
            elif isinstance(event, local.ChainDamaged):
                self._handle_chain_damage(event.detail)
            elif isinstance(event, local.CertificateInUse):
                self.certificates.handle_certificate_use(event, self.leadership.proposer)
            elif isinstance(event, local.ClientProfile):
                self.leadership.client_profiles[event.client] = event
                if event.policy:
                    self._policies.add_policy(event.client, (gateway, event.connection_id), event.policy)
            elif isinstance(event, local.PolicyWithdrawn):
                self._policies.remove_policy(event.client, (gateway, event.connection_id))
            elif isinstance(event, local.ChainHeadReported):
                self.operator_requests.client_heads[event.client_name] = event.heads
                self._run_queue.add_chain_heads(event)
            elif isinstance(event, local.RevocationsReported):
                self._handle_reported_revocations(event.revocations)
            else:
                self._handle_session_event(gateway, event)

    def handle_tick(self) -> None:
        self.spans.handle_tick()
        self.store.handle_tick()
        self.copier.handle_tick(self.consensus_status.leader_id, self.replicas)
        self.health.check_processes()
        self.leadership.handle_tick()
        self.task.handle_tick()
        self._run_queue.handle_tick(self.health.hung_operation)
        self.operator_requests.recovery_losses.submit_losses(
            self.leadership.proposer, self.consensus_status.leader_id
        )
        self._report_health()
        if self.health.is_consensus_suspected:
            self.operator_requests.reads.release_reads()
        leader = self.leadership.run_leader
        self._policies.handle_tick(self.leadership.proposer, leader.sessions if leader else None)
        if self._reachability.is_round_due():
            if proposer := self.leadership.proposer:
                awaited = leader.find_awaited_clients() if leader else (set(), 0.0)
                session_count = len(leader.sessions) if leader else 0
                is_term_current = not self.health.is_consensus_silent
                self._reachability.run_leader_round(proposer.term, *awaited, session_count, is_term_current)
            else:
                is_ready = self.task.is_ready and not self._describe_problem()
                self._reachability.run_follower_round(self.consensus_status.leader_id, is_ready)
        if self.leadership.run_leader and (run := self.state.run):
            if self.health.is_gateway_suspected(run.settings.cluster.departure_timeout_s):
                return  # No client times out for a gateway.
            if self.health.storage_problem or self.health.is_consensus_silent:
                return  # Nor while its requests wait for the chain file, or it gets no announcement.
            is_trainable = bool(self.task.prepared and self.task.prepared.gradient_sizes)
            self.leadership.call_run_leader(
                lambda leader: self._client_hours.apply_hours(leader, is_trainable)
            )
            self.leadership.call_run_leader(RunLeader.handle_tick)
            if (
                run.is_finished
                or run.is_paused
                or (self.leadership.run_leader and self.leadership.run_leader.resumes_at)
            ):
                self._committed_at = self._environment.get_time()

    def handle_worker_restart(self) -> None:
        """New processes have replaced the trainer and all gateways."""
        self.health.handle_worker_restart()
        self.spans.handle_worker_restart()
        self.store.handle_gateway_restart()
        self._reachability.handle_gateway_restart()
        self.operator_requests.handle_gateway_restart()
        self.copier = RowCopier(self.replica_id, self.state, self.store, self._environment)
        self.leadership.handle_worker_restart(self.copier)
        self.task.handle_trainer_restart()
        self._policies = PolicyRecorder()
        self._is_roster_stale = True

    def process_changes(self) -> None:
        run, proposer = self.state.run, self.leadership.proposer
        if self._is_roster_stale:
            self._is_roster_stale = False
            settings = run.settings if run else RunSettings()
            revocations = tuple(self.state.revocations[-MAX_SIGNED_REVOCATIONS:])
            clients = self.certificates.get_clients(self.state)
            replicas = self.replicas if self._has_recovered else None
            roster = local.Roster(clients, settings.cluster.departure_timeout_s, replicas, revocations)
            roster.is_current = self.consensus_status.is_current
            runs = filter(None, (run, *self.state.past_runs) if roster.is_current else ())
            roster.signed_at_ms = get_latest_signing_time_ms(started.settings for started in runs)
            broadcast_command(self._environment, roster)
            self.certificates.store_revocations(revocations)
        if run and run.run_id != self.task.run_id:
            request = self.task.begin_preparation(run)
            self._report_health()
            self._environment.send_to_trainer(request)
        if self.task.describe_build_problem():
            if self.leadership.run_leader:
                self.leadership.end_run_leadership()
            if proposer and proposer.is_idle and self.task.has_other_evaluation_code():
                self.task.fail_final_evaluation(proposer)
        elif run and proposer and proposer.is_idle and self.leadership.run_leader is None:
            has_begun = self.task.prepared and self.leadership.begin_run_leadership(self.task.prepared)
            if not has_begun and self.task.prepare_error and not (run.is_paused or run.is_finished):
                self.task.pause_for_prepare_error(proposer, run)
        if proposer and self.leadership.run_leader:
            self.task.record_build(proposer)
            self.leadership.call_run_leader(RunLeader.process_changes)
        self.copier.process_changes()
        self.store.send_deletions()
        pipeline = self.leadership.run_leader and self.leadership.run_leader.pipeline
        self.spans.end_other_training_passes(pipeline.training_pass if pipeline else None)
        is_evaluating = bool(self.leadership.run_leader and self.leadership.run_leader.evaluation)
        if self._was_evaluating and not is_evaluating:
            self._environment.send_to_trainer(trainer.EndEvaluation())
        self._was_evaluating = is_evaluating

    def get_status(self) -> api.ReplicaStatus:
        state, role = self.state, self.consensus_status
        leader = None
        if self.leadership.proposer and self.leadership.run_leader and self.task.prepared:
            now = self._environment.get_time()
            # The leader may await a client before its registration commits.
            leader_state = msgspec.structs.replace(state, clients=self.leadership.proposer.proposed.clients)
            leader = status.build_leader_status(
                leader_state, self.leadership.run_leader, self.task.prepared.has_validation
            )
            leader.trainer_busy_s, leader.commit_age_s = self.health.trainer_busy_s, now - self._committed_at
            for client, text in self._client_hours.describe_absences().items():
                leader.client_problems[state.clients[client].name] = text
            leader.client_problems |= status.describe_expired_clients(
                state, self.leadership.run_leader, self._environment.get_wall_time()
            )
            leader.client_releases = Counter(p.release for p in self.leadership.client_profiles.values())
        deletion_problem = self.store.deletion_tracker.problem
        return api.ReplicaStatus(
            self.replica_id,
            "unresponsive" if self.health.is_consensus_suspected else role.role,
            role.term,
            role.leader_id,
            self.health.problem
            or "; ".join(filter(None, [role.problem, self._describe_problem(), deletion_problem]))
            or ("loading the Task" if not self.task.is_ready else ""),
            state.applied_index,
            len(state.clients),
            status.build_run_status(state, state.run, bool(leader and leader.resumes_at))
            if state.run
            else None,
            leader,
            min(filter(None, (client.get_expiry() for client in state.clients)), default=None),
            self.replicas,
            self.task.build,
            self.task.awaits_final_evaluation(state.run),
            not (self.task.is_ready or self.task.prepare_error),
            tuple(start.run_id.hex() for start in state.queued_runs),
            tuple(map(str, state.recovery_losses)),
            worker_count=self._worker_count,
        )

    def _handle_session_event(self, gateway: int, event: local.SessionEvent) -> None:
        self.leadership.call_run_leader(lambda leader: handle_session_event(leader, gateway, event))

    def _handle_store_event(self, event: store_messages.StoreEvent) -> None:
        if isinstance(event, store_messages.PeerEvent):
            self.copier.handle_peer_event(event)
        elif isinstance(event, store_messages.BlocksDeleted):
            self.store.deletion_tracker.handle_result(event)
        elif isinstance(event, store_messages.DiskMeasured):
            self.store.handle_disk_measurement(event)
        elif isinstance(event, store_messages.RowsFilled):
            self.leadership.call_run_leader(lambda leader: leader.prefetcher.handle_rows_filled(event))
        elif isinstance(event, store_messages.PlaintextRead):
            self.leadership.call_run_leader(lambda leader: leader.handle_stored_reply(event))
        else:
            client = self.store.handle_transfer_event(event).stream.key.client
            self.copier.handle_transfer_event(event)
            self.leadership.call_run_leader(lambda leader: leader.handle_transfer_event(client, event))

    def _handle_chain_damage(self, detail: str) -> None:
        """The next `RunLeader` makes the gateways open the new file."""
        run = self.state.run
        assert run
        logger.error("%s; rebuilding it from the log", detail)
        self.leadership.end_run_leadership()
        self._environment.rebuild_chain(run.run_id, run.first_log_index, self.state.applied_index)

    def _handle_evaluation_device_error(self, failure: trainer.EvaluationFailed) -> None:
        """The error becomes the evaluation's result only if it recurs in a new trainer process."""
        if self.health.has_device_error or (run := self.state.run) is None:
            return
        pending_evaluation = run.run_id, run.evaluation.step if run.evaluation else None
        if self._failed_evaluation == pending_evaluation:
            self.leadership.call_run_leader(lambda leader: handle_trainer_reply(leader, failure))
        self._failed_evaluation = pending_evaluation
        self.health.handle_device_error(failure.detail)

    def _handle_trainer_failure(self, failure: trainer.TrainerFailed) -> None:
        """A device error pauses the run only if it recurs at the same step in a new trainer process."""
        if self.health.has_device_error:
            return  # The process has failed before, and is about to be replaced.
        if failure.is_device_error and (run := self.state.run):
            is_repeated = self._last_device_error == (run.run_id, run.step_count)
            self._last_device_error = run.run_id, run.step_count
            if not is_repeated or failure.training_pass is not None:  # A new process would repeat `Prepare`.
                self.health.handle_device_error(failure.detail)
            if not is_repeated:
                return
        if failure.run_id not in (None, self.task.run_id):
            return  # A replay of the ledger has passed that run.
        if failure.training_pass is None:
            self.task.handle_prepare_error(failure.detail)
        else:
            self.leadership.call_run_leader(lambda leader: handle_trainer_reply(leader, failure))

    def _describe_problem(self) -> str:
        return self.health.problem or self.task.describe_problem()

    def _report_health(self) -> None:
        report = consensus.ReportHealth(
            self.task.is_ready,
            self._describe_problem(),
            self.state.applied_index,
            self.copier.get_released_version(),
            election_priority=int(self.store.disk_bytes > 0),  # Another leader would wait for these rows.
        )
        self._environment.send_to_consensus(report)

    def _update_replicas(self, replicas: ReplicaSet) -> None:
        address = self._environment.bundle_replicas.addresses[self.replica_id]
        if replicas.addresses.get(self.replica_id, address) != address:
            logger.error("the log has another address for this replica; is it another cluster's directory?")
            return  # Operators and clients would store these addresses.
        logger.info("the replicas are %s (%s)", replicas.describe_voters(), replicas.phase)
        self.replicas, self._reachability.voter_ids = replicas, replicas.voter_ids
        self._is_roster_stale = True

    def _handle_consensus_status(self, output: consensus.ConsensusStatus) -> None:
        if (
            msgspec.structs.replace(output, leader_id=self.consensus_status.leader_id)
            != self.consensus_status
        ):
            logger.info("%s in term %d%s", output.role, output.term, output.problem and f": {output.problem}")
        if self.state.clients and output.is_current != self.consensus_status.is_current:
            self._is_roster_stale = True  # An empty roster refuses nobody.
        if output.role != "recovering" and not self._has_recovered:
            self._has_recovered = self._is_roster_stale = True
        self.consensus_status = output
        if self.leadership.proposer and (
            output.role != "leader" or output.term != self.leadership.proposer.term
        ):
            self._resign()
        if output.role == "leader" and self.leadership.proposer is None:
            proposer = self.leadership.begin_term(output.term)
            revoked_clients = self.certificates.begin_term(proposer, self._initial_roster)
            exclude_revoked_clients(proposer, None, revoked_clients)
            depart_leaving_clients(proposer, None)

    def _handle_reported_revocations(self, revocations: list[commands.Revocation]) -> None:
        self.certificates.add_revocations(revocations)
        self._is_roster_stale = True
        proposer = self.leadership.proposer
        if proposer and (restoration := self.certificates.restore_revocations(proposer)):
            # The windows in flight may have rows from a revoked certificate.
            self.leadership.end_run_leadership()
            exclude_revoked_clients(proposer, None, restoration.revoked_clients)

    def _apply_entry(self, entry: consensus.Entry) -> None:
        state = self.state
        assert entry.index == state.applied_index + 1, "committed entries arrive in order"
        if self.leadership.proposer and entry.term != self.leadership.proposer.term:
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
        self.store.handle_command(command)
        run = state.run
        if run and effects.link:
            self._environment.write_links(run.run_id, run.link_count - 1, effects.link)
        if isinstance(
            command,
            commands.RegisterClients
            | commands.RestoreRevocations
            | commands.RevokeCertificates
            | commands.RevokeClient
            | commands.StartRun
            | commands.ReopenRun
            | commands.SignPackage,
        ):
            self._is_roster_stale = True
            self.certificates.handle_roster_change(state)
        if run and isinstance(command, commands.ChangeSettings):
            self._is_roster_stale = True
            broadcast_command(self._environment, local.SettingsChanged(run.settings.cluster))
        if run and isinstance(command, commands.ContinueRun) and not self.task.has_training_settings(run):
            # A Task must see the same settings as after a restart.
            self.task.invalidate_preparation()
            self.leadership.end_run_leadership()
        if isinstance(command, commands.SignPackage) and not command.queued_run_id:
            self.task.handle_new_signature()
            if self.leadership.run_leader:  # The next one announces the signature.
                self.leadership.end_run_leadership()
        is_operator_pause = isinstance(command, commands.PauseRun) and not command.error
        if (is_operator_pause or isinstance(command, commands.ContinueRun)) and self.task.prepare_error:
            self.task.invalidate_preparation()  # The operator may have installed the Task since.
        # Every replica logs the events, since the leader that proposed the command may be gone.
        for line in status.describe_command(state, command, earlier_departures):
            event_logger.warning("%s (ledger entry %d)", line, entry.index)
        if self.leadership.proposer:
            is_pause = isinstance(command, commands.PauseRun)
            if run and self.leadership.run_leader and (effects.link or run.is_finished or is_pause):
                update = self.leadership.run_leader.membership_feed.take_update(run)
                is_final = run.is_finished or run.is_paused  # No request follows that would carry the links.
                broadcast_command(self._environment, local.ChainExtended(run.link_count, is_final, update))
            self.leadership.proposer.handle_commit()

    def _resign(self) -> None:
        self.leadership.end_term()
        self.operator_requests.handle_resignation()
