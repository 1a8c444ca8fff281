"""Variants of `OrthogonalUpdate`. Each changes one thing, and inherits the step size and its limits."""

import torch

from experiments.client_update.polar import Direction, OrthogonalUpdate
from gpsl.replica.trainer.stale_update.parameter_blocks import Block

COVARIANCE_DECAY = 0.9
MOMENTUM = 0.5
EXTRAPOLATION_FACTOR = 0.7
AVERAGED_ROUND_COUNT = 4


class ElementwiseUpdate(OrthogonalUpdate):
    """Adam without momentum."""

    def _compute_direction(self, index, gradient, step_count):
        return self._normalize_elements(index, gradient, step_count)


class SoapUpdate(OrthogonalUpdate):
    """Adam in the eigenbases of the gradient's row and column covariances."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._covariances = {}

    def _compute_direction(self, index, gradient, step_count):
        if not self._blocks[index].has_related_rows:
            return super()._compute_direction(index, gradient, step_count)
        products = gradient @ gradient.T, gradient.T @ gradient
        pairs = zip(products, self._covariances.get(index, products), strict=True)
        self._covariances[index] = [product.lerp(mean, COVARIANCE_DECAY) for product, mean in pairs]
        left, right = (torch.linalg.eigh(covariance.double()) for covariance in self._covariances[index])
        left_basis, right_basis = left.eigenvectors.float(), right.eigenvectors.float()
        rotated = left_basis.T @ gradient @ right_basis
        direction = self._normalize_elements(index, rotated, step_count)
        values = self._precondition_gradient(rotated, direction.values, left.eigenvalues, right.eigenvalues)
        return Direction(left_basis @ values @ right_basis.T, direction.noise_level)

    def _precondition_gradient(self, rotated, normalized, left_eigenvalues, right_eigenvalues):
        return normalized


class ShampooUpdate(SoapUpdate):
    """The inverse fourth roots of both covariances, scaled to a root mean square of 1."""

    def _precondition_gradient(self, rotated, normalized, left_eigenvalues, right_eigenvalues):
        left_roots, right_roots = (
            (eigenvalues.clamp(min=0) + 1e-4 * eigenvalues.mean() + 1e-30).pow(-0.25).float()
            for eigenvalues in (left_eigenvalues, right_eigenvalues)
        )
        values = rotated * left_roots[:, None] * right_roots
        return values / (values.square().mean().sqrt() + 1e-20)


class MomentumUpdate(OrthogonalUpdate):
    """Whitens a moving average of the windows' gradients."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._means = {}

    def _compute_direction(self, index, gradient, step_count):
        self._means[index] = gradient.lerp(self._means.get(index, gradient), MOMENTUM)
        return super()._compute_direction(index, self._means[index], step_count)


class ExtrapolatedUpdate(OrthogonalUpdate):
    """Compensates for the delay by continuing the gradient's last change."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._previous_gradients = {}

    def _compute_direction(self, index, gradient, step_count):
        change = gradient - self._previous_gradients.get(index, gradient)
        self._previous_gradients[index] = gradient
        return super()._compute_direction(index, gradient + EXTRAPOLATION_FACTOR * change, step_count)


class NormPreservingUpdate(OrthogonalUpdate):
    """Removes the second-order growth of each matrix's norm: the squared norm of its step."""

    def apply_directions(self, *arguments):
        matrices = [(block, block.join_tensors()) for block in self._blocks if block.has_related_rows]
        super().apply_directions(*arguments)
        for block, previous in matrices:
            current = block.join_tensors()
            growth = (current - previous).square().sum() / (current.square().sum() + 1e-30)
            for parameter in block.parameters:
                parameter.data *= max(0.5, 1 - growth.item()) ** 0.5


class SeparateBiasUpdate(OrthogonalUpdate):
    """Each bias is a block of its own, so it is normalized elementwise and has no `BIAS_GAIN`."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._blocks = [
            Block([parameter], block.group_index, block.has_related_rows and parameter.ndim > 1)
            for block in self._blocks
            for parameter in block.parameters
        ]
