"""Classifies the objects that a Task's code holds, by what a restore can do with them."""

import datetime
import functools
import gc
import io
import logging
import socket
import subprocess
import sys
import sysconfig
import threading
import types
from collections import deque
from pathlib import PurePath

import torch

MAX_SEARCHED_ITEMS = 1000
"""A longer container holds samples, not helper objects."""


_LIBRARY_DIRECTORIES = tuple(map(sysconfig.get_path, ("stdlib", "purelib", "platlib")))
UNSEARCHED_PACKAGES = sys.stdlib_module_names | {"gpsl", "numpy", "pandas", "scipy", "torch"}
_SEARCHED_MODULES = ("argparse", "collections", "torch.amp", "torch.cuda.amp", "torch.distributions")
"""The exceptions in those packages, whose other objects are constants or internals."""
_RESOURCE_TYPES = (io.IOBase, socket.socket, subprocess.Popen, threading.Thread, logging.Handler)
_LOG_VALUE_TYPES = (logging.Logger, PurePath, datetime.date, datetime.timedelta, type(threading.Lock()))
_SHARED_TYPES = (type, types.ModuleType, types.FunctionType, logging.Logger, torch.nn.Module, torch.Tensor)
"""An object does not own a resource that it reaches only through these."""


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


def is_module_namespace(value: object) -> bool:
    """Return whether `value` is a module's `__dict__`, which code reads only by name."""
    return type(value) is dict and "__spec__" in value and "__name__" in value


def is_searched_module(module_name: str) -> bool:
    return module_name.partition(".")[0] not in UNSEARCHED_PACKAGES or module_name.startswith(
        _SEARCHED_MODULES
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


@functools.lru_cache(1024)
def list_slot_names(kind: type) -> list[str]:
    members = (item for cls in kind.__mro__ if "__slots__" in vars(cls) for item in vars(cls).items())
    return [name for name, member in members if isinstance(member, types.MemberDescriptorType)]
