"""Restores the variables that a `load_dataset` call has left, such as a table that its dataset reads.

A snapshot is an undo log. Before each later call of a dataset method, the client takes shallow copies of the
namespaces, containers and arrays that the Task's own code can reach, and keeps those that the call changes.
It restores only the entries that a later load has changed, so other state of the Task stays current.
The copies refer to the Task's arrays, so `ndarray.resize` and closing a viewed `mmap` fail during a call.
"""

import collections
import contextlib
import sys
import types
import weakref
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import torch

MAX_DEPTH = 6
MAX_COPY_COUNT = 10_000
MAX_SEARCHED_ITEM_COUNT = 1024
"""A larger container is copied, but its items are not searched for further containers."""
MAX_ARRAY_BYTES = 8 * 2**20
"""For all arrays of one snapshot."""
_MISSING = object()

_buffer_errors = weakref.WeakKeyDictionary[type, str]()
"""By Task class, because all its instances share the module variables that the failed call has left."""


class _EntriesCopy:
    """The items of a dict or a list, the attributes of another object, or the value of a closure's cell."""

    def __init__(self, owner: Any) -> None:
        self.owner = owner
        self.entries = self._read_entries()

    def find_changed_keys(self) -> set[Any]:
        former, current = self.entries, self._read_entries()
        if isinstance(former, list):
            if len(former) != len(current):
                return set(range(max(len(former), len(current))))
            return {index for index, value in enumerate(current) if value is not former[index]}
        keys = former.keys() | current.keys()
        return {key for key in keys if former.get(key, _MISSING) is not current.get(key, _MISSING)}

    def get_value_pair(self, other: "_EntriesCopy", key: Any) -> tuple[Any, Any]:
        if isinstance(self.entries, list):
            return self.entries[key : key + 1], other.entries[key : key + 1]
        return self.entries.get(key), other.entries.get(key)

    def restore_keys(self, keys: set[Any]) -> None:
        owner, entries = self.owner, self.entries
        if isinstance(owner, list):
            is_resized = len(owner) != len(entries)
            owner[:] = [value if is_resized or i in keys else owner[i] for i, value in enumerate(entries)]
        elif isinstance(owner, type | types.CellType):
            for key in keys & entries.keys():
                setattr(owner, key, entries[key])
        elif not isinstance(owner, dict) or "__builtins__" in owner:
            namespace = owner if isinstance(owner, dict) else vars(owner)
            namespace.update({key: entries[key] for key in keys & entries.keys()})
        else:  # The order of the keys may be that of the samples.
            items = {key: value for key, value in entries.items() if key in keys or key in owner}
            items |= {key: value for key, value in owner.items() if key not in keys}
            owner.clear()
            owner.update(items)

    def _read_entries(self) -> Any:
        if isinstance(self.owner, types.CellType):
            with contextlib.suppress(ValueError):
                return {"cell_contents": self.owner.cell_contents}
            return {}
        if isinstance(self.owner, list):
            return list(self.owner)
        if isinstance(self.owner, dict):
            return dict(dict.items(self.owner))  # A subclass may load its values lazily.
        return dict(vars(self.owner))


class _ArrayCopy:
    def __init__(self, owner: Any) -> None:
        self.owner = owner
        self._values = self._copy_values()

    def find_changed_keys(self) -> set[Any]:
        with contextlib.suppress(TypeError, RuntimeError):  # The tensor now requires a gradient.
            return set() if self._copy_values().tobytes() == self._values.tobytes() else {...}
        return set()

    def restore_keys(self, keys: set[Any]) -> None:
        if tuple(self.owner.shape) == self._values.shape:
            with contextlib.suppress(ValueError, RuntimeError):  # It is read-only.
                self.owner[...] = (
                    torch.from_numpy(self._values) if torch.is_tensor(self.owner) else self._values
                )

    def _copy_values(self) -> Any:
        """`Tensor.numpy` would keep the Task from ever resizing its own tensor."""
        return self.owner.clone().numpy() if torch.is_tensor(self.owner) else self.owner.copy()


class _VariableCopies:
    """Copies all that `task` reaches. It refers to the Task's objects, so it must be short-lived."""

    def __init__(self, task: object, max_depth: int) -> None:
        self._packages = {base.__module__.partition(".")[0] for base in type(task).__mro__}
        self.copies: dict[int, _EntriesCopy | _ArrayCopy] = {}
        """By the id of their owner."""
        self._array_byte_count = 0
        queue, visited = collections.deque[tuple[Any, int]]([(task, 0)]), {id(task): task}
        while queue and len(self.copies) < MAX_COPY_COUNT:
            value, depth = queue.popleft()
            for child in self._copy_value(value, is_task=not depth):
                if depth < max_depth and id(child) not in visited:
                    visited[id(child)] = child
                    queue.append((child, depth + 1))

    def _copy_value(self, value: Any, is_task: bool) -> Iterable[Any]:
        """Return the objects that `value` refers to."""
        value_type = type(value)
        if value_type in (np.ndarray, torch.Tensor):
            self._copy_array(value)
            return ()
        if issubclass(value_type, tuple):
            return list(value) if len(value) <= MAX_SEARCHED_ITEM_COUNT else ()
        if value_type in (types.MethodType, staticmethod, classmethod):
            return [value.__func__]
        if value_type is types.FunctionType:
            is_own = self._is_task_module(value.__module__)
            return [value.__globals__, *(value.__closure__ or ())] if is_own else ()
        if issubclass(value_type, type):
            is_copied, bases = self._is_task_module(value.__module__), value.__bases__
        elif value_type is types.ModuleType:
            is_copied, bases = self._is_task_module(value.__name__), ()
        elif issubclass(value_type, dict | list | types.CellType | types.SimpleNamespace):
            is_copied, bases = True, ()
        else:
            is_own = is_task or self._is_task_module(value_type.__module__)
            is_copied, bases = is_own and bool(value_type.__dictoffset__), (value_type,)
        if not is_copied:
            return ()
        self.copies[id(value)] = copy = _EntriesCopy(value)
        if len(entries := copy.entries) > MAX_SEARCHED_ITEM_COUNT:
            return list(bases)
        if isinstance(entries, dict):
            entries = [
                item for key, item in entries.items() if not (type(key) is str and key == "__builtins__")
            ]
        return [*bases, *entries]

    def _copy_array(self, value: Any) -> None:
        with contextlib.suppress(TypeError, RuntimeError):  # NumPy has no view of this tensor.
            if self._array_byte_count + value.nbytes <= MAX_ARRAY_BYTES:
                self.copies[id(value)] = _ArrayCopy(value)
                self._array_byte_count += value.nbytes

    def _is_task_module(self, name: object) -> bool:
        """Return False for the standard library, gpsl, and installed packages other than the Task's."""
        package = str(name).partition(".")[0]
        if package == "gpsl" or package in sys.stdlib_module_names:
            return False
        path = getattr(sys.modules.get(package), "__file__", None) or ""
        return package in self._packages or "-packages" not in path


class TaskSnapshot:
    def __init__(self, task: object, max_depth: int) -> None:
        self.owner_ids = set(_VariableCopies(task, max_depth).copies)
        self.copies: dict[int, _EntriesCopy | _ArrayCopy] = {}
        """Each owner as it was before its first change, by its id."""
        self.changed_keys: dict[int, set[Any]] = {}
        """The entries that later loads have changed, by the id of their owner."""

    def iterate_replaced_values(self, later: "TaskSnapshot") -> Iterator[tuple[Any, Any]]:
        """Yield each restored entry with its value in `later`. Containers yield their items."""
        for owner_id, keys in self.changed_keys.items():
            former, current = self.copies[owner_id], later.copies.get(owner_id)
            if isinstance(former, _EntriesCopy) and isinstance(current, _EntriesCopy):
                for key in keys if len(keys) <= MAX_SEARCHED_ITEM_COUNT else ():
                    yield from _iterate_item_pairs(*former.get_value_pair(current, key), MAX_DEPTH)


class TaskSnapshots:
    """Gives the snapshots that are still in use the values that a call has replaced."""

    def __init__(self) -> None:
        self._snapshots = weakref.WeakSet[TaskSnapshot]()

    def create_snapshot(self, task: object, max_depth: int) -> TaskSnapshot:
        self._snapshots.add(snapshot := TaskSnapshot(task, max_depth))
        return snapshot

    @contextlib.contextmanager
    def track_changes(self, task: object, max_depth: int, is_reverted: bool = True) -> Iterator[None]:
        """Without `is_reverted`, an entry is restored only if a load changes it too.

        The Task does not expect an error that the copies cause, so it may leave a cache half updated.
        Every call after such an error therefore fails too.
        """
        if message := _buffer_errors.get(type(task)):
            raise RuntimeError(message)
        copies = _VariableCopies(task, max_depth).copies if self._snapshots else {}
        try:
            yield
        except Exception as error:
            if cause := _find_buffer_error(error):
                _buffer_errors[type(task)] = (
                    "a dataset method resized a NumPy array or closed an mmap that the client refers to; "
                    f"assign a new one instead, and restart the client ({type(cause).__name__}: {cause})"
                )
            raise
        finally:
            while copies:  # The traceback of an error must not keep them.
                if keys := (copy := copies.popitem()[1]).find_changed_keys():
                    self._add_change(copy, keys if is_reverted else set())

    def restore_snapshot(self, snapshot: TaskSnapshot | None) -> None:
        if snapshot:
            for owner_id, keys in snapshot.changed_keys.items():
                copy = snapshot.copies[owner_id]
                with contextlib.suppress(TypeError, RuntimeError):  # The tensor now requires a gradient.
                    self._add_change(type(copy)(copy.owner), keys)
                copy.restore_keys(keys)

    def _add_change(self, former: _EntriesCopy | _ArrayCopy, keys: set[Any]) -> None:
        owner_id = id(former.owner)
        for snapshot in self._snapshots:
            if owner_id in snapshot.owner_ids:
                snapshot.copies.setdefault(owner_id, former)
                if keys:
                    snapshot.changed_keys.setdefault(owner_id, set()).update(keys)


def _find_buffer_error(error: BaseException | None) -> BaseException | None:
    """Return the error of resizing or closing a referenced buffer, which the Task may have wrapped."""
    if error is None or isinstance(error, BufferError):
        return error
    if type(error) is ValueError and "cannot resize an array" in str(error):
        return error
    return _find_buffer_error(error.__context__)


def _iterate_item_pairs(former: Any, current: Any, max_depth: int) -> Iterator[tuple[Any, Any]]:
    if isinstance(former, dict) and isinstance(current, dict):
        pairs: Iterable[tuple[Any, Any]] = ((value, current.get(key)) for key, value in former.items())
    elif isinstance(former, list | tuple) and isinstance(current, list | tuple):
        pairs = zip(former, current, strict=False)
    else:
        yield former, current
        return
    if max_depth and len(former) <= MAX_SEARCHED_ITEM_COUNT:
        for pair in pairs:
            yield from _iterate_item_pairs(*pair, max_depth - 1)
