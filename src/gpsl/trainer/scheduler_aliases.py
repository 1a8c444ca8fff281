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
from gpsl.model.object_kinds import is_searched_module
from gpsl.model.read_values import ReadValues


class SchedulerAliases:
    def __init__(self, scheduler: Any, shared_ids: Set[int], is_pipelined_client: bool) -> None:
        """`scheduler` is as its builder has left it."""
        self._scheduler, self._attributes = scheduler, getattr(scheduler, "__dict__", {})
        self._values = {
            name: value
            for name, value in self._attributes.items()
            if id(value) in shared_ids and is_plain_data(value)
            if try_encode(value)
        }
        self._built_values = {name: _copy_value(value) for name, value in self._values.items()}
        self._is_pipelined_client = is_pipelined_client

    @contextlib.contextmanager
    def refuse_changes(self) -> Iterator[None]:
        """Raise `TaskError` if the scheduler's steps in the block change a shared value."""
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
        changes = {
            name: try_encode(value) != try_encode(self._built_values[name])
            for name, value in self._values.items()
            if self._attributes.get(name) is value
        }
        if self._is_pipelined_client and (name := next(filter(self._has_read_change, changes), None)):
            raise TaskError(
                f"the client-side scheduler shares {name!r} with the server-side steps, and it has changed, "
                "so the result would depend on timing; give it a copy, or set training.window_steps = 1"
            )
        if self._is_pipelined_client:  # Its other keys are ahead of the committed step.
            changes = dict.fromkeys(changes, False)
        return changes

    def replace_speculative_values(self, state: Any) -> Any:
        """Return the saved `state` without the changes of server-side steps that have not committed."""
        if not (self._is_pipelined_client and isinstance(state, dict)):
            return state
        names = (name for name, value in self._values.items() if self._attributes.get(name) is value)
        return state | {name: self._built_values[name] for name in names if name in state}

    def restore_aliases(self, changes: dict[str, bool]) -> None:
        """Call this after `load_state_dict`."""
        for name in sorted(changes.keys() & self._values.keys()):
            value, loaded = self._values[name], self._attributes.get(name)
            if value is loaded or not changes[name] or overwrite_value(value, loaded):
                self._attributes[name] = value

    def _has_read_change(self, name: str) -> bool:
        """If the scheduler names some keys of a dict, the others may change."""
        values = [self._values[name], self._built_values[name]]
        if isinstance(values[0], dict):
            strings = {value for value in self._attributes.values() if isinstance(value, str)}
            if keys := [
                key for value in values for key in value if key in strings or self._code.has_name(key)
            ]:
                values = [[value.get(key) for key in keys] for value in values]
        return try_encode(values[0]) != try_encode(values[1])

    @functools.cached_property
    def _code(self) -> ReadValues:
        methods = inspect.getmembers(type(self._scheduler), inspect.isfunction)
        return ReadValues(
            {}, [m for name, m in methods if name != "__init__" and is_searched_module(m.__module__)]
        )


def _copy_value(value: Any) -> Any:
    """`deepcopy` refuses a tensor with a graph, such as a loss."""
    return tree_map(lambda leaf: leaf.detach().clone() if torch.is_tensor(leaf) else copy.copy(leaf), value)
