"""Finds the names that functions write only if a caller's argument selects that.

An example is `if step is not None: self.step = step`. The server side may pass such an argument while the
client half does not, so the write is no cache or log of the client half.
"""

import ast
import functools
import types
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

from gpsl.model.checks.hidden_state import parse_functions
from gpsl.model.checks.value_flow import Statement, get_name

_SELECTOR_NODE_TYPES = (
    *(ast.Constant, ast.Compare, ast.BoolOp, ast.UnaryOp),
    *(ast.cmpop, ast.boolop, ast.unaryop, ast.expr_context),
)


def find_optional_writes(codes: Iterable[types.CodeType]) -> dict[str, set[str]]:
    """Return each attribute, variable or key whose writes are all optional, with its writers' names."""
    writer_names, required_names = defaultdict[str, set[str]](set), set[str]()
    for code in codes:
        for name, is_optional in _list_writes(code.co_filename, code.co_firstlineno):
            if is_optional:
                writer_names[name].add(code.co_name)
            else:
                required_names.add(name)
    return {name: writers for name, writers in writer_names.items() if name not in required_names}


def _list_writes(file_name: str, line_number: int) -> list[tuple[str, bool]]:
    functions = parse_functions(file_name).get(line_number, ())
    return [write for x in functions if isinstance(x, ast.FunctionDef) for write in _classify_writes(x)]


@functools.lru_cache(4096)
def _classify_writes(function: ast.FunctionDef) -> list[tuple[str, bool]]:
    return list(_WriteScanner(function).iterate_writes(function.body, False))


class _WriteScanner:
    def __init__(self, function: ast.FunctionDef) -> None:
        arguments = function.args
        positional = [*arguments.posonlyargs, *arguments.args]
        self._parameter_names = {x.arg for x in (*positional, *arguments.kwonlyargs)}
        defaults = (
            *zip(reversed(positional), reversed(arguments.defaults), strict=False),
            *zip(arguments.kwonlyargs, arguments.kw_defaults, strict=True),
        )
        constants = {x.arg: default.value for x, default in defaults if isinstance(default, ast.Constant)}
        self._zero_default_names = {name for name, value in constants.items() if value == 0}
        declarations = (x for x in ast.walk(function) if isinstance(x, ast.Global | ast.Nonlocal))
        self._variable_names = {name for x in declarations for name in x.names}
        self._function = function
        self._written_names = self._list_written_names(function.body)

    def iterate_writes(self, body: Sequence[ast.stmt], is_optional: bool) -> Iterator[tuple[str, bool]]:
        """A write under any other condition may fill a cache, so it is not optional."""
        for index, statement in enumerate(body):
            match statement:
                case ast.If(test, [*_, ast.Return()] as branch, other_branch) if self._is_selector(test):
                    yield from self._iterate_branch_writes(branch, [*other_branch, *body[index + 1 :]])
                    return
                case ast.If(test, branch, other_branch) if self._is_selector(test):
                    yield from self._iterate_branch_writes(branch, other_branch)
                case ast.If(_, [*_, ast.Return()]):
                    yield from ((name, False) for name in self._list_written_names(body[index:]))
                    return
                case ast.With(_, inner_body):
                    yield from self.iterate_writes(inner_body, is_optional)
                case ast.Assign([target], value) if self._selects_former_value(target, value):
                    yield from ((name, True) for name in self._list_written_names([statement]))
                case (
                    ast.Assign(_, value)
                    | ast.AugAssign(_, _, value)
                    | ast.AnnAssign(_, _, ast.expr() as value)
                    | ast.Expr(value)
                ):
                    names = self._list_written_names([statement])
                    is_update = isinstance(statement, ast.AugAssign) or any(
                        get_name(node) in names and not isinstance(node, ast.Name) for node in ast.walk(value)
                    )
                    operands = (x.id for x in ast.walk(value) if isinstance(x, ast.Name))
                    is_neutral = is_update and not self._zero_default_names.isdisjoint(operands)
                    yield from ((name, is_optional or is_neutral) for name in names)
                case _:
                    yield from ((name, False) for name in self._list_written_names([statement]))

    def _iterate_branch_writes(self, *branches: Sequence[ast.stmt]) -> Iterator[tuple[str, bool]]:
        """Every call writes a name that both branches write."""
        first, second = (list(self.iterate_writes(branch, True)) for branch in branches)
        common_names = {name for name, _ in first} & {name for name, _ in second}
        return ((name, is_optional and name not in common_names) for name, is_optional in (*first, *second))

    def _selects_former_value(self, target: ast.expr, value: ast.expr) -> bool:
        match value:
            case ast.IfExp(test, first, second):
                return self._is_selector(test) and ast.unparse(target) in map(ast.unparse, (first, second))
            case ast.BoolOp(ast.Or(), [test, last]):
                return self._is_selector(test) and ast.unparse(target) == ast.unparse(last)
        return False

    def _is_selector(self, test: ast.expr) -> bool:
        """Return whether `test` depends only on parameters, and on flags that the function does not write."""
        if isinstance(test, ast.BoolOp):
            flags = [
                x for x in test.values if isinstance(x, ast.Attribute) and x.attr not in self._written_names
            ]
            return flags != test.values and all(x in flags or self._is_selector(x) for x in test.values)
        return all(
            node.id in self._parameter_names
            if isinstance(node, ast.Name)
            else isinstance(node, _SELECTOR_NODE_TYPES)
            for node in ast.walk(test)
        )

    def _list_written_names(self, body: Sequence[ast.stmt]) -> set[str]:
        nodes = (node for statement in body for node in ast.walk(statement))
        statements = (Statement(node, self._function) for node in nodes if isinstance(node, ast.stmt))
        targets = (node for statement in statements for node in statement.list_stored_nodes())
        names = (get_name(x) for x in targets if not isinstance(x, ast.Name) or x.id in self._variable_names)
        return set(filter(None, names))
