"""JPEG files are decoded in one pass and scaled within one level of Pillow's filter."""

import io
import os
import platform
import subprocess
import sys

import numpy as np
import pytest
from PIL import ExifTags, Image, ImageOps

from headrace.errors import ConfigurationError, MediaError
from headrace.media.image import ImageDecoder
from headrace.media.image.jpeg import JpegFile, split_jpeg
from headrace.media.image.resize import MAX_REDUCTION, resize_pixels


def encode_jpeg(pixels, mode="RGB", orientation=1, **options):
    exif, file = Image.Exif(), io.BytesIO()
    exif[ExifTags.Base.Orientation] = orientation
    Image.fromarray(pixels).convert(mode).save(file, "JPEG", exif=exif, **options)
    return file.getvalue()


def draw_photo(height, width):
    """Return smooth shapes with grain."""
    generator = np.random.default_rng(0)
    shapes = Image.fromarray(generator.integers(20, 236, (9, 12, 3), np.uint8))
    pixels = np.asarray(shapes.resize((width, height), Image.Resampling.BILINEAR))
    return pixels + generator.integers(0, 8, pixels.shape, np.uint8)


def decode_image(data, *arguments, **options):
    return ImageDecoder(*arguments, **options)({"data": data})["image"]


def measure_difference(first, second):
    assert first.shape == second.shape
    return np.abs(first.astype(int) - second).max()


@pytest.mark.parametrize("seed", range(40))
def test_any_region_at_any_size_is_within_one_level_of_pillow(seed, monkeypatch):
    monkeypatch.setattr("headrace.media.image.resize._STRIP_BYTES", 20_000)
    generator = np.random.default_rng(seed)
    size = tuple(generator.integers(1, 40, 2).tolist())
    height, width = (int(generator.integers(1, MAX_REDUCTION * length + 1)) for length in size)
    pixels = generator.integers(0, 2, (height, width, 3), np.uint8) * np.uint8(255)
    top, left = generator.uniform(0, 0.4, 2) * (height, width) * (seed % 2)
    box = (left, top, width - left, height - top)
    expected = Image.fromarray(pixels).resize(size[::-1], Image.Resampling.BILINEAR, box)

    assert measure_difference(resize_pixels(pixels, size, box), np.asarray(expected)) <= 1
    for level in (0, 1, 127, 255):
        assert (resize_pixels(np.full_like(pixels, level), size, box) == level).all()


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the kernel names are those of x86")
def test_scaled_pixels_do_not_depend_on_the_kernels_of_openblas():
    script = (
        "import numpy as np, zlib; from headrace.media.image.resize import resize_pixels;"
        "pixels = np.random.default_rng(0).integers(0, 256, (701, 903, 3), np.uint8);"
        "print(zlib.crc32(resize_pixels(pixels, (224, 224), (0, 0, 903, 701))))"
    )
    checksums = {
        subprocess.check_output([sys.executable, "-c", script], env=os.environ | variables)
        for variables in ({}, {"OPENBLAS_CORETYPE": "Nehalem"})
    }

    assert len(checksums) == 1


@pytest.mark.parametrize("orientation", [1, 3, 6])
@pytest.mark.parametrize(
    "options", [{}, {"mode": "L"}, {"progressive": True}, {"subsampling": 0}, {"keep_rgb": True}]
)
def test_one_pass_gives_the_pixels_of_pillow(options, orientation):
    data = encode_jpeg(draw_photo(301, 203), orientation=orientation, **options)
    image = Image.open(io.BytesIO(data))
    upright = ImageOps.exif_transpose(image).convert("RGB")
    pixels = decode_image(data)

    np.testing.assert_array_equal(pixels, upright)
    assert pixels.flags.writeable and pixels.flags.c_contiguous
    image = image.resize((48, 64) if orientation < 5 else (64, 48), Image.Resampling.BILINEAR)
    expected = np.asarray(ImageOps.exif_transpose(image).convert("RGB"))
    assert measure_difference(decode_image(data, (64, 48)), expected) <= 1


@pytest.mark.parametrize("crop", [None, "center"])
@pytest.mark.parametrize("orientation", [1, 6])
@pytest.mark.parametrize("height", [203, 405, 811, 1603])
def test_fast_quality_keeps_the_geometry_of_a_reduced_photo(height, orientation, crop):
    data = encode_jpeg(draw_photo(height, height * 4 // 3), orientation=orientation, quality=92)
    exact, fast = (decode_image(data, (64, 48), crop=crop, quality=q) for q in ("exact", "fast"))

    assert 0 < measure_difference(fast, exact) <= 6


def test_fast_quality_changes_no_small_image():
    data = encode_jpeg(draw_photo(190, 400))

    np.testing.assert_array_equal(
        decode_image(data, (64, 64), quality="fast"), decode_image(data, (64, 64))
    )


@pytest.mark.parametrize("quality", ["exact", "fast"])
@pytest.mark.parametrize("progressive", [False, True])
@pytest.mark.parametrize("ending", [b"", b"\xff\xd9", bytes(4000)])
def test_photo_without_its_last_blocks_is_an_error(quality, progressive, ending):
    data = encode_jpeg(draw_photo(600, 800), progressive=progressive)

    with pytest.raises(MediaError, match="truncated"):
        decode_image(data[:-300] + ending, (32, 32), quality=quality)


def test_unknown_quality_is_refused():
    with pytest.raises(ConfigurationError, match="'exact' or 'fast'"):
        ImageDecoder(quality="best")


def test_orientation_without_a_whole_value_is_ignored():
    data = encode_jpeg(draw_photo(16, 24), orientation=6)
    # The type changes from SHORT to RATIONAL, whose eight bytes would be at an offset.
    entry = b"\x01\x12\x00\x03\x00\x00\x00\x01"
    assert entry in data
    for type_id in range(1, 14):
        damaged = data.replace(entry, entry[:3] + bytes([type_id]) + entry[4:])
        assert decode_image(damaged).shape in ((16, 24, 3), (24, 16, 3))


def get_outcome(data, quality):
    try:
        return decode_image(data, (8, 8), quality=quality).tobytes()
    except MediaError:
        return None


@pytest.mark.filterwarnings("ignore::PIL.Image.DecompressionBombWarning")
@pytest.mark.parametrize("options", [{}, {"progressive": True}, {"subsampling": 1}])
@pytest.mark.parametrize("mode", ["RGB", "L"])
def test_changed_header_without_metadata_has_the_outcome_that_pillow_gives(
    mode, options, monkeypatch
):
    file, generator = io.BytesIO(), np.random.default_rng(0)
    Image.fromarray(draw_photo(40, 56)).convert(mode).save(file, "JPEG", comment="a", **options)
    original = file.getvalue()
    assert split_jpeg(original).read_plain_header() == ((40, 56), mode)
    cases = [(original, "exact"), (original, "fast")]
    for offset in range(3, original.index(b"\xff\xda") + 14):
        data = original[:offset] + generator.bytes(1) + original[offset + 1 :]
        cases.append((data, generator.choice(["exact", "fast"])))

    outcomes = [get_outcome(*case) for case in cases]

    monkeypatch.setattr(JpegFile, "read_plain_header", lambda _: None)
    assert outcomes == [get_outcome(*case) for case in cases]


@pytest.mark.parametrize("mode", ["RGB", "L"])
@pytest.mark.parametrize("crop", [None, "center"])
def test_large_reduction_equals_pillow_without_a_copy_of_the_picture(mode, crop, monkeypatch):
    data, strip_sizes, from_array = encode_jpeg(draw_photo(701, 903), mode), [], Image.fromarray
    image = Image.open(io.BytesIO(data))
    box = (101, 0, 802, 701) if crop else None
    expected = np.asarray(image.resize((17, 17), Image.Resampling.BILINEAR, box).convert("RGB"))

    def record_strip(pixels):
        strip_sizes.append(pixels.nbytes)
        return from_array(pixels)

    monkeypatch.setattr("headrace.media.image.pillow._STRIP_BYTES", 20_000, raising=False)
    monkeypatch.setattr(Image, "fromarray", record_strip)

    assert measure_difference(decode_image(data, (17, 17), crop=crop), expected) == 0
    assert max(strip_sizes) <= 20_000
