import io
import struct
import zlib

import numpy as np
import pytest
from PIL import ExifTags, Image, ImageCms, ImageFile, ImageOps

from headrace.errors import MediaError
from headrace.media.image import ImageDecoder
from headrace.media.image.pillow import FORMATS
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
@pytest.mark.parametrize("image_format", ["JPEG", "TIFF", "HEIF"])
@pytest.mark.parametrize("orientation", range(1, 9))
def test_exif_orientation_is_applied_once(orientation, image_format, size):
    exif = Image.Exif()
    exif[ExifTags.Base.Orientation] = orientation
    reference = Image.open(io.BytesIO(encode_image(IMAGE, "PNG", exif=exif)))
    expected = np.array(ImageOps.exif_transpose(reference))

    image = decode_image(encode_image(IMAGE, image_format, exif=exif.tobytes()), size)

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


def test_icc_profile_is_converted_to_srgb_whatever_its_name():
    srgb_profile = ImageCms.ImageCmsProfile(ImageCms.createProfile("sRGB")).tobytes()
    profile = bytearray(srgb_profile)
    profile[24:36] = bytes(12)  # The time of its creation.
    profile[srgb_profile.index(b"rXYZ")], profile[srgb_profile.index(b"bXYZ")] = b"br"

    image = decode_image(encode_image(IMAGE, "PNG", icc_profile=bytes(profile)))

    np.testing.assert_allclose(sample_quadrants(image), QUADRANT_COLORS[..., ::-1], atol=2)


@pytest.mark.parametrize(
    ("samples", "tags", "expected_values"),
    [
        (np.uint16([[0, 65535]]), {262: 0}, [255, 0]),
        (np.float32([[0, 1]]), {262: 0}, [255, 0]),
        (np.int32([[-(2**31), 2**31 - 1]]), {}, [0, 255]),
    ],
)
def test_tiff_samples_span_the_range_of_their_type(samples, tags, expected_values):
    data = encode_image(Image.fromarray(samples), "TIFF", tiffinfo=tags)

    assert decode_image(data)[0, :, 0].tolist() == expected_values


def test_floating_point_samples_of_unknown_scale_are_refused():
    with pytest.raises(MediaError, match="from 0 to 250"):
        decode_image(encode_image(Image.fromarray(np.float32([[0, 100, 250]])), "TIFF"))


def build_png(samples, *chunks):
    """Encode 16-bit gray or RGB `samples`, with `chunks` before the pixel data."""
    header = struct.pack(">IIBB3x", samples.shape[1], 1, 16, 2 * (samples.ndim == 3))
    pixel_data = zlib.compress(b"\0" + samples.astype(">u2").tobytes())
    return b"\x89PNG\r\n\x1a\n" + b"".join(
        struct.pack(">I", len(chunk) - 4) + chunk + struct.pack(">I", zlib.crc32(chunk))
        for chunk in (b"IHDR" + header, *chunks, b"IDAT" + pixel_data, b"IEND")
    )


@pytest.mark.parametrize("channel_count", [1, 3])
def test_only_the_transparent_value_of_a_16_bit_png_becomes_white(channel_count):
    samples = np.array([[0x1020, 0x1021, 0x2020]])
    samples = samples if channel_count == 1 else np.stack([samples] * 3, axis=-1)

    image = decode_image(build_png(samples, b"tRNS" + b"\x10\x20" * channel_count))

    assert image[0, :, 0].tolist() == [255, 0x10, 0x20]


def test_png_metadata_may_be_large_or_corrupt():
    text = b"zTXtxmp\0\0" + zlib.compress(bytes(4 << 20))
    data = build_png(np.array([[65535]]), text, b"tEXtkey\0value").replace(b"value", b"other")

    assert decode_image(data).tolist() == [[[255] * 3]]


@pytest.mark.parametrize("image_format", ["JPEG", "PNG", "WEBP"])
@pytest.mark.parametrize("exif", [bytes(100), b"II*\0\xff\xff", b"MM\0*\0\0\0\x08\0\x09a"])
def test_malformed_exif_is_ignored(image_format, exif):
    data = encode_image(IMAGE, image_format, dpi=(72, 72), exif=b"Exif\0\0" + exif)

    np.testing.assert_allclose(sample_quadrants(decode_image(data)), QUADRANT_COLORS, atol=6)


@pytest.mark.parametrize("orientation", [1, 6])
def test_center_crop_keeps_the_aspect_ratio(orientation):
    exif = Image.Exif()
    exif[ExifTags.Base.Orientation] = orientation
    pixels = build_noise(1, 40, 64)[0]
    upright_pixels = np.rot90(pixels, -1) if orientation == 6 else pixels
    left = (upright_pixels.shape[1] - 20) // 2
    data = encode_image(Image.fromarray(pixels), "PNG", exif=exif)
    size = (40, 20) if orientation == 1 else (64, 20)

    image = ImageDecoder(size, crop="center")({"data": data})["image"]

    np.testing.assert_array_equal(image, upright_pixels[:, left : left + 20])


@pytest.mark.parametrize("size", [(224, 224), (100, 300), (400, 400)])
def test_jpeg_at_reduced_scale_is_close_to_a_full_decode(size):
    generator = np.random.default_rng(0)
    pixels = np.zeros((1500, 2001, 3), np.uint8)
    for scale in (100, 10, 1):
        layer = generator.integers(0, 85, (1500 // scale, 2000 // scale, 3), np.uint8)
        pixels += np.asarray(Image.fromarray(layer).resize((2001, 1500), Image.Resampling.BILINEAR))
    data = encode_image(Image.fromarray(pixels), "JPEG", quality=90)
    expected = Image.open(io.BytesIO(data)).resize(size[::-1], Image.Resampling.BILINEAR)

    differences = np.abs(decode_image(data, size).astype(int) - expected)

    assert differences.mean() < 3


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


@pytest.mark.parametrize(("image_format", "marker_bytes"), [("JPEG", 2), ("PNG", 12)])
def test_image_with_all_pixels_needs_no_end_marker(image_format, marker_bytes):
    data = encode_image(Image.fromarray(build_noise(1)[0]), image_format)

    np.testing.assert_array_equal(decode_image(data[:-marker_bytes]), decode_image(data))


@pytest.mark.parametrize(("side", "expected_text"), [(9000, "cannot hold"), (60_000, "too large")])
def test_implausible_dimensions_in_header_are_refused(side, expected_text):
    data = bytearray(encode_image(IMAGE, "JPEG"))
    struct.pack_into(">HH", data, data.index(b"\xff\xc0") + 5, side, side)

    with pytest.raises(MediaError, match=expected_text):
        decode_image(data)
