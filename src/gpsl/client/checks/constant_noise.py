"""Replaces PyTorch's elementwise random numbers by constants, so a row's noise is equal in every batch."""

from typing import Any

import torch
from torch._ops import OpOverload
from torch.utils._python_dispatch import TorchDispatchMode

MAX_DRAW_COUNT = 1024
"""In one block. A loop that draws until a value is acceptable may never accept the constant."""
_OPERATORS = ("bernoulli", "exponential", "normal", "rand", "randn", "uniform")


class ConstantNoise(TorchDispatchMode):
    """The replaced operators leave every generator's state unchanged, so another draw shows.

    A Bernoulli value is 1, so dropout keeps every value. With `uses_median`, it is the more probable value,
    so a mask in which 1 means "masked" keeps them.
    """

    def __init__(self, device: torch.device, uses_median: bool) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._devices = [device] if device.type == "cuda" else []
        self._uses_median, self._draw_count = uses_median, 0
        self.has_zero_median = False
        """Whether `uses_median` affects a draw so far."""

    def __enter__(self) -> Any:
        self._draw_count = 0
        return super().__enter__()  # type: ignore[no-untyped-call]

    def __torch_dispatch__(
        self, func: OpOverload, types: Any, args: tuple[Any, ...] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        name, kwargs = func.overloadpacket.__name__.removesuffix("_").removesuffix("_like"), kwargs or {}
        if name == "native_dropout":
            return args[0].clone(), torch.ones_like(args[0], dtype=torch.bool)
        if name not in _OPERATORS:
            return func(*args, **kwargs)
        self._draw_count += 1
        if self._draw_count > MAX_DRAW_COUNT:
            raise RuntimeError(f"the pass draws random numbers more than {MAX_DRAW_COUNT} times")
        if kwargs.get("generator"):
            kwargs = kwargs | {"generator": None}
        schema = func._schema.arguments
        arguments = {x.name: x.default_value for x in schema} | kwargs
        arguments |= {x.name: value for x, value in zip(schema, args, strict=False)}
        constant = torch.as_tensor(self._compute_constant(name, arguments))
        with torch.random.fork_rng(self._devices):
            return func(*args, **kwargs).copy_(constant)

    def _compute_constant(self, name: str, arguments: dict[str, Any]) -> Any:
        if name == "bernoulli":
            median = torch.as_tensor(arguments.get("p", arguments["self"])) >= 0.5
            self.has_zero_median |= not median.all()
            return median if self._uses_median else 1.0
        if name == "normal":
            return arguments["mean"] + 0.5 * arguments["std"]
        return (arguments["from"] + arguments["to"]) / 2 if name == "uniform" else 0.5
