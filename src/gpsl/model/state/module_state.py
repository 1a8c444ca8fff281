"""Saves and restores a module, with the non-persistent buffers that its `state_dict` lacks."""

from collections.abc import Mapping
from typing import Any

import torch

from gpsl.model.splitting.model_part import ModelPart
from gpsl.model.state.stored_aliases import remove_copies


def save_model_state(model: torch.nn.Module) -> dict[str, Any]:
    state = model.state_dict()
    buffers = {key: module._buffers[name] for key, (module, name) in _list_buffers(model).items()}
    return {
        "model": state,
        "has_unsplit_keys": isinstance(model, ModelPart),
        "has_own_aliases": True,
        "buffers": {key: buffer for key, buffer in buffers.items() if key not in state},
    }


def load_model_state(model: torch.nn.Module, tree: dict[str, Any], device: torch.device) -> None:
    """Load a half's saved state. A buffer may have been created or resized since it was saved."""
    for key in sorted(tree["buffers"].keys() - _list_buffers(model).keys()):
        module_name, _, name = key.rpartition(".")
        model.get_submodule(module_name).register_buffer(name, None, persistent=False)
    saved_buffers = tree["model"] | tree["buffers"]
    for key, (module, name) in _list_buffers(model).items():
        if key not in saved_buffers:
            # Format 1 omitted some buffers. Otherwise a discarded step has added it.
            if "attributes" in tree or "has_own_aliases" in tree:
                delattr(module, name)
            continue
        current, saved = module._buffers[name], saved_buffers[key]
        if current is None or saved is None or not _have_same_type(current, saved):
            module._buffers[name] = None if saved is None else saved.to(device)
        elif key in tree["buffers"] and not _are_equal(current, saved):
            current.detach().copy_(saved)
    load_state_dict(model, remove_copies(model, tree["model"]))


def load_state_dict(model: torch.nn.Module, values: Mapping[str, Any]) -> None:
    """Load `values` with the model's own `_metadata`, from which a layer reads its version."""
    state = model.state_dict()
    state.update(values)
    model.load_state_dict(state)


def _list_buffers(model: torch.nn.Module) -> dict[str, tuple[torch.nn.Module, str]]:
    """Unlike `named_buffers`, include the buffers that are None."""
    return {
        f"{prefix}.{name}".removeprefix("."): (module, name)
        for prefix, module in model.named_modules()
        for name, _ in module._buffers.items()  # That of a TorchScript module is not iterable.
    }


def _have_same_type(first: torch.Tensor, second: torch.Tensor) -> bool:
    return (first.shape, first.dtype, first.layout) == (second.shape, second.dtype, second.layout)


def _are_equal(current: torch.Tensor, saved: torch.Tensor) -> bool:
    return _have_same_type(current, saved) and torch.equal(current.cpu().to_dense(), saved.to_dense())
