"""Records which tensors and arrays share memory, and rebuilds that. A state has each of them as a copy.

See journal/decisions/alias-table.md.
"""

import contextlib
from collections import deque
from collections.abc import Container, Iterable, Mapping, MutableMapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch

from gpsl.model.state.namespaces import Namespaces, is_plain_data
from gpsl.model.tensors import encode_tensor

ArrayPath = tuple[str, str, str, int]
"""A store, an attribute's path in it, and the index of a leaf in the attribute's value."""
_ARRAY_TYPES = (torch.Tensor, torch.nn.Parameter, np.ndarray)
_CONTAINER_TYPES = (dict, list, tuple, deque)


class HeldArray(NamedTuple):
    array: Any
    """A tensor or a NumPy array."""
    namespace: MutableMapping[str, Any] | None = None
    """None if other objects may rely on its memory, as on that of a parameter."""
    is_initial: bool = False
    """Whether a constructor has created it, and so may have passed it to objects that are not searched."""


Arrays = dict[ArrayPath, HeldArray]


class Alias(NamedTuple):
    path: ArrayPath
    offset: int
    """In bytes from the start of its group, like `strides`."""
    strides: Sequence[int]


def list_arrays(value: object) -> list[tuple[int, Any]]:
    """Return the dense, nonempty tensors and arrays in `value`, each with its index among all leaves."""
    if type(value) not in _ARRAY_TYPES and not (isinstance(value, _CONTAINER_TYPES) and value):
        return []
    leaves = enumerate(_list_leaves(value))
    return [(i, x) for i, x in leaves if type(x) in _ARRAY_TYPES and is_plain_data(x) and 0 not in x.shape]


def index_arrays(store: str, namespaces: Namespaces, skipped_ids: Container[int] = ()) -> Arrays:
    """Return those in the attributes of `namespaces`, except in the values with `skipped_ids`."""
    return {
        (store, key, name, index): HeldArray(array, namespace.values)
        for key, namespace in namespaces.items()
        for name in namespace.values.keys() - namespace.internal_names
        if id(value := namespace.values[name]) not in skipped_ids and is_plain_data(value)
        for index, array in list_arrays(value)
    }


def index_model_tensors(half: str, model: torch.nn.Module, optimizer: object = None) -> Arrays:
    """Return the parameters and buffers of `model`, and the state that `optimizer` has for them."""
    arrays, states = Arrays(), getattr(optimizer, "state", {})
    for key, tensor in (*model.named_parameters(), *model.named_buffers()):
        state = states.get(tensor)
        for name, value in [("", tensor), *(state.items() if isinstance(state, dict) else ())]:
            arrays |= {(half, key, str(name), i): HeldArray(x) for i, x in list_arrays(value)}
    return arrays


def list_aliases(arrays: Arrays) -> list[list[Alias]]:
    """Return the groups of overlapping byte ranges that include an attribute."""
    groups: list[list[Alias]] = []
    origin, end = 0, ("", 0)
    for device, start, stop, path in sorted((*_get_byte_range(x.array), path) for path, x in arrays.items()):
        if (device, start) >= end:
            origin = start
            groups.append([])
        end, array = max(end, (device, stop)), arrays[path].array
        groups[-1].append(Alias(path, _get_address(array) - origin, _get_strides(array)))
    return sorted(sorted(x) for x in groups if len(x) > 1 and any(arrays[y.path].namespace for y in x))


def read_alias_table(trees: dict[str, Any]) -> Any:
    """The client half is saved later. It has a table only if its update runs the Task's code."""
    table = trees["client"].get("aliases")
    return trees.get("task", {}).get("aliases", ()) if table is None else table


def restore_aliases(groups: Iterable[Iterable[Sequence[Any]]], arrays: Arrays) -> None:
    """Make the arrays of each group share memory again, without changing a value.

    After a continuation or a code change, a path may have another array or none.
    """
    for group in groups:
        members = [(alias, arrays[alias.path]) for alias in map(Alias._make, group) if alias.path in arrays]
        members.sort(key=lambda x: (x[1].namespace is not None, not x[1].is_initial, -x[1].array.nbytes))
        pairs = [(alias, held.array) for alias, held in members]
        if len(pairs) < 2 or all(_is_linked(pair, pairs[0]) for pair in pairs):
            continue
        with contextlib.suppress(RuntimeError, TypeError, ValueError):  # A shape or a dtype has changed.
            memory = _gather_memory(pairs)
            for alias, (array, namespace, _) in members:
                view = _build_view(memory, alias, array)
                if _is_linked((alias, array), (alias, view)) or _read_bytes(view) != _read_bytes(array):
                    continue
                if isinstance(array, torch.Tensor):
                    array.data = view
                elif namespace is not None:
                    namespace[alias.path[2]] = _replace_array(namespace[alias.path[2]], array, view)


def convert_views(store: str, views: Iterable[Sequence[Any]], arrays: Arrays) -> list[list[Alias]]:
    """Return the groups for the `views` of a store in state format 4, which count elements of a base."""
    groups = []
    for (key, name, index), (base_key, base_name, base_index), offset, strides in views:
        if base := arrays.get(base_path := (store, base_key, base_name, base_index)):
            size = base.array.itemsize
            view = Alias((store, key, name, index), offset * size, [stride * size for stride in strides])
            groups.append([Alias(base_path, 0, _get_strides(base.array)), view])
    return groups


def _is_linked(member: tuple[Alias, Any], base: tuple[Alias, Any]) -> bool:
    origins = {_get_address(array) - alias.offset for alias, array in (member, base)}
    return len(origins) == 1 and list(member[0].strides) == _get_strides(member[1])


def _gather_memory(members: list[tuple[Alias, Any]]) -> torch.Tensor:
    """Return the bytes of a group: those of the first member that covers all, and otherwise new ones."""
    byte_count = max(alias.offset + _get_extent(array, alias.strides)[1] for alias, array in members)
    for alias, base in members:
        strides = _get_strides(base)
        if (alias.offset, list(alias.strides), _get_extent(base, strides)) == (
            0,
            strides,
            (0, byte_count),
        ) and base.nbytes == byte_count:
            return torch.as_tensor(base).data.as_strided([byte_count // base.itemsize], [1]).view(torch.uint8)
    memory = torch.zeros(byte_count, dtype=torch.uint8, device=getattr(base, "device", "cpu"))
    for alias, array in reversed(members):
        index = (*(slice(None if stride else 1) for stride in alias.strides), ...)  # It may be expanded.
        _build_view(memory, alias, array)[index] = (array.data if torch.is_tensor(array) else array)[index]
    return memory


def _build_view(memory: torch.Tensor, alias: Alias, array: Any) -> Any:
    if isinstance(array, np.ndarray):
        return np.ndarray(array.shape, array.dtype, memory.numpy(), alias.offset, alias.strides)
    elements = memory[alias.offset :][: _get_extent(array, alias.strides)[1]].view(array.dtype)
    return elements.as_strided(array.shape, [stride // array.itemsize for stride in alias.strides])


def _read_bytes(array: Any) -> bytes:
    return array.tobytes() if isinstance(array, np.ndarray) else bytes(encode_tensor(array))


def _get_address(array: Any) -> int:
    return int(array.ctypes.data if isinstance(array, np.ndarray) else array.data_ptr())


def _get_strides(array: Any) -> list[int]:
    return (
        list(array.strides) if isinstance(array, np.ndarray) else [x * array.itemsize for x in array.stride()]
    )


def _get_extent(array: Any, strides: Sequence[int]) -> tuple[int, int]:
    """Return the range of bytes, relative to the first element. NumPy allows negative strides."""
    steps = [(size - 1) * stride for size, stride in zip(array.shape, strides, strict=True)]
    return sum(x for x in steps if x < 0), sum(x for x in steps if x > 0) + array.itemsize


def _get_byte_range(array: Any) -> tuple[str, int, int]:
    address, device = _get_address(array), str(getattr(array, "device", "cpu"))
    if isinstance(array, torch.Tensor) and array.is_contiguous():
        return device, address, address + array.nbytes
    start, stop = _get_extent(array, _get_strides(array))
    return device, address + start, address + stop


def _list_leaves(value: Any) -> list[Any]:
    if not isinstance(value, _CONTAINER_TYPES):
        return [value]
    return [
        x for item in (value.values() if isinstance(value, Mapping) else value) for x in _list_leaves(item)
    ]


def _replace_array(value: Any, array: object, view: object) -> Any:
    """Return `value` with `view` instead of `array`. Mutable containers are changed in place."""
    if isinstance(value, tuple) and any(leaf is array for leaf in _list_leaves(value)):
        return getattr(value, "_make", tuple)(_replace_array(item, array, view) for item in value)
    if isinstance(value, dict | list | deque):
        for key in list(value) if isinstance(value, dict) else range(len(value)):
            value[key] = _replace_array(value[key], array, view)
    return view if value is array else value
