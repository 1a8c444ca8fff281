"""Saves and restores what a module changes during training, also outside its `state_dict`.

That is its non-persistent buffers and its plain attributes, such as a step counter or a temperature.
"""

import itertools
from collections.abc import Mapping
from typing import Any

import numpy as np
import torch

from gpsl.model.splitting import ModelPart

MAX_ATTRIBUTE_BYTES = 2**16
"""A larger tensor attribute is taken to be a constant or a copy of the last batch."""

Namespaces = Mapping[str, dict[str, Any]]
"""Attribute dictionaries by a name that is equal in every process."""

_MODULE_ATTRIBUTE_NAMES = frozenset(vars(torch.nn.Module()))


def save_model_state(model: torch.nn.Module) -> dict[str, Any]:
    state = model.state_dict()
    buffers = {key: module._buffers[name] for key, (module, name) in _list_buffers(model).items()}
    return {
        "model": state,
        "has_unsplit_keys": isinstance(model, ModelPart),
        "buffers": {key: buffer for key, buffer in buffers.items() if key not in state},
        "attributes": save_attributes(_list_namespaces(model)),
    }


def load_model_state(model: torch.nn.Module, tree: dict[str, Any], device: torch.device) -> None:
    """Load the result of `save_model_state`. A buffer may have been created or resized since either call."""
    load_attributes(_list_namespaces(model), tree.get("attributes", {}), device)
    for key in sorted(tree["buffers"].keys() - _list_buffers(model).keys()):
        module_name, _, name = key.rpartition(".")
        model.get_submodule(module_name).register_buffer(name, None, persistent=False)
    saved_buffers = tree["model"] | tree["buffers"]
    for key, (module, name) in _list_buffers(model).items():
        if key not in saved_buffers:
            if "attributes" in tree:  # Format 1 omitted some buffers. Otherwise a discarded step added it.
                delattr(module, name)
            continue
        current, saved = module._buffers[name], saved_buffers[key]
        if current is None or saved is None or not _have_same_type(current, saved):
            module._buffers[name] = None if saved is None else saved.to(device)
        elif key in tree["buffers"] and not _are_equal(current, saved):
            current.detach().copy_(saved)
    load_state_dict(model, tree["model"])


def load_state_dict(model: torch.nn.Module, values: Mapping[str, Any]) -> None:
    """Load `values` with the model's own `_metadata`, from which a layer reads its version."""
    state = model.state_dict()
    state.update(values)
    model.load_state_dict(state)


def save_attributes(namespaces: Namespaces) -> dict[str, Any]:
    """Return each namespace's numbers, None values and small tensors, and the names of its other values."""
    saved = {}
    for key, namespace in namespaces.items():
        names = sorted(namespace.keys() - _MODULE_ATTRIBUTE_NAMES)
        values = {name: namespace[name] for name in names if _is_plain_value(namespace[name])}
        saved[key] = values, [name for name in names if name not in values]
    return saved


def load_attributes(namespaces: Namespaces, saved: dict[str, Any], device: torch.device) -> None:
    for key in namespaces.keys() & saved.keys():
        namespace, (values, other_names) = namespaces[key], saved[key]
        for name in namespace.keys() - {*values, *other_names, *_MODULE_ATTRIBUTE_NAMES}:
            if _is_plain_value(namespace[name]):
                del namespace[name]  # A discarded step created it.
        for name, value in values.items():
            current = namespace.get(name)
            if not isinstance(value, torch.Tensor):
                namespace[name] = value
            elif not isinstance(current, torch.Tensor):
                namespace[name] = value.to(device)
            elif not _are_equal(current, value):
                namespace[name] = value.to(current.device)


def list_task_namespaces(task: object, *halves: torch.nn.Module) -> Namespaces:
    """Return the attributes of `task`, and the attributes and buffers of its modules outside `halves`."""
    namespaces = {"": vars(task)}
    visited = set(itertools.chain.from_iterable(half.modules() for half in halves))
    for attribute_name, value in vars(task).items():
        if isinstance(value, torch.nn.Module):
            for name, module in value.named_modules(visited, attribute_name):
                namespaces[name] = vars(module)
                if not isinstance(module, torch.jit.ScriptModule):
                    namespaces[f"{name}._buffers"] = module._buffers
    return namespaces


def _list_namespaces(model: torch.nn.Module) -> Namespaces:
    return {name: vars(module) for name, module in model.named_modules()}


def _list_buffers(model: torch.nn.Module) -> dict[str, tuple[torch.nn.Module, str]]:
    """Unlike `named_buffers`, include the buffers that are None."""
    return {
        f"{prefix}.{name}".removeprefix("."): (module, name)
        for prefix, module in model.named_modules()
        for name, _ in module._buffers.items()  # That of a TorchScript module is not iterable.
    }


def _is_plain_value(value: object) -> bool:
    if type(value) is int:
        return abs(value) < 2**63
    if isinstance(value, torch.Tensor):
        is_dense = value.layout is torch.strided and not (value.is_meta or value.is_quantized)
        return is_dense and not value.requires_grad and value.nbytes <= MAX_ATTRIBUTE_BYTES
    return value is None or type(value) in (bool, float) or isinstance(value, np.floating | np.integer)


def _have_same_type(first: torch.Tensor, second: torch.Tensor) -> bool:
    return (first.shape, first.dtype, first.layout) == (second.shape, second.dtype, second.layout)


def _are_equal(current: torch.Tensor, saved: torch.Tensor) -> bool:
    return _have_same_type(current, saved) and torch.equal(current.cpu().to_dense(), saved.to_dense())
