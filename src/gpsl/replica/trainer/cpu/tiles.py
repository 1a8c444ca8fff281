"""Divides a program's batch into *tiles* of rows, which several threads compute with the program's own bits.

Most instructions treat each row alone, so a tile's intermediate values stay in one core's cache. The others
sum over the batch in fixed blocks of rows. A tile stores the sum of each block, and the calling thread adds
them in the original order. Weights and sums cross between cores only through `stream_rows`.
See journal/decisions/native-bursts.md.
"""

import itertools
from collections.abc import Sequence
from typing import NamedTuple, TypeVar

import torch

from gpsl.replica.trainer.cpu.kernels import KernelCall, Operands, Product

BLOCK_ROWS = 128
"""A product sums this many terms, and then adds them to its result."""
GROUP_ROWS = 16
"""The same for a sum of rows."""
MAX_TILES = 4
_FLOAT_BYTES, _LABEL_BYTES = 4, 8
_ROW_KERNELS = ("compute_log_softmax", "compute_log_softmax_gradient", "compute_mean_nll_loss_gradient")

_Arguments = TypeVar("_Arguments", Product, Operands)


class _Access(NamedTuple):
    address: int
    byte_count: int
    is_write: bool
    scope: str
    """"tile": each tile uses its own rows. "all": each reads all of it. "first": written before the tiles.
    "last": written after them."""

    def conflicts_with(self, later: "_Access") -> bool:
        is_disjoint = (
            self.address >= later.address + later.byte_count
            or later.address >= self.address + self.byte_count
        )
        if is_disjoint or not (self.is_write or later.is_write):
            return False
        if self.scope == later.scope == "tile":
            return self[:2] != later[:2]
        return (self.scope, later.scope) != ("first", "all")


class TiledProgram:
    """Use `divide_program`."""

    def __init__(self, row_count: int, tile_count: int) -> None:
        self._row_count, self._tile_rows = row_count, row_count // tile_count
        self._first_calls: list[KernelCall] = []
        self._tile_calls: list[list[KernelCall]] = [[] for _ in range(tile_count)]
        self._last_calls: list[KernelCall] = []
        self._accesses: list[_Access] = []
        self._weight_copies: dict[tuple[int, int], int] = {}
        self._buffers: list[torch.Tensor] = []

    def add_calls(
        self, calls: Sequence[KernelCall], inputs: torch.Tensor, input_gradient: torch.Tensor | None
    ) -> bool:
        """Return False if they cannot be divided. A tile also copies its rows of the two tensors."""
        row_bytes = inputs.nbytes // self._row_count
        self._divide_rows(inputs.data_ptr(), row_bytes, is_write=True)
        if not all(map(self._add_call, calls)):
            return False
        self._divide_rows(None if input_gradient is None else input_gradient.data_ptr(), row_bytes)
        return not any(a.conflicts_with(b) for a, b in itertools.combinations(self._accesses, 2))

    def list_parts(self) -> list[list[KernelCall]]:
        """Return the calls before the tiles, those after them, and those of each tile."""
        return [self._first_calls, self._last_calls, *self._tile_calls]

    def _add_call(self, call: KernelCall) -> bool:
        name, arguments = call
        if isinstance(arguments, Product):
            return self._add_row_product(arguments) or self._add_summing_product(arguments)
        if name == "fill_one":
            self._accesses.append(_Access(arguments.output, _FLOAT_BYTES, True, "first"))
            self._first_calls.append(call)
        elif arguments.rows != self._row_count:
            return False
        elif name == "sum_rows":
            self._add_row_sum(arguments)
        elif name == "compute_mean_nll_loss":
            self._add_loss(arguments)
        elif name in _ROW_KERNELS:
            self._add_row_kernel(name, arguments)
        else:
            return False
        return True

    def _add_row_product(self, product: Product) -> bool:
        a, b, addend = product.a, product.b, product.addend
        if (product.rows, a.row_stride, a.column_stride) != (self._row_count, product.depth, 1):
            return False
        if product.c_stride != product.columns or (addend.data and addend.row_stride):
            return False
        row_bytes = product.columns * _FLOAT_BYTES
        self._accesses.append(_Access(b.data, product.depth * row_bytes, False, "all"))
        self._accesses += [_Access(addend.data, row_bytes, False, "all")] if addend.data else []
        parts = self._add_parts("multiply_matrices", product)
        for part, inputs, gate, outputs in zip(
            parts,
            self._divide_rows(a.data, product.depth * _FLOAT_BYTES),
            self._divide_rows(product.gate, row_bytes),
            self._divide_rows(product.c, row_bytes, is_write=True),
            strict=True,
        ):
            part.rows, part.a.data, part.gate, part.c = self._tile_rows, inputs, gate, outputs
        for part in parts[1:]:
            part.b.data = self._copy_weights(b.data, product.depth * product.columns)
            part.addend.data = addend.data and self._copy_weights(addend.data, product.columns)
        return True

    def _add_summing_product(self, product: Product) -> bool:
        """The first tile adds its blocks to the result itself."""
        a, b = product.a, product.b
        strides = a.row_stride, a.column_stride, b.row_stride, b.column_stride, product.c_stride
        if product.depth != self._row_count or strides != (
            1,
            product.rows,
            product.columns,
            1,
            product.columns,
        ):
            return False
        if product.addend.data or product.gate or product.is_rectified:
            return False
        a_bytes, b_bytes = product.rows * _FLOAT_BYTES, product.columns * _FLOAT_BYTES
        self._divide_rows(a.data, a_bytes)
        self._divide_rows(b.data, b_bytes)
        self._accesses.append(_Access(product.c, product.rows * b_bytes, True, "last"))
        first_part = _copy_arguments(product)
        first_part.depth = self._tile_rows
        self._tile_calls[0].append(KernelCall("multiply_matrices", first_part))
        starts = range(self._tile_rows, self._row_count, BLOCK_ROWS)
        count = product.rows * product.columns
        sums = self._allocate_floats(len(starts) * count)
        private_sums = [self._allocate_floats(count) for _ in self._tile_calls]
        for index, start in enumerate(starts):
            part, tile = _copy_arguments(product), start // self._tile_rows
            part.a.data, part.b.data = a.data + start * a_bytes, b.data + start * b_bytes
            part.depth, part.c = BLOCK_ROWS, private_sums[tile]
            stream = _build_stream(part.c, sums + index * count * _FLOAT_BYTES, count)
            self._tile_calls[tile] += KernelCall("multiply_matrices", part), stream
        total = Operands(len(starts), count, input=sums, output=product.c)
        self._last_calls.append(KernelCall("accumulate_rows", total))
        return True

    def _add_row_sum(self, operands: Operands) -> None:
        group_count, row_bytes = self._row_count // GROUP_ROWS, operands.columns * _FLOAT_BYTES
        sums = self._allocate_floats(group_count * operands.columns)
        self._accesses.append(_Access(operands.output, row_bytes, True, "last"))
        inputs = self._divide_rows(operands.input, row_bytes)
        for index, part in enumerate(self._add_parts("sum_row_groups", operands)):
            count = self._tile_rows // GROUP_ROWS * operands.columns
            part.input, part.output = inputs[index], self._allocate_floats(count)
            self._tile_calls[index].append(
                _build_stream(part.output, sums + index * count * _FLOAT_BYTES, count)
            )
        total = Operands(group_count, operands.columns, input=sums, output=operands.output)
        self._last_calls.append(KernelCall("sum_rows", total))

    def _add_loss(self, operands: Operands) -> None:
        """The labels are counted first, for the gradient. The loss is summed from a copy of its input."""
        self._accesses.append(_Access(operands.labels, self._row_count * _LABEL_BYTES, False, "all"))
        self._accesses.append(_Access(operands.total_weight, _FLOAT_BYTES, True, "first"))
        self._accesses.append(_Access(operands.output, _FLOAT_BYTES, True, "last"))
        self._first_calls.append(KernelCall("count_labels", operands))
        total, copy = _copy_arguments(operands), _copy_arguments(operands)
        total.input = copy.output = self._allocate_floats(self._row_count * operands.columns)
        copy.total_weight = None
        self._add_row_kernel("stream_rows", copy)
        self._last_calls.append(KernelCall("compute_mean_nll_loss", total))

    def _add_row_kernel(self, name: str, operands: Operands) -> None:
        row_bytes = operands.columns * _FLOAT_BYTES
        fields = {"labels": _LABEL_BYTES, "input": row_bytes, "gradient": row_bytes, "output": row_bytes}
        if operands.total_weight:  # The gradient of a loss reads two scalars, and not its input.
            del fields["input"], fields["gradient"]
            scalars = operands.gradient, operands.total_weight
            self._accesses += (_Access(address, _FLOAT_BYTES, False, "all") for address in scalars)
        parts = self._add_parts(name, operands)
        for field, byte_count in fields.items():
            addresses = self._divide_rows(getattr(operands, field), byte_count, is_write=field == "output")
            for part, address in zip(parts, addresses, strict=True):
                setattr(part, field, address)

    def _add_parts(self, name: str, arguments: _Arguments) -> list[_Arguments]:
        """Give each tile a call for its rows. The caller sets the addresses in the returned arguments."""
        parts = [_copy_arguments(arguments) for _ in self._tile_calls]
        for calls, part in zip(self._tile_calls, parts, strict=True):
            part.rows = self._tile_rows
            calls.append(KernelCall(name, part))
        return parts

    def _divide_rows(self, address: int | None, row_bytes: int, is_write: bool = False) -> list[int | None]:
        """Record an access by rows, and return each tile's address."""
        if address:
            self._accesses.append(_Access(address, self._row_count * row_bytes, is_write, "tile"))
        return [
            address and address + start * row_bytes for start in range(0, self._row_count, self._tile_rows)
        ]

    def _copy_weights(self, address: int, count: int) -> int:
        """Return the address of a copy for the helper threads, which each step renews."""
        if (address, count) not in self._weight_copies:
            self._weight_copies[address, count] = self._allocate_floats(count)
            self._first_calls.append(_build_stream(address, self._weight_copies[address, count], count))
        return self._weight_copies[address, count]

    def _allocate_floats(self, count: int) -> int:
        self._buffers.append(torch.zeros(count, dtype=torch.float32))
        return self._buffers[-1].data_ptr()


def divide_program(
    calls: Sequence[KernelCall], inputs: torch.Tensor, input_gradient: torch.Tensor | None, max_tiles: int
) -> TiledProgram | None:
    """Return the equivalent of `calls` in several tiles, if there is one."""
    tile_count = max((n for n in range(1, max_tiles + 1) if len(inputs) % (n * BLOCK_ROWS) == 0), default=1)
    program = TiledProgram(len(inputs), tile_count)
    return program if tile_count > 1 and program.add_calls(calls, inputs, input_gradient) else None


def _build_stream(source: int, destination: int, count: int) -> KernelCall:
    return KernelCall("stream_rows", Operands(1, count, input=source, output=destination))


def _copy_arguments(arguments: _Arguments) -> _Arguments:
    return type(arguments).from_buffer_copy(arguments)
