"""Every export of a split model works as initial weights."""

from collections import OrderedDict

import safetensors.torch
import torch

import gpsl
from gpsl.model.initial_weights import load_weights_file
from tests.training.tasks import build_task


def build_model():
    layers = {name: torch.nn.Linear(1, 1, bias=False) for name in ("client", "server")}
    return torch.nn.Sequential(OrderedDict(layers))


def load_values(model, values):
    content = safetensors.torch.save({key: torch.tensor([[value]]) for key, value in values.items()})
    load_weights_file(content, build_task({}), *gpsl.split_model(model, "client"))
    return model.client.weight.item(), model.server.weight.item()


def test_modules_may_be_named_like_the_prefixes():
    assert load_values(build_model(), {"client.weight": 2.0, "server.weight": 3.0}) == (2, 3)


def test_untrained_copy_of_an_alias_is_ignored():
    model = build_model()
    model.alias = model.client
    model.forward = lambda inputs: model.server(model.client(inputs))
    values = {"client.client.weight": 2.0, "server.server.weight": 3.0, "server.alias.weight": 9.0}
    assert load_values(model, values) == (2, 3)
