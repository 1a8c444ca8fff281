"""The automatic schedule on real processes: faults change neither it nor the weights."""

import itertools

import pytest

from gpsl.ledger.commands import CommitWindow
from gpsl.protocol import operator_messages as api
from gpsl.settings import SYNTHETIC_TASK
from tests.end_to_end.cluster import CLIENT_COUNT, Cluster, assert_same_result
from tests.end_to_end.command import Simulation

STEP_COUNT = 100_000
AUTOMATIC = {"window_steps": None, "pipeline_depth": None}
RETURNING_TASK = {
    "sample_counts": [2000] * CLIENT_COUNT,
    "variant": "wide_server",
    "optimizer": "adamw",
    "learning_rate": 0.001,
}
"""In a run of 7 epochs, it learns so slowly that its trial fails, and it returns to exact training."""
CAUTIOUS_TASK = RETURNING_TASK | {"learning_rate": 0.003}
"""Its trial ends with more rounds."""


def run_synthetic_task(directory, faults=(), replica_count=1):
    directory.mkdir()
    return Simulation(
        directory,
        faults,
        training={"task": SYNTHETIC_TASK, "batch_size": 128, **AUTOMATIC},
        cluster={"replicas": replica_count},
        population={"sample_counts": [STEP_COUNT * count for count in (80, 32, 16)], "dirichlet_alpha": 10},
        network={"round_trip_ms": 20 if faults else 0},
    ).run_to_end()


def restart_processes(cluster, target):
    if target == "clients":
        cluster.act_on_clients("kill", range(CLIENT_COUNT))
        cluster.act_on_clients("start", range(CLIENT_COUNT))
        return
    leader = cluster.wait_until(lambda status: True).replica_id
    replicas = [leader] if target == "leader" else range(cluster.processes.replica_count)
    for replica in replicas:
        cluster.processes.kill_replica(replica)
    for replica in replicas:
        cluster.processes.start_replica(replica)


def stop_paused_run(cluster):
    """Return the `RunResult`, and the new schedules by step."""
    cluster.wait_for_pause()
    cluster.call_leader(api.StopRun())
    result, step, schedules = cluster.finish_run("stopped"), 0, {}
    for commit in result.list_commands(CommitWindow):
        step += commit.step_count
        if commit.schedule:
            schedules[step] = commit.schedule
    return result, schedules


def test_long_run_starts_with_a_trial_and_says_so(cluster):
    schedule = cluster.start_run(RETURNING_TASK, pause_step=4, epochs=100, **AUTOMATIC).run.schedule
    cluster.call_leader(api.StopRun())
    assert schedule.pipeline_depth > 1 and "a trial" in schedule.reason


@pytest.mark.slow
@pytest.mark.timeout(900)
def test_faults_at_every_change_of_the_schedule_leave_the_weights_identical(tmp_path):
    summary, expected = run_synthetic_task(tmp_path / "undisturbed")
    schedules = summary["schedules"]
    assert summary["max_staleness_steps"] > 1000
    assert "the client layers finish" in schedules[-1]["reason"]
    targets = ("leader", "all_replicas", "all")
    faults = [
        (max(1, schedule["step"]), "kill", targets[index % len(targets)], 0.2)
        for index, schedule in enumerate(schedules)
    ]
    summary, result = run_synthetic_task(tmp_path / "disturbed", faults, 3)
    assert summary["faults_fired"] == len(faults)
    assert summary["schedules"] == schedules
    assert_same_result(result, expected)


@pytest.mark.slow
def test_kills_during_the_return_to_exact_training_leave_the_state_identical(cluster):
    def start_run(pause_step):
        return cluster.start_run(RETURNING_TASK, pause_step=pause_step, epochs=7, **AUTOMATIC).run

    def stop_run():
        cluster.call_leader(api.StopRun())
        return cluster.call_leader(api.ListRuns(), api.RunList).runs[-1].checkpoints[-1]

    run, schedules = start_run(1), []
    while sum("much to learn" in schedule.reason for schedule in schedules) < 10:
        assert len(schedules) < 100, schedules
        cluster.processes.kill_replica(0)
        cluster.processes.start_replica(0)
        run = cluster.resume_run(run.committed_steps + 4 * run.schedule.window_steps).run
        schedules.append(run.schedule)
    assert max(schedule.pipeline_depth for schedule in schedules) > 1
    checkpoint = stop_run()
    assert start_run(run.committed_steps).schedule == run.schedule
    assert stop_run() == checkpoint


@pytest.mark.slow
@pytest.mark.timeout(900)
@pytest.mark.parametrize(
    ("task", "reason"),
    [(RETURNING_TASK, "much to learn"), (CAUTIOUS_TASK, "need more rounds")],
    ids=["exact", "cautious"],
)
def test_faults_under_load_through_the_trial_leave_the_weights_identical(cluster, tmp_path, task, reason):
    run = cluster.start_run(task, pause_step=1, epochs=7, **AUTOMATIC).run
    while reason not in run.schedule.reason:
        assert run.committed_steps < run.total_steps / 5, run.schedule
        run = cluster.resume_run(run.committed_steps + 100).run
    last_step = cluster.resume_run(run.committed_steps + 100).run.committed_steps
    expected, expected_schedules = stop_paused_run(cluster)
    assert max(schedule.pipeline_depth for schedule in expected_schedules.values()) > 1
    with Cluster(tmp_path, replica_count=3, round_trip_ms=20) as disturbed:
        disturbed.start_run(task, pause_step=last_step, is_awaited=False, epochs=7, **AUTOMATIC)
        for step, target in zip(expected_schedules, itertools.cycle(("leader", "replicas", "clients"))):
            assert disturbed.run(disturbed.operator.wait_for_step(step)).run.phase == "training"
            restart_processes(disturbed, target)
        result, schedules = stop_paused_run(disturbed)
    assert schedules == expected_schedules
    assert_same_result(result, expected)
