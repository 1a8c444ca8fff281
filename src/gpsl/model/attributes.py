"""Saves and restores the state that a Task's code keeps in Python attributes.

Plain data is saved whenever it differs from its initial value. A change that a restore could not repeat
raises `TaskError` instead. See journal/plain-pytorch.md.
"""

import enum
import zlib
from collections import deque
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.utils._pytree import tree_leaves, tree_map_only

from gpsl.errors import TaskError
from gpsl.model.namespaces import Namespaces, is_plain_data
from gpsl.model.state_codec import decode_tree, encode_tree

MAX_COPIED_BYTES = 2**16
"""A larger initial value is a constant: it is not copied, so it must not be changed in place."""
CHECKED_BYTES_PER_SAVE = 2**22
"""Constants of n times this size are checked at every n-th save."""

_MISSING = object()
_EMPTY_DICT = encode_tree({})
_NUMBER_TYPES = int | float | np.number | torch.Tensor | None
_Path = tuple[str, str]
"""A namespace and a name."""


class _Constant(NamedTuple):
    value: Any
    checksum: int


class AttributeStore:
    def __init__(
        self, list_namespaces: Callable[[], Namespaces], model_tensors: Iterable[object], device: torch.device
    ) -> None:
        """Take the present values as the initial ones. An alias of `model_tensors` is restored with them."""
        self._list_namespaces, self._device = list_namespaces, device
        namespaces, model_storages = list_namespaces(), _list_storages(model_tensors)
        self._initial_items = [(namespace, dict(namespace.list_items())) for namespace in namespaces.values()]
        self._initial_names = {
            key: space.values.keys() - space.internal_names for key, space in namespaces.items()
        }
        self._initial_values = _flatten_namespaces(namespaces)
        self._copies: dict[_Path, bytes] = {}
        self._constants: dict[_Path, _Constant] = {}
        self._ignored_paths: set[_Path] = set()
        constant_bytes = 0
        for path, value in self._initial_values.items():
            if not is_plain_data(value):
                continue
            if model_storages & _list_storages(tree_leaves(value)) or not (content := _try_encode(value)):
                self._ignored_paths.add(path)
            elif len(content) <= MAX_COPIED_BYTES:
                self._copies[path] = content
            else:
                self._constants[path] = _Constant(value, zlib.crc32(content))
                constant_bytes += len(content)
        self._check_interval, self._save_count = 1 + constant_bytes // CHECKED_BYTES_PER_SAVE, 0
        self._restored_values: dict[_Path, tuple[Any, str]] | None = None
        self._restored_keys: set[str] = set()
        self._assigned_objects: dict[_Path, str] | None = None
        self._late_namespaces: dict[str, _Constant] = {}

    def reset_attributes(self) -> None:
        """Undo every change since construction, so that a restore has the same result as in a new process."""
        for namespace, items in self._initial_items:
            for name in namespace.values.keys() - items.keys() - namespace.internal_names:
                del namespace.values[name]
            namespace.values.update(items)
        for path, content in self._copies.items():
            if not _is_encoded_as(value := self._initial_values[path], content):
                _overwrite_value(value, _move_tensors(decode_tree(content), self._device))

    def save_attributes(self) -> tuple[dict[str, Any], dict[_Path, str] | None]:
        """Return the argument of `load_attributes`, and that of `begin_attempt`."""
        if self._save_count % self._check_interval == 0:
            self._check_constants()
        self._save_count += 1
        saved, objects = {}, {}
        for key, namespace in self._list_namespaces().items():
            values, flags = {}, {}
            for name, value in namespace.list_items():
                is_initial_object = self._initial_values.get((key, name), _MISSING) is value
                if is_initial_object and self._is_omitted((key, name), value):
                    continue
                if is_plain_data(value):
                    values[name] = value
                    if not isinstance(value, int | float | None):
                        flags[name] = is_initial_object, self._is_off_device(value)
                else:
                    objects[key, name] = value
            deleted_names = sorted(self._initial_names.get(key, set()) - namespace.values.keys())
            if self._restored_values is not None and key not in self._restored_keys:
                self._check_late_namespace(key, namespace.values, values)
            elif values or deleted_names:
                saved[key] = values, flags, deleted_names
        self._check_assigned_objects(objects)
        return saved, self._assigned_objects

    def begin_attempt(self, assigned_objects: dict[_Path, str] | None) -> None:
        """Call this after a restore, whose objects are those that any later restore will have too."""
        namespaces = self._list_namespaces()
        values, self._restored_keys = _flatten_namespaces(namespaces), set(namespaces)
        self._restored_values = {path: (value, _describe_object(value)) for path, value in values.items()}
        self._assigned_objects, self._save_count = assigned_objects, 0

    def _is_omitted(self, path: _Path, value: Any) -> bool:
        """Numbers and small tensors are always saved, because a constructor may draw them without a seed."""
        if path not in self._copies:
            return path in self._constants or path in self._ignored_paths
        return not isinstance(value, _NUMBER_TYPES) and _is_encoded_as(value, self._copies[path])

    def _is_off_device(self, value: Any) -> bool:
        return self._device.type != "cpu" and any(getattr(x, "is_cpu", False) for x in tree_leaves(value))

    def _check_constants(self) -> None:
        for path, (value, checksum) in self._constants.items():
            if zlib.crc32(encode_tree(value)) != checksum:
                raise _build_error(
                    path,
                    f"started with more than {MAX_COPIED_BYTES} bytes and was changed in place",
                    "assign a new value to it, or keep it in a buffer or a submodule of the server model",
                )

    def _check_late_namespace(self, key: str, owner: object, values: dict[str, Any]) -> None:
        """An object that a step has created may be replaced, but must not accumulate state."""
        previous, current = self._late_namespaces.get(key), _Constant(owner, zlib.crc32(encode_tree(values)))
        if previous and previous.value is owner and previous.checksum != current.checksum:
            raise _build_error(("", key), "was created in a step and has changed", "create it in __init__")
        self._late_namespaces[key] = current

    def _check_assigned_objects(self, objects: dict[_Path, Any]) -> None:
        """Steps may assign only the kinds of object that every first window after a restore assigns."""
        if (restored := self._restored_values) is None:
            return
        kinds = {path: _describe_object(value) for path, value in objects.items()}
        assigned = {
            path: kind
            for path, kind in kinds.items()
            if path not in restored or restored[path][0] is not objects[path] or restored[path][1] != kind
        }
        if (expected := self._assigned_objects) is None:
            expected = self._assigned_objects = assigned
        for path in sorted(assigned.keys() | expected.keys()):
            if (kind := kinds.get(path)) != expected.get(path):
                raise _build_error(
                    path,
                    f"became {kind or expected[path]} during training",
                    "create such objects in __init__, and choose between them by a number or a string",
                )


def load_attributes(namespaces: Namespaces, saved: dict[str, Any], device: torch.device) -> None:
    """Load saved values into `namespaces`, which have their initial ones."""
    for key in sorted(namespaces.keys() & saved.keys()):
        namespace, (values, flags, deleted_names) = namespaces[key], saved[key]
        for name in deleted_names:
            namespace.values.pop(name, None)
        for name, value in values.items():
            current = namespace.values.get(name, _MISSING)
            if _is_encoded_as(current, encode_tree(value)):
                continue  # It may be an alias of restored state, or a subclass of the saved container.
            is_in_place, is_off_device = flags.get(name, (False, False))
            value = value if is_off_device else _move_tensors(value, device)
            if not (is_in_place and _overwrite_value(current, value)):
                namespace.values[name] = value


def _try_encode(value: object) -> bytes | None:
    """Return None for a rare kind of value, such as a float8 tensor or a file name that is not UTF-8."""
    try:
        return encode_tree(value)
    except (TypeError, ValueError):
        return None


def _is_encoded_as(value: object, content: bytes) -> bool:
    if content == _EMPTY_DICT:  # Each module has three, for its hooks.
        return isinstance(value, dict) and not value
    return is_plain_data(value) and encode_tree(value) == content


def _overwrite_value(current: Any, value: Any) -> bool:
    """Write `value` into `current`, which other objects may refer to. Return whether that is possible."""
    if isinstance(current, torch.Tensor) and isinstance(value, torch.Tensor):
        current.data = value.to(current.device)
    elif isinstance(current, np.ndarray) and current.shape == np.shape(value):
        current[...] = value
    elif isinstance(current, list | deque):
        current.clear()
        current.extend(value)
    elif isinstance(current, dict | set):
        current.clear()
        current.update(value)
    else:
        return False
    return True


def _move_tensors(value: Any, device: torch.device) -> Any:
    return tree_map_only(torch.Tensor, lambda tensor: tensor.to(device), value)


def _flatten_namespaces(namespaces: Namespaces) -> dict[_Path, Any]:
    return {(key, name): value for key, space in namespaces.items() for name, value in space.list_items()}


def _list_storages(values: Iterable[object]) -> set[torch.UntypedStorage]:
    tensors = (value for value in values if isinstance(value, torch.Tensor) and is_plain_data(value))
    return {tensor.untyped_storage() for tensor in tensors}


def _describe_object(value: object) -> str:
    if isinstance(value, enum.Enum):
        return str(value)
    length = f" of {len(value)} objects" if isinstance(value, list | dict | set | deque) else ""
    return f"a {type(value).__name__}{length}"


def _build_error(path: _Path, change: str, advice: str) -> TaskError:
    name = ".".join(filter(None, path))
    return TaskError(f"the attribute {name!r} {change}, which a failover could not restore; {advice}")
