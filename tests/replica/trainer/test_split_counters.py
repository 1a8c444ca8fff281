"""After `split_model`, no step commits once a counter of the model changes the code before the cut."""

import pytest
import torch

from tests.model.split_models import MODEL_CLASSES, TASK_NAME, Plain
from tests.replica.trainer.test_trainer import SplitRun, TrainerFailedError

UNCHANGED_STEP_COUNT = 9


class CountingModel(Plain):
    unchanged_call_count = UNCHANGED_STEP_COUNT

    def forward(self, inputs):
        self.call_count += 1
        return super().forward(inputs * 2 if self.call_count > self.unchanged_call_count else inputs)


class LateUnfreezing(Plain):
    def __init__(self):
        super().__init__()
        self.progress = {"step": 0}

    def forward(self, inputs):
        with torch.set_grad_enabled(self.progress["step"] >= UNCHANGED_STEP_COUNT):
            features = self.body(inputs)
        self.progress["step"] += 1
        return self.head(features)


class PeriodicScale(Plain):
    def __init__(self):
        super().__init__()
        self.register_buffer("step", torch.ones((), dtype=torch.int64), persistent=False)

    def forward(self, inputs):
        features = self.body(inputs if self.step % (UNCHANGED_STEP_COUNT + 1) else inputs * 2)
        self.step += 1
        return self.head(features)


@pytest.mark.parametrize("model_class", [CountingModel, LateUnfreezing, PeriodicScale])
def test_leader_refuses_the_first_step_that_differs(monkeypatch, model_class):
    monkeypatch.setitem(MODEL_CLASSES, "counting", model_class)
    run = SplitRun({"model": "counting"}, task_name=TASK_NAME)
    with pytest.raises(TrainerFailedError, match=r"the code before 'body\.1' depends on state"):
        run.train_windows()
    assert run.completed_steps == UNCHANGED_STEP_COUNT
