"""A Task whose next server-side step blocks, or breaks the device, when a test tells it to."""

import contextlib
import json
import os
import time
from pathlib import Path

import torch

from tests.training.tasks import ConfigurableTask

TASK_NAME = "tests.end_to_end.blocking_task:BlockingTask"


def raise_device_error(*_):
    raise RuntimeError("CUDA error: uncorrectable ECC error encountered")


class BlockingTask(ConfigurableTask):
    def compute_loss(self, outputs, labels):
        """The file at `failing_pids_path` holds the JSON list of failing process ids; null for all."""
        with contextlib.suppress(FileNotFoundError):
            failing_pids = json.loads(Path(self.config["failing_pids_path"]).read_text())
            if failing_pids is None or os.getpid() in failing_pids:
                torch.cpu.synchronize = self.compute_loss = raise_device_error  # The error is sticky.
                raise_device_error()
        return super().compute_loss(outputs, labels)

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
