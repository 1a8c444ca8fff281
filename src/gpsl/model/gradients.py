"""The client half's weight gradient as one float32 vector, which can be summed over clients.

An optimizer skips a parameter without a gradient, but applies weight decay and momentum to a zero gradient.
So a parameter that a pass did not use is encoded as zeros behind a marker in its first element. The marker
is below the rounding error of any real gradient that is added to it.
"""

from collections.abc import Sequence

import torch

from gpsl.model.torch_version import IS_TESTED_VERSION
from gpsl.protocol.fixed_point import MAX_MARKER_SUM, UNUSED_MARKER


def compute_gradient(
    outputs: torch.Tensor, output_gradients: torch.Tensor, parameters: Sequence[torch.nn.Parameter]
) -> torch.Tensor:
    """Return the concatenated gradients of `parameters`, whose `grad` is None before and afterwards."""
    try:
        if outputs.requires_grad:
            _accumulate_gradients(outputs, output_gradients)
        return torch.cat(list(map(_flatten_gradient, parameters))).float()
    finally:
        for parameter in parameters:
            parameter.grad = None


def split_gradients(
    gradient: torch.Tensor, parameters: Sequence[torch.nn.Parameter]
) -> list[torch.Tensor | None]:
    """Return a view of `gradient` in each parameter's shape, or None if no pass used that parameter.

    `gradient` is a sum or a mean of results of `compute_gradient`. Its markers are erased.
    """
    views: list[torch.Tensor | None] = []
    for parameter, values in zip(parameters, gradient.split([p.numel() for p in parameters]), strict=True):
        is_marked = values.numel() > 0 and 0 < values[0].item() < MAX_MARKER_SUM
        if is_marked:
            values[0] = 0
        views.append(None if is_marked and not values.any() else values.view(parameter.shape))
    return views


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
        gradient[:1] = UNUSED_MARKER
    return (gradient.to_dense() if gradient.is_sparse else gradient).reshape(-1)
