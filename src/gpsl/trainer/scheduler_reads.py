"""Finds the scalars that a scheduler's functions read.

`ReadValues` matches each name in the code with every namespace. This module omits the matches that the code
rules out: `config["steps"]` and `self.options.steps` do not read `self.steps`.
"""

import dis
import types
from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import Any

from gpsl.model.read_values import ReadValues, is_key_read, list_instructions

_REFLECTION_NAMES = frozenset({"__dict__", "getattr", "globals", "vars"})


class SchedulerReads:
    def __init__(self, functions: Iterable[object]) -> None:
        self._values = ReadValues({}, functions)
        self._keys: set[str] = set()
        self._unresolved_names: set[str] = set()
        """Those that the code may read from any namespace."""
        self._owners: dict[str, list[object]] = defaultdict(list)
        for value in self._values.reached_objects.values():
            if type(value) is types.FunctionType:
                self._add_reads(value)

    def describe_scalars(self) -> dict[str, str]:
        return self._values.describe_scalars(self._is_read)

    def _add_reads(self, function: types.FunctionType) -> None:
        instructions = list(list_instructions(function.__code__))
        for index, instruction in enumerate(instructions):
            name = instruction.argval
            if is_key_read(instructions, index):
                self._keys.add(name)
            elif instruction.opname == "LOAD_ATTR" and (
                owners := list_loaded_objects(self._values, function, instructions[index - 1])
            ):
                self._owners[name] += owners
            elif instruction.opcode in (*dis.hasname, *dis.hasconst) and isinstance(name, str):
                self._unresolved_names.add(name)

    def _is_read(self, namespace: Mapping[str, Any], name: str) -> bool:
        if name in self._unresolved_names or isinstance(namespace, types.MappingProxyType):
            return True
        if name in self._keys and (
            id(namespace) in self._values.reached_objects
            or _REFLECTION_NAMES & (self._unresolved_names | self._owners.keys())
        ):
            return True
        owners = self._owners.get(name, ())
        return any(namespace is owner or namespace is getattr(owner, "__dict__", None) for owner in owners)


def list_loaded_objects(
    code: ReadValues, function: types.FunctionType, instruction: dis.Instruction
) -> list[Any]:
    """Return each object that `instruction` may load, or none if that is unknown."""
    name, objects = instruction.argval, []
    if instruction.opname in ("LOAD_ATTR", "LOAD_GLOBAL"):
        objects = code.list_named_values(name)
    elif instruction.opname == "LOAD_DEREF":
        cells = zip(function.__code__.co_freevars, function.__closure__ or (), strict=True)
        objects = [cell.cell_contents for key, cell in cells if key == name and cell != types.CellType()]
    return [] if any(hasattr(type(value), "__get__") for value in objects) else objects
