"""State in Python attributes that first matters after the Task's check is restored, or refused by name."""

import collections
import copy
import enum

import numpy as np
import pytest
import torch
from torch import nn

from gpsl.model.state.mutable_state import MAX_ARRAY_BYTES
from tests.replica.trainer.test_restore import alternate_disturbances
from tests.replica.trainer.test_trainer import SplitRun, TrainerFailedError
from tests.training.reference import assert_weights_close
from tests.training.tasks import ConfigurableTask

FIRST_STEP = 7
LARGE_LENGTH = MAX_ARRAY_BYTES


class Meter:
    def __init__(self):
        self.total = 0.0


class Phase(enum.Enum):
    LATE = 1


def append_value(task, loss):
    task.value.append(loss.item())
    return np.mean(task.value)


def append_tensor(task, loss):
    task.value["losses"].append(loss)
    return torch.stack(task.value["losses"]).mean().item()


def add_in_place(task, loss):
    task.value[0] += loss.item()
    return float(task.value[0])


def add_through_alias(task, loss):
    task.alias[0] += loss.item()
    return float(task.value[0])


def replace_value(task, loss):
    task.value = task.value + loss.item()
    return float(task.value[0])


def add_to_meter(task, loss):
    task.value = task.value or [Meter()]
    task.value[0].total += loss.item()
    return task.value[0].total


def add_to_parameter(task, loss):
    task.value.weight.data += loss.item()
    return task.value.weight[0, 0].item()


def store_distribution(task, loss):
    task.value = torch.distributions.Normal(loss.detach(), 1)
    return task.value.mean.item()


def assign_once(value):
    def assign_value(task, _):
        if task.step_count == FIRST_STEP:
            task.value = value
        return 1 + (task.value is value or task.value == value)

    return assign_value


def switch_mode(task, _):
    if task.step_count == FIRST_STEP:
        task.value.eval()
    return 1 + task.value.training


def delete_once(task, _):
    if task.step_count == FIRST_STEP:
        del task.value
    return 1 + hasattr(task, "value")


def append_object(task, _):
    task.value.append(Phase.LATE)
    return len(task.value)


RESTORED_CASES = {
    "list": ([], append_value),
    "deque": (collections.deque(maxlen=3), append_value),
    "nested_tensors": (collections.defaultdict(list), append_tensor),
    "array": (np.zeros(2), add_in_place),
    "shared_list": ([0.0], add_through_alias),
    "shared_tensor": (torch.zeros(1), add_through_alias),
    "replaced_large_tensor": (torch.zeros(LARGE_LENGTH), replace_value),
    "large_array": (np.zeros(LARGE_LENGTH), add_in_place),
    "large_teacher": (nn.Linear(LARGE_LENGTH, 1), add_to_parameter),
    "teacher": (nn.Linear(2, 2), add_to_parameter),
    "string": ("early", assign_once("late")),
    "training_mode": (nn.Dropout(), switch_mode),
    "deleted": (1, delete_once),
}
REFUSED_CASES = {
    r"self.value\[0\].total, which is not a plain value": ([Meter()], add_to_meter),
    "self.value, which has an object of type Normal": (None, store_distribution),
    "self.value, which has an object of type Meter": (None, add_to_meter),
    "self.value, which has an object of type Phase": (None, assign_once(Phase.LATE)),
    "self.value, which has an object of type builtin_function": (min, assign_once(max)),
    "self.value, which has an object of type": ([], append_object),
}


class LateStateTask(ConfigurableTask):
    """Updates its state in every step, but the loss depends on it only from `FIRST_STEP` on."""

    def __init__(self):
        super().__init__()
        value, self.update_value = (RESTORED_CASES | REFUSED_CASES)[self.config["case"]]
        self.value = self.alias = copy.deepcopy(value)
        self.step_count = 0
        if self.update_value is not add_through_alias:
            del self.alias

    def compute_loss(self, outputs, labels):
        self.step_count += 1
        loss = super().compute_loss(outputs, labels)
        factor = self.update_value(self, loss)
        return loss * (factor % 1.5 if self.step_count >= FIRST_STEP else 1)


def train_case(name, **options):
    return SplitRun({"case": name}, task_name=f"{__name__}:LateStateTask").train_windows(**options)


@pytest.mark.parametrize("name", RESTORED_CASES)
def test_attribute_that_first_matters_after_the_check_is_restored(name):
    assert_weights_close(train_case(name, before_window=alternate_disturbances()), train_case(name), 0)


@pytest.mark.parametrize("message", REFUSED_CASES)
def test_change_that_cannot_be_restored_is_refused(message):
    with pytest.raises(TrainerFailedError, match=message):
        train_case(message)
