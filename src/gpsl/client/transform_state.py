"""Lists the settings that a dataset's transforms can read, so that a change needs to show in no sample."""

import contextlib
import functools
import logging
import types
from collections import deque
from collections.abc import Iterable
from concurrent.futures import Future
from typing import Any

import numpy as np
import torch

from gpsl.client.row_mapping import MAX_CONTAINER_ITEMS

MAX_VISITED_OBJECTS = 4096

_SCALAR_TYPES = (int, float, str, type(None), np.number, np.bool_)
_SKIPPED_TYPES = (type, types.ModuleType, logging.Logger, Future)
"""A prefetching thread changes its `Future` at any time."""


Settings = dict[tuple[object, ...], object]
"""By attribute path: a scalar's `repr`, a list's length, or another object's type."""


def collect_settings(dataset: object) -> Settings:
    """Search attributes, short containers and closures, breadth-first."""
    settings: Settings = {}
    visited = {id(dataset): dataset}
    queue = deque[tuple[tuple[object, ...], object]]([((), dataset)])
    while queue:
        path, value = queue.popleft()
        for name, child in _list_children(value):
            kind, child_path = type(child), (*path, name)
            if issubclass(kind, _SCALAR_TYPES):
                settings[child_path] = repr(child)  # NaN does not equal itself.
                continue
            settings[child_path] = len(child) if type(child) is list else kind
            if id(child) not in visited and len(visited) < MAX_VISITED_OBJECTS:
                visited[id(child)] = child
                queue.append((child_path, child))
    return settings


def has_changed_setting(dataset: object, former: Settings) -> bool:
    return any(former.get(path, value) != value for path, value in collect_settings(dataset).items())


def _list_children(value: Any) -> Iterable[tuple[object, object]]:
    kind = type(value)
    with contextlib.suppress(Exception):  # An empty cell, a tensor without data, or no attributes.
        if kind in (np.ndarray, torch.Tensor):
            is_short = np.prod(value.shape) <= MAX_CONTAINER_ITEMS
            return enumerate(value.reshape(-1).tolist() if is_short else ())
        if issubclass(kind, list | tuple):
            return enumerate(list(value) if len(value) <= MAX_CONTAINER_ITEMS else ())
        if issubclass(kind, dict):
            return list(dict.items(value)) if len(value) <= MAX_CONTAINER_ITEMS else ()
        if kind is types.FunctionType:
            return enumerate(value.__closure__ or ())
        if kind is types.CellType:
            return [(0, value.cell_contents)]
        if kind is types.MethodType:
            return [(0, value.__self__)]
        if kind is functools.partial:
            return enumerate((value.func, value.args, value.keywords))
        if not issubclass(kind, _SKIPPED_TYPES):
            return list(object.__getattribute__(value, "__dict__").items())
    return ()
