"""Variants of the random Tasks with other losses. Their `accuracy` is the coefficient of determination."""

import torch
from torch import nn

from benchmarks.accuracy.random_tasks import RandomTask


class SquaredErrorTask(RandomTask):
    """Regresses smooth functions of the inputs, without noise, so the loss falls by orders of magnitude."""

    def generate_samples(self, source, indices):
        inputs, _ = super().generate_samples(source, indices)
        mixing, _, hidden_weights, class_weights = self._distribution
        signal = (inputs - self.recipe.input_offset) @ mixing.inverse()[:, : self.recipe.signal_size]
        return inputs, (signal @ hidden_weights / 2).tanh() @ class_weights / 2

    def compute_loss(self, outputs, labels):
        return nn.functional.mse_loss(outputs, labels)

    def compute_metrics(self, outputs, labels):
        return {"accuracy": 1 - ((outputs - labels).square().mean() / labels.var(0).mean()).item()}


class AbsoluteErrorTask(SquaredErrorTask):
    def compute_loss(self, outputs, labels):
        return nn.functional.l1_loss(outputs, labels)


class UnfreezingTask(RandomTask):
    """The client layers have a rate of 0 in the first third of the run. The metric is the plain accuracy."""

    def build_client_optimizer(self, parameters):
        return self.build_optimizer([{"params": list(parameters), "name": "client"}])

    def build_scheduler(self, optimizer, total_steps):
        first_step = total_steps // 3 if optimizer.param_groups[0].get("name") == "client" else 0
        return torch.optim.lr_scheduler.LambdaLR(
            optimizer, lambda step: (step >= first_step) * (1 - step / total_steps)
        )


class OverfittingTask(RandomTask):
    """Each client repeats 1,000 samples, so the plain accuracy depends on a wide client layer's decay."""

    def generate_samples(self, source, indices):
        return super().generate_samples(source, indices % 1000 if source else indices)

    def build_client_model(self):
        return nn.Sequential(nn.Linear(self.recipe.input_size, 128), nn.ReLU())

    def build_server_model(self):
        return nn.Linear(128, self.recipe.class_count)

    def build_optimizer(self, parameters):
        return torch.optim.AdamW(parameters, 1e-3, weight_decay=self.config.get("weight_decay", 0.5))
