"""Classifies the objects that a Task's code holds, by what a restore can do with them."""

import array
import datetime
import enum
import functools
import gc
import io
import logging
import operator
import socket
import subprocess
import sys
import sysconfig
import threading
import types
import weakref
import zlib
from collections import deque
from collections.abc import Iterator
from pathlib import PurePath
from typing import Any

import torch
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.utils._pytree import tree_leaves

MAX_SEARCHED_ITEMS = 1000
"""A longer container holds samples, not helper objects."""
WRAPPER_TYPES = (types.MethodType, types.BuiltinMethodType, types.MethodWrapperType, functools.partial)

_LIBRARY_DIRECTORIES = tuple(map(sysconfig.get_path, ("stdlib", "purelib", "platlib")))
UNSEARCHED_PACKAGES = sys.stdlib_module_names | {"gpsl", "numpy", "pandas", "scipy", "torch"}
_SEARCHED_MODULES = ("argparse", "collections", "queue", "torch.amp", "torch.cuda.amp", "torch.distributions")
"""The exceptions in those packages, whose other objects are constants or internals."""
_UNSEARCHED_TYPES = (Optimizer, LRScheduler, torch.Tensor, torch.utils.data.Dataset, enum.Enum, type)
_RESOURCE_TYPES = (io.IOBase, socket.socket, subprocess.Popen, threading.Thread, logging.Handler)
_LOG_VALUE_TYPES = (logging.Logger, PurePath, datetime.date, datetime.timedelta, type(threading.Lock()))
_SHARED_TYPES = (type, types.ModuleType, types.FunctionType, logging.Logger, torch.nn.Module, torch.Tensor)
"""An object does not own a resource that it reaches only through these."""
_MAX_ITERATOR_DEPTH = 6
_saved_objects = weakref.WeakValueDictionary[int, object]()
DATASET_STATE_NAMES = weakref.WeakKeyDictionary[type, set[str]]()
"""By the class of a dataset, the attributes that the steps can change. The others hold constant samples."""


@functools.cache
def is_user_module(module_name: str, task_class: type) -> bool:
    """Return whether the module is in the Task's own package, or in one that is not installed."""
    package = module_name.partition(".")[0]
    return package not in UNSEARCHED_PACKAGES and (
        package == task_class.__module__.partition(".")[0] or not is_installed_module(module_name)
    )


def is_installed_module(module_name: str) -> bool:
    module = sys.modules.get(module_name) or sys.modules.get(module_name.partition(".")[0])
    return is_installed_path(getattr(module, "__file__", None) or "")


def is_installed_path(path: str) -> bool:
    """Return whether `path` is in an installed package, also one outside this environment, as with
    `--system-site-packages` or `--user`."""
    return path.startswith(_LIBRARY_DIRECTORIES) or "/site-packages/" in path or "/dist-packages/" in path


def register_saved_objects(*roots: object) -> None:
    """Mark a half's optimizer and scheduler, and those that they wrap. Their `state_dict`s are saved."""
    owners = [root for root in roots if root is not None]
    for owner in owners:
        for value in tree_leaves([owner, getattr(owner, "__dict__", {})]):
            if is_additional_object(value):
                _saved_objects[id(value)] = value
                owners.append(value)


def is_additional_object(value: object) -> bool:
    """Return whether `value` is an optimizer or a scheduler that the Task steps itself."""
    return isinstance(value, Optimizer | LRScheduler) and id(value) not in _saved_objects


def is_module_namespace(value: object) -> bool:
    """Return whether `value` is a module's `__dict__`, which code reads only by name."""
    return type(value) is dict and "__spec__" in value and "__name__" in value


def is_searched_module(module_name: str) -> bool:
    return module_name.partition(".")[0] not in UNSEARCHED_PACKAGES or module_name.startswith(
        _SEARCHED_MODULES
    )


@functools.lru_cache(1024)
def is_helper_class(kind: type) -> bool:
    """Return whether an instance's attributes may hold training state."""
    return issubclass(kind, torch.nn.Module | types.SimpleNamespace) or (
        is_searched_module(kind.__module__) and not issubclass(kind, (*_UNSEARCHED_TYPES, *_SHARED_TYPES))
    )


def is_process_local(value: object, task: object) -> bool:
    """Return whether `value` serves input and output, as a log file or a progress bar does.

    Each process needs its own, and its attributes are not valid in another.
    """
    if isinstance(value, _LOG_VALUE_TYPES):
        return True
    queue, visited = deque([value]), {id(task)}
    while queue and len(visited) <= MAX_SEARCHED_ITEMS:
        kind = type(item := queue.popleft())
        if id(item) in visited or issubclass(kind, _SHARED_TYPES):
            continue
        if issubclass(kind, _RESOURCE_TYPES) or kind.__module__ == "sqlite3":
            return True
        visited.add(id(item))
        queue.extend(filter(gc.is_tracked, gc.get_referents(item)[:MAX_SEARCHED_ITEMS]))
    return False


def iterate_referents(root: object) -> Iterator[object]:
    """Yield all that `root` holds, but not through a class, a Python module or a logger."""
    values, visited = [root], {id(root)}
    for value in values:
        yield value
        if not (
            issubclass(type(value), (type, types.ModuleType, logging.Logger)) or is_module_namespace(value)
        ):
            referents = {id(x): x for x in gc.get_referents(value) if id(x) not in visited}
            visited |= referents.keys()
            values += referents.values()


def read_opaque_state(value: Any, depth: int = 0, is_in_iterator: bool = False) -> object:
    """Return a value that changes with the state that `value` keeps outside any attribute, or else None."""
    if isinstance(value, bytearray | array.array):
        return zlib.crc32(value)
    if isinstance(value, int | float | str):
        return repr(value) if depth == 1 or is_in_iterator else None
    if depth > _MAX_ITERATOR_DEPTH or isinstance(value, io.IOBase):
        return None
    if isinstance(value, Iterator) and not is_helper_class(type(value)):
        instruction = getattr(getattr(value, "gi_frame", None), "f_lasti", None)
        own_state: object = repr(value), operator.length_hint(value), instruction
    elif isinstance(value, (list, tuple, *WRAPPER_TYPES)) or (
        isinstance(value, dict) and not has_names(value)
    ):
        own_state = None
    else:
        return None
    items = list(value.values()) if isinstance(value, dict) else gc.get_referents(value)
    is_in_iterator |= own_state is not None
    states = [read_opaque_state(item, depth + 1, is_in_iterator) for item in items[:MAX_SEARCHED_ITEMS]]
    return (own_state, states) if own_state or any(states) else None


@functools.lru_cache(1024)
def list_slot_names(kind: type) -> list[str]:
    members = (item for cls in kind.__mro__ if "__slots__" in vars(cls) for item in vars(cls).items())
    return [name for name, member in members if isinstance(member, types.MemberDescriptorType)]


def has_names(mapping: dict[Any, Any]) -> bool:
    return all(isinstance(key, str) for key in mapping)
