"""Saves and restores plain values: numbers, strings, tensors, arrays, and containers of them.

A state stores a copy of each value. The value's *layout* stores what the copy lacks: the classes of its
containers, and which of its parts are objects that the builders have created. A restore writes into those
objects, so every other reference to them and every view of them stays valid.
"""

import sys
import types
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Container, Iterator, Mapping
from typing import Any

import numpy as np
import torch

from gpsl.model.state.codec import encode_tree

Layout = tuple[str, str, dict[int, "Layout"]] | None
"""The path of the built object, the name of the class or "cpu", and the items' layouts by index."""

_SCALAR_TYPES = frozenset({types.NoneType, bool, float, str, bytes, torch.dtype})
_NUMPY_SCALAR_TYPES = np.floating | np.integer | np.bool_
_SEQUENCE_TYPES = (list, tuple, set, deque)
_STORED_TYPES = (dict, Counter, *_SEQUENCE_TYPES)
_FACTORIES = {kind.__name__: kind for kind in (int, float, str, list, set, dict, deque, Counter)}
_CONVERTERS: dict[str, Any] = {"OrderedDict": OrderedDict, "Size": torch.Size}


class UnsavedValueError(Exception):
    """The value is not plain. The message describes the part that a state cannot store."""


def is_plain_data(value: object, is_item: bool = False) -> bool:
    """Return whether `encode_tree` accepts `value`. A parameter in a container is a reference instead."""
    if type(value) in _SCALAR_TYPES or isinstance(value, _NUMPY_SCALAR_TYPES):
        return True
    if type(value) is int:
        return abs(value) < 2**63
    if isinstance(value, torch.Tensor):
        is_dense = value.layout is torch.strided and not (value.is_meta or value.is_quantized)
        return is_dense and not (is_item and isinstance(value, torch.nn.Parameter))
    if type(value) is np.ndarray:
        return value.dtype.kind in "biufc" and value.dtype.isnative
    if isinstance(value, dict):
        value = [*value, *value.values()]
    return isinstance(value, _SEQUENCE_TYPES) and all(is_plain_data(item, True) for item in value)


def try_encode(value: object) -> bytes | None:
    """Return None unless `value` is plain. A float8 tensor or a string that is not UTF-8 also gives None."""
    try:
        return encode_tree(value) if is_plain_data(value) else None
    except (TypeError, ValueError):
        return None


def iterate_parts(value: object) -> Iterator[Any]:
    """Yield `value`, and each item of its containers at any depth."""
    yield value
    for item in _list_items(value):
        yield from iterate_parts(item)


def describe_layout(
    value: Any, built_paths: Mapping[int, str], addresses: Container[int], parent: object = None
) -> Layout:
    """Return the layout of `value`, or raise `UnsavedValueError`. `built_paths` is by the object's id.

    An integer in `addresses` is the id or the data pointer of an object, so it is invalid in another process.
    """
    if type(value) is int and value in addresses:
        raise UnsavedValueError("the address of an object")
    if not isinstance(value, (dict, *_SEQUENCE_TYPES)):
        if not is_plain_data(value, parent is not None):
            raise UnsavedValueError(f"an object of type {type(value).__name__}")
        if not isinstance(value, torch.Tensor | np.ndarray):
            return None
        return built_paths.get(id(value), ""), "cpu" if getattr(value, "is_cpu", True) else "", {}
    for key in value if isinstance(value, dict) else ():
        describe_layout(key, {}, addresses, value)
    layouts = (describe_layout(item, built_paths, addresses, value) for item in _list_items(value))
    items: dict[int, Layout] = {index: layout for index, layout in enumerate(layouts) if layout}
    path = built_paths.get(id(value), "")
    class_name = "" if path else _describe_class(value, parent)
    return (path, class_name, items) if path or class_name or items else None


def restore_value(
    saved: Any, layout: Layout, built_objects: Mapping[str, Any], device: torch.device, target: Any = None
) -> Any:
    """Return the value for the decoded copy `saved`. `target` is an empty container that receives it."""
    path, class_name, item_layouts = layout or ("", "", {})
    target = built_objects.get(path, target)
    if isinstance(saved, torch.Tensor):
        saved = saved if class_name == "cpu" else saved.to(device)
    elif isinstance(saved, (dict, *_SEQUENCE_TYPES)):
        if target is None and class_name in _FACTORIES:
            target = defaultdict(_FACTORIES[class_name])
        items = [
            restore_value(item, item_layouts.get(index), built_objects, device, _create_item(target, item))
            for index, item in enumerate(_list_items(saved))
        ]
        if isinstance(saved, dict):
            dict.update(saved, zip(list(saved), items, strict=True))
        else:
            saved = deque(items, saved.maxlen) if isinstance(saved, deque) else type(saved)(items)
    if overwrite_value(target, saved):
        return target
    if named_tuple := _find_named_tuple(class_name):
        return named_tuple._make(saved)
    return _CONVERTERS[class_name](saved) if class_name in _CONVERTERS else saved


def overwrite_value(current: Any, value: Any) -> bool:
    """Write `value` into `current`, which other objects may refer to. Return whether that is possible."""
    if isinstance(current, torch.Tensor) and isinstance(value, torch.Tensor):
        dense = current if 0 in current.stride() else torch.empty_like(current)  # A column is saved so.
        layouts = {(tensor.shape, tensor.dtype, tensor.stride()) for tensor in (dense, value)}
        if len(layouts) == 1 and not current.is_inference():
            current.data.copy_(value)
        else:
            current.data = value.to(current.device)
    elif isinstance(current, np.ndarray) and isinstance(value, np.ndarray) and current.shape == value.shape:
        if current.flags.writeable:
            current[...] = value
    elif isinstance(current, list | deque) and isinstance(value, list | deque):
        current.clear()
        current.extend(value)
    elif any(isinstance(current, kind) and isinstance(value, kind) for kind in (dict, set)):
        current.clear()
        current.update(value)
    else:
        return False
    return True


def _list_items(value: Any) -> Any:
    if isinstance(value, dict):
        return value.values()
    return value if isinstance(value, _SEQUENCE_TYPES) else ()


def _describe_class(container: Any, parent: object) -> str:
    kind = type(container)
    if kind in _STORED_TYPES:
        return ""
    if kind in _CONVERTERS.values():
        return str(kind.__name__)
    if kind is defaultdict and container.default_factory in _FACTORIES.values():
        return str(container.default_factory.__name__)
    if _find_named_tuple(class_name := f"{kind.__module__}:{kind.__name__}") is kind:
        return class_name
    if type(_create_item(parent, container)) is kind:
        return ""
    raise UnsavedValueError(f"a {kind.__name__} that a step has created")


def _find_named_tuple(class_name: str) -> Any:
    """The name of a state imports nothing, and resolves only to a named tuple."""
    module_name, _, name = class_name.partition(":")
    kind = getattr(sys.modules.get(module_name), name, None) if name else None
    return kind if isinstance(kind, type) and issubclass(kind, tuple) and hasattr(kind, "_make") else None


def _create_item(parent: object, item: object) -> Any:
    """The factory of a `defaultdict` recreates a nested mapping, together with its own factory."""
    if isinstance(parent, defaultdict) and parent.default_factory and isinstance(item, dict):
        return parent.default_factory()
    return None
