"""Wrapped optimizers, special buffers and container types behave as in plain PyTorch through a restore."""

import copy
import os
from collections import OrderedDict, defaultdict, namedtuple

import pytest
import torch
from torch import nn

from gpsl.replica.messages import trainer_messages as messages
from gpsl.settings import RateChange
from tests.replica.trainer.test_trainer import DIGEST, STEP_COUNT, SplitRun, TrainerFailedError, fail_over
from tests.training.reference import assert_weights_close
from tests.training.tasks import ConfigurableTask

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of")

Record = namedtuple("Record", ["step", "shape"])


def build_run(task_class, **config):
    return SplitRun(config, task_name=f"{__name__}:{task_class.__name__}")


class WrappingOptimizer(torch.optim.Optimizer):
    def __init__(self, inner, relinks_groups):
        self.optimizers, self.relinks_groups = [inner], relinks_groups
        super().__init__(inner.param_groups, {})

    def step(self):
        self.optimizers[0].step()

    def state_dict(self):
        return {"inner": self.optimizers[0].state_dict()}

    def load_state_dict(self, state):
        self.optimizers[0].load_state_dict(state["inner"])
        if self.relinks_groups:
            self.param_groups = list(self.optimizers[0].param_groups)


class WrappingTask(ConfigurableTask):
    def build_optimizer(self, parameters):
        return WrappingOptimizer(super().build_optimizer(parameters), self.config["relinks_groups"])


@pytest.mark.parametrize("scheduler", ["constant", "multi_step"])
@pytest.mark.parametrize("relinks_groups", [False, True])
def test_wrapped_optimizer_follows_its_scheduler_and_a_continuation(scheduler, relinks_groups):
    def continue_run(run):
        if run.completed_steps == 5:
            plan = messages.RunPlan(run.pipeline, 24, run.layout, 3.0, RateChange(5, STEP_COUNT, 1.0))
            run.send_request(messages.Restore(run.attempt, plan, DIGEST))

    config = {"optimizer": "momentum", "scheduler": scheduler, "relinks_groups": relinks_groups}
    runs = build_run(WrappingTask, **config), SplitRun(config)
    assert_weights_close(*(run.train_windows(before_window=continue_run) for run in runs))


class BufferTask(ConfigurableTask):
    step = 0

    def build_server_model(self):
        self.model = nn.Sequential(super().build_server_model())
        self.model.register_buffer("values", torch.zeros(1))
        return self.model

    def compute_loss(self, outputs, labels):
        self.step += 1
        if self.step > 5:
            self.model.values.resize_(self.step * 100).fill_(float(self.config["value"]))
        return super().compute_loss(outputs, labels)


def test_buffer_may_be_resized_and_become_a_mask():
    weights = build_run(BufferTask, value="-inf").train_windows(before_window=fail_over)
    assert len(weights["server.values"]) == STEP_COUNT * 100


def test_buffer_that_overflows_does_not_commit():
    run = build_run(BufferTask, value="inf")
    with pytest.raises(TrainerFailedError, match="not finite"):
        run.train_windows()
    assert run.completed_steps == 5


class HistoryTask(ConfigurableTask):
    def __init__(self):
        super().__init__()
        self.nested = defaultdict(lambda: defaultdict(lambda: defaultdict(list)))
        self.counts, self.records = {"steps": defaultdict(lambda: 1)}, [Record(0, torch.Size())]

    def compute_loss(self, outputs, labels):
        step = self.records[-1].step + min(1, self.records[-1].shape.numel())
        self.records.append(Record(step, outputs.shape))
        self.nested["loss"][step // 3][step].append(step)
        self.counts["steps"][step] += 1
        self.recent = getattr(self, "recent", None) or OrderedDict(a=1, b=2)
        self.recent.move_to_end(next(iter(self.recent)))
        return super().compute_loss(outputs, labels) * next(iter(self.recent.values()))


@pytest.mark.parametrize("restore", [fail_over, SplitRun.restore_state])
def test_containers_keep_their_types(restore):
    weights = build_run(HistoryTask).train_windows(before_window=restore)
    assert_weights_close(weights, build_run(HistoryTask).train_windows(), 0)


class LazyTask(ConfigurableTask):
    reference = None

    def build_server_model(self):
        self.model = super().build_server_model()
        return self.model

    def compute_loss(self, outputs, labels):
        if self.reference is None and self.config["kind"] == "descriptor":
            self.reference = os.open(self.config["path"], os.O_WRONLY | os.O_CREAT)
        elif self.reference is None:
            is_copy = self.config["kind"] == "copy"
            self.reference = copy.deepcopy(self.model) if is_copy else super().build_server_model()
        return super().compute_loss(outputs, labels)


@pytest.mark.parametrize(("kind", "message"), [("copy", "Sequential"), ("descriptor", "FileDescriptor")])
def test_value_that_a_new_leader_would_create_differently_is_refused(kind, message, tmp_path):
    run = build_run(LazyTask, kind=kind, path=str(tmp_path / "log"), learning_rate=1e-5)
    with pytest.raises(TrainerFailedError, match=f"self.reference.*{message}"):
        run.train_windows()
    assert run.completed_steps == 0
