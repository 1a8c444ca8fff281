"""Measuring the loss's curvature never runs the Task's own backward code a second time."""

import pytest
import torch

from gpsl.settings import PipelineSettings
from tests.replica.trainer.test_trainer import STEP_COUNT, WINDOW_LENGTHS, SplitRun
from tests.training.tasks import ConfigurableTask


class CountedIdentity(torch.autograd.Function):
    @staticmethod
    def forward(context, values, count_call):
        context.count_call = count_call
        return values.clone()

    @staticmethod
    def backward(context, gradient):
        context.count_call(gradient)
        return gradient, None


class CountingTask(ConfigurableTask):
    backward_count = 0

    def count_call(self, gradient):
        self.backward_count += 1

    def compute_loss(self, outputs, labels):
        if self.config["kind"] == "function":
            outputs = CountedIdentity.apply(outputs, self.count_call)
        else:
            outputs = outputs * 2 if self.config["kind"] == "inner_hook" else outputs
            outputs.register_hook(self.count_call)
        return super().compute_loss(outputs, labels)


@pytest.mark.parametrize("kind", ["function", "output_hook", "inner_hook"])
def test_backward_code_of_the_loss_runs_once_in_each_step(kind):
    pipeline = PipelineSettings(3, 2, client_update="integrated")
    run = SplitRun({"kind": kind}, pipeline, task_name=f"{__name__}:CountingTask")
    run.train_windows(WINDOW_LENGTHS)
    assert run.trainer._engine.model.task.backward_count == STEP_COUNT
