"""Images whose pixel data ends early are errors, and metadata never is."""

import io
import re
import struct
import zlib

import numpy as np
import pytest
import tifffile
from PIL import ExifTags, Image, PngImagePlugin

from headrace.errors import MediaError
from headrace.media.image import ImageDecoder
from headrace.media.image.resize import resize_pixels
from tests.support.media_files import build_noise

PIXELS = build_noise(1)[0]


def decode_image(data, size=None):
    return ImageDecoder(size)({"data": data})["image"]


def encode_image(image_format, image=None, **options):
    file = io.BytesIO()
    (image or Image.fromarray(PIXELS)).save(file, image_format, **options)
    return file.getvalue()


def build_png(rows, metadata=(), is_interlaced=False):
    header = b"IHDR" + struct.pack(">IIBBBBB", 64, 48, 8, 2, 0, 0, is_interlaced)
    pixel_data = b"IDAT" + zlib.compress(b"".join(b"\0" + row.tobytes() for row in rows))
    return b"\x89PNG\r\n\x1a\n" + b"".join(
        (len(chunk) - 4).to_bytes(4) + chunk + zlib.crc32(chunk).to_bytes(4)
        for chunk in (header, *metadata, pixel_data, b"IEND")
    )


def build_tiff(samples):
    """Return an uncompressed file of `samples`, which have one or three channels."""
    height, width, channel_count = samples.shape
    tags = {256: width, 257: height, 258: samples.itemsize * 8, 259: 1, 262: min(channel_count, 2)}
    tags |= {273: 8, 277: channel_count, 278: height, 279: samples.nbytes}
    tags[339] = "uif".index(samples.dtype.kind) + 1
    entries = b"".join(struct.pack("<HHII", tag, 4, 1, value) for tag, value in tags.items())
    header = b"II*\0" + struct.pack("<I", 8 + samples.nbytes)
    return header + samples.tobytes() + struct.pack("<H", len(tags)) + entries + bytes(4)


@pytest.mark.parametrize("mode", ["RGB", "L", "CMYK"])
@pytest.mark.parametrize(
    "options", [{}, {"progressive": True}, {"restart_marker_rows": 1}], ids=str
)
def test_jpeg_whose_scan_ends_early_is_an_error(options, mode):
    data = encode_image("JPEG", Image.fromarray(PIXELS).convert(mode), quality=90, **options)
    middle = (data.rindex(b"\xff\xda") + len(data)) // 2
    np.testing.assert_array_equal(decode_image(data[:-2]), decode_image(data))

    for short_data in (data[:middle] + b"\xff\xd9", data[:middle] + data[-20:], data[:-5]):
        with pytest.raises(MediaError, match="truncated"):
            decode_image(short_data)


def test_jpeg_may_have_unused_bytes_before_its_markers():
    data = encode_image("JPEG")
    padded_data = data[:-2].replace(b"\xff\xda", b"abc\xff\xda") + bytes(range(1, 30)) + data[-2:]

    np.testing.assert_array_equal(decode_image(padded_data), decode_image(data))


@pytest.mark.parametrize("is_interlaced", [False, True])
def test_png_without_its_last_row_is_an_error(is_interlaced):
    passes = [(0, 0, 8, 8), (0, 4, 8, 8), (4, 0, 8, 4), (0, 2, 4, 4), (2, 0, 4, 2), (0, 1, 2, 2)]
    passes = [*passes, (1, 0, 2, 1)] if is_interlaced else [(0, 0, 1, 1)]
    rows = [row for top, left, down, right in passes for row in PIXELS[top::down, left::right]]
    np.testing.assert_array_equal(decode_image(build_png(rows, (), is_interlaced)), PIXELS)

    with pytest.raises(MediaError, match="truncated"):
        decode_image(build_png(rows[:-1], (), is_interlaced))


@pytest.mark.parametrize("side", [448, 1000, 1793])
def test_downscaled_jpeg_equals_a_full_decode(side):
    lines = np.indices((side, side)).sum(axis=0) % 9 < 4
    data = encode_image("JPEG", Image.fromarray(lines).convert("RGB"), quality=50)
    expected = Image.open(io.BytesIO(data)).resize((224, 224), Image.Resampling.BILINEAR)

    image = decode_image(data, (224, 224))

    all_pixels = np.asarray(Image.open(io.BytesIO(data)))
    np.testing.assert_array_equal(image, resize_pixels(all_pixels, (224, 224), (0, 0, side, side)))
    np.testing.assert_allclose(image.astype(int), expected, atol=1)


@pytest.mark.parametrize(
    "chunk",
    [
        *(name + b"\0" for name in (b"pHYs", b"gAMA", b"cHRM", b"tRNS", b"acTL", b"eXIf")),
        b"sRGB",
        b"iCCPname\0\1abcd",
        b"iCCPname",
        b"zTXtkey\0\1abcd",
        b"zTXtRaw profile type exif\0\1abcd",
        b"tEXtRaw profile type exif\0abcd",
        *(b"tEXt" + key + b"\0text" for key in (b"transparency", b"bbox", b"interlace", b"exif")),
        b"tEXticc_profile\0text",
    ],
)
def test_png_metadata_does_not_change_the_pixels(chunk):
    np.testing.assert_array_equal(decode_image(build_png(PIXELS, [chunk])), PIXELS)


def test_orientation_in_the_text_of_a_png_is_applied():
    metadata = PngImagePlugin.PngInfo()
    metadata.add_itxt("XML:com.adobe.xmp", '<rdf:Description tiff:Orientation="3"/>')

    image = decode_image(encode_image("PNG", pnginfo=metadata))

    np.testing.assert_array_equal(image, PIXELS[::-1, ::-1])


@pytest.mark.parametrize(
    "segment",
    [b"\xedPhotoshop 3.0\08BIM\4\4", b"\xe2ICC_PROFILE\0", b"\xe0JFIF\0", b"\xeeAdobe"],
)
def test_invalid_jpeg_metadata_is_ignored_and_the_rest_is_applied(segment):
    exif = Image.Exif()
    exif[ExifTags.Base.Orientation] = 6
    data = encode_image("JPEG", exif=exif)
    header = b"\xff" + segment[:1] + (len(segment) + 1).to_bytes(2)

    image = decode_image(data[:2] + header + segment[1:] + data[2:])

    np.testing.assert_array_equal(image, decode_image(data))
    assert image.shape == (64, 48, 3)


def test_signed_bytes_of_a_tiff_span_their_range():
    data = build_tiff(np.int8([[[-128], [0], [127]]]))

    assert decode_image(data)[0, :, 0].tolist() == [0, 128, 255]


@pytest.mark.parametrize("options", [{}, {"compression": "zlib", "tile": (16, 16)}], ids=str)
@pytest.mark.parametrize("sample_type", ["<f2", "<f4", ">f8"])
@pytest.mark.parametrize("layout", ["contig", "separate", "gray", "alpha"])
def test_floating_point_tiff_is_decoded(layout, sample_type, options):
    pixels = PIXELS[..., [0, 0, 0]] if layout == "gray" else PIXELS
    samples, layout_options = {
        "contig": (pixels, {"photometric": "rgb"}),
        "separate": (pixels.transpose(2, 0, 1), {"photometric": "rgb", "planarconfig": "separate"}),
        "gray": (pixels[..., 0], {}),
        "alpha": (np.dstack([pixels, np.full((48, 64), 255)]), {"photometric": "rgb"}),
    }[layout]
    file, orientation = io.BytesIO(), (ExifTags.Base.Orientation, "H", 1, 3)
    samples = (samples / 255).astype(sample_type)
    tifffile.imwrite(file, samples, extratags=[orientation], **options, **layout_options)

    np.testing.assert_array_equal(decode_image(file.getvalue()), pixels[::-1, ::-1])
    with pytest.raises(MediaError):
        decode_image(file.getvalue()[:-100])


def test_thumbnail_of_a_tiff_is_not_the_image():
    image = Image.fromarray(PIXELS)
    thumbnail, tags = image.resize((16, 12)), {ExifTags.Base.NewSubfileType: 1}
    image.encoderinfo = {"tiffinfo": {ExifTags.Base.NewSubfileType: 0}}

    data = encode_image("TIFF", thumbnail, save_all=True, append_images=[image], tiffinfo=tags)

    np.testing.assert_array_equal(decode_image(data), PIXELS)
    with pytest.raises(MediaError, match="camera raw"):
        decode_image(encode_image("TIFF", thumbnail, tiffinfo=tags))


def encode_unusual_jpeg(variant):
    if variant == "subsampled-cmyk":
        return encode_image("JPEG", Image.fromarray(PIXELS).convert("CMYK"), subsampling=2)
    data = bytearray(encode_image("JPEG", progressive=variant == "progressive"))
    if variant == "harmless-warning":
        data[data.index(b"\xff\xda") + 12] = 0
    return bytes(data)


@pytest.mark.parametrize("variant", ["progressive", "subsampled-cmyk", "harmless-warning"])
def test_jpeg_that_is_cut_at_any_offset_is_an_error(variant):
    data = encode_unusual_jpeg(variant)
    np.testing.assert_array_equal(decode_image(data), Image.open(io.BytesIO(data)).convert("RGB"))

    for size_bytes in range(3, len(data) - 3):
        with pytest.raises(MediaError):
            decode_image(data[:size_bytes])


@pytest.mark.parametrize("variant", ["subsampled-cmyk", "harmless-warning"])
def test_early_end_marker_is_an_error_without_a_warning_of_libjpeg(variant):
    data = encode_unusual_jpeg(variant)

    with pytest.raises(MediaError, match="truncated"):
        decode_image(data[:-200] + data[-2:])


def test_cut_jpeg_before_an_error_page_is_an_error():
    data = encode_image("JPEG")

    with pytest.raises(MediaError, match="truncated"):
        decode_image(data[:-200] + b"<html>502 Bad Gateway</html>" * 200)


@pytest.mark.parametrize("quality", range(50, 95, 5))
@pytest.mark.parametrize("mode", ["RGB", "L"])
def test_jpeg_may_have_padded_restart_intervals(mode, quality):
    image = Image.fromarray(PIXELS).convert(mode)
    data = encode_image("JPEG", image, quality=quality, restart_marker_rows=1)
    header, marker, scan = data[:-2].partition(b"\xff\xda")
    padded_scan = re.sub(rb"(?=\xff[\xd0-\xd7])", b"\0", scan) + bytes(16) + data[-2:]

    np.testing.assert_array_equal(decode_image(header + marker + padded_scan), decode_image(data))


def test_jpeg_with_zeros_in_place_of_its_last_blocks_is_an_error():
    data = encode_image("JPEG")

    with pytest.raises(MediaError):
        decode_image(data[:-200] + bytes(2000) + data[-2:])


@pytest.mark.parametrize("mode", ["RGB", "L"])
def test_optimized_jpeg_may_end_with_a_flat_area_and_padding(mode):
    for height in range(512, 768, 8):
        image = Image.new(mode, (264, height))
        image.paste(Image.fromarray(PIXELS[:8, :8]))
        data = encode_image("JPEG", image, optimize=True)

        padded_data = data[:-2] + bytes(100) + data[-2:]

        np.testing.assert_array_equal(decode_image(padded_data), decode_image(data))


@pytest.mark.parametrize("trailer", [b"\r\n", b"\r\n--boundary\r\n"])
@pytest.mark.parametrize("quality", range(50, 95, 5))
def test_jpeg_without_an_end_marker_may_precede_a_multipart_boundary(trailer, quality):
    data = encode_image("JPEG", quality=quality)

    np.testing.assert_array_equal(decode_image(data[:-2] + trailer), decode_image(data))
    with pytest.raises(MediaError):
        decode_image(data[:-10] + trailer)


def test_cut_jpeg_with_restart_markers_before_binary_data_is_an_error():
    data = encode_image("JPEG", restart_marker_rows=1)

    with pytest.raises(MediaError):
        decode_image(data[: len(data) * 2 // 3] + b"U" * 5000 + b"\xff\xee" + b"U" * 100)


def encode_jpeg_without_warnings(variant, options):
    """TurboJPEG refuses the sampling factors of one variant, and first warns of the other."""
    if variant == "subsampled-cmyk":
        image = Image.fromarray(PIXELS).convert("CMYK")
        return encode_image("JPEG", image, subsampling=2, **options)
    data = bytearray(encode_image("JPEG", **options))
    if options.get("progressive"):
        offset = data.index(b"\xff\xc4", data.index(b"\xff\xda"))
        return bytes(data[:offset] + b"padding" * 3 + data[offset:])
    data[data.index(b"\xff\xda") + 12] = 0
    return bytes(data)


@pytest.mark.parametrize("restart_marker_rows", [0, 1])
@pytest.mark.parametrize("progressive", [False, True])
@pytest.mark.parametrize("variant", ["subsampled-cmyk", "harmless-warning"])
def test_any_scan_that_ends_early_is_an_error_without_a_warning_of_libjpeg(
    variant, progressive, restart_marker_rows
):
    options = {"progressive": progressive, "restart_marker_rows": restart_marker_rows}
    data = encode_jpeg_without_warnings(variant, options)
    expected_pixels = Image.open(io.BytesIO(data)).convert("RGB")
    np.testing.assert_array_equal(decode_image(data), expected_pixels)
    np.testing.assert_array_equal(decode_image(data[:-2]), expected_pixels)
    scans = re.finditer(rb"\xff\xda((?:[^\xff]|\xff[\0\xd0-\xd7]){60,})", data)

    for start, stop in (scan.span(1) for scan in scans):
        middle = (start + stop) // 2
        for short_data in (
            data[:middle] + data[-2:],
            data[:middle] + data[stop:],
            data[:middle] + b"<html>502 Bad Gateway</html>" * 200,
        ):
            with pytest.raises(MediaError):
                decode_image(short_data)
