"""A Task with the tensor sizes of an X-ray network and almost none of its arithmetic.

Activations take 400 KB a sample, and the server's weights with Adam's moments take 130 MB.
"""

import torch
from torch import nn

import gpsl

CHANNELS, SIDE, CLASS_COUNT = 32, 56, 14


class WideTask(gpsl.Task):
    def build_client_model(self):
        return nn.Conv2d(1, CHANNELS, 1)

    def build_server_model(self):
        width = self.config.get("hidden_width", 3220)
        return nn.Sequential(
            nn.AvgPool2d(SIDE // 2),
            nn.Flatten(),
            nn.Linear(4 * CHANNELS, width),
            nn.ReLU(),
            nn.Linear(width, width),
            nn.ReLU(),
            nn.Linear(width, CLASS_COUNT),
        )

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, 1e-4, fused=True)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        generator = torch.Generator().manual_seed(int(client.client_id))
        labels = torch.randint(CLASS_COUNT, (client.sample_count,), generator=generator)
        return torch.utils.data.TensorDataset(
            (labels / CLASS_COUNT).view(-1, 1, 1, 1).expand(-1, 1, SIDE, SIDE), labels
        )
