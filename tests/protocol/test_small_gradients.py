"""No value of a gradient is taken for the marker of an unused parameter."""

import pytest
import torch

from gpsl.model.gradients import compute_gradient, split_gradients
from gpsl.model.tensors import encode_tensor
from gpsl.protocol.fixed_point import GradientFormat, decode_mean_gradient, encode_sum


@pytest.mark.parametrize("first_value", [1e-23, 1e-30, 1e-44, -1e-30, 0.0, -0.0])
@pytest.mark.parametrize("other_values", [[], [0.0], [-0.0], [1.0]], ids=str)
def test_gradient_reaches_the_optimizer_unchanged(first_value, other_values):
    expected = first_value * torch.tensor([1.0, *other_values])
    used, _ = parameters = [torch.nn.Parameter(torch.ones_like(expected)) for _ in range(2)]
    gradient = encode_tensor(compute_gradient(used * 1, expected, parameters))
    total = decode_mean_gradient(*encode_sum(gradient, GradientFormat((len(expected),) * 2, 8, (0, 0))))
    used_gradient, unused_gradient = split_gradients(torch.from_numpy(total), parameters)
    assert torch.equal(used_gradient, expected) and unused_gradient is None
