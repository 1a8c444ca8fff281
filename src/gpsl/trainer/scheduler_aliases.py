"""Keeps the identity of the plain data that a scheduler shares with the Task, such as a list of losses.

`load_state_dict` gives the scheduler a copy, which would miss the Task's later changes. A scheduler that
changes the data itself is refused, because the other half's scheduler makes the same change.
"""

import contextlib
import copy
import functools
import inspect
from collections.abc import Iterator, Set
from typing import Any

import torch
from torch.utils._pytree import tree_map

from gpsl.errors import TaskError
from gpsl.model.attributes import overwrite_value, try_encode
from gpsl.model.namespaces import is_plain_data
from gpsl.model.object_kinds import MAX_SEARCHED_ITEMS, is_searched_module
from gpsl.model.read_values import ReadValues
from gpsl.trainer.changed_dict import ChangedDict
from gpsl.trainer.scheduler_codec import get_saved_attributes

_Path = tuple[Any, ...]
"""The attribute names, keys and indices that lead from the scheduler to a value."""


class SchedulerAliases:
    def __init__(self, scheduler: Any, shared_ids: Set[int], is_pipelined_client: bool) -> None:
        """`scheduler` is as its builder has left it."""
        self._scheduler, self._shared_ids = scheduler, shared_ids
        self._owners: dict[int, object] = {}
        """The scheduler, and the inner schedulers, helpers and containers that it holds, by id."""
        self._paths: dict[str, _Path] = {}
        self._values: dict[str, Any] = {}
        self._find_shared_values(scheduler, ())
        self._built_values = {name: _copy_value(value) for name, value in self._values.items()}
        self._is_pipelined_client = is_pipelined_client

    @contextlib.contextmanager
    def refuse_changes(self) -> Iterator[None]:
        """Raise `TaskError` if the block's steps change a shared value, or read a speculative entry."""
        contents = {name: try_encode(value) for name, value in self._values.items()}
        copies = {
            name: ChangedDict(value, self._built_values[name], _build_timing_error(name))
            for name, value in self._values.items()
            if self._is_pipelined_client and type(value) is dict and self._get_value(name) is value
            if contents[name] != try_encode(self._built_values[name])
        }
        for name, changed_dict in copies.items():
            self._set_value(self._scheduler, self._paths[name], changed_dict)
        try:
            yield
        finally:
            for name, changed_dict in copies.items():
                if self._get_value(name) is changed_dict:
                    self._set_value(self._scheduler, self._paths[name], self._values[name])
        for name, content in contents.items():
            if try_encode(copies[name].copy_unchecked() if name in copies else self._values[name]) != content:
                raise TaskError(
                    f"the schedulers of each half change {name!r}, which they share with the Task; give each "
                    "scheduler a copy, or let it only read the Task's"
                )

    def save_aliases(self) -> dict[str, bool]:
        """Return whether each attribute that is still shared has changed."""
        changes = {
            name: try_encode(value) != try_encode(self._built_values[name])
            for name, value in self._values.items()
            if self._get_value(name) is value
        }
        if self._is_pipelined_client and (name := next(filter(self._has_read_change, changes), None)):
            raise _build_timing_error(name)
        if self._is_pipelined_client:  # Its other keys are ahead of the committed step.
            changes = dict.fromkeys(changes, False)
        return changes

    def list_replacements(self) -> dict[int, object]:
        """Return, by id, the shared values without the changes of server-side steps that may be ahead."""
        names = self._values if self._is_pipelined_client else ()
        return {id(self._values[name]): self._built_values[name] for name in names}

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
        self._owners[id(owner)] = owner
        for key, value in self._get_members(owner).items():
            if id(value) in self._shared_ids and is_plain_data(value) and try_encode(value):
                name = ".".join(map(str, (*path, key)))
                self._paths[name], self._values[name] = (*path, key), value
            elif id(value) not in self._owners and self._get_members(value):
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

    def _has_read_change(self, name: str) -> bool:
        """If the scheduler names some keys of a dict, the others may change."""
        values = [self._values[name], self._built_values[name]]
        if isinstance(values[0], dict):
            members = (
                value for owner in self._owners.values() for value in self._get_members(owner).values()
            )
            strings = {value for value in members if isinstance(value, str)}
            if keys := [
                key for value in values for key in value if key in strings or self._code.has_name(key)
            ]:
                values = [[value.get(key) for key in keys] for value in values]
        return try_encode(values[0]) != try_encode(values[1])

    def list_custom_code(self) -> list[object]:
        """Return the Task's methods of the scheduler and its helpers, with the attributes that they reach."""
        methods = self._list_methods()
        return (
            [*methods, *(getattr(owner, "__dict__", None) for owner in self._owners.values())]
            if methods
            else []
        )

    def _list_methods(self) -> list[object]:
        kinds = dict.fromkeys(
            type(x) for x in self._owners.values() if not isinstance(x, dict | list | tuple)
        )
        methods = (item for kind in kinds for item in inspect.getmembers(kind, inspect.isfunction))
        return [m for name, m in methods if name != "__init__" and is_searched_module(m.__module__)]

    @functools.cached_property
    def _code(self) -> ReadValues:
        members = (value for owner in self._owners.values() for value in self._get_members(owner).values())
        return ReadValues({}, [*self._list_methods(), *filter(inspect.isfunction, members)])


def _build_timing_error(name: str) -> TaskError:
    return TaskError(
        f"the client-side scheduler shares {name!r} with the server-side steps, and it has changed, so the "
        "result would depend on timing; give it a copy, or set training.window_steps = 1"
    )


def _copy_value(value: Any) -> Any:
    """`deepcopy` refuses a tensor with a graph, such as a loss."""
    return tree_map(lambda leaf: leaf.detach().clone() if torch.is_tensor(leaf) else copy.copy(leaf), value)
