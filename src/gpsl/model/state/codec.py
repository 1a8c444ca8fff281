"""Stores nested model, optimizer and scheduler state without pickle.

Format 6 is MessagePack: the format version, then a map from names to trees. In a tree, a container is
`[kind, items]` and a tensor is `["tensor", dtype, shape, little-endian bytes]`. Format 1 lacks the kinds that
keep a tensor's memory format, a sparse tensor's entries and a NumPy scalar's type. Format 2 lacks the trees
of the Task's own state. Format 3 lacks the names of the optimizers' parameters and of the frozen ones.
Format 4 has the views within each attribute store instead of one alias table. Format 5 lacks the digests of
the Task's data files, the names of saved addresses, and the checksums of cached results.
"""

from collections import Counter, deque
from typing import Any

import msgspec
import numpy as np
import torch

from gpsl.errors import GpslError, TaskError
from gpsl.model.tensors import decode_tensor, encode_tensor

STATE_FORMAT_VERSION = 6
_FIXMAP, _FIXARRAY = 0x80, 0x90
"""MessagePack's headers for up to 15 items."""
_SCALAR_TYPES = frozenset([type(None), bool, int, float, str, bytes])
_SEQUENCE_TYPES = {"list": list, "tuple": tuple, "set": set}


class Snapshot:
    """Copies of state trees, which later training does not change."""

    def __init__(self) -> None:
        self._trees: dict[str, bytes] = {}

    def add_tree(self, name: str, tree: Any) -> None:
        self._trees[name] = encode_tree(tree)

    def list_parts(self, later_tree_count: int = 0) -> list[bytes]:
        """Return the consecutive parts of the encoded state, without copying the trees.

        With `later_tree_count`, the `list_tree_parts` of a snapshot with that many trees must follow.
        """
        header = [_FIXARRAY | 2, STATE_FORMAT_VERSION, _FIXMAP | len(self._trees) + later_tree_count]
        return [bytes(header), *self.list_tree_parts()]

    def list_tree_parts(self) -> list[bytes]:
        return [part for name, tree in self._trees.items() for part in (msgspec.msgpack.encode(name), tree)]

    def encode_state(self) -> bytes:
        return b"".join(self.list_parts())


def encode_tree(tree: Any) -> bytes:
    return msgspec.msgpack.encode(_flatten_tree(tree))


def decode_tree(content: bytes) -> Any:
    return _unflatten_tree(msgspec.msgpack.decode(content))


def decode_state(state: bytes | memoryview) -> dict[str, Any]:
    """Return the trees of an encoded `Snapshot` by name."""
    version, trees = msgspec.msgpack.decode(state)
    if version > STATE_FORMAT_VERSION:
        raise GpslError(f"a model state has format {version}; upgrade gpsl to read it")
    return {name: _unflatten_tree(tree) for name, tree in trees.items()}


def _flatten_tree(value: Any) -> Any:
    if (value_type := type(value)) in _SCALAR_TYPES:
        return value
    if value_type is dict:
        return ["dict", _flatten_items(value)]
    if isinstance(value, torch.Tensor):
        return _flatten_tensor(value)
    if isinstance(value, np.number):
        return ["scalar", value.dtype.name, value.item()]
    if isinstance(value, np.generic):
        return value.item()
    if isinstance(value, torch.dtype):
        return ["dtype", _get_dtype_name(value)]
    if isinstance(value, deque):
        return ["deque", _flatten_tree(list(value)), value.maxlen]
    if isinstance(value, np.ndarray):
        return ["array", _flatten_tree(torch.from_numpy(value.copy(order="K")))]
    if isinstance(value, dict):
        return ["counter" if isinstance(value, Counter) else "dict", _flatten_items(value)]
    for kind, sequence_type in _SEQUENCE_TYPES.items():
        if isinstance(value, sequence_type):
            return [kind, [_flatten_tree(item) for item in value]]
    raise TaskError(
        f"a state_dict holds a {type(value).__name__}; only tensors and plain values can be saved"
    )


def _flatten_items(mapping: dict[Any, Any]) -> list[list[Any]]:
    """Functions are omitted, because a scheduler's constructor recreates them."""
    return [[_flatten_tree(key), _flatten_tree(item)] for key, item in mapping.items() if not callable(item)]


def _flatten_tensor(tensor: torch.Tensor) -> Any:
    """Kernels round differently on other strides, and on a sparse tensor whose entries were coalesced."""
    if tensor.is_sparse:
        entries = map(_flatten_tensor, (tensor._indices(), tensor._values()))
        return ["sparse", *entries, list(tensor.shape), tensor.is_coalesced()]
    tensor = tensor.to_dense()
    if tensor.is_contiguous():
        return ["tensor", _get_dtype_name(tensor.dtype), list(tensor.shape), encode_tensor(tensor)]
    order = sorted(range(tensor.ndim), key=tensor.stride, reverse=True)
    return ["permuted", _flatten_tensor(tensor.detach().permute(order).contiguous()), order]


def _get_dtype_name(dtype: torch.dtype) -> str:
    return str(dtype).removeprefix("torch.")


def _unflatten_tree(node: Any) -> Any:
    match node:
        case ["tensor", dtype, shape, content]:
            return decode_tensor(content, getattr(torch, dtype), shape)
        case ["permuted", tensor, order]:
            return _unflatten_tree(tensor).permute(np.argsort(order).tolist())
        case ["sparse", indices, values, shape, is_coalesced]:
            entries = _unflatten_tree(indices), _unflatten_tree(values)
            return torch.sparse_coo_tensor(*entries, shape, is_coalesced=is_coalesced, check_invariants=True)
        case ["scalar", dtype, value]:
            return np.dtype(dtype).type(value)
        case ["dtype", dtype]:
            return getattr(torch, dtype)
        case ["deque", items, max_length]:
            return deque(_unflatten_tree(items), max_length)
        case ["array", tensor]:
            return _unflatten_tree(tensor).numpy()
        case ["dict" | "counter" as kind, items]:
            mapping = {_unflatten_tree(key): _unflatten_tree(value) for key, value in items}
            return Counter(mapping) if kind == "counter" else mapping
        case [kind, items]:
            return _SEQUENCE_TYPES[kind](map(_unflatten_tree, items))
    return node
