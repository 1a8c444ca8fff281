"""Decides whether a training step can reach an object that a Task holds.
See journal/decisions/alias-table.md.

The user's code reads only the attributes that it names. A library's code may read all that an object
refers to, if the object is the library's, or if the user's code passes it on.
"""

import ast
import functools
import gc
import inspect
import logging
import types
from collections.abc import Iterable, Iterator, Set
from typing import Any

from gpsl.model.checks.access_paths import iterate_code_objects, list_access_paths
from gpsl.model.checks.hidden_state import ARGUMENT, PASSED_NAMES, USED_NAMES, Queries, parse_functions
from gpsl.model.object_kinds import is_module_namespace, is_user_module, list_slot_names

_CONSTRUCTOR_NAMES = ("__init__", "__post_init__", "build_client_model", "build_server_model")
_NEUTRAL_BASE_MODULES = ("abc", "typing", "gpsl.model.task")
"""The modules whose classes read no attribute that a subclass adds."""
_UNSEARCHED_TYPES = (type, types.ModuleType, types.FrameType, logging.Logger, str, int, float)


def is_reachable_in_steps(target: object, task: object, roots: Iterable[object], queries: Queries) -> bool:
    """Return whether code can obtain `target` from `task`, or from `roots`, which it may read entirely."""
    pending = [(task, False), *((root, True) for root in roots)]
    visited: dict[tuple[int, bool], object] = {}
    while pending:
        value, is_passed = pending.pop()
        if value is target:
            return True
        if not issubclass(type(value), _UNSEARCHED_TYPES) and (id(value), is_passed) not in visited:
            visited[id(value), is_passed] = value
            pending += _iterate_children(value, is_passed, type(task), queries)
    return False


def _iterate_children(
    value: Any, is_passed: bool, task_class: type, queries: Queries
) -> Iterator[tuple[object, bool]]:
    """Yield each readable referent of `value`, and whether a library's code may obtain it."""
    used_names, passed_names = queries.get(USED_NAMES, set()), queries.get(PASSED_NAMES, set())
    if inspect.isfunction(value):
        for name, cell in zip(value.__code__.co_freevars, value.__closure__ or (), strict=True):
            yield from ((content, name != "self") for content in gc.get_referents(cell))
        yield (value.__defaults__, value.__kwdefaults__, vars(value)), True
    elif inspect.ismethod(value):
        yield from ((value.__func__, True), (value.__self__, False))
    elif not is_passed and _is_read_only_by_name(type(value), task_class, used_names):
        for name, child in getattr(value, "__dict__", {}).items():
            if name in used_names or name in queries:
                yield child, name in passed_names or ARGUMENT in queries.get(name, ())
    elif not is_module_namespace(value):
        yield from ((child, True) for child in gc.get_referents(value))


def _is_read_only_by_name(kind: type, task_class: type, used_names: Set[str]) -> bool:
    """Return whether all methods of `kind` are the user's, and none that the trainer runs passes `self`."""
    classes = [cls for cls in kind.__mro__[:-1] if cls.__module__ not in _NEUTRAL_BASE_MODULES]
    if list_slot_names(kind) or not all(is_user_module(cls.__module__, task_class) for cls in classes):
        return False
    names = list({*_CONSTRUCTOR_NAMES, *used_names})
    for name in names:
        for member in (vars(cls)[name] for cls in classes if name in vars(cls)):
            if isinstance(member, property | functools.cached_property):
                member = member.fget if isinstance(member, property) else member.func
            if not isinstance(member, staticmethod) and inspect.isfunction(method := inspect.unwrap(member)):
                if _passes_receiver(method.__code__):
                    return False
                codes = iterate_code_objects(method.__code__)
                names += {x for code in codes for x in code.co_names}.difference(names)
    return True


def _passes_receiver(code: types.CodeType) -> bool:
    """Return whether a method uses its first parameter for more than attributes with constant names."""
    receiver = code.co_varnames[0] if code.co_argcount else None
    paths = [path.accesses for path in list_access_paths(code) if path.variable == receiver]
    if any(path[0].key in ("__dict__", "__getattribute__") for path in paths if path):
        return True
    if not (functions := parse_functions(code.co_filename).get(code.co_firstlineno)):
        return () in paths
    named_accesses: set[ast.AST] = set()
    for node in (node for function in functions for node in ast.walk(function)):  # Parents come first.
        match node:
            case (
                ast.Attribute(owner)
                | ast.Call(ast.Name("getattr" | "hasattr" | "setattr"), [owner, ast.Constant(), *_])
                | ast.Call(ast.Name("type" | "super"), [*_, owner])
            ):
                named_accesses.add(owner)
            case ast.Call(ast.Attribute(_, code.co_name), [owner, *_]):  # As in `Base.__init__(self)`.
                named_accesses.add(owner)
            case ast.Name(name) if name == receiver and node not in named_accesses:
                return True
    return False
