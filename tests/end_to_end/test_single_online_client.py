"""Runs with a row store on three real replicas, while at most one client is online."""

import itertools
import shutil
import time

import pytest

from gpsl.client.upload_records import read_upload_records
from gpsl.ledger import commands
from tests.end_to_end.cluster import CLIENT_COUNT, Cluster, assert_same_result

pytestmark = pytest.mark.slow

STORE = {"max_prefetch_bytes": 2**24}
TURN_S = 0.5
TIMEOUT_S = 240


@pytest.fixture(scope="module")
def replicated_cluster(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("tests.end_to_end.cluster.TASK_NAME", "tests.end_to_end.converged_task:ConvergedTask")
        with Cluster(tmp_path_factory.mktemp("cluster"), replica_count=3) as cluster:
            yield cluster


def rotate_clients_until(cluster, predicate):
    """Start one client at a time, until the leader's status satisfies `predicate`."""
    deadline = time.monotonic() + TIMEOUT_S
    for turn in itertools.count():
        cluster.act_on_clients("kill", range(CLIENT_COUNT))
        status = cluster.wait_until(lambda _: True)
        assert not status.run.error and time.monotonic() < deadline, status
        if predicate(status):
            return status
        cluster.act_on_clients("start", [turn % CLIENT_COUNT])
        cluster.sleep(TURN_S * (1 + turn // CLIENT_COUNT))  # A slow host needs longer turns.


def test_epochs_validation_a_pause_and_a_failover_need_no_two_clients_together(replicated_cluster):
    cluster = replicated_cluster
    task = {"variant": "frozen_client", "unreadable": {"0": [7, 100, 239], "2": [0]}}
    expected = cluster.train(task, epochs=3)
    cluster.wait_until(lambda status: not status.awaits_final_evaluation)
    expected_evaluation = cluster.finish_run().list_commands(commands.RecordEvaluation)[-1]

    cluster.act_on_clients("kill", range(CLIENT_COUNT))
    cluster.start_run(task, pause_step=60, is_awaited=False, epochs=3, **STORE)
    leader = rotate_clients_until(cluster, lambda status: status.run.phase == "paused").replica_id
    cluster.processes.kill_replica(leader)
    shutil.rmtree(cluster.directory.get_replica_state(leader))
    cluster.resume_run()
    rotate_clients_until(cluster, lambda s: s.run.phase == "finished" and not s.awaits_final_evaluation)
    cluster.processes.start_replica(leader)
    cluster.act_on_clients("start", range(CLIENT_COUNT))  # The audit needs their chains.
    result = cluster.finish_run()
    assert_same_result(result, expected)
    assert result.audit.dropped_samples == 3 * 4 and not result.list_departures()
    assert result.list_commands(commands.RecordEvaluation)[-1] == expected_evaluation
    assert len(expected_evaluation.clients) == CLIENT_COUNT


def test_audit_passes_if_the_last_client_update_changes_only_the_average(replicated_cluster):
    """At a depth of 2, the first stored window has the weights before that update."""
    result = replicated_cluster.train(client_training_fraction=0.3, ema_decay=0.9, **STORE)
    replicated_cluster.wait_until(lambda status: not status.awaits_final_evaluation)
    commits = result.list_commands(commands.CommitWindow)
    assert commits[4].row_checksum is None and commits[-2].row_checksum is not None


def test_finished_client_layers_need_no_two_clients_together(replicated_cluster):
    cluster = replicated_cluster
    settings = {"window_steps": 1, "pipeline_depth": 1, "epochs": 2}
    settings |= {"client_training_fraction": 0.2, "ema_decay": 0.9}
    expected = cluster.train(**settings)
    cluster.wait_until(lambda status: not status.awaits_final_evaluation)
    commits = expected.list_commands(commands.CommitWindow)
    last_trained_step = sum(commit.step_count for commit in commits if commit.row_checksum is None)
    assert 10 < last_trained_step < 30

    cluster.start_run(pause_step=last_trained_step, **settings, **STORE)
    cluster.act_on_clients("kill", range(CLIENT_COUNT))
    cluster.resume_run()
    rotate_clients_until(cluster, lambda s: s.run.phase == "finished" and not s.awaits_final_evaluation)
    cluster.act_on_clients("start", range(CLIENT_COUNT))
    result = cluster.finish_run()
    assert_same_result(result, expected)
    assert not result.list_commands(commands.RecordEvaluation)[-1].missing_clients
    for client in range(CLIENT_COUNT):  # A changed average costs no second upload.
        files = read_upload_records(cluster.directory.records / str(client) / cluster.run_id.hex())
        versions = {record.weights_version for _, records in files for record in records}
        assert len(versions) == 1
