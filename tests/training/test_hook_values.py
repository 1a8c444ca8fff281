"""A client-side hook sees the values of its own window, however far the server half has run ahead."""

import pytest
import torch

from gpsl.errors import TaskError
from gpsl.settings import PipelineSettings
from gpsl.trainer.engine import Window
from tests.training.reference import assert_weights_close
from tests.training.test_known_issues import mark_known_issue
from tests.training.test_late_changes import CHANGE_STEP, CountingTask, build_run

WINDOW_COUNT, WINDOW_STEPS = 6, 2


class SharedValueTask(CountingTask):
    is_late = False

    def __init__(self):
        super().__init__()
        self.call_count, self.scale, self.rates = 0, torch.ones(()), {"client": 0.02}

    def change_loss(self, loss):
        self.is_late, self.scale = True, self.scale / 2
        self.call_count += 1
        self.rates["client"] /= 2
        return loss

    def set_rate(self, optimizer, *_):
        optimizer.param_groups[0]["lr"] = 0.001 if self.step > CHANGE_STEP else 0.02

    def read_flag(self, optimizer, *_):
        optimizer.param_groups[0]["lr"] = 0.001 if self.is_late else 0.02

    def read_dict(self, optimizer, *_):
        optimizer.param_groups[0]["lr"] = self.rates["client"]

    def count_call(self, *_):
        self.call_count += 1

    def scale_gradient(self, gradient):
        return gradient * self.scale

    def build_client_optimizer(self, parameters):
        optimizer, hook = torch.optim.SGD(parameters, 0.02), getattr(self, self.config["hook"])
        if hook == self.scale_gradient:
            parameters[0].register_hook(hook)
        else:
            optimizer.register_step_pre_hook(hook)
        return optimizer


def train_windows(hook, lead_steps, task_class=SharedValueTask):
    """Run the server half up to `lead_steps` beyond each window before its update."""
    run = build_run(task_class, PipelineSettings(WINDOW_STEPS, 3), hook=hook)
    engine, trained_windows = run.trainer._engine, []
    row_count = WINDOW_STEPS * run.settings.training.batch_size
    activations, labels = (
        memoryview(bytearray(row_count * row.row_bytes)) for row in (run.layout.activation, run.layout.label)
    )

    def run_server_steps():
        for number in range(WINDOW_COUNT):
            batches = engine.server_trainer.decode_batches(activations, labels, None, None)
            window = Window(number, number * WINDOW_STEPS, max(0, number - 2), None)
            trained_windows.append((yield from engine.train_server_half(window, batches)))
            yield

    steps, client = run_server_steps(), engine.model.client
    for number in range(WINDOW_COUNT):
        for _ in range(WINDOW_STEPS + (0 if number else lead_steps)):
            next(steps, None)
        engine.update_client_half(trained_windows[number], list(map(torch.ones_like, client.parameters)))
    task = engine.model.task
    return client.model.state_dict(), (task.step, task.is_late, task.call_count)


@pytest.mark.parametrize("lead_steps", [1, 2, 4])
@pytest.mark.parametrize(
    "hook",
    [
        "set_rate",
        "read_flag",
        "scale_gradient",
        "count_call",
        mark_known_issue("read_dict", "dicts are not undone"),
    ],
)
def test_hook_is_independent_of_timing(hook, lead_steps):
    (weights, values), (expected_weights, expected_values) = (train_windows(hook, n) for n in (lead_steps, 0))
    assert_weights_close(weights, expected_weights, 0)
    assert values == expected_values


@pytest.mark.parametrize("lead_steps", [0, 1, 4])
def test_hook_matches_a_plain_loop(lead_steps):
    run = build_run(SharedValueTask, PipelineSettings(WINDOW_STEPS, 3), hook="set_rate")
    model = run.trainer._engine.model.client.model
    optimizer = torch.optim.SGD(model.parameters(), 0.02)
    for step in range(WINDOW_STEPS, (WINDOW_COUNT + 1) * WINDOW_STEPS, WINDOW_STEPS):
        optimizer.param_groups[0]["lr"] = 0.001 if step > CHANGE_STEP else 0.02
        for parameter in model.parameters():
            parameter.grad = torch.ones_like(parameter)
        optimizer.step()
    assert_weights_close(train_windows("set_rate", lead_steps)[0], model.state_dict(), 1e-6)


class FactorLoggingTask(SharedValueTask):
    last_factor = 0.0

    def log_factor(self, *_):
        print(self.last_factor)

    def store_factor(self, step):
        self.last_factor = 1 / (1 + step)
        return self.last_factor

    def build_scheduler(self, optimizer, total_steps):
        return torch.optim.lr_scheduler.LambdaLR(optimizer, self.store_factor)


@pytest.mark.parametrize("lead_steps", [1, 2, 4])
def test_hook_may_log_a_value_that_both_schedulers_assign(lead_steps):
    weights, expected = (train_windows("log_factor", n, FactorLoggingTask)[0] for n in (lead_steps, 0))
    assert_weights_close(weights, expected, 0)


class FactorDecayingTask(FactorLoggingTask):
    def store_factor(self, step):
        self.last_factor += 1
        return 1 / self.last_factor


def test_value_that_both_schedulers_increment_is_refused():
    with pytest.raises(TaskError, match="change 'last_factor'"):
        train_windows("log_factor", 2, FactorDecayingTask)


class RateTable(dict):
    pass


class RateTableTask(SharedValueTask):
    def __init__(self):
        super().__init__()
        self.rates = RateTable(self.rates)

    def build_scheduler(self, optimizer, total_steps):
        rates = self.rates
        return torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: sum(rates.values()) / 0.02)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no constant key names the entry")
@pytest.mark.filterwarnings("ignore:Detected call of")
def test_scheduler_that_reads_a_dict_subclass_is_independent_of_timing():
    weights, expected = (train_windows("count_call", n, RateTableTask)[0] for n in (2, 0))
    assert_weights_close(weights, expected, 0)


class TaskReadingScheduler(torch.optim.lr_scheduler.LRScheduler):
    def __init__(self, optimizer, task):
        self.task = task
        super().__init__(optimizer)

    def get_lr(self):
        return [self.task.rates["client"]]


class SchedulerReferenceTask(SharedValueTask):
    def build_scheduler(self, optimizer, total_steps):
        return TaskReadingScheduler(optimizer, self)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="dicts are not undone")
@pytest.mark.filterwarnings("ignore:Detected call of")
def test_scheduler_that_reads_a_dict_through_the_task_is_independent_of_timing():
    weights, expected = (train_windows("count_call", n, SchedulerReferenceTask)[0] for n in (2, 0))
    assert_weights_close(weights, expected, 0)
