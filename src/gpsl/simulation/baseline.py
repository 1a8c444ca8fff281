"""Centralized training of the synthetic task in plain PyTorch: the reference for accuracy."""

from collections.abc import Iterator

import numpy as np
import torch
from torch import nn

from gpsl.simulation.seeding import Stream, build_rng
from gpsl.simulation.synthetic import SyntheticTask


def iterate_pooled_batches(
    task: SyntheticTask, batch_size: int, total_steps: int, seed: int
) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
    """Yield `total_steps` batches, uniform over the pool and without replacement within each epoch."""
    rng = build_rng(seed, Stream.BASELINE)
    offsets = np.concatenate([[0], task.population.sample_counts.cumsum()])
    pool_size = int(offsets[-1])
    pending = np.empty(0, dtype=np.int64)
    for step in range(total_steps):
        while len(pending) < batch_size:
            draw_count = min(pool_size, (total_steps - step) * batch_size - len(pending))
            pending = np.concatenate([pending, rng.choice(pool_size, draw_count, replace=False)])
        positions, pending = pending[:batch_size], pending[batch_size:]
        clients = offsets.searchsorted(positions, "right") - 1
        inputs, labels = task.generator.generate_samples(clients, positions - offsets[clients])
        yield torch.from_numpy(inputs), torch.from_numpy(labels)


def train_centralized(
    task: SyntheticTask, batch_size: int, total_steps: int, seed: int
) -> tuple[nn.Module, nn.Module]:
    return train_on_batches(
        task, iterate_pooled_batches(task, batch_size, total_steps, seed), total_steps, seed
    )


def train_on_batches(
    task: SyntheticTask, batches: Iterator[tuple[torch.Tensor, torch.Tensor]], total_steps: int, seed: int
) -> tuple[nn.Module, nn.Module]:
    """Train the unsplit model with `task.build_optimizer`; return its client-side and server-side halves."""
    with torch.random.fork_rng(devices=[]):
        torch.manual_seed(seed)
        client_model, server_model = task.build_client_model(), task.build_server_model()
        model = nn.Sequential(client_model, server_model)
        optimizer = task.build_optimizer(model.parameters())
        scheduler = task.build_scheduler(optimizer, total_steps)
        for inputs, labels in batches:
            optimizer.zero_grad()
            task.compute_loss(model(inputs), labels).backward()
            optimizer.step()
            scheduler.step()
    return client_model, server_model
