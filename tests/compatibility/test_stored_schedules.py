"""Up to release 0.3.0, the automatic schedule was the default."""

from pathlib import Path

import msgspec
import pytest

from gpsl.cli.simulate import DEMO_WORKLOAD
from gpsl.errors import ConfigurationError
from gpsl.ledger.replica_files import ReplicaFiles
from gpsl.replica.coordinator.abandonment import plan_successor
from gpsl.simulation.directory import Manifest, SimulationDirectory
from gpsl.simulation.workload_files import load_workload
from tests.compatibility.test_released_data import copy_unfinished_run
from tests.end_to_end.command import Simulation


@pytest.mark.parametrize(
    ("name", "is_automatic"),
    [
        ("263f9ca-unfinished", True),
        ("77b8ade-trial-unfinished", True),
        ("72dc0bd-trial-unfinished", True),
        ("72dc0bd-unfinished", False),
    ],
)
def test_stored_run_and_its_successor_keep_the_former_default(name, is_automatic, tmp_path):
    copy_unfinished_run(Path(__file__).with_name(name), Simulation(tmp_path), tmp_path)
    directory = SimulationDirectory(tmp_path / "output")
    run = ReplicaFiles(directory.get_replica_state(0)).load_state().run
    assert run.settings.training.automatic_schedule == is_automatic
    assert plan_successor(run, "").settings.training.automatic_schedule == is_automatic
    for overrides in ([], [f"training.automatic_schedule={str(is_automatic).lower()}"]):
        assert directory.claim(load_workload(tmp_path / "workload.toml", overrides, None), None)


def test_stored_demo_resumes_only_with_its_explicit_windows(tmp_path):
    workload = load_workload(DEMO_WORKLOAD, ["training.window_steps=16", "training.pipeline_depth=8"], None)
    (tmp_path / "simulation.json").write_bytes(msgspec.json.encode(Manifest(2, workload, None)))
    directory = SimulationDirectory(tmp_path)
    with pytest.raises(ConfigurationError, match="a different run"):
        directory.claim(load_workload(DEMO_WORKLOAD, [], None), None)
    assert directory.claim(workload, None)
