"""A Task whose next server-side step blocks when a test tells it to."""

import contextlib
import time
from pathlib import Path

import torch

from tests.training.tasks import ConfigurableTask

TASK_NAME = "tests.end_to_end.blocking_task:BlockingTask"


class BlockingTask(ConfigurableTask):
    def build_scheduler(self, optimizer, total_steps):
        return torch.optim.lr_scheduler.LambdaLR(optimizer, self.block_once)

    def block_once(self, step):
        """The file at `request_path` holds the seconds to block for. Step 0 is the scheduler's creation."""
        if step == 0:
            return 1.0
        path = Path(self.config["request_path"])
        with contextlib.suppress(FileNotFoundError):
            duration_s = float(path.read_text())
            path.unlink()
            time.sleep(duration_s)
        return 1.0
