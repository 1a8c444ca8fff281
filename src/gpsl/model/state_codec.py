"""Stores nested model, optimizer and scheduler state without pickle.

Format 1 is MessagePack: the format version, then a map from names to trees. In a tree, a container is
`[kind, items]` and a tensor is `["tensor", dtype, shape, little-endian bytes]`.
"""

from collections import Counter
from typing import Any

import msgspec
import numpy as np
import torch

from gpsl.errors import GpslError, TaskError
from gpsl.model.tensors import decode_tensor, encode_tensor

STATE_FORMAT_VERSION = 1
_SEQUENCE_TYPES = {"list": list, "tuple": tuple, "set": set}


class Snapshot:
    """Copies of state trees, which later training does not change."""

    def __init__(self) -> None:
        self._trees: dict[str, msgspec.Raw] = {}

    def add_tree(self, name: str, tree: Any) -> None:
        self._trees[name] = msgspec.Raw(msgspec.msgpack.encode(_flatten_tree(tree)))

    def encode_state(self) -> bytes:
        return msgspec.msgpack.encode([STATE_FORMAT_VERSION, self._trees])


def decode_state(state: bytes | memoryview) -> dict[str, Any]:
    """Return the trees of an encoded `Snapshot` by name."""
    version, trees = msgspec.msgpack.decode(state)
    if version != STATE_FORMAT_VERSION:
        raise GpslError(f"a model state has format {version}; upgrade gpsl to read it")
    return {name: _unflatten_tree(tree) for name, tree in trees.items()}


def _flatten_tree(value: Any) -> Any:
    if value is None or type(value) in (bool, int, float, str, bytes):
        return value
    if isinstance(value, torch.Tensor):
        return [
            "tensor",
            str(value.dtype).removeprefix("torch."),
            list(value.shape),
            encode_tensor(value.to_dense()),
        ]
    if isinstance(value, np.generic):
        return value.item()
    if isinstance(value, np.ndarray):
        return ["array", _flatten_tree(torch.from_numpy(value))]
    if isinstance(value, dict):
        # A scheduler's constructor recreates its functions.
        items = [
            [_flatten_tree(key), _flatten_tree(item)] for key, item in value.items() if not callable(item)
        ]
        return ["counter" if isinstance(value, Counter) else "dict", items]
    for kind, sequence_type in _SEQUENCE_TYPES.items():
        if isinstance(value, sequence_type):
            return [kind, [_flatten_tree(item) for item in value]]
    raise TaskError(
        f"a state_dict holds a {type(value).__name__}; only tensors and plain values can be saved"
    )


def _unflatten_tree(node: Any) -> Any:
    match node:
        case ["tensor", dtype, shape, content]:
            return decode_tensor(content, getattr(torch, dtype), shape)
        case ["array", tensor]:
            return _unflatten_tree(tensor).numpy()
        case ["dict" | "counter" as kind, items]:
            mapping = {_unflatten_tree(key): _unflatten_tree(value) for key, value in items}
            return Counter(mapping) if kind == "counter" else mapping
        case [kind, items]:
            return _SEQUENCE_TYPES[kind](map(_unflatten_tree, items))
    return node
