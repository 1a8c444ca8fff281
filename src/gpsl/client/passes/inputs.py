"""Checks the values of a batch, in whatever structure its inputs have."""

import hashlib
import math
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import torch
from torch.utils._pytree import tree_leaves

from gpsl.model.tensors import encode_tensor
from gpsl.protocol.checksum import compute_checksum, split_bytes

CHECKSUM_BYTES = 8


def iterate_tensors(value: Any) -> Iterator[torch.Tensor]:
    """Yield the numbers in nested mappings, sequences and objects' attributes as real, dense tensors."""
    if isinstance(value, torch.Tensor):
        value = value if value.layout is torch.strided else value.to_dense()
        yield torch.view_as_real(value.resolve_conj()) if value.is_complex() else value
    elif isinstance(value, float | np.ndarray | np.number):
        if (array := np.array(value)).dtype.kind in "biufc":
            yield from iterate_tensors(torch.from_numpy(array))
    elif not isinstance(value, str | bytes | type):
        if not isinstance(value, Mapping | Sequence):
            value = getattr(value, "__dict__", ())
        for item in value.values() if isinstance(value, Mapping) else value:
            yield from iterate_tensors(item)


def measure_magnitude(value: Any) -> float:
    """Return the largest absolute floating-point value, or without any, that of the narrow integers.

    Those hold pixels or other measurements, while int64 holds ids.
    Raise `FloatingPointError` for NaN or infinity.
    """
    magnitudes, integer_magnitudes = [], [0.0]
    for tensor in iterate_tensors(value):
        if tensor.is_floating_point() and tensor.numel():
            minimum, maximum = (bound.item() for bound in torch.aminmax(tensor))
            if not (math.isfinite(minimum) and math.isfinite(maximum)):
                raise FloatingPointError("the input or the label is not finite")
            magnitudes += [-minimum, maximum]
        elif tensor.element_size() < torch.int64.itemsize and tensor.numel():
            values = tensor.numpy(force=True)  # `aminmax` lacks uint16.
            integer_magnitudes += [-float(values.min()), float(values.max())]
    return max(magnitudes or integer_magnitudes)


def hash_batch(failures: list[bool], batch: tuple[Any, torch.Tensor] | None, salt: bytes) -> bytes:
    """`failures` tells whether each sample that `batch` omits is unreadable now."""
    texts = [leaf for leaf in tree_leaves(batch) if isinstance(leaf, str | bytes | int)]
    slices = (part for tensor in iterate_tensors(batch) for part in split_bytes(encode_tensor(tensor)))
    summary = salt + ascii((failures, texts)).encode() + compute_checksum(slices)
    return hashlib.sha256(summary).digest()[:CHECKSUM_BYTES]


def check_finite(batch: tuple[Any, torch.Tensor]) -> tuple[Any, torch.Tensor]:
    """Return `batch`, or raise `FloatingPointError` if its inputs or labels contain NaN or infinity."""
    measure_magnitude(batch)
    return batch
