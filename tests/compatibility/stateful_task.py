"""The Tasks of the states in e5df9183-attributes/, which `SplitRun` has saved after 6 windows of one step."""

import types

import torch
from torch import nn
from torch.optim import lr_scheduler

from tests.training.tasks import ConfigurableTask


class PlainValueTask(ConfigurableTask):
    def __init__(self):
        super().__init__()
        self.step, self.losses, self.teacher = 0, [], nn.Linear(2, 2)

    def build_server_model(self):
        self.server = super().build_server_model()
        self.server.scale = torch.ones(())
        return self.server

    def build_scheduler(self, optimizer, total_steps):
        schedulers = lr_scheduler.LinearLR(optimizer, 0.5, 1, 3), lr_scheduler.CosineAnnealingLR(optimizer, 9)
        return lr_scheduler.SequentialLR(optimizer, list(schedulers), [3])

    def compute_loss(self, outputs, labels):
        loss = super().compute_loss(outputs, labels)
        self.step += 1
        self.losses.append(loss.item())
        self.teacher.bias.data += 0.1
        self.server.scale *= 0.9
        factor = self.step / len(self.losses) + self.teacher.bias[0].item() + self.server.scale.item()
        return loss * factor / self.losses[0]


class HelperTask(ConfigurableTask):
    def __init__(self):
        super().__init__()
        self.meter = types.SimpleNamespace(count=0)

    def compute_loss(self, outputs, labels):
        self.meter.count += 1
        return super().compute_loss(outputs, labels) / self.meter.count


class DeclaredHelperTask(HelperTask):
    def state_dict(self):
        return {"count": self.meter.count}

    def load_state_dict(self, state):
        self.meter.count = state["count"]
