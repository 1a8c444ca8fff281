"""Lets the simulated clients of a process use one instance of the Task as if each had its own.

An instance for each client would hold a model for each. Instead, what a client's turn changes in the Task, in
its helper objects and in the user's global variables is undone before another client's turn, and repeated
before its own next one. An object that a client creates is reachable only through such a change.
"""

import contextlib
import sys
from collections.abc import Callable, Iterable, Iterator

from gpsl.model.state.mutable_state import Change, Holder, MutableState
from gpsl.model.task import Task
from gpsl.model.task_modules import TASK_MODULES

MAX_ALWAYS_COMPARED_VALUES = 2000
"""A larger state is compared whole only after a turn that has called a dataset method. Other turns compare
the Task's attributes, and the objects that any client has changed before."""


def get_task_modules(task: Task) -> dict[str, object]:
    files = TASK_MODULES.get_code(task.training_settings.task).files
    return {file.module_name: sys.modules.get(file.module_name) for file in files}


class SharedTask:
    def __init__(self) -> None:
        self._state: MutableState | None = None
        self._active_scope: ClientScope | None = None
        self._changed_holders: dict[Holder, None] = {}
        self._count_calls: Callable[[], int] | None = None
        self._call_count = 0
        self._is_state_large = False

    def add_task(
        self,
        task: Task,
        other_roots: Iterable[object] = (),
        shared_objects: Iterable[object] = (),
        count_calls: Callable[[], int] | None = None,
    ) -> None:
        """Call this within `suspend_clients`. `count_calls` counts the calls of the dataset methods."""
        self._state = state = self._state or MutableState(type(task))
        state.add_roots({**get_task_modules(task), "task": task, "other": tuple(other_roots)}, shared_objects)
        self._changed_holders |= {holder: None for holder in state.holders if holder.owner is vars(task)}
        self._count_calls = count_calls
        self._measure_state(state)

    def _measure_state(self, state: MutableState) -> None:
        contents = (holder.content for holder in state.holders)
        value_count = sum(10 + len(x) if isinstance(x, dict | list) else 100 for x in contents)
        self._is_state_large = value_count > MAX_ALWAYS_COMPARED_VALUES

    @contextlib.contextmanager
    def suspend_clients(self) -> Iterator[None]:
        """The block sees no client's changes, and all clients get those that it makes."""
        self.end_turn()
        try:
            yield
        finally:
            if self._state:
                self._state.accept_changes()

    def begin_turn(self, scope: "ClientScope") -> None:
        if scope is self._active_scope or not self._state:
            return
        self.end_turn()
        self._active_scope = scope
        if scope.changes is None:
            self._state.replace_method_caches()
            self._call_count = -1
        for change in scope.changes or ():
            change.holder.write_value(change.key, change.after)

    def end_turn(self) -> None:
        if not (self._state and (scope := self._active_scope)):
            return
        call_count = self._count_calls() if self._count_calls else self._call_count + 1
        has_called, self._call_count = call_count != self._call_count, call_count
        holders = self._state.holders if has_called or not self._is_state_large else self._changed_holders
        scope.changes = [change for holder in holders for change in holder.list_changes()]
        for change in scope.changes:
            change.holder.write_value(change.key, change.before)
            self._changed_holders[change.holder] = None
        self._active_scope = None
        if has_called:  # The next client may get the same object from a cache, and change it.
            self._state.add_cached_results()
            self._measure_state(self._state)


class ClientScope:
    """A reusable context, in which the Task has one client's changes and `directory` is entered."""

    def __init__(self, shared_task: SharedTask, directory: contextlib.AbstractContextManager[None]) -> None:
        self._shared_task, self._directory = shared_task, directory
        self.changes: list[Change] | None = None
        """None until the client's first turn has ended."""

    def __enter__(self) -> None:
        self._shared_task.begin_turn(self)
        self._directory.__enter__()

    def __exit__(self, *_: object) -> None:
        self._directory.__exit__(None, None, None)
