"""Finds the values of a parameter group that a scheduler sets, such as OneCycleLR's momentum."""

import warnings
from typing import Any

from torch.optim import Optimizer

from gpsl.model.task import Task


def find_scheduled_keys(task: Task, optimizer: Optimizer, total_steps: int) -> set[str]:
    """Run the Task's whole schedule on `optimizer`, which must be new. A key may change only near its end."""
    initial_groups, keys = [dict(group) for group in optimizer.param_groups], {"lr"}
    if (scheduler := task.build_scheduler(optimizer, total_steps)) is None:
        return set()
    with warnings.catch_warnings(action="ignore"):  # PyTorch warns that the optimizer has not stepped.
        for step in range(total_steps):
            if step:
                scheduler.step()
            for initial, group in zip(initial_groups, optimizer.param_groups, strict=True):
                keys.update(key for key, value in group.items() if value is not initial.get(key))
    return keys


def replan_groups(
    groups: list[dict[str, Any]], scheduled_values: list[dict[str, Any]], factor_ratio: float
) -> None:
    """Give the restored `groups` the `scheduled_values` of each new group.

    A rate without a scheduler changes by `factor_ratio`. That of a group that the Task added during the run
    changes in proportion to the first group's.
    """
    if "lr" in scheduled_values[0] and groups[0].get("lr"):
        factor_ratio = scheduled_values[0]["lr"] / groups[0]["lr"]
    for group in groups:
        if group.get("lr"):
            group["lr"] = group["lr"] * factor_ratio
    for group, values in zip(groups, scheduled_values, strict=False):
        group.update(values)
