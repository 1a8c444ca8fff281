"""Finds every change of the objects that some roots hold. The rules for a Task's state are built on this.

`MutableState` compares the containers and the small arrays with copies. This module adds digests for all
other objects, and bounds the cost of a comparison: beyond `MAX_COMPARED_BYTES`, each call reads only a
sample of a large value, and the complete digests take turns within `BACKGROUND_TIME_FRACTION` of the time.
"""

import contextlib
import enum
import functools
import itertools
import struct
import sys
import time
import types
import weakref
from collections import defaultdict, deque
from collections.abc import Collection, Iterable, Iterator
from typing import Any

import numpy as np
import torch

from gpsl.errors import TaskError, TaskRuleError
from gpsl.model.object_kinds import (
    MAX_SEARCHED_ITEMS,
    is_process_local,
    is_searched_module,
    is_user_module,
    list_slot_names,
)
from gpsl.model.splitting.model_part import list_model_parts
from gpsl.model.splitting.placeholders import Placeholder
from gpsl.model.state.cached_calls import list_cached_results
from gpsl.model.state.digests import (
    CACHE_TYPE,
    GENERATOR_TYPES,
    compute_digest,
    hash_array,
    have_equal_digests,
    sample_array,
)
from gpsl.model.state.mutable_state import (
    LEAF_TYPES,
    MAX_RESTORED_ARRAY_BYTES,
    MISSING,
    REGISTRY_NAMES,
    ArrayHolder,
    Change,
    Holder,
    MappingHolder,
    MutableState,
    is_dense_array,
)
from gpsl.model.task import Task

MAX_COMPARED_BYTES = 2**22
"""Each comparison hashes large values of this total size completely."""
BACKGROUND_TIME_FRACTION = 0.02
_PICKLE_COST_FACTOR = 64
"""A pickled byte takes about this many times as long as a byte of an array."""
_BYTES_PER_ITEM = 64
_MAX_HASHED_ITEMS = 100_000
"""A longer container holds samples, so only the replacement of an item is found."""
_CONTAINER_TYPES = (dict, list, tuple, set, frozenset, deque)
_CONSTANT_TYPES = (
    *(type, types.ModuleType, types.FunctionType, types.MethodType, types.BuiltinFunctionType),
    *(types.CellType, functools.partial, functools.cached_property, property, staticmethod, classmethod),
    *(weakref.ref, enum.Enum, np.generic, *GENERATOR_TYPES),
)
_DATASET_METHODS = ("load_dataset", "load_validation_dataset", "get_sample_ids")
_OPTIMIZER_NAMES = ("state", "defaults", "param_groups")
_INTERNAL_NAMES = frozenset({"_non_persistent_buffers_set", "_opt_called", "_abc_impl"})
"""PyTorch and Python keep their own records in these attributes."""

Attribute = tuple[MappingHolder, str]


class StateRuleError(TaskRuleError):
    """The Task's code has changed an object that a restore, or another host, would not get."""


class DigestHolder(Holder):
    """An object of which only a digest is recorded, so its change cannot be undone."""

    def read_content(self) -> Any:
        return compute_digest(self.owner)

    def list_changes(self) -> list[Change]:
        content = self.read_content()
        return [] if self.content == content else [Change(self, None, self.content, content)]

    def clear_cache(self) -> None:
        """Empty a `functools.cache`, so that a refused step changes it again when it is repeated."""
        if type(self.owner) is CACHE_TYPE:
            self.owner.cache_clear()
            self.content = self.read_content()


class LargeArrayHolder(DigestHolder):
    is_changed = False
    """True from the first change on, so that the array is not hashed again."""

    def read_content(self) -> Any:
        self.sample, self.is_changed = sample_array(self.owner), False
        return hash_array(self.owner)

    def list_changes(self) -> list[Change]:
        self.is_changed = self.is_changed or self.content != hash_array(self.owner)
        if self.is_changed:
            return [Change(self, None, self.content, MISSING)]
        self.sample = sample_array(self.owner)  # Equal values may have been written.
        return []

    def has_other_sample(self) -> bool:
        return self.is_changed or self.sample != sample_array(self.owner)


class WatchedObjects(MutableState):
    def __init__(
        self,
        task: Task,
        roots: dict[str, object],
        saved_tensors: Iterable[object] = (),
        ignored: Iterable[object] = (),
        earlier: "WatchedObjects | None" = None,
    ) -> None:
        """The memory of `saved_tensors` is not watched. The digests of `earlier` stay the expected ones."""
        super().__init__(type(task))
        self._task, self.transient_names = task, get_transient_names(task)
        self._skipped_names = self.transient_names | _INTERNAL_NAMES
        self._saved_tensors = {id(tensor): tensor for tensor in filter(is_dense_array, saved_tensors)}
        self._saved_addresses = set(map(_get_storage_address, self._saved_tensors.values())) - {0}
        self._earlier_digests = {id(x.owner): x for x in earlier.digests} if earlier else {}
        self.digests: list[DigestHolder] = []
        self.unreadable_paths: list[str] = []
        """The paths of the extensions' objects that reveal no state, outside datasets."""
        self._dataset_prefixes: list[str] = []
        # A global variable that only the dataset methods name is theirs.
        methods = (vars(cls).get(name) for cls in type(task).__mro__ for name in _DATASET_METHODS)
        self.add_roots(roots, [*ignored, *methods])
        self.late_holders: set[Holder] = set()
        """The holders whose change only a background comparison has found, possibly after some commits."""
        self._large_index, self._next_background_time = 0, time.perf_counter()
        self._classify_holders()
        if self.transient_names:
            self._record_transient_values()

    def list_changes(self, is_complete: bool = False) -> list[Change]:
        """With `is_complete`, no comparison is left to the background."""
        holders = list(self._compared_holders)
        if any(self._empty_containers):
            holders += (holder for holder in self._empty_holders if holder.owner)
        if self._large_holders:
            holders += filter(_has_visible_change, self._large_holders)
            self._compare_large_values(is_complete)
            holders += self.late_holders.difference(holders)
        return [change for holder in holders for change in holder.list_changes()]

    def list_differences(self, is_complete: bool = False) -> list[Change]:
        """Omit the changes of transient attributes, and the replacements of a value by an equal one."""
        changes = (change for change in self.list_changes(is_complete) if not self.is_exempt(change))
        return [change for change in changes if not is_equal_replacement(change)]

    def is_exempt(self, change: Change) -> bool:
        """Return whether `change` assigns a transient attribute, a log, or a value that PyTorch derives."""
        if not isinstance(change.holder, MappingHolder):
            return False
        instance = change.holder.instance
        is_derived = isinstance(instance, torch.nn.Module) and any(
            f"{change.key}_{suffix}" in instance._parameters for suffix in ("v", "orig")
        )
        is_optimizer_state = isinstance(instance, torch.optim.Optimizer) and change.key in _OPTIMIZER_NAMES
        is_internal = (
            is_derived or is_optimizer_state or isinstance(change.after, Placeholder | torch.ScriptMethod)
        )
        return is_internal or change.key in self._skipped_names or self.is_log(change.after)

    def is_log(self, value: object) -> bool:
        """Return whether `value` is a library's file, logger or writer, of which each process has its own."""
        kind = type(value)
        if kind in LEAF_TYPES or issubclass(kind, (dict, list, tuple, set, torch.Tensor, torch.nn.Module)):
            return False
        return not is_user_module(kind.__module__, type(self._task)) and is_process_local(value, self._task)

    def is_library_object(self, instance: object) -> bool:
        """Return whether the class of `instance` is from an installed package other than PyTorch."""
        module_name = type(instance).__module__
        return is_searched_module(module_name) and not is_user_module(module_name, type(self._task))

    def list_attributes(self, change: Change) -> list[Attribute]:
        """Return the attributes of objects whose value is, or has as an item, what `change` has changed."""
        if isinstance(holder := change.holder, MappingHolder) and holder.instance is not None:
            return [(holder, str(change.key))]
        return self._attributes_by_id.get(id(holder.owner), [])

    def list_object_ids(self) -> Collection[int]:
        return self._visited.keys()

    def undo_changes(self) -> None:
        """A log that was opened since stays open, because opening it again may truncate it."""
        for holder, key, before, after in self.list_changes():
            if not isinstance(holder, DigestHolder) and (
                getattr(after, "closed", 0) is True or not self.is_log(after)
            ):
                holder.write_value(key, before)

    @contextlib.contextmanager
    def preserve_changes(self) -> Iterator[None]:
        """Undo the changes of the block, but not the earlier ones."""
        changes = [change for change in self.list_changes() if not isinstance(change.holder, DigestHolder)]
        try:
            with self.accept_digest_changes():
                yield
        finally:
            for holder, key, before, _ in self.list_changes():
                if not isinstance(holder, DigestHolder):
                    holder.write_value(key, before)
            for holder, key, _, after in changes:
                holder.write_value(key, after)

    @contextlib.contextmanager
    def accept_digest_changes(self) -> Iterator[None]:
        """Expect what the block does to the caches, iterators and other small objects that are unchanged."""
        holders = [x for x in self._compared_holders if type(x) is DigestHolder and not x.list_changes()]
        try:
            yield
        finally:
            for holder in holders:
                holder.content = holder.read_content()

    def accept_changes(self) -> None:
        """Expect the present values. A large array that has changed stays changed."""
        for holder in {change.holder for change in self.list_changes()}:
            if not isinstance(holder, LargeArrayHolder):
                holder.content = holder.read_content()
        self._classify_holders()

    @contextlib.contextmanager
    def enclose_import(self) -> Iterator[None]:
        """Watch a module of the Task from its import on, if the watched code names it."""
        with super().enclose_import():
            yield
        names = {name for holder in self._named_globals.values() for name in holder.names or ()}
        self.add_roots({name: sys.modules[name] for name in sorted(names & sys.modules.keys())})
        self._classify_holders()

    def clear_changed_caches(self) -> None:
        for holder in self.digests:
            if type(holder.owner) is CACHE_TYPE and holder.list_changes():
                holder.clear_cache()

    def list_transient_changes(self) -> list[Change]:
        """Return the changes within the values of the transient attributes."""
        return self._transient_state.list_changes() if self.transient_names else []

    def reset_transient_attributes(self) -> None:
        """Return them, and all that they hold, to their recorded values."""
        if not self.transient_names:
            return
        for holder, name in itertools.product(self._named_holders, self.transient_names):
            if holder.read_value(name) is not (value := holder.content.get(name, MISSING)):
                holder.write_value(name, value)
        self._transient_state.undo_changes()
        for cache in self._transient_caches:
            cache.cache_clear()
        for iterator in self._transient_iterators:
            if iterator.list_changes():
                raise StateRuleError(
                    f"{iterator.path} is an iterator, which cannot be reset, so transient_attributes must "
                    "not name it; keep its position in a number instead"
                )

    def _classify_holders(self) -> None:
        self._compared_holders: list[Holder] = []
        self._large_holders: list[Holder] = []
        self._empty_holders: list[Holder] = []
        total_bytes = 0
        for holder in (*self.holders, *sorted(self.digests, key=_estimate_bytes)):
            total_bytes += (byte_count := _estimate_bytes(holder))
            if isinstance(holder.owner, dict | list | set) and not (holder.owner or holder.content):
                self._empty_holders.append(holder)  # Each module has a dozen, for its hooks.
            elif byte_count and total_bytes > MAX_COMPARED_BYTES:
                self._large_holders.append(holder)
                total_bytes -= byte_count
            else:
                self._compared_holders.append(holder)
        self._empty_containers = [holder.owner for holder in self._empty_holders]

    def _record_transient_values(self) -> None:
        mappings = (holder for holder in self.holders if isinstance(holder, MappingHolder))
        self._named_holders = [
            x
            for x in mappings
            if x.instance is not None or x.names is not None or self._has_transient_name(x)
        ]
        values = {
            f"{holder.path}.{name}": holder.content[name]
            for holder in self._named_holders
            for name in self.transient_names & holder.content.keys()
        }
        self._transient_caches = [value for value in values.values() if type(value) is CACHE_TYPE]
        self._transient_iterators = [
            DigestHolder(x, path)
            for path, x in values.items()
            if isinstance(x, Iterator) and not self.is_log(x)
        ]
        self._transient_state = MutableState(type(self._task), MAX_RESTORED_ARRAY_BYTES)
        self._transient_state.add_roots(
            {path: value for path, value in values.items() if type(value) is not CACHE_TYPE},
            [
                *self._visited.values(),
                *(vars(x) for x in sys.modules.copy().values() if self._is_own_module(x)),
            ],
        )

    def _is_own_module(self, module: object) -> bool:
        return type(module) is types.ModuleType and id(vars(module)) in self._named_globals

    def _has_transient_name(self, holder: MappingHolder) -> bool:
        return not self.transient_names.isdisjoint(holder.content)

    def _compare_large_values(self, is_complete: bool) -> None:
        for _ in self._large_holders:
            if not is_complete and time.perf_counter() < self._next_background_time:
                return
            self._large_index = (self._large_index + 1) % len(self._large_holders)
            holder, started_at = self._large_holders[self._large_index], time.perf_counter()
            if not _has_visible_change(holder) and holder.list_changes():
                self.late_holders.add(holder)
            if not is_complete:
                self._next_background_time += (time.perf_counter() - started_at) / BACKGROUND_TIME_FRACTION
        self._next_background_time = max(self._next_background_time, time.perf_counter())

    @functools.cached_property
    def _attributes_by_id(self) -> dict[int, list[Attribute]]:
        """Follow the recorded contents, because a step may have removed an item after changing it."""
        containers = {id(x.owner): x.content for x in self.holders if isinstance(x.content, dict | list)}
        attributes = defaultdict[int, list[Attribute]](list)
        for holder in self.holders:
            if not isinstance(holder, MappingHolder) or holder.instance is None:
                continue
            for name, value in holder.content.items():
                parts = [] if name in REGISTRY_NAMES else [value]
                for part in parts:
                    if type(part) not in LEAF_TYPES and (holder, name) not in attributes[id(part)]:
                        attributes[id(part)].append((holder, name))
                        items = containers.get(id(part), part if isinstance(part, tuple) else ())
                        if len(items) <= MAX_SEARCHED_ITEMS:
                            parts += items.values() if isinstance(items, dict) else items
        return attributes

    def _visit_value(self, path: str, value: Any) -> Iterator[tuple[str, object]]:
        yield from super()._visit_value(path, value)
        if type(value) is weakref.ref:
            yield path, value()
        elif type(value) is CACHE_TYPE and 0 < value.cache_info().currsize <= MAX_SEARCHED_ITEMS:
            yield from ((f"{path}[{i}]", x) for i, x in enumerate(list_cached_results(value).values()))

    def _visit_instance(self, path: str, value: Any) -> Iterator[tuple[str, object]]:
        if isinstance(value, torch.optim.Optimizer):  # Its `state_dict` has these.
            parts = [getattr(value, name, None) for name in _OPTIMIZER_NAMES]
            self._visited |= {id(x): x for x in (*parts, *(parts[-1] or ()))}
        elif isinstance(value, torch.utils.data.Dataset) and value is not self._task:
            self._dataset_prefixes.append(f"{path}.")
        elif _has_native_fields(value) and not isinstance(value, _CONTAINER_TYPES):
            self._visit_opaque_value(path, value)
        yield from super()._visit_instance(path, value)
        if isinstance(value, torch.optim.Optimizer):
            yield f"{path}.params", tuple(x for group in value.param_groups for x in group["params"])

    def _visit_array(self, path: str, value: Any) -> Iterator[tuple[str, object]]:
        if isinstance(value, torch.Tensor):  # `ParameterHooks` watches which hooks a parameter has.
            for hooks in (value._backward_hooks, value._post_accumulate_grad_hooks):
                yield f"{path}.<hooks>", tuple(hooks.values()) if hooks else None
            if type(value) is torch.nn.Parameter:
                yield from self._add_mapping(MappingHolder(vars(value), f"{path}.__dict__", instance=value))
        if not is_dense_array(value) or id(value) in self._saved_tensors:  # An empty one has no address.
            return
        if _get_storage_address(value) in self._saved_addresses:
            return
        if value.nbytes <= self._max_array_bytes:
            self.holders.append(ArrayHolder(value, path))
        elif torch.is_tensor(value) or not value.dtype.hasobject:
            self._add_digest(LargeArrayHolder, path, value)

    def _visit_opaque_value(self, path: str, value: Any) -> None:
        kind = type(value)
        if issubclass(kind, _CONTAINER_TYPES):
            items = value.values() if isinstance(value, dict) else value
            is_hashed = len(value) <= _MAX_HASHED_ITEMS and not LEAF_TYPES.issuperset(map(type, items))
        elif kind is CACHE_TYPE or issubclass(kind, Iterator):
            is_hashed = kind.__module__ in ("_io", "io") or not self.is_log(value)
        else:
            is_internal = kind.__module__.partition(".")[0] in ("torch", "gpsl")
            is_hashed = not (is_internal or issubclass(kind, _CONSTANT_TYPES) or self.is_log(value))
        if is_hashed:
            self._add_digest(DigestHolder, path, value)

    def _add_digest(self, holder_class: type[DigestHolder], path: str, value: object) -> None:
        holder = self._earlier_digests.get(id(value)) or holder_class(value, path)
        if holder.content is not None:
            self.digests.append(holder)
        elif is_searched_module(type(value).__module__) and not path.startswith(
            tuple(self._dataset_prefixes)
        ):
            self.unreadable_paths += [path] if _has_native_fields(value) else []


def get_transient_names(task: Task) -> frozenset[str]:
    names = task.transient_attributes
    if isinstance(names, str) or not all(isinstance(name, str) and "." not in name for name in names):
        raise TaskError(
            f"transient_attributes is {names!r}; set it to a tuple of names without dots, such as ('cache',)"
        )
    if "training" in names:
        raise TaskError("transient_attributes must not name 'training', which validation sets in each module")
    return frozenset(names)


def list_model_tensors(model: torch.nn.Module) -> list[object]:
    """Return the tensors of the `state_dict`s of `model`, and of the unsplit models of `split_model`."""
    models = [model, *(part.cut.model for part in list_model_parts(model).values())]
    return [tensor for owner in models for tensor in owner.state_dict(keep_vars=True).values()]


def is_equal_replacement(change: Change) -> bool:
    return not isinstance(change.holder, DigestHolder) and have_equal_digests(change.before, change.after)


def format_paths(changes: Iterable[Change]) -> str:
    paths = sorted({change.path for change in changes})
    return ", ".join(paths[:3]) + (f" and {len(paths) - 3} more" if paths[3:] else "")


def _has_native_fields(value: object) -> bool:
    """Return whether `value` has more fields than its slots, its `__dict__` and its weak references."""
    kind: Any = type(value)
    pointer_count = len(list_slot_names(kind)) + (kind.__dictoffset__ > 0) + (kind.__weakrefoffset__ > 0)
    return bool(kind.__basicsize__ > object.__basicsize__ + pointer_count * struct.calcsize("P"))


def _get_storage_address(array: Any) -> int:
    return int(array.untyped_storage().data_ptr() if torch.is_tensor(array) else array.ctypes.data)


def _estimate_bytes(holder: Holder) -> int:
    """Return the cost of a comparison as the size of an array, or 0 if it is negligible."""
    if isinstance(holder, LargeArrayHolder):
        return int(holder.owner.nbytes)
    if isinstance(holder, DigestHolder):
        return int(holder.content.byte_count * _PICKLE_COST_FACTOR) if holder.content else 0
    is_long = isinstance(holder.content, dict | list) and len(holder.content) > MAX_SEARCHED_ITEMS
    return len(holder.content) * _BYTES_PER_ITEM if is_long else 0


def _has_visible_change(holder: Holder) -> bool:
    if isinstance(holder, LargeArrayHolder):
        return holder.has_other_sample()
    return not isinstance(holder, DigestHolder) and len(holder.owner) != len(holder.content)
