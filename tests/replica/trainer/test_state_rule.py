"""The rule for a Task's state: a change is restored bit for bit, or refused before its step commits."""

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
import queue
import random
import sys
import types
from collections import defaultdict

import numpy as np
import pytest
import torch
from torch import nn
from torch.optim.lr_scheduler import ChainedScheduler, LambdaLR

from gpsl.errors import TaskError
from gpsl.model import object_kinds
from gpsl.model.state.codec import decode_state
from gpsl.model.state.mutable_state import MAX_ARRAY_BYTES
from gpsl.model.state.watched_objects import MAX_COMPARED_BYTES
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


def call_value(task):
    return task.value()


def advance_iterator(task):
    return next(task.value)


def swap_tensors(task):
    task.value[:] = task.value[1], task.value[0].add_(1)
    return task.value[0].item()


def count_nested_keys(task):
    task.value[task.step_count % 2][task.step_count % 3] += 1
    return sum(task.value[0].values())


def build_shared_list():
    history = []
    return {"first": history, "second": history}


def build_views():
    table = torch.zeros(2, 2)
    return [table, table[0]]


def add_to_large_array(task):
    task.value[task.step_count] += 1
    return float(task.value.sum())


def assign_value(build_value):
    def update_value(task):
        task.value = build_value(task)
        return 1

    return update_value


def create_view(task):
    if task.value is None:
        task.value = torch.zeros(2, 2)
        task.row = task.value[1]
    return task.value.add_(1).sum().item() + task.row.sum().item()


def assign_data(task):
    task.value[1].data = task.value[1].data + 1
    return task.value[0].sum().item()


def draw_unseeded_number():
    return np.random.default_rng().random()


RESTORED_CASES = {
    "list": (list, lambda task: task.value.append(1) or len(task.value)),
    "nested_defaultdict": (lambda: defaultdict(lambda: defaultdict(lambda: 1)), count_nested_keys),
    "shared_list": (
        build_shared_list,
        lambda task: task.value["first"].append(1) or len(task.value["second"]),
    ),
    "swapped_tensors": (lambda: [torch.zeros(()), torch.ones(())], swap_tensors),
    "built_view": (build_views, lambda task: task.value[0].add_(1).sum().item() + task.value[1][0].item()),
    "tensor_beside_an_object": (
        lambda: [Counter(), torch.zeros(())],
        lambda task: task.value[1].add_(1).item(),
    ),
    "teacher": (lambda: nn.Linear(MAX_ARRAY_BYTES, 1), add_to_teacher),
    "teacher_above_the_compared_bytes": (lambda: nn.Linear(MAX_COMPARED_BYTES // 2, 1), add_to_teacher),
    "large_array": (lambda: np.zeros(MAX_ARRAY_BYTES), add_to_large_array),
    "equal_object": (Counter, assign_value(lambda _: Counter())),
    "constant_extension_object": (hashlib.sha256, lambda task: task.value.digest()[0]),
}
RESETTABLE_CASES = {
    "library_object": (build_library_meter, lambda task: task.value.add_one()),
    "bound_method": (lambda: build_library_meter().add_one, call_value),
    "slots": (Counter, lambda task: task.value.add_one()),
    "partial": (lambda: functools.partial(lambda calls: calls.append(1) or len(calls), []), call_value),
    "closure": (build_closure, call_value),
    "default_argument": (lambda: lambda calls=[]: calls.append(1) or len(calls), call_value),
    "cache": (lambda: functools.cache(lambda: 1), call_value),
    "new_object": (int, assign_value(lambda task: torch.distributions.Normal(task.step_count, 1.0))),
}
GLOBAL_CASES = {
    "global_count": (int, add_to_global),
    "GLOBAL_HISTORY": (int, lambda _: GLOBAL_HISTORY.append(1) or len(GLOBAL_HISTORY)),
    "shared_total": (int, add_to_class),
}
REFUSED_CASES = {
    **RESETTABLE_CASES,
    "tensor_of_an_optimizer": (lambda: torch.optim.Adam([torch.zeros(())]), step_optimizer),
    "memory_file": (lambda: io.BytesIO(bytes(range(99))), lambda task: task.value.read(1)[0]),
    "address": (dict, lambda task: task.value.setdefault(id(task), 1)),
    "structure_sequence": (int, assign_value(lambda _: torch.ones(2).max(0))),
    "new_view": (lambda: None, create_view),
    "assigned_data": (build_views, assign_data),
    "queue": (queue.Queue, lambda task: task.value.put(1) or task.value.qsize()),
    "array_above_the_compared_bytes": (lambda: np.zeros(MAX_COMPARED_BYTES), add_to_large_array),
    "item_of_a_long_list": (lambda: [[] for _ in range(2000)], lambda task: task.value[7].append(1) or 1),
    "count": (itertools.count, advance_iterator),
    "cycle": (lambda: itertools.cycle([1, 2, 3]), advance_iterator),
    "generator": (lambda: (step for step in range(99)), advance_iterator),
    "nested_iterator": (lambda: map(float, np.arange(99)), advance_iterator),
    "bound_iterator": (lambda: itertools.count().__next__, call_value),
    "iterator_in_list": (lambda: [itertools.count()], lambda task: next(task.value[0])),
    "bytearray": (bytearray, lambda task: task.value.append(1) or len(task.value)),
    "fraction": (fractions.Fraction, add_to_fraction),
    "ctypes": (ctypes.c_double, add_to_native_number),
    "hash": (hashlib.sha256, update_hash),
    "input_file": (lambda: open(__file__, "rb"), lambda task: task.value.read(1)[0]),  # noqa: SIM115
}
CASES = RESTORED_CASES | REFUSED_CASES | GLOBAL_CASES


class LateStateTask(ConfigurableTask):
    def __init__(self):
        super().__init__()
        build_value, self.update_value = CASES[self.config["case"]]
        self.value, self.step_count = build_value(), 0
        self.transient_attributes = self.config.get("transient", ())

    def compute_loss(self, outputs, labels):
        self.step_count += 1
        factor = self.update_value(self) % 1.7
        return super().compute_loss(outputs, labels) * (factor if self.step_count >= FIRST_STEP else 1)


class SavedCounterTask(LateStateTask):
    def state_dict(self):
        return {"position": self.step_count}

    def load_state_dict(self, state):
        self.value = itertools.count(state["position"])


class SavedHelperTask(LateStateTask):
    def state_dict(self):
        return {"count": self.value.total}

    def load_state_dict(self, state):
        self.value.total = state["count"]


class LateScheduleTask(ConfigurableTask):
    def build_scheduler(self, optimizer, total_steps):
        build_value, update_value = CASES[self.config["case"]]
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


LOG_CASES = {
    "file": (lambda file: file, lambda log, line: log.write(line + "\n")),
    "csv": (csv.writer, lambda log, line: log.writerow([line])),
    "handler": (logging.StreamHandler, lambda log, line: log.emit(logging.makeLogRecord({"msg": line}))),
}


class LoggingTask(ConfigurableTask):
    step_count, log = 0, None

    def __init__(self):
        super().__init__()
        self.build_log, self.write_line = LOG_CASES[self.config["case"]]

    def compute_loss(self, outputs, labels):
        if self.log is None or self.step_count == self.config.get("rotation_step"):
            self.log = self.build_log(open(self.config["log_path"], "a", buffering=1))  # noqa: SIM115
        self.step_count += 1
        self.write_line(self.log, f"step {self.step_count}")
        return super().compute_loss(outputs, labels)


class LibraryLogTask(ConfigurableTask):
    def __init__(self):
        super().__init__()
        self.meter = build_library_meter("FileMeter")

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
    with pytest.raises(TrainerFailedError, match=r"self\.(value|row).*a failover"):
        run.train_windows(WINDOW_LENGTHS)
    assert run.completed_steps < FIRST_STEP


@pytest.mark.parametrize("name", GLOBAL_CASES)
def test_changed_global_variable_is_refused_unless_it_is_transient(name):
    with pytest.raises(TrainerFailedError, match=rf"{name}, .* add '{name}' to transient_attributes"):
        start_run(LateStateTask, case=name).train_windows(WINDOW_LENGTHS)
    assert_restored(LateStateTask, case=name, transient=[name])


@pytest.mark.parametrize("case", RESETTABLE_CASES)
def test_transient_attribute_carries_no_state(case):
    assert_restored(LateStateTask, case=case, transient=["value"])


def test_transient_iterator_is_refused():
    with pytest.raises(TrainerFailedError, match="cannot be reset"):
        start_run(LateStateTask, case="count", transient=["value"]).train_windows(WINDOW_LENGTHS)


@pytest.mark.parametrize("names", ["value", ["meter.total"], ["training"]])
def test_invalid_transient_attributes_are_refused(names):
    with pytest.raises(TaskError, match="transient_attributes"):
        start_run(LateStateTask, case="list", transient=names)


@pytest.mark.parametrize("case", ["cache", "count", "slots"])
def test_refusal_outlasts_a_restore(case):
    run = start_run(LateStateTask, case=case)
    for _ in range(2):
        with pytest.raises(TrainerFailedError, match=r"self\.value"):
            run.train_window(run.batches[:2])
        run.restore_state()


def test_unseeded_number_of_the_constructor_is_restored(monkeypatch):
    monkeypatch.setitem(CASES, "draw", (draw_unseeded_number, lambda task: task.value))
    run, values = start_run(LateStateTask, case="draw"), set()
    for batch in run.batches[:3]:
        values.add(run.trainer._engine.model.task.value)
        run.train_window([batch])
        fail_over(run)
    assert len(values) == 1


@pytest.mark.parametrize("case", ["closure", "library_object", "count", "generator", "ctypes"])
def test_state_in_the_closure_of_a_scheduler_that_cannot_be_restored_is_refused(case):
    run = start_run(LateScheduleTask, case=case)
    with pytest.raises(TrainerFailedError, match=r"_scheduler.*value"):
        run.train_windows(WINDOW_LENGTHS)
    assert run.completed_steps < FIRST_STEP


@pytest.mark.parametrize(("task_class", "case"), [(SavedCounterTask, "count"), (SavedHelperTask, "slots")])
def test_state_dict_restores_what_would_be_refused(task_class, case):
    assert_restored(task_class, case=case)


def test_extension_object_that_hides_its_state_is_refused_unless_it_is_declared(monkeypatch):
    case = (lambda: build_library_meter("NativeMeter", "i"), lambda task: task.value.size)
    monkeypatch.setitem(CASES, "native", case)
    with pytest.raises(TrainerFailedError, match=r"self\.value is an extension's object"):
        start_run(LateStateTask, case="native")
    assert_restored(LateStateTask, case="native", transient=["value"])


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
