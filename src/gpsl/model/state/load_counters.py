"""Finds the numbers that a `Dataset`'s `__getitem__` writes, and that a restore covers.

A restore does not cover a cache of samples. So it must omit each number that may describe such a cache, as
the index of the loaded shard does. Otherwise a new leader would skip the load.
"""

import ast
import builtins
import inspect
import types
from collections.abc import Iterator, Set
from typing import Any

import numpy as np
from torch.utils.data import ConcatDataset, Dataset, Subset

from gpsl.model.checks.code_search import CodeSearch
from gpsl.model.checks.name_uses import Use, list_name_uses
from gpsl.model.checks.value_flow import LOG_WRITER_NAMES, Statement, ValueFlow, get_name, get_root
from gpsl.model.object_kinds import DATASET_STATE_NAMES, MAX_SEARCHED_ITEMS, is_user_module

_COMPUTING_NAMES = frozenset({"torch", "np", "numpy", "math", *vars(builtins)} - {"next", "setattr", "super"})
"""The modules and functions whose calls load no sample into a cache."""
_NUMBER_TYPES = (int, float, np.number, np.bool_)


def register_load_counters(dataset: Any, task: object) -> bool:
    """Return whether `dataset`, or one that it wraps, has such a number."""
    names = _list_counters(dataset, task)
    if isinstance(dataset, Subset | ConcatDataset):
        name = "dataset" if isinstance(dataset, Subset) else "datasets"
        parts = [vars(dataset).get(name)] if name == "dataset" else vars(dataset).get(name, [])
        parts_by_class = {type(x): x for x in parts[:MAX_SEARCHED_ITEMS] if Dataset in type(x).__mro__}
        if sum(register_load_counters(part, task) for part in parts_by_class.values()):
            names.add(name)
    if names:
        DATASET_STATE_NAMES.setdefault(type(dataset), set()).update(names)
    return bool(names)


def _list_counters(dataset: Any, task: object) -> set[str]:
    methods = list(_iterate_load_methods(type(dataset)))
    uses = [item for method in methods for item in list_name_uses(method.__code__).items()]
    written_names = {name for (_, name), use in uses if use & Use.WRITE}
    own_names = {name for (scope, name), use in uses if use & Use.WRITE and scope == "receiver"}
    number_names = {x for x in own_names if isinstance(_get_value(dataset, x), _NUMBER_TYPES)}
    if not number_names or not any(is_user_module(x.__module__, type(task)) for x in methods):  # type: ignore[arg-type]
        return set()
    search = CodeSearch(task, {}, [types.MethodType(method, dataset) for method in methods])
    functions = (x for x in search.objects.values() if type(x) is types.FunctionType)
    own_functions = [x for x in functions if is_user_module(x.__module__ or "", type(task))]  # type: ignore[arg-type]
    flow = ValueFlow({x.__code__ for x in (*methods, *own_functions)})
    cache_names = {x for x in number_names if _selects_load(flow, x, number_names)}
    return number_names - flow.find_dependents(cache_names | (written_names - number_names)).keys


def _get_value(dataset: object, name: str) -> object:
    value = inspect.getattr_static(dataset, name, None)
    return getattr(dataset, name, None) if inspect.ismemberdescriptor(value) else value


def _iterate_load_methods(kind: type) -> Iterator[types.FunctionType]:
    names = ["__getitem__"]
    for name in names:  # The list grows during the iteration.
        members = (vars(cls).get(name) for cls in kind.__mro__ if cls is not Dataset)
        for method in (member for member in members if isinstance(member, types.FunctionType)):
            yield method
            names += [
                x for scope, x in list_name_uses(method.__code__) if scope == "receiver" and x not in names
            ]


def _selects_load(flow: ValueFlow, name: str, number_names: Set[str]) -> bool:
    """Return whether the number `name` can decide about a change of anything but `number_names`.

    A number that is computed from its former value is state, so it may also be an argument of any call.
    """
    dependents = flow.find_dependents([name])
    data_statements = dependents.statements - dependents.conditional_statements
    is_incremented = any(name in map(get_name, x.list_stored_nodes()) for x in data_statements)
    for statement in dependents.statements:
        is_conditional = statement in dependents.conditional_statements
        for node in statement.list_stored_nodes():
            is_binding = isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store)
            is_binding &= not isinstance(statement.node, ast.AugAssign)
            variable = node.value if isinstance(node, ast.Subscript) else node
            is_local = not isinstance(flow.get_key(variable, statement.function), str)
            is_temporary = is_local and (is_binding or (is_incremented and not is_conditional))
            if not is_temporary and get_name(node) not in number_names:
                return True
        if (is_conditional or not is_incremented) and _may_load(flow, statement, is_incremented):
            return True
    return False


def _may_load(flow: ValueFlow, statement: Statement, is_incremented: bool) -> bool:
    """Return whether `statement` calls a function that `flow` does not know, and that may change a cache."""
    for call in statement.list_calls():
        name = get_name(call.func)
        is_discarded = isinstance(statement.node, ast.Expr) and statement.node.value is call
        operands = {get_name(node) for x in (*call.args, *call.keywords) for node in ast.walk(x)}
        is_transform = (
            is_incremented and isinstance(statement.node, ast.Assign | ast.Return) and "self" not in operands
        )
        is_computation = is_transform or (get_name(get_root(call)) in _COMPUTING_NAMES and not is_discarded)
        if not (is_computation or name in LOG_WRITER_NAMES or flow.has_function(name)):
            return True
    return False
