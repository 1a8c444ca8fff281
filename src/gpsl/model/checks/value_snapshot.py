"""Records the present content of every value that some methods of a Task can read, without calling them.

Each `AccessPath` of their code is resolved as far as possible. A function at its end is searched in turn, and
data is recorded whole. If the code passes on the Task, a class, a module or another object of the user, each
path from an unknown object counts as read from that object.
"""

import contextlib
import functools
import importlib.util
import inspect
import logging
import os
import random
import sys
import types
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch

from gpsl.model.checks.access_paths import Access, has_assignment, list_access_paths, list_imported_modules
from gpsl.model.checks.cached_calls import list_cached_calls
from gpsl.model.object_kinds import is_helper_class
from gpsl.model.tensors import encode_tensor
from gpsl.protocol.checksum import compute_checksum, split_bytes

_IMPLICIT_PATHS = [
    (Access("method", name),)
    for name in (
        *("__init__", "__post_init__", "__call__", "__getitem__", "__len__"),
        *("forward", "backward", "train", "step", "get_lr"),
    )
]
"""The methods that Python and PyTorch call on the objects that a Task builds."""
_REFLECTION_NAMES = frozenset({"getattr", "hasattr", "vars", "globals", "__dict__"})
_UNRECORDED_TYPES = (
    random.Random,
    np.random.Generator,
    np.random.RandomState,
    torch.Generator,
    logging.Logger,
)
"""The types whose values are not recorded, because each process has its own."""
_MISSING = object()

_Getter = Callable[..., object]


class RecordedValue(NamedTuple):
    expression: str
    content: object


class ValueSnapshot:
    def __init__(
        self,
        task: object,
        method_names: Iterable[str],
        module_names: Collection[str],
        get_module: Callable[[str], types.ModuleType | None] = sys.modules.get,
    ) -> None:
        """Search the code in `module_names`. `get_module` resolves an import statement in a function."""
        self.values: dict[object, RecordedValue] = {}
        self.getters: dict[object, Callable[[], object]] = {}
        """The cached properties, and the functions without arguments that may fill a cache."""
        self.cached_calls: dict[object, functools.partial[object]] = {}
        """Calls that each return an entry of a `functools.lru_cache` function. `values` has the same key."""
        self._dictionaries: dict[object, list[dict[Any, object]]] = {}
        """By a path's key, those on that path."""
        self._readers: dict[int, set[_Getter | None]] = {}
        """By a dictionary's id. None stands for any code that fills no cache."""
        self._task, self._module_names, self._get_module = task, module_names, get_module
        self._unresolved_paths: dict[Sequence[Access], None] = {}
        """The access paths that begin with an attribute whose owner is unknown."""
        self._owners: list[object] = []
        self._contents: dict[int, tuple[object, object]] = {}
        self._visited_functions: set[object] = set()
        for name in method_names:
            self._read_path(task, [Access("attribute", name)])
        value_count = 0
        while value_count < len(self.values):
            value_count = len(self.values)
            for owner in self._owners:
                is_task = owner is task or self._is_task_class(owner)
                for path in (*self._unresolved_paths, *(() if is_task else _IMPLICIT_PATHS)):
                    # The attributes of any other instance are recorded with it.
                    if (
                        is_task
                        or isinstance(owner, type | types.ModuleType)
                        or hasattr(type(owner), str(path[0].key))
                    ):
                        self._read_path(owner, path)

    def list_changes(self, earlier: "ValueSnapshot") -> list[str]:
        """Return the expressions whose content differs from that in `earlier`."""
        pairs = (
            (self.values[key], earlier.values[key]) for key in self.values.keys() & earlier.values.keys()
        )
        return sorted(
            {min(new.expression, old.expression) for new, old in pairs if new.content != old.content}
        )

    def has_equal_content(self, value: object, other_value: object) -> bool:
        return self._record_content(value) == self._record_content(other_value)

    def list_caches(self) -> list[tuple[dict[Any, object], _Getter]]:
        """Return each dictionary that only one function reads and may fill, with that function."""
        caches = {id(value): value for values in self._dictionaries.values() for value in values}
        readers = self._readers.items()
        return [(caches[key], getter) for key, (getter, *others) in readers if getter and not others]

    def _read_path(
        self, root: Any, accesses: Sequence[Access], root_name: str = "", getter: _Getter | None = None
    ) -> None:
        if (key := (id(root), *accesses)) not in self.values:
            self._record_path(key, root, accesses, root_name)
        for dictionary in self._dictionaries.get(key, ()):
            self._readers.setdefault(id(dictionary), set()).add(getter)

    def _record_path(self, key: object, root: Any, accesses: Sequence[Access], root_name: str) -> None:
        self.values[key] = RecordedValue("", None)
        value, expression = root, root_name or self._get_name(root)
        for index, access in enumerate(accesses):
            if access == ("method", "append") and type(value) is list:
                return
            child = self._read_child(value, access)
            if child is _MISSING or (child is value and not inspect.ismodule(value)):
                self._add_unresolved_paths(accesses[index + 1 :])
            if child is value:
                break
            value, expression = child, expression + str(access) * (type(value) is not types.CellType)
            if isinstance(value, dict):
                self._dictionaries.setdefault(key, []).append(value)
        self.values[key] = RecordedValue(expression, self._record_content(value))

    def _get_name(self, owner: object) -> str:
        if isinstance(owner, type | types.ModuleType):
            return owner.__name__
        return "self" if owner is self._task else type(owner).__name__

    def _read_child(self, owner: Any, access: Access) -> object:
        """Return `owner` itself if the access may read any part of it."""
        if access.kind == "item":
            if self._is_user_object(owner):
                self._read_path(owner, [Access("method", "get")])
            if isinstance(owner, dict):
                return dict.get(owner, access.key, _MISSING)
            is_index = isinstance(owner, list | tuple) and access.key in range(len(owner))
            return owner[access.key] if is_index else owner
        name = str(access.key)
        if name in ("__class__", "__dict__") or (inspect.ismodule(owner) and not self._is_user_object(owner)):
            return owner
        if name in getattr(owner, "__dict__", ()) and not isinstance(owner, type):
            return vars(owner)[name]
        if not self._is_user_object(owner):
            with contextlib.suppress(Exception):  # A tokenizer's size does not depend on its other state.
                if isinstance(scalar := len(owner) if name == "__len__" else getattr(owner, name), int | str):
                    return scalar
        value: Any = inspect.getattr_static(owner, name, _MISSING)
        if value is _MISSING:
            return value if self._is_user_object(owner) and not hasattr(type(owner), "__getattr__") else owner
        if isinstance(owner, types.CellType) or (
            inspect.ismemberdescriptor(value) and self._is_user_object(owner)
        ):
            with contextlib.suppress(AttributeError, ValueError):
                return getattr(owner, name)
        receiver = owner
        if isinstance(value, functools.cached_property):
            self.getters[id(owner), name] = functools.partial(getattr, owner, name)
            value = value.func
        elif isinstance(value, property):
            value = value.fget
        elif isinstance(value, classmethod):
            value, receiver = value.__func__, owner if isinstance(owner, type) else type(owner)
        elif isinstance(value, staticmethod) or not hasattr(type(value), "__get__"):
            return value
        elif self._is_task_class(owner):
            receiver = self._task
        if self._search_function(value, receiver):
            return _MISSING
        return value if owner is self._task or isinstance(owner, type) else owner

    def _search_function(self, function: Any, receiver: object = _MISSING) -> bool:
        """Return whether `function`, or one that it wraps, is the user's. `receiver` is its `self`."""
        is_wrapper = hasattr(function, "__wrapped__") and self._search_function(
            function.__wrapped__, receiver
        )
        key, arguments = (function, id(receiver)), [] if receiver is _MISSING else [receiver]
        is_cached = is_wrapper and isinstance(function, functools._lru_cache_wrapper)
        if is_cached and len(inspect.signature(function).parameters) == len(arguments):
            self.getters[key] = functools.partial(function, *arguments)
        for cache_key, call in list_cached_calls(function).items() if is_cached else ():
            self.cached_calls[key, cache_key] = call
            self.values[key, cache_key] = RecordedValue(
                f"{function.__name__}()", self._record_content(call())
            )
        module_name = function.__globals__.get("__name__", "") if inspect.isfunction(function) else ""
        if module_name not in self._module_names:
            return is_wrapper
        if key in self._visited_functions:
            return True
        self._visited_functions.add(key)
        code = function.__code__
        is_bound = not isinstance(receiver, type) or code.co_varnames[:1] == ("cls",)
        getter = functools.partial(function, *arguments) if is_bound and has_assignment(code) else None
        if getter and code.co_argcount == len(arguments):
            self.getters[key] = getter
        module = sys.modules.get(module_name)
        cells = dict(zip(code.co_freevars, function.__closure__ or (), strict=True))
        for scope, variable, accesses in list_access_paths(code):
            if scope == "global":
                self._read_path(module, [Access("attribute", variable), *accesses], getter=getter)
            elif scope == "local" and variable in cells:
                self._read_path(cells[variable], [Access("attribute", "cell_contents"), *accesses], variable)
            elif scope == "local" and arguments and code.co_argcount and variable == code.co_varnames[0]:
                self._read_path(receiver, accesses, getter=getter)
            else:
                self._add_unresolved_paths(accesses)
        if not code.co_argcount:
            self._record_content(arguments)
        defaults = self._record_content((function.__defaults__, function.__kwdefaults__))
        self.values[key] = RecordedValue(f"a default argument of {function.__qualname__}", defaults)
        self._search_indirect_reads(function, receiver)
        return True

    def _search_indirect_reads(self, function: types.FunctionType, receiver: object) -> None:
        """Follow `super()`, `getattr` and `os.environ` with a constant name, and the import statements."""
        code = function.__code__
        if "super" in code.co_names:
            for cls in (receiver if isinstance(receiver, type) else type(receiver)).__mro__:
                for name in code.co_names:
                    self._search_function(vars(cls).get(name), receiver)
        names = [constant for constant in code.co_consts if isinstance(constant, str)]
        for name in names if {"environ", "getenv"}.intersection(code.co_names) else ():
            self.values[name] = RecordedValue(f"os.environ[{name!r}]", os.environ.get(name))
        if _REFLECTION_NAMES.intersection(code.co_names):
            self._unresolved_paths |= {(Access("attribute", name),): None for name in names}
        if "globals" in code.co_names:
            self._record_content(sys.modules.get(function.__module__))
        for name in list_imported_modules(code):
            with contextlib.suppress(Exception):  # The function reports it.
                name = importlib.util.resolve_name(name, function.__globals__.get("__package__"))
                self._record_content(name in self._module_names and self._get_module(name))

    def _add_unresolved_paths(self, accesses: Sequence[Access]) -> None:
        """`x.mean()` refers to a tensor, and not to a Task's statistics."""
        for index, (kind, key) in enumerate(accesses):
            if kind == "attribute" or (kind == "method" and not hasattr(torch.Tensor, str(key))):
                self._unresolved_paths[tuple(accesses[index:])] = None

    def _is_task_class(self, value: object) -> bool:
        return isinstance(value, type) and value in type(self._task).__mro__

    def _is_user_object(self, value: object) -> bool:
        if inspect.ismodule(value):
            return any(f"{name}.".startswith(f"{value.__name__}.") for name in self._module_names)
        classes = (value if isinstance(value, type) else type(value)).__mro__
        return any(cls.__module__ in self._module_names for cls in classes)

    def _record_content(self, value: Any) -> object:
        """Return a value that is equal for equal content, and that no later change affects."""
        if isinstance(value, int | float | str | types.NoneType | np.generic):
            return value if value == value else "NaN"
        if id(value) not in self._contents:
            self._contents[id(value)] = value, None  # For a cycle.
            if self._is_user_object(value):
                self._owners.append(value)
            self._contents[id(value)] = value, self._describe_object(value)
        return self._contents[id(value)][1]

    def _describe_object(self, value: Any) -> object:
        if value is self._task or isinstance(value, (type, types.ModuleType)):
            return id(value)
        if isinstance(value, _UNRECORDED_TYPES):
            return type(value)
        if isinstance(value, torch.Tensor | np.ndarray | bytes):
            with contextlib.suppress(RuntimeError, TypeError, ValueError):  # As for an array of objects.
                return _hash_array(value)
        parts: Iterable[object]
        if inspect.ismethod(value):
            parts = value.__name__, self._search_function(value.__func__, value.__self__) or value.__self__
        elif inspect.isfunction(value) or isinstance(value, staticmethod | functools._lru_cache_wrapper):
            self._search_function(value)
            cells = [cell for cell in getattr(value, "__closure__", None) or () if cell != types.CellType()]
            parts = (
                getattr(value, "__qualname__", ""),
                *(cell.cell_contents for cell in cells),
                getattr(value, "__defaults__", None),
            )
        elif isinstance(value, dict):
            parts = *value.keys(), *value.values()
        elif isinstance(value, list | tuple):
            parts = value
        else:
            parts = type(value), self._read_state(value)
        return [self._record_content(part) for part in parts]

    def _read_state(self, value: Any) -> object:
        """A library's object, such as a tokenizer, may change its private attributes in each call."""
        if isinstance(value, torch.nn.Module):
            return dict(vars(value))
        is_opaque = isinstance(value, Mapping) or not hasattr(value, "__dict__")
        kind: Any = type(value)
        if is_helper_class(kind) and not (is_opaque or self._is_user_object(value)):
            return [item for item in vars(value).items() if not item[0].startswith(("_", "cache"))]
        try:
            _, *parts = value.__reduce_ex__(4)
            return parts[:2], [list(items or ()) for items in parts[2:4]]
        except Exception:  # As for a file or a lock.
            return None


def _hash_array(value: Any) -> object:
    if isinstance(value, bytes):
        return compute_checksum(split_bytes(memoryview(value)))
    if isinstance(value, torch.Tensor):
        data = encode_tensor(value.detach().to_dense())
    else:
        data = np.ascontiguousarray(value).reshape(-1).view(np.uint8).data
    return str(value.dtype), tuple(value.shape), compute_checksum(split_bytes(data))
