"""Checks that a half's tensors are finite, with one synchronization of a GPU or on several cores."""

import cmath
from collections import defaultdict
from collections.abc import Iterable

import numpy as np
import torch

from gpsl.model.tensors import encode_tensor
from gpsl.parallel_memory import map_in_parallel

MIN_PARALLEL_ELEMENTS = 2**17
SLICE_ELEMENTS = 2**21


def are_finite(values: Iterable[object]) -> bool:
    """A sum is finite only if its terms are, and is the fastest test. It may overflow although they are."""
    tensors = [value for value in values if isinstance(value, torch.Tensor)]
    with torch.no_grad():
        sums, slices = _sum_on_devices([tensor for tensor in tensors if not tensor.is_cpu]), []
        for tensor in tensors:
            if tensor.is_cpu and _is_large_array(tensor):
                array = np.frombuffer(encode_tensor(tensor.as_strided([tensor.numel()], [1])), np.float32)
                slices += [array[i : i + SLICE_ELEMENTS] for i in range(0, len(array), SLICE_ELEMENTS)]
            elif tensor.is_cpu:
                sums.append((tensor.sum() if tensor.ndim else tensor).item())
        # PyTorch would start a thread pool for each calling thread.
        sums += map_in_parallel(lambda array: np.einsum("i->", array), slices)
        return all(map(cmath.isfinite, sums)) or all(tensor.to_dense().isfinite().all() for tensor in tensors)


def _is_large_array(tensor: torch.Tensor) -> bool:
    return (
        tensor.numel() >= MIN_PARALLEL_ELEMENTS
        and type(tensor) in (torch.Tensor, torch.nn.Parameter)
        and (tensor.dtype, tensor.layout) == (torch.float32, torch.strided)
        and (tensor.is_contiguous() or tensor.is_contiguous(memory_format=torch.channels_last))
    )


def _sum_on_devices(tensors: list[torch.Tensor]) -> list[complex]:
    """Return a sum of magnitudes for each device. `_foreach_norm` has few kernels for a list of one type."""
    groups: defaultdict[torch.device, defaultdict[torch.dtype, list[torch.Tensor]]] = defaultdict(
        lambda: defaultdict(list)
    )
    for tensor in tensors:
        if tensor.is_floating_point() or tensor.is_complex():
            groups[tensor.device][tensor.dtype].append(tensor._values() if tensor.is_sparse else tensor)
    return [
        torch.cat([_compute_norms(group).float() for group in by_dtype.values()]).sum().item()
        for by_dtype in groups.values()
    ]


def _compute_norms(tensors: list[torch.Tensor]) -> torch.Tensor:
    dtype = torch.promote_types(tensors[0].dtype, torch.float32)
    return torch.stack(torch._foreach_norm(tensors, 1, dtype=dtype))
