"""A Task that records which machines compute its shards, and whose first step waits for the workers."""

import os
import sys
import time
from pathlib import Path

from torch import nn

from tests.training.tasks import ConfigurableTask

TASK_NAME = "tests.end_to_end.worker_task:WorkerTask"
MIXING_TASK_NAME = "tests.end_to_end.worker_task:MixingTask"
POLL_INTERVAL_S = 0.1


class WorkerTask(ConfigurableTask):
    def build_server_model(self):
        model = super().build_server_model()
        model.register_forward_hook(self.record_pass)
        return model

    def record_pass(self, *_):
        """Each worker and each replica of a simulation leads a process group."""
        if "shards" in sys.argv:
            with Path(self.config["directory"], "passes.log").open("a") as log_file:
                print(os.getpgrp(), file=log_file)

    def compute_loss(self, outputs, labels):
        while self.count_ready_workers() < self.config["worker_count"]:
            time.sleep(POLL_INTERVAL_S)
        return super().compute_loss(outputs, labels)

    def count_ready_workers(self):
        paths = Path(self.config["directory"], "output", "logs").glob("worker-*.log")
        return sum("ready to compute shards" in path.read_text() for path in paths)


class MixingTask(ConfigurableTask):
    def build_server_model(self):
        return nn.Sequential(super().build_server_model(), nn.Softmax(0))
