"""Saves a scheduler's `state_dict`, which may hold other schedulers, helper objects and functions.

A state has only the data in those objects, and a restore loads it into the objects that `build_scheduler` has
put at the same paths. So a step that adds, removes or replaces one is refused before it commits.
"""

import enum
import types
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Set
from pathlib import PurePath
from typing import Any

import torch
from torch.optim.lr_scheduler import LRScheduler

from gpsl.errors import TaskError
from gpsl.model.object_kinds import is_helper_class, list_slot_names
from gpsl.model.state.codec import encode_tree
from gpsl.model.state.namespaces import ObjectAttributes
from gpsl.model.task import Task, list_declared_names
from gpsl.settings import Table

_OBJECT_KEY = "<object>"
_REFERENCE_TYPES = (Task, Table, torch.nn.Module, torch.optim.Optimizer, enum.Enum, PurePath)
"""Constants, and objects that are saved elsewhere."""
_SCALAR_TYPES = frozenset({types.NoneType, bool, int, float, str})

_Path = tuple[object, ...]
_Objects = dict[_Path, tuple[object, ...]]
"""For each object, what a restore takes from the new scheduler."""


class SchedulerCodec:
    def __init__(self, scheduler: LRScheduler, task: Task, shared_ids: Set[int]) -> None:
        """`scheduler` is as its builder has left it. Another store saves the objects of `shared_ids`."""
        self._scheduler, self._task, self._shared_ids = scheduler, task, shared_ids
        self._built_objects = self._encode_state()[1]
        # The id of an object that the scheduler does not hold may be reused.
        self._shared_ids = shared_ids & {id(items[0]) for items in self._built_objects.values()}

    def list_unshared_objects(self) -> dict[str, object]:
        """Return the functions and inner schedulers of the built state, also those of helpers, by path."""
        return {
            _format_path(path): items[0]
            for path, items in self._built_objects.items()
            if len(items) == 1 and not isinstance(items[0], _REFERENCE_TYPES)
            if id(items[0]) not in self._shared_ids
        }

    def save_state(self) -> Any:
        state, objects = self._encode_state()
        for path in _list_changed_paths(self._built_objects, objects):
            # An `AttributeStore` checks a `LambdaLR`'s functions, whose count follows the groups.
            if "lr_lambdas" not in path and list_declared_names(self._task).isdisjoint(path):
                raise TaskError(
                    f"a step added, removed or replaced the object {_format_path(path)!r}, which a failover "
                    "could not restore; create such objects in the scheduler's __init__ and choose between "
                    "them by a number or a string"
                )
        return state

    def load_state(self, state: Any) -> None:
        previous_objects = self._encode_state()[1]
        load_scheduler(self._scheduler, state)
        objects = self._encode_state()[1]
        for path in _list_changed_paths(previous_objects, objects):  # `load_state_dict` has rebuilt them.
            if path in objects:
                self._built_objects[path] = objects[path]
            else:
                self._built_objects.pop(path, None)

    def _encode_state(self) -> tuple[Any, _Objects]:
        encoder = _Encoder(self._scheduler, self._shared_ids)
        return encoder.encode_value(self._scheduler.state_dict(), ()), encoder.objects


class _Encoder:
    def __init__(self, scheduler: LRScheduler, shared_ids: Set[int]) -> None:
        self.objects: _Objects = {}
        self._shared_ids = shared_ids
        self._visited: dict[int, tuple[_Path, object]] = {id(scheduler): ((), scheduler)}

    def encode_value(self, value: Any, path: _Path) -> Any:
        if type(value) in _SCALAR_TYPES:
            return value
        if isinstance(value, enum.Enum) and value.name in type(value).__members__:
            self.objects[path] = (type(value), "member")
            return {_OBJECT_KEY: value.name}
        if callable(value) or isinstance(value, _REFERENCE_TYPES):
            return self._add_reference(value, path)
        if isinstance(value, dict):
            items = {key: self.encode_value(item, (*path, key)) for key, item in value.items()}
            return Counter(items) if isinstance(value, Counter) else items
        if isinstance(value, list | tuple | deque):
            return _build_sequence(value, [self.encode_value(x, (*path, i)) for i, x in enumerate(value)])
        if isinstance(value, LRScheduler) or _is_helper(value):
            return self._encode_object(value, path)
        if id(value) in self._shared_ids and is_helper_class(value.__class__):
            return self._add_reference(value, path)
        try:
            encode_tree(value)
        except TaskError as error:
            raise TaskError(f"{error}; omit {_format_path(path)!r} from the scheduler's") from None
        return value

    def _encode_object(self, value: Any, path: _Path) -> Any:
        if id(value) in self._visited:
            return self._add_reference(self._visited[id(value)][0], path)
        self._visited[id(value)] = path, value
        if isinstance(value, LRScheduler):
            self.objects[path], state = (value,), value.state_dict()
        elif id(value) in self._shared_ids:
            return self._add_reference(value, path)
        else:  # Its attributes describe it completely, so another instance may replace it.
            self.objects[path], state = (type(value), "instance"), dict(_get_attributes(value))
        return {_OBJECT_KEY: self.encode_value(state, path)}

    def _add_reference(self, target: object, path: _Path) -> Any:
        self.objects[path] = (target,)
        return {_OBJECT_KEY: None}


def load_scheduler(scheduler: LRScheduler, state: Any) -> None:
    scheduler.load_state_dict(_decode_value(state, scheduler.state_dict()))


def _decode_value(saved: Any, current: Any) -> Any:
    """Return `saved` with the objects of `current`, which get their saved state."""
    if saved is current:
        return current
    if isinstance(saved, dict) and _OBJECT_KEY in saved:
        return _decode_object(saved[_OBJECT_KEY], current)
    if isinstance(saved, dict) and isinstance(current, dict):
        return _decode_dict(saved, current)
    if isinstance(saved, list | tuple | deque) and isinstance(current, list | tuple | deque):
        current_items = dict(enumerate(current))
        items = [_decode_value(item, current_items.get(index)) for index, item in enumerate(saved)]
        if isinstance(saved, tuple) and hasattr(current, "_make") and len(items) == len(current):
            return current._make(items)
        return _build_sequence(saved, items)
    return saved


def _decode_object(state: Any, current: Any) -> Any:
    if isinstance(state, str) and isinstance(current, enum.Enum):
        return type(current)[state]
    if state is not None and isinstance(current, LRScheduler):
        load_scheduler(current, state)
    elif isinstance(state, dict) and _is_helper(current):
        attributes = _get_attributes(current)
        attributes.update(_decode_dict(state, dict(attributes)))
    return current


def _decode_dict(saved: dict[Any, Any], current: dict[Any, Any]) -> dict[Any, Any]:
    items = {key: _decode_value(item, current.get(key)) for key, item in saved.items()}
    if any(callable(current[key]) for key in current.keys() - items.keys()):  # State format 3 omits them.
        items = {key: item for key, item in current.items() if key in items or callable(item)} | items
    if isinstance(current, defaultdict):
        return defaultdict(current.default_factory, items)
    if isinstance(saved, Counter):
        return Counter(items)
    return OrderedDict(items) if isinstance(current, OrderedDict) else items


def _build_sequence(template: object, items: list[Any]) -> Any:
    if isinstance(template, deque):
        return deque(items, template.maxlen)
    return tuple(items) if isinstance(template, tuple) else items


def get_saved_attributes(value: Any, shared_ids: Set[int]) -> ObjectAttributes | None:
    """Return those of a scheduler or of its own helper, which a restore replaces by copies."""
    is_own_helper = _is_helper(value) and not (id(value) in shared_ids or isinstance(value, _REFERENCE_TYPES))
    return _get_attributes(value) if is_own_helper or isinstance(value, LRScheduler) else None


def _is_helper(value: Any) -> bool:
    has_attributes = hasattr(value, "__dict__") or bool(list_slot_names(value.__class__))
    return has_attributes and is_helper_class(value.__class__) and not isinstance(value, set)


def _get_attributes(helper: Any) -> ObjectAttributes:
    return ObjectAttributes(helper, [*getattr(helper, "__dict__", ()), *list_slot_names(helper.__class__)])


def _list_changed_paths(previous: _Objects, current: _Objects) -> list[_Path]:
    return [path for path in current | previous if previous.get(path) != current.get(path)]


def _format_path(path: _Path) -> str:
    return ".".join(map(str, ("scheduler", *path)))
