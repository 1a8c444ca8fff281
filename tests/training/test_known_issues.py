"""Tasks that get a wrong result without an error, each beside a control that gets the right one."""

import numpy as np
import pytest

from gpsl.settings import PipelineSettings
from tests.training.reference import assert_weights_close
from tests.training.test_late_changes import CHANGE_STEP, CountingTask, assert_same_weights, build_run
from tests.training.test_rate_factor import ComputedRateKeyTask, build_scaled_run
from tests.training.test_scheduler_objects import HistoryScheduler, SharedOptionsTask, train_client_window

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of")


def mark_known_issue(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


class AssignedRateKeyTask(ComputedRateKeyTask):
    def change_loss(self, loss):
        (group,) = self.optimizer.param_groups
        group["lr"] = group["lr"] * 0.9
        return loss * group[self.key]


@pytest.mark.parametrize(
    "task_class",
    [ComputedRateKeyTask, mark_known_issue(AssignedRateKeyTask, "the bytecode shows only the assignment")],
)
def test_loss_reads_the_scaled_rate(task_class):
    expected = build_run(task_class, rate=0.3).train_windows()
    assert_weights_close(build_scaled_run(task_class).train_windows(), expected)


class ComputedKeyScheduler(HistoryScheduler):
    def get_lr(self):
        item_count = sum(len(self.history[key]) for key in self.history)
        return [rate * len(self.history["milestones"]) / item_count for rate in self.base_lrs]


class ComputedKeyTask(SharedOptionsTask):
    def build_scheduler(self, optimizer, total_steps):
        return ComputedKeyScheduler(optimizer, self.options)


def compute_client_rate(completed_steps, is_server_ahead):
    """Return the client-side rate after one more window at a depth of 2."""
    run = build_run(ComputedKeyTask, PipelineSettings(1, 2))
    return train_client_window(run, completed_steps, is_server_ahead)["client"]["optimizer"]["param_groups"][
        0
    ]["lr"]


@pytest.mark.parametrize(
    "completed_steps",
    [CHANGE_STEP - 3, mark_known_issue(CHANGE_STEP, "only the keys that the scheduler names are compared")],
)
def test_rate_from_a_computed_key_is_independent_of_timing(completed_steps):
    assert compute_client_rate(completed_steps, True) == compute_client_rate(completed_steps, False)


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
