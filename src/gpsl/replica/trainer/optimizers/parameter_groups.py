"""Identifies an optimizer's parameters by name.

Its `state_dict` identifies them by index. That index differs between processes if a group is built from a
set, and a Task may add parameters and groups during the run.
"""

from collections.abc import Callable, Mapping
from typing import Any

import torch
from torch.optim import Optimizer

from gpsl.errors import TaskError

Gradients = Mapping[torch.nn.Parameter, torch.Tensor]
GroupNames = list[list[str | None]]
"""The parameter names of each group. None is a tensor that is not a parameter of the model."""


GroupIndices = dict[torch.Tensor, list[int]]
"""The groups that each parameter may join once it is unfrozen. Empty if the Task leaves it out."""


def list_optimized_tensors(optimizer: Optimizer | None) -> list[torch.Tensor]:
    return [tensor for group in optimizer.param_groups for tensor in group["params"]] if optimizer else []


def remove_parameters(optimizer: Optimizer, parameters: set[torch.Tensor]) -> None:
    """An empty group stays, because a scheduler may have an argument for each group."""
    for group in optimizer.param_groups:
        indices = [index for index, tensor in enumerate(group["params"]) if tensor not in parameters]
        for key in group.keys() & {"params", "param_names"} if len(indices) < len(group["params"]) else ():
            group[key][:] = [group[key][index] for index in indices]
    for parameter in parameters.intersection(getattr(optimizer, "state", ())):
        del optimizer.state[parameter]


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


def build_unfrozen_groups(
    build_optimizer: Callable[[Any], Optimizer], parameters: list[torch.nn.Parameter]
) -> list[dict[str, Any]]:
    """Return the groups that `build_optimizer` would build if it received the frozen `parameters` too."""
    try:
        return build_optimizer(list(parameters)).param_groups
    except Exception:  # The Task need not support frozen parameters.
        return []


def find_group_indices(
    optimizer: Optimizer, unfrozen_groups: list[dict[str, Any]], parameters: list[torch.nn.Parameter]
) -> GroupIndices:
    """Match the groups by their options, then by shared members, then by index. Omit one without a match."""

    def describe_options(group: dict[str, Any]) -> dict[str, str]:
        return {key: repr(value) for key, value in group.items() if key not in ("params", "param_names")}

    indices: GroupIndices = {parameter: [] for parameter in parameters if unfrozen_groups}
    for unfrozen_index, unfrozen_group in enumerate(unfrozen_groups):
        members = set(unfrozen_group["params"])
        matches = [
            (members.isdisjoint(group["params"]), index != unfrozen_index, index)
            for index, group in enumerate(optimizer.param_groups)
            if describe_options(group) == describe_options(unfrozen_group)
        ]
        matches.sort()
        if matches and (not matches[0][0] or len(unfrozen_groups) == len(optimizer.param_groups)):
            del matches[1:]  # Otherwise neither a member nor the index identifies the group.
        for parameter in members:
            if matches:
                indices[parameter] = [match[-1] for match in matches]
            else:
                indices.pop(parameter, None)
    return indices


def add_unfrozen_parameters(
    optimizer: Optimizer | None, unfrozen: dict[str, torch.nn.Parameter], indices: GroupIndices
) -> None:
    """Train the `unfrozen` parameters as if `build_optimizer` had received them."""
    optimized = set(list_optimized_tensors(optimizer))
    for name, parameter in unfrozen.items():
        if parameter in optimized:
            continue
        if (
            not optimizer
            or parameter not in indices
            or len({float(optimizer.param_groups[i].get("lr") or 0) for i in indices[parameter]}) > 1
        ):
            raise TaskError(
                f"the parameter {name!r} was unfrozen during the run, but the optimizer has no group for it; "
                "leave it trainable, and schedule its group's learning rate from 0"
            )
        for index in indices[parameter][:1]:
            optimizer.param_groups[index]["params"].append(parameter)
