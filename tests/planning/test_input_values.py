import pytest
import torch
from torch import nn

import gpsl
from gpsl.planning.plan import PlanRequest, build_plan, count_input_values
from tests.planning.test_plan import short_measurements  # noqa: F401
from tests.planning.test_rehearsed_data import SAMPLE_COUNT, build_epoch_workload


def test_repeated_grey_channels_count_once():
    image = torch.rand(1, 3, 4, 4, generator=torch.Generator().manual_seed(0))
    assert count_input_values(image) == 48
    assert count_input_values(image[:, :1].expand(1, 3, 4, 4)) == 16
    assert count_input_values(torch.zeros(1, 20)) == 20


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("channel_dimension", [1, 3])
@pytest.mark.parametrize("channel_count", [1, 3])
def test_normalization_adds_no_input_values(dtype, channel_dimension, channel_count):
    image = torch.rand(1, channel_count, 8, 8, generator=torch.Generator().manual_seed(0))
    mean, std = torch.tensor([[0.485, 0.456, 0.406], [0.229, 0.224, 0.225]]).view(2, 3, 1, 1)
    assert count_input_values(((image - mean) / std).movedim(1, channel_dimension).to(dtype)) == image.numel()


class GreyImageTask(gpsl.Task):
    """Only the first image has colour."""

    def build_client_model(self):
        return nn.Sequential(nn.Flatten(), nn.Linear(3 * 64, 16))

    def build_server_model(self):
        return nn.Linear(16, 1)

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, 0.01)

    def compute_loss(self, outputs, labels):
        return nn.functional.mse_loss(outputs[:, 0], labels)

    def load_dataset(self, client):
        images = torch.rand(SAMPLE_COUNT, 3, 8, 8, generator=torch.Generator().manual_seed(0))
        images[1:] = images[1:, :1].clone()
        return torch.utils.data.TensorDataset(images, torch.zeros(SAMPLE_COUNT))


@pytest.mark.usefixtures("short_measurements")
def test_one_colour_image_does_not_lower_the_exposure_of_grey_images():
    workload = build_epoch_workload({}, task=f"{__name__}:GreyImageTask")
    plan = build_plan(PlanRequest(workload, [], "cpu", 1e4, None, ["a"], 0, False))
    assert plan.exposure.activation_equations == pytest.approx(workload.training.epochs * 16 / 64)


@pytest.mark.parametrize("channel_dimension", [1, 2, 4])
def test_grey_views_count_once(channel_dimension):
    views = torch.rand(1, 1, 2, 8, 8, generator=torch.Generator().manual_seed(0))
    assert count_input_values(views.expand(1, 3, 2, 8, 8).movedim(1, channel_dimension)) == 128
