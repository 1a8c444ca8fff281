"""Lists the expressions that a function's bytecode reads, such as `self.config["weights"]`."""

import dis
import functools
import re
import types
from collections.abc import Iterator
from typing import Literal, NamedTuple

_LOCAL_LOADS = ("LOAD_FAST", "LOAD_DEREF", "STORE_FAST_LOAD_FAST")
_ATTRIBUTE_LOADS = ("LOAD_ATTR", "LOAD_METHOD", "IMPORT_FROM")
_CONSTANT_LOADS = ("LOAD_CONST", "LOAD_SMALL_INT")
_WRITE_INSTRUCTIONS = re.compile(
    r"STORE_ATTR |LOAD_SUPER_ATTR |COPY LOAD_ATTR "
    r"|LOAD_(CONST|SMALL_INT|FAST|FAST_BORROW|DEREF) (LOAD_ATTR )*"
    r"(STORE_SUBSCR|COPY COPY|BINARY_SUBSCR APPEND) "
)
"""What follows `x` in `x.a = 1`, `x[key] = 1`, their augmented forms and `x[key].append(1)`."""


class Access(NamedTuple):
    kind: Literal["attribute", "method", "item"]
    key: str | int

    def __str__(self) -> str:
        return f"[{self.key!r}]" if self.kind == "item" else f".{self.key}"


class AccessPath(NamedTuple):
    scope: Literal["local", "global", "unknown"]
    """A local variable may be a parameter or a free variable. The result of a call has the unknown scope."""
    variable: str
    accesses: tuple[Access, ...] = ()


@functools.lru_cache(4096)
def list_access_paths(code: types.CodeType) -> list[AccessPath]:
    """Include those of nested functions, whose own variables have the unknown scope."""
    paths = list(_iterate_access_paths(code))
    for nested in code.co_consts:
        for path in list_access_paths(nested) if isinstance(nested, types.CodeType) else ():
            is_own = path.scope == "local" and path.variable not in nested.co_freevars
            paths.append(path._replace(scope="unknown") if is_own else path)
    return list(dict.fromkeys(paths))


@functools.lru_cache(4096)
def list_imported_modules(code: types.CodeType) -> list[str]:
    """Return the names that may be modules in the import statements. A relative one has leading dots."""
    instructions, names = _list_instructions(code), []
    for index, instruction in enumerate(instructions):
        if instruction.opname == "IMPORT_NAME":
            name = "." * instructions[index - 2].argval + instruction.argval
            members = instructions[index - 1].argval or ()
            names += [name, *(f"{name.removesuffix('.')}.{member}" for member in members)]
    for nested in code.co_consts:
        names += list_imported_modules(nested) if isinstance(nested, types.CodeType) else ()
    return names


@functools.lru_cache(4096)
def has_assignment(code: types.CodeType) -> bool:
    """Return whether a function other than a constructor assigns an attribute, an item or a global."""
    names = {*code.co_names, *(instruction.opname for instruction in dis.get_instructions(code))}
    assignments = names & {"STORE_ATTR", "STORE_SUBSCR", "STORE_GLOBAL", "setdefault"}
    return bool(assignments) and not code.co_name.startswith("__")


def iterate_code_objects(code: object) -> Iterator[types.CodeType]:
    """Yield `code` and the code objects of its nested functions, or nothing if it is no code object."""
    if isinstance(code, types.CodeType):
        yield code
        for constant in code.co_consts:
            yield from iterate_code_objects(constant)


def list_instructions(code: types.CodeType) -> list[dis.Instruction]:
    """Include those of nested functions."""
    return [item for nested in iterate_code_objects(code) for item in dis.get_instructions(nested)]


def _iterate_access_paths(code: types.CodeType) -> Iterator[AccessPath]:
    instructions, index = _list_instructions(code), 0
    while index < len(instructions):
        start, instruction, path = index, instructions[index], AccessPath("unknown", "")
        if instruction.opname in ("LOAD_GLOBAL", "LOAD_NAME"):
            path = AccessPath("global", instruction.argval)
        elif instruction.opname.startswith(_LOCAL_LOADS):
            # From Python 3.13 on, one instruction may load two variables.
            *others, last = (
                instruction.argval if isinstance(instruction.argval, tuple) else [instruction.argval]
            )
            yield from (AccessPath("local", name) for name in others)
            path = AccessPath("local", last)
        index += 1
        while access := _parse_access(instructions[index : index + 4]):
            path = path._replace(accesses=(*path.accesses, access))
            index += 2 if access.kind == "item" else 1
        following = "".join(f"{_get_operation(other)} " for other in instructions[index : index + 5])
        is_length = instructions[start - 1].argrepr in ("NULL + len", "len + NULL")
        if is_length and following.startswith(("PRECALL ", "CALL ")):
            path = path._replace(accesses=(*path.accesses, Access("method", "__len__")))
        if not (instruction.opname == "COPY" or _WRITE_INSTRUCTIONS.match(following)):
            yield path


def _parse_access(instructions: list[dis.Instruction]) -> Access | None:
    """`x.get("key")` counts as `x["key"]`."""
    if len(instructions) < 2:
        return None
    first, second, *following = instructions
    if first.opname in _ATTRIBUTE_LOADS:
        is_constant_call = second.opname == "LOAD_CONST" and any(
            "CALL" in other.opname for other in following
        )
        if first.argval == "get" and is_constant_call and isinstance(second.argval, str):
            return Access("item", second.argval)
        return Access(
            "method" if first.opname == "LOAD_METHOD" or "NULL" in first.argrepr else "attribute",
            first.argval,
        )
    is_subscript = _get_operation(second) == "BINARY_SUBSCR"
    if first.opname in _CONSTANT_LOADS and is_subscript and isinstance(first.argval, str | int):
        return Access("item", first.argval)
    return None


def _get_operation(instruction: dis.Instruction) -> str:
    if instruction.opname in _ATTRIBUTE_LOADS and instruction.argval == "append":
        return "APPEND"
    return "BINARY_SUBSCR" if instruction.argrepr == "[]" else instruction.opname


def _list_instructions(code: types.CodeType) -> list[dis.Instruction]:
    return [instruction for instruction in dis.get_instructions(code) if instruction.opname != "EXTENDED_ARG"]
