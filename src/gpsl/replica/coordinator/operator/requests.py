"""Answers operator requests. A change is confirmed only after its entries have committed."""

import functools
import logging
from collections.abc import Callable
from typing import Protocol

import msgspec

from gpsl.consensus import interface as consensus
from gpsl.consensus.log_segments import CorruptLogError
from gpsl.consensus.replica_set import ReplicaSet
from gpsl.errors import GpslError
from gpsl.ledger.commands import RecordRecoveryLoss
from gpsl.ledger.run_state import RunState
from gpsl.ledger.state import ClusterState
from gpsl.protocol import operator_messages as api
from gpsl.protocol.chain_messages import ChainHead
from gpsl.replica.coordinator.environment import Environment
from gpsl.replica.coordinator.health.processes import HealthMonitor
from gpsl.replica.coordinator.leadership import Leadership
from gpsl.replica.coordinator.membership.certificates import CertificateTracker
from gpsl.replica.coordinator.membership.client_hours import check_requested_hours
from gpsl.replica.coordinator.operator import status
from gpsl.replica.coordinator.operator.commit_evidence import summarize_log
from gpsl.replica.coordinator.operator.operations import (
    propose_change,
)
from gpsl.replica.coordinator.operator.read_barrier import ReadBarrier
from gpsl.replica.coordinator.operator.recovery_losses import RecoveryLossRecorder
from gpsl.replica.coordinator.operator.run_requests import is_repeated, starts_run_at_once
from gpsl.replica.coordinator.operator.task_changes import check_task_files
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.replica.coordinator.task_preparation import TaskPreparation
from gpsl.replica.messages import gateway_messages as local

logger = logging.getLogger(__name__)
event_logger = logging.getLogger("gpsl.events")

LEDGER_PAGE_BYTES = 2**20
MAX_STEP_REQUESTS = 64
_Requester = tuple[int, int]
"""Gateway and connection id."""


class Replica(Protocol):
    """The parts of the `Coordinator` that operator requests read."""

    replica_id: int
    replicas: ReplicaSet
    state: ClusterState
    consensus_status: consensus.ConsensusStatus
    health: HealthMonitor
    certificates: CertificateTracker

    def get_status(self) -> api.ReplicaStatus: ...


class OperatorRequests:
    def __init__(
        self, replica: Replica, environment: Environment, leadership: Leadership, task: TaskPreparation
    ) -> None:
        self.reads = ReadBarrier(environment)
        self.recovery_losses = RecoveryLossRecorder(replica.state, environment)
        self.client_heads: dict[str, tuple[ChainHead, ...]] = {}
        self._start_time = environment.get_time()
        self._replica = replica
        self._environment = environment
        self._leadership = leadership
        self._task = task
        self._awaiting_commit: set[_Requester] = set()
        self._queued_changes: dict[_Requester, Callable[[], None]] = {}
        """For each request that waits in the `RunLeader`, a function that handles it again."""
        self._awaiting_step: dict[_Requester, int] = {}

    def admit_request(self, requester: _Requester, operator: str, request: api.OperatorRequest) -> None:
        """Handle `request` once leadership is confirmed, or at once if its answer can never change."""
        handle_request = functools.partial(self._handle_request, requester, operator, request)
        is_immutable = isinstance(request, api.ReadLedger | api.WaitForStep)
        if self._leadership.proposer is None or is_immutable or self._replica.health.is_consensus_suspected:
            handle_request()
        else:
            self.reads.call_when_confirmed(handle_request)

    def answer_step_requests(self) -> None:
        if self._replica.consensus_status.has_diverged:
            return
        run = self._replica.state.run
        for requester, step in list(self._awaiting_step.items()):
            if run and (run.step_count >= step or run.is_finished):
                del self._awaiting_step[requester]
                self._reply(requester, self._replica.get_status())

    def repeat_queued_changes(self) -> None:
        """Handle the requests again that waited in the queue of a `RunLeader` that has ended."""
        while self._queued_changes:
            self._queued_changes.pop(next(iter(self._queued_changes)))()

    def handle_resignation(self) -> None:
        for requester in sorted(self._awaiting_commit):
            self._reply(requester, api.NotLeader())
        self.reads.release_reads()

    def handle_gateway_restart(self) -> None:
        self.reads.discard_reads()
        self._awaiting_commit.clear()
        self._queued_changes.clear()
        self._awaiting_step.clear()

    def _handle_request(self, requester: _Requester, operator: str, request: api.OperatorRequest) -> None:
        proposer = None if self._replica.health.is_consensus_suspected else self._leadership.proposer
        try:
            if isinstance(request, api.GetStatus):
                self._reply(requester, self._replica.get_status())
            elif isinstance(request, api.WaitForStep):
                self._awaiting_step[requester] = request.step
                if len(self._awaiting_step) > MAX_STEP_REQUESTS:  # The oldest has long been abandoned.
                    del self._awaiting_step[next(iter(self._awaiting_step))]
                self.answer_step_requests()
            elif isinstance(request, api.OverrideRecovery):
                if self._replica.consensus_status.role != "recovering":
                    raise GpslError(f"replica {self._replica.replica_id} is not recovering")
                loss = request.accepted_loss and f", and accepts the loss of {request.accepted_loss}"
                event_logger.warning("operator %r overrides recovery%s", operator, loss)
                if request.accepted_loss:
                    self.recovery_losses.add_loss(RecordRecoveryLoss(operator, request.accepted_loss))
                self._environment.send_to_consensus(consensus.OverrideRecovery())
                self._reply(requester, api.Done())
            elif isinstance(request, api.ReadCommitEvidence):
                self._reply(requester, self._collect_evidence())
            elif isinstance(request, api.ReadLedger):
                self._reply(requester, self._read_ledger(request))
            elif proposer is None:
                self._reply(requester, api.NotLeader())
            elif isinstance(request, api.ChangeReplicas):
                if step := self._replica.replicas.plan_change(request.addresses):
                    event_logger.warning(
                        "operator %r changes the replicas: %s", operator, step.describe_voters()
                    )
                    self._environment.send_to_consensus(consensus.ProposeReplicas(step))
                self._reply(requester, self._replica.get_status())
            elif isinstance(request, api.ListClients):
                state = msgspec.structs.replace(
                    self._replica.state, clients=self._replica.certificates.get_clients(self._replica.state)
                )
                self._reply(
                    requester,
                    status.list_clients(state, self._leadership.run_leader, self._leadership.client_profiles),
                )
            elif isinstance(request, api.ReadLastState):
                self._reply(
                    requester,
                    api.Blob(memoryview(b""), status.find_last_state(self._replica.state, request.run_id)),
                )
            elif isinstance(request, api.ListRuns):
                self._reply(requester, status.list_runs(self._replica.state))
            else:
                assert not isinstance(request, api.ReadBlob), "the gateway answers it"
                run = proposer.proposed.run
                if run and not run.is_stopped and starts_run_at_once(request, proposer.proposed):
                    self._task.check_final_evaluation(run)
                if run and self._task.prepared and self._task.prepared.run_id == run.run_id:
                    check_task_files(request, run, self._task.prepared, self._task.build, self._environment)
                if not is_repeated(request, proposer.proposed):
                    check_requested_hours(request, proposer.proposed, self._environment.get_wall_time())
                self._awaiting_commit.add(requester)
                self._queued_changes[requester] = functools.partial(
                    self._handle_request, requester, operator, request
                )
                on_proposed = functools.partial(
                    self._await_change, requester, proposer, proposer.proposed.run
                )
                propose_change(request, operator, proposer, self._leadership.run_leader, on_proposed)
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
            self._leadership.end_run_leadership()
        proposer.call_when_committed(lambda: self._confirm_change(requester))

    def _confirm_change(self, requester: _Requester) -> None:
        if requester in self._awaiting_commit:
            self._reply(requester, api.Done())

    def _collect_evidence(self) -> api.CommitEvidence:
        state, consensus_status = self._replica.state, self._replica.consensus_status
        evidence = api.CommitEvidence(
            self._replica.replica_id,
            api.LogContents(),
            0,
            dict(self.client_heads),
            self._environment.get_time() - self._start_time,
            consensus_status.role == "recovering",
            unreachable_ids=consensus_status.unreachable_ids,
        )
        if not consensus_status.has_diverged:  # Otherwise no replica will copy its log.
            evidence.log = summarize_log(state, self._environment)
            evidence.commit_index = max(state.applied_index, consensus_status.gap_commit_index)
            if run := state.run:
                evidence.own_head = ChainHead(run.run_id, run.step_count, run.chain_hash)
        return evidence

    def _read_ledger(self, request: api.ReadLedger) -> api.LedgerPage:
        """A failed read starts a repair. Meanwhile the operator reads from another replica."""
        if self._replica.consensus_status.has_diverged:
            raise GpslError(f"replica {self._replica.replica_id} has the ledger of another history")
        try:
            return self._read_ledger_page(max(request.first_index, 1))
        except CorruptLogError as error:
            self._environment.send_to_consensus(consensus.VerifyEntry(error.index))
            raise

    def _read_ledger_page(self, first_index: int) -> api.LedgerPage:
        entries, page_bytes, last_index = [], 0, self._replica.state.applied_index
        for entry in self._environment.read_entries(first_index, last_index):
            entries.append(entry)
            if (page_bytes := page_bytes + len(entry.payload)) >= LEDGER_PAGE_BYTES:
                break
        if not entries:
            raise GpslError(f"replica {self._replica.replica_id} has not applied entry {first_index}")
        return api.LedgerPage(entries)

    def _reply(self, requester: _Requester, reply: api.OperatorReply) -> None:
        self._awaiting_commit.discard(requester)
        self._queued_changes.pop(requester, None)
        gateway, connection_id = requester
        self._environment.send_to_gateway(gateway, local.ReplyToOperator(connection_id, reply))
