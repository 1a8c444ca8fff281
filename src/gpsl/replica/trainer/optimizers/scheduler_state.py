"""Finds the state of a scheduler's functions, such as a counter in the closure of a `LambdaLR`."""

from collections.abc import Iterable, Set

import torch
from torch.optim.lr_scheduler import LRScheduler
from torch.utils._pytree import tree_leaves

from gpsl.model.object_kinds import WRAPPER_TYPES, is_searched_module
from gpsl.model.state.namespaces import Namespaces, list_namespaces


def list_scheduler_functions(scheduler: object, path: str = "scheduler") -> dict[str, object]:
    """Return them by path, with those of nested schedulers."""
    functions: dict[str, object] = {}
    for name, attribute in getattr(scheduler, "__dict__", {}).items():
        for index, value in enumerate(tree_leaves(attribute)):
            if isinstance(value, LRScheduler):
                functions |= list_scheduler_functions(value, f"{path}.{name}.{index}")
            elif _is_searched_callable(value):
                functions[f"{path}.{name}.{index}"] = value
    return functions


def add_helper_functions(functions: dict[str, object], objects: dict[str, object]) -> None:
    """Add those of `objects` and of their schedulers. The other functions keep their stored paths."""
    for path, value in objects.items():
        found = list_scheduler_functions(value, path) if isinstance(value, LRScheduler) else {path: value}
        for name, function in found.items():
            if _is_searched_callable(function) and id(function) not in map(id, functions.values()):
                functions[f"{name}.<function>"] = function


def list_scheduler_namespaces(
    functions: dict[str, object], task: object, halves: Iterable[torch.nn.Module], shared_ids: Set[int]
) -> Namespaces:
    """Omit the objects of `shared_ids`, which another store saves at another time."""
    namespaces: Namespaces = {}
    for path, namespace in list_namespaces(functions, task, halves).items():
        if id(namespace.owner) not in shared_ids:
            shared_names = {name for name, value in namespace.list_items() if id(value) in shared_ids}
            namespaces[path] = namespace._replace(internal_names=namespace.internal_names | shared_names)
    return namespaces


def list_base_rates(state: object, requires_functions: bool = False) -> list[float]:
    """Return each group's rate in a scheduler's `state`, or only in one that omits a function for each."""
    if not isinstance(state, dict) or (requires_functions and "lr_lambdas" not in state):
        return []
    return list(state.get("base_lrs", ()))


def _is_searched_callable(value: object) -> bool:
    return isinstance(value, WRAPPER_TYPES) or (
        callable(value)
        and not isinstance(value, type)
        and is_searched_module(getattr(value, "__module__", None) or "builtins")
    )
