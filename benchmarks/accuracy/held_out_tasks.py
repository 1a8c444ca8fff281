"""The Tasks on which nothing was tuned. Each has a workload file `held_out_*.toml` beside it.

`task.data_dir` holds Fashion-MNIST and, for the ResNet, the `model.safetensors` of timm/resnet18.a1_in1k.
"""

import math
from pathlib import Path

import numpy as np
import safetensors.torch
import torch
from torch import nn
from torch.optim.lr_scheduler import CosineAnnealingLR, LambdaLR

import gpsl
from benchmarks.accuracy.prodigy import Prodigy
from benchmarks.accuracy.resnet import build_resnet18
from benchmarks.accuracy.suite_tasks import AugmentedFashionTask, GeneratedTask, hash_indices


def build_warmup_scheduler(optimizer, total_steps):
    """Return a linear warm-up over a tenth of the run, followed by a cosine decay."""
    warmup_steps = math.ceil(total_steps / 10)
    return LambdaLR(
        optimizer,
        lambda step: min((step + 1) / warmup_steps, (1 + math.cos(math.pi * step / total_steps)) / 2),
    )


class PretrainedResnetTask(AugmentedFashionTask):
    """Fine-tunes ResNet-18, cut after `layer2`. Its first convolution is summed over the colours."""

    def build_client_model(self):
        return gpsl.freeze_batch_norm(self._build_model()[:6])

    def build_server_model(self):
        return self._build_model()[6:]

    def build_optimizer(self, parameters):
        return torch.optim.AdamW(parameters, 5e-4, weight_decay=0.05, fused=True)

    def build_scheduler(self, optimizer, total_steps):
        return build_warmup_scheduler(optimizer, total_steps)

    def _build_model(self):
        model = build_resnet18(10)
        weights = safetensors.torch.load_file(Path(self.options.data_dir, "model.safetensors"))
        model.load_state_dict(weights | model.fc.state_dict(prefix="fc."))
        model.conv1.weight, model.conv1.in_channels = nn.Parameter(model.conv1.weight.sum(1, keepdim=True)), 1
        return model


class PatchEmbedding(nn.Module):
    def __init__(self, width):
        super().__init__()
        self.projection = nn.Conv2d(1, width, 7, 7)
        self.positions = nn.Parameter(0.02 * torch.randn(16, width))

    def forward(self, images):
        return self.projection(images).flatten(2).transpose(1, 2) + self.positions


class TransformerTask(AugmentedFashionTask):
    """A vision transformer on 16 patches, with two of its three layers at the clients."""

    WIDTH = 48

    def build_client_model(self):
        return nn.Sequential(PatchEmbedding(self.WIDTH), self._build_layer(), self._build_layer())

    def build_server_model(self):
        pooling = nn.AdaptiveAvgPool2d((1, None)), nn.Flatten()
        return nn.Sequential(
            self._build_layer(), *pooling, nn.LayerNorm(self.WIDTH), nn.Linear(self.WIDTH, 10)
        )

    def build_optimizer(self, parameters):
        return torch.optim.AdamW(parameters, 2e-3, betas=(0.9, 0.98), weight_decay=0.1)

    def build_scheduler(self, optimizer, total_steps):
        return build_warmup_scheduler(optimizer, total_steps)

    def _build_layer(self):
        return nn.TransformerEncoderLayer(
            self.WIDTH, 4, 2 * self.WIDTH, 0.0, batch_first=True, norm_first=True
        )


class PerceptronTask(AugmentedFashionTask):
    def build_client_model(self):
        return nn.Sequential(nn.Flatten(), nn.Linear(28 * 28, 128), nn.ReLU())

    def build_server_model(self):
        return nn.Sequential(nn.Linear(128, 64), nn.ReLU(), nn.Linear(64, 10))

    def build_scheduler(self, optimizer, total_steps):
        return CosineAnnealingLR(optimizer, total_steps)


class ProdigyTask(PerceptronTask):
    def build_optimizer(self, parameters):
        return Prodigy(parameters)


class WeightDecayTask(PerceptronTask):
    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, 0.01, momentum=0.9, weight_decay=0.05)


class LongRunTask(GeneratedTask):
    """A bag of Zipf-distributed tokens votes for 8 classes. The rare tokens' embeddings never converge."""

    VOCABULARY_SIZE, LENGTH, CLASS_COUNT = 20_000, 8, 8
    THRESHOLDS = np.cumsum(1 / np.arange(20, VOCABULARY_SIZE + 20))
    VOTES = np.random.default_rng(0).standard_normal((VOCABULARY_SIZE, CLASS_COUNT))

    def build_client_model(self):
        embedding = nn.EmbeddingBag(self.VOCABULARY_SIZE, 12)
        nn.init.normal_(embedding.weight, std=0.2)
        return embedding

    def build_server_model(self):
        return nn.Linear(12, self.CLASS_COUNT)

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, 1.5e-4, fused=True)

    def generate_samples(self, source, indices):
        tokens = self.THRESHOLDS.searchsorted(
            hash_indices(source, indices, self.LENGTH) * self.THRESHOLDS[-1]
        )
        return torch.from_numpy(tokens), torch.from_numpy(self.VOTES[tokens].sum(1).argmax(1))
