"""Recipes that cover the unsplit model, or that use a library's layers, train like a plain loop."""

import importlib
import sys

import pytest
import torch
from torch import nn
from torch.nn import functional

import gpsl
from gpsl.errors import TaskError
from gpsl.model import object_kinds
from gpsl.model.loading import load_task
from tests.replica.trainer.test_trainer import (
    STEP_COUNT,
    SplitRun,
    TrainerFailedError,
    discard_speculative_window,
    fail_over,
)
from tests.training.reference import assert_weights_close
from tests.training.tasks import CLASSES, CUT, FEATURES, ConfigurableTask

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of")

LIBRARY_SOURCE = """
import torch

class ScratchLayer(torch.nn.Module):
    def forward(self, inputs):
        self.parameters_of_pass = {"noise": torch.rand(()), "shape": inputs.shape}
        return inputs + 0 * self.parameters_of_pass["noise"]

class CachingLayer(torch.nn.Module):
    table = None

    def forward(self, inputs):
        if self.table is None:
            self.table = torch.arange(inputs.shape[1]) / 100
        return inputs + self.table

class PrivateScratchLayer(torch.nn.Module):
    def forward(self, inputs):
        self._metadata = inputs.device, len(inputs)
        self._values = self._snapshot = {"noise": torch.rand(())}
        return inputs

class Transform:
    def __call__(self, inputs):
        self.is_applied = True
        return inputs

class Scaler:
    def fit(self):
        self.mean = 1.0

class CountingLayer(torch.nn.Module):
    count = 0

    def forward(self, inputs):
        self.count += 1
        return inputs * (1 + (self.count > 1000))

class FirstBatchLayer(CachingLayer):
    def forward(self, inputs):
        if self.table is None:
            self.table = inputs.detach().mean(0)
        return inputs + 0 * self.table
"""


class UnsplitTask(ConfigurableTask):
    def __init__(self):
        super().__init__()
        self.model = self.build_model()
        self.halves = gpsl.split_model(self.model, "1")

    def build_model(self):
        return nn.Sequential(
            nn.Linear(FEATURES, CUT), nn.Tanh(), nn.Linear(CUT, CUT), nn.Linear(CUT, CLASSES)
        )

    def build_client_model(self):
        return self.halves[0]

    def build_server_model(self):
        return self.halves[1]


class CompiledTask(UnsplitTask):
    def build_model(self):
        return torch.compile(super().build_model())


class CompiledInPlaceTask(UnsplitTask):
    def build_model(self):
        model = super().build_model()
        for module in (model, model[0], model[1]):
            module.compile()
        return model


class WholeModelOptimizerTask(UnsplitTask):
    def build_optimizer(self, parameters):
        groups = [{"params": self.model[i].parameters(), "lr": 0.01 * (1 + i)} for i in (0, 2, 3)]
        return torch.optim.Adagrad(groups)

    def build_scheduler(self, optimizer, total_steps):
        return torch.optim.lr_scheduler.LambdaLR(
            optimizer, [lambda step, i=i: 0.9 ** (i * step) for i in range(3)]
        )


class ScaledLoss(nn.Module):
    def __init__(self):
        super().__init__()
        self.scale = nn.Parameter(torch.ones(CLASSES))

    def forward(self, outputs, labels):
        return functional.cross_entropy(outputs * self.scale, labels)


class LossParameterTask(UnsplitTask):
    def __init__(self):
        super().__init__()
        self.criterion = ScaledLoss()

    def build_optimizer(self, parameters):
        return torch.optim.SGD([*parameters, *self.criterion.parameters()], 0.2, momentum=0.9)

    def compute_loss(self, outputs, labels):
        return self.criterion(outputs, labels)


class TimmTask(UnsplitTask):
    def build_optimizer(self, parameters):
        from timm.optim import create_optimizer_v2

        return create_optimizer_v2(self.model, "sgd", lr=0.1, weight_decay=0.05, layer_decay=0.5)

    def build_scheduler(self, optimizer, total_steps):
        from timm.scheduler import CosineLRScheduler

        options = {"warmup_t": 3, "warmup_lr_init": 0.01, "t_in_epochs": self.config["t_in_epochs"]}
        return CosineLRScheduler(optimizer, total_steps, **options)


class ResizedBufferLayer(nn.Module):
    """Like an observer of PyTorch's quantization, it starts with an empty buffer."""

    def __init__(self):
        super().__init__()
        self.register_buffer("maximum", torch.empty(0))

    def forward(self, inputs):
        previous = self.maximum.sum()
        self.maximum.resize_(inputs.shape[1]).copy_(inputs.detach().amax(0))
        return inputs + 0.01 * previous


class ResizedBufferTask(UnsplitTask):
    def build_model(self):
        model = super().build_model()
        model[2] = ResizedBufferLayer()
        return model


class OtherHalfOptimizerTask(UnsplitTask):
    def build_optimizer(self, parameters):
        return torch.optim.SGD(self.halves[1].parameters(), 0.1)


class LibraryLayerTask(UnsplitTask):
    def build_model(self):
        model = super().build_model()
        model[self.config.get("index", 1)] = getattr(
            importlib.import_module("installed_layers"), self.config["layer"]
        )()
        return model


class LibraryHelperTask(ConfigurableTask):
    def __init__(self):
        super().__init__()
        library = importlib.import_module("installed_layers")
        self.transform, self.scaler = library.Transform(), library.Scaler()


@pytest.fixture
def installed_layers(monkeypatch, tmp_path):
    (tmp_path / "installed_layers.py").write_text(LIBRARY_SOURCE)
    monkeypatch.syspath_prepend(tmp_path)
    directories = (*object_kinds._LIBRARY_DIRECTORIES, str(tmp_path))
    monkeypatch.setattr(object_kinds, "_LIBRARY_DIRECTORIES", directories)
    yield
    sys.modules.pop("installed_layers", None)


def start_run(task_class, **config):
    run = SplitRun(config, task_name=f"{__name__}:{task_class.__name__}")
    inputs = run.batches[0][0]
    run.engine.check_model(inputs[[0, 0]], inputs[[0, 1]])
    return run


def disturb_run(run):
    (fail_over if run.completed_steps % 2 else discard_speculative_window)(run)


def assert_equal_to_plain_loop(task_class, **config):
    run = start_run(task_class, **config)
    task = load_task(run.settings)
    optimizer = task.build_optimizer(task.model.parameters())
    scheduler = task.build_scheduler(optimizer, STEP_COUNT)
    for step, (inputs, labels) in enumerate(run.batches, 1):
        optimizer.zero_grad()
        task.compute_loss(task.model(inputs), labels).backward()
        optimizer.step()
        if "t_in_epochs" in config:
            (scheduler.step if config["t_in_epochs"] else scheduler.step_update)(step)
        elif scheduler:
            scheduler.step()
    weights = {key.partition(".")[2]: x for key, x in run.train_windows(before_window=disturb_run).items()}
    assert_weights_close(weights, getattr(task.model, "_orig_mod", task.model).state_dict())


@pytest.mark.parametrize(
    "task_class",
    [CompiledTask, CompiledInPlaceTask, WholeModelOptimizerTask, LossParameterTask, ResizedBufferTask],
)
def test_recipe_equals_a_plain_loop_through_restores(task_class):
    assert_equal_to_plain_loop(task_class)


@pytest.mark.timm
@pytest.mark.parametrize("t_in_epochs", [False, True])
def test_layer_decay_and_scheduler_of_timm_equal_a_plain_loop(t_in_epochs):
    pytest.importorskip("timm")
    assert_equal_to_plain_loop(TimmTask, t_in_epochs=t_in_epochs)


def test_optimizer_of_only_the_other_half_is_refused():
    with pytest.raises(TrainerFailedError, match="not in the half it was called for"):
        start_run(OtherHalfOptimizerTask)


@pytest.mark.usefixtures("installed_layers")
@pytest.mark.parametrize("layer", ["ScratchLayer", "CachingLayer"])
def test_client_side_layer_of_a_library_may_keep_values_that_no_earlier_pass_affects(layer):
    assert_equal_to_plain_loop(LibraryLayerTask, layer=layer)


@pytest.mark.usefixtures("installed_layers")
@pytest.mark.parametrize(("layer", "name"), [("CountingLayer", "count"), ("FirstBatchLayer", "table")])
def test_client_side_layer_of_a_library_with_state_is_refused(layer, name):
    with pytest.raises(TaskError, match=f"a pass changes .*{name}"):
        start_run(LibraryLayerTask, layer=layer)


@pytest.mark.usefixtures("installed_layers")
def test_server_side_layer_of_a_library_may_keep_private_scratch_objects():
    assert_equal_to_plain_loop(LibraryLayerTask, layer="PrivateScratchLayer", index=2)


@pytest.mark.usefixtures("installed_layers")
def test_dataset_method_may_call_a_transform_of_a_library_but_not_fit_its_estimator():
    engine = start_run(LibraryHelperTask).engine
    with engine.server_values.forbid_changes("load_dataset"):
        engine.task.transform(0)
    with (
        pytest.raises(TaskError, match=r"self\.scaler\.mean"),
        engine.server_values.forbid_changes("load_dataset"),
    ):
        engine.task.scaler.fit()
