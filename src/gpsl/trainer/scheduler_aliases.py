"""Keeps the identity of the plain data that a scheduler shares with the Task, such as a list of losses.

`load_state_dict` gives the scheduler a copy, which would miss the Task's later changes.
"""

from collections.abc import Set

from gpsl.errors import TaskError
from gpsl.model.attributes import overwrite_value, try_encode
from gpsl.model.namespaces import is_plain_data


class SchedulerAliases:
    def __init__(self, scheduler: object, shared_ids: Set[int], is_pipelined_client: bool) -> None:
        """`scheduler` is as its builder has left it."""
        self._attributes = getattr(scheduler, "__dict__", {})
        self._values = {k: v for k, v in self._attributes.items() if id(v) in shared_ids and is_plain_data(v)}
        self._contents = {name: try_encode(value) for name, value in self._values.items()}
        self._is_pipelined_client = is_pipelined_client

    def save_aliases(self) -> dict[str, bool]:
        """Return whether each attribute that is still shared has changed."""
        changes = {
            name: try_encode(value) != self._contents[name]
            for name, value in self._values.items()
            if self._attributes.get(name) is value
        }
        if self._is_pipelined_client and (name := next(filter(changes.get, changes), None)):
            raise TaskError(
                f"the client-side scheduler shares {name!r} with the server-side steps, and it has changed, "
                "so the result would depend on timing; give it a copy, or set training.window_steps = 1"
            )
        return changes

    def restore_aliases(self, changes: dict[str, bool]) -> None:
        """Call this after `load_state_dict`."""
        for name in sorted(changes.keys() & self._values.keys()):
            value, loaded = self._values[name], self._attributes.get(name)
            if value is loaded or not changes[name] or overwrite_value(value, loaded):
                self._attributes[name] = value
