"""Reads states without parameter names, whose halves `split_model` may have registered in another order."""

import contextlib
from collections.abc import Iterable, Iterator
from typing import Any

import torch

from gpsl.model.splitting.model_part import join_path, list_model_parts


@contextlib.contextmanager
def apply_stored_order(model: torch.nn.Module, stored_keys: Iterable[str]) -> Iterator[None]:
    """In the block, the half `model` lists its parameters in the order of its stored `state_dict` keys."""
    registries = _sort_members(model, stored_keys)
    try:
        yield
    finally:
        for registry, names in registries:
            registry.update({name: registry.pop(name) for name in names})


def _sort_members(
    model: torch.nn.Module, stored_keys: Iterable[str]
) -> list[tuple[dict[str, Any], list[str]]]:
    """Return each registry of modules or tensors with its previous order."""
    ranks: dict[str, int] = {}
    for names in (key.split(".") for key in stored_keys):
        for length in range(len(names)):
            ranks.setdefault(join_path(*names[: length + 1]), len(ranks))
    registries = [
        (join_path(part_path, path), registry, list(registry))
        for part_path, part in list_model_parts(model).items()
        for path in part.container_paths
        for registry in (
            vars(part.get_submodule(path))[name] for name in ("_modules", "_parameters", "_buffers")
        )
    ]
    for path, registry, names in registries:
        ranked_names = sorted((ranks[key], name) for name in names if (key := join_path(path, name)) in ranks)
        registry.update({name: registry.pop(name) for _, name in ranked_names})
    return [(registry, names) for _, registry, names in registries]
