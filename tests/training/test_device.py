"""The trainer, the client engine and the commands on an accelerator. Every test is skipped without one.

`test_emulated_device.py` runs them on an emulated accelerator, which needs no hardware.
"""

import json
import subprocess
import sys

import pytest
import safetensors.torch
import torch
from torch import nn
from torch.utils._pytree import tree_map_only

from gpsl.client.passes.engine import ClientEngine
from gpsl.model.loading import select_device
from gpsl.settings import PipelineSettings
from tests.cli.harness import REPOSITORY_ROOT, Deployment
from tests.cli.image_task import write_clinic
from tests.replica.trainer.shards.steps import open_pool
from tests.replica.trainer.test_trainer import (
    WINDOW_LENGTHS,
    SplitRun,
    TrainerFailedError,
    discard_speculative_window,
    fail_over,
)
from tests.training.reference import assert_weights_close, train_unsplit
from tests.training.tasks import CLASSES, CUT, OPTIMIZERS, VARIANTS, Variant, build_task

DEVICE = str(torch.accelerator.current_accelerator())
pytestmark = [
    pytest.mark.skipif(not torch.accelerator.is_available(), reason="requires an accelerator"),
    pytest.mark.filterwarnings("ignore:Detected call of `lr_scheduler.step"),
]

EXAMPLE_DIRECTORY = REPOSITORY_ROOT / "examples" / "chest_xray"
LEADER_KILL = '[{at_step = 6, action = "kill", target = "leader", duration_s = 1}]'


class DeviceRun(SplitRun):
    """Each failover moves the trainer to the next entry of `trainer_devices`, cyclically."""

    def __init__(self, config, *arguments, trainer_devices=(DEVICE,), client_device=DEVICE, **options):
        self.trainer_devices = list(trainer_devices)
        super().__init__(config, *arguments, **options)
        self.engine = ClientEngine(self.settings, select_device(client_device))

    def build_trainer(self, _):
        self.trainer_devices.append(self.trainer_devices.pop(0))
        return super().build_trainer(select_device(self.trainer_devices[-1]))


class DeviceCoordinatorDeployment(Deployment):
    def _start_node(self, node, command, *arguments):
        super()._start_node(node, command, *arguments, "--device", DEVICE if node == 0 else "cpu")


class RecurrentModel(nn.Module):
    """cuDNN keeps its own random state for the dropout between recurrent layers."""

    def __init__(self):
        super().__init__()
        self.lstm = nn.LSTM(2, CLASSES, num_layers=2, dropout=0.3, batch_first=True)

    def forward(self, inputs):
        return self.lstm(inputs.view(len(inputs), -1, 2))[0][:, -1]


class GatherModel(nn.Module):
    """The default CUDA kernel for the gradient of `gather` adds in an arbitrary order."""

    def __init__(self):
        super().__init__()
        self.register_buffer("indices", torch.randint(CUT, (1, 2**16)))
        self.linear = nn.Linear(2**16, CLASSES)

    def forward(self, inputs):
        return self.linear(inputs.gather(1, self.indices.expand(len(inputs), -1)))


@pytest.fixture(autouse=True)
def disable_tf32(monkeypatch):
    """TF32 convolutions round to 10 bits, which would exceed the tolerance of the comparisons."""
    monkeypatch.setattr(torch.backends.cudnn, "allow_tf32", False)


def train_unsplit_on_device(config, batches):
    task = build_task(config)
    client_model, server_model = task.build_client_model().to(DEVICE), task.build_server_model().to(DEVICE)
    task.build_client_model, task.build_server_model = lambda: client_model, lambda: server_model
    weights = train_unsplit(task, tree_map_only(torch.Tensor, lambda tensor: tensor.to(DEVICE), batches))
    return {key: tensor.cpu() for key, tensor in weights.items()}


def simulate_xray_example(directory, name, *overrides):
    """Return the summary and the weights."""
    overrides += ("task.weights=random", "task.dropout=0.2", "training.window_steps=2")
    command = [sys.executable, "-m", "gpsl", "simulate", "workload.toml", "--device", DEVICE]
    command += ["--data-dir", directory / "data", "--output-dir", directory / name]
    subprocess.run([*command, *(f"--set={value}" for value in overrides)], cwd=EXAMPLE_DIRECTORY, check=True)
    summary = json.loads((directory / name / "summary.json").read_text())
    return summary, safetensors.torch.load_file(directory / name / "model.safetensors")


@pytest.mark.parametrize("variant", VARIANTS)
def test_synchronous_training_with_failovers_equals_the_unsplit_model(variant):
    config = {"variant": variant, "scheduler": "cosine"}
    config["optimizer"] = "sgd" if variant == "sparse_embedding" else "momentum"
    run = DeviceRun(config)
    assert_weights_close(
        run.train_windows(before_window=fail_over), train_unsplit_on_device(config, run.batches)
    )


@pytest.mark.parametrize("disturb", [fail_over, discard_speculative_window])
@pytest.mark.parametrize(
    "variant",
    [VARIANTS["cnn"], Variant(build_server_model=RecurrentModel), Variant(build_server_model=GatherModel)],
    ids=["cnn", "lstm", "gather"],
)
def test_weights_are_bit_identical_after_a_restore(monkeypatch, variant, disturb):
    monkeypatch.setitem(VARIANTS, "custom", variant)
    config = {"variant": "custom", "is_random": True, "optimizer": "adamw", "scheduler": "sequential"}
    expected = DeviceRun(config, PipelineSettings(3, 2)).train_windows(WINDOW_LENGTHS)
    actual = DeviceRun(config, PipelineSettings(3, 2)).train_windows(WINDOW_LENGTHS, disturb)
    assert_weights_close(actual, expected, 0)


@pytest.mark.parametrize("optimizer", [*OPTIMIZERS, "fused"])
@pytest.mark.parametrize("client_device", ["cpu", DEVICE])
def test_state_is_restored_alternately_on_the_cpu_and_on_device(monkeypatch, optimizer, client_device):
    monkeypatch.setitem(
        OPTIMIZERS, "fused", lambda parameters, rate: torch.optim.Adam(parameters, rate, eps=1e-4, fused=True)
    )
    config = {"variant": "cnn", "optimizer": optimizer, "scheduler": "cosine"}
    run = DeviceRun(config, trainer_devices=(DEVICE, "cpu"), client_device=client_device)
    weights = run.train_windows(before_window=fail_over)
    assert_weights_close(weights, SplitRun(config).train_windows(), 1e-4)


@pytest.mark.parametrize("activation_dtype", ["float16", "bfloat16"])
def test_16_bit_activations_approximate_float32(activation_dtype):
    config = {"optimizer": "momentum"}
    run = DeviceRun(config, activation_dtype=activation_dtype)
    assert_weights_close(run.train_windows(), train_unsplit_on_device(config, run.batches), 2e-3)


@pytest.mark.parametrize("activation_dtype", ["qint8", "qint4"])
def test_quantized_training_equals_that_on_the_cpu(activation_dtype):
    """A value on the boundary between two codes may round either way."""
    config = {"variant": "cnn", "optimizer": "momentum"}
    weights = DeviceRun(config, activation_dtype=activation_dtype).train_windows()
    assert_weights_close(weights, SplitRun(config, activation_dtype=activation_dtype).train_windows(), 5e-3)


def test_mixed_precision_with_channels_last_is_bit_identical_after_a_restore():
    config, options = (
        {"variant": "cnn", "optimizer": "momentum"},
        {"mixed_precision": True, "channels_last": True},
    )
    expected = DeviceRun(config, PipelineSettings(3, 2), **options).train_windows(WINDOW_LENGTHS)
    actual = DeviceRun(config, PipelineSettings(3, 2), **options).train_windows(WINDOW_LENGTHS, fail_over)
    assert_weights_close(actual, expected, 0)


def test_sharded_steps_equal_those_on_the_cpu(monkeypatch):
    monkeypatch.setenv("NVIDIA_TF32_OVERRIDE", "0")  # `disable_tf32` does not reach the shards' processes.
    config = {"variant": "cnn", "optimizer": "momentum"}
    run = DeviceRun(config, trainer_shards=2)
    with open_pool(run.settings, DEVICE) as pool:
        run.trainer._engine.shard_pool = pool
        run.restore_state()
        weights = run.train_windows()
        assert pool.is_model_checked
    assert_weights_close(weights, SplitRun(config).train_windows(), 1e-4)


def test_long_window_equals_the_same_window_on_the_cpu():
    """Within a window, the transfers of adjacent steps overlap."""
    config, pipeline = {"variant": "cnn", "optimizer": "momentum"}, PipelineSettings(12, 1)
    weights = DeviceRun(config, pipeline).train_windows([12])
    assert_weights_close(weights, SplitRun(config, pipeline).train_windows([12]), 1e-4)


@pytest.mark.skipif(not torch.cuda.is_available(), reason="requires CUDA")
def test_layer_without_a_deterministic_kernel_is_refused(monkeypatch):
    layers = nn.AdaptiveAvgPool2d(4), nn.Flatten()
    variant = VARIANTS["cnn"]._replace(
        build_server_model=lambda: nn.Sequential(*layers, nn.Linear(64, CLASSES))
    )
    monkeypatch.setitem(VARIANTS, "custom", variant)
    with pytest.raises(TrainerFailedError, match="has no deterministic kernel"):
        DeviceRun({"variant": "custom"}).train_windows()


@pytest.mark.timm
def test_xray_example_is_bit_identical_after_a_leader_kill(tmp_path):
    subprocess.run([sys.executable, EXAMPLE_DIRECTORY / "generate_clinics.py", tmp_path / "data"], check=True)
    expected_summary, expected_weights = simulate_xray_example(tmp_path, "undisturbed")
    summary, weights = simulate_xray_example(tmp_path, "disturbed", f"faults={LEADER_KILL}")
    assert summary["audit_passed"] and summary["leader_changes"] >= 1
    assert summary["batches_digest"] == expected_summary["batches_digest"]
    assert summary["validation"] == expected_summary["validation"]
    assert summary["validation"]["auroc_mean"] > 0.9
    assert_weights_close(weights, expected_weights, 0)


def test_device_coordinator_trains_and_validates_with_cpu_clients(tmp_path):
    names = ["North", "South"]
    with DeviceCoordinatorDeployment(tmp_path, 1, names) as deployment:
        deployment.start_replica(0)
        for seed, name in enumerate(names):
            write_clinic(deployment.get_data_directory(name), 80, 12, seed)
            deployment.start_client(name)
        deployment.wait_for_leader()
        deployment.run_operator("run", "start", deployment.cluster_file, "--set=training.epochs=3", "--wait")
        evaluation = json.loads(deployment.run_operator("run", "metrics", "--json").stdout)
        assert (evaluation["step"], evaluation["sample_count"]) == (60, 24)
        assert evaluation["metrics"]["auroc_mean"] > 0.9
        deployment.terminate_nodes(0, *names)
