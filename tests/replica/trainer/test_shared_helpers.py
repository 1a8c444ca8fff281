"""A step may change nothing that the client half holds, whichever method, alias or hook makes the change."""

import pytest
import torch
from torch import nn

from tests.replica.trainer.test_trainer import TrainerFailedError
from tests.training.tasks import CUT, FEATURES, ConfigurableTask
from tests.training.test_late_changes import build_run

CHANGE_STEP = 10
global_step = 0


class Schedule:
    def __init__(self):
        self.step, self.history, self.entries, self.tensor = 0, [0], {"step": 0}, torch.zeros(())

    def get_factor(self):
        return 1 + self.step + self.history[-1] + self.entries["step"] + self.tensor + global_step

    def set_attribute(self, step):
        self.step = max(self.step, step)

    def append_through_alias(self, step):
        history = self.history
        history.append(step)

    def set_entry(self, step):
        self.entries["step"] = step

    def fill_tensor(self, step):
        self.tensor.fill_(step)

    def set_global(self, step):
        global global_step
        global_step = step


class ScaledLayer(nn.Linear):
    def forward(self, inputs):
        return super().forward(inputs) * self.schedule.get_factor()


class SharedScheduleTask(ConfigurableTask):
    def __init__(self):
        super().__init__()
        self.schedule, self.step_count = Schedule(), 0

    def build_client_model(self):
        if self.config["reader"] == "forward":
            self.layer = ScaledLayer(FEATURES, CUT)
            self.layer.schedule = self.schedule
        else:
            self.layer = nn.Linear(FEATURES, CUT)
            self.register_hook("client hook")
        return self.layer

    def build_server_model(self):
        self.register_hook("server hook")
        return super().build_server_model()

    def register_hook(self, reader):
        schedule = self.schedule
        if self.config["reader"] == reader:
            self.layer.weight.register_hook(lambda gradient: gradient * schedule.get_factor())

    def compute_loss(self, outputs, labels):
        self.step_count += 1
        if self.step_count >= CHANGE_STEP:
            getattr(self.schedule, self.config["method"])(self.step_count)
        return super().compute_loss(outputs, labels)


@pytest.mark.parametrize("reader", ["forward", "client hook"])
@pytest.mark.parametrize(
    "method", ["set_attribute", "append_through_alias", "set_entry", "fill_tensor", "set_global"]
)
def test_step_that_changes_a_shared_helper_does_not_commit(monkeypatch, method, reader):
    monkeypatch.setitem(globals(), "global_step", 0)
    run = build_run(SharedScheduleTask, method=method, reader=reader)
    with pytest.raises(TrainerFailedError, match=r"a step changed \S*(step|history|tensor)"):
        run.train_windows()
    assert run.completed_steps == CHANGE_STEP - 1


def test_gradient_hook_that_the_server_builder_adds_to_the_client_half_is_refused():
    with pytest.raises(TrainerFailedError, match="hook"):
        build_run(SharedScheduleTask, method="set_attribute", reader="server hook")
