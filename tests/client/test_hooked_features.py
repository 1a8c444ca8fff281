"""A hook may store client-side outputs that the loss does not read."""

import pytest
import torch

from gpsl.client.checks.model_check import check_auxiliary_losses
from gpsl.errors import TaskError


class FeatureTask:
    def __init__(self):
        self.features = {}

    def compute_loss(self, outputs, labels):
        return self.features["read"].mean()


def check_hook(key):
    task, model = FeatureTask(), torch.nn.Linear(2, 2)
    model.register_forward_hook(lambda _, inputs, output: task.features.update({key: output}))
    check_auxiliary_losses(model, task, model, torch.ones(1, 2))


def test_dictionary_that_the_loss_passes_on_is_refused(monkeypatch):
    monkeypatch.setattr(FeatureTask, "compute_loss", lambda self, *_: print(self.features, 0.5))
    with pytest.raises(TaskError, match="tensor in 'features'"):
        check_hook("unread")


def test_only_the_entry_that_the_loss_reads_is_refused():
    check_hook("unread")
    with pytest.raises(TaskError, match="tensor in 'features'"):
        check_hook("read")
