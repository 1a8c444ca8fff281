"""Recognizes a loss that compares all pairs of samples, whose memory grows with the square of the rows."""

import contextlib
from collections.abc import Callable
from typing import Any

import torch
from torch.overrides import TorchFunctionMode


class _SquareDetector(TorchFunctionMode):
    def __init__(self) -> None:
        super().__init__()
        self.lengths: set[int] = set()
        """Those that occur in two dimensions of one result."""

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if isinstance(result := func(*args, **(kwargs or {})), torch.Tensor) and not result.is_nested:
            self.lengths.update(length for length in result.shape if result.shape.count(length) > 1)
        return result


def is_pairwise_loss(compute_loss: Callable[[int], object]) -> bool:
    """`compute_loss` takes a number of copies of one batch. A square must grow with that number."""
    detectors = {copy_count: _SquareDetector() for copy_count in (2, 3)}
    for copy_count, detector in detectors.items():
        with contextlib.suppress(Exception), detector:
            compute_loss(copy_count)
    smaller, larger = (detector.lengths for detector in detectors.values())
    return any(length * 3 / 2 in larger - smaller for length in smaller - larger)
