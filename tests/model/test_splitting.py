"""`gpsl.split_model`."""

import copy
import importlib
import random

import pytest
import safetensors.torch
import torch
from torch import nn
from torch.nn import functional

import gpsl
from gpsl.errors import TaskError
from gpsl.model.export import export_weights
from gpsl.model.loading import load_task
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.settings import PipelineSettings
from tests.model.split_models import CUT, MODEL_CLASSES, TASK_NAME, Aliased, FrozenByTrain, Plain
from tests.replica.trainer.test_trainer import CPU, SplitRun, discard_speculative_window, fail_over
from tests.training.tasks import CLASSES, FEATURES, ConfigurableTask


class Block(nn.Linear):
    def forward(self, inputs):
        return inputs + super().forward(inputs).tanh() if inputs.isfinite().all() else inputs


class Transformer(nn.Module):
    """Has what timm's and torchvision's models do outside their submodules."""

    def __init__(self):
        super().__init__()
        self.token = nn.Parameter(torch.randn(1, 1, 4))
        self.register_buffer("positions", torch.randn(5, 4))
        self.register_buffer("scale", torch.tensor(0.5), persistent=False)
        self.embedding, self.activation = nn.Linear(4, 4), nn.Tanh()
        self.blocks = nn.Sequential(Block(4, 4), Block(4, 4), Block(4, 4))
        self.head, self.unused_head = nn.Linear(4, CLASSES), nn.BatchNorm1d(4)

    def forward(self, inputs, mask=None):
        tokens = self.activation(self.embedding(inputs.view(inputs.shape[0], 4, 4)))
        tokens = torch.cat([self.token.expand(tokens.shape[0], -1, -1), tokens], 1) + self.positions
        tokens.mul_(self.scale)
        tokens = self.blocks(tokens if mask is None else tokens * mask) * self.scale + torch.arange(4)
        return self.head(functional.dropout(self.activation(tokens[:, 0]), 0.3, self.training))


class Network(nn.Module):
    def __init__(self, compute_outputs):
        super().__init__()
        self.first, self.second, self.compute_outputs = nn.Linear(4, 4), nn.Linear(4, 4), compute_outputs

    def forward(self, inputs):
        return self.compute_outputs(self, inputs)


class TransformerTask(ConfigurableTask):
    def build_client_model(self):
        return gpsl.split_model(Transformer(), "blocks.0")[0]

    def build_server_model(self):
        return gpsl.split_model(Transformer(), "blocks.0")[1]


def assert_split_equals_model(model, name, inputs):
    split = nn.Sequential(*gpsl.split_model(copy.deepcopy(model), name))
    assert sorted([*split[0].state_dict(), *split[1].state_dict()]) == sorted(model.state_dict())
    assert type(split[0].get_submodule(name)) is type(model.get_submodule(name))
    for is_training in (True, False):
        outputs = []
        for network in (model, split):
            torch.manual_seed(0)
            outputs.append(copy.deepcopy(network).train(is_training)(inputs))
        torch.testing.assert_close(*outputs, rtol=0, atol=0)


@pytest.mark.parametrize("name", ["embedding", "blocks.1", "blocks", "head"])
def test_halves_compute_the_model_in_both_modes_and_have_its_keys(name):
    assert_split_equals_model(Transformer(), name, torch.randn(3, FEATURES))


@pytest.mark.timm
@pytest.mark.parametrize(
    ("library", "architecture", "name"),
    [
        ("timm", "resnet18", "layer1"),
        ("timm", "densenet121", "features.transition1"),
        ("timm", "vit_tiny_patch16_224", "blocks.1"),
        ("torchvision", "resnet18", "layer2.0"),
        ("torchvision", "densenet121", "features.denseblock1"),
        ("torchvision", "vit_b_32", "encoder.layers.encoder_layer_1"),
    ],
)
def test_library_model_is_split(library, architecture, name):
    module = importlib.import_module(library)
    model = (
        module.create_model(architecture, drop_rate=0.2)
        if library == "timm"
        else module.models.get_model(architecture)
    )
    for parameter in model.parameters():
        nn.init.normal_(parameter, std=0.1)  # Some classifiers start at zero.
    assert_split_equals_model(model, name, torch.randn(2, 3, 224, 224))


@pytest.mark.parametrize(
    ("compute_outputs", "name", "message"),
    [
        (lambda model, x: model.second(model.first(x)), "third", "top-level modules are first, second"),
        (lambda model, x: model.second(x), "first", "calls 'first' 0 times"),
        (lambda model, x: model.first(model.first(x)), "first", "calls 'first' 2 times"),
        (lambda model, x: model.second(model.first(x)) + x, "first", "skip connection"),
        (
            lambda model, x: model.first(x) @ model.first.weight,
            "first",
            "'first.weight' both before and after",
        ),
        (lambda model, x: random.random() * model.first(x), "first", "draws random numbers"),
        (lambda model, x: torch.rand(4) * model.first(x), "first", "skip connection"),
        (lambda model, x: model.first(x)[:, : x.shape[1]], "first", "skip connection"),
        (lambda model, x: model.first(x).view(x.shape), "first", "skip connection"),
        (lambda model, x: model.first(x).view(torch.Size([x.shape])), "first", "skip connection"),
        (lambda model, x: (2 if x.max() > 9 else 1) * model.first(x), "first", "depends on a condition"),
        (lambda model, x: (x if x.max() > 9 else 1) * model.first(x), "first", "depends on a condition"),
        (lambda model, x: model.first({2: x}[x.ndim]), "first", "cannot run without them"),
    ],
)
def test_invalid_cut_names_the_cause(compute_outputs, name, message):
    with pytest.raises(TaskError, match=message):
        gpsl.split_model(Network(compute_outputs), name)


def test_export_loads_into_the_unsplit_model_and_as_initial_weights(tmp_path):
    run = SplitRun({}, task_name=f"{__name__}:TransformerTask")
    weights, task = run.train_windows(before_window=fail_over), load_task(run.settings)
    export_weights(run.state, 0, tmp_path / "weights", task)
    (model := Transformer()).load_state_dict(safetensors.torch.load_file(tmp_path / "weights"))
    assert model.token.equal(weights["client.token"]) and model.head.bias.equal(weights["server.head.bias"])
    (continued := SplitModel(task, 2, CPU)).load_initial_weights((tmp_path / "weights").read_bytes())
    assert continued.client.model.token.equal(model.token)


def export_model(run, path):
    """Return a new unsplit model with the run's exported weights."""
    task = load_task(run.settings)
    export_weights(run.state, 0, path, task)
    (model := task.build_unsplit_model()).load_state_dict(safetensors.torch.load_file(path))
    return model


@pytest.mark.parametrize("before_window", [fail_over, discard_speculative_window])
@pytest.mark.parametrize("name", MODEL_CLASSES)
def test_export_equals_plain_training_of_the_unsplit_model(tmp_path, name, before_window):
    run = SplitRun({"model": name}, task_name=TASK_NAME)
    for step, batch in enumerate(run.batches):
        if step in (2, 8):
            before_window(run)
        run.train_window([batch])
    task = load_task(run.settings)
    expected = task.build_unsplit_model().train()
    optimizer = task.build_optimizer(expected.parameters())
    for inputs, labels in run.batches:
        optimizer.zero_grad()
        task.compute_loss(expected(inputs.clone()), labels).backward()
        optimizer.step()
    torch.testing.assert_close(export_model(run, tmp_path / "weights").state_dict(), expected.state_dict())


@pytest.mark.parametrize("options", [{}, {"ema_decay": 0.9}])
def test_aliases_have_the_exported_values_with_stale_or_averaged_weights(tmp_path, options):
    pipeline = PipelineSettings(window_steps=2, pipeline_depth=2)
    run = SplitRun({"model": "Aliased"}, pipeline, task_name=TASK_NAME, **options)
    run.train_windows([2] * 6)
    export_weights(run.state, 0, tmp_path / "weights", load_task(run.settings))
    weights = safetensors.torch.load_file(tmp_path / "weights")
    assert weights.keys() == Aliased().state_dict().keys()
    assert all(
        weights[key].equal(weights["body.0.bias"]) for key in ("stem.bias", "stem_bias", "encoder.0.bias")
    )


def test_each_half_keeps_its_own_mode():
    client, server = gpsl.split_model(FrozenByTrain(), CUT)
    server.train()
    client.eval()
    assert server.training and server.head.training and not server.norm.training
    assert not any(module.training for module in client.modules())


def test_layer_that_replaces_one_of_a_half_is_called():
    client, server = gpsl.split_model(Plain(), CUT)
    server.head = nn.Linear(server.head.in_features, 1)
    assert server(client(torch.randn(3, FEATURES))).shape == (3, 1)


def test_input_that_bypasses_the_cut_is_refused():
    client, _ = gpsl.split_model(Network(lambda model, x: model.first(x) if x.sum() > 0 else x), "first")
    assert client(torch.ones(1, 4)).shape == (1, 4)
    with pytest.raises(TaskError, match="calls 'first' 0 times"):
        client(-torch.ones(1, 4))


def test_assumptions_hold_after_the_interpreter_specializes_the_code():
    model = Network(lambda model, x: model.second(model.first(x)) if len(x.shape) == 2 else None)
    client, server = gpsl.split_model(model, "first")
    for inputs in torch.randn(100, 1, 4):
        assert server(client(inputs)).equal(model(inputs))
