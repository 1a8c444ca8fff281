"""Converts between tensors and the raw bytes on the wire."""

import bisect
import itertools
from collections.abc import Mapping, Sequence
from typing import cast, get_args

import numpy as np
import torch
from torch.utils.dlpack import from_dlpack

from gpsl.errors import TaskError
from gpsl.ledger.layout import QUANTIZED_BITS, ElementType, RowType
from gpsl.model.quantization import dequantize_rows, quantize_rows
from gpsl.model.splitting.model_part import list_aliases

_ALIGNMENT_BYTES = 16
_ELEMENT_TYPES: dict[torch.dtype, ElementType] = {
    getattr(torch, name): name for name in get_args(ElementType) if name not in QUANTIZED_BITS
}


def get_torch_dtype(element_type: ElementType) -> torch.dtype:
    return cast(torch.dtype, getattr(torch, element_type))


def get_row_type(rows: torch.Tensor) -> RowType:
    if rows.dtype not in _ELEMENT_TYPES:
        names = tuple(_ELEMENT_TYPES.values())
        raise TaskError(f"tensors of {rows.dtype} are not supported; use one of {names}")
    return RowType(_ELEMENT_TYPES[rows.dtype], tuple(rows.shape[1:]))


class _TensorBytes:
    """Exposes a contiguous CPU tensor's memory to NumPy, and keeps that memory alive."""

    __slots__ = ("__array_interface__", "_storage")

    def __init__(self, tensor: torch.Tensor) -> None:
        self._storage = tensor.detach()  # Unlike `tensor`, it ignores a later assignment to `data`.
        address = tensor.data_ptr(), False
        self.__array_interface__ = {
            "data": address,
            "shape": (tensor.nbytes,),
            "typestr": "|u1",
            "version": 3,
        }


def _is_row_major(tensor: torch.Tensor) -> bool:
    """Return whether the memory of `tensor` is on the CPU, and holds its values in row-major order."""
    return (
        type(tensor) is torch.Tensor
        and tensor.is_cpu
        and tensor.layout is torch.strided
        and tensor.dtype in _ELEMENT_TYPES
        and tensor.is_contiguous()
        and not tensor.is_neg()
        and tensor.data_ptr() != 0
    )


def encode_tensor(tensor: torch.Tensor) -> memoryview:
    """Return the bytes of `tensor` in row-major order. They may share its memory."""
    if _is_row_major(tensor):
        return np.asarray(_TensorBytes(tensor)).data
    if tensor.dtype == torch.bfloat16:
        tensor = tensor.detach().view(torch.int16)
    elif tensor.dtype.itemsize == 1 and tensor.dtype.is_floating_point:
        raise TypeError(f"NumPy has no type for {tensor.dtype}")  # PyTorch's own error varies by version.
    if type(tensor) is torch.Tensor and tensor.is_cpu:  # `numpy` would make its own storage unresizable.
        capsule = torch._C._to_dlpack(tensor.detach().resolve_conj().resolve_neg())
        tensor = from_dlpack(capsule)
    return tensor.numpy(force=True).ravel().view(np.uint8).data


def decode_tensor(data: bytes | memoryview, dtype: torch.dtype, shape: Sequence[int]) -> torch.Tensor:
    """Copy `data` into a new tensor. Results of BLAS kernels depend on alignment, which the copy fixes."""
    tensor = torch.empty(shape, dtype=dtype)
    np.copyto(np.asarray(encode_tensor(tensor)), np.frombuffer(data, np.uint8))
    return tensor


def encode_rows(rows: torch.Tensor, dtype: ElementType) -> memoryview:
    if dtype in QUANTIZED_BITS:
        return encode_tensor(quantize_rows(rows, RowType(dtype, tuple(rows.shape[1:]))))
    torch_dtype = get_torch_dtype(dtype)
    return encode_tensor(rows if rows.dtype == torch_dtype else rows.to(torch_dtype))


def decode_rows(data: memoryview, row_type: RowType) -> torch.Tensor:
    """Return a new tensor, of float32 if the rows are quantized."""
    row_count = len(data) // row_type.row_bytes
    if row_type.is_quantized:
        return dequantize_rows(decode_tensor(data, torch.uint8, (row_count, row_type.row_bytes)), row_type)
    return decode_tensor(data, get_torch_dtype(row_type.dtype), (row_count, *row_type.shape))


def decode_row_parts(parts: Sequence[memoryview], row_type: RowType, like: torch.Tensor) -> torch.Tensor:
    """Return the rows in the type and on the device of `like`. Each part is converted while it is cached."""
    if len(parts) == 1:
        return decode_rows(parts[0], row_type).to(like)
    row_counts = [len(part) // row_type.row_bytes for part in parts]
    rows = like.new_empty((sum(row_counts), *row_type.shape))
    for destination, part in zip(rows.split(row_counts), parts, strict=True):
        destination.copy_(decode_rows(part, row_type))
    return rows


def get_state_tensors(model: torch.nn.Module) -> dict[str, torch.Tensor]:
    """Return the `state_dict` without the extra state that is not a tensor."""
    return {key: value for key, value in model.state_dict().items() if isinstance(value, torch.Tensor)}


class WeightsCodec:
    """Moves a model's `state_dict` to and from one byte string: its tensors in order, each aligned.

    Averaged weights follow in the same layout. Clients validate with them, and accept only committed weights.
    """

    def __init__(self, model: torch.nn.Module) -> None:
        # Unlike a detached alias, a parameter follows an assignment to its `data`.
        state = model.state_dict(keep_vars=True)
        self._aliases = list_aliases(model)
        self._tensors = {
            key: value
            for key, value in state.items()
            if isinstance(value, torch.Tensor) and key not in self._aliases
        }
        sizes = [-(-t.nbytes // _ALIGNMENT_BYTES) * _ALIGNMENT_BYTES for t in self._tensors.values()]
        self._staging = bytearray(sum(sizes))
        self._offsets = list(itertools.accumulate(sizes, initial=0))
        self._host_bytes = torch.from_numpy(np.frombuffer(self._staging, np.uint8))
        device = next((tensor.device for tensor in self._tensors.values()), self._host_bytes.device)
        self._device_bytes = self._host_bytes.to(device)
        """One transfer moves all tensors. On the CPU this is `_host_bytes`, and PyTorch skips the copy."""
        self._pairs = list(zip(self._split_bytes(self._device_bytes), self._tensors.values(), strict=True))
        self._host_views = self._split_bytes(self._host_bytes)

    def encode_weights(self, average: Mapping[str, torch.Tensor] | None = None) -> bytes:
        self._stage_tensors()
        weights = bytes(self._staging)
        if not average:
            return weights
        for key, (view, _) in zip(self._tensors, self._pairs, strict=True):
            if key in average:
                view.copy_(average[key])
        self._host_bytes.copy_(self._device_bytes)
        return weights + self._staging

    def decode_weights(self, weights: bytes | memoryview) -> dict[str, torch.Tensor]:
        """Return the tensors of `weights` by key, without loading them. The next call overwrites them."""
        memoryview(self._staging)[:] = weights[: len(self._staging)]
        tensors = dict(zip(self._tensors, self._host_views, strict=True))
        return tensors | {alias: tensors[key] for alias, key in self._aliases.items()}

    def get_validation_weights(self, weights: memoryview) -> memoryview:
        """Return the averaged part of `weights`, or all of it if it has none."""
        return weights[len(weights) - len(self._staging) :]

    def load_weights(self, weights: bytes | memoryview) -> None:
        memoryview(self._staging)[:] = weights[: len(self._staging)]
        self._device_bytes.copy_(self._host_bytes)
        for view, tensor in self._pairs:
            tensor.data.copy_(view)

    def find_changed_tensor(self, weights: bytes | memoryview) -> str | None:
        """Return the key of the first tensor that no longer has its value in `weights`."""
        self._stage_tensors()
        weights = weights[: len(self._staging)]
        if self._staging == weights:  # type: ignore[comparison-overlap]
            return None
        is_changed = np.frombuffer(self._staging, np.uint8) != np.frombuffer(weights, np.uint8)
        return list(self._tensors)[bisect.bisect(self._offsets, int(is_changed.argmax())) - 1]

    def _stage_tensors(self) -> None:
        for view, tensor in self._pairs:
            view.copy_(tensor.data)
        self._host_bytes.copy_(self._device_bytes)

    def _split_bytes(self, content: torch.Tensor) -> list[torch.Tensor]:
        return [
            content[offset : offset + tensor.nbytes].view(tensor.dtype).view(tensor.shape)
            for offset, tensor in zip(self._offsets, self._tensors.values(), strict=False)
        ]
