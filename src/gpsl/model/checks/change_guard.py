"""Refuses the changes of Python attributes that a restore could not repeat.
See journal/decisions/plain-pytorch.md."""

import enum
import numbers
import zlib
from collections import deque
from collections.abc import Container
from typing import Any, NamedTuple

from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from gpsl.errors import TaskError
from gpsl.model.checks.hidden_state import (
    ARGUMENT,
    Queries,
    encode_hidden_state,
    has_hidden_state,
    is_extension_object,
)
from gpsl.model.checks.reachability import is_reachable_in_steps
from gpsl.model.object_kinds import is_additional_object, read_opaque_state
from gpsl.model.splitting.model_part import join_path
from gpsl.model.state.codec import encode_tree
from gpsl.model.state.namespaces import AttributePath, Namespaces, index_unnamed_objects, is_searched_object
from gpsl.model.task import Task, list_declared_names

MAX_COPIED_BYTES = 2**16
"""A larger initial value is a constant: it is not copied, so it must not be changed in place."""
CHECKED_BYTES_PER_SAVE = 2**22
"""Constants of n times this size are checked at every n-th save."""

Objects = dict[AttributePath, Any]


class _Observation(NamedTuple):
    value: Any
    state: object


class ChangeGuard:
    def __init__(self, initial_objects: Objects, task: Task, queries: Queries) -> None:
        """The Task itself restores the attributes of `list_declared_names`, and all that they hold."""
        self._constants: dict[AttributePath, _Observation] = {}
        self.assigned_objects: dict[AttributePath, str] | None = None
        self._task, self._queries = task, queries
        self._hidden_states: dict[AttributePath, tuple[object, int, int]] = {}
        """Each object with the checksum and the size of its state."""
        self._unreachable_objects: dict[int, object] = {}
        """By id. No step can obtain them, so no step can make them reachable."""
        self._constant_bytes = self._save_count = 0
        self._restored_objects: dict[AttributePath, _Observation] | None = None
        self._late_namespaces: dict[str, _Observation] = {}
        self._opaque_objects: dict[AttributePath, _Observation] = {}
        self._optimizers = self._initial_optimizers = {
            path: _Observation(value, _read_progress(value))
            for path, value in initial_objects.items()
            if isinstance(value, Optimizer | LRScheduler)
        }
        """The Task's additional ones. Those of the halves are built later."""
        self._check_opaque_objects(initial_objects)
        self._initial_opaque_objects = dict(self._opaque_objects)

    def add_constant(self, path: AttributePath, value: object, content: bytes) -> None:
        self._constants[path] = _Observation(value, zlib.crc32(content))
        self._constant_bytes += len(content)

    def begin_attempt(self, objects: Objects, assigned_objects: dict[AttributePath, str] | None) -> None:
        """`objects` are those after a restore, which any later restore will have too."""
        self._restored_objects = {p: _Observation(v, _describe_object(v)) for p, v in objects.items()}
        self.assigned_objects, self._save_count = assigned_objects, 0
        self._optimizers = self._initial_optimizers | {
            path: _Observation(value, _read_progress(value))
            for path, value in objects.items()
            if isinstance(value, Optimizer)
            and is_additional_object(value)
            and not path[0].startswith(".optimizer")
        }
        self._opaque_objects = dict(self._initial_opaque_objects)
        self._check_opaque_objects(objects)

    def check_changes(self, objects: Objects) -> None:
        """`objects` are the present values that are neither plain data nor local to the process."""
        if self._save_count % (1 + self._constant_bytes // CHECKED_BYTES_PER_SAVE) == 0:
            self._check_constants()
        self._save_count += 1
        for path, (value, progress) in self._optimizers.items():
            if _read_progress(value) != progress:
                self._refuse_change(path, f"is an additional {type(value).__name__} and has stepped")
        self._check_opaque_objects(objects)
        self._check_assigned_objects(objects)

    def check_hidden_states(
        self, namespaces: Namespaces, objects: Objects, local_paths: Container[AttributePath]
    ) -> None:
        """A step has created the objects at `local_paths`, so none of their attributes is saved."""
        unnamed_objects = {
            p: v for p, v in index_unnamed_objects(namespaces).items() if is_extension_object(v)
        }
        for path, value in (objects | unnamed_objects).items():
            key = join_path(*path)
            *owner_names, name = key.removesuffix(".cell_contents").split(".")
            members = self._queries.get(name, set())
            if not members and not self._queries.keys().isdisjoint(owner_names[-1:]):
                members = {ARGUMENT}  # A library's wrapper passes it to its own code.
            is_named = bool(members)  # The code may read an extension's object under any other name too.
            if not (is_named or is_extension_object(value)):
                continue
            is_searched = path not in local_paths and is_searched_object(value, self._task)
            if not has_hidden_state(value, members, self._task, is_searched):
                continue
            previous, checksum, size = self._hidden_states.get(path, (None, 0, 0))
            if previous is value and self._save_count % (1 + size // CHECKED_BYTES_PER_SAVE):
                continue
            kind = f"is a {type(value).__name__}{' from which the steps read' if is_named else ''}"
            if (content := encode_hidden_state(value, members, self._task)) is None:
                if not self._is_declared(path) and (
                    name in self._queries or self._is_reachable(value, namespaces)
                ):
                    self._refuse_change(path, f"{kind}, and its state is not accessible")
                continue
            if previous is value and checksum != zlib.crc32(content):
                self._refuse_change(path, f"{kind}, and its state has changed")
            self._hidden_states[path] = value, zlib.crc32(content), len(content)

    def check_late_namespace(self, key: str, owner: object, values: dict[str, Any]) -> None:
        """An object that a step has created may be replaced, but must not accumulate state."""
        previous, checksum = self._late_namespaces.get(key), zlib.crc32(encode_tree(values))
        if previous and previous.value is owner and previous.state != checksum:
            self._refuse_change(("", key), "was created in a step and has changed", "create it in __init__")
        self._late_namespaces[key] = _Observation(owner, checksum)

    def _is_reachable(self, value: object, namespaces: Namespaces) -> bool:
        """Return whether a training step can reach `value`.

        Only the Task holds objects for other code than the steps, such as its dataset methods.
        """
        if "" not in namespaces or namespaces[""].instance is not self._task:
            return True
        if id(value) not in self._unreachable_objects:
            roots = [space.owner for key, space in namespaces.items() if key == ".optimizer"]
            if is_reachable_in_steps(value, self._task, roots, self._queries):
                return True
            self._unreachable_objects[id(value)] = value
        return False

    def _check_constants(self) -> None:
        for path, (value, checksum) in self._constants.items():
            if zlib.crc32(encode_tree(value)) != checksum:
                self._refuse_change(
                    path,
                    f"started with more than {MAX_COPIED_BYTES} bytes and was changed in place",
                    "assign a new value to it, keep it in a buffer of the server model",
                )

    def _check_opaque_objects(self, objects: Objects) -> None:
        for path, value in objects.items():
            previous, state = self._opaque_objects.get(path), read_opaque_state(value)
            if previous is None or previous.value is not value:
                self._opaque_objects[path] = _Observation(value, state)
            elif previous.state != state:
                self._refuse_change(path, f"is a {type(value).__name__} whose state has changed")

    def _check_assigned_objects(self, objects: Objects) -> None:
        """Steps may assign only the kinds of object that every first window after a restore assigns."""
        if (restored := self._restored_objects) is None:
            return
        kinds = {path: _describe_object(value) for path, value in objects.items()}
        assigned = {
            path: kind
            for path, kind in kinds.items()
            if path not in restored
            or restored[path].value is not objects[path]
            or restored[path].state != kind
        }
        if (expected := self.assigned_objects) is None:
            expected = self.assigned_objects = assigned
        for path in sorted(assigned.keys() | expected.keys()):
            if (kind := kinds.get(path)) != expected.get(path):
                self._refuse_change(
                    path,
                    f"became {kind or expected[path]} during training",
                    "create such objects in __init__ and choose between them by a number or a string",
                )

    def _is_declared(self, path: AttributePath) -> bool:
        return not list_declared_names(self._task).isdisjoint(join_path(*path).split("."))

    def _refuse_change(self, path: AttributePath, change: str, advice: str = "") -> None:
        name = join_path(*path).removesuffix(".cell_contents")
        if not self._is_declared(path):
            raise TaskError(
                f"the attribute {name!r} {change}, which a failover could not restore; "
                f"{advice and advice + ', or '}save it in Task.state_dict and load_state_dict"
            )


def _read_progress(value: Optimizer | LRScheduler) -> int:
    """An optimizer's first step creates its state, if it has any."""
    return (
        len(getattr(value, "state", ())) if isinstance(value, Optimizer) else getattr(value, "last_epoch", 0)
    )


def _describe_object(value: object) -> str:
    if isinstance(value, enum.Enum | numbers.Number):
        return str(value)
    length = f" of {len(value)} objects" if isinstance(value, list | dict | set | deque) else ""
    return f"a {type(value).__name__}{length}"
