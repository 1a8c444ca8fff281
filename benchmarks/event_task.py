"""A Task with 32 KB of incompressible activations a sample, of which `[task] unreadable_fraction` raise."""

import torch
from torch import nn

import gpsl

INPUT_WIDTH, ACTIVATION_WIDTH = 4, 8192


class EventDataset(torch.utils.data.Dataset):
    def __init__(self, client, unreadable_fraction):
        generator = torch.Generator().manual_seed(int(client.client_id))
        self._inputs = torch.randn(client.sample_count, INPUT_WIDTH, generator=generator)
        self._is_unreadable = torch.rand(client.sample_count, generator=generator) < unreadable_fraction

    def __len__(self):
        return len(self._inputs)

    def __getitem__(self, index):
        if self._is_unreadable[index]:
            raise ValueError("the file is corrupt")
        return self._inputs[index], int(self._inputs[index].sum() > 0)


class EventTask(gpsl.Task):
    def build_client_model(self):
        widening = nn.Upsample(ACTIVATION_WIDTH, mode="linear")
        return nn.Sequential(nn.Linear(INPUT_WIDTH, 256), nn.Unflatten(1, (1, 256)), widening, nn.Tanh())

    def build_server_model(self):
        return nn.Sequential(nn.Flatten(), nn.Linear(ACTIVATION_WIDTH, 2))

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, 1e-4)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return EventDataset(client, self.config.get("unreadable_fraction", 0))
