"""Lets a client repeat the loads of a wrapper around `ImageDataset` without decoding its files again."""

import contextlib
from collections.abc import Callable, Hashable, Iterator
from contextvars import ContextVar

import numpy as np
from numpy.typing import NDArray

_cache: ContextVar[dict[Hashable, NDArray[np.float32]] | None] = ContextVar("pixel cache", default=None)


@contextlib.contextmanager
def cache_pixels() -> Iterator[None]:
    token = _cache.set({})
    try:
        yield
    finally:
        _cache.reset(token)


def load_cached_pixels(key: Hashable, decode: Callable[[], NDArray[np.float32]]) -> NDArray[np.float32]:
    """Return a new array. Within `cache_pixels`, call `decode` only once for each `key`."""
    if (cache := _cache.get()) is None:
        return decode()
    if key not in cache:
        cache[key] = decode()
    return cache[key].copy(order="K")
