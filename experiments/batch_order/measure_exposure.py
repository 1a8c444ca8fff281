"""Solves for the reference task's inputs from the activations of the forward passes that the timing
model schedules."""

from collections import defaultdict

import numpy as np
import torch
from order_model import (
    Network,
    build_reference_population,
    count_categories,
    draw_epoch,
    simulate_epoch,
)
from torch import nn

from gpsl.simulation.samples import SampleGenerator

torch.set_num_threads(1)
STEP_COUNT, FIRST_BATCH = 4000, 1000


def build_model(seed):
    torch.manual_seed(seed)
    return nn.Sequential(
        nn.Linear(128, 32),
        nn.ReLU(),
        nn.Linear(32, 128),
        nn.ReLU(),
        nn.Linear(128, 128),
        nn.ReLU(),
        nn.Linear(128, 14),
    )


def solve_input(sample, versions, dtype):
    """Return the explained share of the squared norm of `sample`. Only positive activations are used."""
    matrices, targets = [], []
    for weight, bias in versions:
        activations = torch.relu(weight @ sample + bias).to(dtype).double()
        matrices.append(weight.double()[activations > 0])
        targets.append((activations - bias.double())[activations > 0])
    matrix, target = torch.cat(matrices), torch.cat(targets)
    left, singular_values, right = torch.linalg.svd(matrix, full_matrices=False)
    ridge = (max(torch.finfo(dtype).eps / 4, 2e-7) / 2) ** 2 * target.square().mean()
    estimate = right.T @ (singular_values / (singular_values**2 + ridge) * (left.T @ target))
    return float(1 - (estimate - sample).square().sum() / sample.square().sum())


if __name__ == "__main__":
    population = build_reference_population()
    generator = SampleGenerator(population.label_mixes, 1)
    clients = draw_epoch(population.sample_counts, population.label_mixes, 256, np.random.default_rng(1))[0][
        :STEP_COUNT
    ]
    quotas, network = count_categories(clients, 900), Network(900, 1, 20_000)
    batches = [
        tuple(
            map(
                torch.from_numpy,
                generator.generate_samples(row.astype(np.int64), np.arange(256) + 256 * index),
            )
        )
        for index, row in enumerate(clients)
    ]
    for options in (
        {},
        {"max_delay": 64},
        {"max_delay": 64, "jitter_s": 0.002},
        {"max_delay": 64, "jitter_s": 0.002, "slack_s": 0.05},
        {"max_delay": 64, "max_forwards": 2},
        {"max_delay": 64, "max_forwards": 3},
    ):
        order, _, forward_log = simulate_epoch(quotas, network, **options)
        model, versions, steps_by_batch = build_model(1), [], defaultdict(list)
        optimizer = torch.optim.Adam(model.parameters(), 1e-3, fused=True)
        for batch in order:
            versions.append((model[0].weight.detach().clone(), model[0].bias.detach().clone()))
            optimizer.zero_grad()
            nn.functional.cross_entropy(model(batches[batch][0]), batches[batch][1]).backward()
            optimizer.step()
        for batch, step in forward_log:
            steps_by_batch[batch].append(step)
        forward_counts = np.array([len(steps_by_batch[batch]) for batch in range(FIRST_BATCH, STEP_COUNT)])
        for dtype in (torch.float32, torch.bfloat16):
            shares = np.array(
                [
                    solve_input(
                        batches[batch][0][0], [versions[step] for step in steps_by_batch[batch]], dtype
                    )
                    for batch in range(FIRST_BATCH, STEP_COUNT)
                ]
            )
            by_count = {
                int(count): round(float(shares[forward_counts == count].mean()), 2)
                for count in np.unique(forward_counts)[:12]
            }
            print(
                options,
                dtype,
                f"mean explained {shares.mean():.3f}, above 0.99: {np.mean(shares > 0.99):.4f}, above "
                f"0.9999: {np.mean(shares > 0.9999):.4f}",
                by_count,
                flush=True,
            )
