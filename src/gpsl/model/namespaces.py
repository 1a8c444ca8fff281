"""Finds the attribute dictionaries of modules, optimizers, a Task, and the helper objects that they hold."""

import enum
import functools
import sys
import sysconfig
import types
from collections import deque
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from gpsl.model.model_part import list_model_parts

MAX_SEARCHED_ITEMS = 1000
"""A longer container holds samples, not helper objects."""

_WATCHED_MODULE_NAMES = {"training", "_forward_hooks", "_forward_pre_hooks", "_backward_hooks"}
_MODULE_NAMES = frozenset(vars(torch.nn.Module())) - _WATCHED_MODULE_NAMES
_OPTIMIZER_NAMES = frozenset({"defaults", "state", "param_groups", *Optimizer.__annotations__})
_SCALAR_TYPES = frozenset({types.NoneType, bool, float, str, bytes, torch.dtype})
_NUMPY_SCALAR_TYPES = np.floating | np.integer | np.bool_
_SEQUENCE_TYPES = (list, tuple, set, deque)
_SEARCHED_CONTAINER_TYPES = (dict, list, tuple)
_LIBRARY_DIRECTORIES = tuple(map(sysconfig.get_path, ("stdlib", "purelib", "platlib")))


class Namespace(NamedTuple):
    values: dict[str, Any]
    internal_names: frozenset[str] = frozenset()
    """PyTorch's own attributes, whose state is in a `state_dict`."""

    def list_items(self) -> list[tuple[str, Any]]:
        return [(name, self.values[name]) for name in sorted(self.values.keys() - self.internal_names)]


Namespaces = dict[str, Namespace]
"""By a path that is equal in every process."""


def is_plain_data(value: object, is_item: bool = False) -> bool:
    """Return whether `state_codec` can encode `value`. A parameter in a container is a reference instead."""
    if type(value) in _SCALAR_TYPES or isinstance(value, _NUMPY_SCALAR_TYPES):
        return True
    if type(value) is int:
        return abs(value) < 2**63
    if isinstance(value, torch.Tensor):
        is_dense = value.layout is torch.strided and not (value.is_meta or value.is_quantized)
        return is_dense and not (is_item and isinstance(value, torch.nn.Parameter))
    if type(value) is np.ndarray:
        return value.dtype.kind in "biufc" and value.dtype.isnative
    if isinstance(value, dict):
        value = [*value, *value.values()]
    return isinstance(value, _SEQUENCE_TYPES) and all(is_plain_data(item, True) for item in value)


def list_namespaces(roots: dict[str, object], task: object, halves: Iterable[torch.nn.Module]) -> Namespaces:
    """Return what `roots` reach. `task` and the modules of `halves` count only as roots."""
    namespaces: Namespaces = {}
    own_modules = {id(module) for half in halves for module in half.modules()}
    visited, task_package = {id(task), *own_modules}, _get_package(type(task))
    queue = deque(roots.items())
    while queue:
        path, owner = queue.popleft()
        if isinstance(owner, torch.nn.Module):
            namespaces[path] = Namespace(vars(owner), _MODULE_NAMES)
            kinds = ["_modules"] if id(owner) in own_modules else ["_modules", "_buffers", "_parameters"]
            for kind in kinds:
                if isinstance(members := vars(owner).get(kind), dict):  # TorchScript has wrappers instead.
                    namespaces[f"{path}.{kind}"] = Namespace(members)
        elif isinstance(owner, Optimizer):
            namespaces[path] = Namespace(vars(owner), _OPTIMIZER_NAMES)
        elif not isinstance(owner, _SEARCHED_CONTAINER_TYPES):
            namespaces[path] = Namespace(vars(owner))
        elif isinstance(owner, dict) and all(isinstance(key, str) for key in owner):
            namespaces[path] = Namespace(owner)
        for name, child in _iterate_children(owner, namespaces.get(path)):
            if id(child) not in visited and _is_searched(child, task_package):
                visited.add(id(child))
                queue.append((f"{path}.{name}" if path else str(name), child))
    return namespaces


def list_model_namespaces(model: torch.nn.Module, task: object) -> Namespaces:
    """The server half of a split model also has the attributes of the modules that contain the cut."""
    roots: dict[str, object] = dict(model.named_modules())
    parts = list_model_parts(model)
    for path, part in parts.items():
        if not part.is_client:
            roots |= {f"{path}<unsplit>{key}": module for key, module in part.cut.list_ancestors().items()}
    return list_namespaces(roots, task, [model, *(part.cut.model for part in parts.values())])


def _iterate_children(owner: Any, namespace: Namespace | None) -> Iterator[tuple[int | str, object]]:
    if namespace is None:
        yield from enumerate(owner.values() if isinstance(owner, dict) else owner)
    else:
        yield from namespace.list_items()
    if isinstance(owner, torch.nn.Module):
        yield from owner.named_children()


def _is_searched(value: object, task_package: str) -> bool:
    if isinstance(value, _SEARCHED_CONTAINER_TYPES):
        return 0 < len(value) <= MAX_SEARCHED_ITEMS and not is_plain_data(value)
    return _is_helper_class(type(value), task_package)  # type: ignore[arg-type]


@functools.lru_cache(1024)
def _is_helper_class(kind: type, task_package: str) -> bool:
    """A library's object, such as a log writer, may hold values that are valid only in its own process."""
    if issubclass(kind, torch.nn.Module | types.SimpleNamespace):
        return True
    if issubclass(kind, (Optimizer, LRScheduler, enum.Enum, type)) or not kind.__dictoffset__:
        return False
    package = _get_package(kind)
    path = getattr(sys.modules.get(package), "__file__", None) or ""
    is_library = package in (*sys.stdlib_module_names, "gpsl") or path.startswith(_LIBRARY_DIRECTORIES)
    return package == task_package != "gpsl" or not is_library


def _get_package(kind: type) -> str:
    return kind.__module__.partition(".")[0]
