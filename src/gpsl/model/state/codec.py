"""Stores nested model, optimizer and scheduler state without pickle.

Format 7 is MessagePack: the format version, then a map from names to trees. In a tree, a container is
`[kind, items]` and a tensor is `["tensor", dtype, shape, little-endian bytes]`. That is a small state's only
blob, and a large state's index. In an index, an extension value may replace any bytes: it lists their slices,
each as the SHA-256 of another blob (a part), an offset and a size.

Format 1 lacks the kinds that
keep a tensor's memory format, a sparse tensor's entries and a NumPy scalar's type. Format 2 lacks the trees
of the Task's own state. Format 3 lacks the names of the optimizers' parameters and of the frozen ones.
Format 4 has the views within each attribute store instead of one alias table. Format 5 lacks the digests of
the Task's data files, the names of saved addresses, and the checksums of cached results. Format 6 has no
parts, and spreads the Task's attributes over the trees: see `former_attributes.py`.
"""

import struct
from collections import Counter, deque
from collections.abc import Callable, Iterable
from typing import Any

import msgspec
import numpy as np
import torch

from gpsl.errors import GpslError, TaskError
from gpsl.model.downloads import begin_download
from gpsl.model.tensors import decode_tensor, encode_tensor
from gpsl.parallel_memory import copy_bytes, map_in_parallel
from gpsl.transport.shared_buffer import StateWithParts

STATE_FORMAT_VERSION = 7
_LOCATION = struct.Struct("<32sII")
_MIN_LARGE_BYTES = 2**16
_SCALAR_TYPES = frozenset([type(None), bool, int, float, str])
_SEQUENCE_TYPES = {"list": list, "tuple": tuple, "set": set}

Location = tuple[bytes, int, int]
"""A part's digest, and the offset and the size of a slice in it."""

EncodedState = bytes | memoryview | StateWithParts


class _LargeBytes:
    def __init__(self, content: bytes) -> None:
        self.content, self.nbytes = content, len(content)


class FlatTree:
    """A tree in its stored structure. It refers to the tensors, and has copies of everything else."""

    def __init__(self, tree: Any) -> None:
        self._root = _flatten_tree(tree)
        self.values: list[torch.Tensor | _LargeBytes] = []
        """The tensors and the large byte strings."""
        msgspec.msgpack.encode(self._root, enc_hook=self.values.append)
        self.byte_count = sum(value.nbytes for value in self.values)
        self.is_on_device = not all(getattr(value, "is_cpu", True) for value in self.values)

    def begin_read(self) -> Callable[[], list[memoryview]]:
        """Return a function that gives the bytes of `values`.

        If `is_on_device`, they are copies of the present values. Otherwise they may share their memory.
        """
        if not self.is_on_device:
            return lambda: list(map(_encode_value, self.values))
        finish_download = begin_download([value for value in self.values if isinstance(value, torch.Tensor)])

        def finish_read() -> list[memoryview]:
            copies = iter(finish_download())
            return [_encode_value(next(copies) if torch.is_tensor(x) else x) for x in self.values]

        return finish_read

    def release_values(self) -> None:
        """Only `encode_locations` works afterwards. A tensor that training replaces can then be freed."""
        structure = msgspec.msgpack.encode(self._root, enc_hook=lambda _: msgspec.msgpack.Ext(0, b""))
        self._root, self.values = msgspec.msgpack.decode(structure, ext_hook=lambda *_: object()), []

    def encode_inline(self) -> bytes:
        return msgspec.msgpack.encode(self._root, enc_hook=_encode_value)

    def encode_locations(self, contents: Iterable[bytes | list[Location]]) -> bytes:
        """`contents` has the bytes or the locations of each of `values`."""
        nodes = (
            msgspec.msgpack.Ext(0, b"".join(_LOCATION.pack(*x) for x in item)) if type(item) is list else item
            for item in contents
        )
        return msgspec.msgpack.encode(self._root, enc_hook=lambda _: next(nodes))


class Snapshot:
    """Copies of state trees, which later training does not change."""

    def __init__(self) -> None:
        self._trees: dict[str, bytes] = {}

    def add_tree(self, name: str, tree: Any) -> None:
        self._trees[name] = encode_tree(tree)

    def encode_state(self) -> bytes:
        trees = {name: msgspec.Raw(tree) for name, tree in self._trees.items()}
        return msgspec.msgpack.encode([STATE_FORMAT_VERSION, trees])


def encode_tree(tree: Any) -> bytes:
    return msgspec.msgpack.encode(_flatten_tree(tree), enc_hook=_encode_value)


def decode_tree(content: bytes) -> Any:
    return _unflatten_tree(msgspec.msgpack.decode(content))


def decode_state(state: EncodedState) -> dict[str, Any]:
    """Return the trees of an encoded `Snapshot` by name."""
    index, parts = state if isinstance(state, StateWithParts) else (state, {})

    copies = []

    def allocate_storage(_code: int, data: memoryview) -> torch.Tensor:
        locations = list(_LOCATION.iter_unpack(data))
        storage = torch.empty(sum(size for _, _, size in locations), dtype=torch.uint8)
        remaining = encode_tensor(storage)
        for digest, start, size in locations:
            copies.append((remaining[:size], memoryview(parts[digest])[start : start + size]))
            remaining = remaining[size:]
        return storage

    decoder = msgspec.msgpack.Decoder(ext_hook=allocate_storage)
    trees = {name: decoder.decode(tree) for name, tree in _split_trees(index)[1].items()}
    map_in_parallel(lambda pair: copy_bytes(*pair), copies)
    return {name: _unflatten_tree(tree) for name, tree in trees.items()}


def remove_optimizer_state(index: bytes | memoryview) -> bytes | memoryview:
    """Return a state's index without the optimizers' moments, which validation and export do not read."""
    if not any(list_locations(index).values()):
        return index
    version, trees = msgspec.msgpack.decode(index)
    for name in trees.keys() & {"client", "server"}:
        for pair in dict(trees[name][1]).get("optimizer", ["dict", []])[1]:
            if pair[0] == "state":
                pair[1] = ["dict", []]
    return msgspec.msgpack.encode([version, trees])


def list_locations(index: bytes | memoryview) -> dict[str, list[Location]]:
    """Return the slices of each tree in order."""
    version, trees = _split_trees(index)
    return {name: _list_tree_locations(tree) for name, tree in trees.items() if version >= 7}


def _list_tree_locations(tree: msgspec.Raw) -> list[Location]:
    locations: list[Any] = []
    msgspec.msgpack.decode(tree, ext_hook=lambda _, data: locations.extend(_LOCATION.iter_unpack(data)))
    return locations


def _split_trees(index: bytes | memoryview) -> tuple[int, dict[str, msgspec.Raw]]:
    version, trees = msgspec.msgpack.decode(index, type=tuple[int, dict[str, msgspec.Raw]])
    if version > STATE_FORMAT_VERSION:
        raise GpslError(f"a model state has format {version}; upgrade gpsl to read it")
    return version, trees


def _encode_value(value: torch.Tensor | _LargeBytes) -> memoryview:
    return memoryview(value.content) if isinstance(value, _LargeBytes) else encode_tensor(value)


def _flatten_tree(value: Any) -> Any:
    if (value_type := type(value)) in _SCALAR_TYPES:
        return value
    if value_type is dict:
        return ["dict", _flatten_items(value)]
    if isinstance(value, torch.Tensor):
        return _flatten_tensor(value)
    if value_type is bytes:
        return value if len(value) < _MIN_LARGE_BYTES else _LargeBytes(value)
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
        return ["tensor", _get_dtype_name(tensor.dtype), list(tensor.shape), tensor]
    order = sorted(range(tensor.ndim), key=tensor.stride, reverse=True)
    return ["permuted", _flatten_tensor(tensor.detach().permute(order).contiguous()), order]


def _get_dtype_name(dtype: torch.dtype) -> str:
    return str(dtype).removeprefix("torch.")


def _unflatten_tree(node: Any) -> Any:
    match node:
        case ["tensor", dtype, shape, torch.Tensor() as storage]:
            return torch.empty(0, dtype=getattr(torch, dtype)).set_(storage.untyped_storage()).resize_(shape)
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
        case torch.Tensor():
            return bytes(encode_tensor(node))
    return node
