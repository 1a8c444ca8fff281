"""Refuses a dataset method that changes anything that the Task already holds.

A replica has its own instance of the Task and calls no dataset method, so it would train without the change.
A dataset method may add attributes to the Task, store a dataset anywhere, and change what it has added, a
dataset, a `functools.cache`, a library's transform or a transient attribute.
"""

import contextlib
import functools
import inspect
from collections.abc import Iterator
from typing import Any

import torch
from torch.utils._pytree import tree_leaves
from torch.utils.data import Dataset

from gpsl.errors import TaskRuleError
from gpsl.model.state.digests import CACHE_TYPE
from gpsl.model.state.mutable_state import MISSING, Change
from gpsl.model.state.watched_objects import WatchedObjects, format_paths, list_model_tensors
from gpsl.model.task import Task
from gpsl.source_code import SERVER_VALUE_CHANGE

CHECKED_LOAD_COUNT = 8
"""The number of sample loads that are checked. A check is too slow for every step."""
_violations: dict[type, str] = {}
"""By Task class. A later call may assign the same value, so a violation lasts as long as the process."""


class _ObjectsOutsideDatasets(WatchedObjects):
    def _visit_value(self, path: str, value: Any) -> Iterator[tuple[str, object]]:
        is_dataset = issubclass(type(value), Dataset) and not issubclass(type(value), Task)
        return iter(()) if is_dataset else super()._visit_value(path, value)


class ServerValueGuard:
    def __init__(self, task: Task, client_model: torch.nn.Module) -> None:
        """Call this after `build_client_model`, and before any dataset method."""
        self._task = task
        self._objects = _ObjectsOutsideDatasets(task, {"self": task}, list_model_tensors(client_model))
        members = inspect.getmembers_static(type(task))
        self._built_names = {
            *vars(task),
            *(x for x, y in members if not isinstance(y, functools.cached_property)),
        }
        self._load_count = 0
        self.call_count = 0
        """Of all dataset methods."""

    @contextlib.contextmanager
    def forbid_changes(self, method_name: str) -> Iterator[None]:
        """Raise `TaskRuleError` if the block, which calls the method `method_name`, breaks the rule."""
        self.check_violation()
        self.call_count += 1
        try:
            with self._record_violation(method_name):
                yield
        finally:
            self.check_violation()

    def watch_sample_load(self) -> contextlib.AbstractContextManager[None]:
        """Check the first loads. `check_violation` raises later, so that no sample counts as unreadable."""
        self._load_count += 1
        if self._load_count > CHECKED_LOAD_COUNT:
            return contextlib.nullcontext()
        return self._record_violation("a dataset's __getitem__ or load_batch")

    def check_violation(self) -> None:
        if violation := _violations.get(type(self._task)):
            raise TaskRuleError(violation)

    @contextlib.contextmanager
    def _record_violation(self, method_name: str) -> Iterator[None]:
        self._objects.accept_changes()  # A pass or another simulated client may have changed something.
        try:
            yield
        finally:
            if changes := [
                change for change in self._objects.list_differences() if not self._is_allowed(change)
            ]:
                _violations[type(self._task)] = (
                    f"{method_name} changed {format_paths(changes)}, {SERVER_VALUE_CHANGE}. The replicas "
                    "never call it, so they would train without that change; set the value in __init__, for "
                    "example from the [task] table. If only the dataset methods use it, let them create the "
                    "attribute, or name it in transient_attributes"
                )

    def _is_allowed(self, change: Change) -> bool:
        if getattr(change.holder, "instance", None) is self._task and change.key not in self._built_names:
            return True
        if type(change.holder.owner) is CACHE_TYPE:
            return True
        attributes = self._objects.list_attributes(change)
        if attributes and all(self._is_transform_value(holder.instance, name) for holder, name in attributes):
            return True
        value = change.before if change.after is MISSING or change.after is None else change.after
        return any(isinstance(leaf, Dataset) for leaf in tree_leaves(value))

    def _is_transform_value(self, instance: object, name: str) -> bool:
        """A transform of MONAI or Kornia keeps its last random draw. A module may also be a loss."""
        is_scratch = name.startswith("_") or not isinstance(instance, torch.nn.Module)
        return callable(instance) and is_scratch and self._objects.is_library_object(instance)
