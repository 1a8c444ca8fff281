"""Tells the client which images a dataset has loaded, through any wrapper and before any transform."""

import hashlib
from collections.abc import Callable, Collection
from contextvars import ContextVar

import numpy as np
from numpy.typing import NDArray

ImageSize = tuple[int, ...]
"""The height and the width, and a third value of 1 for reduced decoding, which changes the pixels too."""
_Pixels = NDArray[np.float32]
_Load = Callable[..., _Pixels]

_cached_digests: dict[int, int] = {}
"""Of the images that a subclass may have cached, by the hash of their path and size."""
_collector: ContextVar["PixelCollector | None"] = ContextVar("pixel collector", default=None)


class PixelCollector:
    """Collects the digest of each image that its block loads: at each of `sizes`, or else at its own."""

    def __init__(self, sizes: Collection[ImageSize] = ()) -> None:
        self.sizes = sizes
        self.digests: dict[int, ImageSize] = {}
        self.image_count = 0

    def __enter__(self) -> dict[int, ImageSize]:
        self._token = _collector.set(self)
        return self.digests

    def __exit__(self, *_: object) -> None:
        _collector.reset(self._token)

    def add_image(self, own_digest: int, own_size: ImageSize, load_at_size: _Load) -> None:
        self.image_count += 1
        for size in self.sizes or [own_size]:
            self.digests[own_digest if size == own_size else _hash_pixels(load_at_size(*size))] = size


def report_pixels(
    pixels: _Pixels, own_size: ImageSize, load_at_size: _Load, cached_path: str | None = None
) -> None:
    """`load_at_size` decodes the same file with the values of another `ImageSize`.

    `cached_path` is that file if the caller may cache the image, and later call `report_cached_pixels`.
    """
    collector = _collector.get()
    if collector or cached_path:
        digest = _hash_pixels(pixels)
        if cached_path:
            _cached_digests[hash((cached_path, own_size))] = digest
        if collector:
            collector.add_image(digest, own_size, load_at_size)


def report_cached_pixels(path: str, size: ImageSize, load_at_size: _Load) -> None:
    """Report the image `path` again, if this process has decoded it at `size`."""
    digest = _cached_digests.get(hash((path, size)))
    if digest is not None and (collector := _collector.get()):
        collector.add_image(digest, size, load_at_size)


def get_collector() -> PixelCollector | None:
    return _collector.get()


def count_reported_images() -> int | None:
    """Return None if no collector is active, or if no image may have been cached."""
    collector = _collector.get()
    return collector.image_count if collector and _cached_digests else None


def _hash_pixels(pixels: _Pixels) -> int:
    return int.from_bytes(hashlib.sha256(pixels.tobytes()).digest()[:8])
