"""A run whose trial fails is abandoned, and its successor equals a run that never had a trial."""

import json
import os
import signal
from pathlib import Path

import msgspec
import pytest
import safetensors.torch
from typer.testing import CliRunner

from gpsl.cli.main import app
from gpsl.ledger.chain import LINK_BYTES
from gpsl.protocol import operator_messages as api
from gpsl.settings import RunSettings
from tests.end_to_end import cluster as cluster_module
from tests.end_to_end.abandoning_task import REASON, TASK_NAME
from tests.end_to_end.cluster import SAMPLE_COUNTS, Cluster, assert_same_result
from tests.end_to_end.command import Simulation, wait_until

TASK = {"failing_window": 5, "optimizer": "adamw", "scheduler": "cosine", "is_random": True}
ABANDONED_STEPS = 10
SUCCESSOR = {"trial": False, "sample_order_seed": RunSettings().derive_successor().training.sample_order_seed}


@pytest.fixture(autouse=True)
def force_trial(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).with_name("forced_trial")), prepend=os.pathsep)


def create_simulation(directory, faults=(), trial=True, **tables):
    directory.mkdir()
    return Simulation(
        directory, faults, training={"task": TASK_NAME} | ({} if trial else SUCCESSOR), task=TASK, **tables
    )


def run_command(*arguments):
    result = CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.output


@pytest.mark.slow
def test_simulation_reports_both_runs_and_faults_do_not_change_the_successor(tmp_path):
    expected_summary, expected = create_simulation(tmp_path / "expected", trial=False).run_to_end()
    assert (expected_summary["abandoned_steps"], expected_summary["predecessor"]) == (0, None)
    faults = [
        (4, "wipe_disk", [1], 0.1),
        (ABANDONED_STEPS, "kill", "leader", 0.2),
        (30, "kill", "leader", 0.2),
    ]
    simulation = create_simulation(
        tmp_path / "actual", faults, cluster={"replicas": 3}, network={"round_trip_ms": 50}
    )
    summary, result = simulation.run_to_end()
    assert_same_result(result, expected)
    for key in ("committed_steps", "batches_digest", "borrowed_samples", "dropped_samples", "schedules"):
        assert summary[key] == expected_summary[key]
    assert (summary["abandoned_steps"], summary["faults_fired"]) == (ABANDONED_STEPS, len(faults))
    assert summary["leader_changes"] >= 2 and simulation.output.count("Audit passed") == 2
    assert summary["steps_per_second"] == summary["committed_steps"] / summary["train_seconds"]

    output, run_id = simulation.output_directory, summary["predecessor"]["run_id"]
    audit = json.loads(run_command("audit", output, "--run-id", run_id, "--json"))
    assert (audit["committed_steps"], audit["abandonment"]["reason"]) == (ABANDONED_STEPS, REASON)
    for options in ([], ["--run-id", run_id]):
        run_command("report", output, *options)
        assert REASON in (output / "report.html").read_text()


@pytest.mark.slow
def test_resumed_successor_keeps_a_departure_and_repeats_no_fault(tmp_path):
    faults = [(2, "depart", [2]), (ABANDONED_STEPS, "pause", [3], 0.1)]
    simulation = create_simulation(tmp_path / "actual", faults, network={"round_trip_ms": 300})
    chains = simulation.output_directory / "replicas" / "0" / "chains"
    with simulation.start() as process:
        wait_until(lambda: sum(path.stat().st_size > LINK_BYTES for path in chains.glob("*")) == 2)
        process.send_signal(signal.SIGINT)
        simulation.wait_for_exit(process, 1)
    summary, _ = simulation.run_to_end()
    assert (summary["abandoned_steps"], summary["faults_fired"]) == (ABANDONED_STEPS, 0)
    assert [(event["client"], event["step"]) for event in summary["membership_events"]] == [("2", 0)]
    assert summary["dropped_samples"] == SAMPLE_COUNTS[2]


@pytest.mark.slow
def test_successor_keeps_the_initial_weights_and_the_operator_decisions(tmp_path, monkeypatch):
    monkeypatch.setattr(cluster_module, "TASK_NAME", TASK_NAME)
    training = {"task": TASK_NAME, "batch_size": 8, "window_steps": 2, "pipeline_depth": 2}
    task = TASK | {"sample_counts": SAMPLE_COUNTS, "learning_rate": 2**-6}

    def start_run(training, task, pause_step):
        settings = msgspec.convert({"training": training, "task": task}, RunSettings)
        cluster.call_leader(request := api.StartRun(os.urandom(16), settings, weights, pause_step))
        cluster.wait_for_pause()
        cluster.call_leader(api.DropClients(["3"]))
        return request

    with Cluster(tmp_path, replica_count=1) as cluster:
        bundle = ("--bundle", cluster.directory.bundles / "operator")
        weights = memoryview(safetensors.torch.save(cluster.train(TASK, max_steps=3).weights))
        cluster.run_id = start_run(
            training | SUCCESSOR | {"epochs": 2}, task | {"learning_rate": 2**-7}, 0
        ).run_id
        cluster.resume_run()
        expected = cluster.finish_run()

        request = start_run(training | {"sample_order_seed": 1}, task, 4)
        with cluster.freeze_clients([0]):
            cluster.call_leader(continuation := api.ContinueRun(os.urandom(16), 2, None, 0.5))
            cluster.call_leader(api.PauseRun(20))
        run = cluster.wait_for_pause().run
        assert (run.committed_steps, run.predecessor.run_id) == (20, request.run_id.hex())
        for repeated_request in (request, continuation):
            cluster.call_leader(repeated_request)
        assert cluster.wait_for_pause().run == run
        assert REASON in run_command("status", *bundle)
        cluster.run_id = bytes.fromhex(run.run_id)
        cluster.resume_run()
        assert_same_result(cluster.finish_run(), expected)

        run_id = request.run_id.hex()
        output = run_command("export", *bundle, "--run", run_id, "--output", tmp_path / "abandoned")
        assert f"Wrote step {ABANDONED_STEPS} " in output and REASON in output
        chain = (cluster.directory.get_replica_state(0) / "chains" / run_id).read_bytes()
        assert (cluster.directory.records / "0" / run_id / "chain").read_bytes() == chain

        cluster.start_run(TASK | {"failing_window": 40}, epochs=2)
        assert "which replaces it" in (output := run_command("run", "wait", *bundle))
        assert "finished, step 101" in output
