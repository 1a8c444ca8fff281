"""A client's quota is often one sample, a batch size that centralized training never has."""

import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

from gpsl.model.gradients import compute_gradient
from tests.training.tasks import CUT, ConfigurableTask
from tests.training.test_late_changes import build_run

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


@pytest.mark.filterwarnings("ignore:None of the inputs have requires_grad")
@pytest.mark.parametrize("reentrant_flags", [[True], [True, True], [True, False], [False, True]])
@pytest.mark.parametrize("returns_tuple", [True, False])
def test_single_row_may_pass_through_checkpoints(reentrant_flags, returns_tuple):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Conv2d(3, 8, 2, 2), NORMS["batch"]()).double()

    def run_layer(images, flags):
        if flags:
            return checkpoint(run_layer, images, flags[1:], use_reentrant=flags[0])
        return (model[1](images), None) if returns_tuple else model[1](images)

    def run_backward(images, gradients):
        outputs = run_layer(model[0](images), reentrant_flags)
        outputs = (outputs[0] if returns_tuple else outputs).flatten(2).transpose(1, 2)
        return compute_gradient(outputs, gradients.view(outputs.shape), list(model.parameters()))

    images, gradients = torch.randn(3, 3, 8, 8).double(), torch.randn(3, 128).double()
    actual = sum(map(run_backward, images.split(1), gradients.split(1)))
    torch.testing.assert_close(actual, run_backward(images, gradients))


class CheckpointedNorm(nn.Module):
    def __init__(self, use_reentrant):
        super().__init__()
        self.use_reentrant, self.norm = use_reentrant, nn.BatchNorm2d(8)
        self.stem, self.head = nn.Linear(CUT, 128), nn.Linear(128, CUT)

    def train(self, mode=True):
        return super().train(False)

    def forward(self, inputs):
        images = checkpoint(self.norm, self.stem(inputs).view(-1, 8, 4, 4), use_reentrant=self.use_reentrant)
        return self.head(images.flatten(2).transpose(1, 2).flatten(1))


class CheckpointTask(ConfigurableTask):
    def build_client_model(self):
        return nn.Sequential(
            super().build_client_model(), CheckpointedNorm(self.config["use_reentrant"]).eval()
        )


@pytest.mark.filterwarnings("ignore:None of the inputs have requires_grad")
@pytest.mark.parametrize("use_reentrant", [False, True])
def test_gradients_of_single_rows_add_up_in_a_checkpoint(use_reentrant):
    run = build_run(CheckpointTask, use_reentrant=use_reentrant)
    inputs = run.batches[0][0]
    run.engine.check_model(inputs[[0, 0]], inputs[:2])

    def run_backward(rows):
        arguments = run.versions[0], inputs[rows], (0, len(rows), rows[0])
        activations = run.engine.run_forward(*arguments)
        return run.engine.run_backward(*arguments, activations, run.layout)

    torch.testing.assert_close(run_backward([0]) + run_backward([1]), run_backward([0, 1]))
