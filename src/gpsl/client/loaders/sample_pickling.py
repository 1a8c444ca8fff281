"""Serializes a sample for the client process that has forked its loader. Nothing else may unpickle it."""

import io
import pickle
from typing import Any

import numpy as np
import torch


class _SamplePickler(pickle.Pickler):
    """Sends only the values of a view, and keeps its strides, which select kernels and thus the rounding."""

    def reducer_override(self, value: Any) -> Any:
        is_array = type(value) is np.ndarray and value.dtype.kind in "biuf" and not value.flags.c_contiguous
        if is_array and value.dtype.isnative and min(value.strides) >= 0:
            return torch.Tensor.numpy, (torch.from_numpy(value),)
        if type(value) is not torch.Tensor or value.layout is not torch.strided or not value.numel():
            return NotImplemented
        values = value.detach()[tuple(slice(None if stride else 1) for stride in value.stride())]
        content = torch.empty(values.shape, dtype=value.dtype).copy_(values).view(-1).view(torch.uint8)
        return _restore_tensor, (content.numpy(), value.dtype, values.shape, value.shape, value.stride())


def _restore_tensor(
    content: Any, dtype: torch.dtype, content_shape: torch.Size, shape: torch.Size, strides: tuple[int, ...]
) -> torch.Tensor:
    values = torch.from_numpy(content).view(dtype).view(content_shape)
    if values.stride() != strides:
        values = torch.empty_strided(content_shape, strides, dtype=dtype).copy_(values)
    return values.as_strided(shape, strides)


def pickle_sample(value: object) -> bytes:
    _SamplePickler(stream := io.BytesIO(), pickle.HIGHEST_PROTOCOL).dump(value)
    return stream.getvalue()
