"""Follows a value through source code, to find the statements that depend on it.

A statement depends on a value if it reads it, or if a condition on it decides whether the statement runs.
The analysis is by names, so attributes, keys and global variables that have one name are one value.
"""

import ast
import builtins
import math
import re
import types
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np
import torch

from gpsl.model.checks.hidden_state import parse_functions

LOG_WRITER_NAMES = frozenset(
    {"print", "write", "flush", "debug", "info", "warn", "warning", "error", "critical", "exception"}
    | {"add_scalar", "add_scalars", "add_histogram"}
)
RECEIVER_NAMES = ("self", "cls")
_DEFERRING_NODE_TYPES = (ast.FunctionDef, ast.Lambda, ast.Yield, ast.YieldFrom)
"""Code with these can run after a step's write, as a gradient hook does."""
_ENTRY_NAMES = ("forward", "backward")
_LIBRARY_NAMES = ("torch", "nn", "F", "np", "numpy")
_FUNCTION_MODULES = {"torch": torch, "F": torch.nn.functional, "np": np, "numpy": np, "math": math}

Function = ast.FunctionDef | ast.Lambda
Key = str | tuple[Function, str]
"""The name of an attribute, a key, a function or a global variable, or a local variable with its function."""


class Statement(NamedTuple):
    node: ast.stmt
    function: Function
    """The outermost one, which is the scope of the local variables."""

    def list_nodes(self) -> list[ast.AST]:
        """Return the nodes of this statement, without those of its nested statements."""
        nodes: list[ast.AST] = [self.node]
        for node in nodes:  # The list grows during the iteration.
            nodes += (child for child in ast.iter_child_nodes(node) if not isinstance(child, ast.stmt))
        return nodes

    def list_calls(self) -> list[ast.Call]:
        return [node for node in self.list_nodes() if isinstance(node, ast.Call)]

    def list_stored_nodes(self) -> list[ast.expr]:
        """Return the targets of assignments, and the operands that in-place operations change."""
        nodes: list[ast.expr] = []
        for node in self.list_nodes():
            if isinstance(node, ast.expr) and isinstance(getattr(node, "ctx", None), ast.Store | ast.Del):
                nodes += [] if isinstance(node, ast.Tuple | ast.List | ast.Starred) else [node]
            match node:
                case ast.Call(ast.Name("setattr"), [owner, ast.Constant(str(name)), *_]):
                    nodes.append(ast.Attribute(owner, name, ast.Store()))
                case ast.Call(_, [first, *_], keywords) if any(x.arg == "inplace" for x in keywords):
                    is_discarded = isinstance(self.node, ast.Expr) and self.node.value is node
                    nodes += [first] if is_discarded else []
                case ast.Call(ast.Attribute(owner, name), arguments) if re.search("[^_]_$", name):
                    nodes += arguments[:1] if get_name(get_root(owner)) in _LIBRARY_NAMES else [owner]
                case ast.Call(function, _, keywords) if get_name(get_root(function)) in _LIBRARY_NAMES:
                    nodes += (x.value for x in keywords if x.arg == "out")
        return nodes


class ValueFlow:
    def __init__(self, codes: Iterable[types.CodeType]) -> None:
        nodes = (x for code in codes for x in parse_functions(code.co_filename).get(code.co_firstlineno, ()))
        self._statements = {x: _list_statements(x) for x in nodes if isinstance(x, Function)}
        self._local_names = {function: _list_local_names(function) for function in self._statements}
        declarations = (x for function in self._statements for x in ast.walk(function))
        self._shared_names = {
            name for x in declarations if isinstance(x, ast.Global | ast.Nonlocal) for name in x.names
        }
        self._functions = defaultdict[str, list[Function]](list)
        self._readers = defaultdict[Key, list[Statement]](list)
        for function in self._statements:
            self._functions[getattr(function, "name", "<lambda>")].append(function)
        for function, statements in self._statements.items():
            for statement in statements:
                for key in self._list_read_keys(statement.list_nodes(), function):
                    self._readers[key].append(statement)

    def get_key(self, node: ast.AST, function: Function) -> Key:
        is_local = isinstance(node, ast.Name) and node.id in self._local_names[function]
        return (function, get_name(node)) if is_local else get_name(node)

    def find_dependents(self, names: Iterable[str]) -> set[Statement]:
        visited_keys, dependents = set[Key](), set[Statement]()
        pending_keys: list[Key] = list(names)
        while pending_keys:
            if (key := pending_keys.pop()) in visited_keys or not key:
                continue
            visited_keys.add(key)
            for reader in self._readers.get(key, ()):
                pending_keys += self._iterate_parameters(reader, key)
                for statement in {reader, *self._list_conditional_statements(reader)} - dependents:
                    dependents.add(statement)
                    pending_keys += self._iterate_written_keys(statement)
        return dependents

    def can_affect_result(self, name: str) -> bool:
        """Return whether `name` can reach a result or an argument of the functions that other code calls."""
        writers = (x for x in self.find_dependents([name]) if not _returns_value(x))
        derived_names = {
            key for x in writers for key in self._iterate_written_keys(x) if isinstance(key, str)
        }
        state_names = [x for x in {name, *derived_names} if not self._is_scratch_attribute(x)]
        for statement in self.find_dependents(state_names):
            function_name = getattr(statement.function, "name", "<lambda>")
            is_entry = function_name in _ENTRY_NAMES or function_name not in self._readers
            if is_entry and _returns_value(statement):
                return True
            argument_names = _list_argument_aliases(statement.function)
            if any(get_name(call.func).endswith("_hook") for call in statement.list_calls()):
                return True
            is_assignment = isinstance(statement.node, ast.Assign)
            for node in statement.list_stored_nodes():
                is_rebinding = is_assignment and isinstance(getattr(node, "ctx", None), ast.Store)
                is_in_place = not (is_rebinding and isinstance(node, ast.Name))
                is_temporary = is_rebinding and self._is_entry_of_dict_literal(node, statement.function)
                if is_in_place and not is_temporary and get_name(get_root(node)) in argument_names:
                    return True
        return False

    def _is_scratch_attribute(self, name: str) -> bool:
        """Return whether each read of `name` follows an assignment in the same call."""
        return all(
            _reads_only_own_attribute(reader, name) and _has_preceding_assignment(reader, f"self.{name}")
            for reader in self._readers.get(name, ())
        )

    def _is_entry_of_dict_literal(self, node: ast.expr, function: Function) -> bool:
        """Return whether `node` is `parameter[key]`, and all calls pass only dict literals and constants."""
        name, owner = getattr(function, "name", ""), getattr(node, "value", None)
        if not isinstance(node, ast.Subscript) or not isinstance(owner, ast.Name) or name in _ENTRY_NAMES:
            return False
        variables = (x for x in ast.walk(function) if isinstance(x, ast.Name) and x.id == owner.id)
        if any(isinstance(x.ctx, ast.Store) for x in variables):
            return False
        readers = self._readers.get(name, ())
        callees = {x.func for r in readers for x in r.list_calls() if _passes_only_literals(x, r.function)}
        references = {x for reader in readers for x in reader.list_nodes() if get_name(x) == name}
        return bool(references) and references <= callees

    def _list_read_keys(self, nodes: Iterable[ast.AST], function: Function) -> set[Key]:
        nodes = list(nodes)
        reads = [node for node in nodes if isinstance(getattr(node, "ctx", None), ast.Load)]
        reads += (node.target for node in nodes if isinstance(node, ast.AugAssign))
        callees = (x.func for x in nodes if isinstance(x, ast.Call))
        library_callees = {x for x in callees if self._is_library_function(x, function)}
        keys = {self.get_key(node, function) for node in reads if node not in library_callees}
        for node in nodes:
            match node:
                case ast.Call(ast.Name("getattr"), [_, ast.Constant(str(name)), *_]):
                    keys.add(name)
                case ast.Call(ast.Attribute(_, "get" | "setdefault"), [ast.Constant(str(name)), *_]):
                    keys.add(name)
        return keys

    def _is_library_function(self, node: ast.expr, function: Function) -> bool:
        """`x.sum()` and `sum(x)` do not read a meter's `sum`, and `torch.log(x)` calls no logger's `log`."""
        match node:
            case ast.Name(name) if name not in self._functions and name not in self._shared_names:
                return hasattr(builtins, name) and name not in self._local_names[function]
            case ast.Attribute(ast.Name(owner), name) if (
                owner in _FUNCTION_MODULES.keys() - self._local_names[function]
            ):
                return hasattr(_FUNCTION_MODULES[owner], name)
            case ast.Attribute(_, name):
                return hasattr(torch.Tensor, name) and name not in self._functions
        return False

    def _iterate_parameters(self, statement: Statement, key: Key) -> Iterator[Key]:
        """Yield the parameters through which `statement` may pass `key` to a known function."""
        for call in statement.list_calls():
            nodes = (node for argument in (*call.args, *call.keywords) for node in ast.walk(argument))
            callees = self._functions.get(get_name(call.func), ())
            if callees and key in self._list_read_keys(nodes, statement.function):
                yield from (
                    (x, n) for x in callees for n in list_parameter_names(x) if n not in RECEIVER_NAMES
                )

    def _list_conditional_statements(self, condition: Statement) -> list[Statement]:
        """Include the statements after an early exit, and those of the functions that the branches call."""
        nodes = {node for node in ast.walk(condition.node) if isinstance(node, ast.stmt)} - {condition.node}
        has_exit = any(isinstance(node, ast.Return | ast.Break | ast.Continue) for node in nodes)
        statements = [
            x
            for x in (self._statements[condition.function] if nodes else ())
            if x.node in nodes or (has_exit and x.node.lineno > condition.node.lineno)
        ]
        if statements and _has_one_result(condition.function):
            statements = [x for x in statements if not isinstance(x.node, ast.Return)]
        visited_names = set[str]()
        for statement in statements:  # The list grows during the iteration.
            names = {get_name(call.func) for call in statement.list_calls()} - visited_names
            visited_names |= names
            for callee in (x for name in names for x in self._functions.get(name, ())):
                statements += (x for x in self._statements[callee] if not isinstance(x.node, ast.Return))
        return statements

    def _iterate_written_keys(self, statement: Statement) -> Iterator[Key]:
        targets = statement.list_stored_nodes()
        match statement.node:
            case ast.Expr(ast.Call(ast.Attribute(owner, name))):  # As for `append`.
                if name not in {*LOG_WRITER_NAMES, "save"} and name not in self._functions:
                    targets.append(owner)
            case ast.FunctionDef(name):
                yield statement.function, name
        for target in targets:
            while isinstance(target, ast.Subscript | ast.Call | ast.Attribute):
                if isinstance(target, ast.Attribute) and target.attr != "data":
                    break
                yield get_name(target) if isinstance(target, ast.Subscript) else ""
                target = target.func if isinstance(target, ast.Call) else target.value
            if get_name(target) not in RECEIVER_NAMES:
                yield self.get_key(target, statement.function)
        if _returns_value(statement):
            yield getattr(statement.function, "name", "")


def list_parameter_names(function: Function) -> list[str]:
    return [node.arg for node in ast.walk(function.args) if isinstance(node, ast.arg)]


def get_root(node: ast.expr) -> ast.expr:
    """Return the `a` of `a.b(c)[d]`."""
    while isinstance(node, ast.Attribute | ast.Subscript | ast.Call):
        node = node.func if isinstance(node, ast.Call) else node.value
    return node


def get_name(node: ast.AST) -> str:
    """Return the name of a variable, an attribute or a constant key, or else an empty string."""
    match node:
        case ast.Name(name) | ast.Attribute(_, name) | ast.Subscript(_, ast.Constant(str(name))):
            return name
    return ""


def _returns_value(statement: Statement) -> bool:
    """The result of a log call is None."""
    match statement.node:
        case ast.Return(None | ast.Constant(None)):
            return False
        case ast.Return(ast.Call(function)):
            return get_name(function) not in LOG_WRITER_NAMES
    return any(isinstance(node, ast.Return | ast.Yield | ast.YieldFrom) for node in statement.list_nodes())


def _reads_only_own_attribute(reader: Statement, name: str) -> bool:
    """Return whether `reader` uses `name` only as `self.<name>`, or as a local variable."""
    paths = {f"self.{name}", name} if name in _list_local_names(reader.function) else {f"self.{name}"}
    return all(ast.unparse(x) in paths for x in _list_references(reader, name))


def _list_references(statement: Statement, name: str) -> list[ast.AST]:
    nodes = statement.list_nodes()
    return [x for x in nodes if get_name(x) == name or (isinstance(x, ast.Constant) and x.value == name)]


def _has_preceding_assignment(reader: Statement, path: str) -> bool:
    """Return whether each path through its function assigns `path` before it reaches `reader`."""
    if any(isinstance(x, _DEFERRING_NODE_TYPES) for x in list(ast.walk(reader.function))[1:]):
        return False
    blocks = (
        getattr(node, field, None) for node in ast.walk(reader.function) for field in ("body", "orelse")
    )
    return any(
        reader.node in ast.walk(successor)
        for block in blocks
        if isinstance(block, list)
        for index, statement in enumerate(block)
        if isinstance(statement, ast.Assign) and path in map(ast.unparse, statement.targets)
        for successor in block[index + 1 :]
    )


def _passes_only_literals(call: ast.Call, caller: Function) -> bool:
    arguments = [*call.args, *(x.value if x.arg else x for x in call.keywords)]
    return all(isinstance(x, ast.Dict | ast.Constant) or _is_temporary_dict(x, caller) for x in arguments)


def _is_temporary_dict(argument: ast.AST, function: Function) -> bool:
    """Return whether `argument` is the only read of a local variable that holds a dict literal."""
    if not isinstance(argument, ast.Name) or argument.id in list_parameter_names(function):
        return False
    writes = set[ast.AST]()
    for node in ast.walk(function):
        match node:
            case ast.Assign([ast.Name() as variable], ast.Dict()) | ast.Assign([ast.Subscript(variable)]):
                writes.add(variable)
    uses = {x for x in ast.walk(function) if isinstance(x, ast.Name) and x.id == argument.id}
    return argument.id in _list_local_names(function) and uses - writes == {argument}


def _has_one_result(function: Function) -> bool:
    """Return whether every path returns the same variable, as a logger that passes its argument on does."""
    results = [x.value for x in ast.walk(function) if isinstance(x, ast.Return)]
    names = {x.id if isinstance(x, ast.Name) else None for x in results}
    ends_with_return = isinstance(function, ast.FunctionDef) and isinstance(function.body[-1], ast.Return)
    return ends_with_return and len(names) == 1 and None not in names


def _list_argument_aliases(function: Function) -> set[str]:
    """Return the parameters except the receiver, and the variables that may be views of them."""
    names = set(list_parameter_names(function)) - set(RECEIVER_NAMES)
    for node in sorted((x for x in ast.walk(function) if isinstance(x, ast.Assign)), key=lambda x: x.lineno):
        if get_name(get_root(node.value)) in names:
            names |= {x.id for x in node.targets if isinstance(x, ast.Name)}
    return names


def _list_statements(function: Function) -> list[Statement]:
    if isinstance(function, ast.Lambda):
        return [Statement(ast.copy_location(ast.Return(function.body), function), function)]
    nodes = (node for statement in function.body for node in ast.walk(statement))
    return [Statement(node, function) for node in nodes if isinstance(node, ast.stmt)]


def _list_local_names(function: Function) -> set[str]:
    nodes = list(ast.walk(function))
    names = {x.id for x in nodes if isinstance(x, ast.Name) and isinstance(x.ctx, ast.Store)}
    names |= {x.arg for x in nodes if isinstance(x, ast.arg)}
    return names - {name for x in nodes if isinstance(x, ast.Global | ast.Nonlocal) for name in x.names}
