"""Simulated clients that share one instance of the Task get the samples of clients with their own."""

import asyncio
import functools
import types

import numpy as np
import pytest
import torch

import gpsl
from gpsl.client import shared_task
from gpsl.client.connection.runner import ComputeResources
from gpsl.client.datasets.dataset_source import DatasetSource
from gpsl.client.passes.engine import ClientEngine
from gpsl.model.state import mutable_state
from gpsl.model.task_modules import TASK_MODULES
from gpsl.planning.pooled_data import PooledData
from gpsl.settings import RunSettings, TrainingSettings
from gpsl.simulation.workload import PopulationSettings, Workload
from gpsl.working_directory import RestoringDirectory
from tests.training.tasks import FEATURES, ConfigurableTask

CPU = torch.device("cpu")
CLIENTS = range(3)
global_value = None


class Scaler:
    __slots__ = ("value",)
    class_value = None


@functools.cache
def get_options():
    return {}


@functools.lru_cache(1)
def get_scaler():
    return Scaler()


def set_global(task, value):
    global global_value
    global_value = value


def set_once(task, value):
    if not hasattr(task, "first_value"):
        task.first_value = value


def refill_cache(task, value):
    assert task.filled_cache() == task.filled_cache(1, scale=2.0) / 2 == -1
    task.value = value
    task.filled_cache.cache_clear()


STORES = {
    "filled_cache": (refill_cache, lambda task: task.filled_cache()),
    "filled_cache_new_key": (lambda task, x: setattr(task, "value", x), lambda task: task.filled_cache(0)),
    "attribute": (lambda task, x: setattr(task, "value", x), lambda task: task.value),
    "first_value": (set_once, lambda task: task.first_value),
    "helper": (
        lambda task, x: setattr(task.helper.scaler, "value", x),
        lambda task: task.helper.scaler.value,
    ),
    "dict": (lambda task, x: task.values.update(median=x), lambda task: task.values["median"]),
    "list": (lambda task, x: task.history.append(x), lambda task: task.history[0]),
    "tensor": (lambda task, x: task.tensor.fill_(x), lambda task: task.tensor.item()),
    "array": (lambda task, x: task.array.fill(x), lambda task: task.array.item()),
    "global": (set_global, lambda task: global_value),
    "class": (lambda task, x: setattr(Scaler, "class_value", x), lambda task: Scaler.class_value),
    "cached_dict": (lambda task, x: get_options().update(median=x), lambda task: get_options()["median"]),
    "cached_helper": (lambda task, x: setattr(get_scaler(), "value", x), lambda task: get_scaler().value),
    "cached_method": (lambda task, x: setattr(task, "value", x), lambda task: task.get_cached_value()),
    "instance_cache": (lambda task, x: setattr(task, "value", x), lambda task: task.instance_cache()),
    "closure_cache": (lambda task, x: setattr(task, "value", x), lambda task: task.closure_cache()),
}


class Rows(torch.utils.data.Dataset):
    def __init__(self, get_value):
        self.get_value = get_value

    def __len__(self):
        return 8

    def __getitem__(self, index):
        return torch.full((FEATURES,), float(self.get_value())), 0


class StoringTask(ConfigurableTask):
    transient_attributes = ("helper", "values", "history", "tensor", "array", "global_value", "class_value")

    def __init__(self):
        super().__init__()
        self.helper, self.values, self.history = types.SimpleNamespace(scaler=Scaler()), {}, []
        self.tensor, self.array = torch.zeros(()), np.zeros(1)
        self.instance_cache = functools.lru_cache(8)(self.get_value)
        self.closure_cache = functools.cache(lambda: self.value)
        self.filled_cache = functools.lru_cache(8)(lambda key=None, scale=1: scale * self.value)
        self.value = -1
        self.filled_cache(), self.filled_cache(1, scale=2.0)
        del self.value

    def get_value(self):
        return self.value

    @functools.cache  # noqa: B019
    def get_cached_value(self):
        return self.value

    def load_dataset(self, client):
        STORES[self.config["store"]][0](self, int(client.client_id))
        return self.load_validation_dataset(client)

    def load_validation_dataset(self, client):
        return Rows(lambda: STORES[self.config["store"]][1](self))


TRAINING = TrainingSettings(4, task=f"{__name__}:StoringTask")


@pytest.fixture
def start_client():
    """Return a function that starts a client of one simulated host, and returns its scope and source."""

    async def create_resources():
        return ComputeResources(CPU)

    def start(client, store, task_key=0):
        settings = RunSettings(TRAINING, task={"store": store})
        announcement = types.SimpleNamespace(settings=settings, task_key=task_key, task_files=task_files)
        engine = resources.get_engine(announcement)
        scope = shared_task.ClientScope(resources.shared_task, RestoringDirectory())
        return scope, DatasetSource(engine, gpsl.ClientContext(str(client)), client)

    task_files = TASK_MODULES.get_code(TRAINING.task).file_digests
    resources = asyncio.run(create_resources())
    yield start
    resources.shared_task.end_turn()


@pytest.mark.parametrize("max_compared_values", [0, 10**9])
@pytest.mark.parametrize("store", STORES)
def test_each_client_reads_what_its_own_load_stored(start_client, monkeypatch, store, max_compared_values):
    monkeypatch.setattr(shared_task, "MAX_ALWAYS_COMPARED_VALUES", max_compared_values)
    clients, datasets = [start_client(client, store) for client in CLIENTS], []
    for scope, source in clients:
        with scope:
            datasets.append(source.load_training_dataset(0))
    for client in [*CLIENTS, *CLIENTS]:
        scope, source = clients[client]
        with scope:
            assert datasets[client][0][0][0] == source.load_validation_dataset()[0][0][0] == client


def test_restarted_client_loads_again_before_its_validation(start_client):
    for client in (1, 2, 1):
        scope, source = start_client(client, "helper")
        with scope:
            assert source.load_validation_dataset()[0][0][0] == client


def test_dataset_of_the_previous_instance_keeps_its_values_in_a_continuation(start_client):
    clients, datasets = [start_client(client, "attribute") for client in CLIENTS], []
    for scope, source in clients:
        with scope:
            datasets.append(source.load_training_dataset(0))
    start_client(0, "attribute", task_key=1)
    for client, (scope, _) in enumerate(clients):
        with scope:
            assert datasets[client][0][0][0] == client


def test_rehearsal_trains_on_the_values_of_each_client():
    workload = Workload(TRAINING, population=PopulationSettings(sample_counts=(8, 8, 8)))
    data = PooledData(workload, [], ClientEngine(RunSettings(TRAINING, task={"store": "dict"}), CPU))
    batches = data.iterate_training_batches()
    values = torch.cat([next(batches)[0][:, 0] for _ in range(6)])
    assert values.long().bincount().tolist() == [8, 8, 8]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the content of a large array is not copied")
def test_each_client_reads_its_own_content_of_a_large_array(start_client, monkeypatch):
    monkeypatch.setattr(mutable_state, "MAX_ARRAY_BYTES", 0)
    test_each_client_reads_what_its_own_load_stored(start_client, monkeypatch, "array", 0)
