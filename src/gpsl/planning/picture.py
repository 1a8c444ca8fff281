"""Draws original images above their reconstructions, as a PNG file. Pillow is only an optional dependency."""

import math
import struct
import zlib

import torch
from torch import Tensor
from torch.nn import functional

from gpsl.planning.input_kinds import convert_to_maps

MIN_TILE_SIZE = 128
MARGIN_PIXELS = 2
PNG_SIGNATURE = b"\x89PNG\r\n\x1a\n"
PNG_TRUECOLOR = 2


def draw_comparison(originals: Tensor, estimates: Tensor) -> bytes:
    """Both rows have the originals' range in each channel. Without 3 channels, the middle one is shown."""
    tiles = torch.stack([convert_to_maps(originals), convert_to_maps(estimates)])
    if (channel_count := tiles.shape[2]) != 3:
        tiles = tiles[:, :, [channel_count // 2] * 3]
    low, high = tiles[0].amin((0, 2, 3), keepdim=True), tiles[0].amax((0, 2, 3), keepdim=True)
    tiles = ((tiles - low) / (high - low)).nan_to_num().clamp(0, 1)
    zoom = math.ceil(MIN_TILE_SIZE / max(tiles.shape[3:]))
    tiles = tiles.repeat_interleave(zoom, 3).repeat_interleave(zoom, 4)
    tiles = functional.pad(tiles, [MARGIN_PIXELS] * 4, value=1)
    return _encode_png((255 * tiles).round().byte().permute(0, 3, 1, 4, 2).flatten(2, 3).flatten(0, 1))


def _encode_png(pixels: Tensor) -> bytes:
    """`pixels` has the type uint8 and the shape (height, width, 3)."""
    header = struct.pack(">2I5B", pixels.shape[1], len(pixels), 8, PNG_TRUECOLOR, 0, 0, 0)
    scanlines = functional.pad(pixels.flatten(1), (1, 0)).numpy().tobytes()  # Each starts with filter type 0.
    return PNG_SIGNATURE + b"".join(
        struct.pack(">I", len(chunk) - 4) + chunk + struct.pack(">I", zlib.crc32(chunk))
        for chunk in (b"IHDR" + header, b"IDAT" + zlib.compress(scanlines), b"IEND")
    )
