"""Takes the W steps of a window with the Task's own Adam, AdamW or SGD at once, from their mean gradient.

With the optimizer's preconditioner P, the sum h of the W rates and the curvature H, a layer moves by

    (1 / (h P) + damping * depth * H)^-1 * gradient,

a linearly implicit Euler step. Flat directions move as the optimizer would move them.
Stiff ones, in which a delayed step would overshoot, take 1 / damping Newton steps in a round, and accelerate
towards the speed of the flat ones while their gradient keeps its sign. Every correction is weighted by
`WindowStep.correction`, so one step without delay is the optimizer's own.
See journal/decisions/integrated-update.md.
"""

import dataclasses
import math
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import msgspec
import torch
from torch import nn
from torch.optim import AdamW, Optimizer

from gpsl.replica.trainer.optimizers.parameter_groups import Gradients
from gpsl.replica.trainer.stale_update.gradient_covariance import (
    MIN_VARIANCE,
    GradientCovariance,
    compute_mean_square,
)
from gpsl.replica.trainer.stale_update.parameter_blocks import find_blocks

INERTIA_ROUNDS = 2.0
REVERSED_INERTIA_FACTOR = 0.5
"""Applies where the gradient opposes the velocity, which stops an overshoot within a few rounds."""
MEAN_DECAY = 0.7
MIN_SQUARE_DECAY = 0.95
"""A window gives one sample of Adam's second moment, however long it is."""
TARGET_CORRELATION = -0.2
"""The damping adapts until gradients half an oscillation apart correlate by this divided by the depth."""
ADAPTATION_RATE = 0.5
MIN_WEIGHT_MAGNITUDE = 0.02


class UpdateSettings(NamedTuple):
    initial_damping: float = 4.0
    min_damping: float = 1.0
    max_damping: float = 256.0
    max_movement: float = 0.3
    """A round moves a layer by at most this many times its own magnitude."""
    inertia: float = 1.0
    """The share of a steady drift that is not damped."""
    rate_gain: float = 1.0
    """Multiplies the Task's rate. Only a trial raises it, because its verdict checks the result."""
    updates_basis_first: bool = False
    """Whether a window's step with Adam or AdamW uses a basis that includes the window's own noise.

    That costs accuracy under weight decay, so only a trial sets it. The order shifts the verdict's values:
    see journal/bugs/trial-abandons-the-reference.md.
    """


DEFAULT_SETTINGS = UpdateSettings()
TRIAL_SETTINGS = UpdateSettings(
    0.25, 0.25, 0.25, max_movement=1.0, inertia=0.0, rate_gain=8.0, updates_basis_first=True
)
"""These settings converge in few rounds where they are stable, which only the trial's verdict shows."""


def choose_update_settings(round_factor: float) -> UpdateSettings:
    """Return the settings for a schedule's `round_factor`.

    With many rounds, less damping is stable, and its fluctuations help to find rare features.
    """
    return DEFAULT_SETTINGS._replace(min_damping=min(1.0, max(0.5, 4 / round_factor)))


class BlockReport(NamedTuple):
    score: torch.Tensor
    """The gradient, whitened by the curvature."""
    previous_score: torch.Tensor
    movement: float
    """The share of the movement limit that the update has used."""


class WindowStep(NamedTuple):
    completed_steps: int
    step_count: int
    depth: int
    """The number of windows in a round."""
    rate_sums: Sequence[float]
    """Each parameter group's learning rate, summed over the window's steps."""
    curvature_ratio: float
    """The curvature of the loss, divided by the variance of one step's gradient."""
    settings: UpdateSettings = DEFAULT_SETTINGS
    scale: float = 1.0
    """Multiplies the whole update."""
    needs_reports: bool = False

    @property
    def min_weight(self) -> float:
        """The window's least weight in the moving averages, with which they forget the run's early steps."""
        return self.correction * self.step_count / (self.completed_steps / 2 + self.step_count)

    @property
    def correction(self) -> float:
        """0 at a staleness of 1, and approaching 1 as it grows."""
        staleness = self.step_count * self.depth
        return (staleness - 1) / (staleness + 1)


@dataclasses.dataclass
class _BlockState:
    covariance: GradientCovariance
    """Of the gradients multiplied by the preconditioner's square root."""
    damping: float
    momentum: torch.Tensor
    square_mean: torch.Tensor
    gradient_mean: torch.Tensor
    previous_gradient: torch.Tensor
    adaptation_gradient: torch.Tensor
    """The preconditioned gradient at the damping's last adaptation."""
    velocity: torch.Tensor
    """The recent movement per step."""
    square_exponent: float = 0.0
    momentum_exponent: float = 0.0
    """Adam's bias corrections are 1 - beta ** exponent, with the betas that the scheduler has set."""
    previous_momentum: float | None = None
    """SGD's buffer is `momentum` divided by 1 minus this."""
    previous_step_count: int = 0
    windows_since_adaptation: int = 0
    max_square_mean: torch.Tensor | None = None
    """The running maximum of the mean square. Only AMSGrad has it."""

    def sample_noise(self, gradient: torch.Tensor, step_count: int) -> torch.Tensor:
        """Return the difference from the previous window's gradient, scaled to the noise of one step."""
        return (gradient - self.previous_gradient) / self.get_noise_ratio(step_count)

    def get_noise_ratio(self, step_count: int) -> float:
        return math.sqrt(1 / step_count + 1 / (self.previous_step_count or step_count))

    def estimate_squares(self, gradient: torch.Tensor, noise: torch.Tensor, step_count: int) -> torch.Tensor:
        """Return an estimate of the mean square of the steps' own gradients."""
        return gradient.square() + noise.square() * (1 - 1 / step_count)


class IntegratedUpdate:
    def __init__(self, model: nn.Module, optimizer: Optimizer, max_gradient_norm: float | None) -> None:
        self._optimizer = optimizer
        self._max_gradient_norm = max_gradient_norm
        self._blocks = list(find_blocks(model, optimizer))
        self._states: dict[int, _BlockState] = {}

    def apply_gradients(self, gradients: Gradients, window: WindowStep) -> dict[int, BlockReport]:
        """Update the weights from the mean `gradients` of `window`."""
        matrices, noises = {}, {}
        for index, block in enumerate(self._blocks):
            if any(parameter in gradients for parameter in block.parameters):
                matrices[index] = gradient = block.join_tensors(
                    {p: gradients[p] if p in gradients else torch.zeros_like(p) for p in block.parameters}
                )
                if index not in self._states:
                    covariance = GradientCovariance.build_initial(gradient.shape, block.has_related_rows)
                    zeros = (torch.zeros_like(gradient),) * 6
                    self._states[index] = _BlockState(covariance, window.settings.initial_damping, *zeros)
                noises[index] = self._states[index].sample_noise(gradient, window.step_count)
        clipping = 1.0
        if self._max_gradient_norm:
            squares = (
                self._states[i].estimate_squares(matrices[i], noises[i], window.step_count) for i in noises
            )
            norm = math.sqrt(sum(values.sum().item() for values in squares))
            clipping = min(1.0, self._max_gradient_norm / (norm + 1e-6))
        window = window._replace(curvature_ratio=window.curvature_ratio / clipping)
        reports = {}
        for index, gradient in matrices.items():
            if report := self._update_block(index, clipping * gradient, clipping * noises[index], window):
                reports[index] = report
            state = self._states[index]
            state.previous_gradient, state.previous_step_count = gradient, window.step_count
        return reports

    def save_state(self) -> dict[int, Any]:
        tree: dict[int, Any] = msgspec.to_builtins(self._states, builtin_types=[torch.Tensor])
        return tree

    def load_state(self, tree: Mapping[int, Any]) -> None:
        self._states = msgspec.convert(tree, dict[int, _BlockState])

    def _update_block(
        self, index: int, gradient: torch.Tensor, noise: torch.Tensor, window: WindowStep
    ) -> BlockReport | None:
        block, state, step_count = self._blocks[index], self._states[index], window.step_count
        group, weights = self._optimizer.param_groups[block.group_index], block.join_tensors()
        rate_sum = window.rate_sums[block.group_index] * window.settings.rate_gain ** (window.correction**2)
        is_decoupled = isinstance(self._optimizer, AdamW) or group.get("decoupled_weight_decay")
        if not is_decoupled:
            gradient = gradient + group["weight_decay"] * weights
        preconditioner = _update_preconditioner(state, group, gradient, noise, window)
        round_rate = rate_sum * window.depth * window.correction
        if not is_decoupled:  # The penalty's curvature is diagonal, so its implicit step needs no basis.
            preconditioner = 1 / (1 / preconditioner + round_rate * group["weight_decay"])
        root, covariance = preconditioner.sqrt(), state.covariance
        deviation = (gradient - state.gradient_mean) * math.sqrt(step_count)
        min_weight = max(window.min_weight, 1 / (covariance.rows.window_count + 1))
        if is_basis_first := window.settings.updates_basis_first and "betas" in group:
            covariance.update_basis(root * noise, step_count)
        covariance.update_variances(root * noise, root * deviation, min_weight)

        direction = root * _update_momentum(state, group, gradient, window)
        decay_rate = float(group["weight_decay"]) if is_decoupled else 0.0
        decay_direction = decay_rate * weights / root
        curvature = window.curvature_ratio * covariance.get_eigenvalues()
        stiffness = (state.damping * curvature + decay_rate) * round_rate
        rotated = covariance.rotate_into_basis(direction + decay_direction)
        drift = covariance.rotate_into_basis(state.velocity / root) * (window.settings.inertia * step_count)
        drift = torch.where(drift.sign() == rotated.sign(), drift, REVERSED_INERTIA_FACTOR * drift)
        step = root * covariance.rotate_from_basis((rate_sum * rotated + stiffness * drift) / (1 + stiffness))
        if "betas" in group:
            # The change of basis leaks into weights with a tiny gradient, where the preconditioner is huge.
            # So no weight moves further than Adam would for a gradient of its present or its usual size.
            deviations = _compute_deviations(state.square_mean, state, group)
            usual_direction = root * deviations * (deviations > group["eps"] * math.sqrt(step_count))
            max_step = rate_sum * root * torch.maximum((direction + decay_direction).abs(), usual_direction)
            step = step.clamp(-max_step, max_step)
        # The change of basis must not move weights that are pruned or unused.
        is_unused = (gradient == 0) & (state.gradient_mean == 0)
        step = torch.where(is_unused, weights * (rate_sum * decay_rate / (1 + round_rate * decay_rate)), step)
        max_movement = window.settings.max_movement * max(_compute_rms(weights), MIN_WEIGHT_MAGNITUDE)
        movement = _compute_rms(step) * window.depth * window.correction / max_movement
        step *= window.scale / max(1.0, movement)
        block.subtract_matrix(step)

        state.gradient_mean = state.gradient_mean.lerp(gradient, 1 - MEAN_DECAY)
        state.velocity = state.velocity.lerp(step / step_count, 1 / (INERTIA_ROUNDS * window.depth))
        _adapt_damping(state, direction + decay_direction, rotated, stiffness, window)
        report = None
        if window.needs_reports:
            whitening = (curvature + decay_rate + 1e-3 * curvature.mean() + MIN_VARIANCE).rsqrt()
            difference = covariance.rotate_into_basis(root * noise) * state.get_noise_ratio(step_count)
            score = covariance.rotate_from_basis(whitening * rotated)
            previous_score = covariance.rotate_from_basis(whitening * (rotated - difference))
            report = BlockReport(score, previous_score, min(1.0, movement))
        if not is_basis_first:
            covariance.update_basis(root * noise, step_count)
        return report


def _update_preconditioner(
    state: _BlockState,
    group: Mapping[str, Any],
    gradient: torch.Tensor,
    noise: torch.Tensor,
    window: WindowStep,
) -> torch.Tensor:
    """Return the optimizer's steady movement per unit of rate and gradient."""
    if "betas" not in group:
        return torch.tensor(1 / (1 - group["momentum"]))
    beta = float(group["betas"][1])
    decay = max(beta**window.step_count, min(beta, MIN_SQUARE_DECAY, 1 - window.min_weight))
    state.square_mean = state.square_mean.lerp(
        state.estimate_squares(gradient, noise, window.step_count), 1 - decay
    )
    state.square_exponent += _compute_exponent(decay, beta)
    squares = state.square_mean
    if group["amsgrad"]:
        state.max_square_mean = squares = squares.clamp(state.max_square_mean, torch.tensor(torch.inf))
    return (_compute_deviations(squares, state, group) + max(float(group["eps"]), MIN_VARIANCE)).reciprocal()


def _compute_deviations(squares: torch.Tensor, state: _BlockState, group: Mapping[str, Any]) -> torch.Tensor:
    return torch.sqrt(squares / (1 - float(group["betas"][1]) ** state.square_exponent))


def _compute_exponent(decay: float, beta: float) -> float:
    """Return the power of `beta` that equals `decay`."""
    return math.log(max(decay, MIN_VARIANCE), beta) if beta else 1.0


def _update_momentum(
    state: _BlockState, group: Mapping[str, Any], gradient: torch.Tensor, window: WindowStep
) -> torch.Tensor:
    """Return the averaged gradient. Momentum is one more delay, so it fades as the staleness grows."""
    beta = float(group["betas"][0] if "betas" in group else group["momentum"])
    exponent = (window.step_count * window.depth) ** 2
    decay = beta**exponent
    if state.previous_momentum is not None:
        state.momentum = state.momentum * ((1 - beta) / (1 - state.previous_momentum))
    state.momentum = state.momentum.lerp(gradient, 1 - decay)
    if "betas" in group:
        state.momentum_exponent += exponent
        return state.momentum / (1 - math.pow(beta, state.momentum_exponent))
    state.previous_momentum = beta
    return gradient.lerp(state.momentum, decay) if group["nesterov"] else state.momentum


def _adapt_damping(
    state: _BlockState,
    direction: torch.Tensor,
    rotated: torch.Tensor,
    stiffness: torch.Tensor,
    window: WindowStep,
) -> None:
    """A gradient that reverses means too little damping, and one that persists too much."""
    state.windows_since_adaptation += 1
    if state.windows_since_adaptation < 2 * (window.depth - 1):
        return
    sensitivity = stiffness.sqrt() / (1 + stiffness)
    earlier = state.covariance.rotate_into_basis(state.adaptation_gradient)
    weighted = sensitivity.flatten().double() * torch.stack((rotated, earlier)).flatten(1)
    correlation = torch.cosine_similarity(weighted[0], weighted[1], 0, MIN_VARIANCE).item()
    damping = state.damping * math.exp(ADAPTATION_RATE * (TARGET_CORRELATION / window.depth - correlation))
    state.damping = min(max(damping, window.settings.min_damping), window.settings.max_damping)
    state.adaptation_gradient, state.windows_since_adaptation = direction, 0


def _compute_rms(matrix: torch.Tensor) -> float:
    return math.sqrt(compute_mean_square(matrix))
