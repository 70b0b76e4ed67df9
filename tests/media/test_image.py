import io
import struct

import numpy as np
import pytest
from PIL import ExifTags, Image, ImageCms, ImageFile, ImageOps

from headrace.errors import MediaError
from headrace.media.image import ImageDecoder
from headrace.media.pillow import FORMATS
from tests.support.media_files import (
    QUADRANT_COLORS,
    build_noise,
    build_quadrants,
    sample_quadrants,
)

IMAGE = Image.fromarray(build_quadrants(240, 320))


def encode_image(image, image_format, **options):
    file = io.BytesIO()
    image.save(file, image_format, **options)
    return file.getvalue()


def decode_image(data, size=None):
    return ImageDecoder(size)({"data": data})["image"]


@pytest.mark.parametrize(
    ("image_format", "mode"),
    [*((name, "RGB") for name in FORMATS), ("JPEG", "CMYK"), ("PNG", "RGBA"), ("TIFF", "LAB")],
)
def test_formats_and_modes_give_the_same_colors(image_format, mode):
    data = memoryview(encode_image(IMAGE.convert(mode), image_format))

    row = ImageDecoder((30, 50))({"data": data, "label": "a"})

    image = row.pop("image")
    assert (row, image.shape, image.dtype) == ({"label": "a"}, (30, 50, 3), np.uint8)
    np.testing.assert_allclose(sample_quadrants(image), QUADRANT_COLORS, atol=6)


@pytest.mark.parametrize("size", [None, (20, 36)])
@pytest.mark.parametrize("image_format", ["JPEG", "TIFF"])
@pytest.mark.parametrize("orientation", range(1, 9))
def test_exif_orientation_is_applied_once(orientation, image_format, size):
    exif = Image.Exif()
    exif[ExifTags.Base.Orientation] = orientation
    reference = Image.open(io.BytesIO(encode_image(IMAGE, "PNG", exif=exif)))
    expected = np.array(ImageOps.exif_transpose(reference))

    image = decode_image(encode_image(IMAGE, image_format, exif=exif), size)

    assert image.shape[:2] == (size or expected.shape[:2])
    np.testing.assert_allclose(sample_quadrants(image), sample_quadrants(expected), atol=6)


@pytest.mark.parametrize(
    ("value", "image_format", "expected_value"),
    [
        (np.uint8(64), "JPEG", 64),
        (np.uint16(64 * 257), "PNG", 64),
        (np.uint16(64 * 257), "PPM", 64),
        (np.float32(0.25), "TIFF", 64),
        (np.True_, "PNG", 255),
    ],
)
def test_grayscale_bit_depths_are_rescaled(value, image_format, expected_value):
    data = encode_image(Image.fromarray(np.full((8, 8), value)), image_format)

    np.testing.assert_array_equal(decode_image(data), np.full((8, 8, 3), expected_value))


@pytest.mark.parametrize(
    ("mode", "options"), [("RGBA", {}), ("LA", {}), ("P", {"transparency": 0})]
)
def test_transparent_pixels_become_white(mode, options):
    assert decode_image(encode_image(Image.new(mode, (8, 8)), "PNG", **options)).min() == 255


def test_icc_profile_is_converted_to_srgb():
    srgb_profile = ImageCms.ImageCmsProfile(ImageCms.createProfile("sRGB")).tobytes()
    profile = bytearray(srgb_profile.replace("sRGB".encode("utf-16be"), "sBGR".encode("utf-16be")))
    profile[srgb_profile.index(b"rXYZ")], profile[srgb_profile.index(b"bXYZ")] = b"br"

    image = decode_image(encode_image(IMAGE, "PNG", icc_profile=bytes(profile)))

    np.testing.assert_allclose(sample_quadrants(image), QUADRANT_COLORS[..., ::-1], atol=2)


def test_invalid_icc_profile_is_ignored():
    image = decode_image(encode_image(IMAGE, "PNG", icc_profile=b"invalid"))

    np.testing.assert_array_equal(image, IMAGE)


@pytest.mark.parametrize("image_format", FORMATS)
def test_truncated_image_is_an_error_whatever_the_global_option(image_format, monkeypatch):
    monkeypatch.setattr(ImageFile, "LOAD_TRUNCATED_IMAGES", True)
    data = encode_image(Image.fromarray(build_noise(1)[0]), image_format)

    for offset in np.linspace(0, len(data) * 0.98, 20, dtype=int):
        with pytest.raises(MediaError):
            decode_image(data[:offset])
    assert ImageFile.LOAD_TRUNCATED_IMAGES


def test_zeros_are_an_error_only_before_the_end_of_a_jpeg_image():
    # The comment stands for a thumbnail, which has its own end marker.
    data = encode_image(Image.fromarray(build_noise(1)[0]), "JPEG", comment=b"\xff\xd9")

    np.testing.assert_array_equal(decode_image(data + bytes(8192)), decode_image(data))
    with pytest.raises(MediaError, match="no end marker"):
        decode_image(data[:-500] + bytes(8192))


@pytest.mark.parametrize(("side", "expected_text"), [(9000, "cannot hold"), (60_000, "too large")])
def test_implausible_dimensions_in_header_are_refused(side, expected_text):
    data = bytearray(encode_image(IMAGE, "JPEG"))
    struct.pack_into(">HH", data, data.index(b"\xff\xc0") + 5, side, side)

    with pytest.raises(MediaError, match=expected_text):
        decode_image(data)
