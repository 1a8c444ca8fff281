"""The leader finds each change of what the client half reads, and accepts logs, counters and caches."""

import functools
import types
import weakref

import numpy as np
import pytest
import torch
from torch import nn

from tests.replica.trainer.test_trainer import SplitRun, TrainerFailedError, fail_over
from tests.training.reference import assert_weights_close
from tests.training.tasks import CLASSES, CUT, FEATURES, ConfigurableTask

CHANGE_STEP = 10
GAINS = [1.0]
TABLES = {}
log = []


def scale_by_default(x, gains=GAINS):
    return x * gains[0]


def lookup_table(tables, width):
    if width not in tables:
        tables[width] = torch.ones(width)
    return tables[width]


class Meter:
    def __init__(self):
        self.reset_totals()

    def reset_totals(self):
        self.total, self.count = 0.0, 0

    def add_value(self, value):
        self.total += value
        self.count += 1
        self.mean = self.total / self.count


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
    def __init__(self):
        super().__init__()
        self.step_count, self.gradient_factor, self.head = 0, 1.0, Head()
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
        self.step_count += 1
        self.apply_change(self.step_count)
        return super().compute_loss(outputs, labels)


def start_run(task_class, **config):
    return SplitRun(config, task_name=f"{__name__}:{task_class.__name__}")


def build_task_class(monkeypatch, change):
    """The search must find the change as it would in a Task that has only that one."""
    for name, function in zip(("forward_function", "change"), CHANGES[change], strict=True):
        monkeypatch.setattr(ChangingTask, name, staticmethod(function), raising=False)
    return ChangingTask


@pytest.mark.parametrize("change", CHANGES)
def test_no_step_commits_after_a_change(monkeypatch, change):
    run = start_run(build_task_class(monkeypatch, change), moment=CHANGE_STEP)
    with pytest.raises(TrainerFailedError, match="client model reads state that training has changed"):
        run.train_windows()
    assert run.completed_steps == CHANGE_STEP - 1


@pytest.mark.parametrize("builder", ["build_server_model", "build_scheduler"])
@pytest.mark.parametrize("change", ["lazy_default", "empty_list", "array", "submodule", "gradient_hook"])
def test_change_by_a_later_builder_is_refused(monkeypatch, change, builder):
    with pytest.raises(TrainerFailedError, match="changes what the client model reads"):
        start_run(build_task_class(monkeypatch, change), moment=builder)


class CachingLayer(nn.Module):
    def __init__(self):
        super().__init__()
        self.call_count, self.table = 0, None

    def forward(self, x):
        self.call_count += 1
        if self.table is None:
            self.table = torch.ones(CUT)
        return (x * self.table * lookup_table(TABLES, CUT)).exp().log()


class LoggingTask(ConfigurableTask):
    """Both halves share a layer with a cache, and a hook that fills the Task's logs."""

    def __init__(self):
        super().__init__()
        self.layer, self.meter, self.step_count, self.file = CachingLayer(), Meter(), 0, None
        self.norms, self.statistics, self.mean, self.p = [], {"gain": 1.0}, [], 0
        TABLES.clear()

    def record_output(self, name, module, inputs, output):
        value = output.detach().mean().item() * self.statistics["gain"]
        self.last_value, self.statistics[name] = value, value
        self.norms.append(value)
        self.meter.add_value(value)
        if self.file:
            self.file.write(f"{value}\n")

    def build_client_model(self):
        self.client_model = nn.Sequential(nn.Linear(FEATURES, CUT), nn.Dropout(0.0), self.layer)
        self.client_model.register_forward_hook(functools.partial(self.record_output, "client"))
        return self.client_model

    def build_server_model(self):
        with torch.no_grad():
            width = self.client_model.eval()(torch.zeros(1, FEATURES)).shape[1]
        self.client_model[0].register_forward_hook(lambda *_: log.append(1))
        model = nn.Sequential(self.layer, nn.Linear(width, CLASSES))
        model.register_forward_hook(functools.partial(self.record_output, "server"))
        return model

    def compute_loss(self, outputs, labels):
        self.step_count, self.p, self.last_value = self.step_count + 1, self.p + 1, None
        self.file = self.file or open(self.config["path"], "a")  # noqa: SIM115
        self.statistics["loss"] = self.step_count
        self.mean.append(sum(self.norms) + self.meter.mean + self.layer.call_count)
        log[:] = [self.step_count]
        if self.step_count % 3 == 0:
            self.norms.clear()
            self.meter.reset_totals()
        return super().compute_loss(outputs, labels)


def test_logs_counters_and_caches_of_shared_code_are_accepted(tmp_path):
    expected = start_run(LoggingTask, path=str(tmp_path / "log")).train_windows()
    actual = start_run(LoggingTask, path=str(tmp_path / "log")).train_windows(before_window=fail_over)
    assert_weights_close(actual, expected, 0)
