"""Decodes a DICOM, PNG or JPEG file to one grey scale, whatever its bit depth and colour model.

The darkest pixel of an image becomes 0 and the brightest 1. A 16-bit PNG does not record how many of its
bits are used, so no fixed divisor loads 12-bit and 16-bit copies alike; see journal/image-dataset.md.
"""

import io
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gpsl.data.decoder_process import DecoderProcess, import_gdcm
from gpsl.errors import ConfigurationError, GpslError

try:
    import_gdcm()
    import pydicom
    from PIL import Image, ImageOps, UnidentifiedImageError
    from pydicom.pixels.processing import apply_color_lut, apply_modality_lut
except ImportError as error:
    raise ConfigurationError(
        f"gpsl.data.ImageDataset needs the `images` extra (Pillow and pydicom): {error}; "
        "install gpsl as `gpsl[images]`"
    ) from error

MAX_PIXEL_COUNT = 80_000_000
MAX_FILE_BYTES = 2**29
LUMA_WEIGHTS = np.array([0.299, 0.587, 0.114], np.float32)  # ITU-R BT.601, as in Pillow and JPEG

_decoder_process = DecoderProcess()


class UnreadableImageError(GpslError):
    """An image file is missing, corrupt or unsupported."""


def load_image(path: Path, height: int, width: int) -> NDArray[np.float32]:
    """Return the image at `path` as a (height, width) array from 0 (black) to 1 (white)."""
    try:
        if (file_bytes := path.stat().st_size) > MAX_FILE_BYTES:
            raise ValueError(f"its {file_bytes} bytes exceed the limit of {MAX_FILE_BYTES}")
        contents = path.read_bytes()
        pixels = _decode_dicom(contents) if contents[128:132] == b"DICM" else _decode_png_or_jpeg(contents)
        darkest, brightest = float(pixels.min()), float(pixels.max())
        if not np.isfinite(brightest - darkest):
            raise ValueError("it has non-finite pixel values")
    except UnidentifiedImageError as error:
        raise UnreadableImageError(f"cannot load {path}: not a DICOM, PNG or JPEG file") from error
    except MemoryError:
        raise  # The file may be intact.
    except Exception as error:  # The decoders raise many exception types for corrupt input.
        raise UnreadableImageError(
            f"cannot load {path}: {getattr(error, 'strerror', None) or error}"
        ) from error
    if darkest == brightest:
        return np.zeros((height, width), np.float32)
    resized = np.asarray(Image.fromarray(pixels).resize((width, height), Image.Resampling.BILINEAR))
    scaled: NDArray[np.float32] = np.clip((resized - darkest) / (brightest - darkest), 0, 1)
    return scaled


def _decode_dicom(contents: bytes) -> NDArray[np.float32]:
    dataset = pydicom.dcmread(io.BytesIO(contents))
    if "Rows" not in dataset or "Columns" not in dataset:
        raise ValueError("the DICOM file contains no image")
    if (frame_count := int(dataset.get("NumberOfFrames") or 1)) > 1:
        raise ValueError(f"it has {frame_count} frames; expected 1")
    _check_pixel_count(dataset.Rows, dataset.Columns)
    is_compressed = dataset.file_meta.TransferSyntaxUID.is_compressed
    # pydicom converts YBR to RGB.
    pixels = _decoder_process.decode_pixels(contents) if is_compressed else dataset.pixel_array
    interpretation = dataset.PhotometricInterpretation
    if interpretation == "PALETTE COLOR":
        pixels = apply_color_lut(pixels, dataset)
    if interpretation not in ("MONOCHROME1", "MONOCHROME2"):
        return _convert_to_grey(pixels)
    values = apply_modality_lut(pixels, dataset).astype(np.float32).reshape(dataset.Rows, dataset.Columns)
    return -values if interpretation == "MONOCHROME1" else values


def _decode_png_or_jpeg(contents: bytes) -> NDArray[np.float32]:
    with Image.open(io.BytesIO(contents), formats=["PNG", "JPEG"]) as image:
        _check_pixel_count(image.height, image.width)
        image.verify()  # Decoding alone skips the checksums of a PNG's pixel data.
    with Image.open(io.BytesIO(contents), formats=["PNG", "JPEG"]) as image:
        ImageOps.exif_transpose(image, in_place=True)
        if image.mode in ("L", "I", "I;16"):
            return np.asarray(image).astype(np.float32)
        return _convert_to_grey(np.asarray(image.convert("RGBA")))


def _convert_to_grey(pixels: NDArray[Any]) -> NDArray[np.float32]:
    """Return the luma of RGB or RGBA `pixels`; alpha is ignored."""
    if pixels.ndim != 3:
        raise ValueError(f"its colour pixel data has the shape {pixels.shape}; expected (rows, columns, 3)")
    # Unlike a matrix product, this does not depend on the thread count of the BLAS library.
    grey: NDArray[np.float32] = np.einsum("hwc,c->hw", pixels[..., :3].astype(np.float32), LUMA_WEIGHTS)
    return grey


def _check_pixel_count(height: int, width: int) -> None:
    if height * width > MAX_PIXEL_COUNT:
        raise ValueError(f"its {width} x {height} pixels exceed the limit of {MAX_PIXEL_COUNT}")
