"""Observes the objects whose state no restore reaches: those of extension modules, and those with a file.

Every extension's object is observed. One with a file is harmless while the training code only writes to it,
as to a log, so it is observed only if that code obtains a value from it. Pickles are compared, never loaded.
"""

import ast
import contextlib
import dis
import functools
import io
import itertools
import linecache
import logging
import pickle
import queue
import random
import struct
import types
from collections import defaultdict
from collections.abc import Iterator, Set
from typing import Any

import numpy as np
import torch
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from gpsl.model.checks.access_paths import list_access_paths
from gpsl.model.object_kinds import (
    WRAPPER_TYPES,
    is_additional_object,
    is_process_local,
    is_searched_module,
    list_slot_names,
)

Queries = dict[str, set[str]]
"""By the name of an attribute or a variable, those of its members whose value the code uses."""

_WHOLE_OBJECT, ARGUMENT = "<object>", "<argument>"
DESCRIPTOR = "<descriptor>"
"""Marks a name to which the code assigns a file descriptor."""
USED_NAMES, PASSED_NAMES = "<used>", "<passed>"
"""The keys in `Queries` of all attribute names in the code, and of those that end an `AccessPath`."""
_DESCRIPTOR_FUNCTIONS = ("open", "dup", "memfd_create", "eventfd")
_QUERY_FUNCTIONS = frozenset({"next", "len", "int", "float", "sum", "min", "max", "list", "tuple", "sorted"})
_OUTPUT_MEMBERS = frozenset({ARGUMENT, DESCRIPTOR, "closed", "write", "writerow", "isEnabledFor"})
_IGNORED_TYPES = (
    *(type, types.ModuleType, types.FunctionType, types.BuiltinFunctionType, logging.Logger),
    *(torch.nn.Module, torch.nn.Parameter, torch.utils.data.Dataset),
    *(random.Random, np.random.Generator, np.random.RandomState, np.random.BitGenerator),  # They are seeded.
)
_SEARCHED_TYPES = (dict, list, tuple, types.CellType, *WRAPPER_TYPES)


def find_queries(codes: Set[types.CodeType], used_names: set[str]) -> Queries:
    queries: Queries = defaultdict(set, {USED_NAMES: used_names})
    for code in codes:
        queries[PASSED_NAMES] |= {str(x.key) for path in list_access_paths(code) for x in path.accesses[-1:]}
        for function in parse_functions(code.co_filename).get(code.co_firstlineno, ()):
            for name, member in _iterate_queries(function):
                queries[name].add(member)
    for file_name in {code.co_filename for code in codes}:  # That includes the constructors.
        for name in _find_descriptor_names(file_name):
            queries[name].add(DESCRIPTOR)
    return queries


def has_hidden_state(value: object, members: Set[str], task: object, is_searched: bool) -> bool:
    """Return whether `members` can return state of `value` that is in no searched attribute."""
    if value is task or isinstance(value, (*_IGNORED_TYPES, *_SEARCHED_TYPES)) or _is_internal(value):
        return False
    if isinstance(value, Optimizer | LRScheduler) and not is_additional_object(value):
        return bool(_list_omitted_attributes(value, members))
    if is_searched:
        return is_extension_object(value)
    return bool(_list_input_members(value, members)) or not is_process_local(value, task)


def encode_hidden_state(value: object, members: Set[str], task: object) -> bytes | None:
    """Return bytes that change with what `members` can return, or None if `value` does not reveal that."""
    attributes, names = getattr(value, "__dict__", {}), _list_input_members(value, members)
    if isinstance(value, LRScheduler) and not is_additional_object(value):
        value = [attributes[name] for name in _list_omitted_attributes(value, members)]
    elif names and all(name in attributes for name in names):
        value = [attributes[name] for name in names]
    try:
        _StatePickler(content := io.BytesIO(), task).dump(value)
    except Exception:
        return None
    return content.getvalue()


class _StatePickler(pickle.Pickler):
    def __init__(self, file: io.BytesIO, task: object) -> None:
        super().__init__(file)
        self._task = task

    def persistent_id(self, value: Any) -> str | None:
        is_ignored = value is self._task or isinstance(value, _IGNORED_TYPES)
        return "" if is_ignored or (_is_internal(value) and type(value) is not torch.Tensor) else None

    def reducer_override(self, value: Any) -> Any:
        if type(value) is torch.Tensor:  # Its pickle holds an address.
            return list, (value.to_dense().tolist(),)
        if isinstance(value, io.IOBase):
            # `tell` raises during the iteration of a text file.
            return int, (not value.closed and value.readable() and value.seekable() and value.tell(),)
        with contextlib.suppress(Exception):
            return value.__reduce_ex__(pickle.DEFAULT_PROTOCOL)
        with contextlib.suppress(TypeError):
            return bytes, (bytes(memoryview(value)),)
        if hasattr(value, "hexdigest"):
            return str, (value.hexdigest(),)
        if is_searched_module(type(value).__module__):
            raise pickle.PicklingError(type(value).__name__)
        return int, (value.qsize() if isinstance(value, queue.SimpleQueue) else 0,)  # A lock, for example.


def _list_omitted_attributes(value: Optimizer | LRScheduler, members: Set[str]) -> list[str]:
    """Return those of a half's scheduler that `members` can return, and that its `state_dict` omits."""
    if isinstance(value, Optimizer):  # A half saves its attributes too.
        return []
    names = {"_last_lr" if x == "get_last_lr" else x for x in _list_input_members(value, members)}
    if any(isinstance(getattr(type(value), name, None), types.FunctionType | property) for name in names):
        names |= vars(value).keys()
    return sorted((names & vars(value).keys()) - value.state_dict().keys() - {"optimizer"})


def _list_input_members(value: object, members: Set[str]) -> list[str]:
    return [
        name
        for name in sorted(members - _OUTPUT_MEMBERS)
        if not is_procedure(getattr(type(value), name, None))
    ]


def is_procedure(method: object) -> bool:
    return isinstance(method, types.FunctionType) and returns_only_none(method.__code__)


@functools.lru_cache(1024)
def returns_only_none(code: types.CodeType) -> bool:
    return all(
        instruction.argval is None
        if instruction.opname == "RETURN_CONST"
        else (previous.opname, previous.argval) == ("LOAD_CONST", None)
        for previous, instruction in itertools.pairwise(dis.get_instructions(code))
        if instruction.opname in ("RETURN_VALUE", "RETURN_CONST", "YIELD_VALUE")
    )


def _is_internal(value: object) -> bool:
    return type(value).__module__.partition(".")[0] in ("gpsl", "torch")


def is_extension_object(value: object) -> bool:
    """Return whether `value` has more fields than its slots, its `__dict__` and its weak references."""
    kind: Any = type(value)
    pointer_count = len(list_slot_names(kind)) + (kind.__dictoffset__ > 0) + (kind.__weakrefoffset__ > 0)
    return bool(kind.__basicsize__ > object.__basicsize__ + pointer_count * struct.calcsize("P"))


@functools.lru_cache(64)
def _find_descriptor_names(file_name: str) -> set[str]:
    """Return the attributes and globals that get the result of `fileno()` or `os.open`."""
    names: set[str] = set()
    for function in itertools.chain.from_iterable(parse_functions(file_name).values()):
        nodes, variables = list(ast.walk(function)), set[str]()
        for node in sorted((x for x in nodes if isinstance(x, ast.Assign)), key=lambda x: x.lineno):
            if _is_descriptor(node.value, variables):
                names.update(target.attr for target in node.targets if isinstance(target, ast.Attribute))
                variables.update(target.id for target in node.targets if isinstance(target, ast.Name))
        names |= variables & {name for node in nodes if isinstance(node, ast.Global) for name in node.names}
    return names


def _is_descriptor(expression: ast.expr, variables: Set[str]) -> bool:
    match expression:
        case ast.Call(ast.Attribute(owner, name)):
            return name == "fileno" or (getattr(owner, "id", "") == "os" and name in _DESCRIPTOR_FUNCTIONS)
    return isinstance(expression, ast.Name) and expression.id in variables


@functools.lru_cache(64)
def parse_functions(file_name: str) -> dict[int, list[ast.AST]]:
    """Return the functions by their first line."""
    functions = defaultdict[int, list[ast.AST]](list)
    with contextlib.suppress(SyntaxError):  # The file may have been edited since its import.
        for node in ast.walk(ast.parse("".join(linecache.getlines(file_name)))):
            if isinstance(node, ast.FunctionDef | ast.Lambda):
                functions[min(x.lineno for x in (node, *getattr(node, "decorator_list", ())))].append(node)
    return functions


def _iterate_queries(function: ast.AST) -> Iterator[tuple[str, str]]:
    aliases: dict[str, str] = {}
    discarded: set[ast.AST] = set()
    uses: list[tuple[ast.expr, str]] = []
    for node in ast.walk(function):  # A node precedes its children.
        match node:
            case ast.Expr(value) | ast.withitem(value) | ast.Attribute(value, _, ast.Store()):
                discarded.add(value)
            case ast.Assign([ast.Name(alias)], ast.Attribute(_, name)):
                aliases[alias] = name
            case ast.Attribute(value) | ast.Subscript(value) | ast.Call(value) if node in discarded:
                discarded.add(value)
            case ast.Attribute(value, member):
                uses.append((value, member))
            case ast.Subscript(value, _, ast.Load()) | ast.For(_, value) | ast.comprehension(_, value):
                uses.append((value, _WHOLE_OBJECT))
            case ast.Call(ast.Name("getattr"), [value, ast.Constant(str(member)), *items]):
                uses += [(item, ARGUMENT) for item in (value, ast.Attribute(value, member), *items)]
            case ast.Return(ast.Attribute() as value):
                uses.append((value, ARGUMENT))
            case ast.Tuple(items, ast.Load()) | ast.List(items, ast.Load()) | ast.Dict(_, items):
                uses += [(item, ARGUMENT) for item in items]
            case ast.IfExp(_, first, second):
                uses += [(first, ARGUMENT), (second, ARGUMENT)]
            case ast.Call(value, args, keywords):
                member = _WHOLE_OBJECT if getattr(value, "id", None) in _QUERY_FUNCTIONS else ARGUMENT
                arguments = [*args, *(keyword.value for keyword in keywords)]
                uses += [(value, _WHOLE_OBJECT), *((argument, member) for argument in arguments)]
    for value, member in uses:
        if isinstance(value, ast.Attribute):
            yield value.attr, member
        elif isinstance(value, ast.Name):
            yield aliases.get(value.id, value.id), member
