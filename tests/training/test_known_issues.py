"""Tasks that get a wrong result without an error, each beside a control that gets the right one."""

import numpy as np
import pytest

from tests.training.reference import assert_weights_close
from tests.training.test_late_changes import CHANGE_STEP, CountingTask, assert_same_weights, build_run
from tests.training.test_rate_factor import ComputedRateKeyTask, LastRateTask, build_scaled_run
from tests.training.test_trainer import TrainerFailedError

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of")


def mark_known_issue(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


class AssignedLastRateTask(LastRateTask):
    def change_loss(self, loss):
        self.scheduler.optimizer.param_groups[0]["lr"] = self.config["rate"]
        return super().change_loss(loss)


class AssignedRateKeyTask(ComputedRateKeyTask):
    def change_loss(self, loss):
        (group,) = self.optimizer.param_groups
        group["lr"] = group["lr"] * 0.9
        return loss * group[self.key]


class LoggedReductionTask(ComputedRateKeyTask):
    def change_loss(self, loss):
        (group,) = self.optimizer.param_groups
        group["lr"] *= 0.5
        print(group["lr"])
        return loss


@pytest.mark.xfail(strict=True, raises=TrainerFailedError, reason="the loss may use the rate that it reads")
def test_loss_can_log_the_rate_that_it_lowers():
    expected = build_run(LoggedReductionTask, rate=0.3).train_windows()
    assert_weights_close(build_scaled_run(LoggedReductionTask).train_windows(), expected)


@pytest.mark.parametrize(
    "task_class",
    [
        mark_known_issue(task_class, "code that assigns 'lr' sees unscaled rates")
        for task_class in (ComputedRateKeyTask, AssignedRateKeyTask, AssignedLastRateTask)
    ],
)
def test_loss_reads_the_scaled_rate(task_class):
    expected = build_run(task_class, rate=0.3).train_windows()
    assert_weights_close(build_scaled_run(task_class).train_windows(), expected)


class LateArrayViewTask(CountingTask):
    def change_loss(self, loss):
        if self.step == CHANGE_STEP:
            self.weights = np.ones((2, 2))
            self.row = self.weights[0]
        (self.row if self.config["uses_stored_view"] else self.weights[0])[:] *= 0.5
        return loss * self.weights.sum()


@pytest.mark.parametrize("uses_stored_view", [False, mark_known_issue(True, "it is restored as a copy")])
def test_view_that_a_step_creates_keeps_its_array(uses_stored_view):
    assert_same_weights(LateArrayViewTask, uses_stored_view=uses_stored_view)
