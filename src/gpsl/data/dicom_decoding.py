"""Decodes a DICOM file to grey or RGB pixels in which a greater value is brighter."""

import io
from typing import Any

import numpy as np
import pydicom
from numpy.typing import NDArray
from pydicom import uid
from pydicom.pixels.processing import apply_color_lut
from pydicom.pixels.utils import get_expected_length, pixel_array

from gpsl.data.dicom_frames import FrameMemoryError, register_plugin
from gpsl.data.reduced_decoding import OVERLAY_BIT_POSITION_TAGS, read_reduced_pixels

Pixels = NDArray[Any]

_TRANSFER_SYNTAX_BY_ENCODING = {  # The key is (is implicit VR, is little endian).
    (True, True): uid.ImplicitVRLittleEndian,
    (False, True): uid.ExplicitVRLittleEndian,
    (False, False): uid.ExplicitVRBigEndian,
}
_LOSSY_TRANSFER_SYNTAXES = {
    uid.JPEGBaseline8Bit,
    uid.JPEGExtended12Bit,
    uid.JPEGLSNearLossless,
    uid.JPEG2000,
    uid.HTJ2K,
}
MAX_MEAN_OVERSHOOT = 1 / 8
"""As a share of the declared range, over the pixels that leave it."""
MAX_MARKER_SHARE = 0.05
"""More signed pixels than this far beyond the range are not a burned-in marker."""


def read_dicom(contents: bytes) -> pydicom.Dataset:
    """Return the dataset of one image. The preamble and the file meta information are optional."""
    dataset = pydicom.dcmread(io.BytesIO(contents), force=True)
    if not (dataset.get("Rows") and dataset.get("Columns")):
        raise ValueError("the DICOM file has no Rows and Columns; it is truncated or contains no image")
    if (frame_count := _get_number(dataset, "NumberOfFrames", 1)) > 1:
        raise ValueError(f"it has {frame_count:g} frames (NumberOfFrames); expected 1")
    if not dataset.file_meta.get("TransferSyntaxUID"):
        is_implicit, is_little_endian = map(bool, dataset.original_encoding)
        dataset.file_meta.TransferSyntaxUID = _TRANSFER_SYNTAX_BY_ENCODING[is_implicit, is_little_endian]
    return dataset


def decode_dicom(dataset: pydicom.Dataset, min_side: int | None = None) -> Pixels:
    """Return (rows, columns) or (rows, columns, channels) pixels with an arbitrary offset and scale.

    With `min_side`, they may have a lower resolution whose sides reach that length.
    """
    if min_side and (reduced_pixels := read_reduced_pixels(dataset, min_side)) is not None:
        pixels = stored_values = reduced_pixels
    else:
        pixels, stored_values = _clear_unused_bits(_read_pixels(dataset), dataset)
    is_inverted = (
        dataset.PhotometricInterpretation == "MONOCHROME1" or dataset.get("PresentationLUTShape") == "INVERSE"
    )
    if dataset.PhotometricInterpretation == "PALETTE COLOR":
        pixels = _apply_palette(stored_values, dataset)
    if pixels.ndim == 3:  # pydicom converts YBR to RGB.
        return _invert_pixels(pixels) if is_inverted else pixels
    if dataset.get("ModalityLUTSequence"):
        item = dataset.ModalityLUTSequence[0]
        pixels = _apply_lookup_table(stored_values, dataset, item, "LUTDescriptor", "LUTData")
    elif _get_number(dataset, "RescaleSlope", 1) < 0:
        is_inverted = not is_inverted  # Scaling to [0, 1] cancels all of a rescale but its sign.
    return _fill_padding(_invert_pixels(pixels) if is_inverted else pixels, stored_values, dataset)


def _invert_pixels(pixels: Pixels) -> Pixels:
    kind = pixels.dtype.kind  # Near 2**32, float32 would not resolve the values of `~pixels`.
    inverted: Pixels = -pixels if kind == "f" else pixels.max() - pixels if kind == "u" else ~pixels
    return inverted


def _read_pixels(dataset: pydicom.Dataset) -> Pixels:
    transfer_syntax = dataset.file_meta.TransferSyntaxUID
    plugin_name = ""
    if not transfer_syntax.is_transfer_syntax or transfer_syntax.is_compressed:
        plugin_name = register_plugin(transfer_syntax)
    elif "PixelData" in dataset:
        _check_uncompressed_length(dataset)
    try:
        pixels = pixel_array(dataset, decoding_plugin=plugin_name, correct_unused_bits=False)
    except FrameMemoryError as error:
        raise MemoryError(str(error.__cause__)) from error
    except RuntimeError as error:
        cause = str(error).rpartition(f"{plugin_name}: ")[2]
        raise ValueError(f"its compressed PixelData is corrupt: {cause}") from error
    if pixels.size != dataset.Rows * dataset.Columns * dataset.SamplesPerPixel:
        raise ValueError(f"its PixelData has the shape {pixels.shape}; expected 1 frame")
    return pixels


def _check_uncompressed_length(dataset: pydicom.Dataset) -> None:
    """pydicom discards excess bytes as padding, which shears the image if Columns is too small."""
    if dataset["PixelData"].is_undefined_length:
        raise ValueError("its PixelData is compressed, but its TransferSyntaxUID names no compression")
    actual_bytes, expected_bytes = len(dataset.PixelData or b""), get_expected_length(dataset)
    line_bytes = expected_bytes // max(dataset.Rows, dataset.Columns)
    if not 0 <= actual_bytes - expected_bytes < max(line_bytes, 2):
        raise ValueError(
            f"its PixelData has {actual_bytes} bytes, but Rows, Columns, SamplesPerPixel and BitsAllocated "
            f"give {expected_bytes}"
        )


def _clear_unused_bits(pixels: Pixels, dataset: pydicom.Dataset) -> tuple[Pixels, Pixels]:
    """Return the pixels without the bits above HighBit, and also without those below the stored bits.

    The first keeps its precision even if HighBit is wrong. The second is what tables and tags refer to.
    """
    is_compressed = dataset.file_meta.TransferSyntaxUID.is_compressed
    is_rle = dataset.file_meta.TransferSyntaxUID == uid.RLELossless
    if pixels.dtype.kind == "f":
        return pixels, pixels
    allocated_bits, stored_bits = 8 * pixels.itemsize, int(dataset.BitsStored)
    used_bits = min(max(int(_get_number(dataset, "HighBit", 0)) + 1, stored_bits), allocated_bits)
    is_lossy = dataset.file_meta.TransferSyntaxUID in _LOSSY_TRANSFER_SYNTAXES
    if is_lossy and (pixels.dtype.kind == "u" or pixels.min() < 0):  # The decoder has extended any sign.
        pixels = _remove_overshoot(pixels, used_bits, dataset)
    elif unused_bits := allocated_bits - _count_image_bits(pixels, used_bits, dataset):
        pixels = pixels << unused_bits
        pixels >>= unused_bits
    if pixels.dtype.kind == "u" and is_compressed and not is_rle:
        return pixels, pixels  # The values of a JPEG frame start at bit 0.
    return pixels, pixels >> (used_bits - stored_bits) if used_bits > stored_bits else pixels


def _remove_overshoot(pixels: Pixels, declared_bits: int, dataset: pydicom.Dataset) -> Pixels:
    """Clip what a lossy decoder has added. Values far beyond `declared_bits` are the image's own."""
    low = 0 if pixels.dtype.kind == "u" else -(2 ** (declared_bits - 1))
    clipped = pixels.clip(low, low + 2**declared_bits - 1)
    excess = np.abs(pixels[pixels != clipped].astype(np.int64) - clipped[pixels != clipped])
    if not excess.size or excess.mean() <= MAX_MEAN_OVERSHOOT * 2**declared_bits:
        return clipped
    if low == 0:  # Bits that do not carry belong to an overlay or a marker.
        return pixels.clip(0, 2 ** _count_image_bits(pixels, declared_bits, dataset) - 1)
    if excess.size <= MAX_MARKER_SHARE * pixels.size:
        return clipped
    raise ValueError(
        f"its signed PixelData far exceeds the {declared_bits} bits of BitsStored and HighBit; correct them"
    )


def _count_image_bits(pixels: Pixels, declared_bits: int, dataset: pydicom.Dataset) -> int:
    """Return `declared_bits`, plus the bits above them into which unsigned values carry.

    Where a carry bit changes between neighbors, the lower bits jump the opposite way by most of their range.
    An overlay bit changes independently of them. Clearing a carry bit would turn the brightest areas black.
    """
    if pixels.dtype.kind != "u":
        _check_signed_range(pixels, declared_bits, dataset)
        return declared_bits
    bit_count, max_bit_count = declared_bits, int(pixels.max()).bit_length()
    while bit_count < max_bit_count and not _is_overlay_bit(bit_count, dataset):
        bit_changes = np.diff((pixels >> bit_count).astype(np.int32), axis=1)
        is_edge, lower_bits = np.abs(bit_changes) == 1, pixels & (2**bit_count - 1)
        drops = (lower_bits[:, :-1][is_edge].astype(np.int64) - lower_bits[:, 1:][is_edge]) * bit_changes[
            is_edge
        ]
        if 2 * np.count_nonzero(drops > 2 ** (bit_count - 1)) <= len(drops):
            break
        bit_count += 1
    return bit_count


def _check_signed_range(pixels: Pixels, declared_bits: int, dataset: pydicom.Dataset) -> None:
    """Raise unless the bits above `declared_bits` are declared overlays, or all zero, or all the sign.

    A signed value beyond the declared range and a value with an undeclared overlay can be the same bits.
    """
    bit_count, words = 8 * pixels.itemsize, pixels.astype(f"u{pixels.itemsize}")
    mask = sum(1 << index for index in range(declared_bits, bit_count) if not _is_overlay_bit(index, dataset))
    high_bits = words & mask
    if high_bits.any() and not np.array_equal(high_bits, (words >> (declared_bits - 1) & 1) * mask):
        raise ValueError(
            f"its signed PixelData exceeds the {declared_bits} bits of BitsStored and HighBit; correct them, "
            "or declare the overlay's OverlayBitPosition"
        )


def _is_overlay_bit(bit_index: int, dataset: pydicom.Dataset) -> bool:
    return any(tag in dataset and dataset[tag].value == bit_index for tag in OVERLAY_BIT_POSITION_TAGS)


def _apply_palette(values: Pixels, dataset: pydicom.Dataset) -> Pixels:
    if "RedPaletteColorLookupTableData" not in dataset:
        return apply_color_lut(values, dataset)  # The tables are segmented.
    prefixes = [f"{colour}PaletteColorLookupTable" for colour in ("Red", "Green", "Blue")]
    return np.dstack(
        [
            _apply_lookup_table(values, dataset, dataset, f"{name}Descriptor", f"{name}Data")
            for name in prefixes
        ]
    )


def _apply_lookup_table(
    values: Pixels,
    dataset: pydicom.Dataset,
    item: pydicom.Dataset,
    descriptor_keyword: str,
    data_keyword: str,
) -> Pixels:
    """Apply a table of `item` (PS3.3 C.11.1.1). pydicom's functions overflow on signed and 8-bit tables."""
    if np.shape(descriptor := item.get(descriptor_keyword)) != (3,):
        raise ValueError(f"its {descriptor_keyword} is {descriptor!r}; expected 3 numbers")
    entry_count = descriptor[0] % 2**16 or 2**16
    first_value = int(np.array(descriptor[1]).astype(np.int16 if values.dtype.kind == "i" else np.uint16))
    data = item.get(data_keyword)
    if isinstance(data, bytes):
        data = np.frombuffer(data, "<u2" if dataset.original_encoding[1] else ">u2")
    table = np.array([] if data is None else data, ndmin=1).astype("<u2")
    if descriptor[2] == 8 and len(table) == (entry_count + 1) // 2:
        table = table.view(np.uint8)[:entry_count]
    if len(table) != entry_count:
        raise ValueError(
            f"its {data_keyword} has {len(table)} entries; {descriptor_keyword} has {entry_count}"
        )
    return table.take(values.astype(np.int64) - first_value, mode="clip")


def _fill_padding(pixels: Pixels, stored_values: Pixels, dataset: pydicom.Dataset) -> Pixels:
    """Replace the padding, which is no part of the image, by the darkest other pixel."""
    if dataset.get("PixelPaddingValue") is None:
        return pixels
    value = _get_number(dataset, "PixelPaddingValue", 0)
    limit = _get_number(dataset, "PixelPaddingRangeLimit", value)
    # The cast corrects a value that is stored as US for signed pixels, or as SS for unsigned ones.
    low, high = np.sort(
        np.array([value, limit], np.int64).astype("i2" if dataset.PixelRepresentation else "u2")
    )
    is_image = (stored_values < low) | (stored_values > high)
    return np.where(is_image, pixels, pixels.min(where=is_image, initial=pixels.max()))


def _get_number(dataset: pydicom.Dataset, keyword: str, default: float) -> float:
    try:
        value = dataset.get(keyword)
        return default if value in (None, "") else float(value)
    except (TypeError, ValueError) as error:
        raise ValueError(f"its {keyword} is not one number: {error}") from error
