"""Tasks whose split training would drop a term, or round by a process's history, are refused or corrected."""

import random
import subprocess
import sys
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn

import gpsl
from gpsl.client.passes.engine import ClientEngine
from gpsl.errors import TaskError
from gpsl.replica.trainer.cpu.operator_tape import OperatorTape
from gpsl.replica.trainer.cpu.state_guard import CaptureError
from gpsl.replica.trainer.optimizers.checks import check_optimizer
from gpsl.settings import RunSettings, TrainingSettings
from tests.replica.trainer.test_trainer import CPU, SplitRun, TrainerFailedError
from tests.training.tasks import CLASSES, CUT, FEATURES, ConfigurableTask

INPUTS = torch.randn(3, FEATURES, generator=torch.Generator().manual_seed(0))
HOOKS = {
    "scalar": lambda task, outputs: task.unread_values.append(outputs.abs().mean()),
    "read tensor": lambda task, outputs: task.features.append(outputs),
    "rare mixing": lambda _, outputs: outputs[torch.randperm(2)] if torch.rand(()) < 0.2 else outputs,
    "torch gate": lambda _, outputs: outputs[torch.randperm(2)] if torch.rand(1) < 0.001 else outputs,
    "python gate": lambda _, outputs: outputs if random.random() < 0.999 else outputs.flip(0),
    "numpy gate": lambda _, outputs: outputs.roll(1, 0) if np.random.rand() < 0.001 else outputs,
    "uniform gate": lambda _, outputs: outputs.roll(1, 0) if np.random.uniform(0, 1) > 0.999 else outputs,
    "integer gate": lambda _, outputs: outputs.flip(0) if random.randrange(1000) == 500 else outputs,
    "rare noise": lambda _, outputs: outputs - torch.rand_like(outputs).log() * (random.random() < 0.001),
    "stochastic depth": lambda _, outputs: outputs * (0.9 + torch.rand(len(outputs), 1)).floor(),
    "rejection sampling": lambda _, outputs: outputs * next(x for x in iter(random.random, 1) if x > 0.5),
    "dropout": lambda _, outputs: nn.functional.dropout(outputs),
}
COMPILED_PROGRAM = """
import torch
from gpsl.model.determinism import require_deterministic_kernels

scripted = torch.jit.CompilationUnit("def mish(x):\\n    return x * torch.tanh(torch.log1p(x.exp()))\\n").mish
compiled = torch.compile(lambda x: x.sin(), backend=lambda *_: lambda x: [x * torch.rand(())])
require_deterministic_kernels(torch.device("cpu"))
inputs = torch.randn(4096, requires_grad=True)
for function in (scripted, compiled):
    first, *others = (torch.autograd.grad(function(inputs).square().sum(), inputs)[0] for _ in range(6))
    assert all(map(first.equal, others)), function
"""


class HookTask(ConfigurableTask):
    def build_client_model(self):
        self.features, self.unread_values, layer = [], [], nn.Linear(FEATURES, CUT)
        layer.register_forward_hook(lambda _, __, outputs: HOOKS[self.config["hook"]](self, outputs))
        return layer

    def compute_loss(self, outputs, labels):
        return super().compute_loss(outputs, labels) + sum(tensor.abs().mean() for tensor in self.features)


def sum_penalties(owner):
    return sum(tensor.abs().mean() for tensor in owner.features)


class HelperTask(HookTask):
    @property
    def penalty(self):
        return sum_penalties(self)

    def add_penalty(self, loss):
        return loss + self.penalty

    def compute_loss(self, outputs, labels):
        return self.add_penalty(nn.functional.cross_entropy(outputs, labels))


class InheritedLossTask(HookTask):
    def compute_loss(self, outputs, labels):
        return 2 * super().compute_loss(outputs, labels)


class RecorderTask(ConfigurableTask):
    def build_client_model(self):
        self.recorder, layer = SimpleNamespace(features=[]), nn.Linear(FEATURES, CUT)
        layer.register_forward_hook(lambda _, __, outputs: self.recorder.features.append(outputs))
        return layer

    def compute_loss(self, outputs, labels):
        return super().compute_loss(outputs, labels) + sum_penalties(self.recorder)


class Recorder:
    output = None

    def __call__(self, module, inputs, output):
        self.output = output

    def compute_penalty(self):
        return 0 if self.output is None else self.output.abs().mean()


class RecorderListTask(ConfigurableTask):
    def build_client_model(self):
        self.recorders, layer = [Recorder(), Recorder()], nn.Linear(FEATURES, CUT)
        self.server_recorder = self.recorders[1]
        layer.register_forward_hook(self.recorders[0])
        return layer

    def compute_loss(self, outputs, labels):
        return outputs.mean() + sum(recorder.compute_penalty() for recorder in self.recorders)


class PenalizedSplitTask(ConfigurableTask):
    def build_halves(self):
        self.model = nn.Sequential(nn.Linear(FEATURES, CUT), nn.Tanh(), nn.Linear(CUT, CLASSES))
        return gpsl.split_model(self.model, "1")

    def build_client_model(self):
        return self.build_halves()[0]

    def build_server_model(self):
        return self.build_halves()[1]

    def compute_loss(self, outputs, labels):
        return super().compute_loss(outputs, labels) + self.model[0].weight.abs().sum()


def build_engine(hook, task_class=HookTask, **options):
    training = TrainingSettings(task=f"{__name__}:{task_class.__name__}", **options)
    return ClientEngine(RunSettings(training, task={"hook": hook}), CPU)


@pytest.mark.parametrize(
    ("hook", "message"),
    [
        ("scalar", "stores a differentiable tensor"),
        ("read tensor", "a pass changes .*features"),
        ("rare mixing", "other samples"),
    ],
)
def test_client_side_hook_that_split_training_would_change_is_refused(hook, message):
    with pytest.raises(TaskError, match=message):
        build_engine(hook).check_model(INPUTS[[0, 1]], INPUTS[[0, 2]])


@pytest.mark.parametrize(
    "hook",
    [
        "torch gate",
        "python gate",
        "numpy gate",
        "uniform gate",
        pytest.param(
            "integer gate",
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="integers are only sampled"
            ),
        ),
    ],
)
def test_layer_that_mixes_once_in_a_thousand_passes_is_refused(hook):
    functions = torch.rand, random.random, np.random.rand
    with pytest.raises(TaskError, match="other samples"):
        build_engine(hook).check_model(INPUTS[[0, 1]], INPUTS[[0, 2]])
    assert functions == (torch.rand, random.random, np.random.rand)


class SparseAdamTask(ConfigurableTask):
    def build_client_optimizer(self, parameters):
        return torch.optim.SparseAdam(parameters)


def test_client_side_sparse_adam_is_refused_with_the_cause():
    with pytest.raises(TrainerFailedError, match="also with sparse=True"):
        SplitRun({}, task_name=f"{__name__}:SparseAdamTask").train_windows()


@pytest.mark.parametrize(
    "task_class",
    [
        HelperTask,
        InheritedLossTask,
        RecorderTask,
        RecorderListTask,
    ],
)
def test_client_side_tensor_that_the_loss_reads_indirectly_is_refused(task_class):
    with pytest.raises(TaskError, match=r"a pass changes|stores a differentiable tensor"):
        build_engine("read tensor", task_class).check_model(INPUTS[[0, 1]], INPUTS[[0, 2]])


@pytest.mark.parametrize("hook", ["dropout", "rare noise", "stochastic depth", "rejection sampling"])
def test_harmless_client_side_hook_is_accepted(hook):
    engine = build_engine(hook)
    engine.check_model(INPUTS[[0, 1]], INPUTS[[0, 2]])
    assert engine.is_model_checked


def test_penalty_on_a_client_side_layer_of_the_unsplit_model_is_refused():
    run = SplitRun({}, task_name=f"{__name__}:PenalizedSplitTask")
    with pytest.raises(TrainerFailedError, match=r"uses the client-side parameter '0\.weight'"):
        run.train_server(run.batches[:1])


def test_optimized_tensor_outside_the_model_is_refused():
    model = nn.Linear(1, 1)
    with pytest.raises(TaskError, match="not in the half"):
        check_optimizer(torch.optim.SGD([*model.parameters(), torch.zeros((), requires_grad=True)]), model)


def test_sum_that_the_recording_would_reorder_is_not_replayed():
    tensors = INPUTS, torch.tensor([0, -100, 1]), torch.rand(FEATURES)
    with pytest.raises(CaptureError, match="sums a masked tensor"):
        OperatorTape(tensors).record_function(
            lambda: nn.functional.cross_entropy(*tensors, label_smoothing=0.1)
        )


def test_several_client_threads_add_an_indexed_gradient_in_one_order():
    table, indices = torch.zeros(8, requires_grad=True), torch.arange(2**18) % 8
    output_gradient = torch.randn(len(indices))
    build_engine("dropout", client_threads=2)
    try:
        first, *others = (torch.autograd.grad(table[indices], table, output_gradient)[0] for _ in range(10))
    finally:
        build_engine("dropout")
    assert all(map(first.equal, others))


def test_compiled_functions_round_alike_in_every_call():
    subprocess.run([sys.executable, "-c", COMPILED_PROGRAM], check=True)


def test_differentiable_tensor_in_a_transient_attribute_is_refused(monkeypatch):
    monkeypatch.setattr(ConfigurableTask, "transient_attributes", ["features"])
    with pytest.raises(TaskError, match="stores a differentiable tensor"):
        build_engine("read tensor").check_model(INPUTS[[0, 1]], INPUTS[[0, 2]])
