"""Converts between tensors and `TensorData`. The memory format is kept, because kernels round by it."""

import numpy as np
import torch

from gpsl.model.tensors import encode_tensor
from gpsl.replica.trainer.shards.messages import TensorData


def pack_tensor(tensor: torch.Tensor) -> TensorData:
    """The result may share the memory of `tensor`."""
    order = list(range(tensor.ndim))
    if not tensor.is_contiguous():
        order.sort(key=tensor.stride, reverse=True)
    dense = tensor.detach().permute(order).contiguous()
    content = np.frombuffer(encode_tensor(dense), np.uint8)
    return TensorData(
        str(tensor.dtype).removeprefix("torch."), list(dense.shape), np.argsort(order).tolist(), content
    )


def view_tensor(data: TensorData) -> torch.Tensor:
    """The result shares the memory of `data`, so a caller that keeps it must copy it."""
    dtype = getattr(torch, data.dtype)
    values = torch.frombuffer(data.content, dtype=dtype) if len(data.content) else torch.empty(0, dtype=dtype)
    return values.view(data.shape).permute(data.dimensions)


def pack_optional(tensor: torch.Tensor | None) -> TensorData | None:
    return None if tensor is None else pack_tensor(tensor)


def copy_tensor(data: TensorData, device: torch.device) -> torch.Tensor:
    """Results of BLAS kernels depend on alignment, which the copy fixes."""
    return view_tensor(data).to(device, copy=True)
