"""The tensor sizes of the X-ray example, with almost none of its arithmetic.

Rows are correlated noise, fitted so that their codes compress as those of real radiographs do. The values are
in journal/decisions/xray-bytes.md. `[task]` takes `cut` and `unreadable_fraction`.
"""

import functools
import math
from typing import NamedTuple

import numpy as np
import scipy.signal
import torch
from torch import nn

import gpsl

CLASS_COUNT = 4
MODEL_PARAMETER_COUNT = 11_178_564
LAYER1_SHAPES = [(64, 3, 7, 7), *[(64, 64, 3, 3)] * 4, *[(64,)] * 10]
LAYER2_SHAPES = [(128, 64, 1, 1), (128, 64, 3, 3), *[(128, 128, 3, 3)] * 3, *[(128,)] * 10]
PATTERN_COUNT = 64
GRADIENT_SCALE = 0.05
"""It suits the initial fixed-point units. A full epoch finds its units while its windows are still short."""


class Cut(NamedTuple):
    row_shape: tuple[int, int, int]
    parameter_shapes: list[tuple[int, ...]]
    min_activation: float
    """In standard deviations. It stands for a ReLU."""
    activation_correlation: float
    gradient_correlation: float


CUTS = {
    "bottleneck": Cut((80, 28, 28), [*LAYER1_SHAPES, (80, 64, 2, 2)], -math.inf, 0.57, 0.84),
    "layer1": Cut((64, 56, 56), LAYER1_SHAPES, -0.65, 0.7, 0.96),
    "layer2": Cut((128, 28, 28), LAYER1_SHAPES + LAYER2_SHAPES, -0.18, 0.75, 0.91),
    "vit": Cut((256, 32, 32), LAYER1_SHAPES, -math.inf, 0.57, 0.84),
}


@functools.cache
def draw_patterns(row_shape, correlation):
    """Return `PATTERN_COUNT` standard normal rows in which adjacent values have `correlation`."""
    noise = np.random.default_rng(0).standard_normal((PATTERN_COUNT, *row_shape), np.float32)
    coefficients = np.float32([math.sqrt(1 - correlation**2)]), np.float32([1, -correlation])
    return torch.from_numpy(scipy.signal.lfilter(*coefficients, noise.ravel()).reshape(noise.shape))


class ClientModel(nn.Module):
    def __init__(self, cut):
        super().__init__()
        self.cut = cut
        self.weights = nn.ParameterList(map(torch.randn, cut.parameter_shapes))
        draw_patterns(cut.row_shape, cut.activation_correlation)  # A pass may not fill the cache.

    def forward(self, inputs):
        """An input is a pattern's index, followed by each channel's offset."""
        cut, total = self.cut, sum(weight.sum() for weight in self.weights)
        offsets = inputs[:, 1:] + GRADIENT_SCALE * (total - total.detach())
        patterns = draw_patterns(cut.row_shape, cut.activation_correlation)
        rows = patterns.index_select(0, inputs[:, 0].long()).add_(offsets[:, :, None, None])
        rows.detach().clamp_(min=cut.min_activation)
        return rows


class PoolCorner(torch.autograd.Function):
    """Reads one value of each channel, and returns a dense gradient."""

    @staticmethod
    def forward(context, activations, cut):
        context.cut = cut
        return activations[:, :, 0, 0].clone()

    @staticmethod
    def backward(context, gradients):
        patterns = draw_patterns(context.cut.row_shape, context.cut.gradient_correlation)
        rows = patterns.index_select(0, torch.arange(len(gradients)) % PATTERN_COUNT)
        return rows.mul_(gradients[:, :, None, None]), None


class ServerModel(nn.Module):
    def __init__(self, cut):
        super().__init__()
        value_count = MODEL_PARAMETER_COUNT - sum(map(math.prod, cut.parameter_shapes))
        self.cut, self.change_stride = cut, 1024
        draw_patterns(cut.row_shape, cut.gradient_correlation)  # A step may not fill the cache.
        self.classifier = nn.Linear(cut.row_shape[0], CLASS_COUNT)
        self.unused_weight = nn.Parameter(torch.randn(value_count))
        self.register_buffer("moments", torch.randn(2 * value_count))

    def forward(self, activations):
        for state in (self.unused_weight.data, self.moments):
            state[:: self.change_stride] += 1  # Every page of a real state changes in every step.
        return self.classifier(PoolCorner.apply(activations, self.cut))


class GeneratedDataset(torch.utils.data.Dataset):
    has_fixed_order, stores_samples = True, False

    def __init__(self, client, channel_count, unreadable_fraction):
        draws = np.random.default_rng(int(client.client_id)).random(client.sample_count)
        self.is_unreadable, self.channel_count = draws < unreadable_fraction, channel_count

    def __len__(self):
        return len(self.is_unreadable)

    def __getitem__(self, index):
        return tuple(tensor[0] for tensor in self.load_batch(np.array([index])))

    def load_batch(self, indices):
        if self.is_unreadable[indices].any():
            raise ValueError("the file is corrupt")
        offsets = 0.3 * np.sin(np.outer(indices + 1, np.arange(1, self.channel_count + 1) ** 2))
        inputs = np.column_stack([indices % PATTERN_COUNT, offsets]).astype(np.float32)
        return torch.from_numpy(inputs), torch.from_numpy(inputs[:, -CLASS_COUNT:] > 0).float()


class XraySizeTask(gpsl.Task):
    @property
    def cut(self):
        return CUTS[self.config.get("cut", "bottleneck")]

    def build_client_model(self):
        return ClientModel(self.cut)

    def build_server_model(self):
        return ServerModel(self.cut)

    def build_optimizer(self, parameters):
        return torch.optim.AdamW(parameters, 1e-3)

    def compute_loss(self, outputs, labels):
        return nn.functional.binary_cross_entropy_with_logits(outputs, labels)

    def load_dataset(self, client):
        return GeneratedDataset(client, self.cut.row_shape[0], self.config.get("unreadable_fraction", 0.0))
