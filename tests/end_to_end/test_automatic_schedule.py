"""The automatic schedule on real processes: faults change neither it nor the weights."""

import itertools
import time

import pytest

from gpsl.ledger.commands import CommitWindow
from gpsl.protocol import operator_messages as api
from gpsl.settings import SYNTHETIC_TASK, RunSettings
from tests.end_to_end.cluster import CLIENT_COUNT, POLL_INTERVAL_S, Cluster, assert_same_result
from tests.end_to_end.command import COMMAND_TIMEOUT_S, Simulation

STEP_COUNT = 100_000
FAULT_GROUP_COUNT = 4
TIMEOUT_PER_FAULT_S = 15
AUTOMATIC = {"automatic_schedule": True, "window_steps": None, "pipeline_depth": None}
SLOW_TASK = {
    "sample_counts": [14_000] * CLIENT_COUNT,
    "variant": "wide_server",
    "optimizer": "adamw",
    "learning_rate": 0.0001,
}
"""It learns so slowly that its trial fails."""


def run_synthetic_task(directory, faults=(), replica_count=1):
    directory.mkdir()
    return Simulation(
        directory,
        faults,
        training={"task": SYNTHETIC_TASK, "batch_size": 256, **AUTOMATIC},
        cluster={"replicas": replica_count},
        population={"sample_counts": [STEP_COUNT * count for count in (160, 64, 32)], "dirichlet_alpha": 10},
        network={"round_trip_ms": 20 if faults else 0},
    ).run_to_end(timeout_s=TIMEOUT_PER_FAULT_S * len(faults) if faults else COMMAND_TIMEOUT_S)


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


def wait_for_run_step(cluster, step):
    """A restarted replica answers for the previous run until it has caught up."""
    while (run := cluster.run(cluster.operator.wait_for_step(step)).run).run_id != cluster.run_id.hex():
        time.sleep(POLL_INTERVAL_S)
    return run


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


def get_last_checkpoint(cluster):
    """Its digest also covers the state of the optimizers and of the schedule."""
    return cluster.call_leader(api.ListRuns(), api.RunList).runs[-1].checkpoints[-1]


def test_long_run_starts_with_a_trial_and_says_so(cluster):
    schedule = cluster.start_run(SLOW_TASK, pause_step=4, **AUTOMATIC).run.schedule
    cluster.call_leader(api.StopRun())
    assert schedule.pipeline_depth > 1 and "a trial" in schedule.reason


@pytest.fixture(scope="session")
def undisturbed_run(tmp_path_factory):
    return run_synthetic_task(tmp_path_factory.mktemp("schedule") / "undisturbed")


@pytest.mark.slow
@pytest.mark.timeout(1800)
@pytest.mark.parametrize("group_index", range(FAULT_GROUP_COUNT))
def test_faults_at_every_change_of_the_schedule_leave_the_weights_identical(
    undisturbed_run, tmp_path, group_index
):
    """Each case has the faults of consecutive changes."""
    summary, expected = undisturbed_run
    schedules = summary["schedules"]
    assert summary["max_staleness_steps"] > 1000
    assert "the client layers finish" in schedules[-1]["reason"]
    targets = ("leader", "all_replicas", "all")
    faults = [
        (max(1, schedule["step"]), "kill", targets[index % len(targets)], 0.2)
        for index, schedule in enumerate(schedules)
        if index * FAULT_GROUP_COUNT // len(schedules) == group_index
    ]
    summary, result = run_synthetic_task(tmp_path / "disturbed", faults, 3)
    assert summary["faults_fired"] == len(faults)
    assert summary["schedules"] == schedules
    assert_same_result(result, expected)


@pytest.mark.slow
@pytest.mark.timeout(900)
def test_faults_through_a_failed_trial_and_the_ramp_give_the_weights_of_a_run_without_it(cluster, tmp_path):
    successor = {
        "trial": False,
        "sample_order_seed": RunSettings().derive_successor().training.sample_order_seed,
    }
    last_step = cluster.start_run(SLOW_TASK, pause_step=7500, **successor, **AUTOMATIC).run.committed_steps
    expected, expected_schedules = stop_paused_run(cluster)
    expected_checkpoint = get_last_checkpoint(cluster)
    assert len(expected_schedules) > 15
    targets = itertools.cycle(("leader", "replicas", "clients"))
    with Cluster(tmp_path, replica_count=3, round_trip_ms=20) as disturbed:
        run = disturbed.start_run(SLOW_TASK, pause_step=1, **AUTOMATIC).run
        while not run.predecessor:
            assert "a trial" in run.schedule.reason
            disturbed.call_leader(api.PauseRun(min(last_step, 2 * run.committed_steps)))
            restart_processes(disturbed, next(targets))
            run = disturbed.wait_until(lambda s: s.run and (s.run.predecessor or s.run.phase == "paused")).run
        disturbed.run_id = bytes.fromhex(run.run_id)
        disturbed.call_leader(api.PauseRun(last_step))
        for step, target in zip(expected_schedules, targets, strict=False):
            assert wait_for_run_step(disturbed, step).phase == "training"
            restart_processes(disturbed, target)
        result, schedules = stop_paused_run(disturbed)
        assert get_last_checkpoint(disturbed) == expected_checkpoint
    assert schedules == expected_schedules
    assert_same_result(result, expected)
