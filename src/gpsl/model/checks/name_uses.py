"""Lists the attributes, variables and string keys that a function names, with what it does to each."""

import ast
import dis
import functools
import types
from collections import Counter, defaultdict
from typing import Literal

from gpsl.model.checks.access_paths import list_instructions
from gpsl.model.checks.hidden_state import parse_functions

ANY_NAME = "*"
"""Stands for the computed name in `getattr(self, name)`."""
ANY_KEY = "**"
"""The key of a function that names a key of a parameter, and may also read its other entries."""
_METADATA_NAMES = ("shape", "ndim", "dtype", "device", "size", "dim", "numel")
_APPEND_NAMES = ("append", "appendleft", "extend")


class Use:
    """Bit flags. Those of `enum` are too slow for a test in every step."""

    CONTENT = 1
    MEMBER = 2
    """The code reads a constant key or an attribute of the value."""
    METADATA = 4
    CALL = 8
    ASSIGNMENT = 16
    MUTATION = 32
    ACCUMULATION = 64
    """As in `x += 1` and `x.append(1)`."""
    ANY_ITEM = 128
    """Accompanies `CONTENT` unless the value is only an argument, as in a loop or with a computed key."""
    READ = CONTENT | MEMBER | METADATA | CALL
    WRITE = ASSIGNMENT | MUTATION | ACCUMULATION


Kind = Literal["receiver", "attribute", "variable", "key"]
"""`receiver` is an attribute of the first parameter, and `variable` is a global or a free variable."""
Name = tuple[Kind, str]


def list_name_uses(code: types.CodeType) -> dict[Name, int]:
    """Include those of nested functions. A name that the source does not show counts as read."""
    return _list_name_uses(code, code.co_filename)


@functools.lru_cache(4096)
def list_bytecode_uses(code: types.CodeType) -> dict[str, int]:
    uses = dict.fromkeys(code.co_freevars, Use.CONTENT)
    for instruction in list_instructions(code):
        if instruction.opcode in dis.hasname:
            use = Use.ASSIGNMENT if instruction.opname.startswith("STORE_") else Use.CONTENT
            uses[instruction.argval] = uses.get(instruction.argval, use) | use
    return uses


@functools.lru_cache(4096)
def _list_name_uses(code: types.CodeType, file_name: str) -> dict[Name, int]:
    uses = defaultdict[Name, int](int)
    bytecode_uses, source_names = list_bytecode_uses(code), set[str]()
    for function in parse_functions(file_name).get(code.co_firstlineno, ()):
        scanner = _Scanner(function, code.co_varnames[0] if code.co_argcount else "", set(bytecode_uses))
        for node in scanner.parents:
            if name := scanner.get_name(node):
                uses[name] |= scanner.classify_use(node)
                source_names.add(name[1])
        if scanner.reads_unnamed_keys():
            uses["key", ANY_KEY] = Use.CONTENT
    for missing_name in bytecode_uses.keys() - source_names:
        uses["attribute", missing_name] = uses["variable", missing_name] = bytecode_uses[missing_name]
    return dict(uses)


class _Scanner:
    def __init__(self, function: ast.AST, receiver: str, variables: set[str]) -> None:
        self.parents = {child: node for node in ast.walk(function) for child in ast.iter_child_nodes(node)}
        self._receiver, self._variables = receiver, variables
        binding_counts = Counter(
            node.arg if isinstance(node, ast.arg) else node.id
            for node in self.parents
            if isinstance(node, ast.arg) or (isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store))
        )
        declared = {n for x in self.parents if isinstance(x, ast.Global | ast.Nonlocal) for n in x.names}
        own_names = {x.arg for x in ast.walk(function.args) if isinstance(x, ast.arg)}  # type: ignore[attr-defined]
        self._variables -= own_names - declared
        self._aliases: dict[str, Name] = {}
        """The local variables that are assigned once, and from a name."""
        for node in self.parents:
            match node:
                case ast.Assign([ast.Name(alias)], value) if binding_counts[alias] == 1:
                    if alias not in declared and (name := self.get_name(value)):
                        self._aliases[alias] = name

    def get_name(self, node: ast.AST) -> Name | None:
        match node:
            case ast.Name(variable, context) if variable in self._aliases:
                return self._aliases[variable] if isinstance(context, ast.Load) else None
            case ast.Name(variable) if variable in self._variables:
                return "variable", variable
            case ast.Call(ast.Attribute(owner, "register_buffer"), [ast.Constant(str(name)), *_]):
                return self._get_kind(owner), name
            case ast.Attribute(owner, "__dict__") | ast.Call(ast.Name("vars"), [owner]):
                return self._get_kind(owner), ANY_NAME
            case ast.Attribute(owner, name) | ast.Call(
                ast.Name("getattr" | "hasattr" | "setattr"), [owner, ast.Constant(str(name)), *_]
            ):
                return self._get_kind(owner), name
            case ast.Call(ast.Name("getattr"), [owner, *_]):
                return self._get_kind(owner), ANY_NAME
            case (
                ast.Subscript(_, ast.Constant(str(key)))
                | ast.Call(ast.Attribute(_, "get" | "setdefault"), [ast.Constant(str(key)), *_])
                | ast.Compare(ast.Constant(str(key)), [ast.In() | ast.NotIn()])
            ):
                return "key", key
        return None

    def reads_unnamed_keys(self) -> bool:
        uses = defaultdict[str, int](int)
        for node, parent in self.parents.items():
            if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Load) and not self.get_name(node):
                name = self.get_name(self.parents[parent] if isinstance(parent, ast.Attribute) else parent)
                is_key = name is not None and name[0] == "key"
                uses[node.id] |= Use.MEMBER if is_key else self.classify_use(node) & Use.ANY_ITEM
        return Use.MEMBER | Use.ANY_ITEM in uses.values()

    def classify_use(self, node: ast.AST) -> int:
        parent = self.parents[node]
        if isinstance(getattr(node, "ctx", None), ast.Store | ast.Del):
            return Use.ACCUMULATION if isinstance(parent, ast.AugAssign) else Use.ASSIGNMENT
        match node:
            case ast.Call(ast.Name("setattr") | ast.Attribute(_, "register_buffer")):
                return Use.ASSIGNMENT
        match parent:
            case ast.FormattedValue() if self._is_assertion_message(self.parents[parent]):
                return 0
            case ast.Call(function) if function is node:
                return Use.CALL
            case ast.Assign([ast.Name(alias)]) if alias in self._aliases:
                return Use.MEMBER
            case ast.Compare(ast.Constant(str()), [ast.In() | ast.NotIn()]):
                return Use.MEMBER
            case ast.Subscript(owner, ast.Constant(str())) if owner is node:
                return Use.MUTATION if self.classify_use(parent) & Use.WRITE else Use.MEMBER
            case ast.Subscript(owner) if owner is node:  # An item has no name, so its use counts.
                use = self.classify_use(parent)
                mutation = Use.MUTATION if use & (Use.ASSIGNMENT | Use.MUTATION) else 0
                content = Use.CONTENT | Use.ANY_ITEM if use & Use.READ else 0
                return mutation | content | (use & (Use.CALL | Use.ACCUMULATION))
            case ast.Attribute(_, member):
                return self._classify_member(parent, member)
            case ast.Call() | ast.keyword(str()):
                return Use.CONTENT
        return Use.CONTENT | Use.ANY_ITEM

    def _is_assertion_message(self, node: ast.AST) -> bool:
        return isinstance(statement := self.parents[node], ast.Assert) and statement.msg is node

    def _classify_member(self, node: ast.AST, member: str) -> int:
        call = self.parents[node]
        if member in _METADATA_NAMES:
            return Use.METADATA
        if not (isinstance(call, ast.Call) and call.func is node):
            return Use.MEMBER
        if member in _APPEND_NAMES:
            return Use.ACCUMULATION
        if isinstance(self.parents[call], ast.Expr):  # The result is discarded.
            return Use.MUTATION
        use = Use.MEMBER if self.get_name(call) else Use.CONTENT | Use.ANY_ITEM
        return use | Use.MUTATION if member in ("setdefault", "pop") or member.endswith("_") else use

    def _get_kind(self, owner: ast.AST) -> Kind:
        match owner:
            case ast.Name(variable) if variable == self._receiver:
                return "receiver"
            case ast.Call(ast.Name("super")):
                return "receiver"
        return "attribute"
