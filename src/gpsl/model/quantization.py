"""Converts rows to and from 8-bit or 4-bit codes, in the format that `RowType` describes.

A code c stands for (c - zero point) x scale. Each channel's range includes zero, which is therefore exact.
Rounding is to the nearest code, and a row's bytes depend on that row alone.

A CPU uses `_quantization.c`, if a C compiler was present at installation.
See journal/decisions/xray-bytes.md.
It handles only finite rows. A NaN must not spread to its channel, because the client half may mask it.
"""

import ctypes
import importlib.util
import math
from collections.abc import Callable

import torch
from torch.nn import functional

from gpsl.ledger.layout import QUANTIZED_BITS, RowType, is_finite

_spec = importlib.util.find_spec("gpsl.model._quantization")
_library = ctypes.CDLL(_spec.origin) if _spec else None


def quantize_rows(rows: torch.Tensor, row_type: RowType) -> torch.Tensor:
    """Return uint8 rows of `row_type.row_bytes`. Infinity becomes NaN."""
    if not (_library and rows.is_cpu):
        return _quantize_with_torch(rows, row_type)
    data = rows.new_zeros((len(rows), row_type.row_bytes), dtype=torch.uint8)
    _call_kernel(_library.quantize_rows, rows.detach().float().contiguous(), data, row_type)
    return data if is_finite(data.numpy().data, row_type) else _quantize_with_torch(rows, row_type)


def dequantize_rows(data: torch.Tensor, row_type: RowType, out: torch.Tensor | None = None) -> torch.Tensor:
    """Return the float32 values of uint8 rows. `out` may have any type and memory format."""
    if not (_library and data.is_cpu and is_finite(data.contiguous().numpy().data, row_type)):
        rows = _dequantize_with_torch(data, row_type)
    else:
        if out is not None and out.dtype == torch.float32 and out.is_contiguous():
            rows = out
        else:
            rows = data.new_empty((len(data), *row_type.shape), dtype=torch.float32)
        _call_kernel(_library.dequantize_rows, rows, data.contiguous(), row_type)
    return rows if out is None else out.copy_(rows)


def _call_kernel(
    kernel: Callable[..., object], rows: torch.Tensor, data: torch.Tensor, row_type: RowType
) -> None:
    assert rows.shape == (len(data), *row_type.shape) and data.nbytes == len(data) * row_type.row_bytes
    channel_size = math.prod(row_type.shape) // row_type.channel_count
    sizes = (
        len(data),
        row_type.row_bytes,
        row_type.channel_count,
        channel_size,
        QUANTIZED_BITS[row_type.dtype],
    )
    kernel(ctypes.c_void_p(rows.data_ptr()), ctypes.c_void_p(data.data_ptr()), *map(ctypes.c_int64, sizes))


def _quantize_with_torch(rows: torch.Tensor, row_type: RowType) -> torch.Tensor:
    bits = QUANTIZED_BITS[row_type.dtype]
    values = rows.detach().float().reshape(len(rows), row_type.channel_count, -1)
    is_invalid, nan_code = ~values.isfinite(), 2**bits - 1
    has_invalid, values = is_invalid.any(2, keepdim=True), values.masked_fill(is_invalid, 0)
    max_codes = nan_code - has_invalid.float()
    low, high = values.amin(2, keepdim=True).clamp_(max=0), values.amax(2, keepdim=True).clamp_(min=0)
    scales = (high / max_codes - low / max_codes).clamp_(min=torch.finfo(torch.float32).tiny)
    zero_points = (-low / scales).round_()
    codes = (values / scales).round_().add_(zero_points).clamp_(min=0).minimum(max_codes)
    codes = codes.masked_fill_(is_invalid, nan_code).to(torch.uint8).flatten(1)
    scales = torch.where(has_invalid, -scales, scales)
    if bits == 4:
        codes = functional.pad(codes, (0, codes.shape[1] % 2))
        pairs = codes.view(torch.int16)
        codes = (pairs | pairs >> 4).to(torch.uint8)
    scale_bytes = scales.flatten().view(torch.uint8).view(len(rows), -1)
    return torch.cat([scale_bytes, zero_points.to(torch.uint8).flatten(1), codes], dim=1)


def _dequantize_with_torch(data: torch.Tensor, row_type: RowType) -> torch.Tensor:
    channel_count = row_type.channel_count
    scale_bytes, zero_points, codes = data.tensor_split([4 * channel_count, 5 * channel_count], dim=1)
    if QUANTIZED_BITS[row_type.dtype] == 4:
        pairs = codes.to(torch.int16, memory_format=torch.contiguous_format)
        codes = ((pairs | pairs << 4) & 0x0F0F).view(torch.uint8)[:, : math.prod(row_type.shape)]
    scales = scale_bytes.flatten().clone().view(torch.float32).view(len(data), channel_count, 1)
    codes = codes.reshape(len(data), channel_count, -1)
    is_nan = (codes == 2 ** QUANTIZED_BITS[row_type.dtype] - 1) & (scales < 0)
    values = codes.float().sub_(zero_points.float().unsqueeze(2)).mul_(scales.abs())
    return values.masked_fill_(is_nan, math.nan).view(len(data), *row_type.shape)
