"""Moves uniform, integer and Bernoulli draws to one end of their range, so that a probe takes a rare branch.

Every value could also occur in training, and uniform values keep their order.
"""

import contextlib
import functools
import random
import threading
from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from torch.overrides import TorchFunctionMode

from gpsl.client.checks.model_check import RunPass

_RANGE_FRACTION = 2.0**-12
_MAX_MOVED_DRAWS = 64
"""In each pass. A loop that draws until a value is acceptable must end."""

_Function = Callable[..., Any]


class ExtremeDraws(TorchFunctionMode):
    """Each `_move_` method gets a function's result, and then its arguments."""

    def __init__(self, is_high: bool) -> None:
        super().__init__()
        self._is_high, self._thread_id = is_high, 0
        self.draw_count = 0
        """Of the last pass."""
        self._torch_moves: dict[object, _Function] = {
            torch.rand: self._move_unit_values,
            torch.rand_like: self._move_unit_values,
            torch.randint: self._move_torch_integers,
            torch.bernoulli: self._move_bernoulli_values,
            torch.Tensor.bernoulli: self._move_bernoulli_values,
            torch.Tensor.bernoulli_: lambda values, _, p=0.5, **__: self._move_bernoulli_values(values, p),
            torch.Tensor.uniform_: self._move_uniform_tensor,
        }

    def run_pass(self, run_pass: RunPass, inputs: Any) -> torch.Tensor:
        self.draw_count, self._thread_id = 0, threading.get_ident()
        moves: list[tuple[object, str, _Function]] = [
            (random, "random", self._move_unit_values),
            (random.Random, "random", self._move_unit_values),  # Its other methods call these two.
            (random.Random, "_randbelow", lambda _, __, count: count - 1 if self._is_high else 0),
            *((np.random, name, self._move_unit_values) for name in ("rand", "random", "random_sample")),
            (np.random, "uniform", self._move_uniform_values),
            (np.random, "randint", self._move_integers),
            (np.random, "binomial", self._move_binomial_values),
        ]
        with contextlib.ExitStack() as stack, self:
            for owner, name, move_values in moves:
                function = getattr(owner, name)
                if name in vars(owner):
                    stack.callback(setattr, owner, name, function)
                else:
                    stack.callback(delattr, owner, name)
                setattr(owner, name, self._wrap_function(function, move_values))
            return run_pass(inputs)

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if move_values := self._torch_moves.get(func):
            func = self._wrap_function(func, move_values)
        return func(*args, **(kwargs or {}))

    def _wrap_function(self, function: _Function, move_values: _Function) -> _Function:
        @functools.wraps(function)
        def draw_values(*args: Any, **kwargs: Any) -> Any:
            values = function(*args, **kwargs)
            if threading.get_ident() != self._thread_id:
                return values
            self.draw_count += 1
            return values if self.draw_count > _MAX_MOVED_DRAWS else move_values(values, *args, **kwargs)

        return draw_values

    def _move_uniform_values(self, values: Any, low: Any = 0.0, high: Any = 1.0, size: Any = None) -> Any:
        offset = 1 - 2 * _RANGE_FRACTION if self._is_high else 0.0
        return low + (high - low) * offset + (values - low) * _RANGE_FRACTION

    def _move_unit_values(self, values: Any, *_: object, **__: object) -> Any:
        return self._move_uniform_values(values)

    def _move_uniform_tensor(self, values: torch.Tensor, _: object, *bounds: float, **options: Any) -> Any:
        options |= dict(zip(("from", "to"), bounds, strict=False))
        low, high = options.get("from", 0.0), options.get("to", 1.0)
        return values.copy_(self._move_uniform_values(values, low, high))

    def _move_integers(self, values: Any, low: Any = None, high: Any = None, *_: object, **__: object) -> Any:
        low, high = (0, low) if high is None else (0 if low is None else low, high)
        return values * 0 + (high - 1 if self._is_high else low)

    def _move_torch_integers(self, values: torch.Tensor, *args: Any, **options: Any) -> Any:
        bounds = args if "size" in options else args[:-1]
        return self._move_integers(values, *bounds, **options)

    def _move_bernoulli_values(self, values: torch.Tensor, input: Any, p: Any = None, **_: object) -> Any:
        probability = torch.as_tensor(input if p is None else p)
        return values.copy_(probability >= 1 if self._is_high else probability > 0)

    def _move_binomial_values(self, values: Any, n: Any, p: Any, size: Any = None) -> Any:
        return values * 0 + n * (p >= 1 if self._is_high else p > 0)
