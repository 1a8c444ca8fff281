"""Refuses a client model whose backward pass mixes samples, as a hook that clips by a gradient's norm does.

A client receives its rows of the whole batch's activation gradient. So a hook or a custom backward pass is
exact if it treats each row by itself, even if it is not linear.
"""

import sys
from collections.abc import Sequence
from typing import Any

import torch

from gpsl.client.checks.model_check import RunPass, share_first_sample
from gpsl.errors import TaskError
from gpsl.model.gradients import compute_gradient
from gpsl.model.object_kinds import is_searched_module

_ROW_NORMS = [16.0**exponent for exponent in range(-3, 4)]
"""The norms of the test gradients. One is just above a clipping threshold, where the clipped gradient is not
yet negligible."""
PARAMETER_TOLERANCE = 0.03
MODEL_TOLERANCE = 0.002
"""A bias before a normalization layer has a gradient of rounding errors, possibly those of bfloat16."""

_Parameters = Sequence[torch.nn.Parameter]


def check_backward_independence(
    run_pass: RunPass, parameters: _Parameters, inputs: Any, other_inputs: Any
) -> None:
    """The effect of the first row's gradient must depend on neither the second sample nor its gradient."""
    # The first backward pass may import a library.
    if not parameters or not all(_has_custom_backward(run_pass, parameters, inputs) for _ in range(2)):
        return
    if not share_first_sample(inputs, other_inputs):
        other_inputs = inputs
    sizes = [parameter.numel() for parameter in parameters]
    for norm in _ROW_NORMS:
        gradients = torch.stack(
            [
                _compute_probe_gradient(run_pass, parameters, batch, (first_norm, second_norm))
                for batch, second_norm in ((inputs, norm / 64), (other_inputs, norm))
                for first_norm in (norm / 4, -norm / 64)
            ]
        )
        model_tolerance = MODEL_TOLERANCE * gradients.norm(dim=1).sum()
        for values in gradients.split(sizes, dim=1):
            difference = (values[0] - values[1]) - (values[2] - values[3])
            if difference.norm() > PARAMETER_TOLERANCE * values.norm(dim=1).sum() + model_tolerance:
                raise build_backward_error()


def build_backward_error() -> TaskError:
    return TaskError(
        "a gradient hook or a custom backward pass of the client model depends on the other samples of the "
        "batch, but it sees only one client's share; treat each sample's gradient by itself, or set "
        "training.max_gradient_norm"
    )


def _has_custom_backward(run_pass: RunPass, parameters: _Parameters, inputs: Any) -> bool:
    with torch.enable_grad():
        outputs = run_pass(inputs)
    module_names, previous_function = set[str](), sys.gettrace()
    sys.settrace(lambda frame, *_: module_names.add(frame.f_globals.get("__name__", "builtins")))
    try:
        with torch.autograd.set_multithreading_enabled(False):
            compute_gradient(outputs, torch.ones_like(outputs), parameters)
    finally:
        sys.settrace(previous_function)
    return any(map(is_searched_module, module_names)) or "torch.nn.functional" in module_names


def _compute_probe_gradient(
    run_pass: RunPass, parameters: _Parameters, inputs: Any, row_norms: tuple[float, float]
) -> torch.Tensor:
    with torch.enable_grad():
        outputs = run_pass(inputs)
    rows = torch.randn(outputs.shape, generator=torch.Generator().manual_seed(0))
    for row, norm in zip(rows, row_norms, strict=True):
        row.mul_(norm / row.norm())
    return compute_gradient(outputs, rows.to(outputs), parameters)
