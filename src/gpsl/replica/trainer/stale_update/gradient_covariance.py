"""Estimates the covariance of one layer's gradients from the summed gradients of consecutive windows.

Windows use disjoint samples, so their gradients' fluctuation is a sample of the noise, whose covariance is
proportional to the curvature. As in EKFAC, two Kronecker factors give a basis, in which each coordinate has
its own variance. An overshoot inflates the variance of its own direction, and so damps it more.
"""

import dataclasses
import math
from typing import Self

import torch

MAX_FULL_FACTOR_SIZE = 1200
"""A larger factor is diagonal."""
FACTOR_DECAY = 0.9
VARIANCE_DECAY = 0.93
MIN_VARIANCE = 1e-30
"""Below this, a layer counts as having no gradient."""
FACTOR_ROWS_PER_STEP = 8
"""A factor with n rows is decomposed once in n / 8 steps, which bounds the cost of short windows."""


@dataclasses.dataclass
class KroneckerFactor:
    covariance: torch.Tensor
    """A matrix, or its diagonal. The diagonal's mean is 1."""
    values: torch.Tensor
    vectors: torch.Tensor | None
    """With `values`, the last eigendecomposition. None for a diagonal factor."""
    window_count: int = 0
    steps_since_decomposition: int = 0

    @classmethod
    def build_initial(cls, size: int, is_correlated: bool) -> Self:
        if is_correlated and 1 < size <= MAX_FULL_FACTOR_SIZE:
            # With equal eigenvalues, rounding errors would choose the basis of the unsampled directions.
            return cls(torch.linspace(0.95, 1.05, size).diag(), torch.ones(size), torch.eye(size))
        return cls(torch.ones(size), torch.ones(size), None)

    def add_samples(self, samples: torch.Tensor, step_count: int, variances: torch.Tensor) -> torch.Tensor:
        """Add the rows of `samples`. Return `variances`, with its columns converted to the new basis."""
        sample_count, size = samples.shape
        self.window_count += 1
        self.steps_since_decomposition += step_count
        samples = samples / samples.abs().max()
        samples *= math.sqrt(size) / samples.norm()
        # The initial identity counts as half a sample per dimension.
        initial_weight = sample_count / (sample_count * self.window_count + size / 2)
        if self.vectors is None:
            weight = max(1 - FACTOR_DECAY, initial_weight)
            self.values = self.covariance = self.covariance.lerp(samples.square().sum(0), weight)
            return variances
        weight = max(min(1 - FACTOR_DECAY, sample_count / (4 * size)), initial_weight)
        self.covariance = self.covariance.lerp(samples.T @ samples, weight)
        is_power_of_two = self.window_count.bit_count() == 1
        if self.steps_since_decomposition * FACTOR_ROWS_PER_STEP < size and not is_power_of_two:
            return variances
        values, vectors = torch.linalg.eigh(self.covariance.double())
        overlaps: torch.Tensor = (self.vectors.T @ vectors.float()).square()
        self.values, self.vectors = values.clamp(min=0).float(), vectors.float().contiguous()
        self.steps_since_decomposition = 0
        return variances @ overlaps


@dataclasses.dataclass
class GradientCovariance:
    rows: KroneckerFactor
    columns: KroneckerFactor
    variances: torch.Tensor
    """The measured variance of each coordinate of the factors' eigenbasis."""
    mean_variance: float = 0.0

    @classmethod
    def build_initial(cls, shape: torch.Size, has_related_rows: bool) -> Self:
        rows = KroneckerFactor.build_initial(shape[0], has_related_rows)
        return cls(rows, KroneckerFactor.build_initial(shape[1], True), torch.zeros(shape))

    def update_variances(self, difference: torch.Tensor, deviation: torch.Tensor, min_weight: float) -> None:
        """Add a gradient's `difference` from the previous one, and its `deviation` from the recent mean.

        Both are scaled to the noise of one step. Only the deviation shows a slow oscillation in full.
        """
        if (variance := compute_mean_square(difference)) < MIN_VARIANCE:
            return
        self.mean_variance += (variance - self.mean_variance) * max(1 - FACTOR_DECAY, min_weight)
        squares = self.rotate_into_basis(deviation).square()
        self.variances = self.variances.lerp(squares, max(1 - VARIANCE_DECAY, min_weight))

    def update_basis(self, difference: torch.Tensor, step_count: int) -> None:
        if compute_mean_square(difference) >= MIN_VARIANCE:
            variances = self.rows.add_samples(difference.T, step_count, self.variances.T).T
            self.variances = self.columns.add_samples(difference, step_count, variances).contiguous()

    def get_eigenvalues(self) -> torch.Tensor:
        """Return the larger of two estimates: an underestimate is unstable, and an overestimate only slow."""
        modelled = torch.outer(self.rows.values, self.columns.values) * self.mean_variance
        return torch.maximum(self.variances, modelled)

    def rotate_into_basis(self, matrix: torch.Tensor) -> torch.Tensor:
        matrix = matrix if self.rows.vectors is None else self.rows.vectors.T @ matrix
        return matrix if self.columns.vectors is None else matrix @ self.columns.vectors

    def rotate_from_basis(self, matrix: torch.Tensor) -> torch.Tensor:
        matrix = matrix if self.rows.vectors is None else self.rows.vectors @ matrix
        return matrix if self.columns.vectors is None else matrix @ self.columns.vectors.T


def compute_mean_square(matrix: torch.Tensor) -> float:
    return matrix.double().square().mean().item()


def count_factor_elements(shape: torch.Size) -> int:
    """Return an upper bound for a parameter of `shape` and its bias."""
    sizes = (shape[0], math.prod(shape[1:]) + 1) if len(shape) > 1 else ()
    return 2 * sum(size * (size + 1) if size <= MAX_FULL_FACTOR_SIZE + 1 else size for size in sizes)
