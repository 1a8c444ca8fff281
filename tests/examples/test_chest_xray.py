import importlib
import sys
from pathlib import Path

import pytest
import safetensors.torch
import torch

import gpsl
from gpsl.deployment.cluster_file import load_cluster_file, read_client_names
from gpsl.errors import GpslError
from gpsl.model.loading import build_client_model, build_server_model, load_task
from gpsl.settings import load_toml

EXAMPLE_DIR = Path(__file__).parents[2] / "examples" / "chest_xray"
CPU = torch.device("cpu")


@pytest.fixture(autouse=True)
def configure_example(monkeypatch):
    monkeypatch.syspath_prepend(EXAMPLE_DIR)
    thread_count = torch.get_num_threads()
    torch.set_num_threads(1)
    yield
    torch.set_num_threads(thread_count)


def load_settings(**config):
    overrides = [f"task.{key}={value!r}" for key, value in ({"weights": "random"} | config).items()]
    return load_cluster_file(EXAMPLE_DIR / "cluster.toml", overrides)


def stack_samples(datasets):
    samples = [dataset[index] for dataset in datasets for index in range(len(dataset))]
    return [torch.stack(tensors) for tensors in zip(*samples, strict=True)]


def test_workload_has_one_client_per_clinic():
    workload = load_toml(EXAMPLE_DIR / "workload.toml", dict)
    assert workload["population"]["clients"] == len(read_client_names(EXAMPLE_DIR / "clinics.csv"))


@pytest.mark.parametrize(
    ("architecture", "parameter_count"),
    [("resnet18", 11_689_512), ("resnet34", 21_797_672), ("resnet50", 25_557_032)],
)
def test_resnet_has_the_standard_size_and_keys(architecture, parameter_count):
    with torch.device("meta"):
        model = importlib.import_module("xray_resnet").build_resnet(architecture, 1000)
    assert sum(parameter.numel() for parameter in model.parameters()) == parameter_count
    assert {"conv1.weight", "layer2.0.downsample.1.running_var", "fc.bias"} <= set(model.state_dict())


@pytest.mark.parametrize("cut", ["maxpool", "layer4"])
def test_export_loads_into_the_unsplit_model(cut):
    task = load_task(load_settings(cut=cut))
    client_model, server_model = build_client_model(task, 1, CPU), build_server_model(task, 1, CPU).eval()
    model = task.build_unsplit_model().eval()
    model.load_state_dict(task.export_state_dict(client_model.state_dict(), server_model.state_dict()))
    images = torch.randn(2, 3, 32, 32)
    assert list(dict(client_model.named_children()))[-1] == cut
    torch.testing.assert_close(model(images), server_model(client_model(images)))


@pytest.mark.parametrize("class_count", [4, 1000])
def test_weights_file_keeps_its_classifier_only_if_it_fits(tmp_path, class_count):
    weights = importlib.import_module("xray_resnet").build_resnet("resnet18", class_count).state_dict()
    safetensors.torch.save_file(weights, tmp_path / "weights")
    state = load_task(load_settings(weights=str(tmp_path / "weights"))).build_unsplit_model().state_dict()
    changed_keys = {key for key in weights if not torch.equal(weights[key], state[key])}
    assert changed_keys == (set() if class_count == 4 else {"fc.weight", "fc.bias"})


@pytest.mark.parametrize(
    ("config", "message"),
    [
        ({"cut": "layer5"}, r"'layer5' - at `\$.cut`"),
        ({"weights": "absent"}, "cannot load task.weights"),
        ({"weights": str(EXAMPLE_DIR / "clinics.csv")}, "cannot load task.weights"),
        ({"weights": "other_model"}, "does not match task.architecture"),
        ({"weights": "hf:timm/resnet18.a1_in1k"}, r"gpsl\[xray\]"),
    ],
)
def test_invalid_task_settings_name_the_cause(tmp_path, monkeypatch, config, message):
    monkeypatch.setitem(sys.modules, "huggingface_hub", None)
    monkeypatch.chdir(tmp_path)
    safetensors.torch.save_file({"weight": torch.zeros(1)}, "other_model")
    with pytest.raises(GpslError, match=message):
        build_client_model(load_task(load_settings(**config)), 1, CPU)


def test_training_on_generated_dicom_and_png_files_reduces_the_loss(tmp_path):
    names = ["a", "b", "c", "d", "e"]
    importlib.import_module("generate_clinics").generate_clinics(tmp_path / "data", names, 24, 48, seed=1)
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
    for _ in range(6):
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


def test_cluster_file_does_not_train_on_one_thread():
    assert load_cluster_file(EXAMPLE_DIR / "cluster.toml").training.trainer_threads > 1
