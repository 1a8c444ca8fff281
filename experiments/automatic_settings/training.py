"""The pipeline's update rule for any Task, in one process. At 1 x 1 it is ordinary training."""

import copy
import warnings
from collections import deque
from collections.abc import Iterator

import torch
from torch import nn

from gpsl.settings import PipelineSettings
from gpsl.trainer.halves import SplitModel

Batches = Iterator[tuple[torch.Tensor, torch.Tensor]]

# The client-side scheduler advances at every step, its optimizer only at the end of a window.
warnings.filterwarnings("ignore", r"Detected call of `lr_scheduler.step\(\)` before")


def iterate_window_lengths(
    pipeline: PipelineSettings, total_steps: int, pool_size: int, batch_size: int
) -> Iterator[int]:
    """Yield the lengths of an undisturbed run's windows. A step that spans two epochs is its own window."""
    completed_steps = 0
    while completed_steps < total_steps:
        epoch_steps_left = max(1, (pool_size - completed_steps * batch_size % pool_size) // batch_size)
        length = min(
            pipeline.get_window_steps(completed_steps), epoch_steps_left, total_steps - completed_steps
        )
        yield length
        completed_steps += length


class SpikeClipper:
    """Limits a window's gradient norm to `ratio` times its moving average. The engine does not do this.

    It allows SGD windows of twice the length, but adds training state: see journal/automatic-settings.md.
    """

    def __init__(self, ratio: float) -> None:
        self._ratio = ratio
        self._average_norm = 0.0

    def clip_gradient(self, gradient: torch.Tensor, window_steps: int) -> torch.Tensor:
        norm = gradient.norm().item()
        self._average_norm = self._average_norm or norm
        scale = max(1 / window_steps, min(1.0, self._ratio * self._average_norm / (norm + 1e-20)))
        self._average_norm = 0.8 * self._average_norm + 0.2 * norm * scale
        return gradient * scale


def train_split_model(
    model: SplitModel, batches: Batches, window_lengths: Iterator[int], clipper: SpikeClipper | None
) -> nn.Sequential:
    """Train `model`, whose optimizers are built, with its own client-side update; return both halves."""
    client, server = model.client, model.server
    versions = deque([copy.deepcopy(client.model)], maxlen=model.task.pipeline.pipeline_depth)
    for window_steps in window_lengths:
        stale_client = versions[0]
        stale_client.zero_grad()
        for _ in range(window_steps):
            inputs, labels = next(batches)
            server.optimizer.zero_grad()
            model.task.compute_loss(server.model(stale_client(inputs)), labels).backward()
            server.optimizer.step()
            server.advance_scheduler(1)
        gradient = torch.cat([parameter.grad.flatten() for parameter in stale_client.parameters()])
        gradient /= window_steps
        if clipper:
            gradient = clipper.clip_gradient(gradient, window_steps)
        model.step_client_optimizer(gradient, window_steps)
        versions.append(copy.deepcopy(client.model))
    return nn.Sequential(client.model, server.model).eval()
