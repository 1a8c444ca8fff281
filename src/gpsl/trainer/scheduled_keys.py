"""Finds the values of a parameter group that a scheduler sets, such as OneCycleLR's momentum."""

import warnings

from torch.optim import Optimizer

from gpsl.model.task import Task


def find_scheduled_keys(task: Task, optimizer: Optimizer, total_steps: int) -> set[str]:
    """Run the Task's whole schedule on `optimizer`, which must be new. A key may change only near its end."""
    initial_groups, keys = [dict(group) for group in optimizer.param_groups], {"lr"}
    if (scheduler := task.build_scheduler(optimizer, total_steps)) is None:
        return keys
    with warnings.catch_warnings(action="ignore"):  # PyTorch warns that the optimizer has not stepped.
        for step in range(total_steps):
            if step:
                scheduler.step()
            for initial, group in zip(initial_groups, optimizer.param_groups, strict=True):
                keys.update(key for key, value in group.items() if value is not initial.get(key))
    return keys
