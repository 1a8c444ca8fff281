"""Data that an earlier release stored opens in this one.

Each directory here is named after a released commit, and holds a workload and the output that `gpsl simulate`
wrote at that commit, without its logs and bundles. Add one whenever a release changes a stored format.
"""

import json
import shutil
from pathlib import Path

import pytest
import safetensors.torch
import torch

from gpsl.audit.run import audit_run
from gpsl.client.sample_list import read_sample_ids
from gpsl.ledger.replica_files import ReplicaFiles
from tests.end_to_end.command import Simulation

RELEASES = sorted(path.parent for path in Path(__file__).parent.glob("*/workload.toml"))


@pytest.mark.parametrize("release", RELEASES, ids=lambda path: path.name)
def test_released_simulation_exports_the_same_model_and_passes_its_audit(release, tmp_path):
    simulation = Simulation(tmp_path)
    shutil.copytree(release, tmp_path, dirs_exist_ok=True)
    output = simulation.output_directory
    assert audit_run(output / "ledger", output / "records").passed
    assert ReplicaFiles(output / "replicas" / "0").load_state().run.step_count > 0
    sample_lists = sorted(output.glob("clients/*/sample-lists/*"))
    sample_counts = [len(read_sample_ids(path.parent, bytes.fromhex(path.name))) for path in sample_lists]
    assert sample_counts == [41, 30, 12]

    for name in ("summary.json", "model.safetensors", "ledger"):
        (output / name).unlink()
    summary, _ = simulation.run_to_end()
    expected_summary = json.loads((release / "output" / "summary.json").read_text())
    for key in ("run_id", "committed_steps", "dropped_samples", "borrowed_samples", "membership_events"):
        assert summary[key] == expected_summary[key]
    weights, expected_weights = (
        safetensors.torch.load_file(path / "model.safetensors") for path in (output, release / "output")
    )
    torch.testing.assert_close(weights, expected_weights, rtol=0, atol=0)
