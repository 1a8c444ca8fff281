"""Neither the workers of a run with `training.trainer_shards` nor their faults change a bit of its result."""

import json
from collections import Counter

import pytest

from tests.end_to_end.cluster import assert_same_result
from tests.end_to_end.command import Simulation
from tests.end_to_end.worker_task import MIXING_TASK_NAME, TASK_NAME
from tests.training.reference import assert_weights_close

SHARD_COUNT, STEP_COUNT = 8, 75
TASK = {"variant": "cnn", "is_random": True, "optimizer": "adamw", "scheduler": "sequential", "has_ids": True}
TRAINING = {
    "batch_size": 16,
    "max_steps": STEP_COUNT,
    "epochs": 3,
    "max_gradient_norm": 1.0,
    "ema_decay": 0.9,
}

pytestmark = pytest.mark.slow


def run_workers(directory, worker_count, faults=(), replica_count=1):
    """Return the result, the passes of each process group, and the replicas' logs."""
    simulation = Simulation(
        directory,
        faults,
        training=TRAINING
        | {"task": TASK_NAME, "trainer_shards": SHARD_COUNT, "checkpoint_interval_steps": 40},
        cluster={"replicas": replica_count},
        simulation={"workers": worker_count},
        task=TASK | {"directory": str(directory), "worker_count": worker_count},
    )
    summary, result = simulation.run_to_end()
    assert summary["faults_fired"] == len(faults)
    logs = "".join(path.read_text() for path in (directory / "output" / "logs").glob("replica-*.log"))
    return result, Counter((directory / "passes.log").read_text().split()), logs


@pytest.fixture(scope="module")
def leader_result(tmp_path_factory):
    result, passes, _ = run_workers(tmp_path_factory.mktemp("leader"), 0)
    assert len(passes) == 1 and passes.total() >= SHARD_COUNT * STEP_COUNT
    return result


def test_sharded_run_equals_the_unsharded_one_up_to_rounding(cluster, tmp_path):
    task = TASK | {"is_random": False, "optimizer": "momentum"}
    simulation = Simulation(tmp_path, training=TRAINING | {"trainer_shards": 4}, task=task)
    assert_weights_close(simulation.run_to_end()[1].weights, cluster.train(task, **TRAINING).weights, 1e-4)


def test_number_of_workers_does_not_change_the_result(leader_result, tmp_path_factory):
    for worker_count in (1, 3, 8):
        result, passes, _ = run_workers(tmp_path_factory.mktemp("workers"), worker_count)
        assert_same_result(result, leader_result)
        assert len(passes) == 1 + worker_count  # The leader runs the checks.
        leader_count, *worker_counts = passes.values()
        assert leader_count <= 3 * SHARD_COUNT and sum(worker_counts) >= SHARD_COUNT * (STEP_COUNT - 2)


def test_faults_do_not_change_the_result(leader_result, tmp_path):
    faults = [
        (6, "kill", "worker", 0.2),
        (14, "pause", "worker", 3.0),
        (24, "partition", "worker", 3.0),
        (32, "kill", "leader", 0.2),
        (44, "pause", "leader", 2.0),
        (56, "kill", "all_workers"),
    ]
    result, _, logs = run_workers(tmp_path, 3, faults, replica_count=3)
    assert_same_result(result, leader_result)
    assert logs.count("lost the worker") >= 4
    assert "timed out" in logs and "0 remain" in logs


def test_model_that_cannot_be_sharded_commits_no_step(tmp_path):
    simulation = Simulation(tmp_path, training={"trainer_shards": 2, "task": MIXING_TASK_NAME})
    message = simulation.run_to_error()
    assert "cannot be sharded: the output of the module '1' differs" in message
    assert json.loads((simulation.output_directory / "simulation.json").read_text())["is_replaceable"]
