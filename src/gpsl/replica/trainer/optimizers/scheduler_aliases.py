"""Keeps the identity of the plain data that a scheduler shares with the Task, such as a list of losses.

`load_state_dict` gives the scheduler a copy, which would miss the Task's later changes. A scheduler that
changes the data itself is refused, because the other half's scheduler makes the same change.
"""

import contextlib
import copy
from collections.abc import Iterator, Set
from typing import Any

import torch
from torch.utils._pytree import tree_map

from gpsl.errors import TaskError
from gpsl.model.object_kinds import MAX_SEARCHED_ITEMS
from gpsl.model.state.attributes import overwrite_value, try_encode
from gpsl.model.state.namespaces import is_plain_data
from gpsl.replica.trainer.optimizers.scheduler_codec import get_saved_attributes

_Path = tuple[Any, ...]
"""The attribute names, keys and indices that lead from the scheduler to a value."""


class SchedulerAliases:
    def __init__(self, scheduler: Any, shared_ids: Set[int]) -> None:
        """`scheduler` is as its builder has left it."""
        self._scheduler, self._shared_ids = scheduler, shared_ids
        self._owner_ids: set[int] = set()
        """Of the scheduler, and of the inner schedulers, helpers and containers that it holds."""
        self._paths: dict[str, _Path] = {}
        self._values: dict[str, Any] = {}
        self._find_shared_values(scheduler, ())
        self._built_values = {name: _copy_value(value) for name, value in self._values.items()}

    @contextlib.contextmanager
    def refuse_changes(self) -> Iterator[None]:
        """Raise `TaskError` if the block's steps change a shared value."""
        contents = {name: try_encode(value) for name, value in self._values.items()}
        yield
        for name, content in contents.items():
            if try_encode(self._values[name]) != content:
                raise TaskError(
                    f"the schedulers of each half change {name!r}, which they share with the Task; give each "
                    "scheduler a copy, or let it only read the Task's"
                )

    def save_aliases(self) -> dict[str, bool]:
        """Return whether each attribute that is still shared has changed."""
        return {
            name: try_encode(value) != try_encode(self._built_values[name])
            for name, value in self._values.items()
            if self._get_value(name) is value
        }

    def restore_aliases(self, changes: dict[str, bool]) -> None:
        """Call this after `load_state_dict`."""
        for name in sorted(changes.keys() & self._values.keys()):
            value, loaded = self._values[name], self._get_value(name)
            if value is not loaded and (not changes[name] or overwrite_value(value, loaded)):
                self._set_value(self._scheduler, self._paths[name], value)

    def _get_members(self, owner: Any) -> Any:
        """Return a mapping, which is empty if a restore copies nothing in `owner`."""
        if owner is self._scheduler:
            return getattr(owner, "__dict__", {})
        if isinstance(owner, dict | list | tuple):
            if len(owner) > MAX_SEARCHED_ITEMS:
                return {}
            return owner if isinstance(owner, dict) else dict(enumerate(owner))
        return get_saved_attributes(owner, self._shared_ids) or {}

    def _find_shared_values(self, owner: object, path: _Path) -> None:
        self._owner_ids.add(id(owner))
        for key, value in self._get_members(owner).items():
            if id(value) in self._shared_ids and is_plain_data(value) and try_encode(value):
                name = ".".join(map(str, (*path, key)))
                self._paths[name], self._values[name] = (*path, key), value
            elif id(value) not in self._owner_ids and self._get_members(value):
                self._find_shared_values(value, (*path, key))

    def _get_value(self, name: str) -> Any:
        value = self._scheduler
        for key in self._paths[name]:
            value = self._get_members(value).get(key)
        return value

    def _set_value(self, owner: Any, path: _Path, value: object) -> object:
        """Return `owner`, or the replacement of a tuple."""
        key, members = path[0], self._get_members(owner)
        if key not in members:
            return owner
        member = self._set_value(members[key], path[1:], value) if path[1:] else value
        if isinstance(owner, tuple):
            return getattr(owner, "_make", tuple)((members | {key: member}).values())
        (owner if isinstance(owner, list) else members)[key] = member
        return owner


def _copy_value(value: Any) -> Any:
    """`deepcopy` refuses a tensor with a graph, such as a loss."""
    return tree_map(lambda leaf: leaf.detach().clone() if torch.is_tensor(leaf) else copy.copy(leaf), value)
