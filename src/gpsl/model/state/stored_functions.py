"""Stores the function that is a `defaultdict`'s factory as a reference to its code, with its closure.

A reference imports nothing, and resolves only to code that this process has loaded.
"""

import functools
import inspect
import sys
import types
from collections.abc import Callable
from typing import Any, NoReturn

from gpsl.errors import TaskError
from gpsl.model.checks.access_paths import iterate_code_objects
from gpsl.model.object_kinds import is_searched_module
from gpsl.model.state.namespaces import is_plain_data


def encode_function(function: object, instance: object) -> dict[str, Any] | None:
    """Return None unless the closure has only plain data and `instance`, which owns the attribute."""
    if not isinstance(function, types.FunctionType) or types.CellType() in (function.__closure__ or ()):
        return None
    name = f"{function.__globals__.get('__name__')}:{function.__code__.co_qualname}"
    values = [cell.cell_contents for cell in function.__closure__ or ()]
    closure = {index: value for index, value in enumerate(values) if value is not instance}
    defaults = function.__defaults__, function.__kwdefaults__
    if function.__code__ not in (codes := _find_codes(name)) or not is_plain_data([closure, defaults]):
        return None
    return {"name": name, "index": codes.index(function.__code__), "closure": closure, "defaults": defaults}


def decode_function(reference: object, instance: object, template: Any) -> Callable[[], Any] | None:
    """`template` is the factory of the attribute's initial value, whose closure other code may share."""
    if not isinstance(reference, dict):
        return template  # type: ignore[no-any-return]
    if not (codes := reference and _find_codes(reference["name"])[reference["index"] :]):
        return template or _raise_missing_factory
    if getattr(template, "__code__", None) == (code := codes[0]):
        return template  # type: ignore[no-any-return]
    cells = tuple(types.CellType(reference["closure"].get(i, instance)) for i in range(len(code.co_freevars)))
    function = types.FunctionType(code, vars(sys.modules[reference["name"].partition(":")[0]]), closure=cells)
    function.__defaults__, function.__kwdefaults__ = reference["defaults"]
    return function


def _raise_missing_factory() -> NoReturn:
    raise TaskError(
        "a failover could not restore the default_factory of a defaultdict that a step has created, because "
        "it refers to an object other than self; create the defaultdict in __init__"
    )


def _find_codes(name: str) -> list[types.CodeType]:
    """The lambdas of one function have equal names."""
    module_name, _, qualified_name = name.partition(":")
    value: Any = sys.modules.get(module_name) if is_searched_module(module_name) else None
    path = qualified_name.partition(".<locals>")[0].split(".")
    value = functools.reduce(lambda owner, key: getattr(owner, key, None), path, value)
    root = getattr(inspect.unwrap(getattr(value, "fget", value)), "__code__", None)
    return [code for code in iterate_code_objects(root) if code.co_qualname == qualified_name]
