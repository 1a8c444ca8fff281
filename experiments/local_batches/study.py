"""Compares global sampling with fixed local batch sizes on Fashion-MNIST, 128 clients with two classes each.

Training is synchronous, so a sampler is only a sequence of batches over the pooled data. Prints one JSON
line per seed.
"""

import argparse
import json
from itertools import islice
from pathlib import Path

import numpy as np
import torch

from examples.fashion_mnist.fashion_task import ImageDataset, partition_samples, read_split
from gpsl.model.loading import load_task
from gpsl.sampling import iterate_batches
from gpsl.settings import RunSettings, TrainingSettings

TASK_NAME = "examples.fashion_mnist.fashion_task:FashionTask"
BATCH_SIZE = 256
CLIENT_COUNT = 128
SIZE_SIGMAS = {"equal": 0.0, "unequal": 1.5}
SAMPLERS = ("centralized", "global", "fixed-2", "fixed-16", "fixed-2-cycling", "proportional")

Shards = list[np.ndarray]


def build_local_epoch(shards: Shards, local_sizes: np.ndarray, rng: np.random.Generator) -> list[np.ndarray]:
    """Every client contributes its local batch size until it is exhausted; later batches are smaller."""
    samples = np.concatenate([rng.permutation(shard) for shard in shards])
    steps = np.concatenate(
        [np.arange(len(shard)) // size for shard, size in zip(shards, local_sizes, strict=True)]
    )
    return np.split(samples[np.argsort(steps, kind="stable")], np.bincount(steps).cumsum()[:-1])


def build_batches(sampler: str, shards: Shards, epochs: int, seed: int) -> list[np.ndarray]:
    """Return the run's batches as indices into the training set."""
    rng = np.random.default_rng(seed)
    pool, counts = np.concatenate(shards), np.array([len(shard) for shard in shards])
    step_count = epochs * len(pool) // BATCH_SIZE
    if sampler == "centralized":
        order = np.concatenate([rng.permutation(pool) for _ in range(epochs)])
        return np.split(order[: step_count * BATCH_SIZE], step_count)
    if sampler == "global":
        offsets = counts.cumsum() - counts
        batches = islice(iterate_batches(counts, BATCH_SIZE, epochs, seed), step_count)
        return [pool[offsets[batch.clients] + batch.indices] for batch in batches]
    if sampler == "fixed-2-cycling":  # An exhausted client reshuffles and starts again.
        length = 2 * step_count
        orders = [
            np.concatenate([rng.permutation(shard) for _ in range(-(-length // len(shard)))])[:length]
            for shard in shards
        ]
        return list(np.hstack([order.reshape(step_count, 2) for order in orders]))
    if sampler == "proportional":
        local_sizes = np.ceil(BATCH_SIZE * counts / len(pool)).astype(int)
    else:
        local_sizes = np.full(len(shards), int(sampler.removeprefix("fixed-")))
    return [batch for _ in range(epochs) for batch in build_local_epoch(shards, local_sizes, rng)]


@torch.no_grad()
def compute_accuracy(model: torch.nn.Module, dataset: ImageDataset) -> float:
    inputs, labels = dataset.load_batch(np.arange(len(dataset)))
    predictions = torch.cat([model(chunk).argmax(1) for chunk in inputs.split(500)])
    return (predictions == labels).float().mean().item()


def run_study(sampler: str, sizes: str, optimizer_name: str, epochs: int, seed: int) -> dict:
    task = load_task(RunSettings(TrainingSettings(task=TASK_NAME), task={"optimizer": optimizer_name}))
    dataset = ImageDataset(*read_split(Path(task.options.data_dir), "train"))
    test_set = ImageDataset(*read_split(Path(task.options.data_dir), "t10k"))
    weights = np.random.default_rng(seed).lognormal(0, SIZE_SIGMAS[sizes], CLIENT_COUNT)
    shards = [shard for shard in partition_samples(dataset.labels, weights) if len(shard)]
    batches = build_batches(sampler, shards, epochs, seed)

    torch.manual_seed(seed)
    model = torch.nn.Sequential(task.build_client_model(), task.build_server_model())
    optimizer = task.build_optimizer(model.parameters())
    scheduler = task.build_scheduler(optimizer, len(batches))
    evaluation_steps = {len(batches) * (epoch + 1) // epochs for epoch in range(epochs)}
    accuracies = []
    for step, indices in enumerate(batches, 1):
        inputs, labels = dataset.load_batch(indices)
        optimizer.zero_grad()
        task.compute_loss(model(inputs), labels).backward()
        optimizer.step()
        scheduler.step()
        if step in evaluation_steps:
            accuracies.append(round(compute_accuracy(model, test_set), 4))
    return {
        "sampler": sampler,
        "sizes": sizes,
        "optimizer": optimizer_name,
        "seed": seed,
        "client_size_range": [min(map(len, shards)), max(map(len, shards))],
        "batch_size_range": [min(map(len, batches)), max(map(len, batches))],
        "steps": len(batches),
        "epoch_accuracies": accuracies,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sampler", choices=SAMPLERS)
    parser.add_argument("sizes", choices=SIZE_SIGMAS)
    parser.add_argument("optimizer", choices=["adam", "sgd"])
    parser.add_argument("--epochs", type=int, default=10)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    options = parser.parse_args()
    torch.set_num_threads(1)
    for seed in options.seeds:
        record = run_study(options.sampler, options.sizes, options.optimizer, options.epochs, seed)
        print(json.dumps(record), flush=True)


if __name__ == "__main__":
    main()
