"""Up to release 0.3.0, the automatic schedule was the default.

Release 0.2.0 stored a last client-side step and stale limits for it.
"""

import shutil
from pathlib import Path

import msgspec
import pytest
import torch
from torch import optim

from gpsl.cli.simulate import DEMO_WORKLOAD
from gpsl.errors import ConfigurationError
from gpsl.ledger.replica_files import ReplicaFiles
from gpsl.replica.coordinator.abandonment import plan_successor
from gpsl.settings import PipelineSettings
from gpsl.simulation.directory import Manifest, SimulationDirectory
from gpsl.simulation.workload_files import load_workload
from tests.replica.trainer.test_client_update import (
    build_updater,
    build_window,
    draw_gradients,
    flatten_weights,
)

PIPELINE = PipelineSettings(25, 8, is_automatic=True, client_update="natural", client_training_steps=990)
EXACT_STATE = {"controller": {"client_training_steps": None, "mode": "exact", "reason": "exact training: "}}
STALE_STATE = {"controller": {"client_training_steps": 700, "mode": "fast", "reason": ""}}
UPGRADED_STATE = {
    "controller": {"client_training_steps": 990},
    "loss_curvature": [0, 0],
    "meter": {},
    "integrator": {},
}
"""What release 0.3.0 made of both."""


@pytest.mark.parametrize("state", [EXACT_STATE, STALE_STATE, UPGRADED_STATE])
@pytest.mark.parametrize("step", [900, 50_000])
def test_client_half_trains_at_its_full_rate_and_the_committed_schedule_is_replaced(state, step):
    half, updater = build_updater(optim.Adam, PIPELINE, 100_000)
    updater.load_state(state)
    weights = flatten_weights(half)
    assert updater.apply_window(build_window(step, 1, 0), None).trains_client
    updater.apply_window(build_window(step + 1, 1, 0)._replace(mean_loss=1e9), draw_gradients(half, 0))
    movements = (flatten_weights(half) - weights).abs()
    torch.testing.assert_close(movements, torch.full_like(weights, 0.001))


@pytest.mark.parametrize(
    ("build_optimizer", "state"),
    [(optim.Adam, EXACT_STATE), (optim.RMSprop, EXACT_STATE), (optim.RMSprop, UPGRADED_STATE)],
)
def test_exact_training_stays_exact(build_optimizer, state):
    for _ in range(2):
        _, updater = build_updater(build_optimizer, PIPELINE, 100_000)
        updater.load_state(state)
        assert str(updater.get_schedule(50_000)).startswith("1 x 1 (exact training")
        state = updater.save_state()


def test_stored_run_with_a_large_client_half_becomes_exact():
    pipeline = PipelineSettings(32, 2, is_automatic=True, client_update="integrated", round_factor=22.89)
    assert str(build_updater(optim.Adam, pipeline, 117_188)[1].get_schedule(50_000)).startswith("1 x 1")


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
    shutil.copytree(Path(__file__).with_name(name), tmp_path, dirs_exist_ok=True)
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
