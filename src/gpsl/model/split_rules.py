"""Selects the rules of `split_dataset` and of `ImageDataset`'s patients, so that a run keeps its split.

The rules of 0.5.0 and earlier releases hash the index of a `ConcatDataset`'s part, repeat the hash in a
second split, and recognize fewer patients. The selection is global, because a Task may load on many threads.
"""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple


class SplitRules(NamedTuple):
    is_former: bool = False
    has_indexed_parts: bool = False
    """Whether the hash has the index of a `ConcatDataset`'s part, as it has with `is_former`."""
    data_directory: Path | None = None


_rules = SplitRules()


def get_split_rules() -> SplitRules:
    return _rules


def has_former_split_rules() -> bool:
    return _rules.is_former


@contextlib.contextmanager
def select_split_rules(
    is_former: bool, has_indexed_parts: bool = False, data_directory: Path | None = None
) -> Iterator[None]:
    global _rules
    previous, _rules = _rules, SplitRules(is_former, is_former or has_indexed_parts, data_directory)
    try:
        yield
    finally:
        _rules = previous
