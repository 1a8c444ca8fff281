"""Runs a model's `forward` without inputs: a placeholder stands for each value that is unknown.

An operation on a placeholder returns a placeholder. Where Python needs a real value, as in `if` or `len`,
the pass makes an assumption. Every tensor is assumed to have the activations' device and first dimension.
"""

import enum
import functools
import inspect
import zlib
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator
from contextvars import ContextVar
from types import CodeType, FrameType
from typing import Any

import numpy as np
import torch
from torch.overrides import TorchFunctionMode

from gpsl.errors import TaskError

MAX_CONDITION_COUNT = 10_000
"""Ends a loop whose exit condition is assumed to be false."""

Condition = tuple[tuple[object, ...], int]
"""The call stack that tests a placeholder, and how often the pass has tested one there before."""

_OPERATOR_NAMES = "add sub mul matmul truediv floordiv mod pow and or xor lshift rshift".split()  # noqa: SIM905
_OTHER_OPERATOR_NAMES = (
    "eq ne lt le gt ge neg pos abs invert round floor ceil trunc call array_ufunc".split()  # noqa: SIM905
)
METADATA_NAMES = frozenset(
    """
    __len__ device dim dtype element_size is_complex is_contiguous is_cpu is_cuda is_floating_point is_meta
    is_nested is_quantized is_sparse layout ndim ndimension nelement numel requires_grad requires_grad_ shape
    size stride
    """.split()  # noqa: SIM905
)
_WRITING_NAMES = ("__setitem__", "register_hook")
_DEVICE_NAMES = ("device", "is_cpu", "is_cuda", "is_meta")
_RANDOM_FUNCTION_NAMES = frozenset(
    "bernoulli bernoulli_ multinomial normal normal_ rand randint randn randperm uniform_".split()  # noqa: SIM905
)

_active_pass: ContextVar["SymbolicPass | None"] = ContextVar("active_pass", default=None)


class CutError(TaskError):
    """The model cannot be split at the named module."""

    def __str__(self) -> str:
        return f"split_model: {self.args[0]}"


class SkipConnectionError(CutError):
    def __init__(self) -> None:
        super().__init__(
            "the code after the cut uses a value from before it, as a skip connection does; name a module "
            "whose output and batch size are all that the later layers need"
        )


class Placeholder:
    """An unknown value. An instance of this class itself is no tensor, but a size or a dtype, for example."""

    is_before_cut = True
    batch_size: int | None = None
    """Set for a shape that starts with the batch dimension."""
    checksum = 0
    """Of the operations and the real values from which it results."""

    __hash__ = object.__hash__

    @classmethod
    def __torch_function__(cls, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if _active_pass.get() is None and get_function_name(function) in METADATA_NAMES:
            with torch._C.DisableTorchFunctionSubclass():  # The pass has left it in an attribute.
                return function(*args, **(kwargs or {}))
        return _get_active_pass().run_function(function, args, kwargs or {})

    def __bool__(self) -> bool:
        return _get_active_pass().assume_condition(self)

    def __contains__(self, item: object) -> bool:
        return bool(self)

    def __index__(self) -> int:
        count = 1
        while self:
            count += 1
        return count

    __int__ = __index__

    def __float__(self) -> float:
        return float(int(self))

    def __len__(self) -> int:
        return _get_active_pass().batch_size if isinstance(self, torch.Tensor) else int(self)

    def __iter__(self) -> Iterator[Any]:
        return (self[index] for index in range(int(self)))

    def __getitem__(self, index: Any) -> Any:
        if self.batch_size and type(index) is int and index == 0:
            return self.batch_size
        item = _apply_operator("getitem", self, index)
        if isinstance(index, slice) and not index.start and index.step is None:
            item.batch_size = self.batch_size
        return item

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_") or _active_pass.get() is None:
            raise AttributeError(name)
        return _apply_operator(name, self)

    def __format__(self, format_spec: str) -> str:
        return repr(self)

    def __repr__(self) -> str:
        return "<unknown>"

    def __deepcopy__(self, memo: object) -> "Placeholder":
        return self


class TensorPlaceholder(Placeholder, torch.Tensor):  # type: ignore[misc]
    """An unknown tensor or structure of tensors. It has no data, so no kernel can read a wrong value."""

    def __new__(cls) -> "TensorPlaceholder":
        with torch._C.DisableTorchFunction():
            return torch.Tensor._make_subclass(cls, _META_SCALAR)


_META_SCALAR = torch.empty((), device="meta")


class SymbolicPass(TorchFunctionMode):
    """One call of a model on a placeholder. Before the cut, it also intercepts functions of real tensors."""

    def __init__(
        self,
        activations: torch.Tensor,
        true_conditions: Collection[Condition],
        unknown_tensors: Iterable[torch.Tensor],
    ) -> None:
        super().__init__()
        self.batch_size = len(activations)
        self._activations, self._device_type = activations, activations.device.type
        self.is_before_cut = True
        self._true_conditions = true_conditions
        self._unknown_ids = set(map(id, unknown_tensors))
        self._test_counts: Counter[object] = Counter()
        self._root_frame: FrameType | None = None
        self._has_skip_connection = False
        self._write_checksum = 0
        """Of the operations that have changed an operand in place."""
        self._written_tensors: dict[int, torch.Tensor] = {}

    def run_model(self, model: torch.nn.Module) -> Any:
        token, self._root_frame = _active_pass.set(self), inspect.currentframe()
        self.__enter__()  # type: ignore[no-untyped-call]
        try:
            return model(TensorPlaceholder())
        except TypeError as error:
            if self._has_skip_connection:  # PyTorch's argument parser may discard an error of `__index__`.
                raise SkipConnectionError from error
            raise
        finally:
            self.stop_intercepting()
            self._root_frame = None
            _active_pass.reset(token)

    def stop_intercepting(self) -> None:
        if torch.overrides._get_current_function_mode() is self:
            self.__exit__(None, None, None)

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        return self.run_function(func, args, kwargs or {})

    def run_function(self, function: Callable[..., Any], args: Any, kwargs: dict[str, Any]) -> Any:
        name, operands = get_function_name(function), list(flatten_values((args, kwargs)))
        is_metadata = name in METADATA_NAMES
        reads_written_tensor = not (is_metadata or self._written_tensors.keys().isdisjoint(map(id, operands)))
        if not (
            any(isinstance(operand, Placeholder) for operand in operands)
            or (not is_metadata and not self._unknown_ids.isdisjoint(map(id, operands)))
            or (self.is_before_cut and (name in _RANDOM_FUNCTION_NAMES or reads_written_tensor))
        ):
            self.record_operation(name, operands, is_metadata)
            return function(*args, **kwargs)
        if name in _DEVICE_NAMES:
            return getattr(self._activations, name)
        if (
            name in ("shape", "size")
            and getattr(operands[0], "is_before_cut", False)
            and not self.is_before_cut
        ):
            result = Placeholder()  # Any use but that of its batch size raises.
        else:
            result = self.build_result(name, operands, not is_metadata and name not in ("item", "tolist"))
        if name in ("shape", "size"):
            result.batch_size = self.batch_size
            return result[operands[1]] if len(operands) > 1 else result
        return result

    def build_result(self, name: str, operands: list[Any], is_tensor: bool = True) -> Placeholder:
        self.record_operation(name, operands)
        result = TensorPlaceholder() if is_tensor else Placeholder()
        result.is_before_cut = self.is_before_cut
        result.checksum = self.compute_checksum(name, operands)
        return result

    def compute_checksum(self, name: str, operands: list[Any]) -> int:
        is_write = name in _WRITING_NAMES or (name.endswith("_") and not name.endswith("__"))
        values: list[object] = [name, self._write_checksum, self.describe_modes()]
        for index, operand in enumerate(operands):
            if type(operand) is torch.Tensor:  # One that the skipped operation fills may be uninitialized.
                with torch._C.DisableTorchFunction():
                    base = operand if operand._base is None else operand._base
                if is_write and index == 0:
                    self._written_tensors[id(base)] = base
                if id(base) in self._written_tensors or id(base) in self._unknown_ids:
                    continue
            values.append(operand.checksum if isinstance(operand, Placeholder) else _describe_value(operand))
        checksum = zlib.crc32(repr(values).encode())
        if is_write:
            self._write_checksum = checksum
        return checksum

    def describe_modes(self) -> str:
        return f"{torch.is_grad_enabled()} {torch.is_autocast_enabled(self._device_type)}"

    def record_operation(self, name: str, operands: list[Any], is_metadata: bool = False) -> None:
        if not self.is_before_cut and any(isinstance(x, Placeholder) and x.is_before_cut for x in operands):
            self._has_skip_connection = True
            raise SkipConnectionError

    def assume_condition(self, placeholder: Placeholder) -> bool:
        self.record_operation("bool", [placeholder])
        frame, stack = inspect.currentframe(), []
        while frame and frame is not self._root_frame:
            # These frames depend on a module's hooks and on the kind of pass.
            if not frame.f_globals.get("__name__", "").startswith(("gpsl.model.", "torch.nn.modules.module")):
                stack.append(_get_source_position(frame.f_code, frame.f_lasti))
            frame = frame.f_back
        self._test_counts[site := tuple(stack)] += 1
        if self._test_counts[site] > MAX_CONDITION_COUNT:
            raise RuntimeError(f"a loop tests an unknown value more than {MAX_CONDITION_COUNT} times")
        return self.evaluate_condition((site, self._test_counts[site] - 1))

    def evaluate_condition(self, condition: Condition) -> bool:
        return condition in self._true_conditions


def flatten_values(value: Any) -> Iterator[Any]:
    """Unlike `tree_leaves`, this includes the bounds of a slice."""
    if isinstance(value, slice):
        value = value.start, value.stop, value.step
    if isinstance(value, tuple | list | dict):
        for item in value.values() if isinstance(value, dict) else value:
            yield from flatten_values(item)
    else:
        yield value


def _describe_value(value: Any) -> str:
    """Return a text that changes with a scalar or a constant tensor, but not with a processor's rounding."""
    if isinstance(value, bool | int | float | str | np.generic | enum.Enum | torch.dtype | None):
        return repr(value)
    if type(value) is not torch.Tensor:
        return ""
    with torch._C.DisableTorchFunction():  # `item` also prevents a replay, which would skip this code.
        if value.layout is not torch.strided or value.is_meta or value.is_quantized or value.is_complex():
            return ""
        values = value.detach().float()
        return " ".join(f"{part.sum().item():.4g}" for part in (values.clamp(min=0), values.clamp(max=0)))


def get_function_name(function: Any) -> str:
    name: str = getattr(function, "__name__", "")
    return function.__self__.__name__ if name in ("__get__", "__set__") else name


@functools.lru_cache(4096)
def _get_source_position(code: CodeType, byte_offset: int) -> object:
    """The offset itself changes when the interpreter specializes a call."""
    return code.co_qualname, list(code.co_positions())[byte_offset // 2]


def _get_active_pass() -> SymbolicPass:
    if (active_pass := _active_pass.get()) is None:
        raise SkipConnectionError
    return active_pass


def _apply_operator(name: str, *args: Any) -> Placeholder:
    if (active_pass := _active_pass.get()) is None:
        return Placeholder()
    operands = list(flatten_values(args))
    return active_pass.build_result(name, operands, any(isinstance(x, torch.Tensor) for x in operands))


def _define_operator(name: str) -> None:
    setattr(Placeholder, f"__{name}__", lambda *args, **kwargs: _apply_operator(name, args, kwargs))


for _name in (*_OTHER_OPERATOR_NAMES, *(kind + name for name in _OPERATOR_NAMES for kind in ("", "r", "i"))):
    _define_operator(_name)
