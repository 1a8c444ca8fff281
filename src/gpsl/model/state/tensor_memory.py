"""Tracks assignments to the `data` of tensors in attributes, which end any sharing of their memory."""

from collections import Counter
from collections.abc import Container, Mapping

import torch
from torch.utils._pytree import tree_leaves

from gpsl.model.state.namespaces import AttributePath


class TensorMemory:
    def __init__(self, values: Mapping[AttributePath, object]) -> None:
        self._initial_data = {t: t.data for value in values.values() for t in _list_tensors(value)}
        self._tensor_counts = Counter(data.untyped_storage() for data in self._initial_data.values())

    def list_reassigned_indices(self, value: object) -> list[int]:
        """Return the indices of the tensors in `value` that no longer have their initial memory."""
        return [index for index, tensor in enumerate(_list_tensors(value)) if self._is_reassigned(tensor)]

    def undo_assignments(self) -> None:
        """Restore the initial sharing, but not the values. A parameter may now own an unshared memory."""
        for tensor in filter(self._is_reassigned, self._initial_data):
            if self._tensor_counts[self._initial_data[tensor].untyped_storage()] < 2:
                self._initial_data[tensor] = tensor.data.clone()
            tensor.data = self._initial_data[tensor]

    def _is_reassigned(self, tensor: torch.Tensor) -> bool:
        return tensor in self._initial_data and self._initial_data[tensor].data_ptr() != tensor.data_ptr()


def separate_tensors(value: object, indices: Container[int]) -> None:
    """Give the tensors at `indices` in `value` their own memory."""
    for index, tensor in enumerate(_list_tensors(value)):
        if index in indices:
            tensor.data = tensor.data.clone()


def _list_tensors(value: object) -> list[torch.Tensor]:
    return [leaf for leaf in tree_leaves(value) if isinstance(leaf, torch.Tensor)]
