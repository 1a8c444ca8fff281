"""The client half's weight gradient as one float32 vector, which can be summed over clients.

An optimizer skips a parameter without a gradient, but applies weight decay and momentum to a zero gradient.
So a parameter that a pass did not use has negative zeros, and no other has any. They are the identity of
floating-point addition: a sum keeps them only if no pass used the parameter, and is otherwise unchanged.
"""

import functools
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import torch
from torch.utils._pytree import tree_leaves

from gpsl.model.torch_version import IS_TESTED_VERSION
from gpsl.protocol.fixed_point import UNUSED_MARKER, is_unused_marker


def compute_gradient(
    outputs: torch.Tensor, output_gradients: torch.Tensor, parameters: Sequence[torch.nn.Parameter]
) -> torch.Tensor:
    """Return the concatenated gradients of `parameters`, whose `grad` is None before and afterwards."""
    try:
        if outputs.requires_grad:
            if outputs.shape[:1] == (1,):
                _normalize_gradient_strides(outputs)
            _accumulate_gradients(outputs, output_gradients)
        gradient = torch.cat(list(map(_flatten_gradient, parameters))).float().add_(0.0)  # -0 + 0 is +0.
        if any(parameter.grad is None for parameter in parameters):
            for parameter, values in _pair_values(gradient, parameters):
                if parameter.grad is None:
                    values.fill_(UNUSED_MARKER)
        return gradient
    finally:
        for parameter in parameters:
            parameter.grad = None


def split_gradients(
    gradient: torch.Tensor, parameters: Sequence[torch.nn.Parameter]
) -> list[torch.Tensor | None]:
    """Return a view of `gradient` in each parameter's shape, or None if no pass used that parameter.

    `gradient` is a sum or a mean of results of `compute_gradient`.
    """
    return [
        None if len(values) and is_unused_marker(values[0].item()) else values.view(parameter.shape)
        for parameter, values in _pair_values(gradient, parameters)
    ]


def _pair_values(
    gradient: torch.Tensor, parameters: Sequence[torch.nn.Parameter]
) -> Iterator[tuple[torch.nn.Parameter, torch.Tensor]]:
    return zip(parameters, gradient.split([parameter.numel() for parameter in parameters]), strict=True)


def _normalize_gradient_strides(outputs: Any) -> None:
    """The backward pass of `batch_norm` on a CPU is wrong for some strides of a batch with one row."""
    leaves = [outputs] if isinstance(outputs, torch.Tensor) else tree_leaves(outputs)
    tensors = (leaf for leaf in leaves if isinstance(leaf, torch.Tensor))
    visited: set[Any] = {tensor.grad_fn for tensor in tensors if tensor.grad_fn}
    nodes = list(visited)
    for node in nodes:
        if "BatchNorm" in node.name():
            node.register_prehook(lambda gradients: tuple(map(_copy_with_stride, gradients)))
        elif function := getattr(node, "run_function", None):
            node.run_function = functools.partial(_recompute_checkpoint, function)
        for child, _ in node.next_functions:
            if child is not None and child not in visited:
                visited.add(child)
                nodes.append(child)


def _recompute_checkpoint(function: Callable[..., Any], *arguments: Any, **keywords: Any) -> Any:
    """A reentrant checkpoint builds its part of the graph only in the backward pass."""
    outputs = function(*arguments, **keywords)
    _normalize_gradient_strides(outputs)
    return outputs


def _copy_with_stride(gradient: torch.Tensor | None) -> torch.Tensor | None:
    """A gradient that is contiguous in no memory format selects the kernel that reads all strides."""
    if gradient is None or not gradient.is_cpu:
        return gradient
    return gradient.new_empty(*gradient.shape, 2)[..., 0].copy_(gradient)


def _accumulate_gradients(outputs: torch.Tensor, output_gradients: torch.Tensor) -> None:
    """`outputs.backward`, whose argument checks take 20 us per call and import SymPy in the first (0.4 s).

    `torch.autograd.grad` is no alternative: it skips the layers inside a reentrant checkpoint.
    """
    if IS_TESTED_VERSION and outputs.is_cpu and type(outputs) is torch.Tensor:
        torch.autograd.Variable._execution_engine.run_backward(
            (outputs,), (output_gradients,), False, False, (), allow_unreachable=True, accumulate_grad=True
        )
    else:
        outputs.backward(output_gradients)


def _flatten_gradient(parameter: torch.nn.Parameter) -> torch.Tensor:
    if (gradient := parameter.grad) is None:
        gradient = parameter.new_zeros(parameter.numel(), dtype=torch.float32)
    return (gradient.to_dense() if gradient.is_sparse else gradient).reshape(-1)
