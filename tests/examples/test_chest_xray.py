import importlib
import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
import safetensors.torch
import torch

import gpsl
from benchmarks.xray_size_task import CUTS
from gpsl.deployment.cluster_file import load_cluster_file, read_client_names
from gpsl.errors import GpslError
from gpsl.model.export import export_weights
from gpsl.model.loading import build_client_model, build_server_model, load_task
from gpsl.model.sample_groups import find_groups, read_sample_groups
from gpsl.model.state.codec import Snapshot
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.settings import load_toml
from gpsl.simulation.workload import Workload

REPOSITORY_ROOT = Path(__file__).parents[2]
EXAMPLE_DIR = REPOSITORY_ROOT / "examples" / "chest_xray"
TIMM_TASK = "xray_task:ChestXrayTask"
TORCHVISION_TASK = "tests.examples.torchvision_task:TorchvisionTask"
CPU = torch.device("cpu")


@pytest.fixture(autouse=True)
def configure_example(monkeypatch):
    monkeypatch.syspath_prepend(EXAMPLE_DIR)
    thread_count = torch.get_num_threads()
    torch.set_num_threads(1)
    yield
    torch.set_num_threads(thread_count)


def format_overrides(config):
    return [f"task.{key}={value!r}" for key, value in ({"weights": "random"} | config).items()]


def load_settings(**config):
    return load_cluster_file(EXAMPLE_DIR / "cluster.toml", format_overrides(config))


def generate_clinics(directory, names, image_count):
    importlib.import_module("generate_clinics").generate_clinics(directory, names, image_count, 48, seed=1)


def stack_samples(datasets):
    samples = [dataset[index] for dataset in datasets for index in range(len(dataset))]
    return [torch.stack(tensors) for tensors in zip(*samples, strict=True)]


def test_workload_has_one_client_per_clinic():
    workload = load_toml(EXAMPLE_DIR / "workload.toml", dict)
    assert workload["population"]["clients"] == len(read_client_names(EXAMPLE_DIR / "clinics.csv"))


@pytest.mark.timm
@pytest.mark.parametrize(
    ("task_name", "architecture", "cut", "image_size", "bottleneck_channels"),
    [
        (TIMM_TASK, "resnet18", "layer1", 64, 32),
        (TIMM_TASK, "densenet121", "features.transition1", 32, 128),
        (TIMM_TASK, "vit_tiny_patch16_224", "blocks.1", 224, 0),
        (TORCHVISION_TASK, "resnet18", "layer2.0", 64, 0),
        (TORCHVISION_TASK, "densenet121", "features.denseblock1", 32, 0),
        (TORCHVISION_TASK, "vit_tiny_patch16_224", "encoder.layers.encoder_layer_1", 64, 0),
    ],
)
def test_simulation_writes_weights_that_load_into_the_unsplit_model(
    tmp_path, monkeypatch, task_name, architecture, cut, image_size, bottleneck_channels
):
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY_ROOT), prepend=os.pathsep)
    generate_clinics(tmp_path / "data", ["a", "b"], 64)
    config = {"architecture": architecture, "cut": cut, "image_size": image_size}
    config["bottleneck_channels"] = bottleneck_channels
    overrides = [f"training.task={task_name}", "training.activation_dtype=float32", *format_overrides(config)]
    options = [*overrides, "population.clients=2", "cluster.replicas=1", "training.batch_size=16"]
    command = [sys.executable, "-m", "gpsl", "simulate", "workload.toml", *(f"--set={o}" for o in options)]
    command += ["--data-dir", tmp_path / "data", "--output-dir", tmp_path / "output"]
    subprocess.run(command, cwd=EXAMPLE_DIR, check=True)
    summary = json.loads((tmp_path / "output" / "summary.json").read_text())
    assert summary["audit_passed"]

    task = load_task(load_cluster_file(EXAMPLE_DIR / "cluster.toml", overrides))
    model = task.build_unsplit_model().eval()
    model.load_state_dict(safetensors.torch.load_file(tmp_path / "output" / "model.safetensors"))
    clients = [gpsl.ClientContext(name, data_dir=tmp_path / "data" / name) for name in "ab"]
    images, labels = stack_samples(map(task.load_validation_dataset, clients))
    loss = task.compute_loss(model(images), labels).item()
    assert loss == pytest.approx(summary["validation"]["loss"], rel=1e-3)


@pytest.mark.timm
def test_simulation_with_a_worker_trains_a_resnet(tmp_path):
    generate_clinics(tmp_path / "data", ["a", "b"], 64)
    options = [*format_overrides({"image_size": 64}), "population.clients=2", "cluster.replicas=1"]
    options += ["training.batch_size=16", "training.trainer_shards=2", "simulation.workers=1"]
    command = [sys.executable, "-m", "gpsl", "simulate", "workload.toml", *(f"--set={o}" for o in options)]
    command += ["--data-dir", tmp_path / "data", "--output-dir", tmp_path / "output"]
    subprocess.run(command, cwd=EXAMPLE_DIR, check=True)
    assert json.loads((tmp_path / "output" / "summary.json").read_text())["audit_passed"]
    log = (tmp_path / "output" / "logs" / "replica-0.log").read_text()
    assert "has joined" in log and "lost the worker" not in log


@pytest.mark.timm
def test_exported_model_loads_as_initial_weights(tmp_path):
    task = load_task(load_settings())
    other_settings = load_cluster_file(
        EXAMPLE_DIR / "cluster.toml", [*format_overrides({}), "training.seed=2"]
    )
    source, target = SplitModel(task, 1, CPU), SplitModel(load_task(other_settings), 2, CPU)
    assert source.encode_client_weights() != target.encode_client_weights()
    snapshot = Snapshot()
    source.client.save_state(snapshot)
    source.server.save_state(snapshot)
    export_weights(snapshot.encode_state(), 0, tmp_path / "model", task)
    target.load_initial_weights((tmp_path / "model").read_bytes())
    for expected, actual in ((source.client, target.client), (source.server, target.server)):
        torch.testing.assert_close(actual.model.state_dict(), expected.model.state_dict(), rtol=0, atol=0)


@pytest.mark.timm
@pytest.mark.parametrize("class_count", [4, 1000])
def test_weights_file_keeps_its_classifier_only_if_it_fits(tmp_path, class_count):
    weights = importlib.import_module("timm").create_model("resnet18", num_classes=class_count).state_dict()
    safetensors.torch.save_file(weights, tmp_path / "weights")
    settings = load_settings(weights=str(tmp_path / "weights"), bottleneck_channels=0)
    state = load_task(settings).build_unsplit_model().state_dict()
    changed_keys = {key for key in weights if not torch.equal(weights[key], state[key])}
    assert changed_keys == (set() if class_count == 4 else {"fc.weight", "fc.bias"})


@pytest.mark.timm
@pytest.mark.parametrize(
    ("config", "message"),
    [
        ({"cut": "layer5"}, "no module 'layer5'; its top-level modules are conv1"),
        ({"architecture": "resnet19"}, "task.architecture = 'resnet19' is not in timm"),
        ({"bottleneck_channels": 257}, "257 needs a feature map with at least a quarter"),
        ({"architecture": "vit_tiny_patch16_224", "cut": "blocks.1"}, "needs a convolutional network"),
        ({"weights": "absent"}, "cannot load task.weights"),
        ({"weights": str(EXAMPLE_DIR / "clinics.csv")}, "cannot load task.weights"),
        ({"weights": "other_model"}, "does not match task.architecture"),
    ],
)
def test_invalid_task_settings_name_the_cause(tmp_path, monkeypatch, config, message):
    monkeypatch.chdir(tmp_path)
    safetensors.torch.save_file({"weight": torch.zeros(1)}, "other_model")
    with pytest.raises(GpslError, match=message):
        build_client_model(load_task(load_settings(**config)), 1, CPU)


@pytest.mark.timm
def test_training_on_generated_dicom_and_png_files_reduces_the_loss(tmp_path):
    names = ["a", "b", "c", "d", "e"]
    generate_clinics(tmp_path / "data", names, 24)
    assert {path.suffix for path in tmp_path.glob("data/*/images/*")} == {".dcm", ".png"}
    task = load_task(load_settings(image_size=32))
    clients = [gpsl.ClientContext(name, data_dir=tmp_path / "data" / name) for name in names]
    images, labels = stack_samples(map(task.load_dataset, clients))
    assert (images.shape, labels.unique().tolist()) == ((24, 3, 32, 32), [-1, 0, 1])

    model = torch.nn.Sequential(build_client_model(task, 1, CPU), build_server_model(task, 1, CPU))
    optimizers = [
        task.build_client_optimizer(model[0].parameters()),
        task.build_optimizer(model[1].parameters()),
    ]
    losses = []
    for _ in range(10):
        model.zero_grad()
        outputs = model(images)
        loss = task.compute_loss(outputs, labels)
        loss.backward()
        for optimizer in optimizers:
            optimizer.step()
        losses.append(loss.item())
    assert losses[-1] < losses[0] / 2
    assert task.compute_metrics(outputs, labels)["auroc_Pleural Effusion"] > 0.9

    validation_ids = task.load_validation_dataset(clients[0]).sample_ids
    assert validation_ids
    assert set(validation_ids).isdisjoint(task.load_dataset(clients[0]).sample_ids)
    (clients[0].data_dir / "validation.csv").unlink()
    assert task.load_validation_dataset(clients[0]) is None


@pytest.mark.timm
@pytest.mark.parametrize("validation_fraction", [0, 0.3])
def test_each_patient_is_on_one_side(tmp_path, validation_fraction):
    generate_clinics(tmp_path / "data", ["a"], 40)
    task = load_task(load_settings(validation_fraction=validation_fraction))
    client = gpsl.ClientContext("a", data_dir=tmp_path / "data" / "a")
    training = find_groups(task.load_dataset(client), read_sample_groups)
    validation = find_groups(task.load_validation_dataset(client), read_sample_groups)
    assert len(training) + len(validation) == (40 if validation_fraction else 50)
    assert len(validation) == 2 * len(set(validation)) > 0
    assert set(training).isdisjoint(validation)


@pytest.mark.timm
def test_frozen_deployment_trains_only_the_server_half():
    settings = load_cluster_file(EXAMPLE_DIR / "frozen.toml", format_overrides({}))
    task = load_task(settings)
    assert not any(parameter.requires_grad for parameter in build_client_model(task, 1, CPU).parameters())
    assert all(parameter.requires_grad for parameter in build_server_model(task, 1, CPU).parameters())
    assert settings.training.max_prefetch_bytes and settings.cluster.departure_timeout_s == 24 * 3600


@pytest.mark.timm
def test_bottleneck_of_full_rank_starts_as_the_identity():
    images, outputs = torch.randn(2, 3, 64, 64), []
    for channel_count in (0, 256):
        torch.manual_seed(0)
        settings = load_settings(bottleneck_channels=channel_count)
        outputs.append(load_task(settings).build_unsplit_model()(images))
    torch.testing.assert_close(*outputs, rtol=1e-3, atol=1e-4)


@pytest.mark.timm
def test_random_weights_give_the_halves_a_matching_encoder_and_decoder():
    task = load_task(load_settings())
    encoder = build_client_model(task, 1, CPU).state_dict()["layer1.encoder.weight"]
    assert torch.equal(encoder, build_server_model(task, 1, CPU).state_dict()["layer1.decoder.weight"])


@pytest.mark.timm
def test_benchmark_workload_has_the_tensor_sizes_of_the_example():
    example, benchmark = load_settings(), load_toml(REPOSITORY_ROOT / "workloads" / "xray.toml", Workload)
    for key in ("batch_size", "activation_dtype", "gradient_dtype", "max_in_flight_bytes"):
        assert getattr(benchmark.training, key) == getattr(example.training, key)
    model, cut = build_client_model(load_task(example), 1, CPU), CUTS["bottleneck"]
    assert model(torch.zeros(1, 3, 224, 224)).shape[1:] == cut.row_shape
    assert sorted(parameter.shape for parameter in model.parameters()) == sorted(cut.parameter_shapes)


def test_cluster_file_does_not_train_on_one_thread():
    assert load_cluster_file(EXAMPLE_DIR / "cluster.toml").training.trainer_threads > 1
