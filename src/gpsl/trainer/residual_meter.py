"""Measures from the committed gradients how much the client layers still have to learn.

Windows use disjoint samples, so whatever the whitened gradients of two windows share is signal, not noise.
A round is a series of consecutive windows that spans the delay. See journal/automatic-schedule.md.
"""

import dataclasses
from collections.abc import Mapping
from typing import Any, NamedTuple

import torch

MAX_CORRELATION = 0.95
DRIFT_DECAY = 0.75
"""An overshoot repeats about every 4 rounds, so it cancels in an average with this decay per round."""


class Measurement(NamedTuple):
    residual_loss: float
    """The loss that one ideal update of the client layers would remove, in nats: Rao's score statistic."""
    drift: float
    """The correlation of this round with the earlier ones. It is positive if the layers still advance."""


@dataclasses.dataclass
class _BlockStatistics:
    previous_direction: torch.Tensor
    round_sum: torch.Tensor
    earlier_mean: torch.Tensor
    product_sum: float = 0.0
    square_sum: float = 0.0


@dataclasses.dataclass
class ResidualMeter:
    blocks: dict[int, _BlockStatistics] = dataclasses.field(default_factory=dict)
    window_count: int = 0
    sample_count: int = 0

    def add_window(self, directions: Mapping[int, torch.Tensor], sample_count: int) -> None:
        self.window_count += 1
        self.sample_count += sample_count
        for index, direction in directions.items():
            if block := self.blocks.get(index):
                previous = block.previous_direction
                block.product_sum += _multiply_flat(direction, previous)
                block.square_sum += (
                    _multiply_flat(direction, direction) + _multiply_flat(previous, previous)
                ) / 2
                block.previous_direction = direction.contiguous()
                block.round_sum += direction
            else:
                direction = direction.contiguous()
                self.blocks[index] = _BlockStatistics(
                    direction, direction.clone(), torch.zeros_like(direction)
                )

    def finish_round(self) -> Measurement:
        residual_loss = drift = square_sum = 0.0
        for block in self.blocks.values():
            if block.square_sum:
                # A negative correlation is an overshoot or too small a sample. Neither shows convergence.
                correlation = min(abs(block.product_sum) / block.square_sum, MAX_CORRELATION)
                signal_to_noise = correlation / (1 - correlation)
                residual_loss += block.square_sum * signal_to_noise / (2 * self.sample_count)
            mean = block.round_sum / self.window_count
            drift += _multiply_flat(mean, block.earlier_mean) * self.window_count
            square_sum += block.square_sum
            block.earlier_mean.lerp_(mean, 1 - DRIFT_DECAY)
            block.round_sum.zero_()
            block.product_sum = block.square_sum = 0.0
        self.window_count = self.sample_count = 0
        return Measurement(residual_loss, drift / square_sum if square_sum else 0.0)

    def save_state(self) -> list[Any]:
        blocks = {index: list(vars(block).values()) for index, block in self.blocks.items()}
        return [blocks, self.window_count, self.sample_count]

    def load_state(self, state: list[Any]) -> None:
        blocks, self.window_count, self.sample_count = state
        self.blocks = {index: _BlockStatistics(*values) for index, values in blocks.items()}


def _multiply_flat(first: torch.Tensor, second: torch.Tensor) -> float:
    return (first * second).sum(dtype=torch.float64).item()
