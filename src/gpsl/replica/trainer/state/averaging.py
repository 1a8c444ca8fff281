"""Averaged weights, which validation and export use instead of the weights that train."""

from collections.abc import Sequence
from typing import Any

import torch

from gpsl.model.tensors import get_state_tensors


class MovingAverage:
    """An exponential moving average of a model's floating-point parameters and buffers.

    It is bias-corrected like Adam's moments, so the initial weights have no share in it.
    """

    def __init__(self, decay: float) -> None:
        self.tensors: dict[str, torch.Tensor] = {}
        self.step_count = 0
        self._decay = decay

    def add_weights(self, model: torch.nn.Module, step_count: int) -> None:
        """Count the current weights for each of the last `step_count` steps."""
        self.step_count += step_count
        share = (1 - self._decay**step_count) / (1 - self._decay**self.step_count)
        previous, self.tensors = self.tensors, {}
        for key, tensor in get_state_tensors(model).items():
            if tensor.is_floating_point() and not tensor.is_sparse:
                value = tensor.to(torch.promote_types(tensor.dtype, torch.float32))
                average = previous.get(key, value).to(value.device)
                if average.shape != value.shape:
                    average = value
                # An attention mask is infinite, and its interpolation would be NaN.
                self.tensors[key] = torch.where(average.isfinite(), average.lerp(value, share), value)


def is_schedule_free(optimizer: object) -> bool:
    """Such an optimizer keeps an average of its own, and switches the parameters with `train` and `eval`."""
    return all(callable(getattr(optimizer, name, None)) for name in ("train", "eval"))


def read_optimizer_average(
    optimizer: Any, model: torch.nn.Module, parameters: Sequence[torch.nn.Parameter]
) -> dict[str, torch.Tensor]:
    """Return the weights in a schedule-free optimizer's evaluation mode. Training is unaffected."""
    training_values = [parameter.detach().clone() for parameter in parameters]
    optimizer.eval()
    average = {key: tensor.clone() for key, tensor in get_state_tensors(model).items()}
    optimizer.train()
    for parameter, value in zip(parameters, training_values, strict=True):
        parameter.data.copy_(value)  # The round trip rounds.
    return average
