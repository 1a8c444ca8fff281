"""Restores the views that steps keep in attributes. A state has each tensor as a copy."""

from collections.abc import Container, Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import torch
from torch.utils._pytree import tree_leaves

from gpsl.model.namespaces import AttributePath, is_plain_data
from gpsl.model.state_codec import encode_tree

_TensorPath = tuple[str, str, int]
"""An attribute's path, and the index of a leaf in its value."""


class View(NamedTuple):
    path: _TensorPath
    base_path: _TensorPath
    offset: int
    strides: Sequence[int]


def index_tensors(values: Mapping[AttributePath, object]) -> dict[_TensorPath, torch.Tensor]:
    return {
        (*path, index): leaf
        for path, value in values.items()
        if isinstance(value, torch.Tensor | dict | Sequence)
        for index, leaf in enumerate(tree_leaves(value))
        if type(leaf) in (torch.Tensor, torch.nn.Parameter) and is_plain_data(leaf) and leaf.numel()
    }


def list_views(tensors: Mapping[_TensorPath, torch.Tensor], base_paths: Container[_TensorPath]) -> list[View]:
    """Return the tensors that lie within a dense one. Those at `base_paths` keep their own memory."""
    groups: dict[tuple[torch.UntypedStorage, torch.dtype], list[_TensorPath]] = {}
    for path, tensor in tensors.items():
        groups.setdefault((tensor.untyped_storage(), tensor.dtype), []).append(path)
    views = []
    for paths in groups.values():
        if len(paths) == 1 or not (bases := [path for path in paths if _is_dense(tensors[path])]):
            continue
        base_path = min(bases, key=lambda path: (path not in base_paths, -tensors[path].numel(), path))
        base = tensors[base_path]
        for path in paths:
            offset = int(tensors[path].storage_offset() - base.storage_offset())
            view = View(path, base_path, offset, list(tensors[path].stride()))
            if path != base_path and path not in base_paths and _is_within(view, tensors[path].shape, base):
                views.append(view)
    return sorted(views)


def restore_views(views: Iterable[Sequence[Any]], tensors: Mapping[_TensorPath, torch.Tensor]) -> None:
    """No value changes. After a continuation or a code change, a path may have another tensor."""
    for view in map(View._make, views):
        tensor, base = tensors.get(view.path), tensors.get(view.base_path)
        if tensor is None or base is None or (tensor.dtype, tensor.device) != (base.dtype, base.device):
            continue
        if _is_dense(base) and _is_within(view, tensor.shape, base):
            data = base.data.as_strided(tensor.shape, view.strides, base.storage_offset() + view.offset)
            if encode_tree(data.contiguous()) == encode_tree(tensor.contiguous()):
                tensor.data = data


def _is_dense(tensor: torch.Tensor) -> bool:
    return tensor.permute(sorted(range(tensor.ndim), key=tensor.stride, reverse=True)).is_contiguous()


def _is_within(view: View, shape: Sequence[int], base: torch.Tensor) -> bool:
    if len(shape) != len(view.strides) or view.offset < 0:
        return False
    extents = ((size - 1) * stride for size, stride in zip(shape, view.strides, strict=True))
    return view.offset + sum(extents) < base.numel()
