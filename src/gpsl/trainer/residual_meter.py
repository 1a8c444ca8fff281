"""Measures from the committed gradients how much the client layers still have to learn.

Windows use disjoint samples, so whatever the whitened gradients of two windows share is signal, not noise.
A round is a series of consecutive windows that spans the delay. See journal/automatic-schedule.md.
"""

import dataclasses
from collections.abc import Mapping
from typing import NamedTuple

import torch

from gpsl.trainer.natural_update import Score

DRIFT_DECAY = 0.75
"""An overshoot repeats about every 4 rounds, so it cancels in an average with this decay per round."""


class Measurement(NamedTuple):
    residual_loss: float
    """The loss that one ideal update of the client layers would remove, in nats."""
    drift: float
    """The correlation of this round's gradients with earlier rounds'. Positive: the layers still advance."""
    mean_loss: float


@dataclasses.dataclass
class ResidualMeter:
    """The sums weight each window of the current round by its step count."""

    earlier_means: dict[int, torch.Tensor] = dataclasses.field(default_factory=dict)
    score_sums: dict[int, torch.Tensor] = dataclasses.field(default_factory=dict)
    square_sum: float = 0.0
    residual_sum: float = 0.0
    loss_sum: float = 0.0
    step_count: int = 0
    window_count: int = 0

    def add_window(self, scores: Mapping[int, Score], mean_loss: float, step_count: int) -> None:
        self.window_count += 1
        self.step_count += step_count
        self.loss_sum += step_count * mean_loss
        for index, (values, residual_loss) in scores.items():
            self.score_sums[index] = self.score_sums.get(index, 0) + step_count * values
            self.square_sum += step_count * _multiply_flat(values, values)
            self.residual_sum += step_count * residual_loss

    def finish_round(self) -> Measurement:
        product_sum = 0.0
        for index, score_sum in self.score_sums.items():
            earlier_mean = self.earlier_means.get(index, torch.zeros_like(score_sum))
            product_sum += _multiply_flat(score_sum, earlier_mean)
            self.earlier_means[index] = earlier_mean.lerp(score_sum / self.step_count, 1 - DRIFT_DECAY)
        drift = product_sum / self.square_sum if self.square_sum else 0.0
        measurement = Measurement(self.residual_sum / self.step_count, drift, self.loss_sum / self.step_count)
        self.score_sums = {}
        self.square_sum = self.residual_sum = self.loss_sum = 0.0
        self.step_count = self.window_count = 0
        return measurement


def _multiply_flat(first: torch.Tensor, second: torch.Tensor) -> float:
    return (first * second).sum(dtype=torch.float64).item()
