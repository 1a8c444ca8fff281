"""A Task that changes its process. Tests copy this file to a directory, and append to it."""

import asyncio
import logging.config
import multiprocessing
import os
import random
from pathlib import Path

import torch

import gpsl

LOGGING_CHANGES = [
    lambda: logging.config.dictConfig({"version": 1, "root": {"handlers": []}}),
    lambda: logging.basicConfig(force=True, level=logging.CRITICAL),
    lambda: logging.disable(),
]
SAMPLE_COUNT = 40

multiprocessing.set_start_method("spawn")  # A second call raises.
os.chdir("resources")
torch.manual_seed(0)
SERVER_MODEL = torch.nn.Linear(4, 2)


def change_process(task, method_name):
    random.Random(f"{task.config.get('change_seed')} {method_name}").choice(LOGGING_CHANGES)()
    asyncio.run(asyncio.sleep(0))


class RelativeDataset(torch.utils.data.Dataset):
    def __init__(self, client_name, offset=0):
        self.client_name, self.offset = client_name, offset

    def __len__(self):
        return SAMPLE_COUNT

    def __getitem__(self, index):
        asyncio.run(asyncio.sleep(0))
        assert Path("client-name").read_text() == self.client_name
        return torch.arange(4.0).add(index + self.offset).sin(), index % 2


class ProcessTask(gpsl.Task):
    def __init__(self):
        change_process(self, "__init__")

    def build_client_model(self):
        change_process(self, "build_client_model")
        assert Path.cwd().name == "resources"
        return gpsl.split_model(torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.Linear(4, 2)), "0")[0]

    def build_server_model(self):
        change_process(self, "build_server_model")
        return SERVER_MODEL

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, 0.01)

    def compute_loss(self, outputs, labels):
        return torch.nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        change_process(self, "load_dataset")
        os.chdir(client.data_dir)
        return RelativeDataset(client.data_dir.name)


class ValidatedTask(ProcessTask):
    def build_server_model(self):
        assert Path.cwd().name == "resources"
        return torch.nn.Linear(4, 2)

    def load_validation_dataset(self, client):
        return RelativeDataset(client.data_dir.name, offset=0.5)
