"""A client's quota is often one sample, a batch size that centralized training never has."""

import pytest
import torch
from torch import nn

from gpsl.model.gradients import compute_gradient

NORMS = {
    "batch": lambda: nn.BatchNorm2d(8).eval(),
    "instance": lambda: nn.InstanceNorm2d(8, affine=True),
    "group": lambda: nn.GroupNorm(2, 8),
}


@pytest.mark.parametrize("has_tokens", [True, False])
@pytest.mark.parametrize("memory_format", [torch.contiguous_format, torch.channels_last])
@pytest.mark.parametrize("norm", NORMS)
def test_gradients_of_single_rows_add_up_to_that_of_the_batch(norm, memory_format, has_tokens):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Conv2d(3, 8, 2, 2), NORMS[norm]()).double()

    def run_backward(images, gradients):
        outputs = model(images.contiguous(memory_format=memory_format))
        outputs = outputs.flatten(2).transpose(1, 2) if has_tokens else outputs
        return compute_gradient(outputs, gradients.view(outputs.shape), list(model.parameters()))

    images, gradients = torch.randn(3, 3, 8, 8).double(), torch.randn(3, 128).double()
    actual = sum(map(run_backward, images.split(1), gradients.split(1)))
    torch.testing.assert_close(actual, run_backward(images, gradients))


@pytest.mark.parametrize("has_tokens", [True, False])
@pytest.mark.parametrize("norm", NORMS)
def test_single_row_may_be_a_view_of_tokens(norm, has_tokens):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(3, 8), NORMS[norm]()).double()

    def run_backward(tokens, gradients):
        outputs = model[1](model[0](tokens).transpose(1, 2).reshape(len(tokens), 8, 2, 2))
        outputs = outputs.flatten(2).transpose(1, 2) if has_tokens else outputs
        return compute_gradient(outputs, gradients.view(outputs.shape), list(model.parameters()))

    tokens, gradients = torch.randn(3, 4, 3).double(), torch.randn(3, 32).double()
    actual = sum(map(run_backward, tokens.split(1), gradients.split(1)))
    torch.testing.assert_close(actual, run_backward(tokens, gradients))
