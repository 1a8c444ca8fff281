"""Lets a client repeat the loads of an `ImageDataset` without decoding its files again."""

import contextlib
import hashlib
import os
import time
from collections.abc import Callable, Hashable, Iterator
from contextvars import ContextVar
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from gpsl.data.pixel_digests import ImageSize

MAX_RECENT_BYTES = 2**25
MIN_FILE_AGE_S = 2.0
"""A second write within one tick of a file system's clock would change neither time of the file."""

_Pixels = NDArray[np.float32]
_block_cache: ContextVar[dict[Hashable, _Pixels] | None] = ContextVar("pixel cache", default=None)


class _RecentPixels:
    def __init__(self) -> None:
        self.max_bytes = self._byte_count = 0
        self._entries: dict[Hashable, _Pixels] = {}

    def load_pixels(self, path: Path, size: ImageSize, decode: Callable[[], _Pixels]) -> _Pixels:
        if not self.max_bytes or (key := read_file_key(path)) is None:
            return decode()
        if (pixels := self._entries.pop((key, size), None)) is None:
            pixels = decode()
            self._byte_count += _count_entry_bytes(pixels)
        self._entries[key, size] = pixels
        while self._byte_count > self.max_bytes:
            self._byte_count -= _count_entry_bytes(self._entries.pop(next(iter(self._entries))))
        return pixels.copy()


_recent_pixels = _RecentPixels()


def keep_recent_pixels() -> None:
    """Keep the last images of this process. A client probes the same few in each epoch."""
    _recent_pixels.max_bytes = MAX_RECENT_BYTES


@contextlib.contextmanager
def cache_pixels() -> Iterator[None]:
    """Decode each image of the block once, whatever its size or age."""
    token = _block_cache.set({})
    try:
        yield
    finally:
        _block_cache.reset(token)


def load_cached_pixels(path: Path, size: ImageSize, decode: Callable[[], _Pixels]) -> _Pixels:
    """Return a new array."""
    if (cache := _block_cache.get()) is None:
        return _recent_pixels.load_pixels(path, size, decode)
    if (path, size) not in cache:
        cache[path, size] = _recent_pixels.load_pixels(path, size, decode)
    return cache[path, size].copy()


def read_file_key(path: Path) -> bytes | None:
    """Return a digest of the file's resolved path, size and times, or None if it is missing or too new."""
    try:
        status = os.stat(real_path := os.path.realpath(path))
    except (OSError, ValueError):
        return None
    if abs(time.time() - status.st_ctime) < MIN_FILE_AGE_S:
        return None
    return hashlib.sha256(
        ascii((real_path, status.st_size, status.st_mtime_ns, status.st_ctime_ns)).encode()
    ).digest()


def _count_entry_bytes(pixels: _Pixels) -> int:
    return max(pixels.nbytes, 2**16)  # That also limits the number of small images.
