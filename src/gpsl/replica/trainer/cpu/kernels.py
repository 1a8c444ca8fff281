"""The arguments of the kernels in `_instructions.c`, and a table of calls that runs in one native call."""

import ctypes
from collections.abc import Sequence
from typing import NamedTuple


class Matrix(ctypes.Structure):
    _fields_ = (
        ("data", ctypes.c_void_p),
        ("row_stride", ctypes.c_ssize_t),
        ("column_stride", ctypes.c_ssize_t),
    )


class Product(ctypes.Structure):
    _fields_ = (
        *((name, ctypes.c_ssize_t) for name in ("rows", "columns", "depth")),
        *((name, ctypes.c_float) for name in ("alpha", "beta")),
        *((name, Matrix) for name in ("a", "b", "addend")),
        ("is_rectified", ctypes.c_int),
        ("gate", ctypes.c_void_p),
        ("c", ctypes.c_void_p),
        ("c_stride", ctypes.c_ssize_t),
    )


class Operands(ctypes.Structure):
    _fields_ = (
        *((name, ctypes.c_ssize_t) for name in ("rows", "columns")),
        ("ignored_label", ctypes.c_int64),
        *((name, ctypes.c_void_p) for name in ("labels", "input", "gradient", "total_weight", "output")),
    )


class KernelCall(NamedTuple):
    kernel_name: str
    arguments: Product | Operands


class InstructionTable:
    def __init__(self, library: ctypes.CDLL, calls: Sequence[KernelCall]) -> None:
        self._calls = calls
        self._run_instructions = library.run_instructions
        words = [
            address
            for name, arguments in calls
            for address in (get_function_address(library, name), ctypes.addressof(arguments))
        ]
        self._table = (ctypes.c_void_p * len(words))(*words)
        self.words = ctypes.addressof(self._table), len(calls)
        """The fields of a `table` in `_burst.c`."""

    def run_calls(self) -> int:
        """Return the index of the first call that refuses its operands, or the number of calls."""
        index: int = self._run_instructions(self._table, len(self._calls))
        return index


def get_function_address(library: ctypes.CDLL, name: str) -> int | None:
    return ctypes.cast(library[name], ctypes.c_void_p).value
