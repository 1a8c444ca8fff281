"""The possible cuts of a model: their tensor sizes, and how much of an input their activations reveal."""

import copy
import functools
from collections import OrderedDict
from typing import Any

import msgspec
import torch
from torch import nn
from torch.utils._pytree import tree_map_only

from gpsl.ledger.layout import QUANTIZED_BITS, ElementType
from gpsl.model.tensors import get_state_tensors
from gpsl.planning.reconstruction import Reconstruction, Recovery, reconstruct_inputs


class Cut(msgspec.Struct, frozen=True):
    name: str
    """The last client-side layer."""
    is_current: bool
    activation_shape: tuple[int, ...]
    weight_bytes: int
    recoverable_at_least: float | None
    """A lower bound for the most recoverable tensor of the inputs. None if it was not tested."""
    recoveries: list[Recovery]
    recoverable_at_most: float = 1.0
    """The upper bound, which no test can lower. It keeps a reader of the JSON from taking the lower bound for
    an estimate."""


@torch.no_grad()
def list_cuts(
    client_model: nn.Module,
    server_model: nn.Module,
    inputs: Any,
    sample_count: int,
    iteration_count: int,
    activation_dtype: ElementType = "float32",
) -> tuple[list[Cut], list[Reconstruction]]:
    """Return the cuts, and the reconstructions of the batch `inputs` at the current one.

    The other cuts are those in a Sequential half that precede a layer with a weight matrix.
    """
    client_layers = _list_layers("client", client_model)
    names, layers = zip(*client_layers, *_list_layers("server", server_model), strict=True)
    client_model.eval()
    server_model.eval()

    def run_prefix(layer_count: int, batch: Any) -> Any:
        if layer_count <= len(client_layers):
            return _run_first_layers(client_model, layer_count, batch)
        return _run_first_layers(server_model, layer_count - len(client_layers), client_model(batch))

    cuts, current_results = [], []
    best_results: dict[str, Reconstruction] = {}
    for count in reversed(range(1, len(layers))):
        is_current = count == len(client_layers)
        if not (is_current or any(parameter.ndim > 1 for parameter in layers[count].parameters())):
            continue
        prefix = functools.partial(run_prefix, count)
        tensors = get_state_tensors(nn.Sequential(*layers[:count]))
        weight_bytes = sum(tensor.nbytes for tensor in tensors.values())
        outputs = prefix(tree_map_only(torch.Tensor, torch.clone, inputs))
        if isinstance(outputs, torch.Tensor) and (is_current or weight_bytes):
            if activation_dtype in QUANTIZED_BITS:  # Otherwise, a later cut's activations follow from these.
                best_results.clear()
            for result in reconstruct_inputs(prefix, inputs, sample_count, iteration_count, activation_dtype):
                name = result.recovery.input_name
                best_results[name] = max(result, best_results.get(name, result), key=_get_share)
            results = sorted(best_results.values(), key=_get_share, reverse=True)
            recoveries, shape = [result.recovery for result in results], tuple(outputs.shape[1:])
            share = recoveries[0].recoverable_at_least if recoveries else None
            cuts.append(Cut(names[count - 1], is_current, shape, weight_bytes, share, recoveries))
            if is_current:
                current_results = results
    return cuts[::-1], current_results


def _get_share(result: Reconstruction) -> float:
    return result.recovery.recoverable_at_least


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
