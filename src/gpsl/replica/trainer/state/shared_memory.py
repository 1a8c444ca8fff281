"""Refuses a step that changes which saved values share memory. A restore has only the builders' sharing."""

import itertools
from collections import Counter, deque
from collections.abc import Callable, Container, Iterable, Mapping
from typing import Any

import numpy as np
import torch

from gpsl.model.state.plain_values import is_plain_data, iterate_parts
from gpsl.model.state.watched_objects import StateRuleError

_MODEL_TENSOR = "a parameter or a buffer"


def check_shared_memory(
    values: Mapping[str, object],
    built_ids: Container[int],
    list_model_tensors: Callable[[], Iterable[object]],
) -> None:
    """`values` is by path. A restore writes into the objects of `built_ids`, so those may share memory."""
    parts = [(path, part) for path, value in values.items() for part in iterate_parts(value)]
    paths_by_id: dict[int, str] = {}
    for path, part in parts:
        is_new_container = isinstance(part, dict | list | set | deque) and id(part) not in built_ids
        if is_new_container and paths_by_id.setdefault(id(part), path) != path:
            raise _build_error(path, paths_by_id[id(part)])
    # No later step can change a tensor with a graph.
    arrays = {(path, id(x)): x for path, x in parts if _has_memory(x) and not getattr(x, "grad_fn", None)}
    if not arrays:
        return
    ranges = [(*_get_byte_range(x), path, array_id in built_ids) for (path, array_id), x in arrays.items()]
    model_tensors = {id(x): x for x in list_model_tensors() if _has_memory(x)}.values()
    ranges += ((*_get_byte_range(x), _MODEL_TENSOR, True) for x in model_tensors)
    ranges.sort()
    for index, (_, end, path, is_built) in enumerate(ranges):
        later_ranges = map(ranges.__getitem__, range(index + 1, len(ranges)))
        for _, _, other_path, is_other_built in itertools.takewhile(lambda x: x[0] < end, later_ranges):  # noqa: B023
            if not (is_built and is_other_built) or (path == _MODEL_TENSOR) != (other_path == _MODEL_TENSOR):
                raise _build_error(*sorted([path, other_path], key=_MODEL_TENSOR.__eq__))


def check_data_assignments(tensors: Mapping[str, tuple[torch.Tensor, int]]) -> None:
    """Refuse an assignment to `data` that ends or begins a sharing. `tensors` has their built addresses."""
    addresses = {path: tensor.untyped_storage().data_ptr() for path, (tensor, _) in tensors.items()}
    if not (paths := [path for path, (_, address) in tensors.items() if addresses[path] != address]):
        return
    counts = Counter(addresses.values()), Counter(address for _, address in tensors.values())
    for path in paths:
        if counts[0][addresses[path]] > 1 or counts[1][tensors[path][1]] > 1:
            raise StateRuleError(
                f"a step assigned the `data` of {path}, and thereby changed which tensors share memory, "
                "which a failover would undo; change the tensor in place with `copy_`"
            )


def _has_memory(value: Any) -> bool:
    is_array = type(value) in (torch.Tensor, torch.nn.Parameter, np.ndarray)
    return is_array and is_plain_data(value) and 0 not in value.shape


def _get_byte_range(array: Any) -> tuple[int, int]:
    """NumPy counts strides in bytes, and allows negative ones."""
    if isinstance(array, np.ndarray):
        address, strides = array.ctypes.data, list(array.strides)
    else:
        address, strides = array.data_ptr(), [stride * array.itemsize for stride in array.stride()]
    steps = [(size - 1) * stride for size, stride in zip(array.shape, strides, strict=True)]
    return address + sum(x for x in steps if x < 0), address + sum(x for x in steps if x > 0) + array.itemsize


def _build_error(path: str, other_path: str) -> StateRuleError:
    return StateRuleError(
        f"a step made {path} share memory with {other_path}, but a failover would separate them; assign a "
        f"copy, create both in a builder, or add {path.rpartition('.')[2]!r} to transient_attributes if no "
        "later step needs it"
    )
