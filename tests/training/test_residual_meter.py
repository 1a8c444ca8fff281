import pytest
import torch

from gpsl.trainer.residual_meter import ResidualMeter

SHAPE = (50, 200)
SAMPLE_COUNT = 1000


def measure_rounds(get_signal, round_count):
    """The whitened gradient of a window is its signal plus unit noise."""
    generator, meter = torch.Generator().manual_seed(0), ResidualMeter()
    for round_index in range(round_count):
        for _ in range(8):
            direction = get_signal(round_index) + torch.randn(SHAPE, generator=generator)
            meter.add_window({0: direction / direction.square().mean().sqrt()}, SAMPLE_COUNT)
        measurement = meter.finish_round()
    return measurement


@pytest.mark.parametrize("distance", [0, 0.01, 0.03])
def test_residual_is_the_excess_loss_of_a_gaussian_mean(distance):
    """Each of the parameters is `distance` standard deviations from its optimum."""
    measurement = measure_rounds(lambda _: distance * SAMPLE_COUNT**0.5, 2)
    assert measurement.residual_loss == pytest.approx(SHAPE[0] * SHAPE[1] * distance**2 / 2, rel=0.1, abs=0.1)


def test_drift_tells_an_advance_from_an_overshoot():
    assert measure_rounds(lambda _: 1.0, 12).drift > 0.4
    assert measure_rounds(lambda index: (1.0, 1.0, -1.0, -1.0)[index % 4], 11).drift < 0
