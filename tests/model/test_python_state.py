"""State outside a Task's plain attributes is restored or refused, and its log files keep working."""

import csv
import ctypes
import dataclasses
import fractions
import functools
import hashlib
import importlib
import io
import itertools
import logging
import random
import sys
import types

import numpy as np
import pytest
import torch
from torch import nn
from torch.optim.lr_scheduler import ChainedScheduler, LambdaLR

from gpsl.model import object_kinds
from gpsl.model.checks.change_guard import MAX_COPIED_BYTES
from gpsl.model.state.codec import decode_state
from gpsl.model.tensors import encode_tensor
from gpsl.replica.trainer.engine import Window
from gpsl.settings import PipelineSettings
from tests.replica.trainer.test_hook_values import assert_independent_of_timing
from tests.replica.trainer.test_trainer import (
    BATCH_SIZE,
    SplitRun,
    TrainerFailedError,
    discard_speculative_window,
    fail_over,
)
from tests.training.reference import assert_weights_close
from tests.training.tasks import CUT, ConfigurableTask

FIRST_STEP = 7
"""The loss depends on the state from this step on, which is after the Task's check."""
WINDOW_LENGTHS = [3] * 4
LIBRARY_SOURCE = """
import io, itertools, struct
handles = itertools.count()

class Meter:
    def __init__(self):
        self.total, self.handle = 0, next(handles)

    def add_one(self):
        self.total += 1
        return self.total

class FileMeter(Meter):
    def __init__(self):
        super().__init__()
        self.file = io.StringIO()

    def log_value(self, value):
        print(self.add_one(), value, file=self.file)

class NativeMeter(struct.Struct):
    # It has fields in C and no pickle, like most classes from pybind11.

    def __reduce_ex__(self, protocol):
        raise TypeError
"""
global_count = 0
GLOBAL_HISTORY = []


@pytest.fixture(autouse=True)
def install_library(monkeypatch, tmp_path):
    (tmp_path / "installed_meters.py").write_text(LIBRARY_SOURCE)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(
        object_kinds, "_LIBRARY_DIRECTORIES", (*object_kinds._LIBRARY_DIRECTORIES, str(tmp_path))
    )
    reset_variables()
    yield
    sys.modules.pop("installed_meters", None)


def reset_variables():
    global global_count
    global_count = Counter.shared_total = 0
    GLOBAL_HISTORY.clear()


@dataclasses.dataclass(slots=True)
class Counter:
    total: int = 0
    shared_total = 0

    def add_one(self):
        self.total += 1
        return self.total


def build_library_meter(class_name="Meter", *arguments):
    return getattr(importlib.import_module("installed_meters"), class_name)(*arguments)


def build_closure():
    total = 0

    def add_one():
        nonlocal total
        total += 1
        return total

    return add_one


def add_to_global(_):
    global global_count
    global_count += 1
    return global_count


def add_to_class(_):
    Counter.shared_total += 1
    return Counter.shared_total


def add_to_fraction(task):
    task.value += 1
    return float(task.value)


def add_to_teacher(task):
    task.value.weight.data += 1
    return task.value.weight[0, 0].item()


def step_optimizer(task):
    (parameter,) = task.value.param_groups[0]["params"]
    parameter.grad = torch.ones(())
    task.value.step()
    return parameter.item()


def add_to_native_number(task):
    task.value.value += 1
    return task.value.value


def update_hash(task):
    task.value.update(b"step")
    return task.value.digest()[0]


def read_total_through_alias(task):
    meter = task.value
    meter.add_one()
    return meter.total


def call_value(task):
    return task.value()


def advance_iterator(task):
    return next(task.value)


RESTORED_CASES = {
    "library_object": (build_library_meter, lambda task: task.value.add_one()),
    "bound_method": (lambda: build_library_meter().add_one, call_value),
    "slots": (Counter, lambda task: task.value.add_one()),
    "partial": (lambda: functools.partial(lambda calls: calls.append(1) or len(calls), []), call_value),
    "tensor_beside_an_object": (
        lambda: [Counter(), torch.zeros(())],
        lambda task: task.value[1].add_(1).item(),
    ),
    "closure": (build_closure, call_value),
    "default_argument": (lambda: lambda calls=[]: calls.append(1) or len(calls), call_value),
    "global_number": (int, add_to_global),
    "global_list": (int, lambda _: GLOBAL_HISTORY.append(1) or len(GLOBAL_HISTORY)),
    "class_attribute": (int, add_to_class),
    "constant_extension_object": (hashlib.sha256, lambda task: task.value.digest()[0]),
}
REFUSED_CASES = {
    "count": (itertools.count, advance_iterator),
    "cycle": (lambda: itertools.cycle([1, 2, 3]), advance_iterator),
    "generator": (lambda: (step for step in range(99)), advance_iterator),
    "nested_iterator": (lambda: map(float, np.arange(99)), advance_iterator),
    "bound_iterator": (lambda: itertools.count().__next__, call_value),
    "iterator_in_list": (lambda: [itertools.count()], lambda task: next(task.value[0])),
    "bytearray": (bytearray, lambda task: task.value.append(1) or len(task.value)),
    "fraction": (fractions.Fraction, add_to_fraction),
    "teacher": (lambda: nn.Linear(MAX_COPIED_BYTES, 1), add_to_teacher),
    "optimizer": (lambda: torch.optim.Adam([torch.zeros(())]), step_optimizer),
    "ctypes": (ctypes.c_double, add_to_native_number),
    "hash": (hashlib.sha256, update_hash),
    "library_file_method": (lambda: build_library_meter("FileMeter"), lambda task: task.value.add_one()),
    "library_file_attribute": (lambda: build_library_meter("FileMeter"), read_total_through_alias),
    "input_file": (lambda: io.BytesIO(bytes(range(99))), lambda task: task.value.read(1)[0]),
}


class LateStateTask(ConfigurableTask):
    def __init__(self):
        super().__init__()
        build_value, self.update_value = (RESTORED_CASES | REFUSED_CASES)[self.config["case"]]
        self.value, self.step_count = build_value(), 0

    def compute_loss(self, outputs, labels):
        self.step_count += 1
        factor = self.update_value(self) % 1.7
        return super().compute_loss(outputs, labels) * (factor if self.step_count >= FIRST_STEP else 1)


class SavedCounterTask(LateStateTask):
    def state_dict(self):
        return {"position": self.step_count}

    def load_state_dict(self, state):
        self.value = itertools.count(state["position"])


class SavedTeacherTask(LateStateTask):
    def state_dict(self):
        return self.value.state_dict()

    def load_state_dict(self, state):
        self.value.load_state_dict(state)


class LateScheduleTask(ConfigurableTask):
    def build_scheduler(self, optimizer, total_steps):
        build_value, update_value = (RESTORED_CASES | REFUSED_CASES)[self.config["case"]]
        owner = types.SimpleNamespace(value=build_value())

        def compute_factor(step):
            factor = update_value(owner) % 1.7
            return factor if step >= FIRST_STEP else 1

        return ChainedScheduler([LambdaLR(optimizer, compute_factor)])


class UnloadedTask(LateStateTask):
    def state_dict(self):
        return {"step_count": self.step_count}


class IncompleteTask(UnloadedTask):
    def load_state_dict(self, state):
        self.step_count = state["step_count"]


class LineWriter:
    def __init__(self, file):
        self.file, self.line_count = file, 0

    def write(self, line):
        self.line_count += 1
        self.file.write(line)


LOG_CASES = {
    "file": (lambda file: file, lambda log, line: log.write(line + "\n")),
    "csv": (csv.writer, lambda log, line: log.writerow([line])),
    "own_class": (LineWriter, lambda log, line: log.write(line + "\n")),
    "dict": (lambda file: {"loss": file}, lambda log, line: log["loss"].write(line + "\n")),
    "handler": (logging.StreamHandler, lambda log, line: log.emit(logging.makeLogRecord({"msg": line}))),
}


class LoggingTask(ConfigurableTask):
    step_count = 0

    def __init__(self):
        super().__init__()
        self.build_log, self.write_line = LOG_CASES[self.config["case"]]

    def compute_loss(self, outputs, labels):
        if self.step_count == 0 or self.step_count == self.config.get("rotation_step"):
            self.log = self.build_log(open(self.config["log_path"], "a", buffering=1))  # noqa: SIM115
        self.step_count += 1
        self.write_line(self.log, f"step {self.step_count}")
        return super().compute_loss(outputs, labels)


class LibraryLogTask(ConfigurableTask):
    def __init__(self):
        super().__init__()
        self.meter = build_library_meter("FileMeter")
        self.unused = build_library_meter("NativeMeter", "i")

    def write_log(self):
        return self.meter.log_value(self.meter.handle)

    def compute_loss(self, outputs, labels):
        self.meter.add_one()
        self.write_log()
        return super().compute_loss(outputs, labels)


class ClientHookTask(ConfigurableTask):
    def __init__(self):
        super().__init__()
        self.server_steps, self.client_steps, self.generator = 0, 0, np.random.default_rng()

    def draw_number(self):
        return np.random.random() + random.random() + self.generator.random() + torch.rand(()).item()

    def compute_loss(self, outputs, labels):
        self.server_steps += 1
        return super().compute_loss(outputs, labels) * self.draw_number()

    def build_client_optimizer(self, parameters):
        def scale_gradient(*_):
            self.client_steps += 1
            parameters[0].grad *= self.draw_number() / getattr(self, self.config["counter"])

        optimizer = self.build_optimizer(parameters)
        optimizer.register_step_pre_hook(scale_gradient)
        return optimizer


def start_run(task_class, pipeline=None, **config):
    reset_variables()
    return SplitRun(config, pipeline, task_name=f"{__name__}:{task_class.__name__}")


def disturb_run(run):
    if run.completed_steps % 2:
        reset_variables()  # The new leader is another process.
        fail_over(run)
    discard_speculative_window(run)


def assert_restored(task_class, **config):
    expected = start_run(task_class, **config).train_windows(WINDOW_LENGTHS)
    assert_weights_close(
        start_run(task_class, **config).train_windows(WINDOW_LENGTHS, disturb_run), expected, 0
    )


@pytest.mark.parametrize("case", RESTORED_CASES)
def test_state_is_restored(case):
    assert_restored(LateStateTask, case=case)


@pytest.mark.parametrize("case", REFUSED_CASES)
def test_state_that_cannot_be_restored_is_refused_before_it_matters(case):
    run = start_run(IncompleteTask, case=case)
    with pytest.raises(TrainerFailedError, match=r"the attribute 'value.* Task\.state_dict"):
        run.train_windows(WINDOW_LENGTHS)
    assert run.completed_steps < FIRST_STEP


@pytest.mark.parametrize("case", ["closure", "library_object", "partial", "default_argument"])
def test_state_in_the_closure_of_a_scheduler_is_restored(case):
    assert_restored(LateScheduleTask, case=case)


@pytest.mark.parametrize("case", ["count", "generator", "ctypes"])
def test_state_in_the_closure_of_a_scheduler_that_cannot_be_restored_is_refused(case):
    run = start_run(LateScheduleTask, case=case)
    with pytest.raises(TrainerFailedError, match=r"the attribute 'scheduler.*value"):
        run.train_windows(WINDOW_LENGTHS)
    assert run.completed_steps < FIRST_STEP


@pytest.mark.parametrize(("task_class", "case"), [(SavedCounterTask, "count"), (SavedTeacherTask, "teacher")])
def test_state_dict_restores_what_would_be_refused(task_class, case):
    assert_restored(task_class, case=case)


def test_extension_object_that_hides_its_state_is_refused_if_a_step_reads_it(monkeypatch):
    case = (lambda: build_library_meter("NativeMeter", "i"), lambda task: task.value.size)
    monkeypatch.setitem(REFUSED_CASES, "native", case)
    with pytest.raises(TrainerFailedError, match=r"'value' is a NativeMeter .* not accessible"):
        start_run(LateStateTask, case="native")


def test_library_log_may_change_and_have_constants_that_a_step_reads():
    assert_restored(LibraryLogTask)


def test_state_dict_without_load_state_dict_is_refused():
    with pytest.raises(TrainerFailedError, match="both state_dict and load_state_dict"):
        start_run(UnloadedTask, case="count")


@pytest.mark.parametrize("case", LOG_CASES)
def test_log_that_the_first_step_opens_works_in_every_process(tmp_path, case):
    path = tmp_path / "log"
    assert_restored(LoggingTask, case=case, log_path=str(path), rotation_step=FIRST_STEP)
    assert path.read_text().splitlines().count("step 12") == 2


def test_log_that_a_discarded_step_has_closed_is_opened_again(tmp_path):
    run = start_run(LoggingTask, case="file", log_path=str(tmp_path / "log"))
    run.train_window(run.batches[:FIRST_STEP])
    run.trainer._engine.model.task.log.close()
    run.restore_state()
    run.train_window(run.batches[FIRST_STEP:])
    assert (tmp_path / "log").read_text().endswith("step 12\n")


def test_task_attribute_that_a_client_side_hook_changes_is_restored():
    assert_restored(ClientHookTask, counter="client_steps")


def test_client_side_hook_may_read_server_side_state():
    assert_restored(ClientHookTask, counter="server_steps")
    assert_independent_of_timing(ClientHookTask, False, counter="server_steps")


def test_random_numbers_do_not_depend_on_when_the_client_side_update_runs():
    def train_two_windows(steps_before_update):
        engine = start_run(ClientHookTask, PipelineSettings(3, 2), counter="client_steps").trainer._engine
        rows = torch.ones(3 * BATCH_SIZE, CUT), torch.zeros(3 * BATCH_SIZE, dtype=torch.int64)
        trained = []

        def run_steps(number):
            batches = engine.server_trainer.decode_batches(*map(encode_tensor, rows), None)
            trained.append(
                (yield from engine.train_server_half(Window(number, 3 * number, 0, None), batches))
            )

        list(run_steps(0))
        steps = run_steps(1)
        list(itertools.islice(steps, steps_before_update))
        engine.update_client_half(trained[0], list(map(torch.ones_like, engine.model.client.parameters)))
        list(steps)
        trees = decode_state(engine.model.encode_state())
        return {name: trees[name]["model"] for name in ("client", "server")}

    assert_weights_close(train_two_windows(1), train_two_windows(3), 0)
