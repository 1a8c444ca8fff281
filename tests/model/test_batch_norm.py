import copy
import io

import pytest
import torch
from torch import nn

import gpsl
from gpsl.errors import TaskError
from gpsl.model.batch_norm import check_batch_independence
from gpsl.model.loading import build_server_model
from tests.training.tasks import build_task


def build_model(normalization):
    return nn.Sequential(nn.Conv2d(1, 4, 3), nn.Sequential(normalization, nn.ReLU()))


@pytest.mark.parametrize(
    "layer",
    [
        nn.BatchNorm2d(4),
        nn.LazyBatchNorm2d(),
        nn.SyncBatchNorm(4),
        nn.BatchNorm2d(4, track_running_stats=False),
        nn.InstanceNorm2d(4, track_running_stats=True),
    ],
)
def test_check_names_the_layer_even_in_eval_mode(layer):
    model = build_model(layer).eval()
    with pytest.raises(TaskError, match=rf"'1.0' \({type(layer).__name__}\)") as error:
        check_batch_independence(model)
    assert "GroupNorm" in str(error.value)
    assert "gpsl.freeze_batch_norm" in str(error.value)
    assert not any(module.training for module in model.modules())


@pytest.mark.parametrize("layer", [nn.GroupNorm(2, 4), nn.LayerNorm(6), nn.InstanceNorm2d(4), nn.Dropout()])
def test_check_accepts_per_sample_layers(layer):
    model = build_model(layer)
    check_batch_independence(model)
    assert all(module.training for module in model.modules())


@pytest.mark.parametrize(
    "layer", [nn.BatchNorm2d(4), nn.InstanceNorm2d(4, affine=True, track_running_stats=True)]
)
def test_frozen_model_is_independent_of_the_batch(layer):
    torch.manual_seed(1)
    inputs = torch.randn(5, 1, 8, 8)
    original = build_model(layer)
    original(inputs + 3)  # Move the running statistics away from their defaults.
    state = copy.deepcopy(original.state_dict())
    expected = original.eval()(inputs)

    model = copy.deepcopy(gpsl.freeze_batch_norm(original)).train()
    check_batch_independence(model)
    outputs = torch.cat([model(sample[None]) for sample in inputs])
    outputs.sum().backward()

    torch.testing.assert_close(outputs, expected)
    torch.testing.assert_close(model.state_dict(), state, rtol=0, atol=0)
    assert model[1][1].training
    assert model[1][0].weight.grad.abs().sum() > 0


def test_freeze_refuses_a_layer_without_running_statistics():
    with pytest.raises(TaskError, match="track_running_stats=False"):
        gpsl.freeze_batch_norm(nn.BatchNorm1d(4, track_running_stats=False))


class CustomNorm(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("running_mean", torch.zeros(4))
        self.register_buffer("running_var", torch.ones(4))

    def forward(self, inputs):
        return nn.functional.batch_norm(inputs, self.running_mean, self.running_var, training=self.training)


@pytest.mark.parametrize("class_name", ["AbnormalityHead", "RunningNormalizer", "RunningNorm"])
def test_other_module_with_a_running_mean_is_not_frozen(class_name):
    module = type(class_name, (nn.Module,), {})()
    module.running_mean, module.running_var = torch.zeros(4), torch.ones(4)
    assert gpsl.freeze_batch_norm(module).train().training


def reload_module(module):
    torch.jit.save(module, file := io.BytesIO())
    return torch.jit.load(io.BytesIO(file.getvalue()))


IMAGES = torch.arange(128.0).reshape(2, 1, 8, 8)
CONVERSIONS = {
    "plain": gpsl.freeze_batch_norm,
    "scripted": lambda model: gpsl.freeze_batch_norm(torch.jit.script(model)),
    "loaded": lambda model: gpsl.freeze_batch_norm(reload_module(torch.jit.script(model))),
    "scripted_later": lambda model: torch.jit.script(gpsl.freeze_batch_norm(model)),
    "traced": lambda model: gpsl.freeze_batch_norm(torch.jit.trace(model.eval(), IMAGES)),
}


@pytest.mark.parametrize("conversion", CONVERSIONS)
@pytest.mark.parametrize(
    "layer", [nn.BatchNorm2d(4), nn.InstanceNorm2d(4, track_running_stats=True), CustomNorm()]
)
def test_statistics_of_a_server_half_stay_fixed(layer, conversion):
    task = build_task({})
    task.build_server_model = lambda: CONVERSIONS[conversion](build_model(copy.deepcopy(layer)))
    model = build_server_model(task, 0, torch.device("cpu"))
    model.eval().train()(IMAGES)
    assert not model.state_dict()["1.0.running_mean"].any()


@pytest.mark.parametrize(
    "convert",
    [
        lambda model: torch.jit.trace(model, IMAGES),
        lambda model: reload_module(torch.jit.trace(model, IMAGES)),
        lambda model: torch.export.export(model, (IMAGES,)).module(),
    ],
)
def test_graph_in_training_mode_cannot_be_frozen(convert):
    with pytest.raises(TaskError, match="traced or exported in training mode"):
        gpsl.freeze_batch_norm(convert(build_model(nn.BatchNorm2d(4))))


def test_scripted_layer_without_running_statistics_cannot_be_frozen():
    with pytest.raises(TaskError, match="track_running_stats=False"):
        gpsl.freeze_batch_norm(torch.jit.script(build_model(nn.BatchNorm2d(4, track_running_stats=False))))
