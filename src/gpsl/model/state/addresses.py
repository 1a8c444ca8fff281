"""Keeps saved values such as `id(parameter)` valid in another process.

A tree that has such an integer also has the name of its object, and a restore replaces it by the new address.
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import torch

from gpsl.model.state.namespaces import is_plain_data, list_namespaces

_ADDRESS_RANGE = range(2**40, 2**57)
"""A smaller integer may be a counter that equals an address by chance."""
_SEQUENCE_TYPES = (list, tuple, set, deque)
_STORE_NAMES = ("attributes", "other_attributes", "scheduler_attributes", "variables")

Addresses = dict[str, int]
"""By a name that is equal in every process."""


def list_addresses(
    task: object, halves: Sequence[torch.nn.Module], optimizers: Iterable[torch.optim.Optimizer | None] = ()
) -> Addresses:
    spaces = list_namespaces({"": task}, task, halves).items()
    objects = {f"task.{path}": space.instance for path, space in spaces if space.instance is not None}
    for index, optimizer in enumerate(optimizers):
        if optimizer:
            objects[f"optimizer {index}"] = optimizer
            objects |= {f"optimizer {index} group {i}": x for i, x in enumerate(optimizer.param_groups)}
    addresses = {name: id(value) for name, value in objects.items()}
    for index, half in enumerate(halves):
        addresses |= {f"{index}.{name}": id(module) for name, module in half.named_modules()}
        for name, tensor in (*half.named_parameters(), *half.named_buffers()):
            addresses[f"{index}.{name}"] = id(tensor)
            if type(tensor) in (torch.Tensor, torch.nn.Parameter) and is_plain_data(tensor):
                addresses[f"{index}.{name}.data_ptr()"] = tensor.data_ptr()
    return addresses


def save_addresses(trees: Iterable[dict[str, Any]], get_addresses: Callable[[], Addresses]) -> dict[str, Any]:
    """Return the entry of a tree that names the addresses among the Task's values in `trees`."""
    integers = {x for tree in trees for values in _iterate_values(tree) for x in _iterate_integers(values)}
    addresses = {name: x for name, x in get_addresses().items() if x in integers} if integers else {}
    return {"addresses": addresses} if addresses else {}


def replace_addresses(trees: dict[str, Any], get_addresses: Callable[[], Addresses]) -> None:
    """Change `trees` in place, before a restore."""
    owners = [trees.get(name, {}) for name in ("task", "client", "server")]
    if not (saved := {name: x for tree in owners for name, x in tree.pop("addresses", {}).items()}):
        return
    replacements = {saved[name]: x for name, x in get_addresses().items() if name in saved}
    for tree in (*owners, *(tree for _, tree in trees.get("task_changes") or () if tree)):
        for values in _iterate_values(tree):
            values.update({name: _replace_integers(x, replacements) for name, x in values.items()})


def _iterate_values(tree: dict[str, Any]) -> Iterator[dict[Any, Any]]:
    yield tree.get("state_dict", {})
    yield from (entry[0] for name in _STORE_NAMES for entry in tree.get(name, {}).values())


def _iterate_integers(value: Any) -> Iterator[int]:
    for item in (*value, *value.values()) if isinstance(value, dict) else value:
        if type(item) is int:
            if item in _ADDRESS_RANGE:
                yield item
        elif type(item) not in (str, float, bool) and isinstance(item, (dict, *_SEQUENCE_TYPES)):
            yield from _iterate_integers(item)


def _replace_integers(value: Any, replacements: dict[int, int]) -> Any:
    """`value` is decoded, so its containers have the base types."""
    if isinstance(value, dict):
        return type(value)(dict(_replace_integers(list(value.items()), replacements)))
    if isinstance(value, _SEQUENCE_TYPES):
        items = [_replace_integers(item, replacements) for item in value]
        return deque(items, value.maxlen) if isinstance(value, deque) else type(value)(items)
    return replacements.get(value, value) if type(value) is int else value
