"""The open bug of the automatic schedule, which is why it is not the default. See docs/known-issues.md."""

import msgspec
import pytest
import torch
from torch import nn

import gpsl
from gpsl.planning.local_run import train_local_run
from gpsl.simulation.workload import Workload

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of `lr_scheduler.step")


class BatchedDataset(torch.utils.data.TensorDataset):
    def load_batch(self, indices):
        return self[torch.as_tensor(indices).long()]


def generate_dataset(sample_count, seed):
    """The targets have a mean of 160, far from the initial outputs."""
    generator, teacher_generator = (torch.Generator().manual_seed(value) for value in (seed, 7))
    inputs = torch.randn(sample_count, 32, generator=generator)
    hidden = torch.tanh(2 * inputs @ torch.randn(32, 16, generator=teacher_generator) / 32**0.5)
    targets = hidden @ torch.randn(16, 10, generator=teacher_generator)[:, 0] / 4
    return BatchedDataset(inputs, 160 + 20 * targets + 2 * torch.randn(sample_count, generator=generator))


class UnscaledTargetTask(gpsl.Task):
    def build_client_model(self):
        return nn.Sequential(nn.Linear(32, 32), nn.ReLU())

    def build_server_model(self):
        return nn.Sequential(nn.Linear(32, 128), nn.ReLU(), nn.Linear(128, 1))

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, 0.001)

    def build_scheduler(self, optimizer, total_steps):
        return torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, total_steps)

    def compute_loss(self, outputs, labels):
        return nn.functional.mse_loss(outputs[:, 0], labels)

    def compute_metrics(self, outputs, labels):
        return {"r2": 1 - (self.compute_loss(outputs, labels) / labels.var()).item()}

    def load_dataset(self, client):
        return generate_dataset(client.sample_count, 100 + int(client.client_id))

    def load_validation_dataset(self, client):
        return generate_dataset(5000, 900 + int(client.client_id))


def measure_r2(**training):
    training |= {"task": f"{__name__}:UnscaledTargetTask", "batch_size": 32}
    document = {"training": training, "population": {"sample_counts": [48_000, 48_000]}}
    return train_local_run(msgspec.convert(document, Workload)).metrics["r2"]


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="staleness costs this Task about 0.009")
def test_short_regression_on_unscaled_targets_keeps_the_accuracy_of_exact_training():
    deficits = [measure_r2(seed=seed) - measure_r2(seed=seed, automatic_schedule=True) for seed in (1, 2, 3)]
    assert sum(deficits) / len(deficits) < 0.005
