"""The leader finds each change of what the client half reads, and accepts logs, counters and caches."""

import types
import weakref

import numpy as np
import pytest
import torch
from torch import nn

from gpsl.errors import TaskError
from tests.replica.trainer.test_trainer import SplitRun, TrainerFailedError
from tests.training.tasks import CLASSES, CUT, FEATURES, ConfigurableTask

CHANGE_STEP = 10
GAINS = [1.0]
TABLES = {}


def scale_by_default(x, gains=GAINS):
    return x * gains[0]


def lookup_table(tables, width):
    if width not in tables:
        tables[width] = torch.ones(width)
    return tables[width]


class Head(nn.Linear):
    def __init__(self):
        super().__init__(CUT, CLASSES)
        self.register_buffer("temperature", torch.ones(()))
        self.gain, self.learned_gain = 1.0, nn.Parameter(torch.ones(()))

    def get_gain(self):
        return self.gain

    def forward(self, x):
        return super().forward(x * lookup_table(TABLES, CUT))


class Layer(nn.Module):
    def __init__(self, head):
        super().__init__()
        self.gain, self.gain0, self.gains, self.by_stage = 1.0, 1.0, np.ones(CUT, np.float32), {0: 1.0}
        self.options, self.key, self.pruned, self.names = {"gain": 1.0, "unread": 0}, "gain", [], {"first"}
        self.config, self.function, self.default = types.SimpleNamespace(gain=1.0), torch.tanh, None
        self.nested, self.head = {"inner": [{"gain": 1.0}]}, weakref.ref(head)
        self.inner, self.hidden = nn.Identity(), [nn.Dropout(0.0)]
        self.register_buffer("mask", torch.arange(float(CUT)) % 2, persistent=False)
        gain = 1.0

        def set_gain(value):
            nonlocal gain
            gain = value

        self.read_gain, self.set_gain = lambda: gain, set_gain


def forward_with_item_assignment(self, x):
    x = x.clone()
    x[x.abs() < 0.01] = 0
    return x * self.options["gain"]


def forward_with_default(self, x):
    if self.default is None:
        self.default = 1.0
    return x * self.default


def forward_with_alias(self, x):
    options = self.options
    return x * options.get("gain")


def set_item(container, key, value=0.5):
    container[key] = value


def set_default(task):
    task.layer.default = 0.5


CHANGES = {
    "item_assignment": (forward_with_item_assignment, lambda task: task.layer.options.update(gain=0.5)),
    "alias": (forward_with_alias, lambda task: setattr(task.layer, "options", {"gain": 0.5})),
    "lazy_default": (forward_with_default, set_default),
    "computed_key": (
        lambda self, x: x * self.options[self.key],
        lambda task: task.layer.options.update(gain=0.5),
    ),
    "computed_attribute": (
        lambda self, x: x * getattr(self, f"gain{len(self.pruned)}"),
        lambda task: setattr(task.layer, "gain0", 0.5),
    ),
    "empty_list": (lambda self, x: x * (1 + len(self.pruned)), lambda task: task.indices.append(1)),
    "set": (lambda self, x: x * ("first" in self.names), lambda task: task.layer.names.clear()),
    "integer_key": (lambda self, x: x * self.by_stage[0], lambda task: set_item(task.layer.by_stage, 0)),
    "nested": (
        lambda self, x: x * self.nested["inner"][0]["gain"],
        lambda task: set_item(task.layer.nested["inner"][0], "gain"),
    ),
    "array": (lambda self, x: x * torch.tensor(self.gains), lambda task: task.layer.gains.fill(0.5)),
    "mask": (lambda self, x: x * self.mask, lambda task: task.layer.mask.copy_(task.layer.mask.roll(1))),
    "helper": (
        lambda self, x: x * self.config.gain,
        lambda task: setattr(task.layer, "config", types.SimpleNamespace(gain=0.5)),
    ),
    "function": (lambda self, x: self.function(x), lambda task: setattr(task.layer, "function", torch.relu)),
    "submodule": (lambda self, x: self.inner(x), lambda task: setattr(task.layer, "inner", nn.ReLU())),
    "hidden_module": (lambda self, x: self.hidden[0](x), lambda task: setattr(task.layer.hidden[0], "p", 1)),
    "closure": (lambda self, x: x * self.read_gain(), lambda task: task.layer.set_gain(0.5)),
    "default_argument": (lambda self, x: scale_by_default(x), lambda task: set_item(GAINS, 0)),
    "server_buffer": (
        lambda self, x: x * self.head().temperature.clone(),
        lambda task: task.head.temperature.fill_(0.5),
    ),
    "server_parameter": (
        lambda self, x: x * self.head().learned_gain.detach().clone(),
        lambda task: task.head.learned_gain.data.fill_(0.5),
    ),
    "server_method": (lambda self, x: x * self.head().get_gain(), lambda task: setattr(task.head, "gain", 2)),
    "gradient_hook": (lambda self, x: x, lambda task: setattr(task, "gradient_factor", 0.5)),
}


class ChangingTask(ConfigurableTask):
    transient_attributes = ("TABLES",)

    def __init__(self):
        super().__init__()
        self.gradient_factor, self.head = 1.0, Head()
        self.head.register_buffer("step_count", torch.tensor(0))
        GAINS[0] = 1.0

    def scale_gradient(self, gradient):
        return gradient * self.gradient_factor

    def apply_change(self, moment):
        if self.config["moment"] == moment:
            self.change(self)

    def build_client_model(self):
        self.layer = type("Gate", (Layer,), {"forward": self.forward_function})(self.head)
        self.indices, model = self.layer.pruned, nn.Sequential(nn.Linear(FEATURES, CUT), self.layer)
        model[0].weight.register_hook(self.scale_gradient)
        return model

    def build_server_model(self):
        self.apply_change("build_server_model")
        return self.head

    def build_scheduler(self, optimizer, total_steps):
        self.apply_change("build_scheduler")

    def compute_loss(self, outputs, labels):
        self.apply_change(self.head.step_count.add_(1).item())
        return super().compute_loss(outputs, labels)


def start_run(task_class, **config):
    return SplitRun(config, task_name=f"{__name__}:{task_class.__name__}")


def build_task_class(monkeypatch, change):
    for name, function in zip(("forward_function", "change"), CHANGES[change], strict=True):
        monkeypatch.setattr(ChangingTask, name, staticmethod(function), raising=False)
    return ChangingTask


SERVER_WEIGHT_CHANGES = ["server_buffer", "server_parameter"]


@pytest.mark.parametrize("change", SERVER_WEIGHT_CHANGES)
def test_client_refuses_a_half_that_reads_the_server_side_weights(monkeypatch, change):
    run = start_run(build_task_class(monkeypatch, change), moment=0)
    inputs = run.batches[0][0]
    with pytest.raises(TaskError, match="the clients receive only its own state_dict"):
        run.engine.check_model(inputs[[0, 1]], inputs[[0, 2]])


@pytest.mark.parametrize("change", [name for name in CHANGES if name not in SERVER_WEIGHT_CHANGES])
def test_no_step_commits_after_a_change(monkeypatch, change):
    run = start_run(build_task_class(monkeypatch, change), moment=CHANGE_STEP)
    with pytest.raises(
        TrainerFailedError, match=r"a step changed .* (the client model holds|not a plain value)"
    ):
        run.train_windows()
    assert run.completed_steps == CHANGE_STEP - 1


@pytest.mark.parametrize("builder", ["build_server_model", "build_scheduler"])
@pytest.mark.parametrize("change", ["lazy_default", "empty_list", "array", "submodule", "gradient_hook"])
def test_change_by_a_later_builder_is_refused(monkeypatch, change, builder):
    with pytest.raises(TrainerFailedError, match="changes what the client model holds"):
        start_run(build_task_class(monkeypatch, change), moment=builder)
