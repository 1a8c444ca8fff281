"""Keeps the types of `defaultdict`, `OrderedDict` and named tuples, which a state stores as their bases."""

import functools
import sys
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable
from typing import Any

import torch

from gpsl.model.state.stored_functions import decode_function, encode_function

_CONTAINER_TYPES = (dict, list, tuple, deque)
_FACTORY_TYPES = (*_CONTAINER_TYPES, set, int, float, str)

ContainerTypes = tuple[Any, Any, dict[int, "ContainerTypes"]] | None
"""A container's class, its default factory, and its items' types by index. None if all are base types."""


def describe_types(value: Any, encode: Callable[[Any], Any] = lambda kind: kind) -> ContainerTypes:
    """`encode` converts each class and factory."""
    if not isinstance(value, _CONTAINER_TYPES):
        return None
    items = value.values() if isinstance(value, dict) else value
    item_types: dict[int, Any] = {
        index: types for index, item in enumerate(items) if (types := describe_types(item, encode))
    }
    if _is_restorable_class(type(value)):
        return encode(type(value)), encode(getattr(value, "default_factory", None)), item_types
    return (None, None, item_types) if item_types else None


def encode_reference(kind: Any, instance: object) -> object:
    """Convert a class or a factory in an attribute of `instance`. An unknown factory becomes `{}`."""
    if isinstance(kind, type):
        return f"{kind.__module__}:{kind.__qualname__}"
    return None if kind is None else encode_function(kind, instance) or {}


def restore_types(value: Any, types: ContainerTypes, template: Any = None, instance: object = None) -> Any:
    """Return the decoded `value` with its `types`. `template` supplies those without a name."""
    if types is None:
        return value
    kind, factory, item_types = (
        _find_class(types[0]) or (types[0] and type(template)),
        _find_class(types[1]),
        types[2],
    )
    if kind is defaultdict:
        initial_factory = getattr(template, "default_factory", None)
        factory = factory if callable(factory) else decode_function(factory, instance, initial_factory)
    if isinstance(value, dict):
        templates = template if isinstance(template, dict) else {}
        for index, key in enumerate(value):
            if index in item_types:
                item_template = factory() if factory and key not in templates else templates.get(key)
                value[key] = restore_types(value[key], item_types[index], item_template, instance)
    else:
        templates = dict(enumerate(template)) if isinstance(template, _CONTAINER_TYPES) else {}
        items = [
            restore_types(item, item_types.get(i), templates.get(i), instance) for i, item in enumerate(value)
        ]
        value = deque(items, value.maxlen) if isinstance(value, deque) else type(value)(items)
    if kind is defaultdict:
        return defaultdict(factory, value)
    return getattr(kind, "_make", kind)(value) if _is_restorable_class(kind) else value


def _is_restorable_class(kind: Any) -> bool:
    return kind in (defaultdict, OrderedDict, torch.Size) or hasattr(kind, "_make")


def _find_class(reference: Any) -> Any:
    """A name imports nothing, and resolves only to a class of containers, numbers or strings."""
    if not isinstance(reference, str):
        return reference
    module_name, _, path = reference.partition(":")
    module: Any = sys.modules.get(module_name)
    kind = functools.reduce(lambda owner, name: getattr(owner, name, None), path.split("."), module)
    return kind if isinstance(kind, type) and issubclass(kind, _FACTORY_TYPES) else None
