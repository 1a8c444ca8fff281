"""`step_optimizer` against an optimizer's own `step`."""

import functools
from unittest import mock

import pytest
import torch
from torch import nn
from torch.optim import SGD, Adam, AdamW
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook

from gpsl.replica.trainer.cpu.fused_step import ReplayedStep, step_optimizer, try_fused_step

STEP_COUNT = 6


class ClippingAdam(Adam):
    def step(self):
        scale_gradients(self)
        super().step()


def scale_gradients(optimizer, *_):
    for parameter in optimizer.param_groups[0]["params"]:
        if parameter.grad is not None:
            parameter.grad.mul_(0.5)


def scale_weights(optimizer, *_):
    optimizer.param_groups[0]["params"][0].detach().mul_(0.5)


def replace_step(optimizer):
    original_step = optimizer.step

    @functools.wraps(original_step)
    def step():
        scale_gradients(optimizer)
        original_step()

    optimizer.step = step


def train_model(step, build_optimizer, modify_optimizer=lambda _: None):
    """Return the weights and the optimizer's state. `modify_optimizer` runs after half of the steps."""
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(4, 8), nn.ReLU(), nn.Linear(8, 3))
    late_bias = nn.Parameter(torch.zeros(3))
    groups = [{"params": model[0].parameters()}, {"params": [*model[2].parameters(), late_bias], "eps": 1e-3}]
    optimizer = build_optimizer(groups, lr=0.1)
    # This scheduler changes the first beta as well as the rate.
    scheduler = torch.optim.lr_scheduler.OneCycleLR(optimizer, 0.1, total_steps=STEP_COUNT + 1)
    for index in range(STEP_COUNT):
        if index == STEP_COUNT // 2:
            modify_optimizer(optimizer)
        optimizer.zero_grad()
        outputs = model(torch.randn(5, 4))
        (outputs + late_bias if index in (1, 4) else outputs).square().mean().backward()
        step(optimizer)
        scheduler.step()
    return model.state_dict(), late_bias, optimizer.state_dict()["state"]


def assert_same_training(*arguments):
    expected = train_model(lambda optimizer: optimizer.step(), *arguments)
    torch.testing.assert_close(train_model(step_optimizer, *arguments), expected, rtol=0, atol=0)


@pytest.mark.parametrize(
    ("optimizer_class", "options"),
    [
        (Adam, {"fused": True}),
        (Adam, {"fused": True, "weight_decay": 0.1, "maximize": True}),
        (Adam, {"fused": True, "amsgrad": True, "betas": (0.9, 0.1)}),
        (AdamW, {"fused": True, "weight_decay": 0.1}),
        (Adam, {"fused": False}),
        (Adam, {"foreach": True}),
        (ClippingAdam, {"fused": True}),
        (SGD, {"fused": False, "momentum": 0.9}),
    ],
)
def test_training_is_bit_identical(optimizer_class, options):
    assert_same_training(functools.partial(optimizer_class, **options))


@pytest.mark.parametrize(
    "modify_optimizer",
    [
        lambda optimizer: optimizer.register_step_pre_hook(scale_gradients),
        lambda optimizer: optimizer.register_step_post_hook(scale_weights),
        lambda optimizer: optimizer.state.clear(),
        lambda optimizer: setattr(optimizer, "grad_scale", torch.tensor(4.0)),
        lambda optimizer: setattr(optimizer, "found_inf", torch.tensor(1.0)),
        replace_step,
    ],
)
def test_changes_to_a_running_optimizer_take_effect(modify_optimizer):
    assert_same_training(functools.partial(Adam, fused=True), modify_optimizer)


@pytest.mark.parametrize(
    "register_hook", [register_optimizer_step_pre_hook, register_optimizer_step_post_hook]
)
def test_global_hooks_run(register_hook):
    with register_hook(scale_weights):
        assert_same_training(functools.partial(Adam, fused=True))


@pytest.mark.parametrize(
    ("optimizer_class", "options"),
    [
        (Adam, {}),
        (AdamW, {}),
        (SGD, {"momentum": 0.9, "nesterov": True}),
        (SGD, {"dampening": 0.1, "maximize": True}),
    ],
)
def test_default_optimizer_gets_the_fused_kernel(optimizer_class, options):
    build_optimizer = functools.partial(optimizer_class, weight_decay=0.01, **options)
    kernel_name = f"_fused_{optimizer_class.__name__.lower()}_"
    with mock.patch.object(torch, kernel_name, side_effect=getattr(torch, kernel_name)) as kernel:
        actual = train_model(step_optimizer, build_optimizer)
    assert kernel.call_count == 2 * (STEP_COUNT - 2), "two groups, in each step that creates no state"
    torch.testing.assert_close(actual, train_model(lambda optimizer: optimizer.step(), build_optimizer))


def test_parameter_with_other_strides_than_its_state_gets_the_public_method():
    parameter = nn.Parameter(torch.ones(2, 3))
    optimizer = Adam([parameter])
    parameter.grad = torch.ones(2, 3)
    optimizer.step()
    assert try_fused_step(optimizer)
    parameter.data = torch.ones(3, 2).t()
    assert not try_fused_step(optimizer)


def train_with_reused_gradients(build_step, optimizer_class, modify_optimizer):
    torch.manual_seed(0)
    unused, *parameters = (nn.Parameter(torch.randn(5)) for _ in range(3))
    optimizer = optimizer_class([{"params": [parameter]} for parameter in (unused, *parameters)], lr=0.1)
    scheduler = torch.optim.lr_scheduler.OneCycleLR(
        optimizer, [0.1, 0.2, 0.3], total_steps=2 * STEP_COUNT + 1
    )
    step, gradients = build_step(optimizer), [torch.empty(5) for _ in parameters]
    for index in range(2 * STEP_COUNT):
        if index == STEP_COUNT:
            modify_optimizer(optimizer)
        for parameter, gradient in zip(parameters, gradients, strict=True):
            parameter.grad = gradient.normal_()
        if not step():
            optimizer.step()
        scheduler.step()
    return parameters, optimizer.state_dict()["state"]


@pytest.mark.parametrize("optimizer_class", [Adam, AdamW, SGD])
@pytest.mark.parametrize(
    "modify_optimizer",
    [
        lambda optimizer: optimizer.param_groups[1].update(weight_decay=0.5, maximize=True),
        lambda optimizer: optimizer.param_groups[2].update(fused=False),
        lambda optimizer: optimizer.register_step_pre_hook(lambda optimizer, *_: optimizer.zero_grad()),
        lambda optimizer: optimizer.load_state_dict(optimizer.state_dict()),
        lambda optimizer: optimizer.state.clear(),
    ],
)
def test_replayed_step_is_bit_identical(optimizer_class, modify_optimizer):
    arguments = optimizer_class, modify_optimizer
    expected = train_with_reused_gradients(lambda optimizer: lambda: try_fused_step(optimizer), *arguments)
    with mock.patch.object(
        optimizer_class, "_init_group", autospec=True, side_effect=optimizer_class._init_group
    ) as init_group:
        actual = train_with_reused_gradients(lambda optimizer: ReplayedStep(optimizer).try_step, *arguments)
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)
    assert init_group.call_count <= 3 * (2 + STEP_COUNT), "only 2 of the first steps run the Python code"
