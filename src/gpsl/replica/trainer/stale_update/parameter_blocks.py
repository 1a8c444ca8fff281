"""Groups a model's parameters into the matrices on which the integrated update works."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import torch
from torch import nn
from torch.optim import Optimizer

from gpsl.replica.trainer.optimizers.parameter_groups import Gradients


class Block(NamedTuple):
    """A parameter, or a weight with its bias, as one matrix."""

    parameters: Sequence[nn.Parameter]
    group_index: int
    has_related_rows: bool

    def join_tensors(self, tensors: Gradients | None = None) -> torch.Tensor:
        """Return the parameters, or their `tensors`, as a float32 matrix on the CPU."""
        parts = [
            parameter.detach() if tensors is None else tensors[parameter] for parameter in self.parameters
        ]
        return torch.cat([torch.atleast_1d(part).unsqueeze(-1).flatten(1).float().cpu() for part in parts], 1)

    def subtract_matrix(self, matrix: torch.Tensor) -> None:
        columns = matrix.split([parameter.numel() // len(matrix) for parameter in self.parameters], 1)
        for parameter, values in zip(self.parameters, columns, strict=True):
            parameter.data.copy_(parameter.data - values.reshape(parameter.shape).to(parameter.device))


def find_blocks(model: nn.Module, optimizer: Optimizer) -> Iterator[Block]:
    group_indices = {
        parameter: index
        for index, group in enumerate(optimizer.param_groups)
        for parameter in group["params"]
        if parameter.requires_grad and parameter.numel()
    }
    for module in model.modules():
        parameters = dict(module.named_parameters(recurse=False))
        for name, parameter in sorted(parameters.items(), key=lambda item: -item[1].ndim):
            if (group_index := group_indices.pop(parameter, None)) is None:
                continue
            bias = parameters.get(name.replace("weight", "bias"))
            if parameter.ndim < 2 or isinstance(module, nn.Embedding | nn.EmbeddingBag):
                yield Block([parameter], group_index, False)
            elif (
                bias is not None
                and bias.shape == parameter.shape[:1]
                and group_indices.get(bias) == group_index
            ):
                yield Block([parameter, bias], group_indices.pop(bias), True)
            else:
                yield Block([parameter], group_index, True)
