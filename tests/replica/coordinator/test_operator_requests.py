"""The leader checks every precondition of a request, and no request or trainer reply ends it."""

from collections import deque
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from gpsl.consensus import interface as consensus
from gpsl.ledger import commands
from gpsl.ledger.state import ClusterState
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.core import Coordinator
from gpsl.replica.coordinator.epoch.opener import PendingInitialization
from gpsl.replica.coordinator.step.row_changes import RowChanges
from gpsl.replica.messages import trainer_messages as trainer
from gpsl.replica.messages.gateway_messages import FromOperator, ReplyToOperator, StartRunWithBlobs
from gpsl.schedule.memory import TensorSizes
from gpsl.settings import PipelineSettings, RunSettings, TrainingSettings, WindowSchedule
from gpsl.transport.shared_buffer import build_blob
from tests.consensus.replica_sets import build_set
from tests.simulations.cluster.model import FINGERPRINT, LAYOUT

DIGEST = bytes(32)


class Replica:
    """A `Coordinator` whose proposals commit at once."""

    def __init__(self, role="leader", has_validation=False):
        self.now, self.payloads, self.replies, self.has_validation = 0.0, deque(), [], has_validation
        environment = Mock(gateway_count=1, get_time=lambda: self.now, read_blob=lambda _: bytes(4))
        environment.get_wall_time = environment.get_time
        environment.send_to_consensus, environment.send_to_gateway = self._add_proposal, self._add_reply
        self.state, self.health_reports = ClusterState(), []
        self.coordinator = Coordinator(0, self.state, [("North", 1), ("South", 1)], environment)
        self.coordinator.handle_consensus_output(consensus.ConsensusStatus(role, 1, 0))
        self.commit_proposals()

    def _add_proposal(self, message):
        if isinstance(message, consensus.Propose):
            self.payloads.append(message.payload)
        elif isinstance(message, consensus.ReportHealth):
            self.health_reports.append(message)

    def _add_reply(self, gateway, command):
        if isinstance(command, ReplyToOperator):
            self.replies.append(command.reply)

    def commit_proposals(self):
        self.coordinator.process_changes()
        while self.payloads:
            entry = consensus.Entry(
                index=self.state.applied_index + 1, term=1, payload=self.payloads.popleft()
            )
            self.coordinator.handle_consensus_output(consensus.Committed([entry]))
            self.coordinator.process_changes()

    def commit_commands(self, *new_commands):
        for command in new_commands:
            self.coordinator.leadership.proposer.propose(command)
        self.commit_proposals()

    def send_request(self, request):
        self.coordinator.handle_gateway_events(0, [FromOperator(5, "operator", request)])
        self.coordinator.operator_requests.reads.release_reads()
        self.commit_proposals()
        return self.replies.pop() if self.replies else None

    def send_trainer_reply(self, reply):
        self.coordinator.handle_trainer_reply(reply)
        self.commit_proposals()

    def start_run(self, run_id=b"first", is_initialized=True):
        """The run has an open trial, and North has all samples but 4."""
        assert self.send_request(api.StartRun(run_id, RunSettings(TrainingSettings(8)))) == api.Done()
        if is_initialized:
            pipeline, schedule = PipelineSettings(trial=True), WindowSchedule(1, 1, awaits_verdict=True)
            self.commit_commands(
                commands.InitializeRun(FINGERPRINT, LAYOUT, pipeline, 13, 4, DIGEST, DIGEST, schedule),
                commands.OpenEpoch(0, [commands.Allocation(0, count, DIGEST) for count in (100, 4)], b""),
            )
        sizes = TensorSizes(0, 4, 4, 8)
        self.send_trainer_reply(
            trainer.Prepared(run_id, FINGERPRINT, sizes, self.has_validation, gradient_sizes=(1,))
        )

    def finish_run(self):
        for state in (self.state, self.coordinator.leadership.proposer.proposed):
            state.run.settings = RunSettings(TrainingSettings(8, max_steps=3))
            state.run.step_count = 3
        self.coordinator.leadership.run_leader.discard_speculation()


@pytest.mark.parametrize(
    "request_type",
    [api.StopRun, api.PauseRun, api.ResumeRun, lambda **fields: api.DropClients(["North"], **fields)],
)
def test_repeated_request_does_not_reach_the_next_run(request_type):
    replica = Replica()
    replica.start_run()
    replica.send_request(api.StopRun())
    replica.start_run(b"second")
    index = replica.state.applied_index
    reply = replica.send_request(request_type(run_id=b"first".hex()))
    assert isinstance(reply, api.Done if request_type is api.StopRun else api.Failed)
    assert replica.state.applied_index == index


def test_stop_of_a_finished_run_is_final():
    replica = Replica()
    replica.start_run()
    replica.finish_run()
    assert replica.send_request(api.StopRun()) == api.Done()
    assert "must not be stopped" in replica.send_request(api.ContinueRun(b"id", 2, 9)).detail
    assert replica.coordinator.get_status().run.phase == "finished"


@pytest.mark.parametrize("is_task_loaded", [True, False])
def test_new_run_does_not_cancel_the_final_evaluation(is_task_loaded):
    replica = Replica(has_validation=True)
    replica.start_run()
    replica.finish_run()
    if not is_task_loaded:
        replica.coordinator.handle_worker_restart()
    assert replica.coordinator.get_status().awaits_final_evaluation
    assert "final evaluation" in replica.send_request(api.StartRun(b"second", RunSettings())).detail


def test_renewal_lifts_neither_a_revocation_nor_a_drop():
    replica = Replica()
    replica.start_run(is_initialized=False)
    replica.send_request(api.RevokeClient("North"))
    assert "is revoked" in replica.send_request(api.RegisterClients([("North", 2)], False, "renew")).detail
    replica.send_request(api.DropClients(["South"]))
    assert replica.send_request(api.RegisterClients([("South", 2)], True, "renew")) == api.Done()
    assert [client.serials for client in replica.state.clients] == [[], [2]]
    assert not replica.state.run.departures[1].may_return


@pytest.mark.parametrize(
    ("first_request", "later_request"),
    [
        (api.RegisterClients([("North", 2)], request_id=b"id"), api.RevokeClient("North")),
        (api.RegisterClients([("North", 2)], request_id=b"id"), api.RegisterClients([("North", 3)], True)),
        (api.RevokeClient("North", b"id"), api.RegisterClients([("North", 2)])),
        (api.DropClients(["North"], request_id=b"id"), api.RegisterClients([("North", 2)])),
        (api.ResumeRun(request_id=b"id"), api.PauseRun()),
        (api.PauseRun(request_id=b"id"), api.ResumeRun()),
        (
            api.ChangeSettings({"max_drop_fraction": 1.0}, request_id=b"id"),
            api.ChangeSettings({"max_drop_fraction": 0.0}),
        ),
    ],
)
def test_retried_request_does_not_undo_a_later_one(first_request, later_request):
    replica = Replica()
    replica.start_run(is_initialized=False)
    for request in (first_request, later_request):
        index = replica.state.applied_index
        assert replica.send_request(request) == api.Done()
        assert replica.state.applied_index > index
    snapshot = replica.state.encode_snapshot()
    assert replica.send_request(first_request) == api.Done()
    assert replica.state.encode_snapshot() == snapshot
    assert ClusterState.decode_snapshot(snapshot).request_ids == [b"id"]


@pytest.mark.parametrize(
    ("redundant_request", "later_request"),
    [
        (api.DropClients(["North"]), api.RegisterClients([("North", 2)])),
        (api.ChangeSettings({"max_drop_fraction": 1.0}), api.ChangeSettings({"max_drop_fraction": 0.0})),
        (api.PauseRun(), api.ResumeRun()),
        (api.ResumeRun(), api.PauseRun()),
        (api.RevokeClient("North"), api.RegisterClients([("North", 2)])),
    ],
)
def test_retried_redundant_request_does_not_undo_a_later_one(redundant_request, later_request):
    replica, identified_request = Replica(), replace(redundant_request, request_id=b"id")
    replica.start_run(is_initialized=False)
    for request in (redundant_request, identified_request, later_request):
        assert replica.send_request(request) == api.Done()
    snapshot = replica.state.encode_snapshot()
    assert replica.send_request(identified_request) == api.Done()
    assert replica.state.encode_snapshot() == snapshot


def test_accepted_absence_exempts_the_missed_samples_of_returned_clients():
    replica = Replica()
    replica.start_run()
    for state in (replica.state, replica.coordinator.leadership.proposer.proposed):
        state.run.epoch.guarded_missed_counts[0] = 5
    assert replica.send_request(api.AcceptLoss(api.GuardedLoss(["South"]), request_id=b"id")) == api.Done()
    assert replica.state.run.departures[1].reason == "accepted" and replica.state.request_ids == [b"id"]
    assert not replica.state.run.epoch.guarded_missed_counts


@pytest.mark.parametrize("is_already_accepted", [False, True])
def test_retried_acceptance_does_not_drop_a_returned_client(is_already_accepted):
    replica, request = Replica(), api.AcceptLoss(api.GuardedLoss(["South"]), request_id=b"id")
    replica.start_run(is_initialized=False)
    if is_already_accepted:
        replica.send_request(api.AcceptLoss(request.loss, request_id=b"other"))
    assert replica.send_request(request) == api.Done()
    for state in (replica.state, replica.coordinator.leadership.proposer.proposed):
        del state.run.departures[1]
    assert replica.send_request(request) == api.Done()
    assert not replica.state.run.departures


@pytest.mark.parametrize(("step", "expected_error"), [(None, "diverged"), (0, "diverged"), (1, "")])
def test_only_a_resumption_clears_the_error(step, expected_error):
    replica = Replica()
    replica.start_run(is_initialized=False)
    replica.commit_commands(commands.PauseRun(0, "diverged"))
    assert replica.send_request(api.PauseRun(step)) == api.Done()
    assert replica.state.run.error == expected_error


@pytest.mark.parametrize("name", ["West", "west"])
def test_only_one_of_two_concurrent_additions_registers(name):
    replica = Replica()
    for _ in range(2):
        assert replica.send_request(api.RegisterClients([("West", 1)], purpose="add")) == api.Done()
    assert (
        "already registered" in replica.send_request(api.RegisterClients([(name, 2)], purpose="add")).detail
    )


def test_largest_seed_starts_a_run_from_initial_weights():
    replica, settings = Replica(), RunSettings(TrainingSettings(seed=2**53))
    assert replica.send_request(StartRunWithBlobs(b"id", settings, weights=build_blob([b"w"]))) == api.Done()
    assert replica.state.run.settings.training.sample_order_seed > 2**53


@pytest.mark.parametrize(
    "settings",
    [RunSettings(TrainingSettings(0)), RunSettings(task={"a": 2**70}), RunSettings(task={"a": "\udce9"})],
)
def test_command_that_the_ledger_cannot_store_is_refused(settings):
    replica = Replica()
    assert "cannot store StartRun" in replica.send_request(api.StartRun(b"id", settings)).detail
    replica.start_run()


def test_continuation_with_too_many_steps_is_refused():
    replica = Replica()
    replica.start_run()
    replica.send_request(api.PauseRun())
    assert "a run has at most" in replica.send_request(api.ContinueRun(b"id", 2**53)).detail


def test_initial_state_that_is_not_finite_pauses_a_run_with_a_trial():
    replica = Replica()
    replica.start_run(is_initialized=False)
    initialization = PendingInitialization(7, LAYOUT, PipelineSettings(trial=True), 13)
    replica.coordinator.leadership.run_leader.opener.initialization = initialization
    replica.send_trainer_reply(trainer.TrainerFailed(7, "not finite", abandons_run=True))
    assert (replica.state.run.run_id, replica.state.run.error) == (b"first", "not finite")


def test_queued_pause_reaches_the_successor_of_a_diverged_trial(monkeypatch):
    replica = Replica()
    replica.start_run()
    monkeypatch.setattr(RowChanges, "process_queue", lambda _: None)
    assert replica.send_request(api.PauseRun(run_id=b"first".hex())) is None
    attempt = replica.coordinator.leadership.run_leader.pipeline.training_pass
    replica.send_trainer_reply(trainer.TrainerFailed(attempt, "not finite", abandons_run=True))
    assert replica.replies == [api.Done()]
    assert replica.state.run.predecessor.reason == "not finite" and replica.state.run.is_paused


def test_trial_without_samples_is_abandoned_once():
    replica = Replica()
    replica.start_run()
    assert replica.send_request(api.DropClients(["North"])) == api.Done()
    assert "samples ran out" in replica.state.run.predecessor.reason and len(replica.state.past_runs) == 1


def test_build_without_the_task_code_is_not_accepted():
    replica, fields = Replica(), ("", "", "", True, "cpu")
    replica.start_run()
    replica.commit_commands(commands.RecordBuild(0, 0, commands.Build(*fields, task_digest="code")))
    assert "has not loaded" in replica.send_request(api.AcceptBuild(1, commands.Build(*fields))).detail


@pytest.mark.parametrize("hosts", ["abd", "xyz"])
def test_replicas_of_another_cluster_are_not_reported(hosts):
    environment = Mock(gateway_count=1, bundle_replicas=build_set("abc"))
    coordinator = Coordinator(0, ClusterState(), [], environment)
    coordinator.handle_consensus_output(consensus.ReplicasChanged(build_set(hosts)))
    assert coordinator.get_status().replicas == build_set(hosts if "a" in hosts else "abc")


def test_task_error_of_an_earlier_run_is_ignored():
    replica = Replica()
    replica.start_run(b"second", is_initialized=False)
    replica.send_trainer_reply(trainer.TrainerFailed(None, "no such file", run_id=b"first"))
    assert replica.coordinator.get_status().problem == ""


def test_record_of_waiting_does_not_reset_the_commit_age():
    replica = Replica()
    replica.start_run()
    replica.now = 100.0
    replica.commit_commands(commands.RecordActivity({}))
    assert replica.coordinator.get_status().leader.commit_age_s == 100


def test_follower_logs_events(caplog):
    replica = Replica(role="follower")
    for command in (commands.RegisterClients([("North", 1)]), commands.RevokeClient(0)):
        replica.payloads.append(commands.encode_record(command, 0.0))
    replica.commit_proposals()
    assert "client 'North' is revoked (ledger entry 2)" in caplog.text


def test_task_error_ends_when_the_run_is_stopped():
    replica = Replica()

    def get_health():
        replica.coordinator._report_health()
        report = replica.health_reports[-1]
        return report.is_ready, report.problem, replica.coordinator.get_status().problem

    for run_id in (b"first", b"second"):
        replica.send_request(api.StartRun(run_id, RunSettings()))
        assert get_health() == (False, "", "loading the Task")
        replica.send_trainer_reply(trainer.TrainerFailed(None, "no such file", run_id=run_id))
        assert get_health() == (False, "no such file", "no such file")
        replica.send_request(api.StopRun())
        assert get_health() == (True, "", "")
