import torch

from gpsl.tuning.plan import count_input_values


def test_repeated_grey_channels_count_once():
    image = torch.arange(48.0).view(1, 3, 4, 4)
    assert count_input_values(image) == 48
    assert count_input_values(image[:, :1].expand(1, 3, 4, 4)) == 16
    assert count_input_values(torch.zeros(1, 20)) == 20
