"""Makes a client-side update independent of how far the server-side steps have run ahead of it.

That distance depends on when the clients reply, and the Task's code may read anything that those steps
change. So one of two rules applies:

- If an update runs none of the Task's code, the steps run ahead. The client-side scheduler, whose functions
  are the Task's, advances with them, and each update gets the options that it has set for that window.
- Otherwise, a window's steps wait for the previous window's update, as in a plain training loop.
"""

import contextlib
import gc
import types
from collections.abc import Iterator
from typing import Any, NamedTuple

import torch
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.utils._pytree import tree_leaves

from gpsl.model.object_kinds import is_module_namespace
from gpsl.model.task import Task
from gpsl.replica.trainer.cpu.fused_step import has_modified_step

GroupOptions = list[dict[str, Any]]


class ScheduledWindow(NamedTuple):
    """The results of the client-side scheduler's steps through one window."""

    rate_sums: list[float]
    update_options: GroupOptions
    """Each parameter group's options at the window's last step."""
    final_options: GroupOptions
    scheduler_tree: dict[str, Any]
    """With `final_options`, what the window's state saves."""


def has_task_code(optimizer: Optimizer) -> bool:
    return not _is_from_torch(optimizer) or has_modified_step(optimizer) or "zero_grad" in vars(optimizer)


def can_advance_before_update(scheduler: Any) -> bool:
    """PyTorch's schedulers use only the groups' options. Another class may use the weights or the moments."""
    if scheduler is None:
        return True
    return _is_from_torch(scheduler) and all(
        can_advance_before_update(value)
        if hasattr(value, "step") and not isinstance(value, Optimizer)
        else not (callable(value) and _holds_optimizer_state(value, scheduler.optimizer))
        for value in tree_leaves(vars(scheduler))
    )


def copy_options(optimizer: Optimizer) -> GroupOptions:
    """A scheduler changes a tensor in place."""
    return [
        {key: value.clone() if torch.is_tensor(value) else value for key, value in group.items()}
        for group in optimizer.param_groups
    ]


@contextlib.contextmanager
def replace_options(optimizer: Optimizer, options: GroupOptions) -> Iterator[None]:
    previous_options = [dict(group) for group in optimizer.param_groups]
    _assign_options(optimizer, options)
    try:
        yield
    finally:
        _assign_options(optimizer, previous_options)


def _assign_options(optimizer: Optimizer, options: GroupOptions) -> None:
    for group, values in zip(optimizer.param_groups, options, strict=True):
        group.clear()
        group.update(values)


def _is_from_torch(value: object) -> bool:
    return type(value).__module__.startswith("torch.optim")


def _holds_optimizer_state(function: object, optimizer: Optimizer) -> bool:
    """Omit the Task and global variables, which the server half's scheduler reaches at the same time."""
    values, visited_ids = [function], set()
    for value in values:
        if isinstance(value, Optimizer | LRScheduler | torch.Tensor) or value is optimizer.state:
            return True
        is_shared = isinstance(value, Task | type | types.ModuleType) or is_module_namespace(value)
        if not is_shared and id(value) not in visited_ids:
            visited_ids.add(id(value))
            values += gc.get_referents(value)
    return False
