"""Reduced decoding approximates a full decode, and leaves every doubtful file to it."""

import io

import imagecodecs
import numpy as np
import pytest
import torch
from PIL import Image
from pydicom import uid

from gpsl.data import ImageDataset, load_image
from gpsl.data.image_decoding import decode_image
from gpsl.data.pixel_digests import PixelCollector
from tests.data.test_dicom import build_lookup_table, encode_dicom
from tests.data.test_image_files import build_dicom

SIDE = 32


def draw_pixels(bits=12, is_signed=False, shape=(300, 280)):
    """A smooth image that is symmetric in neither direction."""
    rows, columns = np.meshgrid(*(np.linspace(0, 1, side) for side in shape), indexing="ij")
    values = (0.45 + 0.25 * np.sin(5 * rows) * np.cos(7 * columns) + 0.15 * rows * columns) * 2**bits
    return (values - is_signed * 2 ** (bits - 1)).astype(f"{'ui'[is_signed]}{1 + (bits > 8)}")


def encode_jpeg_2000(pixels, bits=12, frame_bits=None, codec_options=(), edit_frame=bytes, **attributes):
    options = {"codecformat": "J2K", "bitspersample": frame_bits or bits, "resolutions": 6} | dict(
        codec_options
    )
    frame = edit_frame(imagecodecs.jpeg2k_encode(pixels, **options))
    return encode_dicom(build_dicom(pixels, "MONOCHROME2", bits, uid.JPEG2000Lossless, frame, **attributes))


def encode_jpeg(pixels, **options):
    Image.fromarray(pixels).save(file := io.BytesIO(), "JPEG", quality=95, **options)
    return file.getvalue()


def measure_difference(contents, size=(SIDE, SIDE)):
    return np.abs(decode_image(contents, *size, True) - decode_image(contents, *size)).max()


@pytest.mark.parametrize(("bits", "frame_bits"), [(8, 8), (10, 10), (12, 12), (12, 16), (16, 16)])
@pytest.mark.parametrize("is_signed", [False, True])
@pytest.mark.parametrize(
    "attributes",
    [
        {},
        {"PhotometricInterpretation": "MONOCHROME1"},
        {"RescaleSlope": -2},
        {"WindowCenter": 9, "WindowWidth": 2},
    ],
)
def test_jpeg_2000_is_close_for_every_kind_of_value(bits, frame_bits, is_signed, attributes):
    assert (
        0
        < measure_difference(encode_jpeg_2000(draw_pixels(bits, is_signed), bits, frame_bits, **attributes))
        < 0.1
    )


@pytest.mark.parametrize("remainder", range(8))
@pytest.mark.parametrize("codec_options", [{}, {"codecformat": "JP2"}, {"resolutions": 2}])
def test_jpeg_2000_of_any_size_is_reduced(remainder, codec_options):
    pixels = draw_pixels(shape=(264 + remainder, 279 - remainder))
    assert 0 < measure_difference(encode_jpeg_2000(pixels, codec_options=codec_options)) < 0.1


def test_jpeg_is_close_in_a_dicom_file_and_with_an_orientation():
    pixels, exif = draw_pixels(8), Image.Exif()
    exif[0x0112] = 6
    dicom = encode_dicom(build_dicom(pixels, "MONOCHROME1", 8, uid.JPEGBaseline8Bit, encode_jpeg(pixels)))
    for contents in (dicom, encode_jpeg(pixels, exif=exif), encode_jpeg(np.dstack([pixels] * 3))):
        assert 0 < measure_difference(contents, (SIDE, 20)) < 0.1


def add_overlay(pixels):
    pixels[100:140, 100:140] |= 2**14
    return pixels


@pytest.mark.parametrize(
    "encode",
    [
        lambda: encode_jpeg_2000(draw_pixels(), PixelPaddingValue=0),
        lambda: encode_jpeg_2000(
            draw_pixels(),
            ModalityLUTSequence=build_lookup_table([4096, 0, 16], np.arange(4096, dtype="u2") % 999),
        ),
        lambda: encode_jpeg_2000(add_overlay(draw_pixels()), 16, BitsStored=12, HighBit=11),
        lambda: encode_jpeg_2000(draw_pixels(12, True).view("u2") & 4095, PixelRepresentation=1),
        lambda: encode_jpeg_2000(draw_pixels(), codec_options={"resolutions": 1}),
        lambda: encode_jpeg_2000(draw_pixels(shape=(2 * SIDE - 1, 300))),
        lambda: encode_dicom(build_dicom(draw_pixels(), bits=12)),
        lambda: imagecodecs.jpeg8_encode(draw_pixels(8), lossless=True),
    ],
)
def test_other_files_are_decoded_fully(encode):
    assert measure_difference(encode()) == 0


@pytest.mark.parametrize(
    "options", [{"edit_frame": lambda frame: frame[: len(frame) // 4 * 2]}, {"Rows": 296}]
)
def test_corrupt_file_stays_unreadable(options):
    with pytest.raises(ValueError, match="PixelData is corrupt"):
        decode_image(encode_jpeg_2000(draw_pixels(), **options), SIDE, SIDE, True)


@pytest.mark.parametrize("is_training_reduced", [False, True])
def test_copy_is_found_whatever_the_setting_of_the_validation_dataset(tmp_path, is_training_reduced):
    (tmp_path / "a").write_bytes(encode_jpeg_2000(draw_pixels()))
    (tmp_path / "labels.csv").write_text("path,Edema\na,1\n")
    options = {"image_size": SIDE, "reduced_decoding": is_training_reduced, "transform": torch.neg}
    with PixelCollector() as trained_digests:
        image = ImageDataset(tmp_path, ["Edema"], **options)[0][0]
    assert torch.equal(image, load_image(str(tmp_path / "a"), **options))
    options["reduced_decoding"] = not is_training_reduced
    with PixelCollector(set(trained_digests.values())) as digests:
        assert not torch.equal(image, ImageDataset(tmp_path, ["Edema"], **options)[0][0])
    assert digests == trained_digests
