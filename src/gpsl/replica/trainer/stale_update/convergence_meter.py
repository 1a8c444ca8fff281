"""Measures from the committed gradients how much the client layers still have to learn.

Windows use disjoint samples, so whatever the whitened gradients of two windows share is signal, not noise.
"""

import dataclasses
import math
from collections.abc import Mapping

import torch

from gpsl.replica.trainer.stale_update.integrated_update import BlockReport
from gpsl.schedule.automatic.trial import Convergence

DRIFT_DECAY = 0.75
"""An overshoot repeats about every 4 rounds, so it cancels in an average with this decay."""


@dataclasses.dataclass
class ConvergenceMeter:
    """The sums weight each window of the current segment by its step count."""

    earlier_means: dict[int, torch.Tensor] = dataclasses.field(default_factory=dict)
    score_sums: dict[int, torch.Tensor] = dataclasses.field(default_factory=dict)
    square_sum: float = 0.0
    residual_sum: float = 0.0
    loss_sum: float = 0.0
    step_count: int = 0
    max_movement: float = 0.0

    def add_window(self, reports: Mapping[int, BlockReport], mean_loss: float, step_count: int) -> None:
        self.step_count += step_count
        self.loss_sum += step_count * mean_loss
        for index, (score, previous_score, movement) in reports.items():
            self.score_sums[index] = self.score_sums.get(index, 0) + step_count * score
            self.square_sum += step_count * _multiply_flat(score, score)
            self.residual_sum += step_count * _multiply_flat(score, previous_score) / 2
            self.max_movement = max(self.max_movement, movement)

    def finish_segment(self) -> Convergence:
        product_sum = 0.0
        for index, score_sum in self.score_sums.items():
            earlier_mean = self.earlier_means.get(index, torch.zeros_like(score_sum))
            product_sum += _multiply_flat(score_sum, earlier_mean)
            self.earlier_means[index] = earlier_mean.lerp(score_sum / self.step_count, 1 - DRIFT_DECAY)
        drift = product_sum / self.square_sum if self.square_sum else math.nan
        convergence = Convergence(
            self.residual_sum / self.step_count, drift, self.max_movement, self.loss_sum / self.step_count
        )
        vars(self).update(vars(ConvergenceMeter(self.earlier_means)))
        return convergence


def _multiply_flat(first: torch.Tensor, second: torch.Tensor) -> float:
    return (first * second).sum(dtype=torch.float64).item()
