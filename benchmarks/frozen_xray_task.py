"""`XraySizeTask` with a frozen client half, and the state of 25 million parameters under Adam: 300 MB.

`[task]` also takes `parameter_count` and `buffer_count`, `change_stride` (each step changes one in that many
values), and `step_ms`, for which each server-side step waits, as it would for a GPU.
"""

import time

import torch

from benchmarks.xray_size_task import XraySizeTask

PARAMETER_COUNT = 25_000_000


class FrozenXraySizeTask(XraySizeTask):
    def build_client_model(self):
        return super().build_client_model().requires_grad_(False)

    def build_server_model(self):
        model = super().build_server_model()
        parameter_count = self.config.get("parameter_count", PARAMETER_COUNT)
        model.unused_weight = torch.nn.Parameter(torch.randn(parameter_count))
        model.moments = torch.randn(self.config.get("buffer_count", 2 * parameter_count))
        model.change_stride = self.config.get("change_stride", model.change_stride)
        return model

    def compute_loss(self, outputs, labels):
        time.sleep(self.config.get("step_ms", 0) / 1000)
        return super().compute_loss(outputs, labels)
