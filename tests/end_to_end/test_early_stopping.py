"""Early stopping does not depend on timing, on real processes."""

import pytest

from gpsl.ledger.commands import RecordEvaluation
from gpsl.replica.coordinator.evaluation import DISCONNECTED_TIMEOUT_S
from tests.end_to_end.cluster import Cluster, assert_same_result

TASK = {"sample_counts": [2000] * 5 + [1], "learning_rate": 0.02}
TRAINING = {
    "max_steps": 200,
    "checkpoint_interval_steps": 20,
    "early_stopping_metric": "loss",
    "early_stopping_evaluations": 2,
}


def list_evaluations(result):
    """The final evaluation may commit after `finish_run` has read the ledger."""
    return [entry for entry in result.list_commands(RecordEvaluation) if entry.step < len(result.steps)]


def wait_for_final_evaluation(cluster):
    """The leader refuses another run before it."""
    cluster.wait_until(lambda status: not status.awaits_final_evaluation)


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr("tests.end_to_end.cluster.TASK_NAME", "tests.end_to_end.validated_task:ValidatedTask")
    with Cluster(tmp_path, replica_count=1) as cluster:
        yield cluster


@pytest.mark.slow
@pytest.mark.timeout(400)
def test_outage_shorter_than_the_departure_timeout_does_not_change_the_last_step(cluster):
    expected = cluster.train(TASK, **TRAINING)
    wait_for_final_evaluation(cluster)
    cluster.start_run(TASK, pause_step=130, **TRAINING)
    cluster.act_on_clients("kill", [5])
    cluster.resume_run()
    cluster.sleep(DISCONNECTED_TIMEOUT_S + 5)
    status = cluster.wait_until(lambda _: True)
    cluster.act_on_clients("start", [5])
    result = cluster.finish_run()
    assert_same_result(result, expected)
    assert list_evaluations(result) == list_evaluations(expected) and not result.list_departures()
    assert status.run.committed_steps == 140 and [entry.client for entry in status.leader.awaited] == ["5"]


@pytest.mark.slow
def test_outage_of_validation_samples_does_not_change_an_evaluation(cluster, tmp_path):
    outage_path = tmp_path / "outage"
    outage_path.write_text("0")
    task = TASK | {"outage_path": str(outage_path)}
    expected = cluster.train(task, **TRAINING)
    for unreadable_count, expected_problem in (
        (40, "validation failed"),
        (20, "20 of its validation samples"),
    ):
        wait_for_final_evaluation(cluster)
        cluster.start_run(task, pause_step=130, cluster={"departure_timeout_s": 24}, **TRAINING)
        outage_path.write_text(str(unreadable_count))
        cluster.resume_run()
        status = cluster.wait_until(lambda status: status.leader.client_problems)
        assert expected_problem in status.leader.client_problems["5"]
        outage_path.write_text("0")
        assert list_evaluations(cluster.finish_run()) == list_evaluations(expected)
