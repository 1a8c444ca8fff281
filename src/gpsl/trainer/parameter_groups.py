"""Identifies an optimizer's parameters by name.

Its `state_dict` identifies them by index. That index differs between processes if a group is built from a
set, and a Task may add parameters and groups during the run.
"""

from collections.abc import Callable
from typing import Any, NamedTuple

import torch
from torch.optim import Optimizer

from gpsl.errors import TaskError

GroupNames = list[list[str | None]]
"""The parameter names of each group. None is a tensor that is not a parameter of the model."""


class GroupIndices(NamedTuple):
    group_count: int
    by_parameter: dict[torch.Tensor, int]


def list_optimized_tensors(optimizer: Optimizer | None) -> list[torch.Tensor]:
    return [tensor for group in optimizer.param_groups for tensor in group["params"]] if optimizer else []


def list_group_names(optimizer: Optimizer | None, model: torch.nn.Module) -> GroupNames:
    names = {parameter: name for name, parameter in model.named_parameters()}
    return [list(map(names.get, group["params"])) for group in optimizer.param_groups] if optimizer else []


def arrange_groups(optimizer: Optimizer, model: torch.nn.Module, saved_names: GroupNames) -> None:
    """Give the new `optimizer` the saved groups and order, so that `load_state_dict` matches by name."""
    if list_group_names(optimizer, model) == saved_names:
        return
    parameters = dict(model.named_parameters(remove_duplicate=False))
    named_tensors = set(parameters.values())
    unnamed_tensors = [tensor for tensor in list_optimized_tensors(optimizer) if tensor not in named_tensors]
    groups = optimizer.param_groups
    if len(groups) > len(saved_names) or len(unnamed_tensors) != sum(n.count(None) for n in saved_names):
        raise TaskError("build_optimizer returned other parameter groups than those of the committed state")
    groups += [optimizer.defaults | {"params": []} for _ in saved_names[len(groups) :]]
    for group, names in zip(groups, saved_names, strict=True):
        group["params"][:] = [unnamed_tensors.pop(0) if name is None else parameters[name] for name in names]


def find_group_indices(
    build_optimizer: Callable[[Any], Optimizer], parameters: list[torch.nn.Parameter]
) -> GroupIndices:
    """Return the groups that `build_optimizer` would choose if it received the frozen `parameters` too."""
    try:
        groups = build_optimizer(list(parameters)).param_groups
    except Exception:  # The Task need not support frozen parameters.
        return GroupIndices(0, {})
    return GroupIndices(
        len(groups), {p: index for index, group in enumerate(groups) for p in group["params"]}
    )


def add_unfrozen_parameters(
    optimizer: Optimizer | None, unfrozen: dict[str, torch.nn.Parameter], indices: GroupIndices
) -> None:
    """Train the `unfrozen` parameters as if `build_optimizer` had received them."""
    optimized = set(list_optimized_tensors(optimizer))
    for name, parameter in unfrozen.items():
        if parameter in optimized:
            continue
        if not optimizer or not 0 < indices.group_count <= len(optimizer.param_groups):
            raise TaskError(
                f"the parameter {name!r} was unfrozen during the run, but the optimizer has no group for it; "
                "leave it trainable, and schedule its group's learning rate from 0"
            )
        if parameter in indices.by_parameter:
            optimizer.param_groups[indices.by_parameter[parameter]]["params"].append(parameter)


def describe_groups(optimizer: Optimizer | None) -> dict[str, Any]:
    """Return a description that changes with each group's members and options, by `param_groups` path."""
    return {
        f"param_groups[{index}][{key!r}]": tuple(map(id, value)) if key == "params" else repr(value)
        for index, group in enumerate(optimizer.param_groups if optimizer else ())
        for key, value in group.items()
    }
