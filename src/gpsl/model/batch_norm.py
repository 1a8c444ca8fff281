"""Keeps batch statistics out of the client-side layers.

A client's quota is often one sample, and the buffers that it updates are never collected. A layer that uses
batch statistics would therefore compute a different function than it does on the global batch.
"""

import functools
from typing import TypeVar

import torch
from torch.nn.modules.batchnorm import _BatchNorm, _NormBase

from gpsl.errors import TaskError

ModuleT = TypeVar("ModuleT", bound=torch.nn.Module)


def freeze_batch_norm(module: ModuleT) -> ModuleT:
    """Make every BatchNorm layer of `module` use its running statistics, also after `module.train()`.

    The same applies to InstanceNorm layers that track running statistics. `module` is modified in place and
    returned. Its `state_dict` keys are unchanged, and the layers' weights and biases remain trainable.
    """
    for name, layer in module.named_modules():
        _check_running_statistics(name, layer)
        if isinstance(layer, _NormBase) and layer.track_running_stats:
            # Unlike a closure, a partial is rebound to the new layer by copy.deepcopy.
            layer.train = functools.partial(_keep_eval_mode, layer)  # type: ignore[assignment, method-assign]
            layer.eval()
    return module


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
    if isinstance(layer, _BatchNorm) and (layer.running_mean is None or not layer.track_running_stats):
        raise TaskError(
            f"{_describe_layer(name, layer)} has track_running_stats=False, so it uses batch statistics "
            "and gpsl.freeze_batch_norm cannot freeze it; replace it with torch.nn.GroupNorm"
        )


def _describe_layer(name: str, layer: torch.nn.Module) -> str:
    return f"client-side layer {name or '(root)'!r} ({type(layer).__name__})"


def _keep_eval_mode(layer: torch.nn.Module, mode: bool = True) -> torch.nn.Module:
    type(layer).train(layer, mode)  # Subclasses may have children, such as dropout, that follow `mode`.
    layer.training = False
    return layer
