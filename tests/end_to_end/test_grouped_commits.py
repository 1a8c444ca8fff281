"""The weights of a frozen run depend neither on its windows nor on its commits, on real processes."""

import pytest

from gpsl.ledger.commands import CommitWindow, RecordEvaluation
from tests.end_to_end.cluster import Cluster, assert_same_result
from tests.end_to_end.command import Simulation

TASK_NAME = "tests.end_to_end.frozen_random_task:FrozenRandomTask"
TASK = {"sample_counts": [1600, 900, 700, 400, 300, 200], "has_ids": True}
GROUPED = {"window_steps": None, "pipeline_depth": None}
TRAINING = {"epochs": 2, "ema_decay": 0.9, "checkpoint_interval_steps": 150}
EARLY_STOPPING = {"early_stopping_metric": "loss", "early_stopping_evaluations": 2}


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr("tests.end_to_end.cluster.TASK_NAME", TASK_NAME)
    with Cluster(tmp_path, replica_count=1) as cluster:
        yield cluster


def list_evaluations(result):
    """The final evaluation may commit after `finish_run` has read the ledger."""
    evaluations = result.list_commands(RecordEvaluation)
    return [(entry.step, entry.metrics) for entry in evaluations if entry.step < len(result.steps)]


def test_average_and_early_stopping_are_the_same_for_any_windows(cluster):
    results = []
    for windows in ({"window_steps": 1, "pipeline_depth": 4}, {"window_steps": 64}, GROUPED):
        results.append(cluster.train(TASK, **TRAINING, **EARLY_STOPPING, **windows))
        cluster.wait_until(lambda status: not status.awaits_final_evaluation)
    assert [step for step, _ in list_evaluations(results[0])][:2] == [150, 300]
    for result in results[1:]:
        assert_same_result(result, results[0])
        assert list_evaluations(result) == list_evaluations(results[0])


def test_pause_ends_a_group_at_its_step(cluster):
    assert cluster.start_run(TASK, 37, **GROUPED).run.committed_steps == 37
    assert cluster.resume_run(211).run.committed_steps == 211
    cluster.resume_run()
    step_counts = [commit.step_count for commit in cluster.finish_run().list_commands(CommitWindow)]
    assert step_counts[0] == 1 < max(step_counts)


@pytest.mark.slow
def test_lost_leaders_change_neither_the_weights_nor_the_batches(tmp_path):
    faults = [(1, "kill", "leader", 0.2), (150, "wipe_disk", "leader", 0.2), (300, "kill", "all", 0.2)]
    tables = {
        "training": {"task": TASK_NAME, "max_prefetch_bytes": 2**24} | TRAINING | GROUPED,
        "cluster": {"replicas": 3},
        "population": {"sample_counts": TASK["sample_counts"]},
        "task": TASK,
    }
    outcomes = []
    for name, run_faults in (("undisturbed", []), ("disturbed", faults)):
        (tmp_path / name).mkdir()
        outcomes.append(Simulation(tmp_path / name, run_faults, **tables).run_to_end())
    (expected_summary, expected), (summary, result) = outcomes
    assert_same_result(result, expected)
    assert summary["leader_changes"] and summary["batches_digest"] == expected_summary["batches_digest"]
