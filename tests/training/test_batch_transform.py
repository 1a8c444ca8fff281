"""`Task.transform_batch` against plain PyTorch, and the refusal of mixup in `load_batch`."""

import random

import numpy as np
import pytest
import torch
from torch import nn

from gpsl.client.datasets.sample_loader import SampleLoader
from gpsl.client.passes.engine import ClientEngine
from gpsl.errors import TaskError
from gpsl.model.loading import build_client_model, build_server_model, load_task
from gpsl.model.task import Task, prefix_state_dicts
from gpsl.replica.trainer.cpu import captured_step
from gpsl.settings import PipelineSettings, RunSettings, TrainingSettings
from tests.replica.trainer import test_trainer
from tests.replica.trainer.test_trainer import CPU, SplitRun, TrainerFailedError, fail_over
from tests.training.reference import assert_weights_close

WIDTH, CLASS_COUNT = 5, 3
TASK_NAME = f"{__name__}:MixupTask"
WEIGHT_SOURCES = {
    "constant": lambda: 0.3,
    "torch": lambda: torch.rand(()),
    "numpy": lambda: np.random.beta(0.8, 0.8),
    "python": lambda: random.random(),
}


class MixupTask(Task):
    def build_client_model(self):
        return nn.Linear(WIDTH, 4)

    def build_server_model(self):
        return nn.Sequential(nn.Tanh(), nn.Linear(4, CLASS_COUNT))

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, lr=0.3)

    def transform_batch(self, activations, labels):
        weight = WEIGHT_SOURCES[self.config["source"]]()
        labels = torch.eye(CLASS_COUNT)[labels]
        return activations.lerp(activations.roll(1, 0), weight), labels.lerp(labels.roll(1, 0), weight)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        raise NotImplementedError


class ActivationsOnlyTask(MixupTask):
    def transform_batch(self, activations, labels):
        return activations


@pytest.fixture(autouse=True)
def use_random_batches(monkeypatch):
    def build_batches(config):
        torch.manual_seed(0)
        size, count = test_trainer.BATCH_SIZE, test_trainer.STEP_COUNT
        return [(torch.randn(size, WIDTH), torch.randint(CLASS_COUNT, (size,))) for _ in range(count)]

    monkeypatch.setattr(test_trainer, "build_batches", build_batches)


def test_both_halves_train_as_in_plain_pytorch():
    run = SplitRun({"source": "constant"}, task_name=TASK_NAME)
    task, seed = load_task(run.settings), run.settings.training.seed
    model = nn.Sequential(build_client_model(task, seed, CPU), build_server_model(task, seed, CPU))
    optimizer = task.build_optimizer(model.parameters())
    for inputs, labels in run.batches:
        optimizer.zero_grad()
        activations, soft_labels = task.transform_batch(model[0](inputs), labels)
        task.compute_loss(model[1](activations), soft_labels).backward()
        optimizer.step()
    assert_weights_close(run.train_windows(), prefix_state_dicts(*(half.state_dict() for half in model)))


@pytest.mark.parametrize("source", ["torch", "numpy", "python"])
def test_failovers_and_replays_do_not_change_the_random_numbers(monkeypatch, source):
    def train_model(source, **options):
        run = SplitRun({"source": source}, PipelineSettings(3, 2), task_name=TASK_NAME)
        return run.train_windows(test_trainer.WINDOW_LENGTHS, **options)

    expected = train_model(source, before_window=fail_over)
    monkeypatch.setattr(captured_step, "FIRST_CAPTURE_STEP", 1)
    assert_weights_close(train_model(source), expected, 0)
    with pytest.raises(AssertionError):
        assert_weights_close(train_model("constant"), expected)


def test_result_that_is_no_pair_is_refused():
    with pytest.raises(TrainerFailedError, match="transform_batch must return a pair"):
        SplitRun({}, task_name=f"{__name__}:ActivationsOnlyTask").train_windows()


class BatchDataset:
    def __init__(self, transform):
        self.inputs, self.transform = torch.arange(20.0 * WIDTH).view(20, WIDTH).sin(), transform

    def __len__(self):
        return len(self.inputs)

    def load_batch(self, indices):
        return self.transform(self.inputs[indices]), torch.zeros(len(indices), dtype=torch.int64)


def build_loader(transform):
    engine = ClientEngine(RunSettings(TrainingSettings(task=TASK_NAME)), CPU)
    return SampleLoader(BatchDataset(transform), engine)


def add_noise_after_rejections(inputs):
    for row in inputs:
        torch.rand(int(row.abs().sum() * 100))
    return inputs + torch.randn_like(inputs)


@pytest.mark.parametrize(
    "transform",
    [
        lambda x: x.lerp(x.roll(1, 0), 0.1 + 0.8 * torch.rand(())),
        lambda x: x.lerp(x[torch.randperm(len(x))], 0.3) if random.random() < 0.7 else x,
        lambda x: torch.cat([x[:, :2], x.flip(0)[:, 2:]], 1),
        lambda x: x - x.mean(),
    ],
)
def test_load_batch_that_mixes_samples_is_refused(transform):
    with pytest.raises(TaskError, match=r"load_batch returns a sample that depends.*transform_batch"):
        build_loader(transform)


@pytest.mark.parametrize("transform", [lambda x: x + torch.randn_like(x), add_noise_after_rejections])
def test_load_batch_that_augments_each_sample_is_accepted(transform):
    assert build_loader(transform).layout.activation.shape == (4,)
