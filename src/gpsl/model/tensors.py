"""Converts between tensors and the raw bytes on the wire."""

from collections.abc import Sequence
from typing import cast, get_args

import numpy as np
import torch

from gpsl.errors import TaskError
from gpsl.ledger.layout import ElementType, RowType

_ALIGNMENT_BYTES = 16
_ELEMENT_TYPES: dict[torch.dtype, ElementType] = {
    getattr(torch, name): name for name in get_args(ElementType)
}


def get_torch_dtype(element_type: ElementType) -> torch.dtype:
    return cast(torch.dtype, getattr(torch, element_type))


def get_row_type(rows: torch.Tensor) -> RowType:
    if rows.dtype not in _ELEMENT_TYPES:
        raise TaskError(f"tensors of {rows.dtype} are not supported; use one of {get_args(ElementType)}")
    return RowType(_ELEMENT_TYPES[rows.dtype], tuple(rows.shape[1:]))


def encode_tensor(tensor: torch.Tensor) -> memoryview:
    """Return the bytes of `tensor` in row-major order. They may share its memory."""
    if tensor.dtype == torch.bfloat16:
        tensor = tensor.detach().view(torch.int16)
    return tensor.numpy(force=True).ravel().view(np.uint8).data


def decode_tensor(data: bytes | memoryview, dtype: torch.dtype, shape: Sequence[int]) -> torch.Tensor:
    """Copy `data` into a new tensor. Results of BLAS kernels depend on alignment, which the copy fixes."""
    tensor = torch.empty(shape, dtype=dtype)
    np.copyto(np.asarray(encode_tensor(tensor)), np.frombuffer(data, np.uint8))
    return tensor


def decode_rows(data: memoryview, row_type: RowType) -> torch.Tensor:
    return decode_tensor(
        data, get_torch_dtype(row_type.dtype), (len(data) // row_type.row_bytes, *row_type.shape)
    )


class WeightsCodec:
    """Moves a model's `state_dict` to and from one byte string: its tensors in order, each aligned."""

    def __init__(self, model: torch.nn.Module) -> None:
        self._tensors = list(model.state_dict().values())
        sizes = [-(-tensor.nbytes // _ALIGNMENT_BYTES) * _ALIGNMENT_BYTES for tensor in self._tensors]
        staging = torch.zeros(sum(sizes), dtype=torch.uint8)
        self._staging = staging.numpy()
        self._views = [
            chunk[: tensor.nbytes].view(tensor.dtype).view(tensor.shape)
            for chunk, tensor in zip(staging.split(sizes) if sizes else (), self._tensors, strict=True)
        ]

    def encode_weights(self) -> bytes:
        for view, tensor in zip(self._views, self._tensors, strict=True):
            view.copy_(tensor)
        return self._staging.tobytes()

    def load_weights(self, weights: bytes | memoryview) -> None:
        self._staging[:] = np.frombuffer(weights, np.uint8)
        for view, tensor in zip(self._views, self._tensors, strict=True):
            tensor.copy_(view)
