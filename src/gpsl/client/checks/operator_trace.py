"""Records the operators on which a pass's results depend.

A branch such as a clamp may change no value of the checked samples, so values alone cannot show it.
"""

import sys
from typing import Any, NamedTuple

import torch
from torch._ops import OpOverload
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

_CONVERSIONS = (torch.ops.aten._local_scalar_dense.default, torch.ops.aten.is_nonzero.default)

Location = tuple[object, int]
"""A code object, and the offset of an instruction."""


class _Call(NamedTuple):
    description: object
    inputs: set[object]
    outputs: set[object]
    is_scalar: bool


class OperatorTrace(TorchDispatchMode):
    def __init__(self, inverted_test: Location | None = None) -> None:
        """The test at `inverted_test` gets the opposite of its result."""
        super().__init__()  # type: ignore[no-untyped-call]
        self.tests: set[Location] = set()
        """Where Python code has tested a boolean tensor."""
        self._inverted_test = inverted_test
        self._calls: list[_Call] = []

    def list_live_calls(self) -> list[object]:
        """Return the operators with their numbers, except those that only lead to a statistic for a log."""
        read, live, descriptions = set[object](), set[object](), []
        for call in reversed(self._calls):
            is_result = not call.is_scalar and read.isdisjoint(call.outputs)
            if is_result or not live.isdisjoint(call.outputs):
                live |= call.inputs
                descriptions.append(call.description)
            read |= call.inputs
        return descriptions

    def __torch_dispatch__(
        self, func: OpOverload, types: Any, args: tuple[Any, ...] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        result = func(*args, **(kwargs or {}))
        if func in _CONVERSIONS and isinstance(result, bool):
            self.tests.add(location := _find_caller())
            return result != (location == self._inverted_test)
        if not func.is_view:
            arguments, outputs = tree_leaves((args, kwargs)), tree_leaves(result)
            description = func, [x for x in arguments if isinstance(x, int | float)]
            is_scalar = not any(isinstance(x, torch.Tensor) and x.ndim for x in outputs)
            self._calls.append(
                _Call(description, _list_storages(arguments), _list_storages(outputs), is_scalar)
            )
        return result


def _list_storages(values: list[Any]) -> set[object]:
    tensors = (x for x in values if isinstance(x, torch.Tensor))
    return {x.untyped_storage() if x.layout is torch.strided else id(x) for x in tensors}


def _find_caller() -> Location:
    frame = sys._getframe(2)
    while frame.f_back and str(frame.f_globals.get("__name__")).startswith("torch."):
        frame = frame.f_back
    return frame.f_code, frame.f_lasti
