"""The instance of the Task that the checks use changes no global state of the instance that serves."""

import functools
import os

import torch
from torch import nn

from gpsl.client.passes.engine import ClientEngine
from gpsl.settings import RunSettings, TrainingSettings
from tests.training.tasks import CUT, FEATURES, ConfigurableTask

INPUTS = torch.randn(3, FEATURES, generator=torch.Generator().manual_seed(0))
global_features = {}


def store_features(features, module, inputs, outputs):
    features["hidden"] = outputs


class FeatureModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.layer = nn.Linear(FEATURES, CUT)
        self.layer.register_forward_hook(functools.partial(store_features, global_features))

    def forward(self, inputs):
        return self.layer(inputs) + global_features["hidden"]


class GlobalStateTask(ConfigurableTask):
    scale, transient_attributes = None, ("hidden",)

    def __init__(self):
        super().__init__()
        GlobalStateTask.scale, os.environ["DATASET_SCALE"] = [1.0], "1"

    def build_client_model(self):
        global global_features
        global_features = {}
        return FeatureModel()


def test_checks_keep_the_global_values_of_the_builder_and_of_the_dataset(monkeypatch):
    monkeypatch.setenv("DATASET_SCALE", "")
    settings = RunSettings(TrainingSettings(4, task=f"{__name__}:GlobalStateTask"))
    engine = ClientEngine(settings, torch.device("cpu"))
    GlobalStateTask.scale, os.environ["DATASET_SCALE"] = [2.0], "2"  # As `load_dataset` would.
    engine.measure_layout(INPUTS, torch.zeros(3))
    engine.check_model(INPUTS[[0, 1]], INPUTS[[0, 2]])
    engine.run_forward(engine._initial_weights, INPUTS, (0, 0, 0))
    assert (GlobalStateTask.scale, os.environ["DATASET_SCALE"]) == ([2.0], "2")
    assert global_features["hidden"].equal(nn.functional.linear(INPUTS, *engine._model.parameters()))
