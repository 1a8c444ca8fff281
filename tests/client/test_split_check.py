"""The comparison of the halves from `gpsl.split_model` with the unsplit model, before the first step."""

import pytest
import torch
from torch import nn

from gpsl.client.passes.engine import ClientEngine
from gpsl.errors import TaskError
from gpsl.settings import RunSettings, TrainingSettings
from tests.model.split_models import MODEL_CLASSES, TASK_NAME, Plain, SplitTask
from tests.training.tasks import FEATURES


class HiddenSkipConnection(Plain):
    def __init__(self):
        super().__init__()
        self.features = 0
        self.body[0].register_forward_hook(lambda module, args, output: setattr(self, "features", output))

    def forward(self, inputs):
        return self.head(self.body(inputs) + self.features)


class MissingSkipConnection(HiddenSkipConnection):
    def __init__(self):
        super().__init__()
        del self.features


class HiddenSharedWeight(Plain):
    def __init__(self):
        super().__init__()
        self.head.register_forward_pre_hook(lambda module, args: args[0] * self.body[0].bias)


class ExtraState(Plain):
    def get_extra_state(self):
        return torch.ones(2)


class DictionaryState(Plain):
    def get_extra_state(self):
        return {"threshold": 0.5}


class Detached(Plain):
    def forward(self, inputs):
        return self.head(self.body(inputs).detach())


class FullBatch(Plain):
    def forward(self, inputs):
        return super().forward(inputs).unflatten(0, (-1, 4))


class FullBatchSkipConnection(FullBatch, HiddenSkipConnection):
    pass


class Failing(Plain):
    def forward(self, inputs):
        return super().forward(inputs).unflatten(0, (-1, 7))


class WrappingTask(SplitTask):
    def build_client_model(self):
        return nn.Sequential(nn.Flatten(), super().build_client_model())


def check_model(model_class, task_name=TASK_NAME, shape=(FEATURES,), **config):
    settings = RunSettings(TrainingSettings(4, task=task_name), task={"model": "checked", **config})
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setitem(MODEL_CLASSES, "checked", model_class)
        samples = torch.randn(2, *shape)
        ClientEngine(settings, torch.device("cpu")).check_model(samples[[0, 0]], samples)


@pytest.mark.parametrize("model_class", MODEL_CLASSES.values())
def test_equal_halves_are_accepted(caplog, model_class):
    check_model(model_class)
    assert not caplog.records


@pytest.mark.parametrize(
    ("model_class", "message"),
    [
        (HiddenSkipConnection, "in step 1, the output 0 differs"),
        (FullBatchSkipConnection, "in step 1, the output 0 differs"),
        (Failing, "the halves cannot be compared .* with 4 samples: RuntimeError"),
        (MissingSkipConnection, "the halves fail, unlike the unsplit model: AttributeError"),
        (HiddenSharedWeight, "in step 1, the gradient of 'body.0.bias' differs"),
        (ExtraState, "the exported tensor '_extra_state' differs"),
        (DictionaryState, "the state_dict entry '_extra_state' is a dict"),
    ],
)
def test_different_halves_are_refused(model_class, message):
    with pytest.raises(TaskError, match=f"split_model: {message}"):
        check_model(model_class)


def test_model_that_needs_a_full_batch_is_accepted():
    check_model(FullBatch)


def test_wrapped_half_is_checked():
    check_model(Plain, f"{__name__}:WrappingTask", (1, FEATURES))
    with pytest.raises(TaskError, match="differs from the unsplit model's"):
        check_model(HiddenSkipConnection, f"{__name__}:WrappingTask", (1, FEATURES))


def test_detached_activations_are_accepted_with_weight_decay():
    check_model(Detached, decay=0.1)


class CountingClient(Plain):
    def __init__(self, is_buffer):
        super().__init__()
        if is_buffer:
            self.register_buffer("step", torch.tensor(0), persistent=False)
        else:
            self.step = 0

    def forward(self, inputs):
        self.step += 1
        return super().forward(inputs * 2 if self.step > 8 else inputs)


@pytest.mark.parametrize("is_buffer", [False, True])
def test_counter_around_the_cut_does_not_count_the_passes_of_a_client(monkeypatch, is_buffer):
    monkeypatch.setitem(MODEL_CLASSES, "checked", lambda: CountingClient(is_buffer))
    settings = RunSettings(TrainingSettings(4, task=TASK_NAME), task={"model": "checked"})
    engine, inputs = ClientEngine(settings, torch.device("cpu")), torch.randn(2, FEATURES)
    outputs = {bytes(engine.run_forward(engine._initial_weights, inputs, (0, 0, 0))) for _ in range(20)}
    assert len(outputs) == 1
