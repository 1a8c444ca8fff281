"""Decodes a DICOM, PNG or JPEG file to one grey scale, whatever its bit depth and colour model.

The darkest pixel of an image becomes 0 and the brightest 1. A 16-bit PNG does not record how many of its
bits are used, so no fixed divisor loads 12-bit and 16-bit copies alike; see
journal/decisions/image-dataset.md.

Pixels are converted to float32 and resized in strips of rows, which stay in the CPU cache.
"""

import contextlib
import io
import struct
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from gpsl.errors import ConfigurationError

try:
    import imagecodecs
    from PIL import ExifTags, Image, PngImagePlugin, UnidentifiedImageError

    from gpsl.data.dicom_decoding import Pixels, decode_dicom, read_dicom
    from gpsl.data.reduced_decoding import reduce_jpeg
except ImportError as error:
    raise ConfigurationError(
        f"gpsl.data.ImageDataset needs the `images` extra (Pillow, pydicom and imagecodecs): {error}; "
        "install gpsl as `gpsl[images]`"
    ) from error

MAX_PIXEL_COUNT = 80_000_000
MAX_FILE_BYTES = 2**29
STRIP_PIXEL_COUNT = 2**18
LUMA_WEIGHTS = np.array([0.299, 0.587, 0.114], np.float32)  # ITU-R BT.601, as in Pillow and JPEG
FLIPPED_AXES_BY_ORIENTATION = {2: (1,), 3: (0, 1), 4: (0,), 6: (1,), 7: (0, 1), 8: (0,)}
"""The EXIF orientations 5 to 8 are transposed first."""


def configure_libraries() -> None:
    """Raise Pillow's limits on a PNG's text and colour profile (1 MiB each), for the whole process."""
    PngImagePlugin.MAX_TEXT_CHUNK = PngImagePlugin.MAX_TEXT_MEMORY = MAX_FILE_BYTES


def read_image_file(path: Path) -> bytes:
    if (file_bytes := path.stat().st_size) > MAX_FILE_BYTES:
        raise ValueError(f"its {file_bytes} bytes exceed the limit of {MAX_FILE_BYTES}")
    return path.read_bytes()


def decode_image(contents: bytes, height: int, width: int, is_reduced: int = False) -> NDArray[np.float32]:
    """Return a (height, width) array from 0 (black) to 1 (white). A corrupt file may crash the process."""
    pixels = _decode_pixels(contents, max(height, width) if is_reduced else None)
    row_count = max(1, STRIP_PIXEL_COUNT // pixels.shape[1])
    extrema, resized_strips = [], []
    for start in range(0, len(pixels), row_count):
        strip = _convert_to_grey(pixels[start : start + row_count])
        extrema += [strip.min(), strip.max()]
        resized_strips.append(_resize_pixels(strip, len(strip), width))
    darkest, brightest = float(np.min(extrema)), float(np.max(extrema))
    if not np.isfinite(brightest - darkest):
        raise ValueError("it has non-finite pixel values")
    if darkest == brightest:
        raise ValueError("all its pixels have the same value")
    resized = _resize_pixels(np.concatenate(resized_strips), height, width)
    scaled: NDArray[np.float32] = np.clip((resized - darkest) / (brightest - darkest), 0, 1)
    return scaled


def _decode_pixels(contents: bytes, min_side: int | None) -> Pixels:
    has_preamble = contents[128:132] == b"DICM"
    if not has_preamble:
        with contextlib.suppress(UnidentifiedImageError):
            return _decode_png_or_jpeg(contents, min_side)
    try:
        dataset = read_dicom(contents)
    except Exception as error:
        if has_preamble or isinstance(error, MemoryError):
            raise
        raise ValueError(f"not a DICOM, PNG or JPEG file with one image ({error})") from error
    _check_pixel_count(dataset.Rows, dataset.Columns)
    return decode_dicom(dataset, min_side)


def _decode_png_or_jpeg(contents: bytes, min_side: int | None) -> Pixels:
    with Image.open(io.BytesIO(contents), formats=["PNG", "JPEG"]) as image:
        _check_pixel_count(image.height, image.width)
        image.verify()  # Decoding alone skips the checksums of a PNG's pixel data.
    with Image.open(io.BytesIO(contents), formats=["PNG", "JPEG"]) as image:
        if min_side:
            reduce_jpeg(image, contents, min_side)
        if image.tile[0][3] in ("LA;16B", "RGB;16B", "RGBA;16B"):  # Pillow would keep only the upper 8 bits.
            pixels = imagecodecs.png_decode(contents)
        elif image.mode in ("L", "I", "I;16"):
            pixels = np.asarray(image)
        else:
            pixels = np.asarray((image if image.mode == "RGB" else image.convert("RGBA")).convert("F"))
        orientation = _read_orientation(image)
    pixels = pixels.swapaxes(0, 1) if 5 <= orientation <= 8 else pixels
    return np.flip(pixels, FLIPPED_AXES_BY_ORIENTATION.get(orientation, ()))


def _read_orientation(image: Image.Image) -> int:
    """`ImageOps.exif_transpose` also writes the EXIF data back, and fails on any tag of the wrong type."""
    try:
        return int(image.getexif().get(ExifTags.Base.Orientation, 1))
    except (SyntaxError, TypeError, ValueError, struct.error):
        return 1  # Viewers ignore unreadable EXIF data too.


def _resize_pixels(pixels: NDArray[np.float32], height: int, width: int) -> NDArray[np.float32]:
    return np.asarray(Image.fromarray(pixels).resize((width, height), Image.Resampling.BILINEAR))


def _convert_to_grey(pixels: Pixels) -> NDArray[np.float32]:
    """Return the luma of grey or RGB `pixels`; alpha is ignored."""
    channels = np.atleast_3d(pixels)
    if channels.shape[2] < 3:
        return channels[..., 0].astype(np.float32, order="C")
    # Unlike a matrix product, this does not depend on the thread count of the BLAS library.
    grey: NDArray[np.float32] = np.einsum("hwc,c->hw", pixels[..., :3].astype(np.float32), LUMA_WEIGHTS)
    return grey


def _check_pixel_count(height: int, width: int) -> None:
    if height * width > MAX_PIXEL_COUNT:
        raise ValueError(f"its {width} x {height} pixels exceed the limit of {MAX_PIXEL_COUNT}")
