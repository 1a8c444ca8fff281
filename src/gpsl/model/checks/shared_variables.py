"""Finds the global variables and class attributes that a Task's training code can use.

Code obtains a value only through the names in its code objects. So the search starts at the methods that the
trainer calls, and follows those names through the user's own modules and classes. A global name refers only
to its function's module. An attribute's name may refer to any class or module that the code has obtained.
"""

import dis
import functools
import gc
import sys
import types
from collections import defaultdict
from collections.abc import Iterable
from typing import Any

import torch

from gpsl.model.checks.access_paths import list_instructions
from gpsl.model.checks.hidden_state import Queries, find_queries
from gpsl.model.object_kinds import MAX_SEARCHED_ITEMS, WRAPPER_TYPES, is_module_namespace, is_user_module
from gpsl.model.state.namespaces import ObjectAttributes

_ENTRY_NAMES = frozenset(
    {"__call__", "__next__", "forward", "backward", "step", "compute_loss", "build_scheduler", "get_lr"}
    | {"build_optimizer", "build_client_optimizer"}  # Their nested functions are the step hooks.
    | {"transform_batch"}
)
_CONSTANT_TYPES = (int, float, str, bytes, types.NoneType, type, types.ModuleType)
_TRAVERSED_TYPES = (
    *(dict, list, tuple, types.CellType, property, staticmethod, classmethod, torch.nn.Module),
    *WRAPPER_TYPES,
)


def find_shared_variables(task: object, model: torch.nn.Module) -> tuple[dict[str, object], Queries]:
    """Return the `ObjectAttributes` of each module and class, without the constants that no code assigns.

    Also return the queries of the code that was searched.
    """
    search = _NameSearch(type(task))
    pending: list[object] = [task, model]
    while pending:
        while pending:
            pending += search.visit_value(pending.pop())
        values = (vars(owner).get(name) for owner in search.owners for name in search.used.list_names(owner))
        pending = [value for value in values if id(value) not in search.visited]
    variables: dict[str, object] = {}
    for owner in sorted(search.owners, key=_get_qualified_name):
        names = {name for name in search.used.list_names(owner) if _can_hold_state(vars(owner).get(name))}
        names = {name for name in names | search.assigned.list_names(owner) if not name.startswith("__")}
        variables[_get_qualified_name(owner)] = ObjectAttributes(owner, names)
    return variables, find_queries(search.codes, search.used.attribute_names)


class _ScopedNames:
    def __init__(self, obtained_modules: set[str], attribute_names: Iterable[str] = ()) -> None:
        self.attribute_names = set(attribute_names)
        self.global_names = defaultdict[str, set[str]](set)
        self._obtained_modules = obtained_modules

    def add_name(self, instruction: dis.Instruction, module_name: str) -> None:
        is_global = instruction.opname.endswith("_GLOBAL") or instruction.opname == "LOAD_NAME"
        (self.global_names[module_name] if is_global else self.attribute_names).add(instruction.argval)

    def list_names(self, owner: type | types.ModuleType) -> set[str]:
        """Return the names that may refer to a variable of `owner`."""
        if isinstance(owner, type):
            return self.attribute_names
        names = self.global_names[owner.__name__]
        is_obtained = _get_base_name(owner.__name__) in self._obtained_modules
        return names | self.attribute_names if is_obtained else names


class _NameSearch:
    def __init__(self, task_class: type) -> None:
        self._obtained_modules: set[str] = set()
        """The base names of the modules that the code has as values, or imports in a function."""
        self.used = _ScopedNames(self._obtained_modules, _ENTRY_NAMES)
        self.assigned = _ScopedNames(self._obtained_modules)
        self.codes: set[types.CodeType] = set()
        self.owners: set[type | types.ModuleType] = set()
        self.visited: dict[int, object] = {}
        self._task_class = task_class

    def visit_value(self, value: Any) -> Iterable[object]:
        """Return the values that code can reach from `value` without a name."""
        if id(value) in self.visited:
            return ()
        self.visited[id(value)], kind = value, type(value)
        if issubclass(kind, type):
            self.owners.update(cls for cls in value.__mro__ if self._is_user_module(cls.__module__))
        elif kind is types.ModuleType and self._is_user_module(value.__name__):
            self.owners.add(value)
            self._obtained_modules.add(_get_base_name(value.__name__))
        elif kind is types.FunctionType:
            return self._visit_function(value)
        elif kind is functools._lru_cache_wrapper:
            return [value.__wrapped__]
        elif issubclass(kind, _TRAVERSED_TYPES) or self._is_user_module(kind.__module__):
            return () if is_module_namespace(value) else (kind, *gc.get_referents(value)[:MAX_SEARCHED_ITEMS])
        return ()

    def _visit_function(self, function: types.FunctionType) -> Iterable[object]:
        if self._is_user_module(module_name := function.__globals__.get("__name__", "builtins")):
            self.codes.add(function.__code__)
            if module := sys.modules.get(module_name):
                self.owners.add(module)
            for instruction in list_instructions(function.__code__):
                if instruction.opcode in dis.hasname:
                    self.used.add_name(instruction, module_name)
                if instruction.opname in ("STORE_GLOBAL", "STORE_ATTR"):
                    self.assigned.add_name(instruction, module_name)
                if instruction.opname in ("IMPORT_NAME", "IMPORT_FROM"):
                    self._obtained_modules.add(_get_base_name(instruction.argval))
        return function.__closure__ or ()

    def _is_user_module(self, module_name: str) -> bool:
        return is_user_module(module_name, self._task_class)


def _can_hold_state(value: object) -> bool:
    if isinstance(value, types.FunctionType):
        return bool(set(value.__code__.co_freevars) - {"__class__"} or value.__defaults__ or vars(value))
    return not isinstance(value, _CONSTANT_TYPES)


def _get_base_name(module_name: str) -> str:
    return module_name.rpartition(".")[2]


def _get_qualified_name(owner: type | types.ModuleType) -> str:
    return f"{owner.__module__}.{owner.__qualname__}" if isinstance(owner, type) else owner.__name__
