"""Saves and restores the state that a Task's code keeps in Python attributes.

Plain data is saved whenever it differs from its initial value. An object that is local to the process, such
as a log file that a step has opened, outlives a restore. `ChangeGuard` refuses any other change.
"""

import contextlib
import copy
import functools
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Set
from typing import Any

import numpy as np
import torch
from torch.utils._pytree import tree_leaves, tree_map_only

from gpsl.errors import TaskError
from gpsl.model.checks.change_guard import MAX_COPIED_BYTES, ChangeGuard, Objects
from gpsl.model.checks.hidden_state import DESCRIPTOR, Queries
from gpsl.model.object_kinds import MAX_SEARCHED_ITEMS, is_process_local, iterate_referents
from gpsl.model.splitting.model_part import join_path
from gpsl.model.state.alias_table import (
    Arrays,
    HeldArray,
    convert_views,
    index_arrays,
    list_arrays,
    restore_aliases,
)
from gpsl.model.state.codec import decode_tree, encode_tree
from gpsl.model.state.container_types import ContainerTypes, describe_types, encode_reference, restore_types
from gpsl.model.state.namespaces import AttributePath, IndexedItems, Namespaces, is_plain_data
from gpsl.model.state.tensor_memory import TensorMemory, separate_tensors
from gpsl.model.task import Task

_MISSING = object()
_EMPTY_DICT = encode_tree({})
_NUMBER_TYPES = int | float | np.number | torch.Tensor | None


class _Checkpoint:
    """The present attributes of `namespaces`. `copies` has the content of those that may change in place."""

    def __init__(
        self, namespaces: Namespaces, copies: dict[AttributePath, bytes], device: torch.device
    ) -> None:
        self._namespaces, self._copies, self._device = namespaces, copies, device
        self._items = {key: dict(namespace.list_items()) for key, namespace in namespaces.items()}
        self._types = {(key, name): describe_types(self._items[key][name]) for key, name in copies}
        self.memory = TensorMemory({(key, name): self._items[key][name] for key, name in copies})

    def undo_changes(self) -> None:
        self.memory.undo_assignments()
        for key, items in self._items.items():
            namespace = self._namespaces[key]
            for name in namespace.values.keys() - items.keys() - namespace.internal_names:
                del namespace.values[name]
            for name, value in items.items():
                if namespace.values.get(name, _MISSING) is not value:
                    namespace.values[name] = value
        for key, name in sorted(self._copies, key=lambda path: _is_container(self._items[path[0]][path[1]])):
            content = self._copies[key, name]
            if not _is_encoded_as(value := self._items[key][name], content):
                saved = _move_tensors(decode_tree(content), self._device)
                overwrite_value(value, restore_types(saved, self._types[key, name]))


class AttributeStore:
    def __init__(
        self,
        name: str,
        list_namespaces: Callable[[], Namespaces],
        task: Task,
        model_tensors: Iterable[object],
        device: torch.device,
        queries: Queries | None = None,
    ) -> None:
        """Take the present values as the initial ones. An alias of `model_tensors` is restored with them.

        `name` begins the store's keys in a tree.
        """
        self.name, self.list_namespaces, self._task, self._device = name, list_namespaces, task, device
        self._model_tensors = list(model_tensors)
        namespaces, model_storages = list_namespaces(), _list_storages(self._model_tensors)
        self._initial_names = {
            key: space.values.keys() - space.internal_names for key, space in namespaces.items()
        }
        self._initial_values = flatten_namespaces(namespaces)
        self._initial_objects = _select_objects(self._initial_values)
        self._guard = ChangeGuard(self._initial_objects, task, queries or {})
        self._descriptor_names = {name for name, members in (queries or {}).items() if DESCRIPTOR in members}
        self._copies: dict[AttributePath, bytes] = {}
        self._uncopied_paths: set[AttributePath] = set()
        for path, value in self._initial_values.items():
            if path in self._initial_objects:
                continue
            content = None if model_storages & _list_storages(tree_leaves(value)) else try_encode(value)
            # A parameter's attribute, such as a mask, often has the parameter's size.
            if content and (len(content) <= MAX_COPIED_BYTES or path[0].endswith(".__dict__")):
                self._copies[path] = content
                continue
            self._uncopied_paths.add(path)
            if content:
                self._guard.add_constant(path, value, content)
        self._initial_checkpoint = _Checkpoint(namespaces, self._copies, device)
        self._initial_arrays = {id(x.array): x.array for x in index_arrays(name, namespaces).values()}
        self._restored_keys: set[str] | None = None
        self._local_objects: Objects = {}
        self.has_saved_arrays = False
        """Whether the last result of `save_attributes` had a tensor or an array."""

    def list_values(self) -> dict[str, Any]:
        return {join_path(*path): value for path, value in flatten_namespaces(self.list_namespaces()).items()}

    def list_mutable_ids(self) -> set[int]:
        """Return the ids of the namespaces, their owners and their mutable values."""
        values = (
            value
            for space in self.list_namespaces().values()
            for value in (space.owner, *space.values.values())
        )
        return {id(value) for value in values if not isinstance(value, int | float | str | tuple | None)}

    def reset_attributes(self) -> None:
        """Undo every change since construction, so that a restore has the same result as in a new process."""
        for path, value in self._select_local_objects(self._list_objects()).items():
            self._local_objects[path] = copy.copy(value) if isinstance(value, dict | list) else value
        self._initial_checkpoint.undo_changes()

    def adopt_local_objects(self, other: "AttributeStore", other_ids: Set[int]) -> None:
        """Take those that the steps of another instance have created, unless they refer to `other_ids`."""
        for path, value in other._select_local_objects(other._list_objects()).items():
            if other_ids.isdisjoint(map(id, iterate_referents(value))):
                self._local_objects[path] = value

    def restore_local_objects(self, tree: dict[str, Any]) -> bool:
        """Give each process-local attribute of `tree` its last object. Return whether all are open."""
        is_complete = True
        for key, name in tree.get(f"{self.name}_local", ()):
            namespace = self.list_namespaces().get(key)
            if namespace is None or is_process_local(namespace.values.get(name), self._task):
                continue
            value = self._local_objects.get((key, name))
            if value is not None:
                namespace.values[name] = value
            is_complete &= value is not None and getattr(value, "closed", False) is not True
        return is_complete

    def save_attributes(self) -> dict[str, Any]:
        """Return this store's entries of a tree."""
        saved, objects, late_namespaces = {}, {}, {}
        for key, namespace in (namespaces := self.list_namespaces()).items():
            values = {}
            for name, value in namespace.list_items():
                if name in self._descriptor_names and isinstance(value, int) and value >= 0:
                    if self._initial_values.get((key, name)) != value:
                        raise build_descriptor_error(join_path(key, name))
                    continue  # Each process keeps that of its own constructor.
                if self._is_omitted((key, name), value, namespace.is_library_object):
                    continue
                if is_plain_data(value):
                    values[name] = value
                else:
                    objects[key, name] = value
            deleted_names = sorted(self._initial_names.get(key, set()) - namespace.values.keys())
            if values or deleted_names:
                saved[key] = values, self._describe_values(key, values, namespace.instance), deleted_names
            if self._restored_keys is not None and key not in self._restored_keys:
                late_namespaces[key] = namespace.owner, values
        local_paths = list(self._select_local_objects(objects))
        prefixes = tuple(map(_format_prefix, local_paths))
        for key, (owner, values) in late_namespaces.items():
            if not f"{key}.".startswith(prefixes):
                self._guard.check_late_namespace(key, owner, values)
                saved.pop(key, None)
        self._guard.check_changes(
            {p: v for p, v in objects.items() if not _format_prefix(p).startswith(prefixes)}
        )
        self._guard.check_hidden_states(namespaces, objects, local_paths)
        self.has_saved_arrays = any(list_arrays(values) for values, _, _ in saved.values())
        name = self.name
        return {name: saved, f"{name}_objects": self._guard.assigned_objects, f"{name}_local": local_paths}

    def index_arrays(self, tree_name: str) -> Arrays:
        """Omit the constant containers, which may be long."""
        constants = map(self._initial_values.get, self._uncopied_paths)
        constant_ids = set(map(id, filter(_is_container, constants)))
        arrays = index_arrays(f"{tree_name}.{self.name}", self.list_namespaces(), constant_ids)
        return {
            path: x._replace(is_initial=id(x.array) in self._initial_arrays) for path, x in arrays.items()
        }

    def remove_descriptors(self, tree: dict[str, Any]) -> None:
        """Remove from `tree` the file descriptors of another process, which state formats before 4 stored."""
        for key, (values, _, _) in tree.get(self.name, {}).items():
            for name in self._descriptor_names & values.keys():
                pair = values[name], self._initial_values.get((key, name))
                if all(isinstance(value, int) and value >= 0 for value in pair):
                    del values[name]

    def load_attributes(self, tree: dict[str, Any]) -> None:
        if saved := tree.get(self.name):
            load_attributes(self.list_namespaces(), saved, self._device)
        self.finish_loading(tree)

    def finish_loading(self, tree: dict[str, Any]) -> None:
        """Call this when the attributes and the model's tensors have the values of `tree`."""
        if not (saved := tree.get(self.name)):
            return
        namespaces = self.list_namespaces()
        for key in namespaces.keys() & saved.keys():
            values, (saved_values, descriptions, _) = namespaces[key].values, saved[key]
            for name in saved_values.keys() & descriptions.keys() & values.keys():
                # `load_attributes` keeps an initial array that equals the one which a step has assigned.
                is_kept = values[name] is self._initial_values.get((key, name)) and not descriptions[name][0]
                if is_kept and type(value := values[name]) in (torch.Tensor, np.ndarray):
                    values[name] = value.detach().clone() if torch.is_tensor(value) else value.copy()
        if views := tree.get(f"{self.name}_views"):  # State format 4 has these instead of an alias table.
            arrays = index_arrays("", namespaces)
            arrays |= {
                ("", "", "<model tensors>", i): HeldArray(x) for i, x in list_arrays(self._model_tensors)
            }
            restore_aliases(convert_views("", views, arrays), arrays)

    def begin_attempt(self, tree: dict[str, Any]) -> None:
        """Call this when a restore from `tree` is complete."""
        self._restored_keys = set(namespaces := self.list_namespaces())
        # Format 2 classified the objects differently.
        assigned_objects = tree[f"{self.name}_objects"] if f"{self.name}_local" in tree else None
        self._guard.begin_attempt(objects := self._list_objects(), assigned_objects)
        self._guard.check_hidden_states(namespaces, objects, self._select_local_objects(objects))

    @contextlib.contextmanager
    def preserve_attributes(self) -> Iterator[None]:
        """Undo the block's changes."""
        restore_attributes = save_namespaces(self.list_namespaces(), self.encode_values(), self._device)
        try:
            yield
        finally:
            restore_attributes()

    def encode_values(self) -> dict[AttributePath, bytes]:
        """Return the content of all plain data but the constants."""
        return {
            path: content
            for path, value in flatten_namespaces(self.list_namespaces()).items()
            if not (path in self._uncopied_paths and self._initial_values[path] is value)
            if is_plain_data(value) and (content := try_encode(value))
        }

    def save_values(self, paths: Iterable[AttributePath]) -> dict[str, Any]:
        """Return a tree for `load_attributes` with only the plain data at `paths`."""
        namespaces = self.list_namespaces()
        present_values, selected = flatten_namespaces(namespaces), dict[str, dict[str, Any]]()
        for key, name in sorted(paths):
            if is_plain_data(value := present_values.get((key, name), _MISSING)):
                selected.setdefault(key, {})[name] = value
        return {
            self.name: {
                key: (v, self._describe_values(key, v, namespaces[key].instance), [])
                for key, v in selected.items()
            }
        }

    def _list_objects(self) -> Objects:
        return _select_objects(flatten_namespaces(self.list_namespaces()))

    def _select_local_objects(self, objects: Objects) -> Objects:
        return {
            path: value
            for path, value in objects.items()
            if self._initial_objects.get(path) is not value and is_process_local(value, self._task)
        }

    def _is_omitted(self, path: AttributePath, value: Any, is_in_library: bool) -> bool:
        """Numbers and small tensors are always saved, because a constructor may draw them without a seed.

        In a library's object, they may instead be a process id or a pointer.
        """
        if self._initial_values.get(path, _MISSING) is not value:
            return False
        if path not in self._copies:
            return path in self._uncopied_paths
        is_small = len(self._copies[path]) <= MAX_COPIED_BYTES
        is_always_saved = isinstance(value, _NUMBER_TYPES) and is_small and not is_in_library
        return not is_always_saved and _is_encoded_as(value, self._copies[path])

    def _describe_values(
        self, key: str, values: dict[str, Any], instance: object
    ) -> dict[str, tuple[bool, bool, ContainerTypes, list[int]]]:
        """Return whether each value is the initial object, whether it stays on the CPU, and its types.

        The last item has the indices of its tensors whose `data` a step has assigned.
        """
        encode = functools.partial(encode_reference, instance=instance)
        return {
            name: (
                self._initial_values.get((key, name)) is value,
                self._is_off_device(value),
                describe_types(value, encode),
                self._initial_checkpoint.memory.list_reassigned_indices(
                    self._initial_values.get((key, name))
                ),
            )
            for name, value in values.items()
            if not isinstance(value, int | float | None)
        }

    def _is_off_device(self, value: Any) -> bool:
        return self._device.type != "cpu" and any(getattr(x, "is_cpu", False) for x in tree_leaves(value))


def save_namespaces(
    namespaces: Namespaces, copies: dict[AttributePath, bytes], device: torch.device
) -> Callable[[], None]:
    """Return a function that restores the present attributes. `copies` has the encoded plain data."""
    checkpoint = _Checkpoint(namespaces, copies, device)
    containers = [
        (value, dict(value) if isinstance(value, dict) else list(value), _list_item_ids(value))
        for value in flatten_namespaces(namespaces).values()
        if isinstance(value, dict | list | set | deque) and len(value) <= MAX_SEARCHED_ITEMS
    ]

    def restore_namespaces() -> None:
        for container, items, item_ids in containers:
            if (container or items) and _list_item_ids(container) != item_ids:
                overwrite_value(container, items)
        checkpoint.undo_changes()

    return restore_namespaces


def build_descriptor_error(path: str) -> TaskError:
    return TaskError(
        f"the attribute {path!r} is a file descriptor, which a failover would copy to another process; keep "
        "the file object of open() or os.fdopen() instead"
    )


def load_attributes(namespaces: Namespaces, saved: dict[str, Any], device: torch.device) -> None:
    """Load saved values into `namespaces`, which have their initial ones."""
    paths, unverified_paths = [], []
    for key in sorted(namespaces.keys() & saved.keys()):
        values, flags, deleted_names = saved[key]
        for name, description in flags.items():
            if len(description) > 3:
                separate_tensors(namespaces[key].values.get(name), description[3])
            elif description[0] and torch.is_tensor(values.get(name)):
                unverified_paths.append((key, name))
        paths += [(_is_container(value), key, name) for name, value in values.items()]
        for name in deleted_names:
            namespaces[key].values.pop(name, None)
    for _, key, name in sorted(paths):
        namespace, value, flags = namespaces[key], saved[key][0][name], saved[key][1]
        current = namespace.values.get(name, _MISSING)
        if _is_encoded_as(current, encode_tree(value)):
            continue  # It may be an alias of restored state, or a subclass of the saved container.
        is_in_place, is_off_device, *types = flags.get(name, (False, False))
        is_in_place |= isinstance(namespace.values, IndexedItems)
        value = value if is_off_device else _move_tensors(value, device)
        value = restore_types(value, types[0], current, namespace.instance) if types else value
        if not (is_in_place and overwrite_value(current, value)):
            namespace.values[name] = value
    for key, name in unverified_paths:  # Before state format 4, only their values show separated tensors.
        current, value = namespaces[key].values[name], saved[key][0][name]
        if torch.is_tensor(current) and not _is_encoded_as(current, encode_tree(value)):
            current.data = value.to(current.device)


def _is_container(value: object) -> bool:
    """Containers are restored last: one that holds views of a restored tensor then already has its value."""
    return not isinstance(value, torch.Tensor | np.ndarray)


def try_encode(value: object) -> bytes | None:
    """Return None for a rare kind of value, such as a float8 tensor or a file name that is not UTF-8."""
    try:
        return encode_tree(value)
    except (TypeError, ValueError):
        return None


def _is_encoded_as(value: object, content: bytes) -> bool:
    if content == _EMPTY_DICT:  # Each module has three, for its hooks.
        return isinstance(value, dict) and not value
    return is_plain_data(value) and encode_tree(value) == content


def overwrite_value(current: Any, value: Any) -> bool:
    """Write `value` into `current`, which other objects may refer to. Return whether that is possible."""
    if isinstance(current, torch.Tensor) and isinstance(value, torch.Tensor):
        dense = current if 0 in current.stride() else torch.empty_like(current)  # A column is saved so.
        layouts = {(tensor.shape, tensor.dtype, tensor.stride()) for tensor in (dense, value)}
        if len(layouts) == 1 and not current.is_inference():
            current.data.copy_(value)  # Its views follow.
        else:
            current.data = value.to(current.device)
    elif isinstance(current, np.ndarray) and current.shape == np.shape(value):
        current[...] = value
    elif isinstance(current, tuple) and len(current) == len(value):
        for pair in zip(current, value, strict=True):
            overwrite_value(*pair)
    elif isinstance(current, list | deque):
        current.clear()
        current.extend(value)
    elif isinstance(current, dict | set):
        current.clear()
        current.update(value)
    else:
        return False
    return True


def _list_item_ids(container: Iterable[object]) -> list[int]:
    return list(map(id, [*container, *container.values()] if isinstance(container, dict) else container))


def _move_tensors(value: Any, device: torch.device) -> Any:
    return tree_map_only(torch.Tensor, lambda tensor: tensor.to(device), value)


def flatten_namespaces(namespaces: Namespaces) -> Objects:
    return {(key, name): value for key, space in namespaces.items() for name, value in space.list_items()}


def _list_storages(values: Iterable[object]) -> set[torch.UntypedStorage]:
    tensors = (value for value in values if isinstance(value, torch.Tensor) and is_plain_data(value))
    return {tensor.untyped_storage() for tensor in tensors}


def _select_objects(values: Objects) -> Objects:
    return {path: value for path, value in values.items() if not is_plain_data(value)}


def _format_prefix(path: AttributePath) -> str:
    """Return the beginning of the paths of all that the attribute holds."""
    return join_path(*path) + "."
