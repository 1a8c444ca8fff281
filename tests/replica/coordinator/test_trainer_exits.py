"""Only repeated exits of the trainer in one operation count against the Task."""

import pytest

from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.health.trainer_exits import MAX_EXIT_COUNT
from tests.consensus.replica_sets import build_set
from tests.replica.coordinator.test_operator_requests import Replica


def replace_trainer(replica, prepared=None):
    for _ in range(2):
        replica.coordinator.handle_trainer_exit(-11)
    replica.coordinator.handle_worker_restart()
    replica.commit_proposals()
    if prepared:
        replica.send_trainer_reply(prepared)


@pytest.fixture
def replica():
    replica = Replica()
    replica.coordinator.replicas = build_set("a")
    replica.start_run()
    return replica


def test_repeated_exits_at_one_step_pause_the_run(replica):
    prepared = replica.coordinator.task.prepared
    for _ in range(MAX_EXIT_COUNT):
        assert not replica.state.run.is_paused
        replace_trainer(replica, prepared)
    assert "exited with code -11" in replica.coordinator.get_status().run.error


def test_exits_in_a_pause_are_no_error(replica):
    replica.send_request(api.PauseRun())
    for _ in range(MAX_EXIT_COUNT):
        replace_trainer(replica, replica.coordinator.task.prepared)
    assert not replica.coordinator.get_status().run.error


def test_task_that_ends_each_load_is_not_loaded_again_until_the_next_run(replica):
    task = replica.coordinator.task
    for _ in range(1 + MAX_EXIT_COUNT):
        assert not task.prepare_error
        replace_trainer(replica)
    assert "whenever it loaded the Task" in replica.coordinator.get_status().problem
    replica.send_request(api.StopRun())
    assert not replica.coordinator.get_status().problem
    replica.start_run(b"second")
    assert task.is_ready and not task.prepare_error


@pytest.mark.parametrize("completed_loads", [(True, True, True), (True, False, True), (False, True, False)])
def test_task_of_a_stopped_run_is_not_loaded_again_after_repeated_exits(replica, completed_loads):
    task = replica.coordinator.task
    prepared = task.prepared
    replica.send_request(api.StopRun())
    for is_loaded in completed_loads:
        assert not task.prepare_error
        task.prepared = None
        if is_loaded:
            replica.send_trainer_reply(prepared)
        replace_trainer(replica)
    assert task.prepare_error and task.prepared is None
    assert task.is_ready and not replica.coordinator.get_status().problem
    replica.start_run(b"second")
    assert task.is_ready and not task.prepare_error


def test_task_of_a_paused_run_is_not_loaded_again_until_the_resumption(replica):
    task = replica.coordinator.task
    prepared = task.prepared
    replica.send_request(api.PauseRun())
    for _ in range(MAX_EXIT_COUNT):
        assert not task.prepare_error
        replica.send_trainer_reply(prepared)
        replace_trainer(replica)
    assert "whenever it loaded the Task" in replica.coordinator.get_status().problem
    assert replica.send_request(api.ResumeRun()) == api.Done()
    replica.send_trainer_reply(prepared)
    assert replica.coordinator.leadership.run_leader and not replica.state.run.is_paused
