"""A method or a hook that looks like the client half's own cache or log can still carry a step's change."""

import logging
import sys

import pytest
import torch
from torch import nn

from tests.replica.trainer.test_trainer import TrainerFailedError, fail_over
from tests.training.reference import assert_weights_close
from tests.training.tasks import CUT, FEATURES, ConfigurableTask
from tests.training.test_late_changes import build_run

CHANGE_STEP = 10
global_step = 0
logger = logging.getLogger(__name__)


class Schedule:
    step = 0

    def __init__(self):
        self.step, self.table, self.state = 0, None, {"step": 0}


class OptionalAssignment(Schedule):
    def get_factor(self, step=None):
        if step is not None:
            self.step = step
        return 1 + self.step


class DerivedHistory(Schedule):
    def __init__(self):
        self.history = [0]

    def get_factor(self, step=None):
        if step is not None:
            self.step = step
            self.history.append(self.step)
        return 1 + self.history[-1]


class AliasedMethod(Schedule):
    def compute_factor(self):
        return 1 + self.step

    factor = property(compute_factor)

    def get_factor(self, step=None):
        if step is not None:
            self.step = step
            return self.compute_factor()
        return self.factor


class OptionalIncrement(Schedule):
    def get_factor(self, advances=False):
        if advances:
            self.step += 1
        return 1 + self.step


class EarlyReturn(Schedule):
    def get_factor(self, step=None):
        if not step:
            return 1 + self.step
        self.step = step


class ZeroDefault(Schedule):
    def get_factor(self, step=0):
        self.step = max(self.step, step)
        return 1 + self.step


class OptionalEntry(Schedule):
    def get_factor(self, step=None):
        if step:
            self.state["step"] = step
        return 1 + self.state["step"]


class OptionalGlobal(Schedule):
    def get_factor(self, step=None):
        global global_step
        if step:
            global_step = step
        return 1 + global_step


class NegativeDefault(Schedule):
    def get_factor(self, step=-1):
        if step >= 0:
            self.step = step
        return 1 + self.step


class ConditionalExpression(Schedule):
    def get_factor(self, step=None):
        self.step = self.step if step is None else step
        return 1 + self.step


class OptionalFill(Schedule):
    def __init__(self):
        self.current_step = torch.zeros(())

    def get_factor(self, step=None):
        if step is not None:
            self.current_step.fill_(step)
        return 1 + self.current_step


class IndirectRead(Schedule):
    def store_factor(self, value):
        self.state["factor"] = 1 + value

    def get_factor(self, step=None):
        self.step = step or self.step
        if step is None:
            self.store_factor(self.step)
            return self.state["factor"]


class BranchRead(Schedule):
    def get_factor(self, step=None):
        if step is not None:
            self.step = step
        if self.step < CHANGE_STEP:
            print("warm-up")
            return 1
        return 2


class StepLogger(Schedule):
    def get_factor(self, step=None):
        if step is not None:
            self.step = 0.9 * self.step + 0.1 * step
        if self.step > 1:
            message = f"step {self.step}"
            logger.info(message)
        return 1


class SumLogger(Schedule):
    sum = 0

    def get_factor(self, step=None):
        if step is not None:
            self.sum += step
        print(self.sum)
        return torch.ones(1).sum()


class LazyTable(Schedule):
    def get_factor(self, uses_cache=True):
        if uses_cache:
            if self.table is None:
                self.table = torch.ones(())
            return self.table
        return 1


class GrowingTable(Schedule):
    def get_factor(self, length=1):
        if length > self.step:
            self.step, self.table = length, torch.ones(length)
        return self.table[0]


class ScratchValue(Schedule):
    def get_factor(self, step=None):
        if step is None:
            self.step = 0
        else:
            self.step = step
        return 1 + self.step


class CallLogger(Schedule):
    def get_factor(self, is_logged=True):
        if is_logged:
            self.step += 1
        print(self.step)
        return 1


class ScratchUnderFlag(Schedule):
    def get_factor(self, step=1):
        if step:
            self.step = step
            return self.step / step
        return 1


class ScratchAfterExit(Schedule):
    def get_factor(self, step=1):
        if not step:
            return 1
        self.step = step
        return self.step / step


class BuiltinNameMeter(Schedule):
    def __init__(self):
        self.sum = 0

    def get_factor(self, step=1):
        if step > 0:
            self.sum += step
        print(self.sum)
        return sum([0.5, 0.5])


class RecordLogger(Schedule):
    def log(self):
        return {"step": self.step}

    def get_factor(self, step=None):
        if step is not None:
            self.step = step
        self.log()
        return 1 + torch.log(torch.ones(()))


class RoundingLogger(Schedule):
    def round_metrics(self, metrics):
        if self.step % 2:
            return
        for key in metrics:
            metrics[key] = round(metrics[key], 3)
        print(metrics)

    def get_factor(self, step=None):
        if step is not None:
            self.step = step
        self.round_metrics({"norm": 0.5})
        return 1


class VariableRoundingLogger(RoundingLogger):
    def get_factor(self, step=None):
        if step is not None:
            self.step = step
        metrics = {"norm": 0.5}
        self.round_metrics(metrics)
        return 1


class ScratchWithStatistic(Schedule):
    def get_factor(self, step=1):
        if step:
            self.step = step
            self.half_step = self.step / 2
            return self.step / step
        return 1


class ScaledLayer(nn.Linear):
    def forward(self, inputs):
        return super().forward(inputs) * self.schedule.get_factor()


class SharedMethodTask(ConfigurableTask):
    def __init__(self):
        super().__init__()
        self.schedule, self.step_count = globals()[self.config["schedule"]](), 0

    def build_client_model(self):
        layer = ScaledLayer(FEATURES, CUT)
        layer.schedule = self.schedule
        return layer

    def compute_loss(self, outputs, labels):
        self.step_count += 1
        if self.step_count >= CHANGE_STEP:
            self.schedule.get_factor(self.step_count)
        return super().compute_loss(outputs, labels)


@pytest.mark.parametrize(
    "schedule_class",
    [
        OptionalAssignment,
        DerivedHistory,
        AliasedMethod,
        OptionalIncrement,
        EarlyReturn,
        ZeroDefault,
        OptionalEntry,
        OptionalGlobal,
        NegativeDefault,
        ConditionalExpression,
        OptionalFill,
        IndirectRead,
        BranchRead,
    ],
)
def test_write_that_only_the_steps_argument_selects_pauses_the_run(monkeypatch, schedule_class):
    monkeypatch.setitem(globals(), "global_step", 0)
    run = build_run(SharedMethodTask, schedule=schedule_class.__name__)
    with pytest.raises(TrainerFailedError, match=r"training has changed \(.*step\)"):
        run.train_windows()
    assert run.completed_steps == CHANGE_STEP - 1


@pytest.mark.parametrize(
    "schedule_class",
    [
        LazyTable,
        GrowingTable,
        ScratchValue,
        CallLogger,
        StepLogger,
        SumLogger,
        ScratchUnderFlag,
        ScratchAfterExit,
        BuiltinNameMeter,
        RecordLogger,
        RoundingLogger,
        VariableRoundingLogger,
        ScratchWithStatistic,
    ],
)
def test_cache_or_log_that_a_step_fills_through_a_shared_method_is_accepted(schedule_class):
    first, second = (build_run(SharedMethodTask, schedule=schedule_class.__name__) for _ in range(2))
    assert_weights_close(first.train_windows(before_window=fail_over), second.train_windows(), 0)


class Scaler:
    factor = 1.0

    def update(self, gradient):
        return gradient * self.factor


class Meter:
    factor = 1.0

    def update(self, value):
        print(value * self.factor)


class LoggerWrapper:
    def info(self, *arguments):
        return logger.info(*arguments)


def report_factor(factor):
    print(factor)


def print_and_return(gradient, factor):
    print(factor)
    return gradient


def scale_in_place(gradient, factor):
    gradient.mul_(factor)


logger_wrapper = LoggerWrapper()
RESULT_HOOKS = {
    "in place": lambda task: lambda gradient: scale_in_place(gradient, task.scaler.factor),
    "other argument": lambda task: lambda gradient: print_and_return(gradient * task.scaler.factor, 1),
    "update": lambda task: lambda gradient: task.scaler.update(gradient),
    "print": lambda task: lambda gradient: print(end="") or gradient * task.scaler.factor,
}
LOG_HOOKS = {
    "dict": lambda task: lambda gradient: {}.update(out=gradient),
    "error": lambda task: lambda g: logger.error("NaN") if g.isnan().any() else print(task.scaler.factor),
    "flush": lambda task: lambda gradient: print(task.scaler.factor) or sys.stdout.flush(),
    "wrapper": lambda task: lambda gradient: logger_wrapper.info("%s", task.scaler.factor),
    "procedure": lambda task: lambda gradient: report_factor(task.scaler.factor),
    "returned argument": lambda task: lambda gradient: print_and_return(gradient, task.scaler.factor),
    "meter": lambda task: lambda gradient: task.meter.update(gradient.norm()),
    "condition": lambda task: lambda gradient: print(task.scaler.factor) if task.step_count % 2 else None,
    "identity": lambda task: lambda gradient: print(task.scaler.factor) or gradient,
    "tuple": lambda task: lambda gradient: (print(task.scaler.factor), gradient)[-1],
}


class HookTask(ConfigurableTask):
    def __init__(self):
        super().__init__()
        self.step_count = 0
        if self.config["hook"] == "meter":
            self.meter = self.helper = Meter()
        else:
            self.scaler = self.helper = Scaler()

    def register_hook(self, builder_name):
        if self.config["builder"] == builder_name:
            self.layer.weight.register_hook((RESULT_HOOKS | LOG_HOOKS)[self.config["hook"]](self))

    def build_client_model(self):
        self.layer = nn.Linear(FEATURES, CUT)
        self.register_hook("client")
        return self.layer

    def build_server_model(self):
        self.register_hook("server")
        return super().build_server_model()

    def compute_loss(self, outputs, labels):
        self.step_count += 1
        self.helper.factor = 1.0 if self.step_count < CHANGE_STEP else 0.5
        return super().compute_loss(outputs, labels)


@pytest.mark.parametrize(("builder", "message"), [("client", "factor"), ("server", "a gradient hook")])
@pytest.mark.parametrize("hook", RESULT_HOOKS)
def test_lambda_that_returns_another_gradient_is_no_log(hook, builder, message):
    with pytest.raises(TrainerFailedError, match=f"client model reads .*{message}"):
        build_run(HookTask, hook=hook, builder=builder).train_windows()


@pytest.mark.parametrize("builder", ["client", "server"])
@pytest.mark.parametrize("hook", LOG_HOOKS)
def test_lambda_that_only_logs_may_read_changing_values(hook, builder):
    run = build_run(HookTask, hook=hook, builder=builder)
    run.train_windows()
    assert run.completed_steps == len(run.batches)
