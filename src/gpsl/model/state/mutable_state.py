"""Finds and reverts the changes that code makes to the Python objects that some roots reach.

The search follows containers, attributes, closures and the global variables of the user's modules. It keeps
shallow copies, and the content of small tensors and arrays. `WatchedObjects` adds digests of the rest.
"""

import contextlib
import functools
import gc
import operator
import queue
import sys
import types
from collections import OrderedDict, deque
from collections.abc import Callable, Hashable, Iterable, Iterator, MutableMapping
from typing import Any, NamedTuple

import numpy as np
import torch

from gpsl.model.object_kinds import (
    MAX_SEARCHED_ITEMS,
    is_process_local,
    is_searched_module,
    is_user_module,
    list_slot_names,
)
from gpsl.model.private_generators import iterate_code_names
from gpsl.model.splitting.model_part import Cut
from gpsl.model.state.cached_calls import copy_cache
from gpsl.model.state.digests import CACHE_TYPE
from gpsl.model.task import Task
from gpsl.model.task_modules import TASK_MODULES

MAX_ARRAY_BYTES = 2**16
"""A larger tensor or array holds samples or weights, so only its replacement is found."""
MAX_RESTORED_ARRAY_BYTES = 2**28
"""The limit while another instance of the Task is constructed."""
SAMPLED_ELEMENT_COUNT = 4096
MAX_SHARED_RESULTS = 4
"""A function with more cached results has some for each caller."""
MISSING: Any = object()
"""The value of an absent key."""

LEAF_TYPES = frozenset({str, bytes, int, float, bool, types.NoneType, torch.dtype, torch.device})
_SEARCHED_TYPES = (
    *(Task, torch.nn.Module, torch.utils.data.Dataset, types.SimpleNamespace),
    *(torch.optim.Optimizer, torch.optim.lr_scheduler.LRScheduler),
)
REGISTRY_NAMES = ("_modules", "_buffers", "_parameters")
"""A module keeps some of its attributes in these."""


class Holder:
    """A mutable object with its recorded content. Except in a mapping, that is one value, with key None."""

    def __init__(self, owner: Any, path: str) -> None:
        self.owner, self.path = owner, path
        self.content = self.read_content()

    def read_content(self) -> Any:
        raise NotImplementedError

    def list_changes(self) -> list["Change"]:
        raise NotImplementedError

    def write_value(self, key: Hashable, value: Any) -> None:
        raise NotImplementedError


class Change(NamedTuple):
    holder: Holder
    key: Hashable
    before: Any
    after: Any

    @property
    def path(self) -> str:
        return self.holder.path if self.key is None else _join_path(self.holder.path, self.key)


class MappingHolder(Holder):
    def __init__(self, owner: Any, path: str, names: set[str] | None = None, instance: object = None) -> None:
        """`names` restricts a module's namespace to the variables that the searched code names.

        `instance` is the object whose attributes `owner` has, if any.
        """
        self.names, self.instance = names, instance
        super().__init__(owner, path)

    def read_value(self, key: Hashable) -> Any:
        return self.owner.get(key, MISSING)

    def read_content(self) -> dict[Any, Any]:
        if self.names is not None:
            return {name: self.owner[name] for name in self.names if name in self.owner}
        return dict(dict.items(self.owner) if isinstance(self.owner, dict) else self.owner)

    def list_changes(self) -> list[Change]:
        before = self.content
        after = self.owner if self.names is None and type(self.owner) is dict else self.read_content()
        if _has_same_items(before, after) and _has_same_items(before.values(), after.values()):
            return []
        changes = (Change(self, x, before.get(x, MISSING), after.get(x, MISSING)) for x in before | after)
        return [change for change in changes if change.before is not change.after and not _is_import(change)]

    def write_value(self, key: Hashable, value: Any) -> None:
        base_types = (OrderedDict, dict, type(self.owner))  # A subclass may convert or refuse the value.
        base: Any = next(kind for kind in base_types if isinstance(self.owner, kind))
        if value is not MISSING:
            base.__setitem__(self.owner, key, value)
        elif key in self.owner:
            base.__delitem__(self.owner, key)


class _SlotValues(MutableMapping[str, Any]):
    """The attributes of an object without a `__dict__`. `slot_names` maps each key to its slot."""

    def __init__(self, owner: object, slot_names: dict[str, str]) -> None:
        self._owner, self._slot_names = owner, slot_names

    def __getitem__(self, key: str) -> Any:
        try:
            return object.__getattribute__(self._owner, self._slot_names[key])
        except (AttributeError, ValueError):  # An empty cell raises the latter.
            raise KeyError(key) from None

    def __setitem__(self, key: str, value: Any) -> None:
        object.__setattr__(self._owner, self._slot_names[key], value)

    def __delitem__(self, key: str) -> None:
        object.__delattr__(self._owner, self._slot_names[key])

    def __iter__(self) -> Iterator[str]:
        return filter(self.__contains__, self._slot_names)

    def __len__(self) -> int:
        return sum(1 for _ in self)


class _ClassHolder(MappingHolder):
    def read_value(self, key: Any) -> Any:
        return vars(self.owner).get(key, MISSING)

    def read_content(self) -> dict[Any, Any]:
        return {name: value for name, value in vars(self.owner).items() if not name.startswith("__")}

    def write_value(self, key: Any, value: Any) -> None:
        if value is not MISSING:
            type.__setattr__(self.owner, key, value)
        elif key in vars(self.owner):
            type.__delattr__(self.owner, key)


class _SequenceHolder(Holder):
    def read_content(self) -> list[Any]:
        return list(self.owner)

    def list_changes(self) -> list[Change]:
        is_same = _has_same_items(self.content, self.owner)
        return [] if is_same else [Change(self, None, self.content, self.read_content())]

    def write_value(self, key: Hashable, value: Any) -> None:
        self.owner.clear()
        (self.owner.update if isinstance(self.owner, set) else self.owner.extend)(value)


class ArrayHolder(Holder):
    def read_content(self) -> Any:
        return self.owner.detach().clone() if torch.is_tensor(self.owner) else self.owner.copy()

    def list_changes(self) -> list[Change]:
        is_same = has_equal_elements(self.content, self.owner)
        return [] if is_same else [Change(self, None, self.content, self.read_content())]

    def write_value(self, key: Hashable, value: Any) -> None:
        if not torch.is_tensor(self.owner):
            self.owner[...] = value.reshape(self.owner.shape)
        elif (value.shape, value.dtype) == (self.owner.shape, self.owner.dtype):
            self.owner.data.copy_(value)
        else:
            self.owner.data = value.clone()


class MutableState:
    def __init__(self, task_class: type, max_array_bytes: int | None = None) -> None:
        self._max_array_bytes = max_array_bytes or MAX_ARRAY_BYTES
        self.holders: list[Holder] = []
        self._is_user_module: Callable[[object], bool] = lambda name: is_user_module(str(name), task_class)
        self._visited: dict[int, object] = {}
        self._skipped_names: frozenset[str] = frozenset()
        """The search does not enter the values of attributes and variables with these names."""
        self._caches: list[Any] = []
        self._large_arrays: list[tuple[str, Any]] = []
        self._named_globals: dict[int, MappingHolder] = {}
        TASK_MODULES.import_observers.add(self)

    @contextlib.contextmanager
    def enclose_import(self) -> Iterator[None]:
        """Accept the block's changes, such as a registry's entries. Python runs a module only once."""
        earlier = {(change.holder, change.key): change.after for change in self.list_changes()}
        yield
        for holder, key, before, after in self.list_changes():
            previous = earlier.get((holder, key), before)
            if not isinstance(holder, MappingHolder):
                if previous is before or (isinstance(after, list) and len(after) != len(previous)):
                    holder.content = after
            elif after is not previous:
                holder.content[key] = after
                if after is MISSING:
                    del holder.content[key]

    def add_roots(self, roots: dict[str, object], ignored: Iterable[object] = ()) -> None:
        """Record the present content of what `roots` reach, but not through an object of `ignored`."""
        self._visited |= {id(value): value for value in ignored}
        pending: deque[tuple[str, object]] = deque(roots.items())
        while pending:
            path, value = pending.popleft()
            if type(value) not in LEAF_TYPES and id(value) not in self._visited:
                self._visited[id(value)] = value
                pending.extend(self._visit_value(path, value))

    def add_cached_results(self) -> None:
        """Record the present content of the few results of each function with `functools.cache`."""
        for cache in list(self._caches):
            if 0 < cache.cache_info().currsize <= MAX_SHARED_RESULTS:
                results = gc.get_referents(cache)
                if cache.cache_parameters()["maxsize"] is None:  # Its results are the values of a dict.
                    results = [x for table in results if type(table) is dict for x in table.values()]
                else:  # The values of its dict are internal links.
                    results = [x for x in results if not _has_cache_links(x)]
                for result in results:
                    self.add_roots({"a cached result": result})

    def sample_large_arrays(self) -> list[Holder]:
        """Record evenly spaced elements of each array whose content is too large for `holders`."""
        return [ArrayHolder(_build_sparse_view(array), path) for path, array in self._large_arrays]

    def list_changes(self) -> list[Change]:
        return [change for holder in self.holders for change in holder.list_changes()]

    def undo_changes(self) -> None:
        for change in self.list_changes():
            change.holder.write_value(change.key, change.before)

    def accept_changes(self) -> None:
        for holder in self.holders:
            holder.content = holder.read_content()

    def replace_method_caches(self) -> None:
        """Give each method with `functools.cache` the cache that a new instance has. That is a change."""
        for holder in self.holders:
            for name, value in holder.content.items() if isinstance(holder, MappingHolder) else ():
                if type(value) is CACHE_TYPE and _is_method_cache(holder, value):
                    decorate = functools.lru_cache(**value.cache_parameters())
                    has_results = type(holder) is not _ClassHolder and value.cache_info().currsize
                    holder.write_value(
                        name, copy_cache(value) if has_results else decorate(value.__wrapped__)
                    )

    def _visit_value(self, path: str, value: Any) -> Iterator[tuple[str, object]]:
        kind: Any = type(value)  # `isinstance` would run a proxy's `__class__` property.
        is_searched = _is_searched_instance(value, self._is_user_module(kind.__module__))
        if issubclass(kind, dict | list | set | deque | tuple | frozenset):
            yield from self._visit_container(path, value)
        elif issubclass(kind, torch.Tensor | np.ndarray):
            yield from self._visit_array(path, value)
        elif issubclass(kind, type):
            if self._is_user_module(value.__module__):
                yield from self._visit_class(value)
        elif kind is types.ModuleType:
            if self._is_user_module(value.__name__):
                self._visited |= {id(x): x for name, x in vars(value).items() if name.startswith("__")}
                yield value.__name__, vars(value)
        elif kind is types.FunctionType:
            yield from self._visit_function(path, value)
        else:
            self._caches += [value] if kind is CACHE_TYPE else []
            yield from ((path, getattr(value, name, None)) for name in _WRAPPED_NAMES.get(kind, ()))
            if not is_searched:
                self._visit_opaque_value(path, value)
        if is_searched:
            yield from self._visit_instance(path, value)

    def _visit_container(self, path: str, value: Any) -> Iterator[tuple[str, object]]:
        if isinstance(value, dict):
            yield from self._add_mapping(MappingHolder(value, path))
        elif not isinstance(value, tuple | frozenset):
            self.holders.append(_SequenceHolder(value, path))
        if len(value) > MAX_SEARCHED_ITEMS:
            self._visit_opaque_value(path, value)
        elif not isinstance(value, dict):
            yield from ((f"{path}[{index}]", item) for index, item in enumerate(value))

    def _visit_array(self, path: str, value: Any) -> Iterator[tuple[str, object]]:
        if is_dense_array(value) and type(value) is not torch.nn.Parameter:
            if value.nbytes <= self._max_array_bytes:
                self.holders.append(ArrayHolder(value, path))
            else:
                self._large_arrays.append((path, value))
        for name in ("_backward_hooks", "_post_accumulate_grad_hooks", "__dict__"):
            yield path, getattr(value, name, None) or None

    def _visit_opaque_value(self, path: str, value: Any) -> None:
        """The search cannot enter `value`, or `value` has too many items."""

    def _visit_class(self, value: type) -> Iterator[tuple[str, object]]:
        path = f"{value.__module__}.{value.__qualname__}"
        self.holders.append(_ClassHolder(value, path))
        for name, member in vars(value).items():
            is_metadata = name.startswith("__") and not callable(member)
            if not (is_metadata or name in self._skipped_names):
                yield _join_path(path, name), member
        yield path, value.__bases__

    def _visit_instance(self, path: str, value: Any) -> Iterator[tuple[str, object]]:
        kind: Any = type(value)
        if slot_names := list_slot_names(kind):
            slots = _SlotValues(value, dict(zip(slot_names, slot_names, strict=True)))
            yield from self._add_mapping(MappingHolder(slots, path, instance=value))
        if kind.__dictoffset__:
            attributes = object.__getattribute__(value, "__dict__")
            registries = map(attributes.get, REGISTRY_NAMES if issubclass(kind, torch.nn.Module) else ())
            for mapping in (*registries, attributes):
                if isinstance(mapping, dict) and id(mapping) not in self._visited:
                    self._visited[id(mapping)] = mapping
                    yield from self._add_mapping(MappingHolder(mapping, path, instance=value))
        yield path, kind

    def _add_mapping(self, holder: MappingHolder) -> Iterator[tuple[str, object]]:
        self.holders.append(holder)
        items = holder.content.items() if len(holder.content) <= MAX_SEARCHED_ITEMS else ()
        for index, (key, value) in enumerate(items):
            if type(value) not in LEAF_TYPES and key not in self._skipped_names:
                # A path is equal in every process, unlike a key such as a hook's id.
                yield _join_path(holder.path, key if type(key) is str else index), value

    def _visit_function(self, path: str, function: types.FunctionType) -> Iterator[tuple[str, object]]:
        namespace = function.__globals__
        for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
            if id(cell) not in self._visited:
                self._visited[id(cell)] = cell
                yield from self._add_mapping(MappingHolder(_SlotValues(cell, {name: "cell_contents"}), path))
        if not self._is_user_module(module_name := namespace.get("__name__")):
            return
        yield from ((path, values) for values in (function.__defaults__, function.__kwdefaults__))
        yield path, vars(function)
        if id(namespace) not in self._visited:
            if not (holder := self._named_globals.get(id(namespace))):
                holder = self._named_globals[id(namespace)] = MappingHolder(
                    namespace, str(module_name), set()
                )
                self.holders.append(holder)
            assert holder.names is not None
            names = {name for name in iterate_code_names(function.__code__) if not name.startswith("__")}
            for name in sorted(names - holder.names):
                holder.names.add(name)
                yield name, sys.modules.get(name)  # The function may import it.
                if name in namespace:
                    holder.content[name] = namespace[name]
                    if name not in self._skipped_names:
                        yield f"{module_name}.{name}", namespace[name]


_WRAPPED_NAMES: dict[type, tuple[str, ...]] = {
    types.MethodType: ("__func__", "__self__"),
    types.BuiltinMethodType: ("__self__",),
    functools.partial: ("func", "args", "keywords"),
    functools.cached_property: ("func",),
    property: ("fget", "fset"),
    staticmethod: ("__func__",),
    classmethod: ("__func__",),
    CACHE_TYPE: ("__wrapped__",),
    torch.nn.modules.module._WrappedHook: ("hook",),
    Cut: ("model",),
}


def has_equal_elements(first: Any, second: Any) -> bool:
    """Compare two tensors or two arrays. NaN equals NaN."""
    if (first.shape, first.dtype) != (second.shape, second.dtype):
        return False
    if not torch.is_tensor(first):
        return bool(first.tobytes() == second.tobytes())
    return torch.equal(first, second) or bool(((first == second) | (first.isnan() & second.isnan())).all())


def _is_method_cache(holder: Holder, cache: Any) -> bool:
    """An instance's cache of a method or a closure counts only if it is small: each client gets a copy."""
    if type(holder) is _ClassHolder:
        return True
    if "__spec__" in holder.owner or cache.cache_info().currsize > MAX_SEARCHED_ITEMS:
        return False
    function = cache.__wrapped__
    return type(function) in (types.MethodType, functools.partial) or "<locals>" in getattr(
        function, "__qualname__", ""
    )


def _has_cache_links(value: object) -> bool:
    return type(value) is dict and any(type(x).__name__ == "_lru_list_elem" for x in value.values())


def _build_sparse_view(array: Any) -> Any:
    index_count = max(1, int(SAMPLED_ELEMENT_COUNT ** (1 / max(1, array.ndim))))
    slices = tuple(slice(None, None, 1 + size // index_count) for size in array.shape)
    return (array.detach() if torch.is_tensor(array) else array)[slices]


def is_dense_array(value: Any) -> bool:
    """Return whether `value` is a writable tensor or array that has its elements in its own memory."""
    if type(value) is np.ndarray:
        return bool(value.flags.writeable)
    is_dense = type(value) in (torch.Tensor, torch.nn.Parameter) and value.layout is torch.strided
    return is_dense and not (value.is_meta or value.is_nested or value.is_quantized or value.is_inference())


def _is_searched_instance(value: object, is_user_class: bool) -> bool:
    """Another thread may use a library's object that owns a file or a thread."""
    kind = type(value)
    if issubclass(kind, (type, types.ModuleType, torch.Tensor, queue.Queue)):
        return False
    if is_user_class or issubclass(kind, _SEARCHED_TYPES):
        return not kind.__module__.startswith("gpsl.data.")
    return is_searched_module(kind.__module__) and not is_process_local(value, None)


def _has_same_items(first: Any, second: Any) -> bool:
    return len(first) == len(second) and all(map(operator.is_, first, second))


def _is_import(change: Change) -> bool:
    """Only a submodule's first import sets its attribute in the package."""
    return type(change.after) is types.ModuleType and change.after.__name__ == _join_path(
        change.holder.content.get("__name__"), change.key
    )


def _join_path(path: object, key: object) -> str:
    return f"{path}.{key}" if type(key) is str else f"{path}[{key if type(key) in LEAF_TYPES else '...'}]"
