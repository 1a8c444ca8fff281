"""No command trains the imported Task once its files have other code."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.abandonment import plan_successor
from gpsl.replica.coordinator.task_preparation import HANDOVER_TIMEOUT_S
from gpsl.replica.messages import trainer_messages as trainer
from gpsl.settings import RunSettings
from tests.replica.coordinator.test_operator_requests import Replica

SOURCE = b"RATE = 0.1\n"
EDITED_SOURCE = b"RATE = 0.2\n"
BUILD = commands.Build("", "", "", True, "cpu", task_digest="old")
REQUESTS = [
    api.ResumeRun(),
    api.PauseRun(5),
    api.ContinueRun(b"id", learning_rate_factor=0.5),
    api.ContinueRun(b"id", epochs=1),
    api.AcceptBuild(0, BUILD),
]


def build_paused_replica(content):
    """Reading the Task's file returns or raises `content`."""
    replica = Replica()
    replica.start_run()
    replica.send_request(api.PauseRun())
    prepared = replace(
        replica.coordinator.task.prepared, task_digest="old", task_sources={"/task.py": SOURCE}
    )
    replica.send_trainer_reply(prepared)
    replica.send_trainer_reply(trainer.TrainerStarted(BUILD))
    replica.coordinator._environment.read_task_file = Mock(side_effect=[content])
    return replica


@pytest.mark.parametrize("operator_request", REQUESTS)
def test_changed_code_is_refused_by_name(operator_request):
    replica = build_paused_replica(EDITED_SOURCE)
    index = replica.state.applied_index
    assert "/task.py has changed" in replica.send_request(operator_request).detail
    assert replica.state.applied_index == index


@pytest.mark.parametrize("operator_request", REQUESTS)
@pytest.mark.parametrize("content", [SOURCE, b"# Tuned.\r\nRATE = 0.1\r\n", FileNotFoundError()])
def test_file_without_other_code_is_accepted(operator_request, content):
    assert build_paused_replica(content).send_request(operator_request) == api.Done()


@pytest.mark.parametrize("operator_request", REQUESTS)
@pytest.mark.parametrize(("digest", "is_refused"), [(b"old", False), (b"", False), (b"new", True)])
def test_changed_data_file_is_refused_by_name(operator_request, digest, is_refused):
    replica = build_paused_replica(SOURCE)
    prepared = replica.coordinator.task.prepared
    prepared.data_digests = {"labels.json": b"old".hex()}
    prepared.data_paths = {"log": "/log", "labels.json": "/labels.json"}
    replica.coordinator._environment.hash_task_file = {"/labels.json": digest}.__getitem__
    reply = replica.send_request(operator_request)
    assert "/labels.json has changed" in reply.detail if is_refused else reply == api.Done()


@pytest.mark.parametrize("operator_request", [api.PauseRun(), api.PauseRun(0), api.StopRun()])
def test_changed_code_does_not_prevent_a_pause_or_a_stop(operator_request):
    assert build_paused_replica(EDITED_SOURCE).send_request(operator_request) == api.Done()


def test_other_limits_import_the_changed_code():
    replica = build_paused_replica(EDITED_SOURCE)
    for state in (replica.state, replica.coordinator.leadership.proposer.proposed):
        state.run.schedule = None
    assert replica.send_request(api.ContinueRun(b"id", epochs=2)) == api.Done()
    assert replica.coordinator.get_status().is_loading_task


def test_leader_with_old_code_accepts_the_build_of_a_restarted_replica():
    replica = build_paused_replica(EDITED_SOURCE)
    assert replica.send_request(api.AcceptBuild(1, replace(BUILD, task_digest="new"))) == api.Done()
    assert replica.send_request(api.ResumeRun()) == api.Done()
    assert "does not train" in replica.coordinator.get_status().problem


def restart_finished_replica(replica_count, has_evaluation=False, **changes):
    """The Task that the replica loads after the run has finished differs by `changes`."""
    replica = Replica(has_validation=True)
    replica.coordinator.replicas = Mock(voter_ids=range(replica_count))
    replica.start_run()
    if has_evaluation:
        replica.commit_commands(commands.RecordEvaluation(0, 1, {"loss": 1.0}, [], []))
    prepared = replace(replica.coordinator.task.prepared, task_digest="old")
    replica.send_trainer_reply(prepared)
    replica.send_trainer_reply(trainer.TrainerStarted(BUILD))
    replica.finish_run()
    replica.coordinator.handle_worker_restart()
    replica.send_trainer_reply(trainer.TrainerStarted(BUILD))
    replica.send_trainer_reply(replace(prepared, **changes))
    return replica


@pytest.mark.parametrize("task_digest", ["old", "new"])
def test_only_the_recorded_code_evaluates_a_finished_run(task_digest):
    replica = restart_finished_replica(1, task_digest=task_digest)
    if task_digest == "old":
        assert replica.coordinator.leadership.run_leader.evaluation and not replica.state.run.evaluation
    else:
        assert "other code" in replica.state.run.evaluation.error
        assert replica.send_request(api.StartRun(b"second", RunSettings())) == api.Done()


@pytest.mark.parametrize("has_validation", [True, False])
def test_leader_with_other_code_waits_for_a_handover_before_the_final_evaluation_fails(has_validation):
    replica = restart_finished_replica(3, True, task_digest="new", has_validation=has_validation)
    replica.now += HANDOVER_TIMEOUT_S - 1
    assert "final evaluation" in replica.send_request(api.StartRun(b"second", RunSettings())).detail
    assert "other code" in replica.health_reports[-1].problem and replica.state.run.evaluation.step == 0
    replica.now += 1
    replica.commit_proposals()
    assert "other code" in replica.state.run.evaluation.error
    assert not replica.coordinator.get_status().problem
    assert replica.send_request(api.StartRun(b"second", RunSettings())) == api.Done()


def test_other_code_is_no_problem_without_any_validation():
    replica = restart_finished_replica(3, task_digest="new", has_validation=False)
    assert not (replica.health_reports[-1].problem or replica.state.run.evaluation)
    assert replica.send_request(api.StartRun(b"second", RunSettings())) == api.Done()


@pytest.mark.parametrize("has_evaluation", [True, False])
def test_task_that_fails_to_load_keeps_the_final_evaluation_until_a_stop(has_evaluation):
    replica = restart_finished_replica(1, has_evaluation)
    replica.coordinator.handle_worker_restart()
    replica.send_trainer_reply(trainer.TrainerStarted(BUILD))
    replica.send_trainer_reply(trainer.TrainerFailed(None, "no such file", run_id=b"first"))
    request = api.StartRun(b"second", RunSettings())
    assert "cannot load" in str(replica.send_request(request))
    assert [replica.send_request(r) for r in (api.StopRun(), request)] == [api.Done()] * 2


@pytest.mark.parametrize("task_digest", ["old", "edited"])
def test_successor_of_an_abandoned_run_trains_only_its_code(task_digest):
    replica = build_paused_replica(SOURCE)
    proposer = replica.coordinator.leadership.proposer
    for run in (replica.state.run, proposer.proposed.run):
        run.initialization = Mock(pipeline=Mock(may_abandon_run=True))
    proposer.propose(plan_successor(proposer.proposed.run, "the trial failed"))
    prepared = replica.coordinator.task.prepared
    replica.commit_proposals()
    replica.send_trainer_reply(replace(prepared, run_id=replica.state.run.run_id, task_digest=task_digest))
    assert replica.state.run.predecessor
    assert ("does not train" in replica.coordinator.get_status().problem) == (task_digest == "edited")
    assert (replica.coordinator.leadership.run_leader is None) == (task_digest == "edited")
