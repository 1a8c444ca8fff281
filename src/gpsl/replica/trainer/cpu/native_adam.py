"""Repeats the recorded kernel calls of a fused Adam or AdamW step through `_instructions.c`.

PyTorch spends most of a small model's step on its 30 tensor arguments. How its kernel rounds depends on the
compiler that built it, so the native kernel is used only after it has given the same bits on random values.
"""

import ctypes
import functools
from collections.abc import Sequence
from typing import Any

import numpy as np
import torch

from gpsl.replica.trainer.cpu.sgemm import get_active_library

_KERNEL_NAMES = ("_fused_adam_", "_fused_adamw_")
_NUMBER_TYPES = {int, float, np.float64}
_COMPARED_SIZES = (*range(1, 34), 1000)


class _Group(ctypes.Structure):
    _fields_ = (
        *((name, ctypes.c_double) for name in ("rate", "beta1", "beta2", "weight_decay", "epsilon")),
        *((name, ctypes.c_int) for name in ("is_decoupled", "parameter_count")),
        ("parameters", ctypes.c_void_p),
    )


class NativeAdamStep:
    """`args` are the kernel's: parameters, gradients, both moments, AMSGrad's maxima and step counts."""

    def __init__(
        self, library: ctypes.CDLL, kernel_name: str, args: Sequence[Sequence[torch.Tensor]]
    ) -> None:
        self._step_adam = library.step_adam
        rows = list(zip(*args[:4], args[5], strict=True))
        self._tensors = [tensor for row in rows for tensor in row]
        self._addresses = list(map(torch.Tensor.data_ptr, self._tensors))
        words = [word for row in rows for word in (row[0].numel(), *map(torch.Tensor.data_ptr, row))]
        self._table = (ctypes.c_ssize_t * len(words))(*words)
        self.group = _Group(is_decoupled=kernel_name == "_fused_adamw_", parameter_count=len(rows))
        self.group.parameters = ctypes.addressof(self._table)
        self._group_pointer = ctypes.byref(self.group)

    @property
    def has_moved_tensor(self) -> bool:
        return list(map(torch.Tensor.data_ptr, self._tensors)) != self._addresses

    def set_options(self, options: dict[str, Any]) -> bool:
        """Copy `options` into `group`. Return False if they need PyTorch's kernel."""
        group, (beta1, beta2) = self.group, options["betas"]
        values = options["lr"], beta1, beta2, options["weight_decay"], options["eps"]
        if not _NUMBER_TYPES.issuperset(map(type, values)) or not 0.51 < beta1 < 1:
            return False
        group.rate, group.beta1, group.beta2, group.weight_decay, group.epsilon = values
        return True

    def try_step(self, options: dict[str, Any]) -> bool:
        """Add 1 to the step counts and run the kernel, unless `options` or a moved tensor need PyTorch's."""
        if self.has_moved_tensor or not self.set_options(options):
            return False
        self._step_adam(self._group_pointer)
        return True


def build_native_step(calls: Sequence[tuple[Any, tuple[Any, ...], dict[str, Any]]]) -> NativeAdamStep | None:
    """Return the equivalent of one parameter group's recorded `calls`, if there is one."""
    library, names = get_active_library(), [function.__name__ for function, _, _ in calls]
    if not library or len(calls) != 2 or names[0] != "_foreach_add_" or names[1] not in _KERNEL_NAMES:
        return None
    _, args, options = calls[1]
    has_scaling = options.get("grad_scale") is not None or options.get("found_inf") is not None
    if has_scaling or options["amsgrad"] or options["maximize"] or not _has_equal_rounding(library, names[1]):
        return None
    for *tensors, step in zip(*args[:4], args[5], strict=True):
        if step.numel() != 1 or any(tensor.shape != tensors[0].shape for tensor in tensors):
            return None
        if any(tensor.dtype != torch.float32 or not tensor.is_cpu for tensor in (*tensors, step)):
            return None
    return NativeAdamStep(library, names[1], args)


@functools.cache
def _has_equal_rounding(library: ctypes.CDLL, kernel_name: str) -> bool:
    generator = torch.Generator().manual_seed(0)
    options: dict[str, Any] = {"lr": 0.3, "eps": 0.01, "amsgrad": False, "maximize": False}
    for step_count, weight_decay in enumerate((0.0, 0.1, 0.3)):
        expected = [
            [torch.rand(size, generator=generator, dtype=torch.float32) for size in _COMPARED_SIZES]
            for _ in range(4)
        ]
        expected += [[], [torch.tensor(step_count, dtype=torch.float32) for _ in _COMPARED_SIZES]]
        actual = [[tensor.clone() for tensor in tensors] for tensors in expected]
        options["weight_decay"] = weight_decay
        NativeAdamStep(library, kernel_name, actual).try_step(options | {"betas": (0.9, 0.7)})
        torch._foreach_add_(expected[-1], 1)
        getattr(torch, kernel_name)(*expected, **options, beta1=0.9, beta2=0.7)
        if not all(all(map(torch.equal, *pair)) for pair in zip(expected, actual, strict=True)):
            return False
    return True
