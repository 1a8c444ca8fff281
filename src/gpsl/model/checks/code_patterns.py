"""Recognizes code through which a changing value cannot affect training. Unrecognized code stays checked."""

import ast
import inspect
import itertools
import types
from collections.abc import Iterable, Mapping, Set
from pathlib import PurePath

from gpsl.model.checks.hidden_state import parse_functions
from gpsl.model.checks.name_uses import list_bytecode_uses
from gpsl.model.checks.value_flow import LOG_WRITER_NAMES, Statement, ValueFlow, get_name, get_root

_OVERWRITING_NAMES = ("fill_", "zero_", "copy_", "fill")
_SEEDED_GENERATOR_NAMES = ("default_rng", "RandomState", "Random")
_EFFECT_FREE_STATEMENTS = (ast.FunctionDef, ast.If, ast.Assign, ast.Assert, ast.Raise, ast.Return, ast.Pass)


def writes_only_logs(code: types.CodeType) -> bool:
    """Return whether `code` assigns only local variables, and discards only the results of log calls."""
    nodes = _list_nodes([code])
    return bool(nodes) and not any(map(_has_side_effect, nodes))


def is_result_unread(names: Set[str], codes: Set[types.CodeType]) -> bool:
    """Return whether `codes` only overwrite, update or log the result of the function that has `names`."""
    nodes = _list_nodes(code for code in codes if not names.isdisjoint(list_bytecode_uses(code)))
    references = {node for node in nodes if _get_name(node) in names}
    writes: set[ast.AST] = set()
    for node in nodes:
        match node:
            case ast.Attribute(ast.Call(function), method) if method in _OVERWRITING_NAMES:
                writes.add(function)
            case ast.Expr(ast.Call(ast.Attribute(ast.Call(function), "update"))):
                if not any(
                    map(_writes_other_objects, _list_nodes(x for x in codes if x.co_name == "update"))
                ):
                    writes.add(function)
        body = node.body if isinstance(node, ast.FunctionDef | ast.If | ast.With | ast.For) else []
        for pair in itertools.pairwise(body):
            match pair:
                case (
                    ast.Assign([ast.Name(alias)], ast.Call(function)),
                    ast.Expr(ast.Call(ast.Attribute(ast.Name(owner), method))) as statement,
                ) if owner == alias and method in _OVERWRITING_NAMES:
                    if [_get_name(x) for x in ast.walk(statement)].count(alias) == 1:
                        writes.add(function)
    return bool(references) and (references <= writes or _is_result_only_logged(names, codes))


def _is_result_only_logged(names: Set[str], codes: Set[types.CodeType]) -> bool:
    flow = ValueFlow(codes)
    statements = flow.find_dependents(names)
    own_keys: set[object] = set(names)
    for statement in statements:
        match statement.node:
            case ast.Assign([ast.Name() as alias], ast.Call(function)) if get_name(function) in names:
                own_keys.add(flow.get_key(alias, statement.function))
    return bool(statements) and all(_only_logs_or_updates(flow, x, own_keys) for x in statements)


def _only_logs_or_updates(flow: ValueFlow, statement: Statement, own_keys: Set[object]) -> bool:
    """Return whether `statement` changes only local variables, logs and the values that have `own_keys`."""
    stored_nodes = statement.list_stored_nodes()
    for node in stored_nodes:
        is_variable = isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store)
        is_binding = is_variable and isinstance(statement.node, ast.Assign)
        key = flow.get_key(get_root(node), statement.function)
        is_own = key in own_keys or (isinstance(node, ast.Call) and get_name(node.func) in own_keys)
        if not (is_own or (is_binding and not isinstance(key, str))):
            return False
    match statement.node:
        case ast.Expr(ast.Call(function)):
            is_update = isinstance(function, ast.Attribute) and function.value in stored_nodes
            return is_update or get_name(function) in LOG_WRITER_NAMES
        case ast.If():
            return not any(isinstance(x, ast.Return | ast.Raise) for x in ast.walk(statement.node))
    return isinstance(statement.node, ast.Assign | ast.AugAssign)


def is_image_cache(name: str, method: types.FunctionType, changing_names: Set[str]) -> bool:
    """Return whether `method(self, key)` only memoizes in `self.<name>` a PIL image of `key`."""
    code, nodes = method.__code__, _list_nodes([method.__code__])
    if code.co_argcount != 2 or code.co_freevars or changing_names & set(code.co_names) - {name}:
        return False
    receiver, key = code.co_varnames[:2]
    variables = {x.id for x in nodes if isinstance(x, ast.Name)} & method.__globals__.keys()
    values = [method.__globals__[variable] for variable in variables]
    if not all(isinstance(x, types.ModuleType | str | int | PurePath) for x in values):
        return False
    keyed_uses, images, seeded_names = set[ast.AST](), list[ast.expr](), set[ast.AST]()
    has_lookup = False
    for node in nodes:  # A node precedes its children.
        match node:
            case ast.Assign([ast.Subscript(ast.Attribute(_, attribute))], image) if attribute == name:
                images.append(image)
            case ast.Subscript(ast.Attribute(_, attribute) as cache, ast.Name(index)) if index == key:
                keyed_uses.add(cache)
            case ast.Compare(ast.Name(index), [ast.In() | ast.NotIn()], [cache]) if index == key:
                keyed_uses.add(cache)
                has_lookup |= _get_name(cache) == name
            case ast.Call(function, [ast.Name()]) if _get_name(function) in _SEEDED_GENERATOR_NAMES:
                seeded_names.update(ast.walk(function))
            case ast.Call(function) if _get_name(get_root(function)) == receiver:
                return False
            case ast.Name() | ast.Attribute() if "rand" in _get_name(node).lower():
                if node not in seeded_names:
                    return False
    is_keyed = all(node in keyed_uses for node in nodes if _get_name(node) == name)
    are_images = bool(images) and all(_is_pil_call(x, nodes, method.__globals__) for x in images)
    return has_lookup and is_keyed and are_images


def _is_pil_call(value: ast.expr, nodes: list[ast.AST], variables: Mapping[str, object]) -> bool:
    """`value` may be a local variable, which `nodes` assign."""
    name = _get_name(value)
    sources = [x.value for x in nodes if isinstance(x, ast.Assign) and _get_name(x.targets[0]) == name]
    roots = map(get_root, sources if isinstance(value, ast.Name) and sources else [value])
    modules = (variables.get(_get_name(root)) for root in roots)
    return all(inspect.ismodule(x) and x.__name__.partition(".")[0] == "PIL" for x in modules)


def _writes_other_objects(node: ast.AST) -> bool:
    """Unlike a meter's `update`, that of a weight average may write its state into the model."""
    match node:
        case ast.Call(ast.Attribute(_, method)) if method.endswith("_") or method == "load_state_dict":
            return True
        case ast.AugAssign(target) | ast.Assign([ast.Attribute() | ast.Subscript() as target]):
            return _get_name(get_root(target)) != "self"
    return False


def _has_side_effect(node: ast.AST) -> bool:
    match node:
        case ast.Expr(ast.Call(function)):
            return _get_name(function) not in LOG_WRITER_NAMES
        case ast.Expr(value):
            return not isinstance(value, ast.Constant)
        case ast.Call(function, _, keywords):
            is_in_place = _get_name(function).endswith("_") or _get_name(function) == "setattr"
            return is_in_place or any(keyword.arg in ("out", "inplace") for keyword in keywords)
        case ast.Attribute(_, _, ast.Store()) | ast.Subscript(_, _, ast.Store()):
            return True
    return isinstance(node, ast.stmt) and not isinstance(node, _EFFECT_FREE_STATEMENTS)


def _list_nodes(codes: Iterable[types.CodeType]) -> list[ast.AST]:
    functions = (x for code in codes for x in parse_functions(code.co_filename).get(code.co_firstlineno, ()))
    return [node for function in functions for node in ast.walk(function)]


def _get_name(node: ast.AST) -> str:
    return node.attr if isinstance(node, ast.Attribute) else node.id if isinstance(node, ast.Name) else ""
