"""Open bugs in the handling of Tasks. README.md lists them."""

import sys
from collections import defaultdict

import numpy as np
import pytest
import torch
from torch import nn

import gpsl
from gpsl.client.engine import ClientEngine
from gpsl.model.loading import compute_fingerprint
from gpsl.settings import RunSettings, TrainingSettings
from tests.training.reference import assert_weights_close
from tests.training.tasks import CUT, ConfigurableTask
from tests.training.test_trainer import CPU, SplitRun, TrainerFailedError, fail_over

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of")


class TwoGeneratorTask(ConfigurableTask):
    def build_client_model(self):
        self.draws = np.random.randint(2, size=64).tolist(), torch.randint(2, (64,)).tolist()
        return super().build_client_model()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the model builders share one seed")
def test_model_builder_draws_independently_from_numpy_and_torch():
    settings = RunSettings(TrainingSettings(task=f"{__name__}:TwoGeneratorTask"), has_independent_seeds=True)
    numpy_draws, torch_draws = ClientEngine(settings, CPU).task.draws
    assert numpy_draws != torch_draws


class LateCounterTask(ConfigurableTask):
    counts = None

    def compute_loss(self, outputs, labels):
        self.counts = self.counts or defaultdict(lambda: 1)
        self.counts[len(self.counts)] += 1
        return super().compute_loss(outputs, labels)


@pytest.mark.xfail(strict=True, raises=TrainerFailedError, reason="a state cannot store a lambda")
def test_defaultdict_that_a_step_creates_keeps_its_lambda():
    disturbed, undisturbed = (SplitRun({}, task_name=f"{__name__}:LateCounterTask") for _ in range(2))
    assert_weights_close(disturbed.train_windows(before_window=fail_over), undisturbed.train_windows(), 0)


class DescriptorTask(ConfigurableTask):
    def compute_loss(self, outputs, labels):
        self.descriptor = sys.__stderr__.fileno()
        return super().compute_loss(outputs, labels)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only os.open marks a descriptor")
def test_attribute_with_the_result_of_fileno_is_refused():
    with pytest.raises(TrainerFailedError, match="descriptor"):
        SplitRun({}, task_name=f"{__name__}:DescriptorTask").train_windows()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the fingerprint depends on the layers' order")
def test_client_half_in_the_layer_order_of_an_earlier_release_keeps_its_fingerprint():
    """Release 0.2.0 registered a layer first if `forward` read its dtype before the other layers ran."""
    client, _ = gpsl.split_model(nn.Sequential(*(nn.Linear(CUT, CUT) for _ in range(3))), "1")
    fingerprint = compute_fingerprint("task", client)
    client._modules["0"] = client._modules.pop("0")
    assert compute_fingerprint("task", client) == fingerprint
