"""The pipeline's update rule for any Task, in one process. At 1 x 1 it is ordinary training."""

import copy
import warnings
from collections import deque
from collections.abc import Iterator

import torch
from torch import nn

from gpsl.settings import PipelineSettings
from gpsl.training.task import Task

Batches = Iterator[tuple[torch.Tensor, torch.Tensor]]

# The client-side scheduler advances at every step, its optimizer only at the end of a window.
warnings.filterwarnings("ignore", r"Detected call of `lr_scheduler.step\(\)` before")


def train_split_model(
    task: Task, batches: Batches, pipeline: PipelineSettings, total_steps: int, seed: int
) -> nn.Sequential:
    """Return the trained client-side and server-side halves. Windows ignore epoch boundaries."""
    torch.manual_seed(seed)
    task.pipeline = pipeline
    client, server = task.build_client_model(), task.build_server_model()
    client_optimizer = task.build_client_optimizer(client.parameters())
    server_optimizer = task.build_optimizer(server.parameters())
    client_scheduler = task.build_scheduler(client_optimizer, total_steps)
    server_scheduler = task.build_scheduler(server_optimizer, total_steps)
    versions = deque([copy.deepcopy(client)], maxlen=pipeline.pipeline_depth)
    completed_steps = 0
    while completed_steps < total_steps:
        window_steps = min(pipeline.get_window_steps(completed_steps), total_steps - completed_steps)
        stale_client = versions[0]
        stale_client.zero_grad()
        for index in range(window_steps):
            inputs, labels = next(batches)
            server_optimizer.zero_grad()
            task.compute_loss(server(stale_client(inputs)), labels).backward()
            server_optimizer.step()
            if index == window_steps - 1:
                for parameter, source in zip(client.parameters(), stale_client.parameters(), strict=True):
                    parameter.grad = source.grad / window_steps
                apply_scaled_step(client_optimizer, window_steps**pipeline.client_lr_power)
            for scheduler in (client_scheduler, server_scheduler):
                if scheduler is not None:
                    scheduler.step()
        versions.append(copy.deepcopy(client))
        completed_steps += window_steps
    return nn.Sequential(client, server).eval()


def apply_scaled_step(optimizer: torch.optim.Optimizer, lr_factor: float) -> None:
    """Take one step with every learning rate multiplied by `lr_factor`, then restore the rates."""
    learning_rates = [group["lr"] for group in optimizer.param_groups]
    for group in optimizer.param_groups:
        group["lr"] *= lr_factor
    optimizer.step()
    for group, learning_rate in zip(optimizer.param_groups, learning_rates, strict=True):
        group["lr"] = learning_rate
