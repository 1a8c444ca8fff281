"""Undoes what `compute_loss` writes in an evaluation, such as a count of its calls.

Otherwise each result would depend on the number and the order of the earlier batches.
"""

import contextlib
import operator
from collections import deque
from collections.abc import Iterable, Iterator, MutableMapping
from typing import Any

import torch

from gpsl.model.attributes import overwrite_value
from gpsl.model.namespaces import Namespace
from gpsl.model.object_kinds import MAX_SEARCHED_ITEMS

MAX_CONTAINER_DEPTH = 3
MAX_TENSOR_BYTES = 2**27


class _TensorContent:
    def __init__(self, tensor: torch.Tensor) -> None:
        self.value, self._version = tensor, tensor._version

    def has_changed(self) -> bool:
        return bool(self.value._version != self._version)

    def copy_content(self) -> torch.Tensor:
        return self.value.detach().clone()


class _ContainerContent:
    def __init__(self, container: Any) -> None:
        self.value, self._items = container, _list_items(container)

    def has_changed(self) -> bool:
        items = _list_items(self.value)
        return len(items) != len(self._items) or any(map(operator.is_not, items, self._items))

    def copy_content(self) -> Any:
        return dict(self.value) if isinstance(self.value, dict) else self._items


class _Attribute:
    """The present value of an attribute, with the containers and tensors in it."""

    def __init__(self, values: MutableMapping[str, Any], name: str) -> None:
        self.values, self.name, self.value = values, name, values.get(name)
        self.contents = list(_iterate_contents(self.value))

    def has_changed(self) -> bool:
        return self.values.get(self.name) is not self.value or any(x.has_changed() for x in self.contents)


class _CommittedAttribute(_Attribute):
    def __init__(self, values: MutableMapping[str, Any], name: str) -> None:
        super().__init__(values, name)
        self._copies = [content.copy_content() for content in self.contents]

    def restore_value(self) -> None:
        self.values[self.name] = self.value
        for content, saved in zip(self.contents, self._copies, strict=True):
            if content.has_changed():
                overwrite_value(content.value, saved.clone() if torch.is_tensor(saved) else saved)


class LossWrites:
    """What only a forward pass writes stays for the loss to read."""

    def __init__(self, namespaces: Iterable[Namespace]) -> None:
        """`namespaces` have the committed values."""
        self._attributes = [
            _CommittedAttribute(namespace.values, name)
            for namespace in namespaces
            if not namespace.is_library_object
            for name, _ in namespace.list_items()
        ]
        self._written: list[_CommittedAttribute] = []

    @contextlib.contextmanager
    def record_writes(self) -> Iterator[None]:
        """The writes stay until the next call or `undo_writes`, because `compute_metrics` may report them."""
        self.undo_writes()
        pairs = [(attribute, _Attribute(attribute.values, attribute.name)) for attribute in self._attributes]
        try:
            yield
        finally:
            self._written = [attribute for attribute, before in pairs if before.has_changed()]

    def undo_writes(self) -> None:
        while self._written:
            self._written.pop().restore_value()


def _iterate_contents(value: Any, depth: int = 0) -> Iterator[_TensorContent | _ContainerContent]:
    if type(value) is torch.Tensor:
        if value.layout == torch.strided and not value.is_inference() and value.nbytes <= MAX_TENSOR_BYTES:
            yield _TensorContent(value)
    elif isinstance(value, dict | list | set | deque | tuple) and len(value) <= MAX_SEARCHED_ITEMS:
        if not isinstance(value, tuple):
            yield _ContainerContent(value)
        for item in _list_items(value) if depth < MAX_CONTAINER_DEPTH else ():
            yield from _iterate_contents(item, depth + 1)


def _list_items(container: Any) -> list[Any]:
    return [*container, *container.values()] if isinstance(container, dict) else list(container)
