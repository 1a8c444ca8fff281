"""Rows that travel in parts, and states that travel as files, on real processes."""

import pytest

from tests.end_to_end.cluster import assert_same_result
from tests.end_to_end.command import Simulation

TABLES = {
    "training": {
        "task": "benchmarks.resnet_size_task:ResnetSizeTask",
        "batch_size": 16,
        "window_steps": 4,
        "pipeline_depth": 3,
        "activation_dtype": "bfloat16",
    },
    "population": {"sample_counts": [400, 200, 100, 68]},
}


@pytest.mark.slow
@pytest.mark.parametrize("is_exact", [False, True])
def test_weights_are_bit_identical_after_a_leader_failure_and_client_restarts(tmp_path, is_exact):
    """Exact training replicates most of each state before its commit is proposed."""
    faults = [(8, "kill", [0], 0.2), (20, "kill", "leader", 1), (32, "kill", [1], 0.2)]
    tables = TABLES
    if is_exact:
        tables = TABLES | {"training": TABLES["training"] | {"window_steps": 1, "pipeline_depth": 1}}
        faults += [(36, "kill", "follower", 1)]
    for name in ("undisturbed", "disturbed"):
        (tmp_path / name).mkdir()
    _, expected = Simulation(tmp_path / "undisturbed", **tables).run_to_end()
    disturbed = Simulation(tmp_path / "disturbed", faults, cluster={"replicas": 3}, **tables)
    assert_same_result(disturbed.run_to_end()[1], expected)
