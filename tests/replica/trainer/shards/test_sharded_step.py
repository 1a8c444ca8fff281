"""A sharded step against one process's. All tests share one pool, whose shards read `Network.variant`."""

import os
import random
import signal
from pathlib import Path

import msgspec
import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.utils.checkpoint import checkpoint

import gpsl
from gpsl.errors import GpslError, TaskError
from gpsl.settings import RunSettings, TrainingSettings, convert_toml
from tests.replica.trainer.shards.steps import (
    build_executor,
    build_model,
    compute_gradient_error,
    open_pool,
    run_steps,
)

BATCH_SIZE, SHARD_COUNT, CHANNELS, CLASS_COUNT = 12, 3, 4, 3
TRAINING = TrainingSettings(
    BATCH_SIZE, task=f"{__name__}:NetworkTask", trainer_shards=SHARD_COUNT, max_gradient_norm=0.5
)
SETTINGS = RunSettings(TRAINING, task={"dtype": "float64"})


class Cube(torch.autograd.Function):
    @staticmethod
    def forward(node, inputs):
        node.save_for_backward(inputs)
        return inputs**3

    @staticmethod
    def backward(node, gradient):
        return 3 * node.saved_tensors[0] ** 2 * gradient


def count_steps(model, x):
    model.step_count += 1
    return x * model.step_count


def route_rows(model, x):
    """Only the first shard has rows for the expert, and the model reads a value of its rows."""
    is_routed = x[:, 0] > 50
    return torch.where(is_routed[:, None], model.expert(x.tanh()), x) if is_routed.any().item() else x


def normalize_gradient(model, x):
    x.register_hook(lambda gradient: gradient / gradient.norm())
    return x


def store_mean(model, x):
    model.center.lerp_(x.detach().mean(0), 0.1)
    return x


def clamp_weight(model, x):
    model.head.weight.data.clamp_(-0.1, 0.1)
    return x


def exit_process(model, x):
    os.kill(os.getpid(), signal.SIGKILL)


EXACT_LAYERS = {
    "identity": lambda model, x: x,
    "custom_function": lambda model, x: Cube.apply(x),
    "batch_norm_without_parameters": lambda model, x: functional.batch_norm(x, None, None, training=True),
    "checkpoint": lambda model, x: checkpoint(model.block, x, use_reentrant=False),
    "reentrant_checkpoint": lambda model, x: checkpoint(model.block, x, use_reentrant=True),
    "counter": count_steps,
    "value_from_the_loss": lambda model, x: x * model.temperature,
    "routing": route_rows,
}
RANDOM_LAYERS = {
    "dropout": lambda model, x: model.expert(functional.dropout(x)),
    "checkpointed_dropout": lambda model, x: checkpoint(
        RANDOM_LAYERS["dropout"], model, x, use_reentrant=False
    ),
    "noise": lambda model, x: x + torch.randn_like(x),
    "layer_drop": lambda model, x: model.block(x) if random.random() < 0.5 else x,
}
REFUSED_LAYERS = {
    "centering": (lambda model, x: x - x.mean(0), "the input of the module 'head' differs"),
    "detached_maximum": (lambda model, x: x / x.detach().abs().max(), "the input of the module 'head'"),
    "zero_gate": (lambda model, x: x + model.gate * x.roll(1, 0), "the input of the module 'head'"),
    "mixing_module": (lambda model, x: model.softmax(x), "the output of the module 'softmax' differs"),
    "row_count": (lambda model, x: x / len(x), "the input of the module 'head'"),
    "numpy_noise": (lambda model, x: x + torch.tensor(np.random.rand(*x.shape)), "the input of the module"),
    "gradient_hook": (normalize_gradient, "the gradient of its inputs differs"),
    "running_mean": (store_mean, "each shard gives .*center.* another value"),
    "shared_draw": (lambda model, x: x * torch.rand(()), "draws a random number for the whole batch"),
    "parameter_write": (clamp_weight, "writes to its parameter 'head.weight'"),
    "scalar_output": (lambda model, x: x.sum(0), "one row for each of the shard's 4 samples"),
}
LAYERS = EXACT_LAYERS | RANDOM_LAYERS | {name: layer for name, (layer, _) in REFUSED_LAYERS.items()}
LAYERS |= {"exit": exit_process, "routed_batch_norm": lambda model, x: model.block(x) if x.max() > 50 else x}


class Network(nn.Module):
    def __init__(self):
        super().__init__()
        self.variant, self.step_count, self.temperature = "identity", 0, 1.0
        self.convolution = nn.Sequential(nn.ReLU(inplace=True), nn.Conv2d(CHANNELS, CHANNELS, 2))
        self.norm = nn.BatchNorm2d(CHANNELS, momentum=None)
        self.block = nn.Sequential(nn.Linear(CHANNELS, CHANNELS), nn.BatchNorm1d(CHANNELS))
        self.expert, self.head = nn.Linear(CHANNELS, CHANNELS), nn.Linear(CHANNELS, CLASS_COUNT)
        self.softmax, self.gate = nn.Softmax(0), nn.Parameter(torch.zeros(()))
        self.register_buffer("center", torch.zeros(CHANNELS))
        self.norm.bias.requires_grad_(False)
        self.head.bias.register_hook(lambda gradient: gradient.sign())

    def forward(self, inputs):
        features = inputs[:, :, 0, 0].clone() + self.norm(self.convolution(inputs)).square().mean((2, 3))
        logits = self.head(LAYERS[self.variant](self, features))
        return {"logits": logits, "extras": (features, logits.argmax(-1), None)}


class NetworkTask(gpsl.Task):
    def build_client_model(self):
        return nn.Identity()

    def build_server_model(self):
        self.network = Network().to(getattr(torch, self.config["dtype"]))
        return self.network

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, lr=0.1, momentum=0.9, weight_decay=0.1)

    def transform_batch(self, activations, labels):
        return activations.lerp(activations.flip(0), 0.01 * random.random()), labels

    def compute_loss(self, outputs, labels):
        self.network.temperature *= 0.9
        logits = outputs["logits"].expand(len(labels), -1)
        loss = functional.cross_entropy(
            logits, labels, torch.tensor([1.0, 5.0, 9.0]).to(logits), ignore_index=0
        )
        return loss + 0.1 * self.network.head.weight.square().sum() + 1e-3 * outputs["extras"][0].std(0).sum()

    def load_dataset(self, client):
        raise NotImplementedError


@pytest.fixture(scope="module")
def pool():
    with open_pool(SETTINGS) as pool:
        yield pool


def build_batches(dtype=torch.float64, memory_format=torch.contiguous_format):
    generator = torch.Generator().manual_seed(0)
    rows = torch.randn(3, BATCH_SIZE, CHANNELS, 3, 3, generator=generator, dtype=dtype)
    rows[:, 1, 0, 0, 0] = 60
    labels = torch.tensor([0, 1, 2, 0, 0, 0, 0, 1, 2, 2, 1, 2])
    return [(batch.contiguous(memory_format=memory_format), labels) for batch in rows]


def train_variant(variant, pool, batches=None, settings=SETTINGS, is_checked=True):
    model = build_model(settings)
    model.server.model.variant = variant
    return run_steps(model, pool, batches or build_batches(), is_checked)


@pytest.mark.parametrize("variant", EXACT_LAYERS)
def test_steps_equal_those_of_one_process(pool, variant):
    actual, expected = train_variant(variant, pool), train_variant(variant, None)
    assert compute_gradient_error(actual, expected) < 1e-10
    torch.testing.assert_close(actual, expected, rtol=1e-9, atol=1e-10)


def test_unfrozen_parameter_and_evaluation_mode_reach_the_shards(pool):
    results = []
    for step_pool in (pool, None):
        model = build_model(SETTINGS)
        run_steps(model, step_pool, build_batches(), is_checked=False)
        model.server.model.norm.eval().bias.requires_grad_()
        results.append(run_steps(model, step_pool, build_batches(), is_checked=False))
    assert "norm.bias.grad" in results[0]
    torch.testing.assert_close(*results, rtol=1e-9, atol=1e-10)


@pytest.mark.parametrize("is_server_frozen", [False, True])
def test_steps_without_an_input_gradient_equal_those_of_one_process(pool, is_server_frozen):
    """With a frozen server half too, no backward pass follows a shard's forward pass."""
    states = []
    for step_pool in (pool, None):
        model = build_model(SETTINGS)
        if is_server_frozen:
            model.server.model.requires_grad_(False)
            model.server.parameters = []
        executor, pool.is_model_checked = build_executor(model, step_pool), False
        for step, (rows, labels) in enumerate(build_batches(), 1):
            executor.begin_step(step, rows, labels)
            random.seed(step)
            torch.manual_seed(step)
            assert executor.run_pass(rows, labels, needs_input_gradient=False).input_gradient is None
            executor.update_weights(needs_input_gradient=False)
        states.append(model.server.model.state_dict())
    assert states[0]["norm.num_batches_tracked"] == 3
    torch.testing.assert_close(*states, rtol=1e-9, atol=1e-10)


@pytest.mark.parametrize("variant", RANDOM_LAYERS)
def test_random_layer_is_accepted_and_repeats_in_new_processes(pool, variant):
    expected = train_variant(variant, pool)
    pool.release_own_shards()
    torch.testing.assert_close(train_variant(variant, pool, is_checked=False), expected, rtol=0, atol=0)


def test_checkpointing_repeats_each_shards_dropout(pool):
    expected = train_variant("dropout", pool, is_checked=False)
    torch.testing.assert_close(train_variant("checkpointed_dropout", pool, is_checked=False), expected)


def test_shards_and_steps_have_different_random_numbers(pool):
    model = build_model(SETTINGS)
    model.server.model.variant = "noise"
    executor, rows = build_executor(model, pool), torch.ones(BATCH_SIZE, CHANNELS, 3, 3, dtype=torch.float64)
    pool.is_model_checked, logits = True, []
    for step in (1, 2):
        executor.begin_step(step, rows, torch.ones(BATCH_SIZE))
        logits += executor._run_model(rows)["logits"][:, 0].tolist()
    assert len(set(logits)) == 2 * BATCH_SIZE


@pytest.mark.parametrize("variant", REFUSED_LAYERS)
def test_model_that_differs_is_refused_by_name(pool, variant):
    with pytest.raises(TaskError, match=f"cannot be sharded: .*{REFUSED_LAYERS[variant][1]}"):
        train_variant(variant, pool, build_batches()[:1])


def test_shards_that_run_different_batch_norm_layers_are_refused(pool):
    with pytest.raises(TaskError, match="the shards run different BatchNorm layers"):
        train_variant("routed_batch_norm", pool, is_checked=False)
    torch.testing.assert_close(train_variant("identity", pool), train_variant("identity", None))


def test_shard_that_is_killed_before_the_backward_pass_changes_no_bit(pool):
    expected, model = train_variant("dropout", pool, is_checked=False), build_model(SETTINGS)
    model.server.model.variant, compute_loss = "dropout", model.task.compute_loss
    loss_count = 0

    def kill_shard(outputs, labels):
        nonlocal loss_count
        if (loss_count := loss_count + 1) == 2:
            host_id = pool._process._child.process.pid
            os.kill(
                int(Path(f"/proc/{host_id}/task/{host_id}/children").read_text().split()[1]), signal.SIGKILL
            )
        return compute_loss(outputs, labels)

    executor = build_executor(model, pool)
    executor._compute_loss = kill_shard
    actual = run_steps(model, pool, build_batches(), is_checked=False, executor=executor)
    assert loss_count == 3
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)


@pytest.mark.slow
def test_shard_that_keeps_exiting_ends_the_step_with_advice(pool):
    with pytest.raises(GpslError, match=r"cannot compute the shards itself.*gpsl worker"):
        train_variant("exit", pool, is_checked=False)


@pytest.mark.slow
def test_autocast_and_channels_last_apply_in_the_shards():
    settings = RunSettings(msgspec.structs.replace(TRAINING, mixed_precision=True), task={"dtype": "float32"})
    batches = build_batches(torch.float32, torch.channels_last)[:1]
    exact = train_variant("checkpoint", None, batches, RunSettings(TRAINING, task={"dtype": "float32"}))
    with open_pool(settings) as pool:
        actual = train_variant("checkpoint", pool, batches, settings)
    unsharded_error = compute_gradient_error(train_variant("checkpoint", None, batches, settings), exact)
    assert unsharded_error / 3 < compute_gradient_error(actual, exact) < 3 * unsharded_error
    assert actual["inputs.grad"].is_contiguous(memory_format=torch.channels_last)


def test_shard_count_must_divide_the_batch():
    with pytest.raises(GpslError, match=r"trainer_shards = 3 must divide training\.batch_size = 256"):
        convert_toml({"training": {"trainer_shards": 3}}, RunSettings, (), "run.toml")
