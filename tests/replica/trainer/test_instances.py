"""A builder is called once on an instance of the Task, and no check runs in the instance that trains."""

import functools
import io
import os

import numpy as np
import pytest
import torch
from torch import nn

from gpsl.replica.messages import trainer_messages as messages
from tests.replica.trainer.test_task_state import CachingTask, SlicingTask, build_network
from tests.replica.trainer.test_trainer import DIGEST, STEP_COUNT, SplitRun, TrainerFailedError, fail_over
from tests.training.reference import assert_weights_close
from tests.training.tasks import ConfigurableTask


def scale_weight(network):
    network[4].weight.data *= 4


def scale_gradient(network):
    network[4].weight.register_hook(lambda gradient: 0.1 * gradient)


def scale_outputs(network):
    network[4].register_forward_hook(lambda layer, inputs, outputs: 2 * outputs)


EDITS = {edit.__name__: edit for edit in (scale_weight, scale_gradient, scale_outputs)}


class EditingTask(SlicingTask):
    def build_server_model(self):
        EDITS[self.config["edit"]](self.network)
        return super().build_server_model()


class EditedTask(SlicingTask):
    """Makes the same edit once, whatever the number of calls."""

    def __init__(self):
        super().__init__()
        EDITS[self.config["edit"]](self.network)


class SharedEditingTask(EditingTask, CachingTask):
    pass


class CachedWeightTask(SlicingTask):
    weight = None

    def build_server_model(self):
        self.network[4].weight.data.copy_(self.weight.mul_(4))
        return super().build_server_model()


class EditingLogTask(EditingTask):
    def __init__(self):
        super().__init__()
        self.log_file = io.StringIO()


class LogTask(ConfigurableTask):
    def __init__(self):
        super().__init__()
        self.criterion = nn.CrossEntropyLoss()
        self.log_file = open(self.config["path"], "w", buffering=1)  # noqa: SIM115

    def build_server_model(self):
        self.criterion.register_forward_hook(lambda layer, inputs, loss: 2 * loss)
        return super().build_server_model()

    def compute_loss(self, outputs, labels):
        return self.criterion(outputs, labels)

    def compute_metrics(self, outputs, labels):
        self.log_file.write(f"{len(labels)}\n")
        return {}


class LargeTableTask(ConfigurableTask):
    def __init__(self):
        super().__init__()
        self.log_file, self.table = io.StringIO(), torch.ones(2**15)
        self.teacher = nn.Embedding.from_pretrained(torch.ones(2**15, 1))

    def build_server_model(self):
        (self.teacher.weight if self.config["is_parameter"] else self.table).mul_(2)
        return super().build_server_model()

    def compute_loss(self, outputs, labels):
        return self.table[0] * self.teacher.weight[0, 0] * super().compute_loss(outputs, labels)


class LeaderOnlyTask(ConfigurableTask):
    """An instance that is constructed while RESOURCE_IS_BUSY is set cannot compute a loss."""

    def __init__(self):
        super().__init__()
        self.has_resource = "RESOURCE_IS_BUSY" not in os.environ

    def compute_loss(self, outputs, labels):
        if not self.has_resource:
            raise OSError("the resource is busy")
        return super().compute_loss(outputs, labels)


class BatchSizeTask(SlicingTask):
    """Appends each batch's size to a list that no restore reaches."""

    def compute_loss(self, outputs, labels):
        vars(nn).setdefault("batch_sizes", []).append((id(self), len(labels)))
        return super().compute_loss(outputs, labels)


def start_run(task_class, **config):
    return SplitRun(config, task_name=f"{__name__}:{task_class.__name__}")


def evaluate_zeros(run):
    run.send_request(messages.BeginEvaluation(1, run.layout, DIGEST))
    rows = (bytes(2 * kind.row_bytes) for kind in (run.layout.activation, run.layout.label))
    run.send_request(messages.EvaluateRows(1, 0, *map(memoryview, rows)))
    (reply,) = run.send_request(messages.FinishEvaluation(1, 0, []))
    return reply.result.metrics


def test_later_evaluations_keep_the_log_of_the_first_and_get_each_hook_once(tmp_path):
    run = start_run(LogTask, path=str(path := tmp_path / "log"))
    metrics, lines = evaluate_zeros(run), path.read_text()
    assert [evaluate_zeros(run) for _ in range(2)] == [metrics] * 2
    assert lines and path.read_text() == 3 * lines


@pytest.mark.parametrize("is_parameter", [False, True])
def test_edit_of_a_large_tensor_applies_once_in_an_instance_with_a_file(is_parameter):
    run = start_run(LargeTableTask, is_parameter=is_parameter)
    expected = evaluate_zeros(run)
    assert [evaluate_zeros(run) for _ in range(2)] == [expected] * 2


@pytest.mark.parametrize("task_class", [EditingTask, EditingLogTask])
@pytest.mark.parametrize("edit", EDITS)
def test_edit_of_a_builder_applies_once_in_training_and_in_each_evaluation(task_class, edit):
    run, expected_run = start_run(task_class, edit=edit), start_run(EditedTask, edit=edit)
    (repeated,) = run.send_request(messages.Initialize(2, run.pipeline, STEP_COUNT, None))
    run.state = memoryview(repeated.state.content)
    run.restore_state()
    assert_weights_close(run.train_windows(), expected_run.train_windows(before_window=fail_over), 0)
    assert [evaluate_zeros(run) for _ in range(2)] == [evaluate_zeros(expected_run)] * 2


@pytest.mark.parametrize("edit", EDITS)
def test_builder_that_edits_a_module_of_all_instances_is_refused(monkeypatch, edit):
    monkeypatch.setattr(CachingTask, "cached_network", build_network())
    with pytest.raises(TrainerFailedError, match=r"each instance of the Task changes the .*'server\.4"):
        start_run(SharedEditingTask, edit=edit)


def test_task_whose_second_instance_cannot_take_a_step_is_refused(monkeypatch):
    run = start_run(LeaderOnlyTask)
    monkeypatch.setenv("RESOURCE_IS_BUSY", "1")
    with pytest.raises(TrainerFailedError, match=r"cannot be checked: .*the resource is busy"):
        run.train_window(run.batches[:1])


def test_instance_that_trains_takes_only_the_steps_of_the_run(monkeypatch):
    monkeypatch.setattr(torch.nn, "batch_sizes", [], raising=False)
    run = start_run(BatchSizeTask)
    run.train_window(run.batches[:1])
    trained_id = id(run.trainer._engine.model.task)
    assert len(torch.nn.batch_sizes) > 1
    assert [size for task_id, size in torch.nn.batch_sizes if task_id == trained_id] == [
        len(run.batches[0][1])
    ]


def test_edit_of_a_shared_tensor_is_refused(monkeypatch):
    monkeypatch.setattr(CachedWeightTask, "weight", torch.ones_like(build_network()[4].weight))
    with pytest.raises(TrainerFailedError, match=r"changes .*CachedWeightTask\.weight again"):
        start_run(CachedWeightTask)


@functools.cache
def load_pretrained_state():
    return {key: torch.ones_like(tensor) for key, tensor in build_network()[4].state_dict().items()}


class CachedStateTask(SlicingTask):
    def build_server_model(self):
        state = load_pretrained_state()
        if self.config["edit"] == "in_place":
            state["weight"] *= 4
        elif self.config["edit"] == "assignment":
            state["weight"] = 4 * state["weight"]
        else:
            state = state | {"bias": torch.tensor(np.random.default_rng().random(len(state["bias"])))}
        self.network[4].load_state_dict(state)
        return super().build_server_model()


@pytest.mark.parametrize("edit", ["in_place", "assignment"])
def test_edit_of_a_cached_state_dict_is_refused(edit):
    load_pretrained_state.cache_clear()
    with pytest.raises(TrainerFailedError, match=r"changes a cached result\.weight again"):
        start_run(CachedStateTask, edit=edit)


def test_unseeded_initialization_beside_a_cached_state_dict_is_accepted():
    load_pretrained_state.cache_clear()
    assert start_run(CachedStateTask, edit="unseeded").get_weights()["server.4.weight"].eq(1).all()
