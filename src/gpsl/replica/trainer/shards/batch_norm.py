"""BatchNorm with the statistics of the whole batch. It is the only function that a shard intercepts."""

import functools
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor

GatherStatistics = Callable[[Tensor], Tensor]
"""Takes a float64 tensor of this shard, and returns those of all shards, stacked in their order."""

_normalize_locally = torch.batch_norm


def intercept_batch_norm(gather_statistics: GatherStatistics) -> None:
    """Replace `torch.batch_norm`, which every BatchNorm layer calls, for the rest of this process's life."""
    torch.batch_norm = functools.partial(_normalize_batch, gather_statistics)


def _normalize_batch(
    gather_statistics: GatherStatistics,
    input: Tensor,
    weight: Tensor | None,
    bias: Tensor | None,
    running_mean: Tensor | None,
    running_var: Tensor | None,
    training: bool,
    momentum: float,
    eps: float,
    cudnn_enabled: bool,
) -> Tensor:
    if not training:
        return _normalize_locally(
            input, weight, bias, running_mean, running_var, training, momentum, eps, cudnn_enabled
        )
    dtype = torch.promote_types(input.dtype, torch.float32)
    with torch.no_grad():
        unused = input.new_zeros(input.shape[1], dtype=dtype)  # It selects the dtype of the statistics.
        moments = torch.batch_norm_update_stats(input, unused, unused.clone(), 0.0)
        local_count = torch.full_like(unused, input.numel() // len(unused), dtype=torch.float64)
        means, variances, counts = gather_statistics(torch.stack([*moments, local_count])).unbind(1)
        count = counts.sum(0)
        mean = (counts * means).sum(0) / count
        variance = (counts * (variances + (means - mean).square())).sum(0) / count
        # Like PyTorch's kernel, this keeps the buffers' versions, which another graph may have recorded.
        for buffer, value in ((running_mean, mean), (running_var, variance * count / (count - 1))):
            if buffer is not None:
                buffer.data.lerp_(value.to(buffer.dtype), momentum)
    weight, bias = (None if tensor is None else tensor.to(dtype) for tensor in (weight, bias))
    outputs: Tensor = _WholeBatchNorm.apply(  # type: ignore[no-untyped-call]
        input, weight, bias, mean.to(dtype), variance.to(dtype), count, eps, gather_statistics
    )
    return outputs


class _WholeBatchNorm(torch.autograd.Function):
    @staticmethod
    def forward(
        node: Any,
        inputs: Tensor,
        weight: Tensor | None,
        bias: Tensor | None,
        mean: Tensor,
        variance: Tensor,
        count: Tensor,
        eps: float,
        gather_statistics: GatherStatistics,
    ) -> Tensor:
        node.save_for_backward(inputs, weight, mean, (variance + eps).rsqrt())
        node.count, node.eps, node.gather_statistics = count, eps, gather_statistics
        return torch.native_batch_norm(inputs, weight, bias, mean, variance, False, 0.0, eps)[0]

    @staticmethod
    def backward(node: Any, gradient: Tensor) -> tuple[Tensor | None, ...]:
        if torch.is_grad_enabled():
            raise NotImplementedError("a shard cannot differentiate BatchNorm twice")
        inputs, weight, mean, inverse_std = node.saved_tensors
        scale = inverse_std if weight is None else inverse_std * weight
        ones = torch.ones_like(mean)
        _, *parameter_gradients = torch.ops.aten.native_batch_norm_backward(
            gradient, inputs, ones, None, None, mean, inverse_std, True, node.eps, [False, True, True]
        )
        input_gradient = None
        if node.needs_input_grad[0]:
            sums = node.gather_statistics(torch.stack(parameter_gradients).double()).sum(0)
            projection, mean_gradient = (sums / node.count).to(mean.dtype)
            # The result is scale * (gradient - mean_gradient - (inputs - mean) * inverse_std * projection).
            slope, offset = -scale * inverse_std * projection, -scale * mean_gradient
            input_gradient = torch.native_batch_norm(inputs, slope, offset, mean, ones, False, 0.0, 0.0)[0]
            input_gradient.addcmul_(gradient, scale.view(-1, *[1] * (inputs.ndim - 2)))
        gradients = (input_gradient, *parameter_gradients, *[None] * 5)
        return tuple(
            x if is_needed else None for x, is_needed in zip(gradients, node.needs_input_grad, strict=True)
        )
