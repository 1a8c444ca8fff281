"""Undoes what `compute_loss` writes in an evaluation, such as a count of its calls.

Otherwise each result would depend on the number and the order of the earlier batches.
"""

import contextlib
import operator
from collections import deque
from collections.abc import Iterable, Iterator, MutableMapping
from typing import Any

import numpy as np
import torch

from gpsl.model.attributes import overwrite_value
from gpsl.model.change_guard import MAX_COPIED_BYTES
from gpsl.model.namespaces import Namespace, is_plain_data
from gpsl.model.object_kinds import MAX_SEARCHED_ITEMS
from gpsl.model.tensors import encode_tensor

MAX_CONTAINER_DEPTH = 3
MAX_NESTED_ITEMS = 4096
"""Of an attribute with more items, such as a partition, only the outer container is compared."""
MAX_TENSOR_BYTES = 2**27
_HOOK_NAMES = frozenset({"_forward_hooks", "_forward_pre_hooks", "_backward_hooks"})


class _TensorContent:
    def __init__(self, tensor: torch.Tensor) -> None:
        self.value = tensor
        self._state = self._read_state()

    def _read_state(self) -> tuple[int, bytes]:
        """A write through `data` does not change the version."""
        if self.value.is_cpu and self.value.nbytes <= MAX_COPIED_BYTES:
            with contextlib.suppress(TypeError):  # NumPy has no float8 or complex32.
                return self.value._version, bytes(encode_tensor(self.value))
        return self.value._version, b""

    def has_changed(self) -> bool:
        return self._read_state() != self._state

    def copy_content(self) -> torch.Tensor:
        return self.value.detach().clone()


class _ArrayContent:
    def __init__(self, array: Any) -> None:
        self.value, self._bytes = array, array.tobytes()

    def has_changed(self) -> bool:
        return bool(self.value.tobytes() != self._bytes)

    def copy_content(self) -> Any:
        return self.value.copy()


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

    def __init__(self, values: MutableMapping[str, Any], name: str, depth: int = 0) -> None:
        self.values, self.name, self.value = values, name, values.get(name)
        self.contents = list(_iterate_contents(self.value, depth))
        self._entries: list[_Attribute] = []
        if isinstance(self.value, dict) and self.contents and depth < MAX_CONTAINER_DEPTH:
            self._entries = [_Attribute(self.value, key, depth + 1) for key in self.value]

    def restore_entries(self) -> None:
        if self._entries and type(self.value) is dict:  # A subclass may forbid `update`.
            self.values[self.name] = self.value
            overwrite_value(self.value, {entry.name: entry.value for entry in self._entries})

    def list_unchanged_entries(self) -> list[tuple[Any, Any, Any]]:
        """A dict that the loss changed in place stays assigned, since a forward pass may have created it."""
        binding = self.values, self.name, self.value
        if not self.has_changed():
            return [binding]
        entries = [x for entry in self._entries for x in entry.list_unchanged_entries()]
        return [binding, *entries] if entries and self.values.get(self.name) is self.value else entries

    def has_changed(self) -> bool:
        return self.values.get(self.name) is not self.value or any(x.has_changed() for x in self.contents)


class _CommittedAttribute(_Attribute):
    def __init__(self, values: MutableMapping[str, Any], name: str) -> None:
        self.depth = MAX_CONTAINER_DEPTH if _has_many_items(values.get(name)) else 0
        super().__init__(values, name, self.depth)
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
            if not _is_layer_constant(namespace.instance, name)
        ]
        self._written: list[_CommittedAttribute] = []
        self._unchanged_entries: list[tuple[Any, Any, Any]] = []
        """Each dict, key and value in `_written` that the last loss left as a forward pass had stored it."""
        self._assigned_dicts: list[_Attribute] = []
        """Those of `_written` that a forward pass had assigned, as they were before the last loss."""
        self.has_pending_writes = False
        self._has_any_writes = False

    def finish_batches(self) -> None:
        """Stop the search if no batch's loss wrote anything. The remaining calls have a fixed order."""
        if not self._has_any_writes:
            self._attributes = []

    @contextlib.contextmanager
    def record_writes(self) -> Iterator[None]:
        """The writes stay until the next call or `undo_writes`, because `compute_metrics` may report them."""
        if self.has_pending_writes:
            self.undo_writes()
            for container, key, value in self._unchanged_entries:
                container[key] = value
            for before in self._assigned_dicts:
                before.restore_entries()
        pairs = [(x, _Attribute(x.values, x.name, x.depth)) for x in self._attributes]
        try:
            yield
        finally:
            pairs = [(attribute, before) for attribute, before in pairs if before.has_changed()]
            self._written = [attribute for attribute, _ in pairs]
            self._unchanged_entries = [x for _, before in pairs for x in before.list_unchanged_entries()]
            self._assigned_dicts = [before for x, before in pairs if before.value is not x.value]
            self.has_pending_writes = bool(self._written)
            self._has_any_writes |= self.has_pending_writes

    def undo_writes(self) -> None:
        """Each call restores again, because no loss consumes what a probe's forward pass has appended."""
        self.has_pending_writes = False
        for attribute in reversed(self._written):
            attribute.restore_value()


def _is_layer_constant(instance: object, name: str) -> bool:
    return isinstance(instance, torch.nn.Module) and (
        name in _HOOK_NAMES or name in getattr(type(instance), "__constants__", ())
    )


def _iterate_contents(
    value: Any, depth: int = 0
) -> Iterator[_TensorContent | _ArrayContent | _ContainerContent]:
    if type(value) is np.ndarray:
        if is_plain_data(value) and value.nbytes <= MAX_COPIED_BYTES:
            yield _ArrayContent(value)
    elif type(value) is torch.Tensor:
        if is_plain_data(value) and not value.is_inference() and value.nbytes <= MAX_TENSOR_BYTES:
            yield _TensorContent(value)
    elif isinstance(value, dict | list | set | deque | tuple) and len(value) <= MAX_SEARCHED_ITEMS:
        if not isinstance(value, tuple):
            yield _ContainerContent(value)
        for item in _list_items(value) if depth < MAX_CONTAINER_DEPTH else ():
            yield from _iterate_contents(item, depth + 1)


def _has_many_items(value: Any) -> bool:
    items = [value]
    for item in items:
        if isinstance(item, dict | list | set | deque | tuple) and len(item) <= MAX_SEARCHED_ITEMS:
            items += _list_items(item)
        if len(items) > MAX_NESTED_ITEMS:
            return True
    return False


def _list_items(container: Any) -> list[Any]:
    return [*container, *container.values()] if isinstance(container, dict) else list(container)
