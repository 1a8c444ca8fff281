"""Steps PyTorch's Adam, AdamW and SGD with `fused=True`, which takes a third of the time for a small model.

An optimizer that sets `fused` or `foreach` keeps its choice. The fused kernel differs from the default one by
rounding. Whether it is used depends only on the optimizer's present state. See journal/step-capture.md.
"""

import sys
from typing import Any

import torch
from torch.optim import SGD, Adam, AdamW, Optimizer


def step_optimizer(optimizer: Optimizer) -> None:
    if not try_fused_step(optimizer):
        optimizer.step()


def try_fused_step(optimizer: Optimizer) -> bool:
    """Step `optimizer` and return True, or return False if the fused kernel does not apply."""
    groups = optimizer.param_groups
    if not (_is_unmodified(optimizer) and all(_can_fuse_group(optimizer, group) for group in groups)):
        return False
    default_groups = [group for group in groups if group["fused"] is None]
    for group in default_groups:
        group["fused"] = True
    try:
        optimizer.step()
    finally:  # The next step may have a sparse gradient, or run on another device.
        for group in default_groups:
            group["fused"] = None
    return True


def _is_unmodified(optimizer: Optimizer) -> bool:
    """A subclass, a hook or a replaced `step` could change the tensors after `_can_fuse_group`."""
    module = sys.modules[Optimizer.__module__]
    # A scheduler wraps `step`, only to warn about the order of the calls.
    wrapper = vars(optimizer).get("step")
    return (
        type(optimizer) in (Adam, AdamW, SGD)
        and (wrapper is None or getattr(wrapper, "__wrapped__", None) is type(optimizer).step)
        and not (optimizer._optimizer_step_pre_hooks or optimizer._optimizer_step_post_hooks)
        and not (module._global_optimizer_pre_hooks or module._global_optimizer_post_hooks)
    )


def _can_fuse_group(optimizer: Optimizer, group: dict[str, Any]) -> bool:
    is_default = group["fused"] is None and group["foreach"] is None and not group.get("capturable")
    if not (group["fused"] or is_default) or group.get("amsgrad") or group["differentiable"]:
        return False
    if type(optimizer) is SGD:
        state_keys: tuple[str, ...] = ("momentum_buffer",) if group["momentum"] else ()
    else:
        state_keys = ("exp_avg", "exp_avg_sq")
    for parameter in group["params"]:
        if (gradient := parameter.grad) is None:
            continue
        if not (gradient.is_cpu and gradient.layout is torch.strided and gradient.dtype is torch.float32):
            return False
        # The kernels ignore strides, and that of SGD cannot create the state of only some parameters.
        for tensor in (parameter, gradient, *map(optimizer.state.get(parameter, {}).get, state_keys)):
            if tensor is None or not tensor.is_contiguous():
                return False
    return True
