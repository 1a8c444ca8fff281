"""The possible cuts of a model: their tensor sizes, and how much of an input their activations reveal.

The reconstruction is what a coordinator can do without any data: it knows the client-side weights, and
searches for an input that gives the activations. A stronger method may recover more.
"""

import copy
import functools
import math
from collections import OrderedDict
from collections.abc import Callable
from typing import Any

import msgspec
import torch
from torch import nn

from gpsl.ledger.layout import QUANTIZED_BITS, ElementType, RowType
from gpsl.model.tensors import decode_rows, encode_rows, get_state_tensors

TARGET_COUNT = 2


class Cut(msgspec.Struct, frozen=True):
    name: str
    """The last client-side layer."""
    is_current: bool
    activation_shape: tuple[int, ...]
    weight_bytes: int
    recovered_variance: float | None
    """From 0 (no better than the mean input) to 1 (exact). None if it was not measured."""


@torch.no_grad()
def list_cuts(
    client_model: nn.Module,
    server_model: nn.Module,
    inputs: Any,
    iteration_count: int,
    activation_dtype: ElementType = "float32",
) -> list[Cut]:
    """Return the current cut, and those in a Sequential half that precede a layer with a weight matrix."""
    client_layers = _list_layers("client", client_model)
    names, layers = zip(*client_layers, *_list_layers("server", server_model), strict=True)
    client_model.eval()
    server_model.eval()

    def run_prefix(layer_count: int, batch: Any) -> Any:
        if layer_count <= len(client_layers):
            return _run_first_layers(client_model, layer_count, batch)
        return _run_first_layers(server_model, layer_count - len(client_layers), client_model(batch))

    cuts = []
    for count in range(1, len(layers)):
        is_current = count == len(client_layers)
        if not (is_current or any(parameter.ndim > 1 for parameter in layers[count].parameters())):
            continue
        prefix = functools.partial(run_prefix, count)
        tensors = get_state_tensors(nn.Sequential(*layers[:count]))
        weight_bytes = sum(tensor.nbytes for tensor in tensors.values())
        outputs = prefix(inputs.clone() if isinstance(inputs, torch.Tensor) else inputs)
        if isinstance(outputs, torch.Tensor) and (is_current or weight_bytes):
            variance = measure_recovered_variance(prefix, inputs, iteration_count, activation_dtype)
            cuts.append(Cut(names[count - 1], is_current, tuple(outputs.shape[1:]), weight_bytes, variance))
    if activation_dtype in QUANTIZED_BITS:  # Each cut loses other information.
        return cuts
    for index in reversed(range(len(cuts) - 1)):  # A later cut's activations follow from an earlier one's.
        if (variance := cuts[index + 1].recovered_variance) and variance > (
            cuts[index].recovered_variance or 0
        ):
            cuts[index] = msgspec.structs.replace(cuts[index], recovered_variance=variance)
    return cuts


@torch.enable_grad()
def measure_recovered_variance(
    model: Callable[[torch.Tensor], torch.Tensor],
    inputs: Any,
    iteration_count: int,
    activation_dtype: ElementType = "float32",
) -> float | None:
    """Reconstruct the first of `inputs` by L-BFGS, starting from the mean of the others.

    Return the squared correlation between the true and the found differences from that mean.
    """
    is_continuous = isinstance(inputs, torch.Tensor) and inputs.is_floating_point()
    if not (iteration_count and is_continuous and len(inputs) > TARGET_COUNT):
        return None
    targets, mean = inputs[:TARGET_COUNT], inputs[TARGET_COUNT:].mean(0)
    estimates = mean.expand_as(targets).clone().requires_grad_()
    activations, initial_outputs = model(targets.clone()).detach(), model(estimates.clone())
    row_type = RowType(activation_dtype, tuple(activations.shape[1:]))
    activations = decode_rows(encode_rows(activations, activation_dtype), row_type).to(activations)
    initial_error = (initial_outputs.detach() - activations).square().sum()
    if not (initial_outputs.requires_grad and initial_error > 0):
        return None
    optimizer = torch.optim.LBFGS(
        [estimates],
        max_iter=iteration_count,
        tolerance_grad=0,
        history_size=20,
        line_search_fn="strong_wolfe",
    )

    def compute_loss() -> torch.Tensor:
        optimizer.zero_grad()
        loss: torch.Tensor = (model(estimates.clone()) - activations).square().sum() / initial_error
        loss.backward()
        return loss

    optimizer.step(compute_loss)
    correlation = torch.cosine_similarity(
        (estimates.detach() - mean).flatten(), (targets - mean).flatten(), 0
    )
    return max(0.0, correlation.item()) ** 2 if math.isfinite(correlation) else None


def _run_first_layers(model: nn.Module, layer_count: int, inputs: Any) -> Any:
    """The model's forward pre-hooks precede its first layer, and its forward hooks follow its last one."""
    layers = [layer for _, layer in _list_layers("", model)]
    if layer_count < len(layers):
        model = copy.copy(model)
        vars(model).update(forward=nn.Sequential(*layers[:layer_count]), _forward_hooks=OrderedDict())
    return model(inputs)


def _list_layers(half: str, model: nn.Module) -> list[tuple[str, nn.Module]]:
    if type(model).forward is nn.Sequential.forward and model._modules:
        # `named_children` would omit a layer that is used twice.
        return [(f"{half}.{name}", layer) for name, layer in model._modules.items() if layer is not None]
    return [(half, model)]
