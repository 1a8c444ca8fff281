import copy

import pytest
import torch
from torch import nn

import gpsl
from gpsl.errors import TaskError
from gpsl.model.batch_norm import check_batch_independence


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
