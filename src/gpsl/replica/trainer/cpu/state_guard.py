"""Detects any change of the Python state on which a piece of a Task's code can depend.

Code obtains a value only through the names in its code objects. So the search starts at the given objects and
follows every such name through attributes, globals and closures. Every value that it reaches must be a
constant, a container, a tensor, a PyTorch operator, or a function or object that passes the same search.
The code is then a function of the values found, and repeats its operations for as long as they are unchanged.
A clock, a random generator, an iterator, a file or anything unknown raises `CaptureError`.
"""

import builtins
import dis
import functools
import math
import operator
import types
from collections import OrderedDict, deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from itertools import chain, repeat
from typing import Any

import torch
from torch import nn

from gpsl.model.private_generators import iterate_code_objects
from gpsl.model.splitting.model_part import Cut, ModelPart, has_state


class CaptureError(Exception):
    """The step must run eagerly, for the reason in the message."""


_MISSING = object()
_MAX_VALUE_COUNT = 20_000
_CONSTANT_TYPES = (
    *(types.NoneType, types.EllipsisType, bool, int, float, str, bytes, range),
    *(torch.dtype, torch.device, torch.memory_format, torch.Size),
)
_CONTAINER_TYPES = (list, set, dict, OrderedDict)
_PURE_CALLABLES = (
    *(abs, all, any, bool, dict, divmod, enumerate, float, int, isinstance, len, list, map, max, min, pow),
    *(range, reversed, round, slice, sorted, str, sum, super, tuple, zip, torch.Tensor, torch.no_grad),
)
_OPERATOR_MODULES = (math.__name__, "torch", "torch._C._nn", "torch._C._linalg", "torch._C._special")
_TRUSTED_MODULES = ("torch.nn.modules.", "torch.nn.functional", "torch.functional", "torch._jit_internal")
"""The modules whose functions depend only on their arguments and on the global module hooks."""
_SIDE_EFFECT_INSTRUCTIONS = ("STORE_ATTR", "STORE_GLOBAL", "DELETE_ATTR", "DELETE_GLOBAL", "IMPORT_NAME")
_UNRECORDED_TENSOR_NAMES = frozenset(
    {"tolist", "numpy", "data_ptr", "storage", "untyped_storage", "apply_", "map_", "_version"}
    | {"grad", "grad_fn", "retain_grad", "zero_grad", "backward", "tensor_split"}
)
"""The methods that access a tensor's values or gradient without an operator that a tape could record."""
_CONSTRUCTION_NAMES = frozenset(
    {"__init__", "__new__", "__init_subclass__", "__class_getitem__", "__setstate__", "__getnewargs__"}
    | {"__repr__", "__setattr__", "__delattr__", "__eq__", "__hash__", "__post_init__", "__replace__"}
    | {"__annotate__", "__annotate_func__"}  # From Python 3.14 on, a function computes the annotations.
)
_get_tensor_state = operator.attrgetter("requires_grad", "_backward_hooks", "_post_accumulate_grad_hooks")


def _list_global_hooks() -> list[object]:
    return [value for key, value in vars(nn.modules.module).items() if key.startswith("_global_")]


class StateGuard:
    """A snapshot of the state that calls of `roots` can read."""

    def __init__(self, *roots: object, called_code: Collection[types.CodeType] | None = None) -> None:
        """With `called_code`, other functions are not searched. The present state must not call them."""
        self._called_code = called_code
        self.skipped_code: set[types.CodeType] = set()
        self.tensors: list[torch.Tensor] = []
        self._visited: dict[int, object] = {}
        self._names = {"__getattr__"}
        self._member_names: set[str] = {"forward"}
        """Followed like `_names`, except in Python modules."""
        self._namespaces: dict[int, tuple[Mapping[str, Any], bool]] = {}
        self._getters: list[Callable[[str, object], object]] = []
        self._keys: list[str] = []
        self._containers: list[Collection[object]] = []
        self._cells: list[types.CellType] = []
        self._assigned_cells: list[types.CellType] = []
        self._mode_changes: dict[Cut, object] = {}

        pending = deque([*roots, *_list_global_hooks()])
        followed: set[tuple[int, str]] = set()
        while pending:
            while pending:
                pending.extend(self._visit_value(pending.popleft()))
            all_names = self._names | self._member_names
            for owner_id, (namespace, is_module) in self._namespaces.items():
                for name in namespace.keys() & (self._names if is_module else all_names):
                    if (owner_id, name) not in followed:
                        followed.add((owner_id, name))
                        pending.append(self._watch_entry(namespace, name))

        self._filled_containers = list(filter(None, self._containers))
        # A namespace's length reveals a new attribute.
        self._containers += [namespace for namespace, _ in self._namespaces.values()]
        self._lengths = list(map(len, self._containers))
        self._values = list(self._read_values())
        self._aliases = [tensor.detach() for tensor in self.tensors]
        self._tensor_states = list(map(_get_tensor_state, self.tensors))

    def is_unchanged(self) -> bool:
        return (
            self._lengths == list(map(len, self._containers))
            and all(map(operator.is_, self._read_values(), self._values))
            and all(map(torch.Tensor.is_set_to, self.tensors, self._aliases))
            and self._tensor_states == list(map(_get_tensor_state, self.tensors))
            and all(cut.list_mode_changes() == changes for cut, changes in self._mode_changes.items())
        )

    @property
    def mutable_values(self) -> list[object]:
        """The lists, sets, dicts and closure cells that the code can change."""
        values = self._visited.values()
        containers = [value for value in values if type(value) in _CONTAINER_TYPES]
        if not any(
            type(v) is types.FunctionType and v.__globals__ is vars(nn.modules.module) for v in values
        ):
            containers = [value for value in containers if id(value) not in map(id, _list_global_hooks())]
        return [*containers, *self._assigned_cells]

    def reads_any(self, values: Iterable[object]) -> bool:
        return not {*self._visited, *map(id, self._cells)}.isdisjoint(map(id, values))

    def _read_values(self) -> Iterator[object]:
        return chain(
            map(operator.call, self._getters, self._keys, repeat(_MISSING)),
            chain.from_iterable(self._filled_containers),
            map(operator.attrgetter("cell_contents"), self._cells),
        )

    def _add_namespace(self, owner: object) -> None:
        self._namespaces[id(owner)] = vars(owner), isinstance(owner, types.ModuleType)

    def _watch_entry(self, namespace: Mapping[str, Any], name: str) -> object:
        self._getters.append(namespace.get)
        self._keys.append(name)
        return namespace.get(name)

    def _visit_value(self, value: Any) -> Iterable[object]:
        """Watch `value`, and return the values that code can reach from it without a name."""
        kind = type(value)
        if kind in _CONSTANT_TYPES or id(value) in self._visited or any(value is f for f in _PURE_CALLABLES):
            return ()
        self._visited[id(value)] = value
        if len(self._visited) + len(self._containers) > _MAX_VALUE_COUNT:
            raise CaptureError(f"it can read more than {_MAX_VALUE_COUNT} objects")
        if kind in (tuple, frozenset):
            return list(value)
        if kind in _CONTAINER_TYPES:
            if len(value) > _MAX_VALUE_COUNT:
                raise CaptureError(f"it can read a {kind.__name__} of {len(value)} items")
            views = [value, value.values()] if isinstance(value, dict) and value else [value]
            self._containers += views
            return list(chain.from_iterable(views))
        if kind in (torch.Tensor, nn.Parameter):
            if value.layout != torch.strided or _get_tensor_state(value)[1:] != (None, None):
                raise CaptureError("a tensor is sparse or has a hook")
            self.tensors.append(value)
            self._add_namespace(value)
            return ()
        if kind is types.BuiltinFunctionType and value.__module__ in _OPERATOR_MODULES:
            return ()
        if kind is types.FunctionType:
            return self._visit_function(value)
        if kind is types.MethodType:
            return value.__func__, value.__self__
        if kind in (staticmethod, classmethod):
            return (value.__func__,)
        if kind is property:
            return (value.fget,)
        if kind is functools.partial:
            return value.func, value.args, value.keywords
        if kind is types.ModuleType:
            if value is torch:  # Its __getattr__ imports submodules.
                self._visited[id(torch.__getattr__)] = torch.__getattr__
            self._add_namespace(value)
            return ()
        if isinstance(value, type) and (value is nn.Module or value.__module__.startswith(_TRUSTED_MODULES)):
            return ()
        if kind is ModelPart and not value.is_client:
            return self._visit_server_half(value)
        return self._visit_instance(value)

    def _visit_server_half(self, part: ModelPart) -> Iterable[object]:
        """A server half only calls its unsplit model, and passes no input to the client-side layers."""
        self._mode_changes[part.cut] = part.cut.list_mode_changes()
        layers = filter(has_state, part.cut.list_skipped_modules())
        ignored = (*layers, part.cut, part.aliases, part._state_dict_hooks)
        self._visited |= {id(value): value for value in ignored}
        return vars(part), part.cut.model

    def _visit_instance(self, instance: object) -> Iterable[object]:
        classes = [cls for cls in type(instance).__mro__ if cls not in (object, types.SimpleNamespace)]
        if isinstance(instance, type) or not hasattr(instance, "__dict__"):
            raise CaptureError(f"it can use {getattr(instance, '__name__', type(instance).__name__)}")
        for cls in classes:
            if id(cls) not in self._namespaces:
                self._add_namespace(cls)
                self._member_names |= {
                    name
                    for name, attribute in vars(cls).items()
                    if name.startswith("__") and callable(attribute) and name not in _CONSTRUCTION_NAMES
                }
        if isinstance(instance, nn.Module):  # PyTorch's own code reads its attributes.
            return (vars(instance),)
        self._add_namespace(instance)
        return ()

    def _visit_function(self, function: types.FunctionType) -> Iterable[object]:
        if function.__globals__.get("__name__", "").startswith(_TRUSTED_MODULES):
            self._member_names.update(
                name for name in function.__code__.co_names if not name.startswith("__")
            )
            return ()
        if self._called_code is not None and function.__code__ not in self._called_code:
            self.skipped_code.add(function.__code__)
            self._add_namespace(function)
            return ()
        values: list[object] = [function.__defaults__, function.__kwdefaults__]
        for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
            if name != "__class__":  # That cell serves `super()`, and the instance leads to all its classes.
                self._cells.append(cell)
                values.append(cell.cell_contents)
        for instruction in chain.from_iterable(
            map(dis.get_instructions, iterate_code_objects(function.__code__))
        ):
            name = instruction.argval
            if instruction.opname in _SIDE_EFFECT_INSTRUCTIONS:
                raise CaptureError(f"{function.__qualname__} assigns or imports {name}")
            if instruction.opname in ("STORE_DEREF", "DELETE_DEREF"):
                self._assigned_cells += function.__closure__ or ()
            elif instruction.opname == "LOAD_GLOBAL":
                values.append(self._watch_entry(function.__globals__, name))
                if name not in function.__globals__:
                    values.append(vars(builtins).get(name))
            elif instruction.opcode in dis.hasname:
                if name in _UNRECORDED_TENSOR_NAMES or name.startswith("__"):
                    raise CaptureError(f"{function.__qualname__} uses {name}")
                self._names.add(name)
        self._add_namespace(function)
        return [value for value in values if not (isinstance(value, type) and issubclass(value, Exception))]
