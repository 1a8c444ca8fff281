import contextlib
import io
import subprocess
import sys
from unittest.mock import Mock

import imagecodecs
import numpy as np
import pydicom
import pytest
from PIL import Image
from pydicom import uid

from gpsl.data.image_decoding import decode_image
from tests.data.test_image_files import ENCODERS, EXPECTED, HEIGHT, WIDTH, build_dicom, quantize_image

PIXELS_8, PIXELS_12, PIXELS_16 = quantize_image(8), quantize_image(12), quantize_image(16)
SIGNED_12 = PIXELS_12.astype(np.int16) - 2048


def encode_dicom(dataset, **options):
    dataset.save_as(file := io.BytesIO(), **(options or {"enforce_file_format": True}))
    return file.getvalue()


def assert_dicom_decodes(dataset, bits=12, expected=EXPECTED, **options):
    actual = decode_image(encode_dicom(dataset, **options), *expected.shape)
    np.testing.assert_allclose(actual, expected, atol=0.51 / (2**bits - 1))


def build_compressed_dicom(compression, **attributes):
    frame = ENCODERS[compression](PIXELS_12) if compression in ENCODERS else None
    return build_dicom(PIXELS_12, bits=12, compression=compression, frame=frame, **attributes)


def build_lookup_table(descriptor, data, descriptor_type="US"):
    item = pydicom.Dataset()
    item.add_new("LUTDescriptor", descriptor_type, descriptor)
    item.add_new("LUTData", *(("US", data) if isinstance(data, list) else ("OW", data.tobytes())))
    return [item]


@pytest.mark.parametrize("compression", ENCODERS)
def test_compression_keeps_the_precision(compression):
    assert_dicom_decodes(
        build_compressed_dicom(compression), 10 if compression == uid.JPEGExtended12Bit else 12
    )


@pytest.mark.parametrize("compression", [uid.JPEGLosslessSV1, uid.JPEGLSLossless, uid.JPEG2000Lossless])
def test_compressed_signed_pixels_keep_their_sign(compression):
    frame = ENCODERS[compression](SIGNED_12.view(np.uint16) & 4095)
    assert_dicom_decodes(build_dicom(SIGNED_12, bits=12, compression=compression, frame=frame))


@pytest.mark.parametrize("interpretation", ["RGB", "YBR_FULL_422"])
@pytest.mark.parametrize("compression", [uid.JPEGBaseline8Bit, uid.RLELossless])
def test_compressed_colour_gives_its_luma(compression, interpretation):
    pixels = np.dstack([PIXELS_8, PIXELS_8, 255 - PIXELS_8])
    if compression == uid.RLELossless:
        mode = "RGB" if interpretation == "RGB" else "YCbCr"
        converted = np.asarray(Image.fromarray(pixels).convert(mode))
        dataset = build_dicom(converted, interpretation.removesuffix("_422"), 8, compression)
    else:
        frame = imagecodecs.jpeg8_encode(
            pixels, 100, outcolorspace="RGB" if interpretation == "RGB" else None
        )
        dataset = build_dicom(pixels, "RGB", 8, compression, frame, PhotometricInterpretation=interpretation)
    assert_dicom_decodes(dataset, 5)


@pytest.mark.parametrize(
    ("pixels", "high_bit"),
    [(PIXELS_12 << 4, 15), (SIGNED_12 << 2, 13), (PIXELS_12 | 0x9000, 11), (PIXELS_12, 15), (PIXELS_12, 0)],
)
def test_high_bit_selects_the_stored_bits(pixels, high_bit):
    assert_dicom_decodes(build_dicom(pixels, bits=16, BitsStored=12, HighBit=high_bit))


@pytest.mark.parametrize(
    ("pixels", "table", "bits"),
    [
        (4095 - PIXELS_12, build_lookup_table([4096, 0, 12], list(range(4095, -1, -1))), 12),
        (PIXELS_8, build_lookup_table([256, 0, 8], np.arange(256, dtype="u1")), 8),
        (PIXELS_8, build_lookup_table([256, 0, 8], np.arange(256, dtype="u2")), 8),
        (PIXELS_8, build_lookup_table([4096, 0, 16], np.arange(4096, dtype="u2")), 8),
        (SIGNED_12, build_lookup_table([4096, 2**16 - 2048, 16], np.arange(4096, dtype="u2")), 12),
        (
            (PIXELS_16 ^ 0x8000).view("i2"),
            build_lookup_table([0, -32768, 16], np.arange(2**16, dtype="u2"), "SS"),
            14,
        ),
    ],
)
def test_modality_lookup_table_is_applied(pixels, table, bits):
    assert_dicom_decodes(build_dicom(pixels, bits=8 * pixels.itemsize, ModalityLUTSequence=table), bits)


def test_overshoot_of_a_lossy_frame_stays_bright():
    frame = imagecodecs.jpeg2k_encode(PIXELS_12 + (PIXELS_12 == 4095))
    assert_dicom_decodes(build_dicom(PIXELS_12, bits=12, compression=uid.JPEG2000, frame=frame))


def test_inverted_32_bit_pixels_keep_their_precision():
    dataset = build_dicom(PIXELS_12, "MONOCHROME1", 12, BitsAllocated=32)
    dataset.PixelData = (4095 - PIXELS_12).astype("<u4").tobytes()
    assert_dicom_decodes(dataset)


def test_palette_with_8_bit_entries_serves_16_bit_pixels():
    dataset = build_dicom(PIXELS_12, "PALETTE COLOR", 12)
    for colour in ("Red", "Green", "Blue"):
        dataset.add_new(f"{colour}PaletteColorLookupTableDescriptor", "US", [4096, 0, 8])
        dataset.add_new(
            f"{colour}PaletteColorLookupTableData", "OW", np.arange(256, dtype="u1").repeat(16).tobytes()
        )
    assert_dicom_decodes(dataset, 7)


@pytest.mark.parametrize(
    ("pixels", "interpretation", "border", "tags"),
    [
        (PIXELS_12, "MONOCHROME2", 65535, {"PixelPaddingValue": 65535}),
        (30000 - PIXELS_12, "MONOCHROME1", 0, {"PixelPaddingValue": 0}),
        (SIGNED_12, "MONOCHROME2", -30000, {"PixelPaddingValue": 2**16 - 30000}),
        (PIXELS_12, "MONOCHROME2", 62000, {"PixelPaddingValue": 65535, "PixelPaddingRangeLimit": 60000}),
    ],
)
def test_padding_is_black_and_leaves_the_contrast(pixels, interpretation, border, tags):
    dataset = build_dicom(np.pad(pixels, 4, constant_values=border), interpretation, 16)
    for keyword, value in tags.items():
        dataset.add_new(keyword, "US", value)
    assert_dicom_decodes(dataset, expected=np.pad(EXPECTED, 4))


@pytest.mark.parametrize("interpretation", ["MONOCHROME1", "MONOCHROME2"])
def test_inverse_presentation_shape_inverts_once(interpretation):
    assert_dicom_decodes(build_dicom(4095 - PIXELS_12, interpretation, 12, PresentationLUTShape="INVERSE"))


@pytest.mark.parametrize("preamble", [None, bytes(128)], ids=["no preamble", "preamble"])
@pytest.mark.parametrize(("is_implicit", "byte_order"), [(True, "<"), (False, "<"), (False, ">")])
def test_preamble_and_transfer_syntax_are_optional(preamble, is_implicit, byte_order):
    dataset = build_dicom(PIXELS_12, bits=12, PixelData=PIXELS_12.astype(f"{byte_order}u2").tobytes())
    del dataset.file_meta.TransferSyntaxUID
    dataset.preamble = preamble
    assert_dicom_decodes(dataset, implicit_vr=is_implicit, little_endian=byte_order == "<")


@pytest.mark.parametrize("compression", ENCODERS)
def test_swapped_dimensions_name_the_tags(compression):
    with pytest.raises(ValueError, match=r"Rows, Columns .* \(64, 48, 1\), but the frame has \(48, 64, 1\)"):
        assert_dicom_decodes(build_compressed_dicom(compression, Rows=WIDTH, Columns=HEIGHT))


@pytest.mark.parametrize("compression", [None, uid.RLELossless, uid.JPEGLSLossless])
@pytest.mark.parametrize(("keyword", "value"), [("Columns", 63), ("Rows", 47), ("Rows", 49)])
def test_header_that_contradicts_the_frame_names_the_tag(compression, keyword, value):
    with pytest.raises(ValueError, match=keyword):
        assert_dicom_decodes(build_compressed_dicom(compression, **{keyword: value}))


@pytest.mark.parametrize("compression", ENCODERS)
def test_truncated_frame_is_corrupt(compression):
    frame = ENCODERS[compression](PIXELS_12)
    with pytest.raises(ValueError, match="PixelData is corrupt"):
        assert_dicom_decodes(build_dicom(PIXELS_12, "MONOCHROME2", 12, compression, frame[: len(frame) // 2]))


@pytest.mark.parametrize("keyword", ["RescaleSlope", "NumberOfFrames"])
@pytest.mark.filterwarnings("ignore:Invalid value for VR")
def test_malformed_number_names_its_tag(keyword):
    contents = encode_dicom(build_dicom(PIXELS_8, **{keyword: "0001"})).replace(
        b"S\4\0000001", b"S\4\0001,00"
    )
    with pytest.raises(ValueError, match=keyword):
        decode_image(contents, 8, 8)


def test_short_lookup_table_names_its_tag():
    with pytest.raises(ValueError, match="LUTData has 2 entries; LUTDescriptor has 256"):
        assert_dicom_decodes(
            build_dicom(PIXELS_8, ModalityLUTSequence=build_lookup_table([256, 0, 16], [1, 2]))
        )


@pytest.mark.parametrize(
    ("compression", "encode_frame"),
    [(uid.JPEGLSLossless, imagecodecs.jpegls_encode), (uid.JPEG2000Lossless, imagecodecs.jpeg2k_encode)],
)
def test_overlay_bits_of_a_compressed_frame_are_cleared(compression, encode_frame):
    pixels = PIXELS_12.copy()
    pixels[:2, :2] |= 0x8000
    assert_dicom_decodes(build_dicom(PIXELS_12, bits=12, compression=compression, frame=encode_frame(pixels)))


@pytest.mark.parametrize(
    ("pixels", "stored_bits"), [(PIXELS_12, 10), (PIXELS_16, 12), (PIXELS_12 + (PIXELS_12 == 4095), 12)]
)
def test_values_beyond_bits_stored_do_not_wrap(pixels, stored_bits):
    dataset = build_dicom(pixels, bits=16, BitsStored=stored_bits, HighBit=stored_bits - 1)
    assert_dicom_decodes(dataset, expected=pixels / pixels.max())


@pytest.mark.parametrize("density", [0.001, 0.05, 0.5, 1])
def test_undeclared_overlay_next_to_the_high_bit_is_cleared(density):
    overlay = np.random.default_rng(0).random(PIXELS_12.shape) < density
    assert_dicom_decodes(
        build_dicom(PIXELS_12 | overlay * np.uint16(4096), bits=16, BitsStored=12, HighBit=11)
    )


def test_declared_overlay_is_cleared_although_it_resembles_a_carry():
    pixels = PIXELS_12 + (PIXELS_12 == 4095)
    dataset = build_dicom(pixels, bits=16, BitsStored=12, HighBit=11)
    dataset.add_new((0x6002, 0x0102), "US", 12)
    assert_dicom_decodes(dataset, expected=pixels % 4096 / (pixels % 4096).max())


def test_overshoot_of_a_signed_lossy_frame_stays_bright():
    frame = imagecodecs.jpeg2k_encode(SIGNED_12 + (SIGNED_12 == 2047))
    assert_dicom_decodes(build_dicom(SIGNED_12, bits=12, compression=uid.JPEG2000, frame=frame))


@pytest.mark.parametrize("pixels", [PIXELS_12, PIXELS_12.T])
def test_swapped_dimensions_of_an_rle_frame_name_the_tags(pixels):
    pixels = np.ascontiguousarray(np.pad(pixels, 4))
    dataset = build_dicom(pixels, bits=12, compression=uid.RLELossless)
    dataset.Columns, dataset.Rows = pixels.shape
    with pytest.raises(ValueError, match="Rows and Columns"):
        assert_dicom_decodes(dataset)


def test_rle_runs_may_ignore_the_ends_of_rows():
    pixels = np.random.default_rng(0).integers(256, size=(128, 48), dtype=np.uint8)
    header = np.array([1, 64, *[0] * 14], "<u4").tobytes()
    frame = header + b"".join(b"\x7f" + run.tobytes() for run in pixels.reshape(-1, 128))
    assert_dicom_decodes(build_dicom(pixels, compression=uid.RLELossless, frame=frame), 8, pixels / 255)


@pytest.mark.parametrize("density", [0, 0.001, 0.05, 0.5, 1])
@pytest.mark.parametrize("overlay_bit", [12, 15])
@pytest.mark.parametrize("pixels", [SIGNED_12, SIGNED_12 & 4095], ids=["sign extension", "zero extension"])
def test_declared_overlay_of_signed_pixels_is_cleared(density, overlay_bit, pixels):
    overlay = np.random.default_rng(0).random(pixels.shape) < density
    dataset = build_dicom(
        pixels ^ (overlay.astype(np.int16) << overlay_bit), bits=16, BitsStored=12, HighBit=11
    )
    dataset.add_new((0x6000, 0x0102), "US", overlay_bit)
    assert_dicom_decodes(dataset)


@pytest.mark.parametrize("center", [4096, 8192, 12288, 16384])
def test_values_that_carry_into_any_excess_bit_do_not_wrap(center):
    pixels = PIXELS_12 + np.uint16(center - 2048)
    assert_dicom_decodes(build_dicom(pixels, bits=16, BitsStored=12, HighBit=11))


@pytest.mark.parametrize("density", [0.001, 0.05, 0.5])
@pytest.mark.parametrize("stored_bits", [10, 11, 12])
@pytest.mark.parametrize("overlay_bit", [13, 15])
def test_undeclared_overlay_of_signed_pixels_names_the_tags(density, stored_bits, overlay_bit):
    overlay = np.random.default_rng(0).random(SIGNED_12.shape) < density
    pixels = SIGNED_12 ^ (overlay.astype(np.int16) << overlay_bit)
    with pytest.raises(ValueError, match=f"{stored_bits} bits of BitsStored.*OverlayBitPosition"):
        assert_dicom_decodes(build_dicom(pixels, bits=16, BitsStored=stored_bits, HighBit=stored_bits - 1))


@pytest.mark.parametrize(("stored_bits", "first_value"), [(10, 0), (11, 0), (12, 7000), (12, -32768)])
def test_signed_value_beyond_bits_stored_names_the_tag(stored_bits, first_value):
    pixels = SIGNED_12.copy()
    pixels[0, 0] = first_value
    with pytest.raises(ValueError, match=f"{stored_bits} bits of BitsStored"):
        assert_dicom_decodes(build_dicom(pixels, bits=16, BitsStored=stored_bits, HighBit=stored_bits - 1))


@pytest.mark.parametrize(
    ("compression", "encode"),
    [(uid.JPEG2000, imagecodecs.jpeg2k_encode), (uid.HTJ2K, imagecodecs.htj2k_encode)],
)
def test_too_small_bits_stored_saturates_no_frame_of_a_lossy_syntax(compression, encode):
    assert_dicom_decodes(
        build_dicom(
            PIXELS_12, bits=12, compression=compression, frame=encode(PIXELS_12), BitsStored=10, HighBit=9
        ),
        9,
    )
    signed = build_dicom(
        SIGNED_12, bits=12, compression=compression, frame=encode(SIGNED_12), BitsStored=10, HighBit=9
    )
    with pytest.raises(ValueError, match="BitsStored"):
        assert_dicom_decodes(signed)


def test_inverse_shape_applies_to_colour():
    assert_dicom_decodes(
        build_dicom(np.dstack([255 - PIXELS_8] * 3), "RGB", 8, PresentationLUTShape="INVERSE"), 8
    )


@pytest.mark.parametrize(
    ("shape", "error_type"), [((HEIGHT, WIDTH), MemoryError), ((2**30, 2**30), ValueError)]
)
def test_lack_of_memory_is_corruption_only_for_a_frame_of_other_dimensions(monkeypatch, shape, error_type):
    def fail_allocation(frame):
        error = MemoryError("Unable to allocate")
        error.shape = shape  # As in NumPy's error.
        raise error

    dataset = build_compressed_dicom(uid.JPEGLSLossless)
    monkeypatch.setattr(imagecodecs, "jpegls_decode", fail_allocation)
    with pytest.raises(error_type):
        assert_dicom_decodes(dataset)


LIMITED_DECODING_SCRIPT = """
import resource, sys, psutil
from gpsl.data.image_decoding import decode_image
small, large = (open(path, "rb").read() for path in sys.argv[1:])
decode_image(small, 8, 8)
limit_bytes = psutil.Process().memory_info().data + 32 * 2**20
resource.setrlimit(resource.RLIMIT_DATA, (limit_bytes, limit_bytes))
decode_image(large, 8, 8)
"""


def test_jpeg_2000_frame_beyond_the_memory_limit_is_no_corruption(tmp_path):
    for name, pixels in (("small", PIXELS_12), ("large", np.eye(4000, dtype=np.uint16))):
        dataset = build_dicom(
            pixels, bits=12, compression=uid.JPEG2000, frame=imagecodecs.jpeg2k_encode(pixels)
        )
        (tmp_path / name).write_bytes(encode_dicom(dataset))
    command = [sys.executable, "-c", LIMITED_DECODING_SCRIPT, tmp_path / "small", tmp_path / "large"]
    errors = subprocess.run(command, capture_output=True, text=True, check=False).stderr
    assert errors.splitlines()[-1].startswith("MemoryError")


@pytest.mark.xfail(strict=True, raises=ValueError, reason="the codec's error equals that for corrupt data")
def test_memory_shortage_that_ends_with_the_codecs_error_is_no_corruption(monkeypatch):
    dataset = build_compressed_dicom(uid.JPEG2000Lossless)
    error = imagecodecs.Jpeg2kError("opj_decode or opj_end_decompress failed")
    monkeypatch.setattr(imagecodecs, "jpeg2k_decode", Mock(side_effect=[error, PIXELS_12]))
    with contextlib.suppress(MemoryError):
        assert_dicom_decodes(dataset)


def test_marker_above_the_high_bit_of_a_lossy_syntax_stays_bright():
    frame = imagecodecs.jpeg2k_encode(np.where(PIXELS_12 == 4095, 65535, PIXELS_12).astype("u2"))
    assert_dicom_decodes(build_dicom(PIXELS_12, bits=12, compression=uid.JPEG2000, frame=frame))


WRONG_SIGN_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the sign is taken from HighBit"
)


@pytest.mark.parametrize(
    "compression",
    [
        pytest.param(uid.JPEGLosslessSV1, marks=WRONG_SIGN_MARK),
        pytest.param(uid.JPEGLSLossless, marks=WRONG_SIGN_MARK),
        pytest.param(uid.HTJ2KLossless, marks=WRONG_SIGN_MARK),
        uid.JPEG2000Lossless,
    ],
)
def test_signed_jpeg_frame_starts_at_bit_0_whatever_the_high_bit(compression):
    frame = ENCODERS[compression](SIGNED_12.astype(np.uint16) & 0x0FFF)
    assert_dicom_decodes(build_dicom(SIGNED_12, bits=12, compression=compression, frame=frame, HighBit=15))


def test_signed_jpeg_2000_frame_of_16_bits_keeps_values_above_bits_stored():
    pixels = (EXPECTED * 3000).round().astype(np.int16)
    frame = imagecodecs.jpeg2k_encode(pixels, codecformat="J2K")
    dataset = build_dicom(SIGNED_12, bits=12, compression=uid.JPEG2000Lossless, frame=frame, HighBit=15)
    assert_dicom_decodes(dataset, 11)


@pytest.mark.parametrize("compression", [uid.JPEGLosslessSV1, uid.JPEGLSLossless, uid.HTJ2KLossless])
def test_unsigned_frame_of_a_signed_image_keeps_values_above_2047(compression):
    frame = ENCODERS[compression]((EXPECTED * 3000).round().astype(np.uint16))
    dataset = build_dicom(SIGNED_12, bits=12, compression=compression, frame=frame, HighBit=15)
    assert_dicom_decodes(dataset, 11)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it equals a valid file of that shape")
def test_swapped_dimensions_of_an_uncompressed_image_are_refused():
    with pytest.raises(ValueError):
        decode_image(encode_dicom(build_dicom(PIXELS_12, bits=12, Rows=WIDTH, Columns=HEIGHT)), HEIGHT, WIDTH)
