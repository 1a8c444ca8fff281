"""A backward pass gives the same bits from a retained graph as from a repeated forward pass."""

import random
from unittest import mock

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

from gpsl.client.passes import engine as client_engine
from gpsl.client.passes import pass_cache
from gpsl.client.passes.pass_cache import PassCache, RetainedGraph
from gpsl.host_memory import can_grow_cache
from gpsl.model.batch_norm import freeze_batch_norm
from gpsl.model.task import Task
from gpsl.model.tensors import WeightsCodec, encode_tensor
from tests.client import test_client_engine as models
from tests.training.tasks import CUT, FEATURES

start_engine = models.start_engine

GIB = 2**30
WINDOW_COUNT = 3


class NoisyGradientLayer(nn.Linear):
    def forward(self, inputs):
        outputs = super().forward(inputs)
        if outputs.requires_grad:
            outputs.register_hook(lambda x: x + torch.randn_like(x) + np.random.random() + random.random())
        return outputs


class AttributeLayer(nn.Linear):
    """Its backward pass reads the inputs of the latest forward pass."""

    def forward(self, inputs):
        self.gate = inputs.sigmoid()
        return checkpoint(lambda x: nn.Linear.forward(self, x * self.gate), inputs, use_reentrant=False)


def build_scratch_layer(get_alias):
    scratch = torch.zeros(32, FEATURES)

    def copy_inputs(_, inputs):
        get_alias(scratch)[: len(inputs)] = inputs
        return scratch[: len(inputs)]

    return models.Layer(copy_inputs)


def build_convolutional_model():
    model = nn.Sequential(
        nn.Unflatten(1, (1, 4, 4)),
        *(nn.Conv2d(1, 4, 3, padding=1), nn.BatchNorm2d(4), nn.ReLU(inplace=True), nn.Dropout(0.5)),
        *(nn.Conv2d(4, 4, 3), nn.Flatten()),
    )
    model[2].running_var.uniform_(1, 2)
    return freeze_batch_norm(model).to(memory_format=torch.channels_last)


def build_recurrent_model():
    return nn.Sequential(nn.Unflatten(1, (4, 4)), nn.LSTM(4, 4, 2, batch_first=True), models.SelectOutputs())


MODELS = {
    "convolutional": (build_convolutional_model, True),
    "recurrent": (build_recurrent_model, True),
    "checkpoint": (models.CheckpointedModel, True),
    "noisy_gradient": (lambda: NoisyGradientLayer(FEATURES, CUT), True),
    "rebound_data": (
        lambda: nn.Sequential(nn.Linear(FEATURES, FEATURES), models.build_max_norm_layer(100.0)),
        False,
    ),
    "attribute": (lambda: AttributeLayer(FEATURES, CUT), False),
    "scratch": (lambda: build_scratch_layer(lambda tensor: tensor), False),
    "untracked_scratch": (lambda: build_scratch_layer(lambda tensor: tensor.data), False),
}


@pytest.mark.parametrize("name", MODELS)
def test_interleaved_windows_give_the_same_bits_with_and_without_graphs(start_engine, monkeypatch, name):
    monkeypatch.setattr(Task, "transient_attributes", ["gate", "scratch"])
    (build_model, is_retained), gradients, repeated_counts = MODELS[name], [], []
    chunks = [
        (memoryview(WeightsCodec(build_model()).encode_weights()), torch.randn(4, FEATURES), (window, 0, 0))
        for window in range(WINDOW_COUNT)
    ]
    for min_pass_s in (0.0, float("inf")):
        monkeypatch.setattr(client_engine, "MIN_RETAINED_PASS_S", min_pass_s)
        model, calls = build_model(), mock.Mock()
        model.register_forward_hook(lambda *_, calls=calls: calls() and None)
        engine, layout = start_engine(lambda model=model: model)
        rows = [memoryview(bytes(engine.run_forward(*chunk, 1))) for chunk in chunks]
        calls.reset_mock()
        gradients.append([engine.run_backward(*chunk, rows.pop(0), layout, 1) for chunk in chunks])
        repeated_counts.append(calls.call_count)
    torch.testing.assert_close(*gradients, rtol=0, atol=0)
    assert repeated_counts == [0 if is_retained else WINDOW_COUNT, WINDOW_COUNT]


@pytest.fixture
def cache(monkeypatch):
    monkeypatch.setattr(pass_cache, "GROWTH_BYTES", 100)
    monkeypatch.setattr(pass_cache, "can_grow_cache", lambda byte_count: byte_count <= 300)
    return PassCache(may_grow=True)


def put_chunk(cache, key, attempt=1):
    """The inputs take 40 bytes, and the graph 100."""
    inputs = {"image": torch.zeros(9), "age": torch.zeros(1)}
    cache.put_graph(attempt, key, RetainedGraph(inputs, torch.zeros(1), print), 100)
    cache.put_inputs(attempt, key, inputs)
    return inputs


@pytest.mark.parametrize(("chunk_count", "input_count", "graph_count"), [(2, 2, 2), (5, 5, 1), (9, 7, 0)])
def test_cache_grows_and_then_prefers_inputs_and_old_chunks(cache, chunk_count, input_count, graph_count):
    chunks = {(0, 0, index): put_chunk(cache, (0, 0, index)) for index in range(chunk_count)}
    assert [key for key in chunks if cache.pop_inputs(1, key) is chunks[key]] == list(chunks)[:input_count]
    assert [key for key in chunks if cache.pop_graph(1, key, chunks[key])] == list(chunks)[:graph_count]


def test_graph_of_other_inputs_or_another_attempt_is_not_used(cache):
    first, second = put_chunk(cache, (0, 0, 0)), put_chunk(cache, (0, 0, 1))
    assert cache.pop_graph(1, (0, 0, 0), dict(first)) is None
    assert cache.pop_graph(2, (0, 0, 1), second) is None
    put_chunk(cache, (0, 0, 2), attempt=1)
    assert not cache.has_inputs(2, (0, 0, 2))


def test_backward_pass_discards_only_its_own_clients_earlier_windows(cache):
    keys = [(0, 0, 0), (0, 1, 0), (1, 0, 1), (2, 0, 0)]
    for key in keys:
        put_chunk(cache, key)
    cache.pop_inputs(1, (1, 0, 0))
    assert [key for key in keys if cache.has_inputs(1, key)] == keys[1:]


def test_inputs_that_a_pass_could_change_are_not_kept(cache):
    cache.put_inputs(1, (0, 0, 0), [torch.zeros(1), np.zeros(1)])
    assert not cache.has_inputs(1, (0, 0, 0))


@pytest.mark.parametrize(
    ("available_gib", "group", "limit_files", "expected_gib"),
    [
        (9, "0::/", {"memory.max": "max"}, 4),
        (7, "0::/", {}, 0),
        (9, "0::/", {"memory.max": 8 * GIB}, 2),
        (9, "0::/system.slice/gpsl.service", {"system.slice/memory.high": 4 * GIB}, 1),
        (9, "5:cpu:/\n4:memory:/docker/1", {"memory/memory.limit_in_bytes": 4 * GIB}, 1),
    ],
)
def test_cache_takes_a_quarter_of_the_lowest_limit(tmp_path, available_gib, group, limit_files, expected_gib):
    assert not can_grow_cache(1, tmp_path)
    files = {f"sys/fs/cgroup/{name}": value for name, value in limit_files.items()}
    files["proc/meminfo"] = f"MemTotal:   {16 * 2**20} kB\nMemAvailable:   {available_gib * 2**20} kB"
    for name, content in (files | {"proc/self/cgroup": group}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{content}\n")
    assert sum(can_grow_cache(size * GIB, tmp_path) for size in range(1, 17)) == expected_gib


MODEL_CHANGES = {
    "none": lambda model: None,
    "forward_hook": lambda model: model[0].register_forward_hook(lambda *_: None),
    "gradient_hook": lambda model: model[0].weight.register_hook(lambda x: x + torch.randn_like(x)),
    "assigned_forward": lambda model: setattr(model[1], "forward", lambda x: x * torch.rand_like(x)),
    "dropout": lambda model: model.append(nn.Dropout(0.5)),
}


@pytest.mark.parametrize("change", MODEL_CHANGES)
def test_short_pass_keeps_its_graph_only_if_all_layers_are_pure(start_engine, monkeypatch, change):
    monkeypatch.setattr(client_engine, "MIN_RETAINED_PASS_S", float("inf"))
    model = nn.Sequential(nn.Linear(FEATURES, CUT), nn.Tanh(), nn.Linear(CUT, CUT))
    engine, layout = start_engine(lambda: model)
    MODEL_CHANGES[change](model)
    value_count = len(WeightsCodec(model).encode_weights()) // 4
    chunks = [
        (encode_tensor(torch.randn(value_count)), torch.randn(4, FEATURES), (window, 0, 0))
        for window in range(WINDOW_COUNT)
    ]
    rows = [memoryview(bytes(engine.run_forward(*chunk, 1))) for chunk in chunks]
    assert bool(engine.cache._graphs.total_bytes) == (change == "none")
    for chunk, gradients in zip(chunks, rows, strict=True):
        actual = engine.run_backward(*chunk, gradients, layout, 1)
        assert torch.equal(actual, engine.run_backward(*chunk, gradients, layout))
