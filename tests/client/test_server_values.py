"""A dataset method may add attributes and store datasets, and changes nothing else that the Task holds."""

import contextlib
import random

import pytest
import torch

from gpsl.client.passes.engine import ClientEngine
from gpsl.client.worker import ClientWorker
from gpsl.errors import ConfigurationError
from gpsl.model.task import ClientContext
from gpsl.protocol.client_messages import Announcement
from gpsl.settings import RunSettings, TrainingSettings
from tests.client.test_sample_identity import open_epoch
from tests.model.task_files import install_files

TASK_NAME = "weighted_task:WeightedTask"
TEMPLATE = """
import collections, dataclasses, functools, logging, os, random, types
import numpy as np
import torch
from torch import nn
import gpsl

@dataclasses.dataclass(slots=True)
class Statistics:
    mean: object
    data: object

    def get_mean(self):
        return self.mean

    def __len__(self):
        return self.mean

class CountingDataset(list):
    def __getitem__(self, index):
        self.task.mean += 1
        return torch.full((2,), float(index)), index

@functools.cache
def get_table(name):
    return []

@functools.lru_cache(4, typed=True)
def get_mapping(name, size=0):
    return dict(name=name, size=size)

@functools.cache
def get_noise(size):
    return torch.randn(size)

MEAN, DATA = {value}, {value}

@functools.cache
def get_statistics():
    return Statistics({value}, {value})

def get_index(name):
    return MEAN.setdefault(name, len(MEAN))

def read_value(self):
    {helper}

class Head(nn.Linear):
    def forward(head, inputs):
        {model}

class BaseTask(gpsl.Task):
    class_mean, class_data = {value}, {value}

    def compute_loss(self, outputs, labels):
        {base}

class WeightedTask(BaseTask):
    def __init__(self):
        self.mean, self.data = {value}, {value}
        self.config.update(mean={value}, data={value})
        self.statistics = Statistics({value}, {value})
        self.transient_attributes = ['data']

    @functools.cached_property
    def cached_statistics(self):
        return Statistics({value}, {value})

    def get(self, name, labels=None):
        if name not in self.mean:
            self.mean[name] = [name, labels]
        return self.mean[name]

    def build_client_model(self):
        return nn.Linear(2, 2)

    def build_server_model(self):
        model = Head(2, 2)
        {model_link}
        {builder}

    def build_optimizer(self, parameters):
        {optimizer}

    def build_scheduler(self, optimizer, total_steps):
        def compute_factor(step):
            {closure}
        return torch.optim.lr_scheduler.LambdaLR(optimizer, compute_factor)

    def compute_loss(self, outputs, labels):
        super().compute_loss(outputs.mean(), labels)
        {helper_call}
        {loss}

    @torch.no_grad()
    def compute_metrics(self, outputs, labels):
        {metrics}

    def load_dataset(self, client):
        {load_dataset}
        return torch.utils.data.TensorDataset(torch.rand(4, 2), torch.arange(4))

    def load_validation_dataset(self, client):
        {load_validation_dataset}

    def get_sample_ids(self, dataset):
        {get_sample_ids}
"""
LOCATIONS = [
    "self.mean",
    "self.config['mean']",
    "type(self).class_mean",
    "MEAN",
    "self.statistics.mean",
    "lazy_values.MEAN",
]
CHANGES = [
    # The initial value, and a statement that changes it.
    ("None", "X = torch.ones(2)"),
    ("1.0", "X += 1e-9"),
    ("torch.tensor([1.0, 2.0])", "X.copy_(X.flip(0))"),
    ("torch.ones(2, dtype=torch.bfloat16)", "X.data[0] = 2"),
    ("np.ones(2)", "X[0] = 2"),
    ("np.array(['a', 'b'], object)", "X[0] = 'c'"),
    ("[]", "X.append(1)"),
    ("[0] * 1100", "X[-1] = 1"),
    ("set()", "X.add('a')"),
    ("collections.Counter()", "X.update([0, 1, 1])"),
    ("types.SimpleNamespace(weight=1)", "X.weight = 2"),
    ("nn.BCEWithLogitsLoss()", "X.pos_weight = torch.ones(2)"),
    ("nn.CrossEntropyLoss(torch.ones(2))", "X.weight.mul_(2)"),
    ("nn.CrossEntropyLoss()", "X = nn.CrossEntropyLoss(label_smoothing=0.1)"),
    ("nn.Linear(2, 2)", "X.bias.data.fill_(-2)"),
    ("nn.functional.cross_entropy", "X = functools.partial(X, weight=torch.ones(2))"),
]
READERS = ["helper", "model", "base", "builder", "optimizer", "closure", "loss", "metrics"]
METHODS = ["load_dataset", "load_validation_dataset", "get_sample_ids"]


def build_sources(value="None", **statements):
    fields = dict.fromkeys([*READERS, *METHODS, "model_link", "helper_call"], "pass")
    fields |= {name: f"global MEAN, DATA; import lazy_values; {text}" for name, text in statements.items()}
    if "helper" in statements:
        fields["helper_call"] = "read_value(self)"
    if "model" in statements:
        fields |= {"model_link": "model.task = self", "model": fields["model"].replace("self", "head.task")}
    return {
        "weighted_task.py": TEMPLATE.format(value=value, **fields),
        "lazy_values.py": f"from weighted_task import *\nMEAN, DATA = {value}, {value}",
    }


@contextlib.contextmanager
def open_worker(directory, value="None", **statements):
    with install_files(directory / "task", build_sources(value, **statements)):
        settings = RunSettings(TrainingSettings(task=TASK_NAME), has_independent_seeds=True)
        engine, announcement = (
            ClientEngine(settings, torch.device("cpu")),
            Announcement(1, bytes(16), settings, 0, 0),
        )
        yield ClientWorker(
            engine, announcement, ClientContext("a"), directory, directory / "records", b"salt", False
        )


@pytest.mark.parametrize("seed", range(48))
def test_change_of_an_existing_value_is_refused_unless_it_is_transient(tmp_path, seed):
    location, (value, change), reader, method = map(
        random.Random(seed).choice, (LOCATIONS, CHANGES, READERS, METHODS)
    )
    read = {reader: f"return {location}"}
    with open_worker(tmp_path / "a", value, **read, **{method: change.replace("X", "self.data")}) as worker:
        assert open_epoch(worker, 0).sample_count == 4
    with open_worker(tmp_path / "b", value, **read, **{method: change.replace("X", location)}) as worker:
        for _ in range(2):  # The leader repeats its request.
            with pytest.raises(ConfigurationError, match=f"(?i)^{method} changed [^ ]*mean"):
                open_epoch(worker, 0)


@pytest.mark.parametrize(
    ("change", "expression"),
    [
        ("self.config['weight'] = 2", "self.config.weight"),
        ("setattr(self, 'mean', 2)", "self.mean"),
        ("self.class_mean = 2", "self.class_mean"),
        ("WeightedTask.class_mean = 2", "weighted_task.WeightedTask.class_mean"),
        ("self.compute_loss = nn.MSELoss()", "self.compute_loss"),
        ("self.mean = 2; raise OSError", "self.mean"),
        ("self.get('a')", "self.mean.a"),
        ("get_index('a')", "weighted_task.MEAN.a"),
    ],
)
def test_refusal_names_the_expression(tmp_path, change, expression):
    with (
        open_worker(tmp_path, "dict()", load_dataset=change, loss="MEAN") as worker,
        pytest.raises(ConfigurationError) as error,
    ):
        open_epoch(worker, 0)
    assert f"load_dataset changed {expression}, which" in str(error.value)


@pytest.mark.parametrize(
    ("value", "statement", "read"),
    [
        ("torch.ones(2)", "self.mean = torch.ones(2)", "self.mean"),
        ("float('nan')", "self.mean = float('nan')", "self.mean"),
        ("random.Random(0)", "self.mean.random()", "self.mean.random()"),
        ("logging.getLogger('task')", "self.mean.info('loaded')", "self.mean.info('step')"),
        ("None", "self.mean = torch.utils.data.TensorDataset(torch.ones(4))", "pass"),
        ("dict()", "self.mean[client.epoch] = torch.utils.data.TensorDataset(torch.ones(4))", "pass"),
        ("None", "self.rows = getattr(self, 'rows', []) + [1]", "pass"),
        ("None", "self.cached_statistics.mean = 2", "pass"),
        ("None", "DATA = 2", "pass"),
        ("None", "get_mapping('a', size=2); get_table('b')", "get_mapping('a', size=2); get_table('b')"),
        ("None", "get_noise(3)", "get_noise(2)"),
        ("None", "self.classes = self.config.get('classes', 2)", "self.config['classes']"),
    ],
)
def test_equal_values_additions_datasets_and_logs_are_accepted(tmp_path, value, statement, read):
    with open_worker(tmp_path, value, load_dataset=statement, loss=read) as worker:
        assert open_epoch(worker, 0).sample_count == 4


def test_change_by_a_sample_load_is_refused(tmp_path):
    statement = "dataset = CountingDataset(range(4)); dataset.task = self; return dataset"
    with (
        open_worker(tmp_path, "0", load_dataset=statement, loss="self.mean") as worker,
        pytest.raises(ConfigurationError, match=r"__getitem__ or load_batch changed self\.mean"),
    ):
        open_epoch(worker, 0)


@pytest.mark.parametrize(
    ("call", "change"),
    [
        ("get_table('a')", "append(2)"),
        ("get_table(name=(1, 2))", "append(2)"),
        ("get_mapping('a')", "clear()"),
        ("get_mapping('a', size=2)", "clear()"),
    ],
)
def test_change_of_a_cached_result_with_arguments_is_refused(tmp_path, call, change):
    with (
        open_worker(tmp_path, call, load_dataset=f"{call}.{change}", loss=call) as worker,
        pytest.raises(ConfigurationError, match="load_dataset changed "),
    ):
        open_epoch(worker, 0)
