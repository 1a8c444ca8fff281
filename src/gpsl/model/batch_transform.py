"""Runs `Task.transform_batch` with random numbers that depend only on the step."""

import random
from collections.abc import Callable
from typing import Any

import numpy as np
import torch

from gpsl.errors import TaskError
from gpsl.model.randomness import derive_seed, preserve_generators
from gpsl.model.task import Task

BatchTransform = Callable[[torch.Tensor, torch.Tensor], tuple[torch.Tensor, Any]]


def get_batch_transform(task: Task) -> BatchTransform | None:
    """Return None if `task` has the default, which changes nothing."""
    is_default = getattr(task.transform_batch, "__func__", None) is Task.transform_batch
    return None if is_default else task.transform_batch


def apply_batch_transform(
    transform: BatchTransform | None, activations: torch.Tensor, labels: torch.Tensor
) -> tuple[torch.Tensor, Any]:
    """PyTorch's generator must have the step's seed, from which NumPy's and Python's are seeded.

    Those two are restored afterwards, so later code cannot tell a replayed step from an eager one.
    """
    if transform is None:
        return activations, labels
    with preserve_generators():
        seed = derive_seed(torch.initial_seed(), "transform_batch")
        np.random.seed(seed)
        random.seed(seed)
        batch = transform(activations, labels)
    if not (isinstance(batch, tuple | list) and len(batch) == 2 and isinstance(batch[0], torch.Tensor)):
        raise TaskError(
            "transform_batch must return a pair (activations, labels) whose activations are a tensor, "
            f"but it returned a {type(batch).__name__} that is not such a pair"
        )
    return batch[0], batch[1]
