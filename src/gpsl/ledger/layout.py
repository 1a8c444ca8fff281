"""The shapes and element types of the tensors on the wire. Tensors travel as raw little-endian bytes."""

import math
from collections import Counter
from collections.abc import Iterable
from typing import Annotated, Literal, get_args

import msgspec
import numpy as np

ElementType = Literal[
    "bool", "uint8", "int8", "int16", "int32", "int64", "float16", "bfloat16", "float32", "float64",
    "qint8", "qint4",
]  # fmt: skip
QUANTIZED_BITS: dict[ElementType, int] = {"qint8": 8, "qint4": 4}
_ELEMENT_BYTES: dict[ElementType, int] = {
    dtype: np.dtype(dtype.replace("bfloat", "float")).itemsize
    for dtype in get_args(ElementType)
    if dtype not in QUANTIZED_BITS
}
_MAX_SCANNED_BYTES = 2**12
"""Up to this size, a byte search is faster than the calls into NumPy."""
_BFLOAT16_INFINITY, _BFLOAT16_NEGATIVE_INFINITY = 0x7F80, 0xFF80
_FLOAT32_INFINITY = 0x7F80_0000


class RowType(msgspec.Struct, frozen=True, array_like=True):
    """The element type and shape of one sample's tensor.

    A quantized row holds the channels' float32 scales, their uint8 zero points, and then the codes.
    With 4 bits, a byte holds two adjacent codes, low nibble first, so compression uses their correlation.
    In a channel whose scale is stored with a negative sign, the highest code stands for NaN.
    """

    dtype: ElementType
    shape: Annotated[tuple[Annotated[int, msgspec.Meta(ge=1, lt=2**31)], ...], msgspec.Meta(max_length=16)]

    def __str__(self) -> str:
        return f"{self.dtype}{list(self.shape)}"

    @property
    def is_quantized(self) -> bool:
        return self.dtype in QUANTIZED_BITS

    @property
    def channel_count(self) -> int:
        """The first dimension of a row that has several. A vector is one channel."""
        return self.shape[0] if len(self.shape) > 1 else 1

    @property
    def row_bytes(self) -> int:
        if bits := QUANTIZED_BITS.get(self.dtype):
            return 5 * self.channel_count + (math.prod(self.shape) * bits + 7) // 8
        return math.prod(self.shape) * _ELEMENT_BYTES[self.dtype]


class Layout(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """What a client sends for one sample."""

    activation: RowType
    label: RowType
    compute_dtype: ElementType
    """The element type of the client model's output, which the server model receives."""
    gradient_dtype: ElementType | None = None
    classes: Annotated[str, msgspec.Meta(max_length=64)] = ""
    """Identifies the meaning of the labels, if the dataset has a `class_to_idx`."""

    def __str__(self) -> str:
        return f"activations {self.activation} and labels {self.label}" + (
            self.classes and f" of {self.classes}"
        )

    @property
    def value_count(self) -> int:
        """The number of activation and label values of one sample."""
        return math.prod(self.activation.shape) + math.prod(self.label.shape)

    def list_validation_labels(self) -> list[RowType]:
        """Return the training labels' type, and for soft labels the types of their class indices."""
        shape, labels = self.label.shape, [self.label]
        if shape and "float" in self.label.dtype:
            candidates = (shape[0], shape[1:]), (shape[-1], shape[:-1])
            labels += [RowType("int64", indices) for class_count, indices in candidates if class_count > 1]
        return labels

    def accepts_validation_label(self, label: RowType) -> bool:
        return label in self.list_validation_labels()

    def accepts_validation_layout(self, layout: "Layout") -> bool:
        """A dataset without a class list agrees with every other."""
        classes = layout.classes if layout.classes and self.classes else self.classes
        has_same_activations = msgspec.structs.replace(layout, label=self.label, classes=classes) == self
        return has_same_activations and self.accepts_validation_label(layout.label)

    def select_validation_label(self, labels: Iterable[RowType]) -> RowType:
        """Return which accepted type is pooled: the training labels', else the first most frequent one."""
        counts = Counter(labels)
        return max(counts, key=lambda label: (label == self.label, counts[label]), default=self.label)

    @property
    def activation_gradient(self) -> RowType:
        """By default the activations' type, but gradients are too small for float16's exponent range."""
        dtype = self.gradient_dtype or self.activation.dtype
        return RowType("bfloat16" if dtype == "float16" else dtype, self.activation.shape)

    def is_lossless(self, has_gradients: bool) -> bool:
        """Return whether the wire types keep the activations, and any gradients, to float32's precision."""
        dtypes = {self.activation.dtype, *([self.activation_gradient.dtype] if has_gradients else [])}
        return dtypes <= {"float32", self.compute_dtype}


def is_finite(data: bytes | memoryview, row_type: RowType) -> bool:
    """Return whether the rows in `data` have no NaN or infinity. A quantized row shows one in its scales."""
    dtype = row_type.dtype
    if dtype == "float32" and len(data) <= _MAX_SCANNED_BYTES:
        high_bytes = bytes(data)[3::4]  # The sign, and 7 of the 8 exponent bits.
        if 0x7F not in high_bytes and 0xFF not in high_bytes:
            return True
    if row_type.is_quantized:
        rows = np.frombuffer(data, np.uint8).reshape(-1, row_type.row_bytes)
        scales = rows[:, : 4 * row_type.channel_count].copy().view("<u4")
        return bool(scales.max(initial=0) < _FLOAT32_INFINITY)  # That excludes negative scales too.
    if dtype == "bfloat16":
        # As integers, infinity and NaN are the largest values of each sign.
        return bool(
            np.frombuffer(data, "<i2").max(initial=0) < _BFLOAT16_INFINITY
            and np.frombuffer(data, "<u2").max(initial=0) < _BFLOAT16_NEGATIVE_INFINITY
        )
    return not dtype.startswith("float") or bool(np.isfinite(np.frombuffer(data, dtype)).all())
