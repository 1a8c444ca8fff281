"""Recognizes a client model whose passes run none of the Task's code. See journal/decisions/exact-step.md."""

from torch import nn

_PURE_TYPES = frozenset(
    getattr(nn, name)
    for name in """
    Sequential Identity Flatten Unflatten Linear Conv1d Conv2d Conv3d GroupNorm LayerNorm
    ReLU ReLU6 LeakyReLU PReLU ELU GELU SiLU Mish Hardswish Softplus Tanh Sigmoid
    MaxPool1d MaxPool2d MaxPool3d AvgPool1d AvgPool2d AvgPool3d AdaptiveAvgPool1d AdaptiveAvgPool2d
    """.split()  # noqa: SIM905
)
_GLOBAL_HOOKS = [value for name, value in vars(nn.modules.module).items() if name.startswith("_global_")]


def has_only_pure_layers(model: nn.Module) -> bool:
    """Return whether no pass of `model` can draw a random number, keep state or change a weight."""
    return not any(_GLOBAL_HOOKS) and _is_pure_module(model)


def _is_pure_module(module: nn.Module | None) -> bool:
    if module is None or type(module) not in _PURE_TYPES:
        return False
    if not getattr(module.forward, "__globals__", {}).get("__name__", "").startswith("torch.nn.modules."):
        return False
    if module._forward_hooks or module._forward_pre_hooks or module._compiled_call_impl:
        return False
    if module._backward_hooks or module._backward_pre_hooks:
        return False
    for parameter in module._parameters.values():
        if parameter is not None and (
            type(parameter) is not nn.Parameter
            or parameter._backward_hooks
            or parameter._post_accumulate_grad_hooks
        ):
            return False
    return all(map(_is_pure_module, module._modules.values()))
