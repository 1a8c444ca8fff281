import struct

import imagecodecs
import numpy as np
import pydicom
import pytest
from PIL import ExifTags, Image, ImageOps, PngImagePlugin
from pydicom import uid
from pydicom.encaps import encapsulate
from pydicom.uid import RLELossless, SecondaryCaptureImageStorage, generate_uid

from gpsl.data import image_decoding
from gpsl.data.image_decoding import decode_image, read_image_file
from gpsl.data.image_files import UnreadableImageError, load_image

HEIGHT, WIDTH = 48, 64
EXPECTED = np.outer(np.linspace(0, 1, HEIGHT), np.linspace(0.2, 1, WIDTH))


def quantize_image(bits, image=EXPECTED):
    return np.round(image * (2**bits - 1)).astype(np.uint8 if bits == 8 else np.uint16)


def build_dicom(pixels, interpretation="MONOCHROME2", bits=8, compression=None, frame=None, **attributes):
    dataset = pydicom.Dataset()
    dataset.SOPClassUID, dataset.SOPInstanceUID = SecondaryCaptureImageStorage, generate_uid()
    dataset.set_pixel_data(pixels, interpretation, bits)
    if frame:
        dataset.add_new("PixelData", "OB", encapsulate([bytes(frame)]))
        dataset.file_meta.TransferSyntaxUID = compression
    elif compression:
        dataset.compress(compression)
    dataset.update(attributes)
    return dataset


def write_dicom(path, *arguments, **options):
    build_dicom(*arguments, **options).save_as(path, enforce_file_format=True)


ENCODERS = {
    uid.JPEGLosslessSV1: lambda pixels: imagecodecs.jpeg8_encode(pixels, lossless=True, bitspersample=12),
    uid.JPEGExtended12Bit: lambda pixels: imagecodecs.jpeg8_encode(pixels, 100, bitspersample=12),
    uid.JPEGLSLossless: imagecodecs.jpegls_encode,
    uid.JPEG2000Lossless: lambda pixels: imagecodecs.jpeg2k_encode(
        pixels, codecformat="J2K", bitspersample=12
    ),
    uid.HTJ2KLossless: lambda pixels: imagecodecs.htj2k_encode(pixels, reversible=True),
}


def write_encoded_dicom(path, compression, **attributes):
    frame = ENCODERS[compression](quantize_image(12))
    write_dicom(path, quantize_image(12), bits=12, compression=compression, frame=frame, **attributes)


def write_palette_dicom(path):
    attributes = {}
    for colour in ("Red", "Green", "Blue"):
        attributes[f"{colour}PaletteColorLookupTableDescriptor"] = [256, 0, 16]
        attributes[f"{colour}PaletteColorLookupTableData"] = (
            (np.arange(255, -1, -1) * 257).astype("<u2").tobytes()
        )
    write_dicom(path, 255 - quantize_image(8), "PALETTE COLOR", **attributes)


def write_modality_lut_dicom(path):
    table = pydicom.Dataset()
    table.add_new("LUTDescriptor", "US", [256, 0, 16])
    table.add_new("LUTData", "US", list(range(255, -1, -1)))
    write_dicom(path, 255 - quantize_image(8), ModalityLUTSequence=[table])


def write_png(path, bits=8, mode=None):
    image = Image.fromarray(quantize_image(bits))
    (image.convert(mode) if mode else image).save(path, "PNG")


def write_jpeg(path, mode="L"):
    Image.fromarray(quantize_image(8)).convert(mode).save(path, "JPEG", quality=100)


def write_rotated_jpeg(path):
    exif = Image.Exif()
    exif[ExifTags.Base.Orientation] = 6
    Image.fromarray(np.rot90(quantize_image(8))).save(path, "JPEG", quality=100, exif=exif)


def write_jpeg_with_mistyped_tag(path):
    entries = struct.pack("<HHII", 274, 3, 1, 6) + struct.pack("<HHI4s", 282, 2, 3, b"72")
    exif = b"Exif\0\0II*\0" + struct.pack("<IH", 8, 2) + entries + bytes(4)
    Image.fromarray(np.rot90(quantize_image(8))).save(path, "JPEG", quality=100, exif=exif)


def write_png_with_large_metadata(path):
    text = PngImagePlugin.PngInfo()
    text.add_text("history", "x" * 2**22, zip=True)
    Image.fromarray(quantize_image(8)).save(path, "PNG", pnginfo=text, icc_profile=bytes(2**22))


def write_deep_png(path, channel_count):
    path.write_bytes(imagecodecs.png_encode(np.dstack([quantize_image(12)] * channel_count)))


WRITERS = {
    "png-12-rgb": lambda path: write_deep_png(path, 3),
    "png-12-grey-alpha": lambda path: write_deep_png(path, 2),
    "png-large-metadata": write_png_with_large_metadata,
    "png-corrupt-exif": lambda path: Image.fromarray(quantize_image(8)).save(
        path, "PNG", exif=b"corrupt data"
    ),
    "jpeg-mistyped-tag": write_jpeg_with_mistyped_tag,
    "dicom-jpeg-lossless": lambda path: write_encoded_dicom(path, uid.JPEGLosslessSV1),
    "png-8": write_png,
    "png-12": lambda path: write_png(path, 12),
    "png-16": lambda path: write_png(path, 16),
    "png-rgb": lambda path: write_png(path, mode="RGB"),
    "png-rgba": lambda path: write_png(path, mode="RGBA"),
    "png-grey-alpha": lambda path: write_png(path, mode="LA"),
    "png-palette": lambda path: write_png(path, mode="P"),
    "jpeg-grey": write_jpeg,
    "jpeg-rgb": lambda path: write_jpeg(path, "RGB"),
    "jpeg-exif": write_rotated_jpeg,
    "dicom-8": lambda path: write_dicom(path, quantize_image(8)),
    "dicom-12": lambda path: write_dicom(path, quantize_image(12), bits=12),
    "dicom-16": lambda path: write_dicom(path, quantize_image(16), bits=16),
    "dicom-rle": lambda path: write_dicom(path, quantize_image(12), bits=12, compression=RLELossless),
    "dicom-monochrome1": lambda path: write_dicom(path, quantize_image(12, 1 - EXPECTED), "MONOCHROME1", 12),
    "dicom-signed": lambda path: write_dicom(path, quantize_image(12).astype(np.int16) - 2048, bits=12),
    "dicom-negative-slope": lambda path: write_dicom(
        path, 255 - quantize_image(8), RescaleSlope=-2, RescaleIntercept=100
    ),
    "dicom-empty-rescale": lambda path: write_dicom(
        path, quantize_image(8), RescaleSlope=None, RescaleIntercept=None
    ),
    "dicom-zero-slope": lambda path: write_dicom(path, quantize_image(8), RescaleSlope=0, RescaleIntercept=0),
    "dicom-modality-lut": write_modality_lut_dicom,
    "dicom-rgb": lambda path: write_dicom(path, np.dstack([quantize_image(8)] * 3), "RGB"),
    "dicom-ybr": lambda path: write_dicom(
        path, np.asarray(Image.fromarray(quantize_image(8)).convert("YCbCr")), "YBR_FULL"
    ),
    "dicom-palette": write_palette_dicom,
}


@pytest.mark.parametrize("name", WRITERS)
def test_copies_of_an_image_load_alike(tmp_path, name):
    path = tmp_path / "image"
    WRITERS[name](path)
    image = load_image(path, HEIGHT, WIDTH)
    assert image.dtype == np.float32
    np.testing.assert_allclose(image, EXPECTED, atol=(2.5 if "jpeg" in name else 0.51) / 255)


@pytest.mark.parametrize("name", ["png-16", "jpeg-exif", "dicom-monochrome1", "dicom-rgb"])
def test_strip_size_does_not_change_the_image(tmp_path, monkeypatch, name):
    WRITERS[name](tmp_path / "image")
    expected = load_image(tmp_path / "image", 11, 13)
    monkeypatch.setattr(image_decoding, "STRIP_PIXEL_COUNT", 5 * WIDTH)
    np.testing.assert_array_equal(decode_image((tmp_path / "image").read_bytes(), 11, 13), expected)


@pytest.mark.parametrize("orientation", range(1, 9))
def test_orientation_agrees_with_pillow(tmp_path, orientation):
    exif = Image.Exif()
    exif[ExifTags.Base.Orientation] = orientation
    Image.fromarray(quantize_image(8)).save(tmp_path / "image", "PNG", exif=exif)
    expected = np.asarray(ImageOps.exif_transpose(Image.open(tmp_path / "image"))) / 255
    np.testing.assert_allclose(load_image(tmp_path / "image", *expected.shape), expected, atol=1e-6)


def test_sixteen_bit_precision_is_kept(tmp_path):
    write_png(tmp_path / "image", 16)
    np.testing.assert_allclose(load_image(tmp_path / "image", HEIGHT, WIDTH), EXPECTED, atol=1e-5)


def test_resizing_averages_pixels(tmp_path):
    write_dicom(tmp_path / "image", (np.indices((99, 99)).sum(0) % 2).astype(np.uint8))
    np.testing.assert_allclose(load_image(tmp_path / "image", 9, 11), np.full((9, 11), 0.5), atol=0.01)


def test_constant_image_is_unreadable(tmp_path):
    write_dicom(tmp_path / "image", np.full((4, 4), 7, np.uint8))
    with pytest.raises(UnreadableImageError, match="all its pixels have the same value"):
        load_image(tmp_path / "image", 2, 2)


@pytest.mark.parametrize("name", ["png-16", "jpeg-grey", "dicom-12", "dicom-rle"])
@pytest.mark.parametrize("kept_fraction", [0, 0.05, 0.5, 0.95])
@pytest.mark.filterwarnings("ignore:End of file reached")
def test_truncated_file_is_unreadable(tmp_path, name, kept_fraction):
    path = tmp_path / "image"
    WRITERS[name](path)
    contents = path.read_bytes()
    path.write_bytes(contents[: int(len(contents) * kept_fraction)])
    with pytest.raises(UnreadableImageError, match=r"cannot load .*image"):
        load_image(path, 8, 8)


def test_png_with_a_wrong_checksum_is_unreadable(tmp_path):
    path = tmp_path / "image"
    write_png(path)
    contents = bytearray(path.read_bytes())
    contents[contents.rindex(b"IEND") - 5] ^= 1
    path.write_bytes(contents)
    with pytest.raises(UnreadableImageError, match="checksum"):
        load_image(path, 8, 8)


def test_multi_frame_dicom_is_unreadable(tmp_path):
    write_dicom(tmp_path / "image", np.stack([quantize_image(8)] * 3))
    with pytest.raises(UnreadableImageError, match="3 frames"):
        load_image(tmp_path / "image", 8, 8)


@pytest.mark.parametrize("name", ["png-8", "dicom-8"])
@pytest.mark.parametrize("limit", ["MAX_PIXEL_COUNT", "MAX_FILE_BYTES"])
def test_image_above_a_limit_is_unreadable(tmp_path, monkeypatch, name, limit):
    monkeypatch.setattr(image_decoding, limit, 100)
    WRITERS[name](tmp_path / "image")
    with pytest.raises(ValueError, match="exceed the limit of 100"):
        decode_image(read_image_file(tmp_path / "image"), 8, 8)
