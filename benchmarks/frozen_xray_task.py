"""`XraySizeTask` with a frozen client half, and the state of 25 million parameters under Adam: 300 MB.

`[task]` also takes `step_ms`, for which each server-side step waits, as it would for a GPU.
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
        model.unused_weight = torch.nn.Parameter(torch.randn(PARAMETER_COUNT))
        model.moments = torch.randn(2 * PARAMETER_COUNT)
        return model

    def compute_loss(self, outputs, labels):
        time.sleep(self.config.get("step_ms", 0) / 1000)
        return super().compute_loss(outputs, labels)
