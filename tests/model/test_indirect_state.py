"""A failover restores state under `id` keys and in a `Dataset`, and pauses for a changed cached result."""

import copy
import functools
import threading
import time

import pytest
import torch
from torch import nn
from torch.utils.data import Dataset, TensorDataset

from tests.model.test_python_state import disturb_run
from tests.replica.trainer.test_instances import evaluate_zeros
from tests.replica.trainer.test_trainer import SplitRun, TrainerFailedError, fail_over
from tests.training.reference import assert_weights_close
from tests.training.tasks import CLASSES, CUT, ConfigurableTask

FIRST_STEP = 6
"""After the check before the first step."""


class PenaltyTask(ConfigurableTask):
    def __init__(self):
        super().__init__()
        self.step_count, self.head = 0, nn.Linear(CUT, CLASSES)

    def build_server_model(self):
        return self.head

    def build_optimizer(self, parameters):
        self.optimizer = super().build_optimizer(parameters)
        return self.optimizer

    def compute_loss(self, outputs, labels):
        self.step_count += 1
        penalty = self.compute_penalty(outputs) if self.step_count >= FIRST_STEP else 0
        return super().compute_loss(outputs, labels) + penalty

    def measure_distance(self, anchor):
        return (self.head.weight - anchor).square().sum()


KEYS = {
    "parameter": lambda task: id(task.head.weight),
    "data": lambda task: task.head.weight.data_ptr(),
    "module": lambda task: (id(task.head), "weight"),
    "group": lambda task: id(task.optimizer.param_groups[0]),
}


class AddressTask(PenaltyTask):
    def __init__(self):
        super().__init__()
        self.anchors, self.seen_keys = {}, set()

    def compute_penalty(self, outputs):
        if (key := KEYS[self.config["key"]](self)) not in self.seen_keys:
            self.seen_keys.add(key)
            self.anchors[key] = self.head.weight.detach().clone()
        return self.measure_distance(self.anchors[key])


class Buffer(Dataset):
    def __init__(self):
        self.rows, self.ring, self.count = [], torch.zeros(4), 0
        self.samples, self.source = [object() for _ in range(5000)], threading.local()

    def add_row(self, row):
        self.rows.append(row)
        self.ring[self.count % 4] = row.sum()
        self.count += 1

    def __len__(self):
        return len(self.samples)


class BufferTask(PenaltyTask):
    def __init__(self):
        super().__init__()
        self.buffer, self.unused_dataset = Buffer(), Buffer()

    def compute_penalty(self, outputs):
        self.buffer.add_row(outputs.detach().mean(0))
        target = torch.stack(self.buffer.rows).mean(0) + self.buffer.ring.mean() / len(self.buffer)
        return (outputs.mean(0) - target).square().sum()


class TensorBufferTask(PenaltyTask):
    def __init__(self):
        super().__init__()
        self.memory = TensorDataset(torch.zeros(3, CLASSES))

    def compute_penalty(self, outputs):
        self.memory.tensors[0][self.step_count % 3] = outputs.detach().mean(0)
        return (outputs.mean(0) - self.memory[:][0].mean(0)).square().sum()


@functools.lru_cache(2)
def build_table(width, *, device):
    return torch.linspace(0, 1, width, device=device)


class ConstantCacheTask(PenaltyTask):
    @functools.cache  # noqa: B019
    def list_weights(self):
        return [self.head.weight, self.head.bias.detach()]

    @functools.cache  # noqa: B019
    def get_start_time(self):
        return time.time()

    def compute_penalty(self, outputs):
        assert self.get_start_time()
        table = build_table(1 + self.step_count % 3, device=outputs.device)
        return table.sum() * self.list_weights()[0].square().sum()


class ClearedCacheTask(PenaltyTask):
    @functools.cache  # noqa: B019
    def compute_norm(self):
        return self.head.weight.detach().norm()

    def compute_penalty(self, outputs):
        self.compute_norm.cache_clear()
        return self.measure_distance(0) / self.compute_norm()


RESULTS = {
    "tensor": lambda head: head.weight.detach().clone(),
    "number": lambda head: head.weight.mean().item(),
    "module": copy.deepcopy,
}


class AnchorCacheTask(PenaltyTask):
    @functools.lru_cache  # noqa: B019
    def copy_anchor(self, name):
        return RESULTS[name](self.head)

    def compute_penalty(self, outputs):
        anchor = self.copy_anchor(self.config["result"])
        return self.measure_distance(getattr(anchor, "weight", anchor))


def start_run(task_class, **config):
    return SplitRun(config, task_name=f"{__name__}:{task_class.__name__}")


@pytest.mark.parametrize(
    ("task_class", "config"),
    [
        *((AddressTask, {"key": key}) for key in KEYS),
        *((x, {}) for x in (BufferTask, TensorBufferTask, ConstantCacheTask, ClearedCacheTask)),
    ],
)
def test_failover_changes_no_bit(task_class, config):
    expected = start_run(task_class, **config).train_windows()
    former_trainers = []  # They keep their addresses occupied.

    def replace_leader(run):
        former_trainers.append(run.trainer)
        build_table.cache_clear()
        disturb_run(run)

    actual = start_run(task_class, **config).train_windows(before_window=replace_leader)
    assert_weights_close(actual, expected, 0)


def test_validation_finds_the_values_of_its_own_parameters(monkeypatch):
    monkeypatch.setitem(KEYS, "name", lambda task: "weight")
    runs = [start_run(AddressTask, key=key) for key in ("parameter", "name")]
    for run in runs:
        run.train_windows()
    assert evaluate_zeros(runs[0]) == evaluate_zeros(runs[1])


@pytest.mark.parametrize("result", RESULTS)
def test_cached_result_that_a_failover_changes_pauses_the_run(result):
    run = start_run(AnchorCacheTask, result=result)
    for batch in run.batches[: FIRST_STEP + 1]:
        run.train_window([batch])
        run.restore_state()
    fail_over(run)
    with pytest.raises(TrainerFailedError, match=r"cached function AnchorCacheTask\.copy_anchor"):
        run.train_window(run.batches[FIRST_STEP + 1 :][:1])
