"""Small models with noise-free labels, whose loss keeps falling. They are hard for the automatic schedule.

    python -m benchmarks.accuracy.measure_accuracy benchmarks/accuracy/docs_4000.toml \\
        training.task=benchmarks.accuracy.small_tasks:HighRateTask population.total_samples=2560000
"""

import torch
from torch import nn
from torch.optim import SGD, Adam
from torch.optim.lr_scheduler import CosineAnnealingLR

from benchmarks.accuracy.suite_tasks import GeneratedTask, hash_indices

_generator = torch.Generator().manual_seed(0)
HIDDEN_WEIGHTS = torch.randn(16, 12, generator=_generator) / 4
CLASS_WEIGHTS = torch.randn(12, 6, generator=_generator)
FINDING_WEIGHTS = torch.randn(12, 8, generator=_generator)
torch.randn(300, 6, generator=_generator)  # The recorded results drew the mixing matrix after these values.
MIXING = torch.linalg.qr(torch.randn(16, 16, generator=_generator))[0] * torch.logspace(0, -1.5, 16)


def draw_inputs(source, indices, width):
    return torch.special.ndtri(torch.from_numpy(hash_indices(source, indices, width))).float()


class TeacherTask(GeneratedTask):
    """A fixed random network assigns the labels."""

    LEARNING_RATE = 3e-3

    def build_client_model(self):
        return nn.Sequential(nn.Linear(16, 32), nn.ReLU())

    def build_server_model(self):
        return nn.Sequential(nn.Linear(32, 32), nn.ReLU(), nn.Linear(32, 6))

    def build_optimizer(self, parameters):
        return Adam(parameters, self.LEARNING_RATE)

    def build_scheduler(self, optimizer, total_steps):
        return CosineAnnealingLR(optimizer, total_steps)

    def generate_samples(self, source, indices):
        inputs = draw_inputs(source, indices, 16)
        return inputs, ((2 * inputs @ HIDDEN_WEIGHTS).tanh() @ CLASS_WEIGHTS).argmax(1)


class HighRateTask(TeacherTask):
    LEARNING_RATE = 1e-2


class IllConditionedTask(TeacherTask):
    """Correlated inputs whose scales differ by a factor of 30, and a narrow client half."""

    def build_client_model(self):
        return nn.Sequential(nn.Linear(16, 12), nn.Tanh())

    def build_server_model(self):
        return nn.Linear(12, 6)

    def generate_samples(self, source, indices):
        inputs, labels = super().generate_samples(source, indices)
        return inputs @ MIXING.T, labels


class RareFindingsTask(TeacherTask):
    """Multi-label, with few positives. Its `accuracy` is the mean average precision."""

    def build_server_model(self):
        return nn.Sequential(nn.Linear(32, 32), nn.ReLU(), nn.Linear(32, 8))

    def compute_loss(self, outputs, labels):
        return nn.functional.binary_cross_entropy_with_logits(outputs, labels)

    def compute_metrics(self, outputs, labels):
        labels = labels.gather(0, outputs.argsort(0, descending=True))
        precisions = labels.cumsum(0) / torch.arange(1, len(labels) + 1)[:, None]
        return {"accuracy": ((precisions * labels).sum(0) / labels.sum(0)).mean().item()}

    def generate_samples(self, source, indices):
        inputs = draw_inputs(source, indices, 16)
        scores = (2 * inputs @ HIDDEN_WEIGHTS).tanh() @ FINDING_WEIGHTS / FINDING_WEIGHTS.norm(dim=0)
        return inputs, (scores > 1.6).float()


class ResidualBlock(nn.Module):
    def __init__(self):
        super().__init__()
        self.inner, self.outer = nn.Linear(16, 32), nn.Linear(32, 16)
        nn.init.zeros_(self.outer.weight)
        nn.init.zeros_(self.outer.bias)
        self.scale = nn.Parameter(torch.tensor(1.0))

    def forward(self, inputs):
        return inputs + self.scale * self.outer(self.inner(inputs).relu())


class ZeroInitializedSgdTask(TeacherTask):
    def build_client_model(self):
        return ResidualBlock()

    def build_server_model(self):
        return nn.Sequential(nn.Linear(16, 32), nn.ReLU(), nn.Linear(32, 6))

    def build_optimizer(self, parameters):
        return SGD(parameters, 0.05, momentum=0.9, nesterov=True, weight_decay=1e-4)
