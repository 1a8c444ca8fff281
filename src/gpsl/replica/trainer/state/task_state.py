"""Enforces the rule for a Task's state, and saves the state that the halves' `state_dict`s lack.

Rules:

1. An *owner* is an object with a `load_state_dict` method, such as the Task, a module or a scheduler. A step
   may assign plain values to an owner's attributes, and change them in place. Those values are saved.
2. A step may change what an owner's own `load_state_dict` names, and what is a key of `Task.state_dict`.
3. A step may change what `Task.transient_attributes` names, because `reset_transient_attributes` undoes that.
4. A step changes nothing else that the Task holds, and nothing at all that the client half holds.

Another process gets the same state from the same builders and `load_values`.
See journal/decisions/state-rule.md.
"""

import contextlib
import weakref
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import numpy as np
import torch
from torch.optim import Optimizer

from gpsl.errors import TaskError
from gpsl.model.loading import convert_task_errors
from gpsl.model.splitting.model_part import join_path, list_model_parts
from gpsl.model.state.codec import decode_tree, encode_tree
from gpsl.model.state.mutable_state import MISSING, ArrayHolder, Change, Holder, MappingHolder
from gpsl.model.state.plain_values import (
    UnsavedValueError,
    describe_layout,
    is_plain_data,
    iterate_parts,
    overwrite_value,
    restore_value,
    try_encode,
)
from gpsl.model.state.watched_objects import (
    DigestHolder,
    LargeArrayHolder,
    StateRuleError,
    WatchedObjects,
    is_equal_replacement,
    list_model_tensors,
)
from gpsl.model.task import Task, list_declared_names
from gpsl.replica.trainer.optimizers.checks import (
    list_wrapped_optimizers,
    load_optimizer_state,
    preserve_shared_dicts,
)
from gpsl.replica.trainer.state.client_values import ClientValues
from gpsl.replica.trainer.state.former_attributes import load_former_values
from gpsl.replica.trainer.state.shared_memory import check_data_assignments, check_shared_memory

ValueKey = tuple[str, str]
"""An owner's path and an attribute's name. Without a name, the path is that of a built array or container."""

_REMEDY = (
    "keep it as a number, a tensor or a list in an attribute of the Task or a module, save it in "
    "Task.state_dict and load_state_dict, or add {name!r} to transient_attributes if no later step needs it"
)
_instances = weakref.WeakSet["TaskState"]()
"""One instance may reach another's weights through a global variable, and must not undo their training."""


class TaskState:
    def __init__(
        self, task: Task, client_values: ClientValues, server_model: torch.nn.Module, device: torch.device
    ) -> None:
        """Call this directly after the builders of the models."""
        task_class = type(task)
        if (task_class.state_dict is Task.state_dict) != (task_class.load_state_dict is Task.load_state_dict):
            raise TaskError(
                f"{task_class.__name__} must define both state_dict and load_state_dict, or neither"
            )
        self._task, self._client_values, self._device = task, client_values, device
        self._models = {"client": client_values.model, "server": server_model}
        self._server_modules = dict(server_model.named_modules())
        for path, part in list_model_parts(server_model).items():
            self._server_modules |= {f"{path}<unsplit>{x}": y for x, y in part.cut.list_ancestors().items()}
        self._buffer_registry_ids = {id(module._buffers) for module in self._server_modules.values()}
        self._optimizer_roots: dict[str, object] = {}
        self._state_dict: dict[str, Any] = {}
        """The last result of `Task.state_dict`. Its keys name attributes that the Task restores itself."""
        _instances.add(self)
        self._built = self._objects = self.record_objects()
        """`_built` has the values that the models' builders have left, and `_objects` those that the
        builders of the optimizers and schedulers have left."""
        self._unseeded_keys: set[ValueKey] = set()
        self._builder_keys: set[ValueKey] = set()
        """These two are saved even while they are unchanged, because another process may build others."""
        self._index_objects()

    def record_objects(self, *tensors: object, earlier: WatchedObjects | None = None) -> WatchedObjects:
        """Record all that the Task holds, except the memory of the models' state and of `tensors`."""
        roots: dict[str, object] = {"self": self._task, **self._optimizer_roots}
        roots |= {join_path("client", x): module for x, module in self._models["client"].named_modules()}
        roots |= {join_path("server", x): module for x, module in self._server_modules.items()}
        model_tensors = (tensor for state in _instances for tensor in state._list_model_tensors())
        return WatchedObjects(self._task, roots, [*tensors, *model_tensors], earlier=earlier)

    @contextlib.contextmanager
    def watch_optimizer_builders(self, roots: Mapping[str, object]) -> Iterator[None]:
        """The block adds the halves' optimizers and schedulers to `roots`. Call `reset_values` before."""
        with self._built.accept_digest_changes():
            yield
        self._optimizer_roots = dict(roots)
        self._objects = self.record_objects(earlier=self._built)
        self._index_objects()
        attributes = (
            x for change in self._built.list_differences() for x in self._built.list_attributes(change)
        )
        self._builder_keys = {
            (holder.path, name)
            for holder, name in attributes
            if _is_owner(holder.instance) and self._can_save(holder.read_value(name))
        }
        self._builder_keys |= {
            (path, "")
            for path, value in self._values_by_path.items()
            if isinstance(value, torch.Tensor | np.ndarray) and id(value) not in self._built.list_object_ids()
        }

    def save_unseeded_values(self, other: "TaskState") -> None:
        """From now on, save the floats and arrays that differ in the instance `other`."""
        values, other_values = self._list_built_numbers(), other._list_built_numbers()
        self._unseeded_keys = {
            key for key, content in values.items() if other_values.get(key, content) != content
        }

    def list_shared_values(self, root_name: str) -> dict[str, object]:
        """Return the plain values that an optimizer or a scheduler shares with the built Task, by path."""
        built_ids = self._built.list_object_ids()
        holders = (
            x for x in self._objects.holders if x.path.startswith(root_name) and isinstance(x, MappingHolder)
        )
        return {
            f"{holder.path}.{name}": value
            for holder in holders
            if id(holder.owner) not in built_ids
            for name, value in holder.content.items()
            if holder.instance is not None and id(value) in built_ids and is_plain_data(value)
        }

    def holds_tensor(self, tensor: torch.Tensor) -> bool:
        """Return whether `tensor` is in neither model, and existed before the optimizers were built."""
        is_in_model = any(x is tensor for x in self._list_model_tensors())
        return id(tensor) in self._built.list_object_ids() and not is_in_model

    def reset_transient_attributes(self) -> None:
        self._objects.reset_transient_attributes()

    def reset_values(self) -> None:
        """Return to the values that the models' builders have left, except those of `list_changed_arrays`."""
        self._objects.reset_transient_attributes()
        self._built.reset_transient_attributes()
        pipeline = self._task.pipeline  # gpsl sets it after the models' builders.
        self._built.undo_changes()
        if self._task.pipeline is not pipeline:
            self._task.pipeline = pipeline

    def list_changed_arrays(self) -> list[str]:
        """Return the paths of the changed arrays that are too large for `reset_values`."""
        holders = (x for x in self._built.digests if isinstance(x, LargeArrayHolder))
        return [holder.path for holder in holders if holder.has_other_sample() and holder.list_changes()]

    def copy_arrays(self, other: "TaskState", paths: set[str]) -> None:
        for holder in self._built.digests:
            if holder.path in paths and isinstance(holder, LargeArrayHolder):
                overwrite_value(holder.owner, other._values_by_path[holder.path])
                holder.content = holder.read_content()

    @contextlib.contextmanager
    def preserve_values(self) -> Iterator[None]:
        """Undo the block's changes, such as those that another instance makes to a global variable."""
        content = b""
        with contextlib.suppress(Exception):  # Before the first restore, it may lack an attribute.
            content = encode_tree(self._task.state_dict())
        try:
            with self._objects.preserve_changes():
                yield
        finally:
            with convert_task_errors("Task.load_state_dict"):
                if content and encode_tree(self._task.state_dict()) != content:
                    self._task.load_state_dict(decode_tree(content))

    def list_values(self, is_complete: bool = False) -> dict[ValueKey, Any]:
        """Return the values that a state must have, or raise `StateRuleError` if a step has broken a rule.

        A deleted attribute is `MISSING`. With `is_complete`, every large value is hashed completely.
        """
        self._client_values.check_trainable_parameters()
        with convert_task_errors("Task.state_dict"):
            self._state_dict = self._task.state_dict()
        if not isinstance(self._state_dict, dict):
            raise TaskError(f"Task.state_dict returned {type(self._state_dict).__name__}, not a dict")
        values = {key: self._read_value(key) for key in self._unseeded_keys | self._builder_keys}
        for change in self._objects.list_changes(is_complete):
            if id(change.holder.owner) in self._buffer_registry_ids or self._objects.is_exempt(change):
                continue
            if self._client_values.holds_value(change):
                self._client_values.refuse_step_change(change)
            values |= self._select_values(change)
        check_data_assignments(self._tensor_addresses)
        for path in self._objects.unreadable_paths:
            if not self._is_declared(path):
                raise StateRuleError(
                    f"{path} is an extension's object whose state cannot be read, so a failover might lose "
                    f"it; add {_split_path(path)[-1]!r} to transient_attributes if no step changes it, or "
                    "save it in Task.state_dict and load_state_dict"
                )
        return dict(sorted(values.items()))

    def save_values(self, is_complete: bool = False, keys: Iterable[ValueKey] = ()) -> dict[str, Any]:
        """Return the tree for `load_values`. It refers to live tensors, so encode it before the next step.

        The values of `keys` are saved even if they are the built ones.
        """
        values = self.list_values(is_complete) | {key: self._read_value(key) for key in keys}
        undeclared = {
            join_path(*key): x
            for key, x in values.items()
            if not (self._is_declared(join_path(*key)) or self._is_scratch(key))
        }
        check_shared_memory(undeclared, self._paths_by_id, self._list_model_tensors)
        return {
            "state_dict": self._state_dict,
            "values": {
                key: () if value is MISSING else (value, describe_layout(value, self._paths_by_id, ()))
                for key, value in values.items()
            },
            "unseeded_keys": sorted(self._unseeded_keys),
            "changed_arrays": [x.path for x in self._objects.digests if getattr(x, "is_changed", False)],
            "optimizers": {
                path: optimizer.state_dict() for path, optimizer in self._other_optimizers.items()
            },
        }

    def load_values(self, tree: dict[str, Any], is_training: bool = True) -> list[Any]:
        """Load a result of `save_values`, and return the restored values. Call `reset_values` before.

        After a code change or a continuation, a path may have no object. Its value is then dropped.
        """
        restored_values = []
        load_former_values(tree, self._objects.holders, self._device, is_training)
        for (path, name), entry in tree.get("values", {}).items():
            value = (
                restore_value(entry[0], entry[1], self._values_by_path, self._device) if entry else MISSING
            )
            if holder := self._find_holder(path, name):
                holder.write_value(name, value)
            restored_values.append(value)
        keys = tree.get("unseeded_keys", self._unseeded_keys)
        self._unseeded_keys = {x for x in keys if self._read_value(x) is not MISSING}
        for digest in self._objects.digests:
            if isinstance(digest, LargeArrayHolder) and digest.path in tree.get("changed_arrays", ()):
                digest.is_changed = True
        for path in self._other_optimizers.keys() & tree.get("optimizers", {}).keys():
            with preserve_shared_dicts(optimizer := self._other_optimizers[path]):
                load_optimizer_state(optimizer, tree["optimizers"][path])
        if state_dict := tree.get("state_dict"):  # A run may begin without one.
            with convert_task_errors("Task.load_state_dict"):
                self._task.load_state_dict(state_dict)
        return restored_values

    def encode_built_values(self) -> dict[ValueKey, bytes]:
        """Return the content of the values that the first state has. No step may have run."""
        keys = self._unseeded_keys | self._builder_keys
        return {key: content for key in keys if (content := try_encode(self._read_value(key)))}

    def _list_model_tensors(self) -> list[Any]:
        tensors = [tensor for model in self._models.values() for tensor in list_model_tensors(model)]
        return [*tensors, *self._models["server"].buffers()]

    def _index_objects(self) -> None:
        self._holders_by_path: dict[str, list[MappingHolder]] = {}
        self._values_by_path: dict[str, Any] = {}
        for holder in (*self._objects.holders, *self._objects.digests):
            if isinstance(holder, MappingHolder) and _is_owner(holder.instance):
                self._holders_by_path.setdefault(holder.path, []).append(holder)
            elif _is_plain_holder(holder):
                self._values_by_path.setdefault(holder.path, holder.owner)
        self._paths_by_id = {id(value): path for path, value in self._values_by_path.items()}
        self._tensor_addresses = {
            path: (x, x.untyped_storage().data_ptr())
            for path, x in self._values_by_path.items()
            if isinstance(x, torch.Tensor) and x.numel()
        }
        owners = {path: holders[0].instance for path, holders in self._holders_by_path.items()}
        own_optimizers = list_wrapped_optimizers(*self._optimizer_roots.values())
        self._other_optimizers = {
            path: x for path, x in owners.items() if isinstance(x, Optimizer) and x not in own_optimizers
        }
        names_by_class = {kind: list_declared_names(kind) for kind in set(map(type, owners.values()))}
        self._declared_names = {
            "" if owner is self._task else f"{path}.": names
            for path, owner in owners.items()
            if (names := names_by_class[type(owner)])
        }
        tensors = (x for x in self._list_model_tensors() if type(x) in (torch.Tensor, torch.nn.Parameter))
        self._addresses = {
            *self._objects.list_object_ids(),
            *(x.data_ptr() for x in tensors if is_plain_data(x)),
        } - {0}

    def _find_holder(self, path: str, name: str) -> MappingHolder | None:
        """A module has one holder for each registry, and then one for its other attributes."""
        holders = self._holders_by_path.get(path) if name else None
        return next((x for x in holders if name in x.content), holders[-1]) if holders else None

    def _read_value(self, key: ValueKey) -> Any:
        if not key[1]:
            return self._values_by_path.get(key[0], MISSING)
        return holder.read_value(key[1]) if (holder := self._find_holder(*key)) else MISSING

    def _list_built_numbers(self) -> dict[ValueKey, object]:
        """An integer is omitted, because it may be a process id or a file descriptor."""
        numbers: dict[ValueKey, object] = {}
        for holder in (*self._built.holders, *self._built.digests):
            if isinstance(holder, ArrayHolder | LargeArrayHolder):
                numbers[holder.path, ""] = (
                    try_encode(holder.content) if isinstance(holder, ArrayHolder) else holder.content
                )
            elif isinstance(holder, MappingHolder) and _is_owner(holder.instance):
                numbers |= {
                    (holder.path, name): try_encode(value)
                    for name, value in holder.content.items()
                    if isinstance(value, float | list | tuple)
                    and all(isinstance(x, float | list | tuple) for x in iterate_parts(value))
                }
        return numbers

    def _select_values(self, change: Change) -> dict[ValueKey, Any]:
        """Return the values that cover `change`, or refuse it."""
        attributes = [x for x in self._objects.list_attributes(change) if _is_owner(x[0].instance)]
        if type(change.holder) is DigestHolder or not attributes:
            self._refuse_change(change, "which is not a plain value in an attribute of the Task or a module")
            return {}
        if change.holder in self._objects.late_holders:
            self._refuse_change(change, "whose size hides a change of a few elements for several commits")
        if attributes[0][1] == "lr_lambdas" and change.key is None and len(change.after) > len(change.before):
            return {}  # It has a function for each parameter group, also after a restore with added groups.
        values = {(holder.path, name): holder.read_value(name) for holder, name in attributes}
        if id(part := change.holder.owner) in self._paths_by_id and not all(
            map(self._can_save, values.values())
        ):
            values = {(self._paths_by_id[id(part)], ""): part}  # Its container also has other objects.
        return {
            key: x
            for key, x in values.items()
            if self._can_save(x, None if self._is_scratch(key) else change)
        }

    def _can_save(self, value: object, change: Change | None = None) -> bool:
        """Refuse `change` if `value` is not plain."""
        try:
            describe_layout(None if value is MISSING else value, self._paths_by_id, self._addresses)
        except UnsavedValueError as error:
            if change:
                self._refuse_change(change, f"which has {error}")
            return False
        return True

    def _is_scratch(self, key: ValueKey) -> bool:
        """Return whether `key` is a private attribute of a library's layer, or a scheduler's last rates.

        Such a value may share memory, and is omitted if it is not plain. The replayed step of `TaskCheck`
        shows that a new instance does not need it.
        """
        layer = holder.instance if (holder := self._find_holder(*key)) else None
        is_library_layer = isinstance(layer, torch.nn.Module) and self._objects.is_library_object(layer)
        return key[1] == "_last_lr" or (is_library_layer and key[1].startswith("_"))

    def _is_declared(self, path: str) -> bool:
        for prefix, names in self._declared_names.items():
            if path.startswith(prefix) and not names.isdisjoint(_split_path(path.removeprefix(prefix))):
                return True
        return not self._state_dict.keys().isdisjoint(_split_path(path))

    def _refuse_change(self, change: Change, description: str) -> None:
        if is_equal_replacement(change) or self._is_declared(change.path):
            return
        if type(change.holder) is DigestHolder:
            change.holder.clear_cache()
        raise StateRuleError(
            f"a step changed {change.path}, {description}, so a failover could not restore it; "
            + _REMEDY.format(name=_split_path(change.path)[-1])
        )


def _is_owner(instance: object) -> bool:
    return hasattr(type(instance), "load_state_dict") or type(instance) is torch.nn.Parameter


def _is_plain_holder(holder: Holder) -> bool:
    """Return whether `holder` watches a container or an array, rather than attributes or variables."""
    if isinstance(holder, MappingHolder):
        return isinstance(holder.owner, dict) and holder.instance is None and holder.names is None
    return type(holder) is not DigestHolder


def _split_path(path: str) -> list[str]:
    return [name.partition("[")[0] for name in path.removeprefix("self.").split(".")]
