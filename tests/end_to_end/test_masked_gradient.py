"""An activation gradient that is not finite pauses the run only if it reaches a weight gradient."""

import pytest
import torch

from tests.end_to_end.command import Simulation
from tests.training.tasks import CLASSES, CUT, FEATURES, ConfigurableTask


class Magnitude(torch.nn.Module):
    """Its gradient at 0 is NaN."""

    def forward(self, inputs):
        return inputs.square().sqrt()


class PositivePart(torch.nn.Module):
    """Unlike ReLU, it multiplies the gradient by 0, which keeps a NaN."""

    def forward(self, inputs):
        return inputs * (inputs > 0)


class MagnitudeTask(ConfigurableTask):
    def build_client_model(self):
        activation = torch.nn.ReLU() if self.config["is_masked"] else PositivePart()
        return torch.nn.Sequential(torch.nn.Linear(FEATURES, CUT), activation)

    def build_server_model(self):
        return torch.nn.Sequential(Magnitude(), torch.nn.Linear(CUT, CLASSES))


@pytest.mark.slow
@pytest.mark.parametrize(
    ("is_masked", "options"),
    [
        (True, {}),
        (False, {}),
        (True, {"gradient_dtype": "qint8"}),
        (False, {"gradient_dtype": "qint4"}),
    ],
)
def test_non_finite_activation_gradient_pauses_unless_the_client_masks_it(tmp_path, is_masked, options):
    training = {"task": "tests.end_to_end.test_masked_gradient:MagnitudeTask", "max_steps": 6}
    simulation = Simulation(tmp_path, training=training | options, task={"is_masked": is_masked})
    if is_masked:
        assert all(tensor.isfinite().all() for tensor in simulation.run_to_end()[1].weights.values())
    else:
        assert "the activation gradients of window" in simulation.run_to_error()
