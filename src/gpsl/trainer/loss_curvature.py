"""Measures the factor that converts the variance of a step's gradient into the curvature of the loss.

It is the batch size for a log-likelihood. For a regression, or a mean over many labels, it has another scale.
"""

import contextlib
from typing import Any, NamedTuple

import torch
from torch.utils._pytree import tree_leaves

from gpsl.model.randomness import derive_seed

DECAY = 0.95


class LossCurvature(NamedTuple):
    """Both values are taken with respect to the server model's outputs."""

    hessian_trace: float = 0.0
    gradient_square: float = 0.0

    def add_sample(self, sample: "LossCurvature") -> "LossCurvature":
        return LossCurvature(*(DECAY * total + value for total, value in zip(self, sample, strict=True)))

    def get_ratio(self, batch_size: int, mean_loss: float) -> float:
        """A loss without a second derivative, such as the absolute error, counts as a Laplace likelihood.

        A small smooth term beside it would give a ratio near 0, so the ratio has a floor.
        """
        inverse_loss = 1 / (abs(mean_loss) or 1)
        if self.hessian_trace > 0 and self.gradient_square > 0:
            return max(self.hessian_trace / self.gradient_square, min(inverse_loss, batch_size))
        return batch_size * inverse_loss


def measure_loss_curvature(loss: torch.Tensor, outputs: Any) -> LossCurvature:
    """Return Hutchinson's estimate from the graph of one step, which stays usable."""
    tensors = [leaf for leaf in tree_leaves(outputs) if isinstance(leaf, torch.Tensor) and leaf.requires_grad]
    generator = torch.Generator().manual_seed(derive_seed(torch.initial_seed(), "loss curvature"))
    hessian_trace = gradient_square = 0.0
    for tensor in tensors:
        with contextlib.suppress(RuntimeError):  # The loss does not use it, or has no second derivative.
            (gradient,) = torch.autograd.grad(loss, tensor, create_graph=True)
            probe = torch.randn(tensor.shape, generator=generator).to(gradient)
            (product,) = torch.autograd.grad(gradient, tensor, probe, retain_graph=True)
            if (trace := (product.double() * probe).sum()).isfinite():
                hessian_trace += trace.item()
                gradient_square += gradient.double().square().sum().item()
    return LossCurvature(hessian_trace, gradient_square)
