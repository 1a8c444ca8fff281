"""Checks on a client's own samples that the client half computes what it would in the unsplit model."""

import contextlib
import functools
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves, tree_map_only

from gpsl.client.passes.client_model import build_mutation_error
from gpsl.client.passes.row_selection import is_string_batch
from gpsl.errors import TaskError
from gpsl.model.gradients import compute_gradient
from gpsl.model.tensors import encode_tensor

MAX_RELATIVE_DIFFERENCE = 1e-3
_PROBE_GRADIENTS = (0.0, 2.0**-10, 2.0**10)
"""The last is above any clipping threshold. All are exact in float16."""
_MIN_GRADIENT = 1e-12
_NOISE_TYPES = (torch.nn.Dropout, torch.nn.GRU, torch.nn.LSTM, torch.nn.RNN, torch.nn.RReLU)
"""The module types whose training mode only adds independent noise to each element."""

RunPass = Callable[[Any], torch.Tensor]
"""Runs the client model on collated inputs, always from the same weights and random state."""


def check_repeatability(model: torch.nn.Module, run_pass: RunPass, inputs: Any) -> None:
    """Refuse a model that keeps state between passes. Only the first pass may fill a cache."""
    first_outputs = run_pass(inputs)
    buffers = {name: bytes(encode_tensor(buffer.to_dense())) for name, buffer in model.named_buffers()}
    second_outputs = run_pass(inputs)
    for name, buffer in model.named_buffers():
        if bytes(encode_tensor(buffer.to_dense())) != buffers.get(name):
            raise build_mutation_error(name)
    if encode_tensor(first_outputs) != encode_tensor(second_outputs):
        raise TaskError(
            "the client model returns different outputs from the same inputs and random state, so it keeps "
            "state in an attribute or creates an unseeded generator; move that layer to the server model"
        )


def check_sample_independence(run_pass: RunPass, inputs: Any, other_inputs: Any) -> None:
    """Refuse a model whose first output row differs between two batches that share their first sample."""
    if not share_first_sample(inputs, other_inputs):
        return  # `load_batch` pads or mixes the samples itself.
    if has_different_row(run_pass, (inputs, other_inputs), 0):
        raise build_mixing_error()


def has_different_row(run_pass: RunPass, batches: Iterable[Any], index: int) -> bool:
    row, other_row = (run_pass(batch)[index].detach().float() for batch in batches)
    return bool((row - other_row).norm() > MAX_RELATIVE_DIFFERENCE * row.norm())


def has_previous_row_gradient(run_pass: RunPass, inputs: Any) -> bool:
    """Return whether the second of two output rows has a gradient for the first floating-point input row."""
    leaves: list[torch.Tensor] = []

    def track_gradient(tensor: torch.Tensor) -> torch.Tensor:
        if tensor.is_floating_point() and tensor.shape[:1] == (2,):
            leaves.append(tensor := tensor.detach().requires_grad_())
        return tensor

    with contextlib.suppress(Exception), torch.enable_grad():  # The model need not be differentiable there.
        row = run_pass(tree_map_only(torch.Tensor, track_gradient, inputs))[1]
        weights = torch.randn(row.shape, generator=torch.Generator().manual_seed(0), device="cpu")
        gradients = torch.autograd.grad(row, leaves, weights.to(row), materialize_grads=True)
        first, second = torch.cat([x.reshape(2, -1).double().cpu() for x in gradients], 1).norm(dim=1)
        return bool(first > MAX_RELATIVE_DIFFERENCE * second)
    return False


def build_mixing_error() -> TaskError:
    return TaskError(
        "the client model's output for a sample depends on the other samples of the batch, on their number "
        "or on its position, but a client's share of a batch is often one sample; move that layer to the "
        "server model"
    )


@contextlib.contextmanager
def disable_training_mode(modules: Iterable[torch.nn.Module]) -> Iterator[None]:
    """Unlike `eval()`, this merges no adapter."""
    layers = [layer for layer in modules if layer.training]
    for layer in layers:
        layer.training = False
    try:
        yield
    finally:
        for layer in layers:
            layer.training = True


@contextlib.contextmanager
def replace_elementwise_noise(model: torch.nn.Module, is_inverted: bool) -> Iterator[None]:
    """Give each dropout one mask for all rows, or its inverse, and disable the other layers' noise."""
    layers = [layer for layer in model.modules() if type(layer) in _NOISE_TYPES and layer.training]
    with disable_training_mode(layers), _FeatureDropout(is_inverted), contextlib.ExitStack() as stack:
        for seed, layer in enumerate(layers):
            if isinstance(layer, torch.nn.Dropout) and layer.p:
                hook = functools.partial(_mask_features, seed, is_inverted)
                stack.enter_context(layer.register_forward_hook(hook, prepend=True))
        yield


class _FeatureDropout(TorchFunctionMode):
    def __init__(self, is_inverted: bool) -> None:
        super().__init__()
        self._is_inverted = is_inverted

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if func is torch.nn.functional.dropout and kwargs["training"] and kwargs["p"]:  # Always keywords.
            outputs = _mask_features(0, self._is_inverted, None, None, args[0])
            return args[0].copy_(outputs) if kwargs["inplace"] else outputs
        return func(*args, **(kwargs or {}))


def _mask_features(seed: int, is_inverted: bool, _layer: object, _inputs: object, outputs: Any) -> Any:
    shape = outputs.shape[-1:] if outputs.ndim > 1 else ()
    values = torch.empty(shape, device="cpu").normal_(generator=torch.Generator().manual_seed(seed))
    return outputs * ((values < 0) != is_inverted).to(outputs.device)


def check_gradient_hooks(model: torch.nn.Module) -> None:
    """Refuse a parameter hook that is not linear: it runs on each chunk's share of the gradient."""
    for name, parameter in model.named_parameters():
        if parameter.requires_grad and parameter.numel():
            probes = (torch.full_like(parameter, value) for value in _PROBE_GRADIENTS)
            pairs = ([compute_gradient(k * parameter, x, [parameter]) for k in (1, 2)] for x in probes)
            if not all(torch.allclose(2 * single, double, atol=_MIN_GRADIENT) for single, double in pairs):
                raise TaskError(
                    f"the client-side parameter {name!r} has a gradient hook that is not linear, but a hook "
                    "sees only one client's share of the gradient; set training.max_gradient_norm, or change "
                    "the gradient in the optimizer's register_step_pre_hook"
                )


def share_first_sample(inputs: Any, other_inputs: Any) -> bool:
    leaves, other_leaves = (tree_leaves(batch, is_string_batch) for batch in (inputs, other_inputs))
    return len(leaves) == len(other_leaves) and all(map(_share_first_row, leaves, other_leaves))


def _share_first_row(leaf: Any, other_leaf: Any) -> bool:
    if is_string_batch(leaf) and is_string_batch(other_leaf):
        return len(leaf) == len(other_leaf) == 2 and bool(leaf[0] == other_leaf[0])
    if not (isinstance(leaf, torch.Tensor) and isinstance(other_leaf, torch.Tensor)):
        return False
    is_batched = leaf.shape == other_leaf.shape and leaf.shape[:1] == (2,)
    return is_batched and torch.equal(leaf.to_dense()[0], other_leaf.to_dense()[0])
