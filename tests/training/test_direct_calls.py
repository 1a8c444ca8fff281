"""The direct calls against the public methods that they replace."""

import functools
from unittest import mock

import pytest
import torch
from torch import nn
from torch.optim import SGD, Adam, AdamW
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook

from gpsl.model.direct_calls import run_backward, step_optimizer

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


def train_model(backward, step, build_optimizer, modify_optimizer=lambda _: None):
    """Return the weights and the optimizer's state. `modify_optimizer` runs after half of the steps."""
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(4, 8), nn.ReLU(), nn.Linear(8, 3))
    late_bias = nn.Parameter(torch.zeros(3, dtype=torch.float64))
    groups = [{"params": model[0].parameters()}, {"params": [*model[2].parameters(), late_bias], "eps": 1e-3}]
    optimizer = build_optimizer(groups, lr=0.1)
    # This scheduler changes the first beta as well as the rate.
    scheduler = torch.optim.lr_scheduler.OneCycleLR(optimizer, 0.1, total_steps=STEP_COUNT + 1)
    for index in range(STEP_COUNT):
        if index == STEP_COUNT // 2:
            modify_optimizer(optimizer)
        optimizer.zero_grad()
        outputs = model(torch.randn(5, 4))
        backward((outputs + late_bias if index in (1, 4) else outputs).square().mean())
        step(optimizer)
        scheduler.step()
    return model.state_dict(), late_bias, optimizer.state_dict()["state"]


def assert_same_training(*arguments):
    expected = train_model(torch.Tensor.backward, lambda optimizer: optimizer.step(), *arguments)
    torch.testing.assert_close(
        train_model(run_backward, step_optimizer, *arguments), expected, rtol=0, atol=0
    )


@pytest.mark.parametrize(
    ("optimizer_class", "options"),
    [
        (Adam, {"fused": True}),
        (Adam, {"fused": True, "weight_decay": 0.1, "maximize": True}),
        (Adam, {"fused": True, "amsgrad": True, "betas": (0.9, 0.1)}),
        (AdamW, {"fused": True, "weight_decay": 0.1}),
        (Adam, {}),
        (ClippingAdam, {"fused": True}),
        (SGD, {"momentum": 0.9}),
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


def test_fused_adam_uses_the_public_method_only_to_create_its_state():
    with mock.patch.object(Adam, "_init_group", autospec=True, side_effect=Adam._init_group) as init_group:
        train_model(run_backward, step_optimizer, functools.partial(Adam, fused=True))
    assert init_group.call_count == 4, "two groups in step 0, and in step 1 for late_bias"


@pytest.mark.parametrize(
    ("loss", "message"),
    [
        (torch.ones(2, requires_grad=True), "only for scalar outputs"),
        (torch.ones((), dtype=torch.complex64, requires_grad=True), "only for real scalar outputs"),
        (torch.ones(()), "does not require grad"),
    ],
)
def test_invalid_loss_raises_the_usual_error(loss, message):
    with pytest.raises(RuntimeError, match=message):
        run_backward(loss)


def test_tensor_subclass_intercepts_backward():
    functions = []

    class RecordingTensor(torch.Tensor):
        @classmethod
        def __torch_function__(cls, function, types, args=(), kwargs=None):
            functions.append(function)
            return super().__torch_function__(function, types, args, kwargs)

    run_backward(torch.ones((), requires_grad=True).as_subclass(RecordingTensor))
    assert torch.Tensor.backward in functions


def test_untested_version_of_pytorch_gets_the_public_methods(monkeypatch):
    monkeypatch.setattr("gpsl.model.direct_calls.IS_TESTED_VERSION", False)
    with (
        mock.patch.object(Adam, "step", autospec=True, side_effect=Adam.step) as step,
        mock.patch.object(torch.autograd, "backward", wraps=torch.autograd.backward) as backward,
    ):
        train_model(run_backward, step_optimizer, functools.partial(Adam, fused=True))
    assert (step.call_count, backward.call_count) == (STEP_COUNT, STEP_COUNT)
