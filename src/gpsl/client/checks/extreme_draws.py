"""Moves uniform random numbers to one end of their range, so that a probe takes a rare branch.

Every value could also occur in training, and the values keep their order.
"""

import contextlib
import functools
import random
from collections.abc import Callable
from typing import Any

import numpy as np
import torch

from gpsl.client.checks.model_check import RunPass

_RANGE_FRACTION = 2.0**-12
_MAX_MOVED_DRAWS = 64
"""In each pass. A loop that draws until a value is acceptable must end."""
_UNIFORM_FUNCTIONS = (
    *((random, name) for name in ("random", "uniform")),
    *((np.random, name) for name in ("rand", "random", "random_sample", "uniform")),
    (torch, "rand"),
)


class ExtremeDraws:
    def __init__(self, is_high: bool) -> None:
        self._offset = 1 - 2 * _RANGE_FRACTION if is_high else 0.0
        self.draw_count = 0
        """Of the last pass."""

    def run_pass(self, run_pass: RunPass, inputs: Any) -> torch.Tensor:
        self.draw_count = 0
        with contextlib.ExitStack() as stack:
            for owner, name in _UNIFORM_FUNCTIONS:
                function = getattr(owner, name)
                stack.callback(setattr, owner, name, function)
                setattr(owner, name, functools.partial(self._draw_values, function, name == "uniform"))
            return run_pass(inputs)

    def _draw_values(
        self, function: Callable[..., Any], has_bounds: bool, /, *args: Any, **kwargs: Any
    ) -> Any:
        values = function(*args, **kwargs)
        self.draw_count += 1
        if self.draw_count > _MAX_MOVED_DRAWS:
            return values
        low, high = _get_bounds(*args, **kwargs) if has_bounds else (0.0, 1.0)
        return low + (high - low) * self._offset + (values - low) * _RANGE_FRACTION


def _get_bounds(low: Any = 0.0, high: Any = 1.0, size: Any = None) -> tuple[Any, Any]:
    return low, high
