"""Watches the flags, numbers and small tensors that the `forward` of some modules can read.

The trainer never runs the client-side layers, and the clients receive only their `state_dict`. So a change
that the trainer's code makes to any other value that those layers read would not take effect.
"""

import dis
import enum
import functools
import inspect
import types
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, Self

import numpy as np
import torch
from torch import nn

from gpsl.model.object_kinds import MAX_SEARCHED_ITEMS, is_helper_class, is_searched_module

_SCALAR_TYPES = (bool, int, float, str, types.NoneType, np.generic, enum.Enum, torch.dtype)
_HOOK_NAMES = ("_forward_hooks", "_forward_pre_hooks", "_backward_hooks", "_backward_pre_hooks")

_Children = Iterable[tuple[str, object]]


class ReadValues:
    def __init__(self, modules: Mapping[str, nn.Module], functions: Iterable[object] = ()) -> None:
        """`modules` is by path, and includes the submodules. `functions` are searched as their code is."""
        self._modules = modules
        self._names = {"forward", "__call__", "training"}
        self._excluded_names: set[str] = set()
        """The attribute names that the code assigns itself or fills, as for a cache."""
        self._namespaces: dict[int, tuple[str, Mapping[str, Any]]] = {}
        self._parameters = {
            f"{path}.{name}.requires_grad": parameter
            for path, module in modules.items()
            for name, parameter in module.named_parameters(recurse=False)
        }
        self._find_namespaces(functions)
        self._names -= self._excluded_names
        self._initial_values = self._describe_values()

    def __deepcopy__(self, memo: object) -> Self:
        return self

    def list_changes(self) -> dict[str, str | None]:
        """Return, by path, a description of each value that has changed since construction."""
        values = self._describe_values()
        changed_items = values.items() ^ self._initial_values.items()
        return {path.lstrip("."): values.get(path) for path, _ in sorted(changed_items)}

    def has_name(self, name: str) -> bool:
        return name in self._names

    def _describe_values(self) -> dict[str, str]:
        values = {path: str(parameter.requires_grad) for path, parameter in self._parameters.items()}
        for path, namespace in self._namespaces.values():
            for name in namespace.keys() & self._names:
                if description := describe_value(namespace[name]):
                    values[f"{path}.{name}"] = description
        for path, module in self._modules.items():
            values[f"{path}.<hooks>"] = str([len(vars(module).get(name, ())) for name in _HOOK_NAMES])
        return values

    def _find_namespaces(self, functions: Iterable[object]) -> None:
        """Code obtains a value only through the names and the strings in its code objects."""
        visited: dict[int, object] = {id(module): module for module in self._modules.values()}
        tensors = [tensor for module in self._modules.values() for tensor in _list_state_tensors(module)]
        storages = {tensor.untyped_storage() for tensor in tensors if _is_dense_tensor(tensor)}
        pending = [child for item in self._modules.items() for child in self._visit_module(*item)]
        pending += [("self", function) for function in functions]
        while pending:
            for path, value in pending:
                if id(value) not in visited:
                    visited[id(value)] = value
                    pending += self._visit_value(path, value)
            pending = []
            for path, namespace in self._namespaces.values():
                for name in sorted(namespace.keys() & self._names):
                    value = namespace[name]
                    if (type(value) is list and not value) or (
                        _is_dense_tensor(value) and value.untyped_storage() in storages
                    ):
                        self._excluded_names.add(name)
                    elif id(value) not in visited:
                        pending.append((f"{path}.{name}", value))

    def _visit_module(self, path: str, module: nn.Module) -> _Children:
        self._add_namespace(path, vars(module))
        if module._non_persistent_buffers_set:
            self._add_namespace(path, module._buffers)
        hooks = (hook for name in _HOOK_NAMES for hook in vars(module).get(name, {}).values())
        return [(path, value) for value in (type(module), *hooks)]

    def _visit_value(self, path: str, value: Any) -> _Children:
        kind: Any = type(value)
        children: Iterable[object] = ()
        if kind is types.FunctionType:
            return self._visit_function(value)
        if kind is types.MethodType:
            children = value.__func__, value.__self__
        elif kind in (property, staticmethod, classmethod):
            children = [value.fget if kind is property else value.__func__]
        elif kind is functools.partial:
            children = value.func, *value.args, *value.keywords.values()
        elif kind in (list, tuple):
            children = value[:MAX_SEARCHED_ITEMS]
        elif issubclass(kind, dict):
            self._add_namespace(path, value)
        elif issubclass(kind, type):
            for cls in value.__mro__:
                is_layer = cls is not nn.Module and cls.__module__.startswith("torch.nn.modules.")
                if is_layer or is_searched_module(cls.__module__):
                    self._namespaces.setdefault(id(cls), (cls.__qualname__, vars(cls)))
            if issubclass(value, torch.autograd.Function):
                self._names.add("backward")
        elif is_searched_module(value.__name__) if inspect.ismodule(value) else is_helper_class(kind):
            self._add_namespace(path, getattr(value, "__dict__", {}))
            # Another module, such as the parent, has values but runs no client-side code.
            children = () if isinstance(value, nn.Module) else [kind]
        return [(path, child) for child in children]

    def _visit_function(self, function: types.FunctionType) -> Iterator[tuple[str, object]]:
        instructions = list(list_instructions(function.__code__))
        strings = {x.argval for x in instructions if x.opname == "LOAD_CONST" and isinstance(x.argval, str)}
        self._names |= strings | {x.argval for x in instructions if x.opcode in dis.hasname}
        for instruction in instructions:
            if instruction.opname in ("STORE_ATTR", "STORE_GLOBAL"):
                self._excluded_names.add(instruction.argval)
            elif instruction.opname == "STORE_SUBSCR":
                self._excluded_names |= strings
        if is_searched_module(module_name := function.__globals__.get("__name__", "builtins")):
            self._add_namespace(module_name, function.__globals__)
        for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
            if cell != types.CellType():
                yield name, cell.cell_contents

    def _add_namespace(self, path: str, namespace: Mapping[str, Any]) -> None:
        self._namespaces.setdefault(id(namespace), (path, namespace))


def describe_value(value: Any) -> str:
    """Return a text that changes with a scalar or a constant tensor, but not with the processor's rounding.

    It is empty for any other value.
    """
    if isinstance(value, _SCALAR_TYPES):
        return repr(value)
    if type(value) in (list, tuple):
        return ",".join(filter(None, map(describe_value, value[:MAX_SEARCHED_ITEMS])))
    if type(value) is not torch.Tensor:
        return ""
    with torch._C.DisableTorchFunction():  # `item` also prevents a replay, which would skip this code.
        if not _is_dense_tensor(value) or value.is_complex():
            return ""
        values = value.detach().float()
        return " ".join(f"{part.sum().item():.4g}" for part in (values.clamp(min=0), values.clamp(max=0)))


def iterate_code_objects(code: object) -> Iterator[types.CodeType]:
    """Yield `code` and the code objects of its nested functions, or nothing if it is no code object."""
    if isinstance(code, types.CodeType):
        yield code
        for constant in code.co_consts:
            yield from iterate_code_objects(constant)


def list_instructions(code: types.CodeType) -> list[dis.Instruction]:
    """Include those of nested functions."""
    return [item for nested in iterate_code_objects(code) for item in dis.get_instructions(nested)]


def _is_dense_tensor(value: object) -> bool:
    return (
        isinstance(value, torch.Tensor)
        and value.layout is torch.strided
        and not (value.is_meta or value.is_quantized)
    )


def _list_state_tensors(module: nn.Module) -> list[torch.Tensor]:
    buffers = module.named_buffers(recurse=False)
    persistent = (buffer for name, buffer in buffers if name not in module._non_persistent_buffers_set)
    return [*module.parameters(recurse=False), *persistent]
