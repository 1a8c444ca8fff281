"""The client half is checked by values: a batch equals its parts, and no pass affects a later one."""

import functools
import itertools

import pytest
import torch
from torch import nn

from gpsl.errors import TaskError
from gpsl.model.tensors import WeightsCodec, decode_tensor, encode_tensor
from tests.client import test_client_engine as models
from tests.client.test_client_engine import INPUTS, KEY, Layer, build_hooked_layer
from tests.training.tasks import CUT, FEATURES, ConfigurableTask

start_engine = models.start_engine

POSITIONS = torch.arange(64.0 * FEATURES).sin().view(64, FEATURES)


def build_layer(prepare, **attributes):
    layer = Layer(prepare)
    for name, value in attributes.items():
        setattr(layer, name, value)
    return layer


def build_gated_layer(branch, gate=0.0):
    return build_layer(lambda m, x: x + m.gate * branch(x), gate=nn.Parameter(torch.full((), gate)))


def build_penalized_layer(coefficient):
    layer = nn.Linear(FEATURES, CUT)
    nn.init.zeros_(layer.bias).register_hook(lambda x: x + coefficient * layer.bias.detach().sign())
    return layer


def build_caching_layer(compute_value):
    def subtract_cached_value(layer, inputs):
        if layer.cache is None:
            layer.cache = compute_value(layer, inputs).detach().clone()
        return inputs - layer.cache

    layer = build_layer(subtract_cached_value, cache=None)
    layer.register_buffer("offset", torch.zeros(FEATURES))
    return layer


class CachedMethodLayer(nn.Linear):
    @functools.cache  # noqa: B019
    def get_scale(self):
        return self.weight.detach().norm()

    def forward(self, inputs):
        return super().forward(inputs) / self.get_scale()


def cache_in_evaluation(layer, inputs):
    if not layer.training and layer.cache is None:
        layer.cache = layer.weight[0].clone()
    return inputs - (layer.weight[0] if layer.training else layer.cache)


def build_counting_layer(count_pass, **attributes):
    return build_layer(lambda layer, x: x if count_pass(layer) < 10**4 else 2 * x, **attributes)


def count_in_dict(layer):
    layer.counts["passes"] += 1
    return layer.counts["passes"]


def build_counting_hook_layer():
    count = 0

    def delay_gradient(gradient):
        nonlocal count
        count += 1
        return gradient * (count > 1000)

    return build_hooked_layer(delay_gradient)


def record_statistics(layer, inputs):
    layer.history.append(inputs.mean().item())
    layer.mean = 0.9 * layer.mean + 0.1 * inputs.mean()
    layer.counts[0] += 1
    layer.last_inputs = inputs


def add_row_penalty(layer, inputs):
    if (hidden := inputs * layer.scale).requires_grad:
        hidden.register_hook(lambda gradient: gradient + 1e-3 * hidden.detach().sign())
    return hidden


def normalize_squeezed_rows(_, inputs):
    return nn.functional.normalize(inputs.view(-1, 1, 4, 4).squeeze(), dim=1).view(len(inputs), -1)


def add_dropout(build_model):
    return lambda: nn.Sequential(build_model(), nn.Dropout(0.3))


MIXING_MODELS = {
    "zero_gate": lambda: build_gated_layer(lambda x: x - x.mean(0)),
    "small_gate": lambda: build_gated_layer(lambda x: x.softmax(0), 1e-5),
    "position": lambda: Layer(lambda _, x: x + POSITIONS[: x.size(0)]),
    "row_count": lambda: Layer(lambda _, x: x / len(x)),
    "earlier_rows": lambda: Layer(lambda _, x: x.cumsum(0)),
    "third_row": lambda: Layer(lambda _, x: x - x.mean(0) if len(x) > 2 else x),
}
STATEFUL_MODELS = {
    "first_batch": (lambda: build_caching_layer(lambda _, x: x.mean(0)), "cache"),
    "trainable_weights": (lambda: build_caching_layer(lambda layer, _: layer.weight[0]), "cache"),
    "evaluation": (lambda: build_layer(cache_in_evaluation, cache=None), "cache"),
    "cached_method": (lambda: CachedMethodLayer(FEATURES, CUT), "CachedMethodLayer"),
    "number": (lambda: build_counting_layer(lambda m: m.call_count, counts_calls=True), "call_count"),
    "dict": (lambda: build_counting_layer(count_in_dict, counts={"passes": 0}), "counts.passes"),
    "list": (lambda: build_counting_layer(lambda m: m.log.append(0) or len(m.log), log=[]), "log"),
    "tensor": (lambda: build_counting_layer(lambda m: m.total.add_(1), total=torch.zeros(())), "total"),
    "iterator": (lambda: build_counting_layer(lambda m: next(m.steps), steps=itertools.count()), "steps"),
    "gradient_hook": (build_counting_hook_layer, "count"),
}
TRANSIENT_NAMES = ["cache", "history", "mean", "counts", "last_inputs"]
VALID_MODELS = {
    "zero_gate": lambda: build_gated_layer(lambda x: x.softmax(1)),
    "squeeze": lambda: Layer(normalize_squeezed_rows),
    "unread_statistics": lambda: build_layer(record_statistics, history=[], mean=0.0, counts=[0]),
    "row_penalty": lambda: build_layer(add_row_penalty, scale=nn.Parameter(torch.ones(FEATURES))),
    "thresholds": lambda: nn.Sequential(nn.Linear(FEATURES, FEATURES), Layer(lambda _, x: (99 * x).round())),
    "cache_of_buffer": lambda: build_caching_layer(lambda layer, _: layer.offset),
}


@pytest.mark.parametrize("wrap_builder", [lambda build_model: build_model, add_dropout])
@pytest.mark.parametrize("name", MIXING_MODELS)
def test_model_whose_batch_differs_from_its_parts_is_refused(start_engine, name, wrap_builder):
    with pytest.raises(TaskError, match="depends on the other samples"):
        start_engine(wrap_builder(MIXING_MODELS[name]))


@pytest.mark.parametrize("coefficient", [1e-3, 1e-8])
def test_hook_that_adds_a_penalty_is_refused(start_engine, coefficient):
    with pytest.raises(TaskError, match="'bias' has a gradient hook"):
        start_engine(lambda: build_penalized_layer(coefficient))


@pytest.mark.parametrize("name", STATEFUL_MODELS)
def test_state_that_a_later_pass_reads_is_refused_by_name(start_engine, monkeypatch, name):
    if name == "evaluation":
        monkeypatch.setattr(ConfigurableTask, "load_validation_dataset", ConfigurableTask.load_dataset)
    build_model, path = STATEFUL_MODELS[name]
    with pytest.raises(TaskError, match=f"a pass changes .*{path}"):
        start_engine(build_model)


@pytest.mark.parametrize("name", VALID_MODELS)
def test_single_rows_with_other_weights_add_up_to_the_batch_of_plain_pytorch(monkeypatch, start_engine, name):
    monkeypatch.setattr(ConfigurableTask, "transient_attributes", TRANSIENT_NAMES)
    engine, layout = start_engine(VALID_MODELS[name])
    model = VALID_MODELS[name]()
    for tensor in model.state_dict().values():
        tensor.normal_()
    weights, outputs = memoryview(WeightsCodec(model).encode_weights()), model(INPUTS)
    outputs.backward(row_gradients := torch.randn_like(outputs))
    gradient = 0
    for inputs, expected, rows in zip(*(x.split(1) for x in (INPUTS, outputs, row_gradients)), strict=True):
        activations = decode_tensor(engine.run_forward(weights, inputs, KEY), torch.float32, expected.shape)
        torch.testing.assert_close(activations, expected, rtol=1e-3, atol=1e-3)
        gradient += engine.run_backward(weights, inputs, KEY, encode_tensor(rows), layout)
    expected = torch.cat([parameter.grad.flatten() for parameter in model.parameters()])
    torch.testing.assert_close(gradient, expected, rtol=1e-3, atol=1e-3)


def test_squeeze_beside_dropout_gets_two_rows(start_engine):
    engine, _ = start_engine(add_dropout(VALID_MODELS["squeeze"]))
    first, second = (engine.run_validation(engine._initial_weights, INPUTS[:count]) for count in (1, 2))
    assert first == second[: len(first)]


def test_branch_that_only_committed_weights_enable_is_refused_in_the_next_epoch(start_engine):
    def build_model(gate=0.0):
        return build_layer(
            lambda m, x: x - (m.gate - 5).relu() * x.mean(0), gate=nn.Parameter(torch.tensor(gate))
        )

    engine, _ = start_engine(build_model)
    engine.run_forward(engine._initial_weights, INPUTS, KEY)
    engine.last_loaded_epoch = 1
    for _ in range(2):
        with pytest.raises(TaskError, match="depends on the other samples"):
            engine.run_forward(memoryview(WeightsCodec(build_model(6.0)).encode_weights()), INPUTS, KEY)


def test_model_of_all_instances_keeps_no_cache_of_the_checks(monkeypatch, start_engine):
    monkeypatch.setattr(ConfigurableTask, "transient_attributes", TRANSIENT_NAMES)
    model = VALID_MODELS["cache_of_buffer"]()
    start_engine(lambda: model)
    assert model.cache is None


@pytest.mark.parametrize("build_last_layer", [nn.Identity, lambda: Layer(lambda _, x: x)])
def test_checks_keep_a_frozen_parameter_outside_the_state_dict(start_engine, build_last_layer):
    frozen_layer = nn.Linear(FEATURES, FEATURES, bias=False).requires_grad_(False)
    frozen_layer.register_state_dict_post_hook(lambda _, state, prefix, __: state.__delitem__("0.weight"))
    expected = frozen_layer.weight.clone()
    start_engine(lambda: nn.Sequential(frozen_layer, nn.Linear(FEATURES, FEATURES), build_last_layer()))
    assert frozen_layer.weight.equal(expected)
