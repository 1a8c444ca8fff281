"""Tasks of the accuracy suite at the highest rate for which the automatic schedule is stale."""

import torch
from torch import nn

from benchmarks.accuracy.small_tasks import TeacherTask
from benchmarks.accuracy.suite_tasks import DocsTask, SequenceTask

LOW_RATE = 0.001


class LowRateDocsTask(DocsTask):
    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, LOW_RATE)


class LowRateTeacherTask(TeacherTask):
    LEARNING_RATE = LOW_RATE


class LowRateSequenceTask(SequenceTask):
    def build_server_model(self):
        """A client half with a seventh of the parameters or more would train exactly at any rate."""
        layers = nn.Linear(48, 768), nn.ReLU(), nn.Linear(768, 768), nn.ReLU()
        return nn.Sequential(*layers, nn.Linear(768, self.CLASS_COUNT))

    def build_optimizer(self, parameters):
        return torch.optim.AdamW(parameters, LOW_RATE, weight_decay=0.01)
