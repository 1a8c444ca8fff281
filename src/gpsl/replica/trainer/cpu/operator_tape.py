"""Records the operators that PyTorch dispatches, and replays them on preallocated CPU buffers.

A replay runs the same kernels without the Python layers, autograd, views and allocations around them.
"""

import contextlib
import functools
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import torch
from torch._ops import OpOverload
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves, tree_map_only

from gpsl.model.torch_version import IS_TESTED_VERSION
from gpsl.replica.trainer.cpu.instructions import (
    BoundOperator,
    Call,
    compile_operators,
    get_lane_count,
    is_row_softmax,
)
from gpsl.replica.trainer.cpu.state_guard import CaptureError

aten = torch.ops.aten

MAX_TAPE_BYTES = 128 * 2**20
"""A step that touches more memory spends its time in kernels, so a replay would gain nothing."""

_REPLAYABLE_NAMES = frozenset(
    """
    _adaptive_avg_pool2d _log_softmax _safe_softmax _scaled_dot_product_flash_attention_for_cpu _softmax
    _to_copy addmm addmv amax amin arange argmax avg_pool2d baddbmm bernoulli binary_cross_entropy
    binary_cross_entropy_with_logits bmm cat clone constant_pad_nd convolution copy dot elu embedding
    embedding_dense empty empty_like empty_strided fill flip full full_like gather gelu glu hardsigmoid
    hardswish hardtanh huber_loss index_select leaky_relu linalg_vector_norm log_sigmoid logsumexp masked_fill
    max_pool2d_with_indices mean mish mm mse_loss mv native_batch_norm native_group_norm native_layer_norm
    new_empty new_empty_strided new_ones new_zeros nll_loss nll_loss2d normal ones ones_like rand rand_like
    randn randn_like repeat scalar_tensor scatter scatter_add select silu slice smooth_l1_loss softplus stack
    std sum tril triu uniform var zero zeros zeros_like
    """.split()  # noqa: SIM905
)
"""The operators, besides pointwise ones and views, whose shapes and gradient formulas do not depend on
values."""
_NAME_SUFFIXES = ("_", "_forward", "_backward", "_backward_data")
_MASKING_OPERATORS = (aten.masked_fill, aten.masked_fill_, aten.where)
"""Under a dispatch mode, composite kernels replace `masked_select` by these, which reorders a sum."""
_RESIZING_OPERATORS = {
    aten.binary_cross_entropy.default,
    aten.huber_loss.default,
    aten.mse_loss.default,
    aten.smooth_l1_loss.default,
    aten.soft_margin_loss.default,
}
"""The operators whose out variants resize a scalar result to hold the elementwise losses, and warn at every
call."""
_PYTHON_FUNCTIONS = {
    aten.addmm.out: torch.addmm,
    aten.bmm.out: torch.bmm,
    aten.clamp_min.out: torch.clamp_min,
    aten.mm.out: torch.mm,
    aten.sum.IntList_out: torch.sum,
    aten._log_softmax.out: torch._log_softmax,
    aten._log_softmax_backward_data.out: torch._log_softmax_backward_data,
}
"""Functions that take the operator's own arguments, and reach its kernel in half the time."""


class _TensorRef:
    """A tensor's memory and geometry. Holding the tensor itself would make autograd copy gradients."""

    def __init__(self, tensor: torch.Tensor) -> None:
        if not tensor.is_cpu or tensor.layout != torch.strided or tensor.is_complex() or tensor.is_neg():
            raise CaptureError("it uses a tensor that is sparse, complex or not on the CPU")
        self.storage = tensor.untyped_storage()
        self.dtype = tensor.dtype
        self.geometry = (int(tensor.storage_offset()), tuple(tensor.shape), tensor.stride())

    def build_tensor(self, storage: torch.UntypedStorage) -> torch.Tensor:
        return torch.empty(0, dtype=self.dtype).set_(storage, *self.geometry)


class _Call(NamedTuple):
    operator: OpOverload
    args: tuple[Any, ...]
    kwargs: dict[str, Any]
    results: list[_TensorRef | None]

    @property
    def overwriting_result(self) -> _TensorRef | None:
        """The result of a ReLU or of its gradient, if it can be written over the first argument."""
        if self.operator not in (aten.relu.default, aten.threshold_backward.default):
            return None
        source, result = self.args[0], self.results[0]
        assert result
        layouts = {(ref.dtype, ref.geometry, ref.storage.nbytes()) for ref in (source, result)}
        return result if len(layouts) == 1 and source.storage not in _find_storages(self.args[1:]) else None


class OperatorTape(TorchDispatchMode):
    """Records a function that reads and writes only `known_tensors` and the tensors that it creates."""

    def __init__(self, known_tensors: Iterable[torch.Tensor]) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._calls: list[_Call] = []
        self._refusal: str | None = None
        self._known = {tensor.untyped_storage() for tensor in known_tensors}
        self._created: set[torch.UntypedStorage] = set()
        self._masked: set[torch.UntypedStorage] = set()
        self._total_bytes = sum(storage.nbytes() for storage in self._known)
        self._check_size()

    def record_function(self, function: Callable[[], object]) -> None:
        """Run `function` to its end. Then raise `CaptureError` if its operators cannot be replayed."""
        with self:
            function()
        if self._refusal is not None:
            raise CaptureError(self._refusal)

    def __torch_dispatch__(
        self, func: OpOverload, types: Any, args: tuple[Any, ...] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        """Run every operator, also after a refusal: an interrupted function would leave partial changes."""
        kwargs, references = kwargs or {}, None
        with self._record_refusal():
            if self._refusal is None:
                references = self._check_call(func, args, kwargs)
        result = func(*args, **kwargs)
        with self._record_refusal():
            if references:
                self._append_call(func, *references, result)
        return result

    @contextlib.contextmanager
    def _record_refusal(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            self._refusal, self._calls, self._created, self._masked = str(error), [], set(), set()

    def _check_call(
        self, operator: OpOverload, args: tuple[Any, ...], kwargs: dict[str, Any]
    ) -> tuple[tuple[Any, ...], dict[str, Any]] | None:
        """Return the arguments with references in place of tensors, or None for a view."""
        if operator is aten.lift_fresh.default:  # `torch.tensor` reads a list's tensors without an operator.
            raise CaptureError("it builds a tensor from Python values")
        arg_refs, kwarg_refs = tree_map_only(torch.Tensor, _TensorRef, (args, kwargs))
        inputs = _find_storages((arg_refs, kwarg_refs))
        if inputs - self._known - self._created:
            raise CaptureError(f"{operator} reads a tensor of unknown origin")
        if operator.is_view or operator in (aten._unsafe_view.default, aten.unsafe_split.Tensor):
            return None
        if not _is_replayable(operator):
            raise CaptureError(f"it uses {operator}")
        if operator is aten.sum.default and inputs & self._masked:
            raise CaptureError("it sums a masked tensor")
        return arg_refs, kwarg_refs

    def _append_call(
        self, operator: OpOverload, arg_refs: tuple[Any, ...], kwarg_refs: dict[str, Any], result: Any
    ) -> None:
        results = [None if tensor is None else _TensorRef(tensor) for tensor in tree_leaves(result)]
        self._calls.append(_Call(operator, arg_refs, kwarg_refs, results))
        created = _find_storages(results) - _find_storages((arg_refs, kwarg_refs))
        self._created |= created
        if operator.overloadpacket in _MASKING_OPERATORS:
            self._masked |= _find_storages(results)
        self._total_bytes += sum(storage.nbytes() for storage in created)
        self._check_size()

    def _check_size(self) -> None:
        if self._total_bytes > MAX_TAPE_BYTES:
            raise CaptureError(f"its tensors exceed {MAX_TAPE_BYTES} bytes")

    def compile_calls(self, outputs: Iterable[torch.Tensor], is_native: bool = True) -> list[Call]:
        """Return calls that repeat the recording, and leave its results in `outputs` again.

        A buffer is reused after the last read of its tensor, which keeps a small step in the L2 cache.
        """
        retained = self._known | {tensor.untyped_storage() for tensor in outputs}
        last_uses = {s: index for index, call in enumerate(self._calls) for s in _find_storages(call[1:])}
        buffers = {storage: storage for storage in retained}
        free_buffers: dict[int, list[torch.UntypedStorage]] = defaultdict(list)
        operators = []
        for index, call in enumerate(self._calls):
            expiring = {s for s in _find_storages(call[1:]) - retained if last_uses[s] == index}
            if (
                (result := call.overwriting_result)
                and result.storage not in retained
                and call.args[0].storage in expiring
            ):
                buffers[result.storage] = buffers[call.args[0].storage]
                expiring.remove(call.args[0].storage)
            for storage in _find_storages(call.results) - buffers.keys():
                candidates = free_buffers[storage.nbytes()]
                buffers[storage] = candidates.pop() if candidates else storage
            args, kwargs, results = tree_map_only(
                _TensorRef, lambda ref: ref.build_tensor(buffers[ref.storage]), call[1:]
            )
            calls = _bind_call(call.operator, args, kwargs, results)
            operators.append(BoundOperator(call.operator, args, kwargs, results, calls))
            for storage in expiring:
                free_buffers[storage.nbytes()].append(buffers[storage])
        return compile_operators(operators, is_native)


def _find_storages(tree: Any) -> set[torch.UntypedStorage]:
    return {leaf.storage for leaf in tree_leaves(tree) if isinstance(leaf, _TensorRef)}


def _is_replayable(operator: OpOverload) -> bool:
    name = operator.overloadpacket.__name__
    is_listed = any(name.removesuffix(suffix) in _REPLAYABLE_NAMES for suffix in _NAME_SUFFIXES)
    is_pointwise = (
        torch.Tag.pointwise in operator.tags and torch.Tag.data_dependent_output not in operator.tags
    )
    return operator.namespace == "aten" and (is_listed or is_pointwise)


def _bind_call(
    operator: OpOverload, args: Sequence[Any], kwargs: dict[str, Any], results: list[Any]
) -> list[Call]:
    """Return calls that write the operator's results into `results`."""
    if operator._schema.is_mutable:
        return [functools.partial(operator._op, *args, **kwargs)]
    if _is_narrow_softmax(operator, args):
        return _bind_transposed_softmax(operator, args, results[0])
    if operator is aten.relu.default:  # Its out variant would call it and copy the result.
        operator, args = aten.clamp_min.default, (*args, 0)
    if operator is aten.clone.default:
        return [functools.partial(results[0].copy_, args[0])]
    if operator is aten.ones_like.default:  # Every backward pass begins with it.
        return [functools.partial(results[0].fill_, 1)]
    has_results = all(result is not None for result in results)
    if has_results and operator not in _RESIZING_OPERATORS and (found := _find_out_variant(operator)):
        variant, names = found
        function: Any = _PYTHON_FUNCTIONS.get(variant, variant._op)
        return [functools.partial(function, *args, **kwargs, **dict(zip(names, results, strict=True)))]

    def call_and_copy() -> None:
        values = operator._op(*args, **kwargs)
        for result, value in zip(results, values if len(results) > 1 else [values], strict=True):
            if result is not None:
                result.copy_(value)

    return [call_and_copy]


def _find_out_variant(operator: OpOverload) -> tuple[OpOverload, list[str]] | None:
    """Return the overload that writes into given tensors, and the names of those parameters."""
    signature = [(argument.name, argument.type) for argument in operator._schema.arguments]
    for variant in (getattr(operator.overloadpacket, name) for name in operator.overloadpacket.overloads()):
        arguments = variant._schema.arguments
        names = [argument.name for argument in arguments if argument.is_out]
        if (
            names
            and torch.Tag.generated not in variant.tags
            and signature == [(argument.name, argument.type) for argument in arguments if not argument.is_out]
        ):
            return variant, names
    return None


def _is_narrow_softmax(operator: OpOverload, args: Sequence[Any]) -> bool:
    """Return whether the rows are shorter than a vector, for which PyTorch's kernel is scalar and slow.

    The kernel for columns then adds in the same order. It rounds differently in an incomplete vector.
    """
    return (
        IS_TESTED_VERSION
        and torch.get_num_threads() == 1
        and is_row_softmax(operator, args, get_lane_count() - 1)
        and len(args[0]) % get_lane_count() == 0
    )


def _bind_transposed_softmax(operator: OpOverload, args: Sequence[Any], result: torch.Tensor) -> list[Call]:
    *matrices, _, last_argument = args
    *transposed, transposed_result = (torch.empty(result.shape[::-1]) for _ in range(len(matrices) + 1))
    return [
        *(functools.partial(t.t().copy_, matrix) for t, matrix in zip(transposed, matrices, strict=True)),
        *_bind_call(operator, (*transposed, 0, last_argument), {}, [transposed_result]),
        functools.partial(result.copy_, transposed_result.t()),
    ]
