"""The Task of the runs that 0.4.0 stored. Their ledgers hold a digest of this code, so it cannot change."""

import torch
from torch import nn
from torch.utils.data import TensorDataset

import gpsl


def generate_dataset(seed, sample_count):
    inputs = torch.randn(sample_count, 6, generator=torch.Generator().manual_seed(seed))
    dataset = TensorDataset(inputs, inputs[:, :3].argmax(1))
    dataset.names = [f"{seed}-{index}" for index in range(sample_count)]
    return dataset


class TaskWithoutIds(gpsl.Task):
    def build_client_model(self):
        return nn.Sequential(nn.Linear(6, 8), nn.Tanh(), nn.Dropout(0.1))

    def build_server_model(self):
        return nn.Sequential(nn.BatchNorm1d(8), nn.Dropout(0.1), nn.Linear(8, 3))

    def build_optimizer(self, parameters):
        return torch.optim.AdamW(parameters, lr=0.01)

    def build_scheduler(self, optimizer, total_steps):
        return torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: 1 - step / (total_steps + 1))

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return generate_dataset(int(client.client_id), client.sample_count)

    def load_validation_dataset(self, client):
        return generate_dataset(100 + int(client.client_id), 10)


class TaskWithIds(TaskWithoutIds):
    def get_sample_ids(self, dataset):
        return dataset.names
