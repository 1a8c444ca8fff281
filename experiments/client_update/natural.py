"""The natural-gradient update of release 0.2.0, in place of the Task's Adam, AdamW or SGD.

A run under stalls has few rounds of feedback, but each window's gradient has little noise. So each layer,
with its bias as one more column, takes a damped natural-gradient step. It never moves further than the Task's
optimizer could in the same steps. See journal/decisions/client-update.md.
"""

import math
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import torch
from torch import nn
from torch.optim import SGD, AdamW, Optimizer

from experiments.client_update.fisher import COLUMN_DAMPING, ROW_DAMPING, FisherEstimate
from gpsl.replica.trainer.optimizers.parameter_groups import Gradients
from gpsl.replica.trainer.stale_update.parameter_blocks import find_blocks

STEP_ROW_DAMPING = 0.03
STEP_COLUMN_DAMPING = 1e-3
DELAY_COMPENSATION = 0.3
"""The share of the updates in flight that counts as applied. The server half adapts to the rest."""
MAX_GAIN_PER_SAMPLE_RATIO = 0.5
"""The gain is at most this times a round's samples per parameter, which bounds the loss from its noise."""
MAX_RELATIVE_MOVEMENT = 1.0
"""The updates in flight move a layer by at most this many times its own magnitude."""
MIN_WEIGHT_MAGNITUDE = 0.02
MIN_FISHER_SCALE = 1e-30
"""Below this, a layer counts as having no gradient, since its inverse would overflow."""


class StepSettings(NamedTuple):
    step_count: int
    delay_windows: int
    round_windows: int
    gain: float
    """The number of natural-gradient steps in a round, at the highest rate."""
    rates: Sequence[float]
    peak_rates: Sequence[float]
    """Each parameter group's highest learning rate so far."""


class Score(NamedTuple):
    """One block's gradient, whitened by its Fisher information."""

    values: torch.Tensor
    residual_loss: float
    """Half its product with the previous window's: Rao's score statistic, without the noise, in nats."""


class NaturalUpdate:
    def __init__(self, model: nn.Module, optimizer: Optimizer, batch_size: int) -> None:
        self._optimizer = optimizer
        self._batch_size = batch_size
        self._blocks = list(find_blocks(model, optimizer))
        self._parameter_count = sum(p.numel() for block in self._blocks for p in block.parameters)
        self._estimates: dict[int, FisherEstimate] = {}
        self._mean_steps: dict[int, torch.Tensor] = {}
        """Moving averages over about one round."""

    def apply_gradients(self, gradients: Gradients, window: StepSettings) -> dict[int, Score]:
        scores = {}
        for index, block in enumerate(self._blocks):
            rate, peak_rate = window.rates[block.group_index], window.peak_rates[block.group_index]
            if peak_rate and any(parameter in gradients for parameter in block.parameters):
                gradient = block.join_tensors(
                    {p: gradients[p] if p in gradients else torch.zeros_like(p) for p in block.parameters}
                )
                step, scores[index] = self._compute_step(index, gradient, window)
                step *= self._limit_step(index, step, window) * rate / peak_rate
                self._mean_steps[index] = self._mean_steps[index].lerp(step, 2 / (window.round_windows + 1))
                block.subtract_matrix(step)
        return scores

    def _compute_step(
        self, index: int, gradient: torch.Tensor, window: StepSettings
    ) -> tuple[torch.Tensor, Score]:
        block, weights = self._blocks[index], self._blocks[index].join_tensors()
        group = self._optimizer.param_groups[block.group_index]
        if index not in self._estimates:
            self._estimates[index] = FisherEstimate.build_initial(gradient.shape, block.has_related_rows)
            self._mean_steps[index] = torch.zeros_like(gradient)
        estimate = self._estimates[index]
        previous_gradient = estimate.previous_gradient
        basis, rows, columns = estimate.add_window(gradient, window.step_count)
        if (scale := estimate.variance * self._batch_size) < MIN_FISHER_SCALE:
            return torch.zeros_like(gradient), Score(torch.zeros_like(gradient), 0.0)

        # Decoupled weight decay has the same equilibrium as a penalty in units of the gradient's deviation.
        is_decoupled = isinstance(self._optimizer, AdamW) or group.get("decoupled_weight_decay")
        penalty = group["weight_decay"] * (estimate.get_deviations() if is_decoupled else torch.ones(()))
        penalty_curvature = penalty.mean().item() / scale
        curvature = (rows + STEP_ROW_DAMPING) * (columns + STEP_COLUMN_DAMPING) + penalty_curvature
        fisher = (rows + ROW_DAMPING) * (columns + COLUMN_DAMPING) + penalty_curvature
        whitening = curvature.rsqrt() / math.sqrt(scale)
        score, previous_score = (
            basis.rotate_into(values + penalty * weights) * whitening
            for values in (gradient, previous_gradient)
        )
        in_flight = basis.rotate_into(self._mean_steps[index] * window.delay_windows)
        step = basis.rotate_back(score * whitening - DELAY_COMPENSATION * in_flight * fisher / curvature)
        residual_loss = (score * previous_score).sum(dtype=torch.float64).item() / 2
        return step, Score(basis.rotate_back(score), residual_loss)

    def _limit_step(self, index: int, step: torch.Tensor, window: StepSettings) -> float:
        """Return the factor on a whole natural-gradient `step`, at the highest learning rate."""
        block, estimate, round_windows = self._blocks[index], self._estimates[index], window.round_windows
        sample_ratio = window.step_count * self._batch_size / self._parameter_count
        factor = min(window.gain / round_windows, MAX_GAIN_PER_SAMPLE_RATIO * sample_ratio)
        optimizer_movement = window.peak_rates[block.group_index] * window.step_count
        if isinstance(self._optimizer, SGD):
            momentum = self._optimizer.param_groups[block.group_index]["momentum"]
            gradient_size = math.hypot(math.sqrt(estimate.variance), _compute_rms(estimate.previous_gradient))
            optimizer_movement *= gradient_size / max(1 - momentum, 0.01)
        magnitude = max(_compute_rms(block.join_tensors()), MIN_WEIGHT_MAGNITUDE)
        max_movement = min(optimizer_movement, MAX_RELATIVE_MOVEMENT * magnitude / round_windows)
        return min(factor, max_movement / (_compute_rms(step) or 1))

    def save_state(self) -> dict[int, Any]:
        return {
            index: [list(vars(estimate).values()), self._mean_steps[index]]
            for index, estimate in self._estimates.items()
        }

    def load_state(self, state: Mapping[int, Any]) -> None:
        self._estimates = {index: FisherEstimate(*fields) for index, (fields, _) in state.items()}
        self._mean_steps = {index: mean_step for index, (_, mean_step) in state.items()}


def _compute_rms(matrix: torch.Tensor) -> float:
    return math.sqrt(matrix.double().square().mean().item())
