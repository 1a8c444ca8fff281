"""Client halves either get the gradients of plain PyTorch or are refused."""

import itertools

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

from gpsl.client.datasets.sample_loader import SampleLoader
from gpsl.client.passes.engine import ClientEngine, PassMismatchError
from gpsl.errors import TaskError
from gpsl.model.gradients import compute_gradient, split_gradients
from gpsl.model.tensors import WeightsCodec, encode_tensor
from gpsl.settings import RunSettings, TrainingSettings
from tests.training.tasks import CUT, FEATURES, TASK_NAME, VARIANTS, ClientDataset, ConfigurableTask, Variant

INPUTS = torch.randn(4, FEATURES, generator=torch.Generator().manual_seed(0))
KEY = (0, 0, 0)


class Layer(nn.Linear):
    """A linear layer whose `prepare(layer, inputs)` runs first, and may return other inputs."""

    def __init__(self, prepare, counts_calls=False, **buffers):
        super().__init__(FEATURES, CUT)
        self.counts_calls = counts_calls
        self.prepare, self.call_count, self.generator = prepare, 0, np.random.default_rng()
        for name, value in buffers.items():
            self.register_buffer(name, value, persistent=False)

    def forward(self, inputs):
        self.call_count += self.counts_calls
        prepared = self.prepare(self, inputs)
        return super().forward(inputs if prepared is None else prepared)


class CheckpointedModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.stem, self.block = nn.Linear(FEATURES, CUT).requires_grad_(False), nn.Linear(CUT, CUT)

    def forward(self, inputs):
        return checkpoint(self.block, self.stem(inputs).requires_grad_(), use_reentrant=True)


class ExtraStateLayer(nn.Linear):
    def get_extra_state(self):
        return {"version": 2}


def build_max_norm_layer(limit):
    def constrain_weight(layer, inputs):
        layer.weight.data = torch.renorm(layer.weight.data, p=2, dim=0, maxnorm=limit)

    return Layer(constrain_weight)


def store_auxiliary_loss(layer, inputs):
    layer.losses = [(inputs @ layer.weight.T).square().mean()]


def fill_cache(layer, inputs):
    if layer.cache is None:
        layer.cache = torch.arange(FEATURES).cos()
    return inputs * layer.cache


def add_private_noise(layer, inputs):
    return inputs + layer.generator.normal()


def build_hooked_layer(hook):
    layer = nn.Linear(FEATURES, CUT)
    layer.weight.register_hook(hook)
    return layer


def build_activation_hook_model(hook):
    """The hook is on a residual branch, so most of the gradient bypasses it."""

    def add_branch(layer, inputs):
        branch = layer.branch(inputs)
        if branch.requires_grad:
            branch.register_hook(hook)
        return inputs + branch

    model = Layer(add_branch)
    model.branch = nn.Linear(FEATURES, FEATURES)
    return model


def clip_norm(gradient, max_norm):
    return gradient * (max_norm / gradient.norm()).clamp(max=1)


def build_backward_hook_model():
    model = nn.Sequential(nn.Linear(FEATURES, CUT), nn.Tanh())
    model[1].register_full_backward_hook(lambda module, gradients, _: (clip_norm(gradients[0], 1),))
    return model


def build_converting_layer():
    layer = nn.Linear(FEATURES, CUT)
    layer.register_state_dict_post_hook(lambda _, state, *__: state.update(bias=state["bias"].half()))
    return layer


@pytest.fixture
def start_engine(monkeypatch):
    def start(build_model, **training):
        monkeypatch.setitem(VARIANTS, "custom", Variant(build_model))
        settings = RunSettings(TrainingSettings(task=TASK_NAME, **training), task={"variant": "custom"})
        engine = ClientEngine(settings, torch.device("cpu"))
        return engine, SampleLoader(ClientDataset(0, 8, Variant().build_item, False, ()), engine).layout

    return start


@pytest.mark.parametrize(
    "build_model",
    [
        lambda: build_max_norm_layer(100.0),
        lambda: build_hooked_layer(lambda gradient: 0.1 * gradient.triu()),
        lambda: build_activation_hook_model(lambda gradient: gradient.clamp(-0.1, 0.1)),
        lambda: build_activation_hook_model(nn.functional.normalize),
        CheckpointedModel,
        lambda: Layer(fill_cache, cache=None),
        lambda: ExtraStateLayer(FEATURES, CUT),
        lambda: nn.utils.parametrizations.weight_norm(nn.Linear(FEATURES, CUT)),
        lambda: nn.utils.parametrizations.orthogonal(nn.Linear(FEATURES, CUT)),
        lambda: nn.Sequential(nn.Unflatten(1, (4, 4)), nn.LSTM(4, 4, batch_first=True), SelectOutputs()),
    ],
    ids=[
        "rebound_data",
        "hook",
        "elementwise_activation_hook",
        "rowwise_activation_hook",
        "checkpoint",
        "cache",
        "extra_state",
        "weight_norm",
        "orthogonal",
        "lstm",
    ],
)
def test_passes_with_new_weights_equal_plain_pytorch(monkeypatch, start_engine, build_model):
    monkeypatch.setattr(ConfigurableTask, "transient_attributes", ["cache"])
    engine, layout = start_engine(build_model)
    for attempt in (1, 2):
        model = build_model()
        weights = memoryview(WeightsCodec(model).encode_weights())
        outputs = model(INPUTS)
        outputs.backward(output_gradients := torch.randn_like(outputs))
        assert engine.run_forward(weights, INPUTS, KEY, attempt) == encode_tensor(outputs)
        gradient = engine.run_backward(weights, INPUTS, KEY, encode_tensor(output_gradients), layout, attempt)
        expected = torch.cat([p.grad.flatten() for p in model.parameters() if p.requires_grad])
        torch.testing.assert_close(gradient, expected, rtol=0, atol=0)


@pytest.mark.parametrize("has_bfloat16", [False, True])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_mixed_precision_follows_the_processor_and_survives_a_restart(
    start_engine, monkeypatch, has_bfloat16, is_restarted
):
    monkeypatch.setattr("gpsl.model.precision.has_native_bfloat16", lambda: has_bfloat16)
    monkeypatch.setattr("gpsl.client.passes.engine.MIN_RETAINED_PASS_S", 0)

    def build_model():
        return nn.Sequential(nn.Linear(FEATURES, CUT), nn.Tanh(), nn.Linear(CUT, CUT))

    model, (engine, layout) = build_model(), start_engine(build_model, client_mixed_precision=True)
    weights = memoryview(WeightsCodec(model).encode_weights())
    with torch.autocast("cpu", torch.bfloat16, enabled=has_bfloat16):
        outputs = model(INPUTS).float()
    outputs.backward(output_gradients := torch.randn_like(outputs))
    assert layout.compute_dtype == "float32"
    assert engine.run_forward(weights, INPUTS, KEY, 1) == encode_tensor(outputs)
    if is_restarted:
        engine, _ = start_engine(build_model, client_mixed_precision=True)
    gradient = engine.run_backward(weights, INPUTS, KEY, encode_tensor(output_gradients), layout, 1)
    assert gradient.equal(torch.cat([parameter.grad.flatten() for parameter in model.parameters()]))


class SelectOutputs(nn.Module):
    def forward(self, outputs_and_state):
        return outputs_and_state[0]


@pytest.mark.parametrize(
    ("build_model", "message"),
    [
        (lambda: build_max_norm_layer(0.1), "changes 'weight' in its forward pass"),
        (lambda: nn.Embedding(5, CUT, max_norm=100.0), "max_norm=100.0"),
        (lambda: nn.Linear(FEATURES, CUT, dtype=torch.complex64), "'weight' is complex"),
        (lambda: nn.LazyLinear(CUT), "lazy module"),
        (lambda: build_hooked_layer(lambda gradient: gradient.clamp(-5, 5)), "'weight' has a gradient hook"),
        (lambda: build_hooked_layer(lambda gradient: gradient / gradient.norm()), "hook that is not linear"),
        (lambda: build_activation_hook_model(lambda x: clip_norm(x, 0.001)), "one client's share"),
        (lambda: build_activation_hook_model(lambda x: clip_norm(x, 5)), "one client's share"),
        (lambda: build_activation_hook_model(lambda x: x / x.abs().max()), "one client's share"),
        (lambda: build_activation_hook_model(lambda x: x - x.mean(0)), "one client's share"),
        (build_backward_hook_model, "one client's share"),
        (lambda: Layer(store_auxiliary_loss), r"differentiable tensor in client\.losses"),
        (build_converting_layer, "converts the trainable parameter 'bias'"),
        (lambda: Layer(lambda layer, x: x - x.mean(0)), "depends on the other samples"),
        (lambda: Layer(lambda layer, x: x * layer.call_count, True), "a pass changes client.call_count"),
        (
            lambda: Layer(lambda layer, x: x + 0 * layer.sum.add_(1), sum=torch.zeros(())),
            "a pass changes client.sum",
        ),
    ],
)
def test_model_that_would_train_differently_is_refused(start_engine, build_model, message):
    with pytest.raises(TaskError, match=message):
        start_engine(build_model)


def test_constraint_that_first_applies_during_training_stops_the_pass(start_engine):
    engine, _ = start_engine(lambda: build_max_norm_layer(100.0))
    model = nn.Linear(FEATURES, CUT)
    model.weight.data *= 1000
    with pytest.raises(TaskError, match="changes 'weight'"):
        engine.run_forward(memoryview(WeightsCodec(model).encode_weights()), INPUTS, KEY, 1)


def test_generator_of_a_model_is_keyed_by_chunk(start_engine):
    weights = memoryview(WeightsCodec(nn.Linear(FEATURES, CUT)).encode_weights())
    first, second = (start_engine(lambda: Layer(add_private_noise))[0] for _ in range(2))
    assert first.run_forward(weights, INPUTS, KEY) == second.run_forward(weights, INPUTS, KEY)
    assert first.run_forward(weights, INPUTS, KEY) != first.run_forward(weights, INPUTS, (1, 0, 0))


@pytest.mark.parametrize("slice_rows", [1, 3, 4])
def test_checksum_in_slices_accepts_a_repetition_and_covers_the_last_row(
    start_engine, monkeypatch, slice_rows
):
    monkeypatch.setattr("gpsl.client.passes.engine.CHECKSUM_SLICE_BYTES", slice_rows * CUT * 4)
    engine, layout = start_engine(lambda: nn.Linear(FEATURES, CUT))
    weights = memoryview(WeightsCodec(nn.Linear(FEATURES, CUT)).encode_weights())
    gradients = engine.run_forward(weights, INPUTS, KEY, attempt=1)
    with pytest.raises(PassMismatchError):
        engine.run_backward(weights, INPUTS[[0, 1, 2, 2]], KEY, gradients, layout, attempt=1)
    engine.run_backward(weights, INPUTS, KEY, gradients, layout, attempt=1)


def test_backward_pass_on_other_inputs_is_refused_until_the_next_attempt(start_engine):
    engine, layout = start_engine(lambda: nn.Linear(FEATURES, CUT))
    weights = memoryview(WeightsCodec(nn.Linear(FEATURES, CUT)).encode_weights())
    gradients = engine.run_forward(weights, INPUTS, KEY, attempt=1)
    for _ in range(2):
        with pytest.raises(PassMismatchError, match="window 0"):
            engine.run_backward(weights, INPUTS.flip(1), KEY, gradients, layout, attempt=1)
    engine.run_backward(weights, INPUTS.flip(1), KEY, gradients, layout, attempt=2)


@pytest.mark.parametrize("scales", list(itertools.product([None, 0.0, 1.0], repeat=2)))
def test_parameter_has_no_gradient_only_if_no_pass_used_it(scales):
    """A scale of None leaves the parameter unused. A zero gradient must still reach the optimizer."""
    used, optional = parameters = nn.Parameter(torch.ones(3)), nn.Parameter(torch.ones(3))
    outputs = (used * 1 if scale is None else used + scale * optional for scale in scales)
    total = torch.add(*(compute_gradient(output, torch.arange(3.0), parameters) for output in outputs))
    gradient = split_gradients(total / 1000, parameters)[1]
    if scales != (None, None):
        assert gradient.tolist() == (scales.count(1.0) * torch.arange(3.0) / 1000).tolist()
    else:
        assert gradient is None
