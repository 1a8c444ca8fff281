"""Saves a scheduler's `state_dict`, which may hold other schedulers, helper objects and functions.

The saved tree has a marker in place of each such object, and a restore keeps the object that
`build_scheduler` has put there. `TaskState` saves the attributes of an inner scheduler, and refuses a change
of any other object. Before state format 7, a marker had the object's state.
"""

import enum
from collections import deque
from typing import Any

from gpsl.model.state.plain_values import is_plain_data, try_encode

_OBJECT_KEY = "<object>"


def save_scheduler(scheduler: Any) -> Any:
    return _encode_value(scheduler.state_dict()) if scheduler else None


def load_scheduler(scheduler: Any, state: Any) -> None:
    if scheduler and state is not None:
        scheduler.load_state_dict(_decode_value(state, scheduler.state_dict()))


def list_base_rates(state: object, requires_functions: bool = False) -> list[float]:
    """Return each group's rate in a scheduler's `state`, or only in one that omits a function for each."""
    if not isinstance(state, dict) or (requires_functions and "lr_lambdas" not in state):
        return []
    return list(state.get("base_lrs", ()))


def _encode_value(value: Any) -> Any:
    if is_plain_data(value, is_item=True):
        return value
    if isinstance(value, dict) and is_plain_data(list(value)):
        return {key: _encode_value(item) for key, item in value.items()}
    return list(map(_encode_value, value)) if isinstance(value, list | tuple | deque) else {_OBJECT_KEY: None}


def _decode_value(saved: Any, current: Any) -> Any:
    """An unchanged value stays the same object, because the Task may share it with the scheduler."""
    if isinstance(saved, dict) and _OBJECT_KEY in saved:
        return _decode_object(saved[_OBJECT_KEY], current)
    if (content := try_encode(current)) and content == try_encode(saved):
        return current
    if isinstance(saved, dict) and isinstance(current, dict):
        functions = {key: item for key, item in current.items() if callable(item)}  # Format 3 omits them.
        values = functions | {key: _decode_value(item, current.get(key)) for key, item in saved.items()}
        is_same = values.keys() == current.keys() and all(values[key] is current[key] for key in values)
        return current if is_same else values
    if isinstance(saved, list | tuple) and isinstance(current, list | tuple | deque):
        current_items = dict(enumerate(current))
        items = [_decode_value(item, current_items.get(index)) for index, item in enumerate(saved)]
        is_same = list(map(id, items)) == list(map(id, current))
        return current if is_same else type(saved)(items)
    return saved


def _decode_object(state: Any, current: Any) -> Any:
    if isinstance(state, str) and isinstance(current, enum.Enum):
        return type(current)[state]
    if hasattr(current, "load_state_dict"):
        load_scheduler(current, state)
    elif isinstance(state, dict) and hasattr(current, "__dict__"):
        vars(current).update(_decode_value(state, dict(vars(current))))
    return current
