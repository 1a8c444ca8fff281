"""The automatic schedule on real processes: faults change neither it nor the weights."""

import pytest

from gpsl.protocol import operator_messages as api
from gpsl.settings import SYNTHETIC_TASK
from tests.end_to_end.cluster import SAMPLE_COUNTS, assert_same_result
from tests.end_to_end.command import Simulation

STEP_COUNT = 100_000
AUTOMATIC = {"window_steps": None, "pipeline_depth": None}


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


def test_long_run_leaves_exact_training_and_says_why(cluster):
    task = {"sample_counts": [2000] * len(SAMPLE_COUNTS)}
    schedule = cluster.start_run(task, pause_step=4, epochs=100, **AUTOMATIC).run.schedule
    cluster.call_leader(api.StopRun())
    assert schedule.pipeline_depth > 1 and "the risk was" in schedule.reason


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
        task = {"sample_counts": [2000] * len(SAMPLE_COUNTS), "optimizer": "adamw"}
        return cluster.start_run(task, pause_step=pause_step, epochs=7, **AUTOMATIC).run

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
