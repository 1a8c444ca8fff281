"""Tells the client which images a dataset has loaded, through any wrapper and before any transform."""

import hashlib
from collections.abc import Callable, Collection
from contextvars import ContextVar

import numpy as np
from numpy.typing import NDArray

ImageSize = tuple[int, int]
_Pixels = NDArray[np.float32]


_collector: ContextVar["PixelCollector | None"] = ContextVar("pixel collector", default=None)


class PixelCollector:
    """Collects the digest of each image that its block loads: at each of `sizes`, or else at its own."""

    def __init__(self, sizes: Collection[ImageSize] = ()) -> None:
        self.sizes = sizes
        self.digests: dict[int, ImageSize] = {}

    def __enter__(self) -> dict[int, ImageSize]:
        self._token = _collector.set(self)
        return self.digests

    def __exit__(self, *_: object) -> None:
        _collector.reset(self._token)


def report_pixels(pixels: _Pixels, load_at_size: Callable[[int, int], _Pixels]) -> None:
    """`load_at_size` decodes the same file at another height and width."""
    if collector := _collector.get():
        own_size = pixels.shape[0], pixels.shape[1]
        for size in collector.sizes or [own_size]:
            resized = pixels if size == own_size else load_at_size(*size)
            collector.digests[int.from_bytes(hashlib.sha256(resized.tobytes()).digest()[:8])] = size
