"""Converts rows to and from 8-bit or 4-bit codes, in the format that `RowType` describes.

A code c stands for (c - zero point) x scale. Each channel's range includes zero, which is therefore exact.
Rounding is to the nearest code, and a row's bytes depend on that row alone.
"""

import math
from collections.abc import Iterable

import torch
from torch.nn import functional

from gpsl.ledger.layout import QUANTIZED_BITS, RowType

CACHED_SLICE_BYTES = 2 * 2**20
"""A conversion makes many passes over its values, so a CPU converts slices that stay in its cache."""


def quantize_rows(rows: torch.Tensor, row_type: RowType) -> torch.Tensor:
    """Return uint8 rows of `row_type.row_bytes`. A channel with NaN or infinity gets a non-finite scale."""
    data = rows.new_empty((len(rows), row_type.row_bytes), dtype=torch.uint8)
    for rows_slice, data_slice in _split_rows(rows, data):
        data_slice.copy_(_quantize_slice(rows_slice, row_type))
    return data


def dequantize_rows(data: torch.Tensor, row_type: RowType, out: torch.Tensor | None = None) -> torch.Tensor:
    """Return the float32 values of uint8 rows. `out` may have any type and memory format."""
    rows = data.new_empty((len(data), *row_type.shape), dtype=torch.float32) if out is None else out
    for rows_slice, data_slice in _split_rows(rows, data):
        rows_slice.copy_(_dequantize_slice(data_slice, row_type))
    return rows


def _split_rows(rows: torch.Tensor, data: torch.Tensor) -> Iterable[tuple[torch.Tensor, torch.Tensor]]:
    if rows.nbytes <= CACHED_SLICE_BYTES or not rows.is_cpu:
        return [(rows, data)]
    row_count = max(1, len(rows) * CACHED_SLICE_BYTES * torch.get_num_threads() // rows.nbytes)
    return zip(rows.split(row_count), data.split(row_count), strict=True)


def _quantize_slice(rows: torch.Tensor, row_type: RowType) -> torch.Tensor:
    bits = QUANTIZED_BITS[row_type.dtype]
    max_code = 2**bits - 1
    values = rows.detach().float().reshape(len(rows), row_type.channel_count, -1)
    low, high = values.amin(2, keepdim=True).clamp_(max=0), values.amax(2, keepdim=True).clamp_(min=0)
    scales = (high / max_code - low / max_code).clamp_(min=torch.finfo(torch.float32).tiny)
    zero_points = (-low / scales).round_()
    codes = (values / scales).round_().add_(zero_points).clamp_(0, max_code).to(torch.uint8).flatten(1)
    if bits == 4:
        codes = functional.pad(codes, (0, codes.shape[1] % 2))
        pairs = codes.view(torch.int16)
        codes = (pairs | pairs >> 4).to(torch.uint8)
    scale_bytes = scales.flatten().view(torch.uint8).view(len(rows), -1)
    return torch.cat([scale_bytes, zero_points.to(torch.uint8).flatten(1), codes], dim=1)


def _dequantize_slice(data: torch.Tensor, row_type: RowType) -> torch.Tensor:
    channel_count = row_type.channel_count
    scale_bytes, zero_points, codes = data.tensor_split([4 * channel_count, 5 * channel_count], dim=1)
    if QUANTIZED_BITS[row_type.dtype] == 4:
        pairs = codes.to(torch.int16, memory_format=torch.contiguous_format)
        codes = ((pairs | pairs << 4) & 0x0F0F).view(torch.uint8)[:, : math.prod(row_type.shape)]
    scales = scale_bytes.flatten().clone().view(torch.float32).view(len(data), channel_count, 1)
    values = codes.float().view(len(data), channel_count, -1).sub_(zero_points.float().unsqueeze(2))
    return values.mul_(scales).view(len(data), *row_type.shape)
