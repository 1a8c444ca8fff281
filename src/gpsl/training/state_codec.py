"""Stores nested model, optimizer and scheduler state without pickle.

Format 1 is a safetensors file. Its tensor `structure` holds MessagePack: the format version, then a tree in
which each container is `[kind, content]` and each tensor is `["tensor", key]`.
"""

from collections import Counter
from typing import Any

import msgspec
import numpy as np
import safetensors.torch
import torch

from gpsl.errors import GpslError, TaskError

STATE_FORMAT_VERSION = 1
_SEQUENCE_TYPES = {"list": list, "tuple": tuple, "set": set}


class Snapshot:
    """Copies of state trees, which later training does not change."""

    def __init__(self) -> None:
        self._trees: dict[str, Any] = {}
        self._tensors: dict[str, torch.Tensor] = {}

    def add_tree(self, name: str, tree: Any) -> None:
        self._trees[name] = self._flatten(tree)

    def encode_state(self) -> bytes:
        structure = bytearray(msgspec.msgpack.encode([STATE_FORMAT_VERSION, self._trees]))
        return safetensors.torch.save(
            {"structure": torch.frombuffer(structure, dtype=torch.uint8), **self._tensors}
        )

    def _flatten(self, value: Any) -> Any:
        if value is None or type(value) in (bool, int, float, str, bytes):
            return value
        if isinstance(value, torch.Tensor):
            key = str(len(self._tensors))
            self._tensors[key] = value.detach().to("cpu", copy=True, memory_format=torch.contiguous_format)
            return ["tensor", key]
        if isinstance(value, np.generic):
            return value.item()
        if isinstance(value, np.ndarray):
            return ["array", self._flatten(torch.from_numpy(value))]
        if isinstance(value, dict):
            # A scheduler's constructor recreates its functions.
            items = [[self._flatten(k), self._flatten(v)] for k, v in value.items() if not callable(v)]
            return ["counter" if isinstance(value, Counter) else "dict", items]
        for kind, sequence_type in _SEQUENCE_TYPES.items():
            if isinstance(value, sequence_type):
                return [kind, [self._flatten(item) for item in value]]
        raise TaskError(
            f"a state_dict holds a {type(value).__name__}; only tensors and plain values can be saved"
        )


def decode_state(state: bytes | memoryview) -> dict[str, Any]:
    """Return the trees of an encoded `Snapshot` by name."""
    tensors = safetensors.torch.load(bytes(state))
    version, trees = msgspec.msgpack.decode(tensors["structure"].numpy().tobytes())
    if version != STATE_FORMAT_VERSION:
        raise GpslError(f"a model state has format {version}; upgrade gpsl to read it")

    def unflatten(node: Any) -> Any:
        match node:
            case ["tensor", key]:
                return tensors[key].clone()
            case ["array", tensor]:
                return unflatten(tensor).numpy()
            case ["dict" | "counter" as kind, items]:
                mapping = {unflatten(key): unflatten(value) for key, value in items}
                return Counter(mapping) if kind == "counter" else mapping
            case [kind, items]:
                return _SEQUENCE_TYPES[kind](map(unflatten, items))
        return node

    return {name: unflatten(tree) for name, tree in trees.items()}
