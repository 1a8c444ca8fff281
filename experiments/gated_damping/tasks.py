"""Three short Tasks on which the automatic schedule loses accuracy. Each reports its metric as `accuracy`."""

import math

import torch
from torch import nn

from tests.planning.test_known_issues import BatchedDataset, UnscaledTargetTask


class SquaredErrorTask(UnscaledTargetTask):
    def compute_metrics(self, outputs, labels):
        return {"accuracy": 1 - (nn.functional.mse_loss(outputs[:, 0], labels) / labels.var()).item()}


class AbsoluteErrorTask(SquaredErrorTask):
    def compute_loss(self, outputs, labels):
        return nn.functional.l1_loss(outputs[:, 0], labels)


def generate_spirals(sample_count, seed):
    generator = torch.Generator().manual_seed(seed)
    labels = torch.randint(4, (sample_count,), generator=generator)
    radii = torch.rand(sample_count, generator=generator)
    angles = math.pi * (5 * radii + labels / 2) + 0.25 * torch.randn(sample_count, generator=generator)
    return BatchedDataset(torch.stack([radii * angles.cos(), radii * angles.sin()], 1), labels)


class SpiralTask(UnscaledTargetTask):
    def build_client_model(self):
        return nn.Sequential(nn.Linear(2, 32), nn.ReLU())

    def build_server_model(self):
        return nn.Sequential(nn.Linear(32, 64), nn.ReLU(), nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, 4))

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def compute_metrics(self, outputs, labels):
        return {"accuracy": (outputs.argmax(1) == labels).float().mean().item()}

    def load_dataset(self, client):
        return generate_spirals(client.sample_count, 100 + int(client.client_id))

    def load_validation_dataset(self, client):
        return generate_spirals(5000, 900 + int(client.client_id))
