"""Replayed steps against eager ones, bit for bit, for models that can be captured and models that cannot."""

import contextlib
import itertools
import random
import types
from unittest import mock

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.utils.checkpoint import checkpoint

import gpsl
from gpsl.errors import TaskError
from gpsl.ledger.layout import Layout, RowType
from gpsl.model.tensors import encode_tensor
from gpsl.replica.trainer.cpu import captured_step, operator_tape
from gpsl.replica.trainer.step.server_step import ServerTrainer
from gpsl.settings import TrainingSettings

BATCH_SIZE, WIDTH, CLASSES = 16, 16, 5
STEP_COUNT, CHANGE_STEP = 24, 12
LAYOUT = Layout(RowType("float32", (WIDTH,)), RowType("int64", ()), "float32")
global_scale = 1.0


class CustomModel(nn.Module):
    """Applies `transform(self, hidden)` between two layers."""

    def __init__(self, transform=lambda model, hidden: hidden, **attributes):
        super().__init__()
        self.first, self.last = nn.Linear(WIDTH, WIDTH), nn.Linear(WIDTH, CLASSES)
        self.dropout, self.transform = nn.Dropout(0.1), transform
        self.register_buffer("counter", torch.zeros(()))
        for name, value in attributes.items():
            setattr(self, name, value)

    def forward(self, inputs):
        return self.last(self.transform(self, self.dropout(torch.relu(self.first(inputs)))))


class ResidualBlocks(CustomModel):
    def __init__(self):
        super().__init__(blocks=nn.ModuleList(nn.Linear(WIDTH, WIDTH) for _ in range(2)))

    def forward(self, inputs):
        features = [inputs]
        for block in self.blocks:
            features.append(features[-1] + functional.gelu(block(features[-1])))
        return super().forward(sum(features) / len(features))


class ScheduledLinear(nn.Linear):
    """PyTorch's `forward` reads a property that keeps state."""

    @property
    def bias(self):
        return torch.full((WIDTH,), float(next(self.steps) >= CHANGE_STEP))

    def __init__(self):
        nn.Module.__init__(self)
        self.weight, self.steps = nn.Parameter(torch.eye(WIDTH)), itertools.count()


class GradientKeeper(torch.optim.SGD):
    """Keeps a reference to the previous gradient instead of a copy."""

    def step(self):
        for parameter in self.param_groups[0]["params"]:
            previous = self.state[parameter].get("gradient", parameter.grad)
            parameter.data -= 0.05 * (2 * parameter.grad - previous)
            self.state[parameter]["gradient"] = parameter.grad


def build_cnn():
    return nn.Sequential(
        nn.Unflatten(1, (1, 4, 4)),
        nn.Conv2d(1, 4, 3, padding=1),
        nn.BatchNorm2d(4),
        nn.ReLU(inplace=True),
        nn.MaxPool2d(2),
        nn.GroupNorm(2, 4),
        nn.AdaptiveAvgPool2d(1),
        nn.Flatten(),
        nn.Linear(4, CLASSES),
    )


def build_transformer():
    layer = nn.TransformerEncoderLayer(4, 2, 8, batch_first=True)
    return nn.Sequential(nn.Unflatten(1, (4, 4)), layer, nn.Flatten(), nn.Linear(WIDTH, CLASSES))


def count_in_attribute(model, hidden):
    model.calls += 1
    return hidden * (model.calls > CHANGE_STEP)


def count_in_list(model, hidden):
    model.history.append(None)
    return hidden * (len(model.history) > CHANGE_STEP)


def count_in_dict(model, hidden):
    model.table["calls"] += 1
    return hidden * (model.table["calls"] > CHANGE_STEP)


def count_in_buffer(model, hidden):
    return hidden * 2 if model.counter.add_(1) > CHANGE_STEP else hidden


def count_through_tolist(model, hidden):
    return hidden * 2 if model.counter.add_(1).tolist() > CHANGE_STEP else hidden


def count_in_default(model, hidden, calls=[]):  # noqa: B006
    calls.append(None)
    return hidden * (len(calls) % STEP_COUNT > CHANGE_STEP)


def build_closure_counter():
    calls = 0

    def transform(model, hidden):
        nonlocal calls
        calls += 1
        return hidden * (calls > CHANGE_STEP)

    return CustomModel(transform)


def import_generator(model, hidden):
    import random

    return hidden * (random.random() < 0.9)


def count_through_constructor(model, hidden):
    return hidden * torch.tensor([model.counter.add_(1) > CHANGE_STEP])


def count_through_legacy_constructor(model, hidden):
    return hidden * torch.Tensor([model.counter.add_(1) > CHANGE_STEP])


def count_through_split(model, hidden):
    return hidden * hidden.tensor_split((model.counter.add_(1) > CHANGE_STEP).long().view(1) + 1, 1)[0].sum()


def count_through_index(model, hidden):
    return hidden * hidden[(model.counter.add_(1) > CHANGE_STEP).long()]


def mask_values(hidden):
    return hidden / hidden[hidden > 0].mean()


def sum_collected_features(model, hidden):
    model.features.append(hidden)
    result = mask_values(hidden) + sum(model.features)
    model.features.clear()
    return result


def unpack_collected_features(model, hidden):
    model.features.append(hidden)
    result, (feature,) = mask_values(hidden), model.features
    model.features.clear()
    return result + feature


def switch_mode(model, hidden):
    hidden = model.norm(hidden)
    model.norm.eval()
    result = mask_values(hidden) + model.norm(hidden).detach()
    model.norm.train()
    return result


def count_positive_batches(model, hidden):
    """Only some passes change a Python object, so a pass that left it unchanged says nothing of the next."""
    if hidden[0, 0] > 0:
        model.history.append(None)
    return hidden * (1 + len(model.history))


CAPTURED_MODELS = {
    "sequential": lambda: nn.Sequential(nn.Linear(WIDTH, 32), nn.ReLU(), nn.Linear(32, CLASSES)),
    "in_place_first_layer": lambda: nn.Sequential(nn.ELU(inplace=True), nn.Linear(WIDTH, CLASSES)),
    "custom_forward": CustomModel,
    "subclass": ResidualBlocks,
    "cnn": build_cnn,
    "transformer": build_transformer,
    "unused_parameter": lambda: CustomModel(unused=nn.Linear(1, 1)),
    "unused_input": lambda: CustomModel(lambda model, hidden: torch.ones_like(hidden)),
    "tensor_counter": lambda: CustomModel(lambda model, hidden: hidden * (model.counter.add_(1) > 12)),
    "disabled_option": lambda: CustomModel(
        lambda model, hidden: import_generator(model, hidden) if model.is_enabled else hidden,
        is_enabled=False,
    ),
    "split_model": lambda: gpsl.split_model(nn.Sequential(nn.LSTMCell(1, WIDTH), CustomModel()), "0")[1],
    "tensor_noise": lambda: CustomModel(lambda model, hidden: hidden + torch.randn_like(hidden)),
}

EAGER_MODELS = {
    "attribute": lambda: CustomModel(count_in_attribute, calls=0),
    "list": lambda: CustomModel(count_in_list, history=[]),
    "dict": lambda: CustomModel(count_in_dict, table={"calls": 0}),
    "buffer": lambda: CustomModel(count_in_buffer),
    "tolist": lambda: CustomModel(count_through_tolist),
    "constructor": lambda: CustomModel(count_through_constructor),
    "legacy_constructor": lambda: CustomModel(count_through_legacy_constructor),
    "split": lambda: CustomModel(count_through_split),
    "index": lambda: CustomModel(count_through_index),
    "default_argument": lambda: CustomModel(count_in_default),
    "closure": build_closure_counter,
    "iterator": lambda: CustomModel(lambda m, h: h * (next(m.steps) > CHANGE_STEP), steps=itertools.count()),
    "property": lambda: nn.Sequential(ScheduledLinear(), CustomModel()),
    "python_random": lambda: CustomModel(lambda model, hidden: hidden * (random.random() < 0.9)),
    "numpy_random": lambda: CustomModel(lambda model, hidden: hidden * (np.random.rand() < 0.9)),
    "local_import": lambda: CustomModel(import_generator),
    "private_generator": lambda: CustomModel(
        lambda m, h: h + torch.rand(WIDTH, generator=m.generator), generator=torch.Generator()
    ),
    "data_dependent_shape": lambda: CustomModel(lambda model, hidden: hidden / hidden[hidden > 0].mean()),
    "collected_features": lambda: CustomModel(sum_collected_features, features=[]),
    "unpacked_features": lambda: CustomModel(unpack_collected_features, features=[]),
    "switched_mode": lambda: CustomModel(switch_mode, norm=nn.BatchNorm1d(WIDTH)),
    "data_dependent_change": lambda: CustomModel(count_positive_batches, history=[]),
    "data_dependent_gradient": lambda: CustomModel(lambda model, hidden: hidden + hidden.prod(1, True)),
    "checkpoint": lambda: CustomModel(lambda model, h: checkpoint(model.first, h, use_reentrant=False)),
    "cumulative_batch_norm": lambda: nn.Sequential(nn.BatchNorm1d(WIDTH, momentum=None), CustomModel()),
}

CHANGES = {
    "module_attribute": lambda model: setattr(model.dropout, "p", 0.5),
    "mode": lambda model: model.eval(),
    "submodule": lambda model: setattr(model, "dropout", nn.Tanh()),
    "function": lambda model: setattr(model, "transform", lambda model, hidden: -hidden),
    "instance_forward": lambda model: setattr(model.dropout, "forward", torch.sin),
    "nested_object": lambda model: setattr(model.options, "scale", 3.0),
    "global": lambda model: globals().update(global_scale=3.0),
    "freezing": lambda model: model.first.requires_grad_(False),
    "parameter_data": lambda model: setattr(model.first.weight, "data", model.first.weight.data * 2),
    "transposition": lambda model: setattr(model.first.weight, "data", model.first.weight.data.t()),
    "forward_hook": lambda model: model.first.register_forward_hook(lambda _, inputs, outputs: outputs * 2),
    "tensor_hook": lambda model: model.first.weight.register_hook(torch.neg),
}


def train_model(monkeypatch, is_captured, build_model, change=None, build_optimizer=None, has_gradients=True):
    """Return everything that the steps produced, and the number of steps that were replayed."""
    monkeypatch.setattr(captured_step, "FIRST_CAPTURE_STEP", 1 if is_captured else STEP_COUNT + 1)
    monkeypatch.setitem(globals(), "global_scale", 1.0)
    torch.manual_seed(0)
    model = build_model()
    parameters = list(model.parameters())
    server = types.SimpleNamespace(
        model=model,
        parameters=parameters,
        optimizer=(build_optimizer or torch.optim.Adam)(parameters, 0.01),
        advance_scheduler=lambda step_count: None,
        clip_gradients=lambda: None,
        watch_rates=contextlib.nullcontext,
        wrap_optimizer_step=contextlib.nullcontext,
    )
    task = types.SimpleNamespace(compute_loss=functional.cross_entropy, transform_batch=None)
    split_model = types.SimpleNamespace(
        client=server, server=server, task=task, state=mock.Mock(), seed_private_generators=None
    )
    trainer = ServerTrainer(split_model, TrainingSettings(BATCH_SIZE), LAYOUT, torch.device("cpu"))
    batches = [
        (torch.randn(BATCH_SIZE, WIDTH), torch.randint(CLASSES, (BATCH_SIZE,))) for _ in range(STEP_COUNT)
    ]
    gradients, replayed_count = [], 0
    for step, batch in enumerate(batches):
        if change and step == CHANGE_STEP:
            assert trainer._executor._passes[True].is_replaying == is_captured
            change(model)
        list(
            trainer.train_window(
                step, step, *map(encode_tensor, batch), gradients.append if has_gradients else None
            )
        )
        replayed_count += trainer._executor._passes[has_gradients].is_replaying
    tensors = [*model.state_dict().values(), torch.get_rng_state()]
    return [*map(bytes, gradients), *(bytes(encode_tensor(tensor)) for tensor in tensors)], replayed_count


def count_replayed_steps(monkeypatch, *arguments, **options):
    """Also assert that the run equals one without capture."""
    expected, eager_replayed_count = train_model(monkeypatch, False, *arguments, **options)
    actual, replayed_count = train_model(monkeypatch, True, *arguments, **options)
    assert eager_replayed_count == 0 and actual == expected
    return replayed_count


@pytest.mark.parametrize("has_gradients", [True, False])
@pytest.mark.parametrize("name", CAPTURED_MODELS)
def test_ordinary_model_is_replayed(monkeypatch, name, has_gradients):
    assert count_replayed_steps(monkeypatch, CAPTURED_MODELS[name], has_gradients=has_gradients) >= 20


@pytest.mark.parametrize("name", ["mse_loss", "huber_loss", "smooth_l1_loss", "binary_cross_entropy"])
def test_replayed_regression_loss_prints_no_warning(capfd, recwarn, name):
    operator, values = getattr(torch.ops.aten, name).default, torch.rand(2, 4, 3).unbind()
    result = torch.zeros(())
    (call,) = operator_tape._bind_call(operator, values, {}, [result])
    call()
    assert result == operator(*values)
    assert (capfd.readouterr().err, len(recwarn)) == ("", 0)


@pytest.mark.parametrize("name", EAGER_MODELS)
def test_model_with_state_or_data_dependent_operations_runs_eagerly(monkeypatch, name):
    assert count_replayed_steps(monkeypatch, EAGER_MODELS[name]) == 0


@pytest.mark.parametrize("name", CHANGES)
def test_change_between_replayed_steps_takes_effect(monkeypatch, name):
    def build_model():
        options = types.SimpleNamespace(scale=1.0)
        return CustomModel(lambda model, hidden: hidden * model.options.scale * global_scale, options=options)

    count_replayed_steps(monkeypatch, build_model, CHANGES[name])


def test_changed_model_is_captured_again(monkeypatch):
    assert count_replayed_steps(monkeypatch, CustomModel, CHANGES["module_attribute"]) > CHANGE_STEP + 4


def test_list_that_the_optimizer_clears_is_filled_in_every_step(monkeypatch):
    history, lengths = [], []

    def build_optimizer(parameters, rate):
        optimizer = torch.optim.SGD(parameters, rate)
        optimizer.register_step_pre_hook(lambda *_: (lengths.append(len(history)), history.clear())[1])
        return optimizer

    train_model(monkeypatch, True, lambda: CustomModel(count_in_list, history=history), None, build_optimizer)
    assert lengths == [1] * STEP_COUNT


def test_optimizer_may_keep_a_gradient(monkeypatch):
    assert count_replayed_steps(monkeypatch, CustomModel, build_optimizer=GradientKeeper) >= 20


def test_replay_that_differs_is_rejected(monkeypatch):
    compile_calls = operator_tape.OperatorTape.compile_calls
    monkeypatch.setattr(
        operator_tape.OperatorTape, "compile_calls", lambda *arguments: compile_calls(*arguments)[1:]
    )
    assert count_replayed_steps(monkeypatch, build_cnn) == 0


def test_recording_that_outgrows_its_limit_completes_the_pass(monkeypatch):
    def collect_features(model, hidden):
        model.features.append(hidden)
        result = hidden.repeat(1000, 1).mean() + sum(model.features)
        model.features.clear()
        return result

    monkeypatch.setattr(operator_tape, "MAX_TAPE_BYTES", 10**5)
    assert count_replayed_steps(monkeypatch, lambda: CustomModel(collect_features, features=[])) == 0


def test_step_fails_if_an_exception_interrupts_the_recorded_repetition(monkeypatch):
    def fail_in_index(tape, operator, types, args=(), kwargs=None):
        if operator is torch.ops.aten.index.Tensor:
            raise MemoryError
        return operator(*args, **(kwargs or {}))

    monkeypatch.setattr(operator_tape.OperatorTape, "__torch_dispatch__", fail_in_index)
    with pytest.raises(TaskError, match="did not complete"):
        train_model(monkeypatch, True, EAGER_MODELS["collected_features"])


def test_large_step_is_not_captured(monkeypatch):
    monkeypatch.setattr(operator_tape, "MAX_TAPE_BYTES", 8000)
    assert count_replayed_steps(monkeypatch, build_cnn) == 0


def test_type_alias_in_a_deferred_annotation_does_not_prevent_replay(monkeypatch):
    """The class `nn.Unflatten` of PyTorch 2.10 has these two members on Python 3.14."""
    annotate = eval("lambda format: {'unflattened_size': NamedShape}", vars(nn.modules.flatten))
    monkeypatch.setattr(nn.Unflatten, "NamedShape", tuple[tuple[str, int]], raising=False)
    monkeypatch.setattr(nn.Unflatten, "__annotate_func__", annotate, raising=False)
    assert count_replayed_steps(monkeypatch, build_cnn) >= 20
