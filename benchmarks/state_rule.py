"""Measures the CPU time that the rule for a Task's state adds to a restore and to each commit.

Run `python -m benchmarks.state_rule`.
"""

import time
from collections.abc import Iterable
from typing import Any

import torch
from torch import nn

import gpsl
from gpsl.model.loading import load_task
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.settings import PipelineSettings, RunSettings, TrainingSettings

COMMIT_COUNT = 200
CONFIGS = {
    "tiny": {"width": 8, "layers": 0, "teacher_layers": 0},
    "1 GB of weights": {"width": 1024, "layers": 20, "teacher_layers": 0},
    "1 GB constant teacher": {"width": 1024, "layers": 0, "teacher_layers": 20},
}


class CountingTask(gpsl.Task):
    def __init__(self) -> None:
        self.step, self.teacher = 0, self.build_encoder(self.config["teacher_layers"])

    def build_encoder(self, layer_count: int) -> nn.Module:
        width = self.config["width"]
        layers = (nn.TransformerEncoderLayer(width, 8, 4 * width) for _ in range(layer_count))
        return nn.Sequential(*layers, nn.Linear(width, 2))

    def build_client_model(self) -> nn.Module:
        return nn.Linear(8, self.config["width"])

    def build_server_model(self) -> nn.Module:
        return self.build_encoder(self.config["layers"])

    def build_optimizer(self, parameters: Iterable[nn.Parameter]) -> torch.optim.Optimizer:
        return torch.optim.Adam(parameters)

    def compute_loss(self, outputs: Any, labels: torch.Tensor) -> torch.Tensor:
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client: gpsl.ClientContext) -> Any:
        return torch.utils.data.TensorDataset(torch.zeros(1, 8), torch.zeros(1, dtype=torch.int64))


def main() -> None:
    torch.set_num_threads(1)
    for name, config in CONFIGS.items():
        task: Any = load_task(
            RunSettings(TrainingSettings(task="benchmarks.state_rule:CountingTask"), task=config)
        )
        model = SplitModel(task, 0, torch.device("cpu"))
        model.reset_optimizers(PipelineSettings(), 1)
        started_at = time.thread_time()
        model.reset_optimizers(PipelineSettings(), 1)
        restored_at = time.thread_time()
        for _ in range(COMMIT_COUNT):
            task.step += 1
            model.state.save_values()
        commit_ms = 1000 * (time.thread_time() - restored_at) / COMMIT_COUNT
        print(f"{name}: {1000 * (restored_at - started_at):.1f} ms a restore, {commit_ms:.3f} ms a commit")


if __name__ == "__main__":
    main()
