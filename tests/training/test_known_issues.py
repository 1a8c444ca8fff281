"""Tasks that get a wrong result without an error, each beside a control that gets the right one."""

from types import SimpleNamespace
from unittest.mock import patch

import pytest
import torch
from torch.optim.lr_scheduler import LRScheduler

from gpsl.model.state_codec import decode_state
from gpsl.protocol import trainer_messages as messages
from gpsl.protocol.fixed_point import GradientFormat
from gpsl.settings import PipelineSettings
from tests.training.reference import assert_weights_close
from tests.training.test_late_changes import CHANGE_STEP, CountingTask, assert_same_weights, build_run
from tests.training.test_rate_factor import ComputedRateKeyTask, build_scaled_run
from tests.training.test_scheduler_objects import HistoryScheduler, HistoryTask, SharedOptionsTask
from tests.training.test_trainer import fail_over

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


def build_counter():
    count = 0

    def increment_count():
        nonlocal count
        count += 1
        return max(0, count - CHANGE_STEP)

    return increment_count


class HelperScheduler(LRScheduler):
    def __init__(self, optimizer, helper, read_count):
        self.helper, self.read_count = helper, read_count
        super().__init__(optimizer)

    def get_lr(self):
        return [rate / (1 + self.read_count(self.helper)) for rate in self.base_lrs]


class HelperTask(HistoryTask):
    def build_scheduler(self, optimizer, total_steps):
        match self.config["kind"]:
            case "direct list":
                return HelperScheduler(optimizer, self.history, len)
            case "closure":
                helper = SimpleNamespace(increment_count=build_counter())
                return HelperScheduler(optimizer, helper, lambda helper: helper.increment_count())
            case "inner scheduler":
                helper = HistoryScheduler(optimizer, self.history)
            case "helper":
                helper = SimpleNamespace(history=self.history)
        return HelperScheduler(optimizer, helper, lambda helper: len(helper.history))


@pytest.mark.parametrize(
    "kind",
    [
        "direct list",
        mark_known_issue("inner scheduler", "the Task's list is restored as a copy"),
        mark_known_issue("helper", "the Task's list is restored as a copy"),
        mark_known_issue("closure", "the closure's variables are not saved"),
    ],
)
def test_failover_keeps_the_data_of_a_scheduler(kind):
    expected = build_run(HistoryTask, is_reference=True).train_windows()
    assert_weights_close(build_run(HelperTask, kind=kind).train_windows(before_window=fail_over), expected)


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
    for batch in run.batches[:completed_steps]:
        run.train_window([batch])
    run.train_server([run.batches[completed_steps]])
    if is_server_ahead:
        with patch.multiple(run, versions=[*run.versions, None], completed_steps=completed_steps + 1):
            run.train_server([run.batches[completed_steps + 1]])
    gradient_format = GradientFormat(run.sizes, 8, (0,) * len(run.sizes), 1)
    run.buffer.gradient_sums[0] = 0
    (reply,) = run.send_request(messages.ApplyGradient(run.attempt, completed_steps, [0], gradient_format))
    return decode_state(memoryview(reply.state.content))["client"]["optimizer"]["param_groups"][0]["lr"]


@pytest.mark.parametrize(
    "completed_steps",
    [CHANGE_STEP - 3, mark_known_issue(CHANGE_STEP, "only the keys that the scheduler names are compared")],
)
def test_rate_from_a_computed_key_is_independent_of_timing(completed_steps):
    assert compute_client_rate(completed_steps, True) == compute_client_rate(completed_steps, False)


class LateViewTask(CountingTask):
    def change_loss(self, loss):
        if self.step == CHANGE_STEP:
            self.weights = torch.ones(2, 2)
            self.row = self.weights[0]
        (self.row if self.config["uses_stored_view"] else self.weights[0]).mul_(0.5)
        return loss * self.weights.sum()


@pytest.mark.parametrize("uses_stored_view", [False, mark_known_issue(True, "it is restored as a copy")])
def test_view_that_a_step_creates_keeps_its_tensor(uses_stored_view):
    assert_same_weights(LateViewTask, uses_stored_view=uses_stored_view)
