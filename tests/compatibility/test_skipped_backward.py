"""A run of 0.3.0 with partial steps continues as it did there, but fails its audit."""

import json
import shutil

import safetensors.torch
import torch

from gpsl.audit.run import audit_run
from gpsl.deployment.bundle import read_bundle_file
from gpsl.deployment.provision import reissue_cluster
from tests.compatibility.test_released_data import DIRECTORY, PRESERVED_KEYS, assert_same_summary
from tests.end_to_end.command import Simulation

RELEASE = DIRECTORY / "72dc0bd-skipped-backward-unfinished"


def test_stored_skip_backward_entry_applies_and_fails_the_audit(tmp_path):
    """Windows 6 and 7 have committed without a backward phase, and 8 and 9 are planned so."""
    simulation = Simulation(tmp_path)
    shutil.copytree(RELEASE, tmp_path, dirs_exist_ok=True)
    output, template = simulation.output_directory, read_bundle_file(RELEASE)
    reissue_cluster(output / "bundles", template, template.clients, template.clients)
    with simulation.start() as process:
        assert "4 windows, first window 6, are partial steps" in simulation.wait_for_exit(process, 1)
    directories = output, RELEASE / "expected"
    summaries = [json.loads((path / "summary.json").read_text()) for path in directories]
    assert_same_summary(*summaries, (*PRESERVED_KEYS, "skipped_backward_windows", "batches_digest"))
    weights = [safetensors.torch.load_file(path / "model.safetensors") for path in directories]
    torch.testing.assert_close(*weights, rtol=0, atol=1e-3)
    verdicts = audit_run(output / "ledger", output / "records").verdicts
    assert [verdict.status for verdict in verdicts] == ["failed", *["passed"] * 4]
