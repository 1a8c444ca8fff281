"""The life cycle and the error messages of `gpsl simulate`."""

import os
import signal

import pytest

from gpsl.ledger.chain import LINK_BYTES
from gpsl.simulation.directory import SimulationDirectory
from tests.end_to_end.cluster import SAMPLE_COUNTS, assert_same_result
from tests.end_to_end.command import Simulation, wait_until
from tests.training.tasks import TRAINER_METHOD_NAMES

RANDOM_TASK = {"is_random": True, "optimizer": "adamw", "scheduler": "one_cycle"}


def count_commits_seen(simulation):
    return (
        sum(path.stat().st_size for path in simulation.output_directory.glob("records/0/*/chain"))
        // LINK_BYTES
    )


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.mark.slow
def test_interrupted_run_leaves_no_process_and_resumes_to_the_same_weights(cluster, tmp_path):
    simulation = Simulation(tmp_path, training={"epochs": 2}, task=RANDOM_TASK, network={"round_trip_ms": 60})
    with simulation.start() as process:
        wait_until(lambda: count_commits_seen(simulation) >= 5)
        os.killpg(process.pid, signal.SIGINT)
        assert "resumes" in simulation.wait_for_exit(process, 1)
    with simulation.start() as process:
        wait_until(lambda: count_commits_seen(simulation) >= 30)
        assert len(simulation.list_processes()) > 1
        process.kill()
        wait_until(lambda: not simulation.list_processes())

    summary, result = simulation.run_to_end()
    assert "resuming after step" in simulation.output
    assert (summary["committed_steps"], summary["borrowed_samples"], summary["dropped_samples"]) == (
        101,
        2,
        0,
    )
    assert summary["max_staleness_steps"] == 4
    assert_same_result(result, cluster.train(RANDOM_TASK, epochs=2))

    files = read_files(simulation.output_directory)
    assert "different run" in simulation.run_to_error("training.seed=2")
    assert read_files(simulation.output_directory) == files


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (b"[population\n", "line 1"),
        (b"[population]\nsample_counts = [500]\n[training]\nbatchsize = 4\n", "batchsize"),
        (b"[population]\nsample_counts = [500]\n[training]\nepochs = 0\n", "training.epochs"),
        (b"[population]\nsample_counts = [5]\n", "batch_size = 256"),
    ],
    ids=["syntax", "unknown_key", "out_of_range", "small_pool"],
)
def test_invalid_workload_is_refused_before_anything_is_written(tmp_path, content, cause):
    simulation = Simulation(tmp_path)
    simulation.workload_path.write_bytes(content)
    assert cause in simulation.run_to_error()
    assert not simulation.output_directory.exists()


def mark_slow(*values):
    return pytest.param(*values, marks=pytest.mark.slow)


@pytest.mark.parametrize(
    ("override", "cause"),
    [
        ("training.task=no_such_module:Task", "No module named 'no_such_module'"),
        mark_slow("task.variant=client_batch_norm", "GroupNorm"),
        mark_slow("task.failing_method=load_dataset", "injected failure in load_dataset"),
        mark_slow("training.task=tests.training.tasks:Missing", "Missing"),
        mark_slow("training.task=gpsl:Task", "abstract"),
        mark_slow("task.variant=mismatched_cut", "shapes cannot be multiplied"),
        *(
            mark_slow(f"task.failing_method={name}", f"injected failure in {name}")
            for name in (*TRAINER_METHOD_NAMES, "get_sample_ids")
        ),
    ],
)
def test_invalid_task_gives_a_short_error(tmp_path, override, cause):
    assert cause in Simulation(tmp_path).run_to_error(override)


@pytest.mark.slow
@pytest.mark.parametrize(("activation_dtype", "learning_rate"), [("float32", 50.0), ("float16", 2.0)])
def test_diverging_run_gives_a_short_error(tmp_path, activation_dtype, learning_rate):
    """With float16, the activations overflow while the weights and the loss are still finite."""
    simulation = Simulation(
        tmp_path,
        training={"activation_dtype": activation_dtype, "window_steps": 1, "pipeline_depth": 1},
        task={"variant": "linear_regression", "learning_rate": learning_rate},
    )
    error = simulation.run_to_error()
    assert "finite" in error or "infinity" in error


@pytest.mark.slow
def test_corrected_task_may_reuse_the_directory_of_a_run_without_steps(tmp_path):
    simulation = Simulation(tmp_path)
    simulation.run_to_error("task.failing_method=compute_loss")
    summary, _ = simulation.run_to_end()
    assert simulation.run_to_end()[0] == summary
    assert "already finished" in simulation.output


@pytest.mark.slow
def test_run_with_a_step_that_the_launcher_did_not_observe_is_not_replaced(tmp_path):
    simulation = Simulation(tmp_path, training={"window_steps": 1, "pipeline_depth": 1})
    simulation.run_to_error("task.failing_method=compute_loss", "task.successful_calls=1")
    # The launcher does this if a client fails between the first commit and the next status poll.
    SimulationDirectory(simulation.output_directory).mark_replaceable()
    files = read_files(simulation.output_directory)
    assert "different run" in simulation.run_to_error()
    assert read_files(simulation.output_directory) == files


@pytest.mark.slow
def test_run_whose_replicas_lost_their_disks_is_not_replaced(tmp_path):
    simulation = Simulation(tmp_path, [(10, "kill", "leader", 3)], network={"round_trip_ms": 60})
    with simulation.start() as process:
        next(line for line in process.stdout if "kill leader" in line)
        state_directory = simulation.output_directory / "replicas" / "0"
        state_directory.rename(tmp_path / "lost")
        assert "lost the run" in process.stdout.read()
    files = read_files(simulation.output_directory)
    assert "different run" in simulation.run_to_error("training.seed=2")
    assert read_files(simulation.output_directory) == files


@pytest.mark.slow
def test_membership_faults_appear_in_the_output_and_the_summary(tmp_path):
    faults = [(10, "depart", [1]), (20, "join", [2])]
    simulation = Simulation(tmp_path, faults, training={"epochs": 2}, task=RANDOM_TASK)
    summary, result = simulation.run_to_end()
    dropped_samples = SAMPLE_COUNTS[1] - len(result.list_indices(0, 1))
    (event,) = summary["membership_events"]
    assert (event["client"], event["step"], event["dropped_samples"]) == ("1", 10, dropped_samples)
    assert summary["dropped_samples"] == dropped_samples + SAMPLE_COUNTS[1] > SAMPLE_COUNTS[1]
    assert "epoch index 1 lacks 60 of" in simulation.output
    assert f"{dropped_samples} samples dropped" in simulation.output
    assert result.list_indices(0, 2) == result.list_indices(1, 1) == []
    assert result.list_indices(1, 2) == list(range(SAMPLE_COUNTS[2]))


@pytest.mark.slow
@pytest.mark.parametrize(
    ("replica_count", "faults", "killed_clients", "cause"),
    [
        (1, [(5, "kill", "smallest:3")], [3, 4, 5], "drop guard"),
        (3, [(5, "kill", "follower"), (9, "kill", "leader")], [], "unreachable"),
    ],
)
def test_permanent_outage_ends_the_simulation_with_its_cause(
    tmp_path, replica_count, faults, killed_clients, cause
):
    settings = {"replicas": replica_count, "departure_timeout_s": 3}
    simulation = Simulation(tmp_path, faults, cluster=settings, network={"round_trip_ms": 60})
    simulation.allow_timeouts(no_contact=killed_clients)
    assert cause in simulation.run_to_error()


@pytest.mark.slow
@pytest.mark.parametrize(
    ("fault", "client", "lost_clients"),
    [((30, "wipe_disk", [1]), 1, [1]), ((101, "wipe_disk", [0], 1), 0, [])],
    ids=["permanent", "after_the_last_step"],
)
def test_wiped_client_that_does_not_reconnect_passes_the_audit(tmp_path, fault, client, lost_clients):
    settings = {"departure_timeout_s": 3, "max_drop_fraction": 1.0}
    simulation = Simulation(tmp_path, [fault], training={"epochs": 2}, cluster=settings)
    simulation.allow_timeouts(no_contact=lost_clients)
    summary, _ = simulation.run_to_end()
    assert summary["faults_fired"] == 1
    assert list(simulation.output_directory.glob(f"records/{client}/*/chain?*"))


@pytest.mark.slow
@pytest.mark.parametrize(
    "fault", [(10, "pause", [1]), (10, "partition", [1]), (10, "kill", [1], 2)], ids=lambda fault: fault[1]
)
def test_unreachable_client_announces_its_departure(tmp_path, fault):
    """Without the announcement, the client would time out with the reason `no_contact`."""
    settings = {"departure_timeout_s": 30, "max_drop_fraction": 1.0}
    summary, _ = Simulation(tmp_path, [fault, (10, "depart", [1])], cluster=settings).run_to_end()
    assert [(event["client"], event["reason"]) for event in summary["membership_events"]] == [
        ("1", "announced")
    ]


@pytest.mark.slow
def test_wiping_every_replica_ends_the_simulation_with_its_cause(tmp_path):
    faults = [(20, "wipe_disk", target, 1) for target in ("follower", "follower", "leader")]
    assert "lost the run" in Simulation(tmp_path, faults, cluster={"replicas": 3}).run_to_error()


@pytest.mark.slow
def test_outage_before_the_last_commit_appears_in_the_summary(tmp_path):
    """The last window is proposed before the leader notices the outage, and commits after it."""
    outage_s = 6
    simulation = Simulation(
        tmp_path,
        [(9, "pause", "follower", outage_s)] * 2,
        training={"max_steps": 10, "window_steps": 1, "pipeline_depth": 1},
        cluster={"replicas": 3},
        network={"round_trip_ms": 100},
    )
    summary, _ = simulation.run_to_end()
    assert summary["train_seconds"] > summary["max_commit_gap_seconds"] > outage_s - 1
