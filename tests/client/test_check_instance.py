"""The check's instance of a Task leaves the serving one's arrays, hooks, files and samples as they were."""

import io

import numpy as np
import pytest
import torch

from gpsl.client.checks import global_changes
from gpsl.client.passes.engine import ClientEngine
from gpsl.errors import TaskError
from gpsl.settings import RunSettings, TrainingSettings
from tests.training.tasks import FEATURES, ConfigurableTask

STATE = {}


class EditingTask(ConfigurableTask):
    def __init__(self):
        super().__init__()
        STATE["table"].div_(2)
        STATE["log"].close()
        STATE["log"], STATE["scale"] = io.StringIO(), object()
        self.layer = torch.nn.Linear(FEATURES, 4)
        if "handle" in STATE:
            STATE["handle"].remove()
        STATE["handle"] = self.layer.register_forward_hook(lambda _, __, outputs: 2 * outputs)

    def build_client_model(self):
        return self.layer


@pytest.fixture
def engine():
    STATE.clear()
    STATE.update(table=torch.ones(2**16), log=io.StringIO())
    return ClientEngine(RunSettings(TrainingSettings(task=f"{__name__}:EditingTask")), torch.device("cpu"))


def test_constructor_of_the_check_leaves_no_edit(engine):
    assert (STATE["table"] == 0.5).all()
    assert engine.task.layer._forward_hooks and not STATE["log"].closed


def test_samples_are_loaded_with_the_serving_globals(engine):
    def iterate_pairs():
        scales.append(STATE["scale"])
        yield from ()

    scales, inputs = [], torch.randn(3, FEATURES, generator=torch.Generator().manual_seed(0))
    engine.check_model(inputs[:2], inputs[::2], iterate_pairs())
    assert scales == [STATE["scale"]]


LARGE_ARRAYS = {
    "tensor": lambda: torch.ones(300, 3, 8, 8).permute(0, 2, 3, 1),
    "array": lambda: np.ones(2**16),
    "with NaN": lambda: torch.ones(2**8, 2**8).fill_diagonal_(torch.nan),
}


class FillingTask(EditingTask):
    def __init__(self):
        super().__init__()
        STATE["large"] *= STATE["factor"]


def build_engine_with_large_array(monkeypatch, name, factor):
    monkeypatch.setattr(global_changes, "MAX_RESTORED_ARRAY_BYTES", 2**16)
    STATE.clear()
    STATE.update(table=torch.ones(1), log=io.StringIO(), large=LARGE_ARRAYS[name](), factor=factor)
    return ClientEngine(RunSettings(TrainingSettings(task=f"{__name__}:FillingTask")), torch.device("cpu"))


@pytest.mark.parametrize("name", LARGE_ARRAYS)
def test_repeated_edit_of_an_array_that_is_too_large_to_revert_is_refused(monkeypatch, name):
    with pytest.raises(TaskError, match=r"changes the array .*STATE\.large again"):
        build_engine_with_large_array(monkeypatch, name, 2)


@pytest.mark.parametrize("name", LARGE_ARRAYS)
def test_idempotent_edit_of_a_large_array_is_accepted(monkeypatch, name):
    build_engine_with_large_array(monkeypatch, name, 1)
    assert STATE["table"] == 0.5
