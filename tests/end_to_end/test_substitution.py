"""Substitutes and returns with real processes."""

import json

import numpy as np
import pytest

from gpsl.audit.sample_lookup import find_sample_uses
from gpsl.ledger import commands
from gpsl.model.loading import load_task
from gpsl.protocol import operator_messages as api
from gpsl.sampling import Batch
from tests.end_to_end.cluster import CLIENT_COUNT, assert_same_result
from tests.end_to_end.command import Simulation
from tests.end_to_end.test_membership import RANDOM_TASK, assert_complete
from tests.training.reference import assert_weights_close, load_batches, split_into_windows, train_pipelined

UNREADABLE = {"unreadable": {"0": [3, 50, 99, 170, 220], "1": [7, 31], "2": [20], "4": [5]}}


def test_run_with_substitutes_equals_plain_training_on_its_batches(cluster):
    result = cluster.train(UNREADABLE, pipeline_depth=8, client_lr_power=0.5)
    task = load_task(result.commands[0].settings)
    batches = load_batches(task, [Batch(*np.array(step).T[[1, 2, 0]]) for step in result.steps])
    lengths = [commit.step_count for commit in result.list_commands(commands.CommitWindow)]
    assert_weights_close(result.weights, train_pipelined(task, split_into_windows(batches, lengths), 8, 0.5))


@pytest.mark.slow
def test_failovers_change_no_bit_of_a_run_with_substitutes(cluster, tmp_path):
    (overrides_path := tmp_path / "overrides.json").write_text(json.dumps(UNREADABLE))
    task = RANDOM_TASK | {"overrides_path": str(overrides_path)}
    faults = [(4, "kill", "leader", 0.2), (14, "kill", "all", 0.2), (30, "kill", "leader", 0.2)]
    summary, result = Simulation(
        tmp_path,
        faults,
        training={"pipeline_depth": 8, "epochs": 2},
        cluster={"replicas": 3},
        network={"round_trip_ms": [20, 60]},
        task=task,
    ).run_to_end()
    assert summary["leader_changes"] >= 2
    assert_same_result(result, cluster.train(task, pipeline_depth=8, epochs=2))


@pytest.mark.slow
def test_client_that_returns_soon_loses_no_sample(cluster, tmp_path):
    sample_counts = [1500, 1000, 600, 400, 200, 300]
    settings = {"departure_timeout_s": 5, "max_drop_fraction": 0.1}
    cluster.start_run({"sample_counts": sample_counts}, pause_step=2, cluster=settings, pipeline_depth=4)
    cluster.call_leader(api.PauseRun(10), api.Done)
    cluster.run(cluster.operator.wait_for_step(10))
    with cluster.freeze_clients([5]):
        cluster.call_leader(api.PauseRun(34), api.Done)
        cluster.run(cluster.operator.wait_for_step(34))
    cluster.wait_until(lambda status: status.leader.connected_clients == CLIENT_COUNT)
    cluster.resume_run()
    result = cluster.finish_run()
    assert [drop.kind for drop in result.audit.drops] == ["departure", "return"]
    assert_complete(result, 0, range(CLIENT_COUNT), sample_counts)
    steps = {row[2]: step for step, rows in enumerate(result.steps, 1) for row in rows if row[:2] == (0, 5)}
    for index in sorted(steps, key=steps.get)[:100]:
        uses = find_sample_uses(str(index), tmp_path, cluster.directory.records / "5").uses
        assert [use.step for use in uses if (use.run_id, use.epoch) == (cluster.run_id.hex(), 0)] == [
            steps[index]
        ]
