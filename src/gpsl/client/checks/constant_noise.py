"""Replaces PyTorch's elementwise random numbers by constants, so a row's noise is equal in every batch."""

from typing import Any

import torch
from torch._ops import OpOverload
from torch.utils._python_dispatch import TorchDispatchMode

_CONSTANTS = {"bernoulli": 1.0} | dict.fromkeys(("exponential", "normal", "rand", "randn", "uniform"), 0.5)
"""By operator. Dropout and stochastic depth then keep every value."""


class ConstantNoise(TorchDispatchMode):
    """The replaced operators leave every generator's state unchanged, so another draw shows."""

    def __init__(self, device: torch.device) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._devices = [device] if device.type == "cuda" else []

    def __torch_dispatch__(
        self, func: OpOverload, types: Any, args: tuple[Any, ...] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        name, kwargs = func.overloadpacket.__name__.removesuffix("_").removesuffix("_like"), kwargs or {}
        if name == "native_dropout":
            return args[0].clone(), torch.ones_like(args[0], dtype=torch.bool)
        if name not in _CONSTANTS:
            return func(*args, **kwargs)
        if kwargs.get("generator"):
            kwargs = kwargs | {"generator": None}
        with torch.random.fork_rng(self._devices):
            return func(*args, **kwargs).fill_(_CONSTANTS[name])
