"""Loads `--initial-weights` into the two halves."""

import json

import safetensors.torch
import torch

from gpsl.errors import TaskError
from gpsl.model.export import CONVERTER_KEY, get_converter_name, read_header
from gpsl.model.loading import convert_task_errors
from gpsl.model.splitting.model_part import list_aliases
from gpsl.model.state.module_state import load_state_dict
from gpsl.model.task import Task
from gpsl.model.tensors import get_state_tensors

_PREFIXES = ("client.", "server.")
_Models = tuple[torch.nn.Module, ...]
_FileKeys = list[dict[str, str]]
"""For each half, the key in the file of each key of its `state_dict`."""


def load_weights_file(content: bytes, task: Task, *models: torch.nn.Module) -> None:
    """Load a safetensors file with prefixed keys, the halves' own keys, or the Task's exported keys."""
    tensors = safetensors.torch.load(content)
    if (read_header(content)[0].get("__metadata__") or {}).get(CONVERTER_KEY) == json.dumps(
        get_converter_name(task)
    ):
        raise TaskError(
            "this Task's export_state_dict has converted the file's values, so they are not the weights of "
            "its halves; use a file from `gpsl export --prefixed`"
        )
    # The states of 0.2.0 have an untrained copy of each client-side alias in the server half.
    for alias, key in list_aliases(models[0]).items():
        if f"client.{key}" in tensors and tensors.pop(f"server.{alias}", None) is not None:
            tensors[f"client.{alias}"] = tensors[f"client.{key}"]
    unused_keys = set(tensors)
    for model, keys in zip(models, _choose_file_keys(task, models, set(tensors)), strict=True):
        if missing_keys := [key for key in keys.values() if key not in unused_keys]:
            raise TaskError(
                f"the initial weights lack {len(missing_keys)} tensors, such as {missing_keys[0]!r}; "
                "a file from `gpsl export --prefixed` always has the expected keys"
            )
        load_state_dict(model, {key: tensors[file_key] for key, file_key in keys.items()})
        unused_keys -= set(keys.values())
    if unused_keys:
        raise TaskError(
            f"the initial weights have {len(unused_keys)} unknown tensors, such as {min(unused_keys)!r}"
        )


def _choose_file_keys(task: Task, models: _Models, present_keys: set[str]) -> _FileKeys:
    states = list(map(get_state_tensors, models))
    prefixed, plain = (
        _redirect_tied_keys(
            [{key: prefix + key for key in state} for prefix, state in zip(prefixes, states, strict=True)],
            models,
            present_keys,
        )
        for prefixes in (_PREFIXES, ("", ""))
    )
    for file_keys in (prefixed, plain):
        if _is_partition(file_keys, present_keys):
            return file_keys
    direct = prefixed if all(key.startswith(_PREFIXES) for key in present_keys) else plain
    # An export that only renames tensors is inverted by their identity.
    versions = {id(tensor): tensor._version for state in states for tensor in state.values()}
    with convert_task_errors("export_state_dict"):
        exported = task.export_state_dict(*map(dict, states))
    # An in-place operation increments `_version`.
    keys_by_id = {id(t): key for key, t in exported.items() if versions.get(id(t)) == t._version}
    if keys_by_id.keys() != versions.keys():
        return direct
    renamed = [{key: keys_by_id[id(tensor)] for key, tensor in state.items()} for state in states]
    renamed = _redirect_tied_keys(renamed, models, present_keys)
    return renamed if _is_partition(renamed, present_keys) else direct


def _redirect_tied_keys(file_keys: _FileKeys, models: _Models, present_keys: set[str]) -> _FileKeys:
    """`safetensors.torch.save_model` stores a tied tensor under only one of its keys."""
    redirected = []
    for keys, model in zip(file_keys, models, strict=True):
        state = model.state_dict(keep_vars=True)
        stored = {id(state[key]): file_key for key, file_key in keys.items() if file_key in present_keys}
        redirected.append(
            {
                key: file_key if file_key in present_keys else stored.get(id(state[key]), file_key)
                for key, file_key in keys.items()
            }
        )
    return redirected


def _is_partition(file_keys: _FileKeys, present_keys: set[str]) -> bool:
    return sorted(key for keys in file_keys for key in set(keys.values())) == sorted(present_keys)
