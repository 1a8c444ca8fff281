"""A small CNN on Fashion-MNIST, split so that every client holds two of the ten classes."""

import gzip
from collections.abc import Iterable
from functools import cache
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import numpy as np
import torch
from torch import nn
from torch.optim.lr_scheduler import CosineAnnealingLR, LRScheduler
from torch.utils.data import Dataset

from gpsl.errors import ConfigurationError
from gpsl.model.task import ClientContext, Task

CLASS_COUNT = 10
PIXEL_MEAN, PIXEL_STD = 0.29, 0.35
DEFAULT_LEARNING_RATES = {"adam": 1e-3, "sgd": 0.03}


class FashionConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The `[task]` table."""

    optimizer: Literal["adam", "sgd"] = "adam"
    learning_rate: Annotated[float, msgspec.Meta(gt=0)] | None = None
    client_count: Annotated[int, msgspec.Meta(ge=5, le=1000)] = 128
    data_dir: str = "/usr/share/datasets/fashion-mnist"


@cache
def read_split(data_dir: Path, split: str) -> tuple[np.ndarray, np.ndarray]:
    """Return the uint8 images and the labels of `split`, which is "train" or "t10k"."""
    try:
        image_bytes = gzip.decompress((data_dir / f"{split}-images-idx3-ubyte.gz").read_bytes())
        label_bytes = gzip.decompress((data_dir / f"{split}-labels-idx1-ubyte.gz").read_bytes())
    except (OSError, EOFError) as error:
        raise ConfigurationError(
            f"cannot read Fashion-MNIST from task.data_dir = {data_dir} ({error}); install the Debian "
            "package dataset-fashion-mnist, or set task.data_dir to a directory with the four .gz files"
        ) from error
    images = np.frombuffer(image_bytes, np.uint8, offset=16).reshape(-1, 1, 28, 28)
    return images, np.frombuffer(label_bytes, np.uint8, offset=8).astype(np.int64)


def assign_classes(client_count: int) -> np.ndarray:
    """Return two distinct classes per client, cycling through the pairs so that classes are balanced."""
    clients = np.arange(client_count)
    first_classes = clients % CLASS_COUNT
    offsets = 1 + clients // CLASS_COUNT % (CLASS_COUNT - 1)
    return np.stack([first_classes, (first_classes + offsets) % CLASS_COUNT], axis=1)


def partition_samples(labels: np.ndarray, client_weights: np.ndarray) -> list[np.ndarray]:
    """Return each client's sample indices. A class is divided among its holders in proportion to weight."""
    client_classes = assign_classes(len(client_weights))
    shards: list[list[np.ndarray]] = [[] for _ in client_weights]
    for label in range(CLASS_COUNT):
        holders = np.flatnonzero((client_classes == label).any(axis=1))
        samples = np.flatnonzero(labels == label)
        boundaries = np.cumsum(client_weights[holders]) / client_weights[holders].sum() * len(samples)
        for holder, shard in zip(holders, np.split(samples, boundaries[:-1].astype(int)), strict=True):
            shards[holder].append(shard)
    return [np.sort(np.concatenate(client_shards)) for client_shards in shards]


class ImageDataset(Dataset[tuple[torch.Tensor, torch.Tensor]]):
    """Normalizes uint8 images as they are loaded."""

    stores_samples = False  # Each load creates new tensors, so the client need not repeat it.

    def __init__(self, images: np.ndarray, labels: np.ndarray) -> None:
        self.images, self.labels = images, labels

    def __len__(self) -> int:
        return len(self.labels)

    def __getitem__(self, index: int) -> tuple[torch.Tensor, torch.Tensor]:
        inputs, labels = self.load_batch(np.array([index]))
        return inputs[0], labels[0]

    def load_batch(self, indices: np.ndarray) -> tuple[torch.Tensor, torch.Tensor]:
        inputs = (torch.from_numpy(self.images[indices]) / 255 - PIXEL_MEAN) / PIXEL_STD
        return inputs, torch.from_numpy(self.labels[indices])


class FashionTask(Task):
    """Two convolutions on the client; one convolution and two linear layers on the server."""

    def __init__(self) -> None:
        try:
            self.options = msgspec.convert(self.config, FashionConfig)
        except msgspec.ValidationError as error:
            raise ConfigurationError(f"invalid [task] table: {error}") from error

    def build_client_model(self) -> nn.Module:
        return nn.Sequential(nn.Conv2d(1, 16, 3, 2, 1), nn.ReLU(), nn.Conv2d(16, 8, 3, 2, 1), nn.ReLU())

    def build_server_model(self) -> nn.Module:
        return nn.Sequential(
            nn.Conv2d(8, 32, 3, 1, 1),
            nn.ReLU(),
            nn.Flatten(),
            nn.Linear(32 * 7 * 7, 128),
            nn.ReLU(),
            nn.Linear(128, CLASS_COUNT),
        )

    def build_optimizer(self, parameters: Iterable[nn.Parameter]) -> torch.optim.Optimizer:
        learning_rate = self.options.learning_rate or DEFAULT_LEARNING_RATES[self.options.optimizer]
        if self.options.optimizer == "adam":
            return torch.optim.Adam(parameters, learning_rate, fused=True)
        return torch.optim.SGD(parameters, learning_rate, momentum=0.9)

    def build_scheduler(self, optimizer: torch.optim.Optimizer, total_steps: int) -> LRScheduler:
        return CosineAnnealingLR(optimizer, total_steps)

    def compute_loss(self, outputs: torch.Tensor, labels: torch.Tensor) -> torch.Tensor:
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client: ClientContext) -> ImageDataset:
        return self._load_shard("train", client.client_id, client.sample_count)

    def load_validation_dataset(self, client: ClientContext) -> ImageDataset:
        return self._load_shard("t10k", client.client_id, None)

    def _load_shard(self, split: str, client_id: str, sample_count: int | None) -> ImageDataset:
        client_count = self.options.client_count
        if not client_id.isdecimal() or int(client_id) >= client_count:
            raise ConfigurationError(
                f"client id {client_id!r} must be an index below task.client_count = {client_count}"
            )
        images, labels = read_split(Path(self.options.data_dir), split)
        indices = partition_samples(labels, np.ones(client_count))[int(client_id)]
        if sample_count is not None and sample_count > len(indices):
            raise ConfigurationError(
                f"[population] gives client {client_id} {sample_count} samples, but its shard has "
                f"{len(indices)}; reduce population.max_samples or task.client_count"
            )
        indices = indices[:sample_count]
        return ImageDataset(images[indices], labels[indices])
