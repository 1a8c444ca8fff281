import pytest
import torch

from gpsl.tuning.plan import count_input_values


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
