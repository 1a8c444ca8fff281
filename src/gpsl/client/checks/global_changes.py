"""Keeps a check's instance of the Task from changing the global state that the serving instance uses."""

import contextlib
import io
from collections.abc import Iterator

from gpsl.client.shared_task import get_task_modules
from gpsl.errors import TaskError
from gpsl.model.state.mutable_state import (
    MAX_RESTORED_ARRAY_BYTES,
    MISSING,
    Change,
    MappingHolder,
    MutableState,
)
from gpsl.model.task import Task


@contextlib.contextmanager
def undo_global_changes(
    task: Task, model: object, checks_large_arrays: bool = False
) -> Iterator[list[Change]]:
    """Revert the block's changes of globals, classes, `task` and `model`. The list gets them on exit.

    With `checks_large_arrays`, raise `TaskError` for a change of an array that is too large to be reverted.
    """
    state, changes = MutableState(type(task), MAX_RESTORED_ARRAY_BYTES), list[Change]()
    state.add_roots({**get_task_modules(task), type(task).__name__: type(task), "self": task, "model": model})
    state.add_cached_results()
    samples = state.sample_large_arrays() if checks_large_arrays else []
    try:
        yield changes
    finally:
        changes += (change for change in state.list_changes() if not _is_closed_file(change.before))
        for change in changes:
            change.holder.write_value(change.key, change.before)
    if paths := [sample.path for sample in samples if sample.list_changes()]:
        raise TaskError(
            f"each instance of the Task changes the array {paths[0]} again, which all instances of a process "
            "share; edit it once at import, or edit a clone"
        )


@contextlib.contextmanager
def apply_changes(changes: list[Change]) -> Iterator[None]:
    """Apply `changes` for the block, and then restore the values that they have replaced."""
    with contextlib.ExitStack() as stack:
        for holder, key, _, value in changes:
            content = holder.read_content()
            previous_value = content.get(key, MISSING) if isinstance(holder, MappingHolder) else content
            stack.callback(holder.write_value, key, previous_value)
            holder.write_value(key, value)
        yield


def _is_closed_file(value: object) -> bool:
    """The block has closed and replaced it, so the serving instance needs the new one."""
    return isinstance(value, io.IOBase) and value.closed
