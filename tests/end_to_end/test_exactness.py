"""The summary, the report and the exported file say whether a run was exact."""

import json

import pytest
import safetensors
import torch
from msgspec.structs import replace

from gpsl.audit.ledger_file import read_ledger
from gpsl.audit.run import audit_entries
from gpsl.ledger import commands
from gpsl.ledger.layout import Layout
from gpsl.ledger.state import ClusterState
from gpsl.model.export import export_weights
from gpsl.model.state.codec import Snapshot
from gpsl.replica.trainer.state.halves import SplitModel
from tests.cli.harness import run_gpsl
from tests.compatibility.test_released_data import DIRECTORY
from tests.end_to_end.command import Simulation
from tests.training.tasks import build_task

SYNCHRONOUS = {"window_steps": 1, "pipeline_depth": 1}


@pytest.mark.slow
@pytest.mark.parametrize(
    ("tables", "is_exact"),
    [
        ({"training": SYNCHRONOUS}, True),
        ({"task": {"variant": "frozen_client"}}, True),
        ({"training": SYNCHRONOUS | {"window_steps": 2}}, False),
        ({"training": SYNCHRONOUS | {"pipeline_depth": 2}}, False),
        ({"training": SYNCHRONOUS | {"client_training_fraction": 0.5}}, False),
        ({"training": SYNCHRONOUS | {"activation_dtype": "qint8"}}, False),
    ],
)
def test_every_output_says_whether_the_run_was_exact(tmp_path, tables, is_exact):
    simulation = Simulation(tmp_path, **tables)
    summary, _ = simulation.run_to_end()
    assert summary["is_exact"] is is_exact
    with safetensors.safe_open(simulation.output_directory / "model.safetensors", "pt") as file:
        assert json.loads(file.metadata()["is_exact"]) is is_exact
    run_gpsl("report", simulation.output_directory, "--output", tmp_path / "report.html")
    assert f"· {'exact' if is_exact else 'approximate'} training" in (tmp_path / "report.html").read_text()


def test_equal_states_give_equal_files(tmp_path):
    model, snapshot = SplitModel(build_task({}), 1, torch.device("cpu")), Snapshot()
    model.client.save_state(snapshot)
    model.server.save_state(snapshot)
    state, contents = snapshot.encode_state(), set()
    for _ in range(20):
        export_weights(state, 0, tmp_path / "model", is_exact=True)
        contents.add((tmp_path / "model").read_bytes())
    assert len(contents) == 1


@pytest.mark.parametrize("is_deferred", [False, True])
def test_step_without_a_deferred_client_is_not_exact_unlike_one_after_a_departure(is_deferred):
    state, entries = ClusterState(), []
    for entry in read_ledger(DIRECTORY / "30b5bc1" / "output" / "ledger"):
        command = commands.decode_record(entry.payload).command if entry.payload else None
        if is_deferred and isinstance(command, commands.DepartClients):
            command = commands.DeferClients([2], command.invalidated_range)
            entry = replace(entry, payload=commands.encode_record(command, 0.0))
        entries.append(entry)
        if command:
            state.apply_command(command, entry.payload)
        if isinstance(command, commands.CommitWindow) and (state.run.deferrals or state.run.departures):
            break
    assert state.run.is_exact is audit_entries(entries, None)[1].is_exact is (not is_deferred)


@pytest.mark.parametrize(
    ("activation_dtype", "gradient_dtype", "compute_dtype", "is_exact"),
    [
        ("float32", None, "float32", True),
        ("bfloat16", None, "bfloat16", True),
        ("float32", None, "bfloat16", True),
        ("float16", "float32", "float32", False),
        ("bfloat16", None, "float32", False),
        ("qint4", "float32", "float32", False),
        ("float32", "qint8", "float32", False),
    ],
)
def test_step_with_a_lossy_wire_type_is_not_exact(activation_dtype, gradient_dtype, compute_dtype, is_exact):
    state, entries = ClusterState(), []
    for entry in read_ledger(DIRECTORY / "30b5bc1" / "output" / "ledger"):
        command = commands.decode_record(entry.payload).command if entry.payload else None
        if isinstance(command, commands.InitializeRun):
            activation = replace(command.layout.activation, dtype=activation_dtype)
            layout = Layout(activation, command.layout.label, compute_dtype, gradient_dtype)
            command = replace(command, layout=layout)
            entry = replace(entry, payload=commands.encode_record(command, 0.0))
        entries.append(entry)
        if command:
            state.apply_command(command, entry.payload)
        if isinstance(command, commands.CommitWindow):
            break
    assert state.run.is_exact is audit_entries(entries, None)[1].is_exact is is_exact
