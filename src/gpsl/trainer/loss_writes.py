"""Undoes what `compute_loss` writes in an evaluation, such as a count of its calls.

Otherwise each result would depend on the number and the order of the earlier batches.
"""

import contextlib
from collections.abc import Iterable, Iterator, MutableMapping
from typing import Any

import numpy as np
import torch

from gpsl.model.change_guard import MAX_COPIED_BYTES
from gpsl.model.namespaces import Namespace


class _Attribute:
    def __init__(self, values: MutableMapping[str, Any], name: str) -> None:
        self._values, self._name = values, name
        self._value, self._version = self.get_state()
        self._content = None if self._version is None else self._value.detach().clone()

    def get_state(self) -> tuple[Any, int | None]:
        value: Any = self._values.get(self._name)
        return value, value._version if _is_small_tensor(value) else None

    def restore_value(self) -> None:
        self._values[self._name] = self._value
        if self._content is not None and self._value._version != self._version:
            self._version = self._value.copy_(self._content)._version


class LossWrites:
    """Covers numbers, None and small tensors. What only a forward pass writes stays for the loss to read."""

    def __init__(self, namespaces: Iterable[Namespace]) -> None:
        """`namespaces` have the committed values."""
        self._attributes = [
            _Attribute(namespace.values, name)
            for namespace in namespaces
            if not namespace.is_library_object
            for name, value in namespace.list_items()
            if isinstance(value, int | float | np.number | None) or _is_small_tensor(value)
        ]
        self._written: list[_Attribute] = []

    @contextlib.contextmanager
    def record_writes(self) -> Iterator[None]:
        """The writes stay until the next call or `undo_writes`, because `compute_metrics` may report them."""
        self.undo_writes()
        states = [attribute.get_state() for attribute in self._attributes]
        try:
            yield
        finally:
            for attribute, (value, version) in zip(self._attributes, states, strict=True):
                new_value, new_version = attribute.get_state()
                if new_value is not value or new_version != version:
                    self._written.append(attribute)

    def undo_writes(self) -> None:
        while self._written:
            self._written.pop().restore_value()


def _is_small_tensor(value: Any) -> bool:
    if type(value) is not torch.Tensor or value.layout != torch.strided or value.is_inference():
        return False
    return value.nbytes <= MAX_COPIED_BYTES
