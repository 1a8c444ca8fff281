"""Selects the rules of `split_dataset` and of `ImageDataset`'s patients, so that a run keeps its split.

The rules of 0.5.0 and earlier releases hash the index of a `ConcatDataset`'s part, repeat the hash in a
second split, and recognize fewer patients. The selection is global, because a Task may load on many threads.
"""

import contextlib
from collections.abc import Iterator

_is_former = False


def has_former_split_rules() -> bool:
    return _is_former


@contextlib.contextmanager
def select_split_rules(is_former: bool) -> Iterator[None]:
    global _is_former
    previous, _is_former = _is_former, is_former
    try:
        yield
    finally:
        _is_former = previous
