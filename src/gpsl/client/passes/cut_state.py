"""Keeps the server half's state out of a client's passes after `split_model`.

The modules that contain the cut also run on a client, where a counter of theirs would count that client's
passes. So each pass begins with their built attributes. The leader refuses a step in which the true values
would change what the code before the cut does.
"""

import torch

from gpsl.model.splitting.model_part import list_model_parts
from gpsl.model.state.mutable_state import Change
from gpsl.model.state.watched_objects import DigestHolder, WatchedObjects
from gpsl.model.task import Task


class CutState:
    def __init__(self, task: Task, client_model: torch.nn.Module) -> None:
        ancestors = _list_ancestors(client_model)
        models = [part.cut.model for part in list_model_parts(client_model).values()]
        other_modules = [x for model in models for x in model.modules() if x not in ancestors]
        tensors = [
            *client_model.state_dict(keep_vars=True).values(),
            *(x for y in models for x in y.parameters()),
        ]
        roots: dict[str, object] = {str(index): module for index, module in enumerate(ancestors)}
        self._objects = WatchedObjects(task, roots, tensors, [task, *other_modules])
        self._ancestor_ids = set(map(id, ancestors))

    def reset_attributes(self) -> None:
        for change in self._objects.list_changes() if self._ancestor_ids else ():
            is_reversible = not isinstance(change.holder, DigestHolder)
            if is_reversible and _has_owners(change, self._objects, self._ancestor_ids):
                change.holder.write_value(change.key, change.before)


def is_around_cut(change: Change, objects: WatchedObjects, client_model: torch.nn.Module) -> bool:
    """Return whether `change` is in an attribute of a module that contains the cut."""
    return _has_owners(change, objects, set(map(id, _list_ancestors(client_model))))


def _has_owners(change: Change, objects: WatchedObjects, owner_ids: set[int]) -> bool:
    attributes = objects.list_attributes(change)
    return bool(attributes) and all(id(holder.instance) in owner_ids for holder, _ in attributes)


def _list_ancestors(client_model: torch.nn.Module) -> list[torch.nn.Module]:
    return [x for part in list_model_parts(client_model).values() for x in part.cut.list_ancestors().values()]
