"""Estimates one layer's Fisher information from the summed gradients of consecutive windows.

Windows use disjoint samples, so the difference of two gradients is a sample of their noise, whose covariance
is the Fisher information. It is modelled as the Kronecker product of a row and a column factor, as in K-FAC.
If an update overshoots, the differences grow along that direction, and so the next steps there are shorter.
"""

import dataclasses
import math
from typing import NamedTuple

import torch

MAX_FULL_FACTOR_SIZE = 1024
"""A larger factor is diagonal."""
ROW_DECAY = 0.9
COLUMN_DECAY = 0.97
"""The column factor is the covariance of the layer's inputs, which changes more slowly."""
VARIANCE_DECAY = 0.75
ROW_DAMPING = 1e-3
COLUMN_DAMPING = 1e-4


class Eigenbasis(NamedTuple):
    """The eigenvectors of both factors. None stands for those of a diagonal factor."""

    rows: torch.Tensor | None
    columns: torch.Tensor | None

    def rotate_into(self, matrix: torch.Tensor) -> torch.Tensor:
        matrix = matrix if self.rows is None else self.rows.T @ matrix
        return matrix if self.columns is None else matrix @ self.columns

    def rotate_back(self, matrix: torch.Tensor) -> torch.Tensor:
        matrix = matrix if self.rows is None else self.rows @ matrix
        return matrix if self.columns is None else matrix @ self.columns.T


class Spectrum(NamedTuple):
    basis: Eigenbasis
    row_values: torch.Tensor
    """A column of eigenvalues with a mean of 1."""
    column_values: torch.Tensor


@dataclasses.dataclass
class FisherEstimate:
    row_factor: torch.Tensor
    """A matrix, or its diagonal. The diagonal's mean is 1."""
    column_factor: torch.Tensor
    previous_gradient: torch.Tensor
    previous_step_count: int = 0
    variance: float = 0.0
    """The mean variance of the elements of one step's gradient."""
    window_count: int = 0

    @classmethod
    def build_initial(cls, shape: torch.Size, has_related_rows: bool) -> "FisherEstimate":
        row_factor, column_factor = (
            torch.eye(size) if is_related and size <= MAX_FULL_FACTOR_SIZE else torch.ones(size)
            for size, is_related in zip(shape, (has_related_rows, True), strict=True)
        )
        return cls(row_factor, column_factor, torch.zeros(shape))

    def get_deviations(self) -> torch.Tensor:
        """Return the standard deviation of each element of one step's gradient."""
        rows, columns = (f if f.ndim == 1 else f.diagonal() for f in (self.row_factor, self.column_factor))
        return torch.outer(rows, columns).sqrt() * math.sqrt(self.variance)

    def add_window(self, gradient: torch.Tensor, step_count: int) -> Spectrum:
        """Return the spectrum of the earlier factors, which is independent of the noise in `gradient`."""
        row_values, row_vectors = _decompose_factor(self.row_factor)
        column_values, column_vectors = _decompose_factor(self.column_factor)
        row_basis, column_basis = Eigenbasis(row_vectors, None), Eigenbasis(None, column_vectors)
        row_scales = (row_values[:, None] + ROW_DAMPING).rsqrt()
        column_scales = (column_values + COLUMN_DAMPING).rsqrt()

        inverse_steps = 1 / step_count + (self.previous_step_count and 1 / self.previous_step_count)
        noise = (gradient - self.previous_gradient) / math.sqrt(inverse_steps)
        self.previous_gradient, self.previous_step_count = gradient, step_count
        self.window_count += 1
        # Each factor is estimated from noise that the other one has whitened.
        whitened_rows = row_basis.rotate_into(noise) * row_scales
        whitened_columns = column_basis.rotate_into(noise) * column_scales
        variance = (column_basis.rotate_into(whitened_rows) * column_scales).double().square().mean().item()
        self.variance += (variance - self.variance) * max(1 - VARIANCE_DECAY, 1 / self.window_count)
        if variance:
            self.row_factor = self._update_factor(self.row_factor, whitened_columns.T, ROW_DECAY)
            self.column_factor = self._update_factor(self.column_factor, whitened_rows, COLUMN_DECAY)
        return Spectrum(Eigenbasis(row_vectors, column_vectors), row_values[:, None], column_values)

    def _update_factor(self, factor: torch.Tensor, samples: torch.Tensor, decay: float) -> torch.Tensor:
        """Each row of `samples` is one sample. The initial identity counts as half a sample per dimension."""
        sample_count, size = samples.shape
        samples = samples / samples.abs().max()
        samples *= math.sqrt(size) / samples.norm()
        covariance = samples.square().sum(0) if factor.ndim == 1 else samples.T @ samples
        weight = sample_count / (sample_count * self.window_count + size / 2)
        return factor.lerp(covariance, max(1 - decay, weight))


def count_factor_elements(shape: torch.Size) -> int:
    """Return an upper bound for a parameter of `shape` and its bias."""
    sizes = (shape[0], math.prod(shape[1:]) + 1) if len(shape) > 1 else ()
    return sum(size**2 if size <= MAX_FULL_FACTOR_SIZE else size for size in sizes)


def _decompose_factor(factor: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor | None]:
    if factor.ndim == 1:
        return factor, None
    values, vectors = torch.linalg.eigh(factor.double())
    return values.clamp(min=0).float(), vectors.float()
