"""A pydicom decoding plugin for compressed frames, based on imagecodecs.

pydicom's own plugins return a flat buffer, which it reshapes to the header's Rows and Columns even if the
frame has other dimensions. This one compares the two; see journal/decisions/dicom-decoders.md.
"""

import functools
import math
from typing import Any

import imagecodecs
import numpy as np
from numpy.typing import NDArray
from pydicom import uid
from pydicom.pixels.decoders.base import DecodeRunner, get_decoder

from gpsl.processes import count_usable_cores

DECODER_DEPENDENCIES = dict.fromkeys(
    [
        *uid.JPEGTransferSyntaxes,
        *uid.JPEGLSTransferSyntaxes,
        *uid.RLETransferSyntaxes,
        *(uid.JPEG2000Lossless, uid.JPEG2000, uid.HTJ2KLossless, uid.HTJ2KLosslessRPCL, uid.HTJ2K),
    ],
    ("imagecodecs",),
)
"""pydicom requires this name and `is_available` of a plugin's module."""

START_OF_SCAN, END_OF_IMAGE = b"\xff\xda", b"\xff\xd9"
OPENJPEG_VALUE_BYTES = 4
RLE_NO_OPERATION = 128
RLE_MAX_SCANNED_BYTES = 2**16
RLE_MIN_FULL_RUN_LENGTH = 126
"""Encoders end a run at the format's limit of 128 bytes, or just below it."""


class FrameMemoryError(BaseException):
    """pydicom reports every `Exception` of a plugin as corrupt data."""


def is_available(transfer_syntax: str) -> bool:
    return transfer_syntax in DECODER_DEPENDENCIES


@functools.cache
def register_plugin(transfer_syntax: uid.UID) -> str:
    """Return the value of pydicom's `decoding_plugin` for a compressed `transfer_syntax`."""
    if not is_available(transfer_syntax):
        raise ValueError(f"its TransferSyntaxUID, {transfer_syntax.name}, is not supported")
    get_decoder(transfer_syntax).add_plugin(__name__, (__name__, decode_frame.__name__))
    return __name__


def decode_frame(frame: bytes, runner: DecodeRunner) -> bytes:
    try:
        return _decode_checked_frame(frame, runner)
    except MemoryError as error:
        if math.prod(getattr(error, "shape", ())) > runner.frame_length("bytes"):
            raise  # The frame's own header has other dimensions than the file's.
        raise FrameMemoryError from error


def _decode_checked_frame(frame: bytes, runner: DecodeRunner) -> bytes:
    pixels = _decompress_frame(frame, runner)
    actual_shape = np.atleast_3d(pixels).shape
    if actual_shape != (expected_shape := (runner.rows, runner.columns, runner.samples_per_pixel)):
        raise ValueError(
            f"Rows, Columns and SamplesPerPixel are {expected_shape}, but the frame has {actual_shape}"
        )
    if 8 * pixels.itemsize > max(8, runner.bits_allocated):
        raise ValueError(f"BitsAllocated is {runner.bits_allocated}, but the frame has {pixels.dtype} values")
    runner.set_option("planar_configuration", 0)
    return pixels.astype(runner.pixel_dtype, copy=False).tobytes()


def _decompress_frame(frame: bytes, runner: DecodeRunner) -> NDArray[Any]:
    if runner.transfer_syntax in uid.JPEGTransferSyntaxes:
        if START_OF_SCAN in frame[frame.rfind(END_OF_IMAGE) + 1 :]:  # libjpeg would fill in the missing rows.
            raise ValueError("the frame is truncated")
        # With equal colour spaces, libjpeg leaves the conversion to pydicom.
        colour_space = "RGB" if runner.samples_per_pixel == 3 else None
        return imagecodecs.jpeg8_decode(frame, colorspace=colour_space, outcolorspace=colour_space)
    if runner.transfer_syntax in uid.JPEGLSTransferSyntaxes:
        return imagecodecs.jpegls_decode(frame)
    if runner.transfer_syntax in uid.JPEG2000TransferSyntaxes:
        return _decompress_jpeg_2000(frame, runner)
    values = np.frombuffer(imagecodecs.dicomrle_decode(frame, runner.pixel_dtype), runner.pixel_dtype)
    planes = values.reshape(runner.samples_per_pixel, -1)
    pixel_count = runner.rows * runner.columns
    if planes.shape[1] not in (pixel_count, pixel_count + pixel_count % 2):
        raise ValueError(f"Rows and Columns give {pixel_count} pixels, but the frame has {planes.shape[1]}")
    if _has_swapped_dimensions(frame, runner.rows, runner.columns):
        raise ValueError(
            f"Rows and Columns are {runner.rows} and {runner.columns}, but the frame's rows have "
            f"{runner.rows} pixels"
        )
    return planes[:, :pixel_count].T.reshape(runner.rows, runner.columns, -1)


def _decompress_jpeg_2000(frame: bytes, runner: DecodeRunner) -> NDArray[Any]:
    """OpenJPEG reports a failed allocation like corrupt data, so repeat the allocation of an intact frame."""
    try:
        return imagecodecs.jpeg2k_decode(frame, planar=False, numthreads=count_usable_cores())
    except imagecodecs.Jpeg2kError:
        value_count = runner.rows * runner.columns * runner.samples_per_pixel
        try:
            np.empty(
                value_count * (OPENJPEG_VALUE_BYTES + runner.pixel_dtype.itemsize) + len(frame), np.uint8
            )
        except MemoryError as error:
            raise FrameMemoryError from error
        raise


def _has_swapped_dimensions(frame: bytes, row_count: int, column_count: int) -> bool:
    """Return whether the first RLE segment is valid only with Rows and Columns exchanged.

    No run may cross the end of a row (PS3.5 G.3.1). Some encoders ignore that rule. Their runs end at every
    multiple of `row_count` only if all have one length or the content changes there, so that is no evidence.
    """
    if row_count == column_count:
        return False
    offset = int.from_bytes(frame[4:8], "little")
    pixel_count, crosses_row, has_split_run = 0, False, False
    previous_value, previous_length = b"", RLE_MIN_FULL_RUN_LENGTH
    stop_offset = min(len(frame), offset + RLE_MAX_SCANNED_BYTES)
    while offset < stop_offset and pixel_count < row_count * column_count:
        if (header := frame[offset]) == RLE_NO_OPERATION:
            offset += 1
            continue
        is_literal = header < RLE_NO_OPERATION
        length = header + 1 if is_literal else 257 - header
        if pixel_count % row_count + length > row_count:
            return False
        value = b"" if is_literal else frame[offset + 1 : offset + 2]
        crosses_row |= pixel_count % column_count + length > column_count
        if (
            pixel_count % row_count == 0
            and previous_length < RLE_MIN_FULL_RUN_LENGTH
            and value == previous_value
        ):
            has_split_run = True  # The previous run could have continued.
        previous_value, previous_length = value, length
        offset += 1 + (length if is_literal else 1)
        pixel_count += length
    return crosses_row and has_split_run
