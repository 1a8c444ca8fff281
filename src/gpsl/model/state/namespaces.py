"""Finds the attribute dictionaries of modules, optimizers, a Task, and the helper objects that they hold."""

import functools
import gc
import types
from collections import deque
from collections.abc import Collection, Iterable, Iterator, MutableMapping
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from gpsl.model.checks.access_paths import list_instructions
from gpsl.model.object_kinds import (
    DATASET_STATE_NAMES,
    MAX_SEARCHED_ITEMS,
    WRAPPER_TYPES,
    has_names,
    is_additional_object,
    is_helper_class,
    is_process_local,
    is_searched_module,
    is_user_module,
    list_slot_names,
)
from gpsl.model.splitting.model_part import list_model_parts
from gpsl.model.task import Task

_WATCHED_MODULE_NAMES = {"training", "_forward_hooks", "_forward_pre_hooks", "_backward_hooks"}
_MODULE_NAMES = frozenset(vars(torch.nn.Module())) - _WATCHED_MODULE_NAMES
_OPTIMIZER_NAMES = frozenset({"defaults", "state", "param_groups", *Optimizer.__annotations__})
_SCALAR_TYPES = frozenset({types.NoneType, bool, float, str, bytes, torch.dtype})
_NUMPY_SCALAR_TYPES = np.floating | np.integer | np.bool_
_SEQUENCE_TYPES = (list, tuple, set, deque)
_SEARCHED_CONTAINER_TYPES = (dict, list, tuple)

AttributePath = tuple[str, str]
"""A namespace's path and a name."""


class ObjectAttributes(MutableMapping[str, Any]):
    """The attributes `names` of an object whose `__dict__` lacks them, is read-only, or has many others."""

    def __init__(self, owner: object, names: Collection[str]) -> None:
        self.owner, self._names = owner, names
        self._base_class: Any = type if isinstance(owner, type) else object  # It bypasses a frozen class.

    def __getitem__(self, name: str) -> Any:
        if isinstance(self.owner, type):
            return vars(self.owner)[name]
        try:
            return object.__getattribute__(self.owner, name)
        except (AttributeError, ValueError):  # An empty cell raises the latter.
            raise KeyError(name) from None

    def __setitem__(self, name: str, value: Any) -> None:
        self._base_class.__setattr__(self.owner, name, value)

    def __delitem__(self, name: str) -> None:
        self._base_class.__delattr__(self.owner, name)

    def __iter__(self) -> Iterator[str]:
        return filter(self.__contains__, self._names)

    def __len__(self) -> int:
        return sum(1 for _ in self)


class IndexedItems(dict[str, Any]):
    """The mutable plain data in a container of other objects. A restore can change it only in place."""

    def __init__(self, owner: object) -> None:
        super().__init__(
            (str(index), item)
            for index, item in enumerate(_list_members(owner))
            if isinstance(item, (dict, np.ndarray, torch.Tensor, *_SEQUENCE_TYPES))
            and is_plain_data(item, True)
        )
        self.owner = owner


class Namespace(NamedTuple):
    values: MutableMapping[str, Any]
    internal_names: frozenset[str] = frozenset()
    """PyTorch's own attributes, whose state is in a `state_dict`."""
    is_library_object: bool = False
    instance: object = None
    """The object that has these attributes."""

    @property
    def owner(self) -> object:
        """An object whose identity, unlike that of `values`, is the same in every search."""
        return getattr(self.values, "owner", self.values)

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
    visited = {id(task), *own_modules}
    queue = deque(roots.items())
    while queue:
        path, owner = queue.popleft()
        if isinstance(owner, torch.nn.Module):
            namespaces[path] = Namespace(vars(owner), _MODULE_NAMES, instance=owner)
            kinds = ["_modules"] if id(owner) in own_modules else ["_modules", "_buffers", "_parameters"]
            for kind in kinds:
                if isinstance(members := vars(owner).get(kind), dict):  # TorchScript has wrappers instead.
                    namespaces[f"{path}.{kind}"] = Namespace(members)
        elif isinstance(owner, Optimizer):
            namespaces[path] = Namespace(vars(owner), _OPTIMIZER_NAMES)
        else:
            namespaces[path] = Namespace(
                _get_attributes(owner), is_library_object=_is_library_object(owner, task), instance=owner
            )
        for name, child in _iterate_children(owner, namespaces[path]):
            if id(child) not in visited and is_searched_object(child, task):
                visited.add(id(child))
                queue.append((f"{path}.{name}" if path else str(name), child))
    return namespaces


def list_model_namespaces(model: torch.nn.Module, task: object) -> Namespaces:
    """The server half of a split model also has the attributes of the modules that contain the cut."""
    roots: dict[str, object] = dict(model.named_modules())
    for name, parameter in model.named_parameters():
        # The attributes of a wrapper subclass are its own data, which the `state_dict` has.
        if type(parameter).__torch_dispatch__ is torch.Tensor.__torch_dispatch__:
            roots[f"{name}.__dict__"] = vars(parameter)
    parts = list_model_parts(model)
    for path, part in parts.items():
        if not part.is_client:
            roots |= {f"{path}<unsplit>{key}": module for key, module in part.cut.list_ancestors().items()}
    return list_namespaces(roots, task, [model, *(part.cut.model for part in parts.values())])


def index_unnamed_objects(namespaces: Namespaces) -> dict[AttributePath, object]:
    """Return the members of sequences, bound methods and partial functions that are no plain data."""
    return {
        (key, str(index)): member
        for key, namespace in namespaces.items()
        if isinstance(namespace.values, IndexedItems)
        for index, member in enumerate(_list_members(namespace.owner))
        if not is_plain_data(member)
    }


def _get_attributes(owner: Any) -> MutableMapping[str, Any]:
    if isinstance(owner, ObjectAttributes) or (isinstance(owner, dict) and has_names(owner)):
        return owner
    if isinstance(owner, (*_SEARCHED_CONTAINER_TYPES, *WRAPPER_TYPES)):
        return IndexedItems(owner)
    if isinstance(owner, types.CellType):
        return ObjectAttributes(owner, ["cell_contents"])
    if _is_step_dataset(owner):
        return ObjectAttributes(owner, DATASET_STATE_NAMES[type(owner)])
    values = getattr(owner, "__dict__", {})
    if isinstance(owner, types.FunctionType):
        has_mutable_default = any(isinstance(value, list | dict) for value in owner.__defaults__ or ())
        return ObjectAttributes(owner, [*values, "__defaults__"]) if has_mutable_default else values
    slot_names = list_slot_names(type(owner))  # type: ignore[arg-type]
    return ObjectAttributes(owner, [*values, *slot_names]) if slot_names else values


def _list_members(owner: Any) -> Iterable[object]:
    if isinstance(owner, WRAPPER_TYPES):
        return gc.get_referents(owner)
    return list(owner.values() if isinstance(owner, dict) else owner)


def _iterate_children(owner: Any, namespace: Namespace) -> Iterator[tuple[int | str, object]]:
    is_indexed = isinstance(namespace.values, IndexedItems)
    yield from enumerate(_list_members(owner)) if is_indexed else namespace.list_items()
    if isinstance(owner, torch.nn.Module):
        yield from owner.named_children()
    elif isinstance(owner, Optimizer):
        yield from (
            (name, vars(owner).get(f"_optimizer_step_{name}")) for name in ("pre_hooks", "post_hooks")
        )
    elif isinstance(owner, types.FunctionType):
        yield from _iterate_cells(owner)


def _iterate_cells(function: types.FunctionType) -> Iterator[tuple[str, types.CellType]]:
    """Omit the constants, which may differ in a continued run, and the references to parameters."""
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        value = ObjectAttributes(cell, ()).get("cell_contents")
        is_constant = isinstance(value, int | float | str | type | torch.nn.Parameter | None)
        if not is_constant or name in _list_assigned_cells(function.__code__):
            yield name, cell


@functools.lru_cache(1024)
def _list_assigned_cells(code: types.CodeType) -> set[str]:
    return {item.argval for item in list_instructions(code) if item.opname == "STORE_DEREF"}


def is_searched_object(value: object, task: object) -> bool:
    if isinstance(value, _SEARCHED_CONTAINER_TYPES):
        return 0 < len(value) <= MAX_SEARCHED_ITEMS and not is_plain_data(value)
    if isinstance(value, types.FunctionType):
        wrapped = vars(value).get("__wrapped__")  # As by `torch.no_grad()`.
        return is_searched_module(value.__globals__.get("__name__", "builtins")) or (
            wrapped is not None and wrapped is not value and is_searched_object(wrapped, task)
        )
    if isinstance(value, LRScheduler):
        return is_additional_object(value)
    if not is_helper_class(type(value)):  # type: ignore[arg-type]
        return isinstance(value, (types.CellType, *WRAPPER_TYPES)) or _is_step_dataset(value)
    return not (_is_library_object(value, task) and is_process_local(value, task))


def _is_step_dataset(value: object) -> bool:
    return type(value) in DATASET_STATE_NAMES and not isinstance(value, Task)


def _is_library_object(value: object, task: object) -> bool:
    module_name = type(value).__module__
    return is_searched_module(module_name) and not is_user_module(module_name, type(task))  # type: ignore[arg-type]
