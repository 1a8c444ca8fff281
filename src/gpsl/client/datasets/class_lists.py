"""Identifies the classes of a dataset that numbers the directories which it finds, as `ImageFolder` does.

A client without one directory would otherwise train its other classes under wrong indices.
"""

import hashlib
from collections.abc import Iterator, Mapping
from typing import Any

from gpsl.client.datasets.dataset_layers import find_wrapped_dataset, iterate_base_datasets


def describe_classes(dataset: Any) -> str:
    """Return the number of classes and a digest of their indices, or "" for a dataset without a mapping."""
    if not (mappings := sorted(set(_iterate_mappings(dataset)))):
        return ""
    digest = hashlib.sha256(ascii(mappings).encode()).hexdigest()[:8]
    return f"{min(map(len, mappings))} classes (class_to_idx {digest})"


def _iterate_mappings(dataset: Any) -> Iterator[tuple[tuple[str, str], ...]]:
    """A `target_transform`, or a wrapper's own `class_to_idx`, may correct the indices."""
    for base in iterate_base_datasets(dataset):
        attributes = getattr(base, "__dict__", {})
        if isinstance(mapping := attributes.get("class_to_idx"), Mapping):
            if attributes.get("target_transform") is None:
                yield tuple(sorted((str(name), str(index)) for name, index in mapping.items()))
        elif "class_to_idx" not in attributes and (inner := find_wrapped_dataset(base)) is not None:
            yield from _iterate_mappings(inner)
