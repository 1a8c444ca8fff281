"""A leader that cannot work, on real processes. The simulation in test_liveness.py checks the timing."""

import contextlib
import json
from pathlib import Path

import psutil
import pytest

from gpsl.protocol import operator_messages as api
from tests.end_to_end import blocking_task
from tests.end_to_end import cluster as cluster_module
from tests.end_to_end.cluster import CLIENT_COUNT, Cluster, assert_same_result


@pytest.fixture(scope="module")
def replicated(tmp_path_factory):
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(cluster_module, "TASK_NAME", blocking_task.TASK_NAME)
        with Cluster(tmp_path_factory.mktemp("cluster"), replica_count=3) as cluster:
            yield cluster


@pytest.fixture(scope="module")
def task(tmp_path_factory):
    directory = tmp_path_factory.mktemp("task")
    paths = {"request_path": str(directory / "request"), "failing_pids_path": str(directory / "pids")}
    return {"is_random": True, **paths}


@pytest.fixture(scope="module")
def expected(replicated, task):
    return replicated.train(task)


@pytest.fixture
def leader(replicated, task, expected):
    """Yield the leader's status in a paused run. The test finishes the run, whose result must not change."""
    replicated.start_run(task, pause_step=10)
    wait_until_healthy(replicated)
    yield replicated.wait_for_pause()
    assert_same_result(replicated.finish_run(), expected)


def wait_until_healthy(cluster):
    def is_healthy(status):
        return not isinstance(status, str) and status.role in ("leader", "follower") and not status.problem

    cluster.poll_until(lambda: all(map(is_healthy, cluster.get_statuses())))


def find_process(cluster, replica, name):
    coordinator = psutil.Process(cluster.processes._replicas[replica].process.pid)
    return next((child for child in coordinator.children() if name in child.cmdline()), coordinator)


@contextlib.contextmanager
def stop_process(process):
    process.suspend()
    try:
        yield
    finally:
        process.resume()


def block_next_step(task, duration_s):
    with open(task["request_path"], "w") as file:
        file.write(str(duration_s))


@contextlib.contextmanager
def fail_devices(task, pids):
    path = Path(task["failing_pids_path"])
    path.write_text(json.dumps(pids))
    try:
        yield
    finally:
        path.unlink()


def read_log(cluster, replica):
    return (cluster.directory.logs / f"replica-{replica}.log").read_text()


def wait_for_end(cluster):
    return cluster.wait_until(lambda status: status.run.phase == "finished")


@pytest.mark.parametrize(
    "name",
    ["trainer", *(pytest.param(name, marks=pytest.mark.slow) for name in ("gateway-0", "coordinator"))],
)
def test_stopped_process_of_the_leader_causes_a_takeover(replicated, leader, name):
    with stop_process(find_process(replicated, leader.replica_id, name)):
        replicated.resume_run()
        assert wait_for_end(replicated).replica_id != leader.replica_id
    assert f"the {name} process has not run" in read_log(replicated, leader.replica_id)


@pytest.mark.slow
def test_leader_with_a_stopped_consensus_process_answers_no_read(replicated, leader):
    def call_old_leader(request):
        return replicated.run(replicated.operator.call_replica(leader.replica_id, request))

    with stop_process(find_process(replicated, leader.replica_id, "consensus")):
        assert call_old_leader(api.ListRuns()) == api.NotLeader()
        replicated.resume_run()
        status = wait_for_end(replicated)
        assert call_old_leader(api.GetStatus()).role == "unresponsive"
        for _ in range(10):
            assert len(replicated.run(replicated.operator.read_ledger())) >= status.applied_index


def test_device_error_causes_a_takeover_and_a_new_trainer(replicated, leader, task):
    trainer = find_process(replicated, leader.replica_id, "trainer")
    with fail_devices(task, [trainer.pid]):
        replicated.resume_run()
        status = replicated.wait_until(lambda status: status.run.phase == "finished" or status.run.error)
    assert (status.run.error, status.replica_id != leader.replica_id) == ("", True)
    replicated.poll_until(lambda: not trainer.is_running())
    assert "device failed: RuntimeError: CUDA error" in read_log(replicated, leader.replica_id)


@pytest.mark.slow
def test_device_error_on_every_replica_pauses_the_run_until_it_is_resumed(replicated, leader, task):
    with fail_devices(task, None):
        replicated.resume_run()
        assert "CUDA error" in replicated.wait_until(lambda status: status.run.error).run.error
    replicated.resume_run()


@pytest.mark.slow
def test_leader_without_clients_is_replaced(replicated, leader):
    replicated.run(replicated.processes.set_partitioned_replicas({leader.replica_id}))
    replicated.resume_run()
    assert wait_for_end(replicated).replica_id != leader.replica_id
    replicated.run(replicated.processes.set_partitioned_replicas(set()))
    assert "but not this one" in read_log(replicated, leader.replica_id)


@pytest.mark.slow
def test_outage_of_the_clients_causes_no_election(replicated, leader):
    with replicated.freeze_clients(range(CLIENT_COUNT)):
        replicated.resume_run()
        replicated.wait_until(lambda status: status.leader.commit_age_s > 25)
    assert wait_for_end(replicated).term == leader.term


@pytest.mark.slow
def test_long_step_causes_no_election(replicated, leader, task):
    block_next_step(task, 24)
    replicated.resume_run()
    replicated.wait_until(lambda status: status.leader.trainer_busy_s > 15)
    assert wait_for_end(replicated).term == leader.term


@pytest.mark.slow
def test_hung_step_causes_a_takeover_and_a_new_trainer(replicated, leader, task):
    trainer = find_process(replicated, leader.replica_id, "trainer")
    consensus = find_process(replicated, leader.replica_id, "consensus")
    block_next_step(task, 10_000)
    replicated.resume_run()
    assert wait_for_end(replicated).replica_id != leader.replica_id
    wait_until_healthy(replicated)
    assert consensus.is_running() and not trainer.is_running()
    assert "exceeds its deadline" in read_log(replicated, leader.replica_id)


@pytest.mark.slow
@pytest.mark.timeout(400)
def test_hung_coordinator_and_consensus_processes_end_their_replicas(replicated, leader):
    for name in ("coordinator", "consensus"):
        process = find_process(replicated, (leader.replica_id + 1) % 3, name)
        process.suspend()
        replicated.sleep(60)
        replicated.poll_until(lambda process=process: not process.is_running())
        wait_until_healthy(replicated)
    replicated.resume_run()
