"""The tasks of the accuracy studies, each with its batches and its held-out evaluation."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
import torch
from torch import nn

from examples.fashion_mnist.fashion_task import PIXEL_MEAN, PIXEL_STD, FashionTask, ImageDataset, read_split
from experiments.automatic_settings.training import Batches
from gpsl.model.task import ClientContext, Task
from gpsl.sampling import iterate_batches
from gpsl.settings import load_toml
from gpsl.simulation.baseline import iterate_pooled_batches
from gpsl.simulation.synthetic import SyntheticTask, build_task_config, evaluate_accuracy
from gpsl.simulation.workload import Workload

BATCH_SIZE = 256
FASHION_CLIENT_SAMPLES = 460
REFERENCE_WORKLOAD = Path(__file__).parents[2] / "workloads/reference.toml"

TaskType = TypeVar("TaskType", bound=Task)


@dataclass(frozen=True)
class Problem:
    task: Task
    sample_counts: np.ndarray
    batches: Batches
    evaluate_model: Callable[[nn.Sequential], dict[str, float]]


def build_task(task_class: type[TaskType], config: dict[str, Any]) -> TaskType:
    return type(task_class.__name__, (task_class,), {"config": config})()


def build_problem(name: str, optimizer: str, learning_rate: float | None, steps: int, seed: int) -> Problem:
    if name.startswith("fashion"):
        task = build_task(FashionTask, {"optimizer": optimizer, "learning_rate": learning_rate})
        contexts = [ClientContext(str(index), sample_count=FASHION_CLIENT_SAMPLES) for index in range(128)]
        shards = [task.load_dataset(context) for context in contexts]
        counts = np.array([len(shard) for shard in shards])
        batches = iterate_global_batches(shards, steps, seed)
        if name == "fashion-augmented":  # It stands for a large data set, so the run is one epoch.
            batches, counts = augment_batches(batches, seed), counts * steps
        return Problem(task, counts, batches, lambda model: evaluate_fashion_model(task, model))
    workload = load_toml(REFERENCE_WORKLOAD, Workload, [f"training.seed={seed}"])
    task = build_task(SyntheticTask, build_task_config(workload))
    if optimizer == "sgd":
        task.build_optimizer = lambda parameters: torch.optim.SGD(parameters, learning_rate or 0.03, 0.9)
    elif learning_rate:
        task.build_optimizer = lambda parameters: torch.optim.Adam(parameters, learning_rate, fused=True)
    batches = iterate_pooled_batches(task, BATCH_SIZE, steps, seed)
    return Problem(
        task, task.population.sample_counts, batches, lambda model: evaluate_accuracy(task, *model)
    )


def pool_shards(shards: list[ImageDataset]) -> tuple[ImageDataset, np.ndarray]:
    """Return the concatenated shards and the offset of each."""
    counts = np.array([len(shard) for shard in shards])
    images = np.concatenate([shard.images for shard in shards])
    return ImageDataset(images, np.concatenate([shard.labels for shard in shards])), counts.cumsum() - counts


def iterate_global_batches(shards: list[ImageDataset], steps: int, seed: int) -> Batches:
    """Yield the batches of gpsl's sampler; an epoch has at least one step, so `steps` epochs suffice."""
    pool, offsets = pool_shards(shards)
    for batch in iterate_batches([len(shard) for shard in shards], BATCH_SIZE, steps, seed):
        yield pool.load_batch(offsets[batch.clients] + batch.indices)


def augment_batches(batches: Batches, seed: int) -> Batches:
    """Shift each group of 8 images by up to 2 pixels, and mirror half of the groups."""
    generator = torch.Generator().manual_seed(seed)
    for inputs, labels in batches:
        groups = nn.functional.pad(inputs, (2, 2, 2, 2), value=-PIXEL_MEAN / PIXEL_STD).chunk(32)
        draws = (torch.randint(10, (32, 3), generator=generator) % torch.tensor([5, 5, 2])).tolist()
        crops = []
        for group, (top, left, is_mirrored) in zip(groups, draws, strict=True):
            crop = group[..., top : top + 28, left : left + 28]
            crops.append(crop.flip(-1) if is_mirrored else crop)
        yield torch.cat(crops), labels


@torch.no_grad()
def evaluate_fashion_model(task: FashionTask, model: nn.Module) -> dict[str, float]:
    """Return the accuracy and the loss on all 10,000 test images."""
    test_set = ImageDataset(*read_split(Path(task.options.data_dir), "t10k"))
    inputs, labels = test_set.load_batch(np.arange(len(test_set)))
    outputs = torch.cat([model(chunk) for chunk in inputs.split(500)])
    return task.compute_metrics(outputs, labels) | {"loss": task.compute_loss(outputs, labels).item()}
