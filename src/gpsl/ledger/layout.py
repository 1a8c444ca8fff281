"""The shapes and element types of the tensors on the wire. Tensors travel as raw little-endian bytes."""

import math
from typing import Annotated, Literal

import msgspec
import numpy as np

ElementType = Literal[
    "bool", "uint8", "int8", "int16", "int32", "int64", "float16", "bfloat16", "float32", "float64"
]
_BFLOAT16_EXPONENT_MASK = 0x7F80


class RowType(msgspec.Struct, frozen=True, array_like=True):
    """The element type and shape of one sample's tensor."""

    dtype: ElementType
    shape: Annotated[tuple[Annotated[int, msgspec.Meta(ge=1, lt=2**31)], ...], msgspec.Meta(max_length=16)]

    def __str__(self) -> str:
        return f"{self.dtype}{list(self.shape)}"

    @property
    def row_bytes(self) -> int:
        return math.prod(self.shape) * (2 if self.dtype == "bfloat16" else np.dtype(self.dtype).itemsize)


class Layout(msgspec.Struct, frozen=True, array_like=True):
    """What a client sends for one sample."""

    activation: RowType
    label: RowType
    compute_dtype: ElementType
    """The element type of the client model's output, which the server model receives."""

    def __str__(self) -> str:
        return f"activations {self.activation} and labels {self.label}"

    @property
    def activation_gradient(self) -> RowType:
        """Gradients are too small for float16's exponent range, so both 16-bit settings use bfloat16."""
        return RowType("float32" if self.activation.dtype == "float32" else "bfloat16", self.activation.shape)


def is_finite(data: bytes | memoryview, dtype: ElementType) -> bool:
    if dtype == "bfloat16":
        exponents = np.frombuffer(data, "<u2") & _BFLOAT16_EXPONENT_MASK
        return not (exponents == _BFLOAT16_EXPONENT_MASK).any()
    return not dtype.startswith("float") or bool(np.isfinite(np.frombuffer(data, dtype)).all())
