"""A Task whose trial fails in the window `failing_window` of its `[task]` table."""

import numpy as np
from torch.utils.data import Subset

from gpsl.replica.trainer.engine import TrainingEngine
from gpsl.settings import WindowSchedule
from tests.training.tasks import ConfigurableTask

TASK_NAME = "tests.end_to_end.abandoning_task:AbandoningTask"
REASON = "injected failure of the trial"
GENERATOR = np.random.default_rng(7)
"""The generator outlives the abandoned run, whose draws must not affect the next one."""
_update_client_half = TrainingEngine.update_client_half


def update_client_half(engine, window, gradients):
    schedule = _update_client_half(engine, window, gradients)
    if engine.plan.pipeline.trial and window.number == engine.model.task.config.get("failing_window"):
        return WindowSchedule(1, 1, reason=REASON, abandons_run=True)
    return schedule


class AbandoningTask(ConfigurableTask):
    def __init__(self):
        super().__init__()
        self.step_count = 0
        TrainingEngine.update_client_half = update_client_half

    def compute_loss(self, outputs, labels):
        self.step_count += 1
        return super().compute_loss(outputs, labels) * min(1, self.step_count / 20)

    def load_dataset(self, client):
        dataset = super().load_dataset(client)
        return Subset(dataset, GENERATOR.permutation(len(dataset)).tolist())
