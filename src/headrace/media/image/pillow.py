"""Decoding of image files to upright sRGB arrays with Pillow."""

import io
import itertools
import math
import struct
import warnings
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, BinaryIO, NamedTuple

import numpy as np
import pillow_heif
from numpy.typing import NDArray
from PIL import ExifTags, Image, ImageFile, PngImagePlugin, UnidentifiedImageError

from headrace.errors import MediaError
from headrace.media.image import png
from headrace.media.image.colors import convert_to_srgb, flatten_image, needs_conversion
from headrace.media.image.jpeg import JPEG_SIGNATURE, JpegFile, JpegHeader, split_jpeg
from headrace.media.image.resize import Box, can_resize, resize_pixels
from headrace.media.image.tiff import TIFF_SIGNATURES, read_float_tiff
from headrace.media.rows import Crop, Quality, Size, compute_center_margins
from headrace.media.validation.declared_size import read_at
from headrace.units import MIB

pillow_heif.register_heif_opener(decode_threads=0, thumbnails=False, depth_images=False)

# EPS is excluded because Pillow runs Ghostscript on it.
FORMATS = ("JPEG", "PNG", "WEBP", "GIF", "BMP", "TIFF", "AVIF", "HEIF", "JPEG2000", "PPM")
MAX_PNG_METADATA_BYTES = 256 << 20

# Deflate expands by at most 1032, and a pixel has at least one bit. JPEG and BMP expand less.
_MAX_PIXELS_PER_BYTE = 1032 * 8
_BOUNDED_EXPANSION_FORMATS = ("PNG", "JPEG", "MPO", "BMP")
_REDUCED_IMAGE = 1
# With quality="fast", libjpeg leaves at least this many pixels per output pixel on each axis.
_MIN_OVERSAMPLING = 1.5
# Pillow scales a higher image vertically first, which rounds differently.
_MAX_HORIZONTAL_FIRST_RATIO = 100
_STRIP_BYTES = 2 * MIB
_PILLOW_ERRORS = (
    OSError,
    SyntaxError,
    ValueError,
    EOFError,
    RuntimeError,
    struct.error,
    zlib.error,
)
_PILLOW_SETTINGS = (
    # Several machine learning libraries enable this option when they are imported.
    (ImageFile, "LOAD_TRUNCATED_IMAGES", False),
    (PngImagePlugin, "MAX_TEXT_CHUNK", MAX_PNG_METADATA_BYTES),
    (PngImagePlugin, "MAX_TEXT_MEMORY", MAX_PNG_METADATA_BYTES),
)

# The keys are EXIF orientations. Those from 5 to 8 exchange the width and the height.
_TRANSPOSITIONS = {
    2: Image.Transpose.FLIP_LEFT_RIGHT,
    3: Image.Transpose.ROTATE_180,
    4: Image.Transpose.FLIP_TOP_BOTTOM,
    5: Image.Transpose.TRANSPOSE,
    6: Image.Transpose.ROTATE_270,
    7: Image.Transpose.TRANSVERSE,
    8: Image.Transpose.ROTATE_90,
}


class _LoadedImage(NamedTuple):
    """`content` is an array for a gray or color JPEG file, whose last axis has the channels."""

    content: Image.Image | NDArray[np.uint8]
    size: Size
    orientation: Any = None
    icc_profile: bytes | None = None
    # Each pixel of `content` stands for a square with this side.
    reduction: int = 1


def read_image(
    file: BinaryIO, size: Size | None, crop: Crop | None, quality: Quality = "exact"
) -> NDArray[np.uint8]:
    """Return the first image in `file`, scaled to `size`, or raise `MediaError`."""
    try:
        with _override_pillow_settings():
            if read_at(file, 0, len(JPEG_SIGNATURE)) == JPEG_SIGNATURE:
                loaded = _load_jpeg(read_at(file, 0, -1), size if quality == "fast" else None)
            else:
                loaded = _read_metadata(_load_image(file))
    except UnidentifiedImageError as error:
        raise MediaError(
            f"the file is corrupt or not in a supported image format ({', '.join(FORMATS)})"
        ) from error
    except Image.DecompressionBombError as error:
        raise MediaError(f"the image is too large: {error}") from error
    except _PILLOW_ERRORS as error:
        raise MediaError(f"the image is truncated or corrupt: {error}") from error

    icc_profile, content = loaded.icc_profile, loaded.content
    if size is None:
        result = content if isinstance(content, np.ndarray) else flatten_image(content)
    else:
        result = _resize_image(loaded, _orient_size(size, loaded.orientation), crop)
    is_upright = loaded.orientation not in _TRANSPOSITIONS
    if isinstance(result, np.ndarray):
        if is_upright and result.shape[2] == 3 and not needs_conversion(icc_profile, "RGB"):
            return result
        result = _convert_pixels(result)
    if not is_upright:
        result = result.transpose(_TRANSPOSITIONS[loaded.orientation])
    return np.array(convert_to_srgb(result, icc_profile))


def read_image_header(file: BinaryIO) -> tuple[str, Size] | None:
    """Return Pillow's name of the format and the upright size, or None if `file` is no image."""
    try:
        with _override_pillow_settings():
            image = _open_image(file, file.seek(0, io.SEEK_END))
            if image.format == "TIFF":
                _skip_thumbnails(image, is_canon_raw=read_at(file, 8, 3) == b"CR\2")
    except UnidentifiedImageError:
        return None
    except (*_PILLOW_ERRORS, Image.DecompressionBombError) as error:
        raise MediaError(f"the image is truncated, corrupt or too large: {error}") from error
    # Pillow has applied the orientation of a TIFF file, and would decode a PNG file to find one.
    is_upright = image.format == "TIFF" or (image.format == "PNG" and "exif" not in image.info)
    orientation = None if is_upright else _read_orientation(image)
    return str(image.format), _orient_size((image.height, image.width), orientation)


def _resize_image(
    loaded: _LoadedImage, size: Size, crop: Crop | None
) -> Image.Image | NDArray[np.uint8]:
    content, (height, width), _, icc_profile, reduction = loaded
    top, left = compute_center_margins((height, width), size) if crop else (0, 0)
    box = (
        left / reduction,
        top / reduction,
        (width - left) / reduction,
        (height - top) / reduction,
    )
    if isinstance(content, np.ndarray):
        # A conversion of the colors could multiply a difference of one level from Pillow's filter.
        is_converted = needs_conversion(icc_profile, "RGB" if content.shape[2] == 3 else "L")
        if can_resize(size, box) and (reduction > 1 or not is_converted):
            return resize_pixels(content, size, box)
        if len(content) <= _MAX_HORIZONTAL_FIRST_RATIO * content.shape[1]:
            return _resize_in_strips(content, size, box)
        image = _convert_pixels(content)
    else:
        image = flatten_image(content)
    return image.resize(size[::-1], Image.Resampling.BILINEAR, box)


def _resize_in_strips(pixels: NDArray[np.uint8], size: Size, box: Box) -> Image.Image:
    """Make the two passes of `Image.resize`, without a copy of all `pixels` in Pillow's layout."""
    (left, top, right, bottom), width = box, size[1]
    image = Image.new("RGB" if pixels.shape[2] == 3 else "L", (width, len(pixels)))
    row_count = max(1, _STRIP_BYTES // pixels[0].nbytes)
    for start in range(0, len(pixels), row_count):
        strip = _convert_pixels(pixels[start : start + row_count])
        strip_size, strip_box = (width, strip.height), (left, 0, right, strip.height)
        image.paste(strip.resize(strip_size, Image.Resampling.BILINEAR, strip_box), (0, start))
    return image.resize(size[::-1], Image.Resampling.BILINEAR, (0, top, width, bottom))


def _convert_pixels(pixels: NDArray[np.uint8]) -> Image.Image:
    return Image.fromarray(pixels if pixels.shape[2] == 3 else pixels[:, :, 0])


def _orient_size(size: Size, orientation: Any) -> Size:
    """Return the size that the stored image must get for the upright one to have `size`."""
    return size[::-1] if orientation in (5, 6, 7, 8) else size


@contextmanager
def _override_pillow_settings() -> Iterator[None]:
    previous_values = [getattr(module, name) for module, name, _ in _PILLOW_SETTINGS]
    try:
        for module, name, value in _PILLOW_SETTINGS:
            setattr(module, name, value)
        yield
    finally:
        for (module, name, _), value in zip(_PILLOW_SETTINGS, previous_values, strict=True):
            setattr(module, name, value)


def _load_jpeg(data: bytes, min_size: Size | None) -> _LoadedImage:
    """With `min_size`, which is upright, the pixels may be reduced to a multiple of that."""
    jpeg = split_jpeg(data)
    # Pillow takes a fifth as long to parse the header of a small file as libjpeg to decode it.
    header = jpeg.read_plain_header()
    max_pixel_count = min(len(data) * _MAX_PIXELS_PER_BYTE, Image.MAX_IMAGE_PIXELS or math.inf)
    if header and math.prod(header.size) <= max_pixel_count:
        reduction = _select_reduction(header.size, min_size)
        if (pixels := jpeg.decode_intact_scans(header, reduction)) is not None:
            return _LoadedImage(pixels, header.size, reduction=reduction)
    return _load_jpeg_with_metadata(jpeg, len(data), min_size)


def _load_jpeg_with_metadata(
    jpeg: JpegFile, file_bytes: int, min_size: Size | None
) -> _LoadedImage:
    try:
        image = _open_image(jpeg.open_file(jpeg.metadata), file_bytes)
    except _PILLOW_ERRORS:
        jpeg = jpeg._replace(metadata=jpeg.list_valid_metadata())
        image = _open_image(jpeg.open_file(jpeg.metadata), file_bytes)
    loaded = _read_metadata(image)
    min_size = min_size and _orient_size(min_size, loaded.orientation)
    reduction = _select_reduction(loaded.size, min_size)
    pixels = jpeg.decode_intact_scans(JpegHeader(loaded.size, image.mode), reduction)
    if pixels is not None:
        return loaded._replace(content=pixels, reduction=reduction)
    if (verified := jpeg.verify_scans(image)) is not jpeg:
        image = _open_image(verified.open_file(jpeg.metadata), file_bytes)
    image.load()
    if image.mode == "CMYK":
        return loaded._replace(content=image)
    # It is scaled like a file without the cause of the warning.
    return loaded._replace(content=np.array(image).reshape(*loaded.size, -1))


def _select_reduction(size: Size, min_size: Size | None) -> int:
    if min_size is None:
        return 1
    max_reduction = min(size[0] / min_size[0], size[1] / min_size[1]) / _MIN_OVERSAMPLING
    return next((factor for factor in (8, 4, 2) if factor <= max_reduction), 1)


def _read_metadata(image: Image.Image) -> _LoadedImage:
    orientation = _read_orientation(image)
    return _LoadedImage(image, image.size[::-1], orientation, image.info.get("icc_profile"))


def _load_image(file: BinaryIO) -> Image.Image:
    file_bytes = file.seek(0, io.SEEK_END)
    signature = read_at(file, 0, len(png.PNG_SIGNATURE))
    if signature == png.PNG_SIGNATURE:
        chunks = png.read_chunks(file)
        image = _open_image(file := png.join_chunks(chunks), file_bytes)
        png.check_pixel_data(chunks)
        if image.tile[0].args == "RGB;16B" and "transparency" in image.info:
            _apply_16_bit_color_key(image, file)
    else:
        try:
            image = _open_image(file, file_bytes)
        except UnidentifiedImageError:
            if signature.startswith(TIFF_SIGNATURES) and (float_image := read_float_tiff(file)):
                return float_image
            raise
        if image.format == "TIFF":
            _skip_thumbnails(image, is_canon_raw=read_at(file, 8, 3) == b"CR\2")
    image.load()
    return image


def _open_image(file: BinaryIO, file_bytes: int) -> ImageFile.ImageFile:
    image = Image.open(file, formats=FORMATS)
    is_bounded = image.format in _BOUNDED_EXPANSION_FORMATS
    if is_bounded and image.width * image.height > file_bytes * _MAX_PIXELS_PER_BYTE:
        raise MediaError(
            f"the image is truncated or corrupt: {file_bytes} bytes cannot hold the "
            f"{image.width}x{image.height} pixels that its header declares"
        )
    return image


def _skip_thumbnails(image: Any, is_canon_raw: bool) -> None:
    """Move to the first directory of a TIFF file that has the full resolution."""
    for index in itertools.count(1):
        if not (is_canon_raw or image.tag_v2.get(ExifTags.Base.NewSubfileType, 0) & _REDUCED_IMAGE):
            return
        if is_canon_raw or not image.tag_v2.next:
            raise MediaError("the file has only a preview that can be decoded, as in camera raw")
        image.seek(index)


def _read_orientation(image: Image.Image) -> Any:
    """Return the EXIF orientation. Viewers ignore metadata that they cannot parse."""
    try:
        with warnings.catch_warnings(action="ignore"):
            return image.getexif().get(ExifTags.Base.Orientation)
    except (*_PILLOW_ERRORS, IndexError, TypeError):
        return None


def _apply_16_bit_color_key(image: ImageFile.ImageFile, file: BinaryIO) -> None:
    """Add an alpha channel. Pillow keeps only the high bytes, so the low ones are decoded again."""
    low_bytes = Image.open(file, formats=["PNG"])
    low_bytes.tile = [low_bytes.tile[0]._replace(args="RGB;16L")]
    samples = np.asarray(low_bytes) | np.asarray(image).astype(np.uint16) << 8
    image.putalpha(Image.fromarray((samples != image.info.pop("transparency")).any(axis=-1)))
