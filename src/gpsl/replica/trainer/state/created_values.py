"""Finds the values that a Task creates once, and that a new leader would not get back."""

import contextlib
import hashlib
import os
from collections.abc import Iterator
from typing import Any

import torch

from gpsl.errors import TaskError
from gpsl.model.state.attributes import build_descriptor_error
from gpsl.model.state.codec import encode_tree
from gpsl.model.state.namespaces import is_plain_data


class FileDescriptor(int):
    """A result of `os.open`, which is valid only in its own process."""


@contextlib.contextmanager
def mark_descriptors() -> Iterator[None]:
    """Let `os.open` return a `FileDescriptor` in the block. Nothing else tells one from a counter."""
    open_descriptor = os.open
    os.open = lambda *args, **kwargs: FileDescriptor(open_descriptor(*args, **kwargs))
    try:
        yield
    finally:
        os.open = open_descriptor


class CreatedValueCheck:
    """Compares the attributes of a plain loop with those of a model that restored its middle state."""

    def __init__(self) -> None:
        self._initial_paths: set[str] = set()
        self._descriptor_paths: list[str] = []
        self._constants: dict[str, bytes] = {}
        """The digest of each tensor that the first step created, and that no later step has changed."""

    def record_attributes(self, attributes: dict[str, Any], completed_steps: int) -> None:
        """Call this before the plain loop, and after each of its steps."""
        if completed_steps == 0:
            self._initial_paths = set(attributes)
        digests = self._hash_created_tensors(attributes)
        self._constants = digests if completed_steps <= 1 else dict(digests.items() & self._constants.items())
        self._descriptor_paths = [path for path, value in attributes.items() if type(value) is FileDescriptor]

    def check_restored_attributes(self, attributes: dict[str, Any]) -> None:
        if self._descriptor_paths:
            raise build_descriptor_error(self._descriptor_paths[0])
        for path, digest in self._hash_created_tensors(attributes).items():
            if self._constants.get(path, digest) != digest:
                raise TaskError(
                    f"the tensor {path!r}, which a step created, would have another value after a failover; "
                    "create it in build_server_model, or save it in Task.state_dict and load_state_dict"
                )

    def _hash_created_tensors(self, attributes: dict[str, Any]) -> dict[str, bytes]:
        return {
            path: hashlib.sha256(encode_tree(value)).digest()
            for path, value in attributes.items()
            if path not in self._initial_paths and isinstance(value, torch.Tensor) and is_plain_data(value)
        }
