"""A client's entry keeps a rate that the Task has lowered beside a scheduler that ignores the horizon."""

import pytest
import torch

from gpsl.model.state_codec import decode_state
from gpsl.protocol import trainer_messages as messages
from gpsl.settings import RateChange
from tests.training.tasks import ConfigurableTask
from tests.training.test_trainer import DIGEST, STEP_COUNT, SplitRun


def halve_rate(optimizer, *_):
    optimizer.param_groups[0]["lr"] /= 2


class HalvingTask(ConfigurableTask):
    def build_optimizer(self, parameters):
        optimizer = torch.optim.SGD(parameters, 0.1)
        optimizer.register_step_post_hook(halve_rate)
        return optimizer

    def build_scheduler(self, optimizer, total_steps):
        return torch.optim.lr_scheduler.LinearLR(optimizer, 0.1, total_iters=2)


class HalvingCosineTask(HalvingTask):
    def build_scheduler(self, optimizer, total_steps):
        return torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, total_steps)


def train_across_entry(task_type):
    run = SplitRun({}, task_name=f"{__name__}:{task_type.__name__}")
    for batch in run.batches[:4]:
        run.train_window([batch])
    change = RateChange(4, STEP_COUNT, 1.0, run.settings.training)
    run.attempt += 1
    plan = messages.RunPlan(run.pipeline, 2 * STEP_COUNT, run.layout, 1.0, change)
    run.send_request(messages.Restore(run.attempt, plan, DIGEST))
    run.train_window([run.batches[4]])
    return decode_state(run.state)["server"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the new scheduler advances without the steps")
def test_scheduler_that_uses_the_horizon_keeps_the_lowered_rate():
    assert train_across_entry(HalvingCosineTask)["optimizer"]["param_groups"][0]["lr"] <= 0.1 / 2**5


def test_longer_horizon_keeps_the_lowered_rate():
    tree = train_across_entry(HalvingTask)
    assert tree["optimizer"]["param_groups"][0]["lr"] == pytest.approx(0.1 / 2**5)
    assert tree["scheduler_steps_left"] == 2 * STEP_COUNT - 6
