"""The row store on real processes. Its size, its faults and offline clients change no bit of the weights."""

import pytest

from gpsl.protocol import operator_messages as api
from gpsl.replica.process import PREFETCH_DIRECTORY
from tests.end_to_end.cluster import CLIENT_COUNT, assert_same_result
from tests.end_to_end.command import Simulation

TASK = {"variant": "frozen_client", "is_random": True, "has_ids": True}
LARGE_TASK = TASK | {"sample_counts": [1600, 900, 700, 400, 300, 200]}
LARGE_STORE = {"max_prefetch_bytes": 2**24, "window_steps": 8}
PAUSE_STEP = 400


def list_row_files(cluster, replica=0):
    return list((cluster.directory.get_replica_state(replica) / PREFETCH_DIRECTORY).glob("*"))


def test_weights_do_not_depend_on_the_store_size(cluster):
    settings = {"epochs": 2, "window_steps": 16, "pipeline_depth": 2}
    expected = cluster.train(LARGE_TASK, **settings)
    small_memory = {"max_in_flight_bytes": 20_000}
    for sizes in (small_memory, small_memory | {"max_prefetch_bytes": 40_000}, {"max_prefetch_bytes": 2**24}):
        assert_same_result(cluster.train(LARGE_TASK, **settings, **sizes), expected)
    cluster.poll_until(lambda: not list_row_files(cluster))


def test_client_layers_that_finish_early_use_the_store_at_one_by_one(cluster):
    settings = {"window_steps": 1, "pipeline_depth": 1, "client_training_fraction": 0.3, "ema_decay": 0.9}
    expected = cluster.train({"is_random": True}, **settings)
    assert_same_result(cluster.train({"is_random": True}, **settings, max_prefetch_bytes=2**24), expected)


def invert_files(paths):
    for path in paths:
        path.write_bytes(bytes(byte ^ 1 for byte in path.read_bytes()))


def delete_files(paths):
    for path in paths:
        path.unlink()
    paths[0].parent.rmdir()


def test_damaged_and_deleted_files_are_replaced(cluster):
    expected = cluster.train(LARGE_TASK, **LARGE_STORE)
    for damage_files in (invert_files, delete_files):
        cluster.start_run(LARGE_TASK, PAUSE_STEP, **LARGE_STORE)
        assert len(list_row_files(cluster)) == CLIENT_COUNT
        damage_files(list_row_files(cluster))
        cluster.resume_run()
        assert_same_result(cluster.finish_run(), expected)


def test_rows_of_a_dropped_client_are_deleted(cluster):
    cluster.start_run(LARGE_TASK, PAUSE_STEP, **LARGE_STORE)
    assert len(list_row_files(cluster)) == CLIENT_COUNT
    cluster.call_leader(api.DropClients(["2"]))
    cluster.poll_until(lambda: len(list_row_files(cluster)) == CLIENT_COUNT - 1)
    cluster.resume_run()
    assert not any(client == 2 for step in cluster.finish_run().steps[PAUSE_STEP:] for _, client, _ in step)


@pytest.mark.slow
def test_lost_leaders_do_not_change_the_result(cluster, tmp_path):
    faults = [(10, "kill", "leader", 0.2), (50, "wipe_disk", "leader", 0.2), (80, "wipe_disk", "all", 0.2)]
    summary, result = Simulation(
        tmp_path,
        faults,
        training={"epochs": 3, "max_prefetch_bytes": 2**24},
        cluster={"replicas": 3},
        network={"round_trip_ms": [20, 60]},
        task=TASK,
    ).run_to_end()
    assert (summary["leader_changes"] >= 2, summary["dropped_samples"]) == (True, 0)
    assert_same_result(result, cluster.train(TASK, epochs=3))
