"""Decodes JPEG 2000 and 8-bit JPEG at a half, a quarter or a smaller power of two of their resolution.

The codec then averages stored values. That is wrong wherever a value is a code instead of a brightness, so
such a file, and any doubtful one, is left to the full decoder and its checks.
"""

import contextlib
import io
import math
from typing import Any

import numpy as np
import pydicom
from numpy.typing import NDArray
from PIL import Image
from pydicom import uid
from pydicom.encaps import get_frame

START_OF_CODESTREAM, CODING_STYLE, END_OF_CODESTREAM = b"\xff\x4f\xff\x51", b"\xff\x52", b"\xff\xd9"
PRECISION_OFFSET, LEVEL_COUNT_OFFSET = 42, 9
"""Of Ssiz in the codestream, and of the decomposition levels in the coding style (ITU-T T.800, A.5, A.6)."""
START_OF_LOSSLESS_FRAME = b"\xff\xc3"
OVERLAY_BIT_POSITION_TAGS = [(group, 0x0102) for group in range(0x6000, 0x6020, 2)]


def reduce_jpeg(image: Image.Image, contents: bytes, min_side: int) -> None:
    """Make `image`, if it is a lossy JPEG, load at the smallest scale whose sides reach `min_side`."""
    if image.format == "JPEG" and START_OF_LOSSLESS_FRAME not in contents:
        image.draft(None, (min_side, min_side))


def read_reduced_pixels(dataset: pydicom.Dataset, min_side: int) -> NDArray[Any] | None:
    """Return the grey values with an arbitrary offset and positive scale, or None for a full decode."""
    syntax = dataset.file_meta.TransferSyntaxUID
    with contextlib.suppress(OSError, ValueError, TypeError, LookupError, AttributeError, SyntaxError):
        if min(dataset.Rows, dataset.Columns) < 2 * min_side or not _has_plain_values(dataset):
            return None
        if syntax in uid.JPEG2000TransferSyntaxes:
            return _read_jpeg_2000(get_frame(dataset.PixelData, 0, number_of_frames=1), dataset, min_side)
        if syntax == uid.JPEGBaseline8Bit and (dataset.BitsStored, dataset.PixelRepresentation) == (8, 0):
            frame = get_frame(dataset.PixelData, 0, number_of_frames=1)
            with Image.open(io.BytesIO(frame), formats=["JPEG"]) as image:
                if (image.mode, image.size) == ("L", (dataset.Columns, dataset.Rows)):
                    reduce_jpeg(image, frame, min_side)
                    return np.asarray(image)
    return None


def _has_plain_values(dataset: pydicom.Dataset) -> bool:
    return (
        dataset.PhotometricInterpretation in ("MONOCHROME1", "MONOCHROME2")
        and (dataset.SamplesPerPixel, dataset.HighBit) == (1, dataset.BitsStored - 1)
        and dataset.get("PixelPaddingValue") is None
        and not dataset.get("ModalityLUTSequence")
        and not any(tag in dataset and dataset[tag].value for tag in OVERLAY_BIT_POSITION_TAGS)
    )


def _read_jpeg_2000(frame: bytes, dataset: pydicom.Dataset, min_side: int) -> NDArray[Any] | None:
    start = frame.index(START_OF_CODESTREAM)
    is_signed, precision = divmod(frame[start + PRECISION_OFFSET], 128)
    precision += 1
    level_count = min(
        frame[frame.index(CODING_STYLE, start + PRECISION_OFFSET) + LEVEL_COUNT_OFFSET],
        (min(dataset.Rows, dataset.Columns) // min_side).bit_length() - 1,
    )
    if (
        is_signed != dataset.PixelRepresentation
        or precision > min(16, dataset.BitsAllocated)
        or not level_count
        or END_OF_CODESTREAM not in frame[-4:]
    ):
        return None
    with Image.open(io.BytesIO(frame), formats=["JPEG2000"]) as image:
        if image.mode not in ("L", "I;16") or image.size != (dataset.Columns, dataset.Rows):
            return None
        # Pillow rounds the reduced size to the nearest pixel, and then fails wherever the codec rounds up.
        width, height = (math.ceil(side / 2**level_count) * 2**level_count for side in image.size)
        image._size = width, height
        image.reduce = level_count  # type: ignore[assignment, method-assign]
        image.load()
        pixels = np.asarray(image)
    # Pillow shifts the values to the highest bits, and adds half of the range to signed ones.
    values = (pixels >> (8 * pixels.itemsize - precision)).astype(np.int32) - is_signed * 2 ** (precision - 1)
    low = -is_signed * 2 ** (dataset.BitsStored - 1)
    return values if low <= values.min() and values.max() < low + 2**dataset.BitsStored else None
