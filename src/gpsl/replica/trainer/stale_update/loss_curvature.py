"""Measures the factor that converts the variance of a step's gradient into the curvature of the loss.

It is the batch size for a log-likelihood. For a regression, or a mean over many labels, it has another scale.
"""

import contextlib
from collections.abc import Iterable, Set
from typing import Any, NamedTuple

import torch
from torch.autograd.function import BackwardCFunction
from torch.autograd.graph import get_gradient_edge
from torch.overrides import TorchFunctionMode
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


class HookDetector(TorchFunctionMode):
    """Detects a gradient hook that its block registers on a tensor. The graph's nodes do not list those."""

    has_hook = False

    def __torch_function__(
        self, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        self.has_hook |= func in (torch.Tensor.register_hook, torch.Tensor.retain_grad)
        return func(*args, **(kwargs or {}))


def measure_loss_curvature(loss: torch.Tensor, outputs: Any) -> LossCurvature:
    """Return Hutchinson's estimate from the graph of one step, which stays usable.

    It differentiates the loss again, so there is no estimate if that would run the Task's own backward code.
    """
    tensors = [leaf for leaf in tree_leaves(outputs) if isinstance(leaf, torch.Tensor) and leaf.requires_grad]
    nodes_by_tensor = {tensor: get_gradient_edge(tensor).node for tensor in tensors}
    output_nodes = set(nodes_by_tensor.values())
    nodes = _find_nodes([loss.grad_fn], output_nodes)
    tensors = [tensor for tensor in tensors if nodes_by_tensor[tensor] in nodes]
    if len(tensors) > 1:  # The gradient of an output from which another is computed passes through the model.
        model_nodes = _find_nodes(
            node for output in nodes & output_nodes for node, _ in output.next_functions
        )
        tensors = [tensor for tensor in tensors if nodes_by_tensor[tensor] not in model_nodes]
    if any(isinstance(node, BackwardCFunction) for node in nodes - output_nodes) or any(
        tensor._backward_hooks or tensor.retains_grad for tensor in tensors
    ):
        return LossCurvature()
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


def _find_nodes(roots: Iterable[Any], terminal_nodes: Set[Any] = frozenset()) -> set[Any]:
    """Return the autograd nodes that are reachable from `roots` without passing through `terminal_nodes`."""
    nodes, pending = set(), list(roots)
    while pending:
        if (node := pending.pop()) is not None and node not in nodes:
            nodes.add(node)
            if node not in terminal_nodes:
                pending += (successor for successor, _ in node.next_functions)
    return nodes
