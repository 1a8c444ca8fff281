"""A pydicom decoding plugin for compressed frames, based on imagecodecs.

pydicom's own plugins return a flat buffer, which it reshapes to the header's Rows and Columns even if the
frame has other dimensions. This one compares the two; see journal/dicom-decoders.md.
"""

import functools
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
        if frame.rfind(END_OF_IMAGE) < frame.rfind(START_OF_SCAN):  # libjpeg would fill in the missing rows.
            raise ValueError("the frame is truncated")
        # With equal colour spaces, libjpeg leaves the conversion to pydicom.
        colour_space = "RGB" if runner.samples_per_pixel == 3 else None
        return imagecodecs.jpeg8_decode(frame, colorspace=colour_space, outcolorspace=colour_space)
    if runner.transfer_syntax in uid.JPEGLSTransferSyntaxes:
        return imagecodecs.jpegls_decode(frame)
    if runner.transfer_syntax in uid.JPEG2000TransferSyntaxes:
        return imagecodecs.jpeg2k_decode(frame, planar=False, numthreads=count_usable_cores())
    values = np.frombuffer(imagecodecs.dicomrle_decode(frame, runner.pixel_dtype), runner.pixel_dtype)
    planes = values.reshape(runner.samples_per_pixel, -1)
    pixel_count = runner.rows * runner.columns
    if planes.shape[1] not in (pixel_count, pixel_count + pixel_count % 2):
        raise ValueError(f"Rows and Columns give {pixel_count} pixels, but the frame has {planes.shape[1]}")
    return planes[:, :pixel_count].T.reshape(runner.rows, runner.columns, -1)
