"""Decides whether a hook can replace the tensor that it receives."""

import ast
import contextlib
import functools
import inspect
import types
import weakref
from typing import Any

from gpsl.model.checks.access_paths import iterate_code_objects
from gpsl.model.checks.code_search import CodeSearch
from gpsl.model.checks.hidden_state import is_procedure, parse_functions
from gpsl.model.checks.value_flow import (
    LOG_WRITER_NAMES,
    Function,
    Statement,
    get_name,
    get_root,
    list_parameter_names,
)

_PROCEDURE_NAMES = LOG_WRITER_NAMES | {"append", "extend", "clear", "update", "__setitem__"}
"""A function with such a name has no result, unless its source code shows one."""
_MAX_CALL_DEPTH = 4
_lambda_results = weakref.WeakKeyDictionary[object, bool]()
"""By lambda, the result of `has_result`. Its search is too slow for every step."""


def has_result(task: object, hook: Any) -> bool:
    """Return False for a hook that only observes, such as one for a log."""
    function = _get_function(hook)
    if getattr(function, "__name__", "") != "<lambda>" or is_procedure(function):
        return not is_procedure(function)
    if function not in _lambda_results:
        search, code = CodeSearch(task, {}, [function]), function.__code__
        if nodes := _list_sources(code):
            results = [_has_new_result(search, node, _list_input_names(node), 0) for node in nodes]
            _lambda_results[function] = any(results) or not code.co_names
        else:
            _lambda_results[function] = _PROCEDURE_NAMES.isdisjoint(code.co_names)
    return _lambda_results[function]


def _get_function(value: Any) -> Any:
    if isinstance(value, functools.partial):
        return _get_function(value.func)
    if isinstance(value, types.MethodType | staticmethod | classmethod):
        return _get_function(value.__func__)
    return inspect.unwrap(value if inspect.isfunction(value) else type(value).__call__)


def _list_sources(code: types.CodeType) -> list[Function]:
    """One line may have several functions."""
    nodes = parse_functions(code.co_filename).get(code.co_firstlineno, ())
    functions = [
        node
        for node in nodes
        if isinstance(node, Function) and getattr(node, "name", "<lambda>") == code.co_name
        if set(list_parameter_names(node)) <= set(code.co_varnames)
        if not (isinstance(node, ast.Lambda) and isinstance(node.body, ast.Lambda))
    ]
    names = {
        name for x in iterate_code_objects(code) for name in (*x.co_names, *x.co_freevars, *x.co_varnames)
    }
    matches = [x for x in functions if {get_name(node) for node in ast.walk(x)} - {""} == names]
    return matches or functions


def _list_input_names(hook: Function) -> set[str]:
    """A parameter with a default binds a variable, as in `lambda g, log=log: ...`."""
    parameters = [*hook.args.posonlyargs, *hook.args.args]
    return {x.arg for x in parameters[: len(parameters) - len(hook.args.defaults)]}


def _has_new_result(search: CodeSearch, function: Function, input_names: set[str], depth: int) -> bool:
    """Return whether `function` changes one of `input_names`, or can return another value but None."""
    statements = [x for x in ast.walk(function) if isinstance(x, ast.stmt)]
    statements += [ast.Return(function.body)] if isinstance(function, ast.Lambda) else []
    for statement in (Statement(x, function) for x in statements):
        for node in statement.list_stored_nodes():
            is_target = isinstance(getattr(node, "ctx", None), ast.Store)
            if is_target and isinstance(node, ast.Name) and not isinstance(statement.node, ast.AugAssign):
                input_names = input_names - {node.id}
            elif is_target and isinstance(node, ast.Attribute) and node.attr not in ("data", "grad"):
                continue  # A forward hook may keep a statistic in its module.
            elif get_name(get_root(node)) in input_names:
                return True
    results = (x.value for x in statements if isinstance(x, ast.Return) and x.value)
    return any(_is_new_value(search, node, input_names, depth) for node in results)


def _is_new_value(search: CodeSearch, node: ast.expr, input_names: set[str], depth: int) -> bool:
    match node:
        case ast.Constant(None):
            return False
        case ast.Name(name) | ast.Call(ast.Attribute(ast.Name(name), "clone"), []):
            return name not in input_names
        case ast.IfExp(_, first, second):
            return any(_is_new_value(search, x, input_names, depth) for x in (first, second))
        case ast.BoolOp(ast.Or(), values):
            return any(_is_new_value(search, x, input_names, depth) for x in values)
        case ast.BoolOp(_, [*_, last]):  # An earlier operand is the result only if it is false.
            return _is_new_value(search, last, input_names, depth)
        case ast.Subscript(ast.Tuple(items) | ast.List(items), index):
            with contextlib.suppress(ValueError, TypeError, IndexError):
                return _is_new_value(search, items[ast.literal_eval(index)], input_names, depth)
        case ast.Call():
            return depth > _MAX_CALL_DEPTH or _has_new_call_result(search, node, input_names, depth)
    return True


def _has_new_call_result(search: CodeSearch, call: ast.Call, input_names: set[str], depth: int) -> bool:
    """The callee may be any function that the hook can reach under that name."""
    name = get_name(call.func)
    values = (x.values[name] for x in search.namespaces.values() if name in x.values)
    callees = [_get_function(x) for x in values if callable(x) or isinstance(x, classmethod)]
    functions = [x for x in callees if isinstance(x, types.FunctionType)]
    is_tensor_method = isinstance(call.func, ast.Attribute) and get_name(get_root(call)) in input_names
    if name not in _PROCEDURE_NAMES and (is_tensor_method or not functions or functions != callees):
        return True
    for function in functions:
        if not (nodes := _list_sources(function.__code__)) and not is_procedure(function):
            return True
        for node in nodes:
            if call in ast.walk(node):
                continue  # A wrapper calls a function that has its own name, such as `logger.info`.
            if _has_new_result(search, node, _list_input_parameters(call, node, input_names), depth + 1):
                return True
    return False


def _list_input_parameters(call: ast.Call, function: Function, input_names: set[str]) -> set[str]:
    """Return the parameters of `function` to which `call` passes one of `input_names`."""
    names = [x.arg for x in (*function.args.posonlyargs, *function.args.args) if x.arg not in ("self", "cls")]
    pairs = [*zip(names, call.args, strict=False), *((x.arg or "", x.value) for x in call.keywords)]
    return {name for name, value in pairs if isinstance(value, ast.Name) and value.id in input_names}
