"""Steps PyTorch's Adam, AdamW and SGD with `fused=True`, which takes a third of the time for a small model.

An optimizer that sets `fused` or `foreach` keeps its choice. The fused kernel differs from the default one by
rounding. Whether it is used depends only on the optimizer's present state.
See journal/decisions/step-capture.md.
"""

import operator
import sys
from collections.abc import Callable
from typing import Any

import torch
from torch.optim import SGD, Adam, AdamW, Optimizer
from torch.overrides import TorchFunctionMode

from gpsl.replica.trainer.cpu.native_adam import NativeAdamStep, build_native_step

_KernelCall = tuple[Callable[..., object], tuple[Any, ...], dict[str, Any]]


def step_optimizer(optimizer: Optimizer) -> None:
    if not try_fused_step(optimizer):
        optimizer.step()


def try_fused_step(optimizer: Optimizer) -> bool:
    """Step `optimizer` and return True, or return False if the fused kernel does not apply."""
    groups = optimizer.param_groups
    if not (is_unmodified(optimizer) and all(_can_fuse_group(optimizer, group) for group in groups)):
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


class ReplayedStep:
    """Equivalent to `try_fused_step` while the gradients stay in the same tensors, as in a replayed pass.

    The Python code of `step` takes five times as long as a small model's kernel. So its kernel calls are
    recorded once, and repeated with the present learning rates and other options.
    """

    def __init__(self, optimizer: Optimizer) -> None:
        self._optimizer = optimizer
        self._operands: list[object] = []
        self._recorder = _KernelRecorder([])

    @property
    def is_current(self) -> bool:
        """Whether the next step would repeat the recording."""
        return bool(operands := self._list_operands()) and self._is_recorded(operands)

    def list_native_steps(self) -> list[tuple[NativeAdamStep, dict[str, Any]]]:
        """Return the recorded step of each parameter group with that group, or none unless all are native."""
        return self._recorder.list_native_steps()

    def try_step(self, is_checked: bool = False) -> bool:
        """`is_checked` means that only PyTorch's schedulers have changed the optimizer since `is_current`."""
        if is_checked and type(self._optimizer) is not SGD:  # A momentum of 0 changes the operands of SGD.
            self._recorder.replay_calls()
            return True
        optimizer, operands = self._optimizer, self._list_operands()
        if not operands:
            return False
        if self._is_recorded(operands):
            self._recorder.replay_calls()
            return True
        if not all(_can_fuse_group(optimizer, group) for group in optimizer.param_groups):
            return False
        self._recorder = _KernelRecorder(optimizer.param_groups)
        with self._recorder:
            step_optimizer(optimizer)
        self._operands = operands
        return True

    def _is_recorded(self, operands: list[object]) -> bool:
        return len(operands) == len(self._operands) and all(map(operator.is_, operands, self._operands))

    def _list_operands(self) -> list[object]:
        """Return the objects that decide which kernels run on which tensors, or none for a modified step."""
        operands: list[object] = []
        for group in self._optimizer.param_groups if is_unmodified(self._optimizer) else ():
            operands += (group, group["fused"], group["foreach"], *map(bool, group.values()))
            for parameter in group["params"]:
                operands += (parameter, parameter.grad, *self._optimizer.state.get(parameter, {}).values())
        return operands


class _KernelRecorder(TorchFunctionMode):
    """Records the in-place calls of a fused step. The last one of each group takes its options."""

    def __init__(self, groups: list[dict[str, Any]]) -> None:
        super().__init__()
        self._groups = [group for group in groups if any(p.grad is not None for p in group["params"])]
        self._calls: list[_KernelCall] = []
        self._group_steps: list[tuple[list[_KernelCall], NativeAdamStep | None]] = []

    def __torch_function__(
        self, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        kwargs = kwargs or {}
        if func.__name__.endswith("_") and not func.__name__.endswith("__"):
            self._calls.append((func, args, kwargs))
            if "lr" in kwargs:
                self._group_steps.append((self._calls, build_native_step(self._calls)))
                self._calls = []
        return func(*args, **kwargs)

    def list_native_steps(self) -> list[tuple[NativeAdamStep, dict[str, Any]]]:
        pairs = zip(self._group_steps, self._groups, strict=True)
        steps = [(step, group) for (_, step), group in pairs if step and not step.has_moved_tensor]
        return steps if len(steps) == len(self._groups) else []

    def replay_calls(self) -> None:
        for group, (calls, native_step) in zip(self._groups, self._group_steps, strict=True):
            if not (native_step and native_step.try_step(group)):
                options = calls[-1][2]
                options.update((name, group[name]) for name in options.keys() & group.keys())
                if "beta1" in options:
                    options["beta1"], options["beta2"] = group["betas"]
                with torch.no_grad():
                    for function, args, kwargs in calls:
                        function(*args, **kwargs)


def is_unmodified(optimizer: Optimizer) -> bool:
    """A subclass, a hook or a replaced `step` could change the tensors after `_can_fuse_group`."""
    return type(optimizer) in (Adam, AdamW, SGD) and not has_modified_step(optimizer)


def has_modified_step(optimizer: Optimizer) -> bool:
    """Return whether `optimizer.step` has a hook, or is not the method of its class."""
    module = sys.modules[Optimizer.__module__]
    # A scheduler wraps `step`, only to warn about the order of the calls.
    wrapper = vars(optimizer).get("step")
    return not (
        (wrapper is None or getattr(wrapper, "__wrapped__", None) is type(optimizer).step)
        and (wrapper is None or hasattr(wrapper, "_wrapped_by_lr_sched"))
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
