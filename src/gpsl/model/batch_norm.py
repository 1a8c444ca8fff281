"""Keeps batch statistics out of the client-side layers.

A client's quota is often one sample, and the buffers that it updates are never collected. A layer that uses
batch statistics would therefore compute a different function than it does on the global batch.
"""

import contextlib
import functools
import re
from collections.abc import Sequence
from typing import Any, TypeVar

import torch
from torch.nn.modules.batchnorm import _BatchNorm, _NormBase

from gpsl.errors import TaskError

ModuleT = TypeVar("ModuleT", bound=torch.nn.Module)

_FROZEN_FLAG = "_has_frozen_statistics"
_LAYER_NAME_PATTERN = re.compile("(batch|instance)_?(re)?norm", re.IGNORECASE)
_TRAINING_ARGUMENT_INDEX = 5
"""In the operators `batch_norm` and `instance_norm`, whose `running_mean` has index 3."""


def freeze_batch_norm(module: ModuleT) -> ModuleT:
    """Make every BatchNorm layer of `module` use its running statistics, also after `module.train()`.

    The same applies to InstanceNorm layers that track running statistics. `module` is modified in place and
    returned. Its `state_dict` keys are unchanged, and the layers' weights and biases remain trainable.
    """
    for name, layer in module.named_modules():
        _check_running_statistics(name, layer)
        if _has_constant_training_mode(layer):
            raise TaskError(
                f"layer {name or '(root)'!r} was traced or exported in training mode, so "
                "gpsl.freeze_batch_norm cannot freeze it; call eval() before tracing or exporting the model"
            )
        if _tracks_running_statistics(layer):
            vars(layer)[_FROZEN_FLAG] = True
            _freeze_layer(layer)
    return module


def refreeze_scripted_layers(model: torch.nn.Module) -> None:
    """`torch.jit.script` copies a frozen layer's flag, but not its `train` method."""
    for layer in model.modules():
        if isinstance(layer, torch.jit.ScriptModule) and getattr(layer, _FROZEN_FLAG, False):
            _freeze_layer(layer)


def check_batch_independence(client_model: torch.nn.Module) -> None:
    """Raise TaskError if a layer would use batch statistics or update running statistics in train mode.

    The check covers PyTorch's normalization layers and their subclasses. It cannot detect a custom `forward`
    that mixes samples. The mode of each layer is restored.
    """
    modes = [(layer, layer.training) for layer in client_model.modules()]
    client_model.train()
    try:
        for name, layer in client_model.named_modules():
            _check_running_statistics(name, layer)
            if isinstance(layer, _NormBase) and layer.track_running_stats and layer.training:
                problem = (
                    "uses batch statistics" if isinstance(layer, _BatchNorm) else "updates running statistics"
                )
                raise TaskError(
                    f"{_describe_layer(name, layer)} {problem}, but a client's share of a batch is often one "
                    "sample; replace it with torch.nn.GroupNorm, or return gpsl.freeze_batch_norm(model) "
                    "from build_client_model"
                )
    finally:
        for layer, mode in modes:
            layer.training = mode


def _check_running_statistics(name: str, layer: torch.nn.Module) -> None:
    is_scripted = isinstance(layer, torch.jit.ScriptModule) and "BatchNorm" in _get_class_name(layer)
    has_option = isinstance(layer, _BatchNorm) or (is_scripted and hasattr(layer, "track_running_stats"))
    if has_option and not _tracks_running_statistics(layer):
        raise TaskError(
            f"{_describe_layer(name, layer)} has track_running_stats=False, so it uses batch statistics "
            "and gpsl.freeze_batch_norm cannot freeze it; replace it with torch.nn.GroupNorm"
        )


def _tracks_running_statistics(layer: torch.nn.Module) -> bool:
    has_statistics = getattr(layer, "running_mean", None) is not None and _is_normalization_layer(layer)
    return has_statistics and bool(getattr(layer, "track_running_stats", True))


def _is_normalization_layer(layer: torch.nn.Module) -> bool:
    """A scripted or a custom layer does not derive from PyTorch's classes.

    Other modules, such as an input normalizer, may have a `running_mean` that must keep changing.
    """
    class_name = _get_class_name(layer)
    if isinstance(layer, _NormBase) or _LAYER_NAME_PATTERN.search(class_name):
        return True
    if not (hasattr(layer, "running_var") and re.search("Norm(?![a-z])", class_name)):
        return False
    if isinstance(layer, torch.jit.ScriptModule):
        source = getattr(layer, "code", "")
    else:
        source = " ".join(getattr(getattr(layer.forward, "__code__", None), "co_names", ()))
    has_parameters = any(True for _ in layer.parameters(recurse=False))
    return has_parameters or bool(_LAYER_NAME_PATTERN.search(source))


def _has_constant_training_mode(layer: torch.nn.Module) -> bool:
    """Return whether the graph of `layer` updates running statistics whatever its `training` flag is."""
    calls: list[Sequence[object]] = []
    if isinstance(layer, torch.fx.GraphModule):
        nodes = [x for x in layer.graph.nodes if re.search("batch_norm|instance_norm", str(x.target))]
        calls = [node.args for node in nodes if len(node.args) > 3 and node.args[3] is not None]
    elif isinstance(layer, torch.jit.ScriptModule) and _tracks_running_statistics(layer):
        with contextlib.suppress(RuntimeError):  # A traced layer that was never called has no graph.
            graph: Any = layer.graph
            nodes = [*graph.findAllNodes("aten::batch_norm"), *graph.findAllNodes("aten::instance_norm")]
            calls = [[value.toIValue() for value in node.inputs()] for node in nodes]
    return any(len(x) > _TRAINING_ARGUMENT_INDEX and x[_TRAINING_ARGUMENT_INDEX] is True for x in calls)


def _freeze_layer(layer: torch.nn.Module) -> None:
    # Unlike a closure, a partial is rebound to the new layer by copy.deepcopy.
    vars(layer)["train"] = functools.partial(_keep_eval_mode, layer)
    layer.eval()


def _get_class_name(layer: torch.nn.Module) -> str:
    return layer.original_name if isinstance(layer, torch.jit.ScriptModule) else type(layer).__name__


def _describe_layer(name: str, layer: torch.nn.Module) -> str:
    return f"client-side layer {name or '(root)'!r} ({_get_class_name(layer)})"


def _keep_eval_mode(layer: torch.nn.Module, mode: bool = True) -> torch.nn.Module:
    type(layer).train(layer, mode)  # Subclasses may have children, such as dropout, that follow `mode`.
    layer.training = False
    return layer
