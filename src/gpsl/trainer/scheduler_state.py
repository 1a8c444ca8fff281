"""Saves what a scheduler holds besides plain data: other schedulers, helpers and its functions' state."""

import enum
from collections.abc import Iterable, Set
from pathlib import PurePath
from typing import Any

import torch
from torch.optim.lr_scheduler import LRScheduler
from torch.utils._pytree import tree_leaves

from gpsl.model.namespaces import Namespaces, list_namespaces
from gpsl.model.object_kinds import WRAPPER_TYPES, is_helper_class, is_searched_module
from gpsl.model.task import Task
from gpsl.settings import Table

_OBJECT_KEY = "<object>"
_REFERENCE_TYPES = (Task, Table, torch.nn.Module, torch.optim.Optimizer, enum.Enum, PurePath)
"""Constants, and objects that are saved elsewhere."""


def save_scheduler(scheduler: LRScheduler | None, shared_ids: Set[int]) -> Any:
    """Omit the objects of `shared_ids`, which another store saves at another time."""
    return _encode_objects(scheduler.state_dict(), (id(scheduler),), shared_ids) if scheduler else None


def load_scheduler(scheduler: LRScheduler, state: Any) -> None:
    scheduler.load_state_dict(_decode_objects(state, scheduler.state_dict()))


def _encode_objects(value: Any, owner_ids: tuple[int, ...], shared_ids: Set[int]) -> Any:
    if type(value) is dict:
        return {
            key: _encode_objects(item, owner_ids, shared_ids)
            for key, item in value.items()
            if not callable(item)
        }
    if type(value) in (list, tuple):
        return type(value)(_encode_objects(item, owner_ids, shared_ids) for item in value)
    if id(value) in owner_ids or callable(value) or isinstance(value, _REFERENCE_TYPES):
        return {_OBJECT_KEY: None}
    if isinstance(value, LRScheduler):
        return {_OBJECT_KEY: _encode_objects(value.state_dict(), (*owner_ids, id(value)), shared_ids)}
    if is_helper_class(value.__class__) and not isinstance(value, dict | list | tuple | set):
        attributes = None if id(value) in shared_ids else getattr(value, "__dict__", None)
        return {_OBJECT_KEY: _encode_objects(attributes, (*owner_ids, id(value)), shared_ids)}
    return value


def _decode_objects(saved: Any, current: Any) -> Any:
    """Return `saved` with the objects of `current`, which get their saved state."""
    if type(saved) is dict and _OBJECT_KEY in saved:
        if (state := saved[_OBJECT_KEY]) and isinstance(current, LRScheduler):
            load_scheduler(current, state)
        elif state:
            vars(current).update(_decode_objects(state, vars(current)))
        return current
    if type(saved) is dict and isinstance(current, dict):
        return {key: _decode_objects(item, current.get(key)) for key, item in saved.items()}
    if type(saved) in (list, tuple) and isinstance(current, list | tuple) and len(saved) == len(current):
        return type(saved)(map(_decode_objects, saved, current))
    return saved


def list_scheduler_functions(scheduler: object, path: str = "scheduler") -> dict[str, object]:
    """Return them by path, with those of nested schedulers."""
    functions: dict[str, object] = {}
    for name, attribute in getattr(scheduler, "__dict__", {}).items():
        for index, value in enumerate(tree_leaves(attribute)):
            if isinstance(value, LRScheduler):
                functions |= list_scheduler_functions(value, f"{path}.{name}.{index}")
            elif isinstance(value, WRAPPER_TYPES) or (
                callable(value) and not isinstance(value, type) and _is_searched_callable(value)
            ):
                functions[f"{path}.{name}.{index}"] = value
    return functions


def list_scheduler_namespaces(
    functions: dict[str, object], task: object, halves: Iterable[torch.nn.Module], shared_ids: Set[int]
) -> Namespaces:
    """Omit the objects of `shared_ids`, which another store saves at another time."""
    namespaces: Namespaces = {}
    for path, namespace in list_namespaces(functions, task, halves).items():
        if id(namespace.owner) not in shared_ids:
            shared_names = {name for name, value in namespace.list_items() if id(value) in shared_ids}
            namespaces[path] = namespace._replace(internal_names=namespace.internal_names | shared_names)
    return namespaces


def list_base_rates(state: object, requires_functions: bool = False) -> list[float]:
    """Return each group's rate in a scheduler's `state`, or only in one that omits a function for each."""
    if not isinstance(state, dict) or (requires_functions and "lr_lambdas" not in state):
        return []
    return list(state.get("base_lrs", ()))


def _is_searched_callable(value: object) -> bool:
    return is_searched_module(getattr(value, "__module__", None) or "builtins")
