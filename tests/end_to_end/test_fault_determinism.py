"""P6: faults cost time, but change neither the batches nor one bit of the weights.

The pool has 403 samples and B is 8: steps 50 and 100 are the last full steps of epochs 1 and 2, and steps 51
and 101 are boundary steps. The undisturbed run uses another cluster, with one replica and no delays.
"""

import pytest

from tests.end_to_end.cluster import assert_same_result
from tests.end_to_end.command import Simulation

TASK = {"variant": "cnn", "is_random": True, "optimizer": "adamw", "scheduler": "sequential", "has_ids": True}

MIXED_FAULTS = [
    (10, "restore_old_disk", "all", 0.2),
    (30, "pause", "leader", 2.0),
    (48, "partition", "leader", 2.0),
    (50, "kill", "leader", 0.2),
    (51, "wipe_disk", "largest:2", 0.2),
    (53, "pause", "leader", 2.0),
    (70, "wipe_disk", "leader", 0.2),
    (80, "partition", "smallest:3", 0.5),
    (100, "kill", "all", 0.2),
    (101, "kill", "all_replicas", 0.2),
    (120, "restore_old_disk", "leader", 0.2),
]


def build_boundary_faults(action, target, duration_s):
    return [(step, action, target, duration_s) for step in (48, 50, 51, 53, 99, 100, 101, 103)]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("replica_count", "faults", "min_leader_changes"),
    [
        pytest.param(3, MIXED_FAULTS, 6, id="mixed"),
        pytest.param(5, MIXED_FAULTS, 6, id="mixed_on_5_replicas"),
        pytest.param(3, build_boundary_faults("kill", "leader", 0.2), 8, id="leader_kills"),
        pytest.param(3, build_boundary_faults("pause", "leader", 2.0), 6, id="leader_pauses"),
        pytest.param(3, build_boundary_faults("partition", "leader", 2.0), 6, id="leader_partitions"),
        pytest.param(3, build_boundary_faults("wipe_disk", "leader", 0.2), 8, id="leader_wipes"),
        pytest.param(3, build_boundary_faults("restore_old_disk", "leader", 0.2), 8, id="old_disks"),
        pytest.param(1, build_boundary_faults("wipe_disk", "all", 0.2), 0, id="client_wipes"),
        pytest.param(1, build_boundary_faults("kill", "leader", 0.2), 8, id="only_replica_kills"),
        pytest.param(2, [(50, "kill", "leader", 0.2), (70, "kill", "follower", 0.2)], 1, id="two_replicas"),
    ],
)
def test_faults_do_not_change_the_result(cluster, tmp_path, replica_count, faults, min_leader_changes):
    simulation = Simulation(
        tmp_path,
        faults,
        training={"epochs": 3},
        cluster={"replicas": replica_count},
        network={"round_trip_ms": [20, 60]},
        task=TASK,
    )
    summary, result = simulation.run_to_end()
    assert summary["faults_fired"] == len(faults)
    assert summary["leader_changes"] >= min_leader_changes
    assert (summary["committed_steps"], summary["dropped_samples"]) == (152, 0)
    assert "exited unexpectedly" not in simulation.output
    assert_same_result(result, cluster.train(TASK, epochs=3))


@pytest.mark.slow
def test_faults_do_not_change_the_effect_of_membership_events(tmp_path):
    events = [(20, "join", [3]), (44, "depart", [1]), (60, "depart", [2])]
    faults = [(step, "kill", "leader", 0.2) for step in (20, 42, 46, 60)] + [(44, "wipe_disk", [0], 0.2)]
    results = []
    for replica_count, all_faults in ((1, events), (3, faults + events)):
        (directory := tmp_path / str(replica_count)).mkdir()
        summary, result = Simulation(
            directory,
            all_faults,
            training={"epochs": 3},
            cluster={"replicas": replica_count},
            network={"round_trip_ms": [20, 60]},
            task=TASK,
        ).run_to_end()
        assert summary["faults_fired"] == len(all_faults)
        results.append((result, summary["membership_events"]))
    assert summary["leader_changes"] >= 4
    assert results[0][1] == results[1][1] != []
    assert_same_result(results[1][0], results[0][0])
