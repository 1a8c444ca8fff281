"""The strongest rival of `NaturalUpdate`, with the same interface. It needs a fixed schedule.

A long window's gradient has little noise and a few dominant directions, along which a delayed update
overshoots. So each layer's gradient, with its bias as one more column, is replaced by its polar factor, which
has the same step size in every direction (Muon). There is no momentum: the delay acts as one.
See journal/decisions/client-update.md.
"""

import math
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import torch
from torch import nn
from torch.optim import SGD, AdamW, Optimizer

from experiments.client_update.natural import StepSettings
from gpsl.replica.trainer.optimizers.parameter_groups import Gradients
from gpsl.replica.trainer.stale_update.parameter_blocks import find_blocks

GAIN = 4.0
BIAS_GAIN = 3.0
"""A bias moves a unit's input far less than a row of weights does. If it lags, the unit becomes inactive."""
SGD_GAIN_FRACTION = 0.25
"""SGD's step grows with the gradient, and the server half's SGD does not adapt to larger activations."""
MAX_RELATIVE_MOVEMENT = 1.0
"""The updates in flight move a layer by at most this many times its own magnitude."""
MIN_WEIGHT_MAGNITUDE = 0.02
MIN_SECOND_MOMENT_DECAY = 0.9
SECOND_MOMENT_DECAY_PER_STEP = 0.999


class Direction(NamedTuple):
    values: torch.Tensor
    """The whitened gradient. Its elements have a root mean square of about 1."""
    noise_level: float
    """An estimate of the standard deviation of one step's gradient elements."""


class OrthogonalUpdate:
    def __init__(self, model: nn.Module, optimizer: Optimizer, batch_size: int) -> None:
        self._optimizer = optimizer
        self._is_sgd = isinstance(optimizer, SGD)
        self._gain = GAIN * SGD_GAIN_FRACTION if self._is_sgd else GAIN
        self._blocks = list(find_blocks(model, optimizer))
        self.second_moments: dict[int, tuple[torch.Tensor, int]] = {}
        """For each block that is not orthogonalized: its mean squared gradient, and the update count."""

    def apply_gradients(self, gradients: Gradients, window: StepSettings) -> dict:
        directions = self.compute_directions(gradients, window.step_count)
        self.apply_directions(
            directions, window.rates, window.peak_rates, window.step_count, window.delay_windows
        )
        return {}

    def compute_directions(self, gradients: Gradients, step_count: int) -> dict[int, Direction]:
        """Return the direction of each block that has `gradients`, the means over `step_count` steps."""
        directions = {}
        for index, block in enumerate(self._blocks):
            if any(parameter in gradients for parameter in block.parameters):
                gradient = block.join_tensors(
                    {p: gradients[p] if p in gradients else torch.zeros_like(p) for p in block.parameters}
                )
                group = self._optimizer.param_groups[block.group_index]
                if not self._is_decay_decoupled(group):
                    gradient += group["weight_decay"] * block.join_tensors()
                gradient *= math.sqrt(step_count)
                directions[index] = self._compute_direction(index, gradient, step_count)
        return directions

    def apply_directions(
        self,
        directions: Mapping[int, Direction],
        rates: Sequence[float],
        peak_rates: Sequence[float],
        step_count: int,
        delay_windows: int,
    ) -> None:
        """`rates` and `peak_rates` hold each parameter group's current and highest learning rate."""
        factor = min(step_count, self._gain * math.sqrt(step_count))
        for index, direction in directions.items():
            block = self._blocks[index]
            group, rate = self._optimizer.param_groups[block.group_index], rates[block.group_index]
            if rate == 0:
                continue
            step_size = rate * factor
            if self._is_sgd:
                step_size *= direction.noise_level / max(1 - group["momentum"], 0.01)
            magnitude = max(block.join_tensors().square().mean().sqrt().item(), MIN_WEIGHT_MAGNITUDE)
            movement = MAX_RELATIVE_MOVEMENT * magnitude * rate / peak_rates[block.group_index]
            step_size = min(step_size, movement / (delay_windows + 1))
            decay = rate * step_count * group["weight_decay"] if self._is_decay_decoupled(group) else 0
            columns = direction.values.split(
                [p.numel() // len(direction.values) for p in block.parameters], 1
            )
            for parameter, values, gain in zip(block.parameters, columns, (1, BIAS_GAIN), strict=False):
                change = values.reshape(parameter.shape).to(parameter.device) * (step_size * gain)
                parameter.data.copy_(parameter.data * math.exp(-decay) - change)

    def _is_decay_decoupled(self, group: Mapping[str, Any]) -> bool:
        return isinstance(self._optimizer, AdamW) or bool(group.get("decoupled_weight_decay"))

    def _compute_direction(self, index: int, gradient: torch.Tensor, step_count: int) -> Direction:
        if self._blocks[index].has_related_rows:
            return _orthogonalize_matrix(gradient)
        return self._normalize_elements(index, gradient, step_count)

    def _normalize_elements(self, index: int, gradient: torch.Tensor, step_count: int) -> Direction:
        moment, update_count = self.second_moments.get(index, (torch.zeros_like(gradient), 0))
        decay = max(MIN_SECOND_MOMENT_DECAY, SECOND_MOMENT_DECAY_PER_STEP**step_count)
        moment = moment.lerp(gradient.square(), max(1 - decay, 1 / (update_count + 1)))
        self.second_moments[index] = moment, update_count + 1
        deviations = moment.sqrt()
        epsilon = 1e-3 * deviations.mean() + 1e-30
        deviations += epsilon
        return Direction(gradient / deviations, _estimate_noise_level(deviations, epsilon))


def _orthogonalize_matrix(gradient: torch.Tensor) -> Direction:
    """The eigenvectors of the smaller Gram matrix cost several times less than an SVD of `gradient`."""
    if len(gradient) > gradient.shape[1]:
        values, noise_level = _orthogonalize_matrix(gradient.T)
        return Direction(values.T, noise_level)
    matrix = gradient.double()
    eigenvalues, vectors = torch.linalg.eigh(matrix @ matrix.T)
    singular_values = eigenvalues.clamp(min=0).sqrt()
    # Directions without a gradient hold only rounding errors, which must not become a step.
    threshold = 1e-4 * singular_values[-1] + 1e-30
    inverses = singular_values / (singular_values.square() + threshold.square())
    scale = math.sqrt(matrix.shape[1])
    values = (vectors * (scale * inverses)) @ (vectors.T @ matrix)
    return Direction(values.float(), _estimate_noise_level(singular_values, threshold) / scale)


def _estimate_noise_level(magnitudes: torch.Tensor, threshold: torch.Tensor) -> float:
    """Return the median. If unused inputs or rows make it at most `threshold`, return that of the others."""
    median = magnitudes.median()
    if median <= threshold < magnitudes.max():
        median = magnitudes[magnitudes > threshold].median()
    return median.item()
