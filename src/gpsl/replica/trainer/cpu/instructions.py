"""Translates the operators of a tape into instructions of `_instructions.c`, which run in one call.

PyTorch takes several microseconds to reach a kernel, which is longer than most kernels of a small model run.
An instruction gives the bits of its operator. See journal/decisions/native-step.md.
"""

import ctypes
import functools
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple

import torch
from torch._ops import OpOverload

from gpsl.model.torch_version import IS_TESTED_VERSION
from gpsl.replica.trainer.cpu.kernels import (
    InstructionTable,
    KernelCall,
    Matrix,
    Operands,
    Product,
    get_function_address,
)
from gpsl.replica.trainer.cpu.sgemm import get_active_library

aten = torch.ops.aten

Call = Callable[[], object]

MIN_SIDE = 8
"""`sgemm_` leaves a product with fewer rows or columns to PyTorch's BLAS. A sum then has another order."""
MAX_SUMMED_ROWS = 2**16
MAX_SOFTMAX_COLUMNS = 32
_MEAN_REDUCTION = 1


class BoundOperator(NamedTuple):
    operator: OpOverload
    args: Sequence[Any]
    kwargs: dict[str, Any]
    results: list[Any]
    calls: list[Call]
    """These run it through PyTorch."""

    def run_in_torch(self) -> None:
        for call in self.calls:
            call()


class _Instruction(NamedTuple):
    kernel_name: str
    arguments: Product | Operands
    source: BoundOperator


class Program:
    """Runs `instructions`, which hold the addresses of the tensors of `operators`, in place of those."""

    def __init__(
        self, library: ctypes.CDLL, instructions: list[_Instruction], operators: list[BoundOperator]
    ) -> None:
        self._instructions, self._operators = instructions, operators
        values = (value for bound in operators for value in (*bound.args, *bound.results))
        self._storages = list(
            {value.untyped_storage() for value in values if isinstance(value, torch.Tensor)}
        )
        self._addresses = list(map(torch.UntypedStorage.data_ptr, self._storages))
        self.library = library
        self.calls = [KernelCall(name, arguments) for name, arguments, _ in instructions]
        self._table = InstructionTable(library, self.calls)

    @property
    def has_moved_tensor(self) -> bool:
        """Whether `share_memory_`, for example, has moved a tensor's values."""
        return list(map(torch.UntypedStorage.data_ptr, self._storages)) != self._addresses

    def __call__(self) -> None:
        if self.has_moved_tensor:
            for bound in self._operators:
                bound.run_in_torch()
        elif (index := self._table.run_calls()) < len(self.calls):
            (source := self._instructions[index].source).run_in_torch()  # It raises PyTorch's own error.
            raise AssertionError(
                f"PyTorch accepts operands of {source.operator} that its instruction refuses"
            )


def compile_operators(operators: Iterable[BoundOperator], is_native: bool) -> list[Call]:
    """Return calls that run `operators` in order. `is_native` allows instructions in their place."""
    library = get_active_library() if is_native and IS_TESTED_VERSION and get_lane_count() else None
    calls: list[Call] = []
    instructions: list[_Instruction] = []
    translated: list[BoundOperator] = []
    for bound in (*operators, None):
        if library and bound and _append_instruction(library, instructions, bound):
            translated.append(bound)
            continue
        if library and instructions:
            calls.append(Program(library, instructions, translated))
            instructions, translated = [], []
        calls += bound.calls if bound else ()
    return calls


def _append_instruction(library: ctypes.CDLL, instructions: list[_Instruction], bound: BoundOperator) -> bool:
    if bound.operator in (aten.relu.default, aten.relu_.default, aten.threshold_backward.default):
        return _fuse_with_product(instructions, bound)
    if instruction := _translate_operator(library, bound):
        instructions.append(instruction)
    return instruction is not None


def _fuse_with_product(instructions: list[_Instruction], bound: BoundOperator) -> bool:
    """Add a ReLU or its gradient to the product whose result it overwrites, unless another reads that."""
    result, gate = bound.results[0], bound.args[1] if bound.args[1:] else None
    if not bound.args[0].is_set_to(result):
        return False
    if gate is not None and not (_is_dense(gate) and gate.shape == result.shape and bound.args[2] == 0):
        return False
    for _, product, source in reversed(instructions):
        if gate is not None and _shares_memory(gate, source.results):
            return False
        if isinstance(product, Product) and product.gate and _overlaps(result, product.gate):
            return False
        if _shares_memory(result, (*source.args, *source.results)):
            if not isinstance(product, Product) or product.gate or not source.results[0].is_set_to(result):
                return False
            if gate is None:
                product.is_rectified = True
            else:
                product.gate = gate.data_ptr()
            return True
    return False


def _shares_memory(tensor: torch.Tensor, values: Iterable[object]) -> bool:
    return any(isinstance(value, torch.Tensor) and _overlaps(tensor, value.data_ptr()) for value in values)


def _overlaps(tensor: torch.Tensor, address: int) -> bool:
    storage = tensor.untyped_storage()
    return 0 <= address - storage.data_ptr() < storage.nbytes()


def _translate_operator(library: ctypes.CDLL, bound: BoundOperator) -> _Instruction | None:
    operator, args, result = bound.operator, bound.args, bound.results[0] if bound.results else None
    if result is None or not _is_dense(result):
        return None
    if operator is aten.ones_like.default and result.numel() == 1:
        return _build_instruction("fill_one", bound, (1, 1))
    if bound.kwargs:
        return None
    if operator in (aten.mm.default, aten.addmm.default):
        return _translate_product(bound)
    if operator is aten.sum.dim_IntList and _is_dense_matrix(args[0]) and args[1] == [0]:
        if args[0].shape[1] >= MIN_SIDE:
            return _build_instruction("sum_rows", bound, args[0].shape, input=args[0])
    elif is_row_softmax(operator, args, MAX_SOFTMAX_COLUMNS) and all(map(_is_dense_matrix, args[:-2])):
        if not _link_sleef(library):
            return None
        if operator is aten._log_softmax.default:
            return _build_instruction("compute_log_softmax", bound, result.shape, input=args[0])
        name = "compute_log_softmax_gradient"
        return _build_instruction(name, bound, result.shape, gradient=args[0], input=args[1])
    elif operator is aten.nll_loss_forward.default:
        return _translate_nll_loss("compute_mean_nll_loss", bound, args, total_weight=bound.results[1])
    elif operator is aten.nll_loss_backward.default:
        name = "compute_mean_nll_loss_gradient"
        return _translate_nll_loss(name, bound, args[1:-1], gradient=args[0], total_weight=args[-1])
    return None


def _translate_product(bound: BoundOperator) -> _Instruction | None:
    (*addends, a, b), result = bound.args, bound.results[0]
    if min(result.shape) < MIN_SIDE or not a.numel() or not all(map(_is_dense, addends)):
        return None
    if not all(_is_dense(factor) or _is_dense(factor.t()) for factor in (a, b)):
        return None
    product = Product(*result.shape, len(b), 1, 1, _describe_matrix(a), _describe_matrix(b))
    product.c, product.c_stride = result.data_ptr(), result.stride(0)
    if addends:
        product.addend = _describe_matrix(addends[0].expand_as(result))
        if product.addend.column_stride != 1:
            return None
    return _Instruction("multiply_matrices", product, bound)


def _translate_nll_loss(
    kernel_name: str, bound: BoundOperator, args: Sequence[Any], **tensors: torch.Tensor
) -> _Instruction | None:
    inputs, labels, weights, reduction, ignored_label = args
    if weights is not None or reduction != _MEAN_REDUCTION or not _is_dense_matrix(inputs):
        return None
    if labels.dtype != torch.int64 or not labels.is_contiguous():
        return None
    instruction = _build_instruction(kernel_name, bound, inputs.shape, input=inputs, labels=labels, **tensors)
    instruction.arguments.ignored_label = ignored_label
    return instruction


def _build_instruction(
    kernel_name: str, bound: BoundOperator, shape: Sequence[int], **tensors: torch.Tensor
) -> _Instruction:
    addresses = {name: tensor.data_ptr() for name, tensor in tensors.items()}
    return _Instruction(kernel_name, Operands(*shape, output=bound.results[0].data_ptr(), **addresses), bound)


def is_row_softmax(operator: OpOverload, args: Sequence[Any], max_column_count: int) -> bool:
    """Return whether this is a log-softmax or its gradient, over rows of up to `max_column_count` floats."""
    if operator not in (aten._log_softmax.default, aten._log_softmax_backward_data.default):
        return False
    matrix, dimension = args[0], args[-2]
    is_float_matrix = (matrix.dtype, matrix.ndim) == (torch.float32, 2)
    return is_float_matrix and dimension in (1, -1) and matrix.shape[1] <= max_column_count


def get_lane_count() -> int:
    """Return the floats in a vector of PyTorch's kernels, or 0 for an unknown instruction set."""
    return {"AVX512": 16, "AVX2": 8}.get(torch.backends.cpu.get_cpu_capability(), 0)


def _is_dense(tensor: torch.Tensor) -> bool:
    return tensor.dtype == torch.float32 and tensor.is_contiguous()


def _is_dense_matrix(tensor: torch.Tensor) -> bool:
    return _is_dense(tensor) and tensor.ndim == 2 and tensor.numel() > 0 and len(tensor) <= MAX_SUMMED_ROWS


def _describe_matrix(tensor: torch.Tensor) -> Matrix:
    """The stride of a dimension of size 1 is arbitrary, and the kernel needs one stride of 1."""
    strides = (tensor.shape[1], 1) if tensor.is_contiguous() else tensor.stride()
    return Matrix(tensor.data_ptr(), *strides)


@functools.cache
def _link_sleef(library: ctypes.CDLL) -> bool:
    """Give `library` the exponential and the logarithm of PyTorch's kernels. Return whether they exist."""
    torch_library = ctypes.CDLL(torch._C.__file__)
    ctypes.c_int.in_dll(library, "torch_lane_count").value = get_lane_count()
    for name in ("exp", "log"):
        if not hasattr(torch_library, symbol := f"Sleef_{name}f8_u10avx2"):
            return False
        ctypes.c_void_p.in_dll(library, f"compute_{name}").value = get_function_address(torch_library, symbol)
    return True
