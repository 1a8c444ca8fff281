"""Steps PyTorch's Adam, AdamW and SGD on the CPU by calling their fused kernels directly.

For a small model, `Adam.step` takes six times as long as its kernel. The kernel is used unless the optimizer
chooses another with `fused=False` or `foreach`; it differs from the default one by rounding. Whether it is
used depends only on the optimizer's present state, never on earlier steps. See journal/step-capture.md.
"""

import sys
from typing import Any

import torch
from torch.optim import SGD, Adam, AdamW, Optimizer

IS_TESTED_VERSION = torch.__version__.startswith("2.13.")
"""The kernels are private, so any other version of PyTorch gets the public method."""
_ONE = torch.ones((), dtype=torch.float32, device="cpu")
"""A Python number would be converted to a tensor for each step counter."""


def step_optimizer(optimizer: Optimizer) -> None:
    if not run_fused_kernel(optimizer):
        optimizer.step()


def run_fused_kernel(optimizer: Optimizer) -> bool:
    """Step `optimizer` and return True, or return False if its `step` would do more than a kernel call."""
    if not (IS_TESTED_VERSION and _is_unmodified(optimizer)):
        return False
    tensors_by_group = [_collect_kernel_tensors(optimizer, group) for group in optimizer.param_groups]
    if not all(tensors_by_group):
        return False
    with torch.no_grad():
        for group, tensors in zip(optimizer.param_groups, tensors_by_group, strict=True):
            (_call_sgd_kernel if type(optimizer) is SGD else _call_adam_kernel)(group, *tensors)
    return True


def _call_adam_kernel(group: dict[str, Any], *tensors: tuple[torch.Tensor, ...]) -> None:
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


def _call_sgd_kernel(
    group: dict[str, Any],
    parameters: tuple[torch.Tensor, ...],
    gradients: tuple[torch.Tensor, ...],
    momentum_buffers: tuple[torch.Tensor, ...] = (),
) -> None:
    options = {key: group[key] for key in ("weight_decay", "momentum", "lr", "dampening", "nesterov")}
    torch._fused_sgd_(
        parameters, gradients, momentum_buffers, **options, maximize=group["maximize"], is_first_step=False
    )


def _is_unmodified(optimizer: Optimizer) -> bool:
    """Return False for a subclass, a step hook, a gradient scaler or a replaced `step`."""
    attributes, module = vars(optimizer), sys.modules[Optimizer.__module__]
    # A scheduler wraps `step`, only to warn about the order of the calls.
    wrapper = attributes.get("step")
    return (
        type(optimizer) in (Adam, AdamW, SGD)
        and (wrapper is None or getattr(wrapper, "__wrapped__", None) is type(optimizer).step)
        and not (optimizer._optimizer_step_pre_hooks or optimizer._optimizer_step_post_hooks)
        and not (module._global_optimizer_pre_hooks or module._global_optimizer_post_hooks)
        and "grad_scale" not in attributes
        and "found_inf" not in attributes
    )


def _collect_kernel_tensors(optimizer: Optimizer, group: dict[str, Any]) -> list[tuple[torch.Tensor, ...]]:
    """Return the tensor lists of the group's kernel call, or none if the kernel does not apply."""
    is_default = group["fused"] is None and group["foreach"] is None and not group.get("capturable")
    if not (group["fused"] or is_default) or group.get("amsgrad") or group["differentiable"]:
        return []
    if type(optimizer) is SGD:
        state_keys: tuple[str, ...] = ("momentum_buffer",) if group["momentum"] else ()
    else:
        state_keys = ("exp_avg", "exp_avg_sq", "step")
    rows = []
    for parameter in group["params"]:
        if (gradient := parameter.grad) is not None:
            row = [parameter, gradient, *map(optimizer.state.get(parameter, {}).get, state_keys)]
            if not (gradient.is_cpu and gradient.layout is torch.strided and gradient.dtype is torch.float32):
                return []
            # The first step creates the state. The kernels ignore strides.
            if not all(tensor is not None and tensor.is_contiguous() for tensor in row):
                return []
            rows.append(row)
    return list(zip(*rows, strict=True))
