"""Tasks whose client layers keep finding features for the whole run. Each has a workload file beside it."""

import math

import numpy as np
import torch
from torch import nn
from torch.optim.lr_scheduler import CosineAnnealingLR, LambdaLR

from benchmarks.accuracy.suite_tasks import GeneratedTask, hash_indices


class ResidualBlock(nn.Module):
    def __init__(self, width):
        super().__init__()
        self.body = nn.Sequential(nn.Conv2d(width, width, 3, padding=1), nn.GroupNorm(2, width), nn.SiLU())

    def forward(self, features):
        return features + self.body(features)


class FindingsTask(GeneratedTask):
    """Rare, faint findings in noisy images: a residual CNN with AdamW and a warm-up from 0."""

    SIZE, CLASS_COUNT = 16, 6
    _generator = torch.Generator().manual_seed(3)
    PATTERNS = torch.randn(CLASS_COUNT, 25, generator=_generator).numpy()
    NOISE = np.lib.stride_tricks.sliding_window_view(
        torch.randn(2**18, generator=_generator).numpy(), SIZE**2
    )

    def generate_samples(self, source, indices):
        size, count = self.SIZE, self.CLASS_COUNT
        uniforms = hash_indices(source, indices, 2 * count + 2)
        first, second = (uniforms[:, -2:] * len(self.NOISE)).astype(np.int64).T
        images = (self.NOISE[first] + self.NOISE[second]) * math.sqrt(0.5)
        labels = uniforms[:, :count] < np.linspace(0.02, 0.2, count)
        offsets = (size * np.arange(5)[:, None] + np.arange(5)).ravel()
        for label, pattern in enumerate(self.PATTERNS):
            rows = np.flatnonzero(labels[:, label])[:, None]
            tops, lefts = np.divmod(
                (uniforms[rows, count + label] * (size - 4) ** 2).astype(np.int64), size - 4
            )
            images[rows, tops * size + lefts + offsets] += pattern
        return torch.from_numpy(images).view(-1, 1, size, size), torch.from_numpy(labels).float()

    def build_client_model(self):
        return nn.Sequential(nn.Conv2d(1, 16, 4, 2, 1), nn.SiLU(), ResidualBlock(16))

    def build_server_model(self):
        features = nn.Conv2d(16, 48, 3), nn.BatchNorm2d(48), nn.ReLU(), nn.AdaptiveMaxPool2d(1)
        return nn.Sequential(*features, nn.Flatten(), nn.Linear(48, self.CLASS_COUNT))

    def build_optimizer(self, parameters):
        return torch.optim.AdamW(parameters, 2e-3, weight_decay=0.02)

    def build_scheduler(self, optimizer, total_steps):
        return LambdaLR(
            optimizer,
            lambda step: min(50 * step / total_steps, (1 + math.cos(math.pi * step / total_steps)) / 2),
        )

    def compute_loss(self, outputs, labels):
        return nn.functional.binary_cross_entropy_with_logits(outputs, labels)


class FieldsTask(GeneratedTask):
    """Zipf-distributed categorical fields. The products of neighbouring fields' factors set the label."""

    FIELD_COUNT, VALUE_COUNT, CLASS_COUNT = 8, 200, 4
    THRESHOLDS = np.cumsum(1 / np.arange(5, VALUE_COUNT + 5))
    _generator = torch.Generator().manual_seed(0)
    FACTORS = torch.randn(FIELD_COUNT * VALUE_COUNT, 3, generator=_generator)
    CLASS_WEIGHTS = torch.randn(FIELD_COUNT * 3, CLASS_COUNT, generator=_generator)

    def generate_samples(self, source, indices):
        draws = hash_indices(source, indices, self.FIELD_COUNT) * self.THRESHOLDS[-1]
        offsets = np.arange(self.FIELD_COUNT) * self.VALUE_COUNT
        values = torch.from_numpy(self.THRESHOLDS.searchsorted(draws) + offsets)
        factors = self.FACTORS[values]
        return values, ((factors * factors.roll(1, 1)).flatten(1) @ self.CLASS_WEIGHTS).argmax(1)

    def build_client_model(self):
        embedding = nn.Embedding(self.FIELD_COUNT * self.VALUE_COUNT, 8)
        return nn.Sequential(embedding, nn.Flatten(), nn.Linear(8 * self.FIELD_COUNT, 64), nn.ReLU())

    def build_server_model(self):
        return nn.Sequential(nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, self.CLASS_COUNT))

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, 3e-3)

    def build_scheduler(self, optimizer, total_steps):
        return CosineAnnealingLR(optimizer, total_steps)
