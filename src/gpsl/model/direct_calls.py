"""Calls PyTorch's autograd engine and its fused Adam kernel without the Python layers above them.

Those layers take a quarter of a small model's step. Each function here checks at every call that they would
only pass the arguments on, and otherwise calls the public method, so the results are bit-identical.
See journal/trainer-dispatch.md.
"""

import sys
from collections.abc import Sequence
from typing import Any

import torch
from torch.optim import Adam, AdamW, Optimizer

IS_TESTED_VERSION = torch.__version__.startswith("2.13.")
"""The entry points are private, so any other version of PyTorch gets the public methods."""
_ONE = torch.ones((), dtype=torch.float32, device="cpu")
"""A Python number would be converted to a tensor for each step counter."""


def run_backward(loss: torch.Tensor) -> None:
    """Equivalent to `loss.backward()`."""
    if (
        isinstance(loss, torch.Tensor)
        and _can_call_engine(loss)
        and loss.ndim == 0
        and loss.is_floating_point()
    ):
        torch.autograd.Variable._execution_engine.run_backward(
            (loss,), (torch.ones_like(loss),), False, False, (), allow_unreachable=True, accumulate_grad=True
        )
    else:
        loss.backward()


def compute_gradients(
    outputs: torch.Tensor, parameters: tuple[torch.Tensor, ...], output_gradients: torch.Tensor
) -> Sequence[torch.Tensor]:
    """Equivalent to `torch.autograd.grad`, whose shape check imports SymPy in the first window (0.4 s)."""
    if not _can_call_engine(outputs, *parameters):
        return torch.autograd.grad(outputs, parameters, output_gradients, materialize_grads=True)
    gradients = torch.autograd.Variable._execution_engine.run_backward(
        (outputs,),
        (output_gradients,),
        False,
        False,
        parameters,
        allow_unreachable=True,
        accumulate_grad=False,
    )
    return [
        torch.zeros_like(parameter) if gradient is None else gradient
        for parameter, gradient in zip(parameters, gradients, strict=True)
    ]


def step_optimizer(optimizer: Optimizer) -> None:
    """Equivalent to `optimizer.step()`."""
    if not (IS_TESTED_VERSION and _is_unmodified_adam(optimizer)):
        optimizer.step()
        return
    tensors_by_group = [_collect_kernel_tensors(optimizer, group) for group in optimizer.param_groups]
    if not all(tensors_by_group):
        optimizer.step()
        return
    with torch.no_grad():
        for group, tensors in zip(optimizer.param_groups, tensors_by_group, strict=True):
            parameters, gradients, first_moments, second_moments, step_counters = tensors
            torch._foreach_add_(step_counters, (_ONE,) * len(step_counters))
            (torch._fused_adamw_ if group["decoupled_weight_decay"] else torch._fused_adam_)(
                parameters,
                gradients,
                first_moments,
                second_moments,
                (),
                step_counters,
                lr=group["lr"],
                beta1=group["betas"][0],
                beta2=group["betas"][1],
                weight_decay=group["weight_decay"],
                eps=group["eps"],
                amsgrad=False,
                maximize=group["maximize"],
            )


def _can_call_engine(*tensors: torch.Tensor) -> bool:
    return IS_TESTED_VERSION and tensors[0].is_cpu and not torch.overrides.has_torch_function(tensors)


def _is_unmodified_adam(optimizer: Optimizer) -> bool:
    """Return False for a subclass, a step hook, a gradient scaler or a replaced `step`."""
    attributes, module = vars(optimizer), sys.modules[Optimizer.__module__]
    # A scheduler wraps `step`, only to warn about the order of the calls.
    wrapper = attributes.get("step")
    return (
        type(optimizer) in (Adam, AdamW)
        and (wrapper is None or getattr(wrapper, "__wrapped__", None) is type(optimizer).step)
        and not (optimizer._optimizer_step_pre_hooks or optimizer._optimizer_step_post_hooks)
        and not (module._global_optimizer_pre_hooks or module._global_optimizer_post_hooks)
        and "grad_scale" not in attributes
        and "found_inf" not in attributes
    )


def _collect_kernel_tensors(optimizer: Optimizer, group: dict[str, Any]) -> list[tuple[torch.Tensor, ...]]:
    """Return the five tensor lists of the group's kernel call, or none if `Adam.step` would do more."""
    if not group["fused"] or group["amsgrad"] or group["differentiable"]:
        return []
    rows = []
    for parameter in group["params"]:
        if (gradient := parameter.grad) is not None:
            state = optimizer.state.get(parameter)
            if not state or gradient.is_sparse or not gradient.is_cpu:
                return []
            rows.append((parameter, gradient, state["exp_avg"], state["exp_avg_sq"], state["step"]))
    return list(zip(*rows, strict=True))
