"""Decoding of image files to upright sRGB arrays with Pillow."""

import functools
import io
import struct
from typing import BinaryIO

import numpy as np
from numpy.typing import NDArray
from PIL import ExifTags, Image, ImageCms, ImageFile, UnidentifiedImageError

from headrace.errors import MediaError
from headrace.media.integrity.elements import read_at
from headrace.media.rows import Size

# EPS is excluded because Pillow runs Ghostscript on it.
FORMATS = ("JPEG", "PNG", "WEBP", "GIF", "BMP", "TIFF", "AVIF", "JPEG2000", "PPM")

# Deflate expands by at most 1032, and a pixel has at least one bit. JPEG and BMP expand less.
_MAX_PIXELS_PER_BYTE = 1032 * 8
_BOUNDED_EXPANSION_FORMATS = ("PNG", "JPEG", "MPO", "BMP")
_JPEG_END = b"\xff\xd9"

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


def read_image(file: BinaryIO, size: Size | None) -> NDArray[np.uint8]:
    """Return the first image in `file`, scaled to `size`, or raise `MediaError`."""
    # Several machine learning libraries enable this global option when they are imported.
    previous_setting, ImageFile.LOAD_TRUNCATED_IMAGES = ImageFile.LOAD_TRUNCATED_IMAGES, False
    try:
        image = _load_image(file, size)
        orientation = image.getexif().get(ExifTags.Base.Orientation, 1)
    except UnidentifiedImageError as error:
        raise MediaError(
            f"the file is corrupt or not in a supported image format ({', '.join(FORMATS)})"
        ) from error
    except Image.DecompressionBombError as error:
        raise MediaError(f"the image is too large: {error}") from error
    except (OSError, SyntaxError, ValueError, EOFError, RuntimeError, struct.error) as error:
        raise MediaError(f"the image is truncated or corrupt: {error}") from error
    finally:
        ImageFile.LOAD_TRUNCATED_IMAGES = previous_setting

    icc_profile = image.info.get("icc_profile")
    image = _remove_transparency(_reduce_to_8_bits(image))
    if size is not None:
        stored_size = size if orientation in (5, 6, 7, 8) else size[::-1]
        image = image.resize(stored_size, Image.Resampling.BILINEAR)
    if orientation in _TRANSPOSITIONS:
        image = image.transpose(_TRANSPOSITIONS[orientation])
    if icc_profile and (transform := _build_srgb_transform(icc_profile, image.mode)):
        image = transform.apply(image)
    return np.array(image if image.mode == "RGB" else image.convert("RGB"))


def _load_image(file: BinaryIO, size: Size | None) -> Image.Image:
    file_bytes = file.seek(0, io.SEEK_END)
    image = Image.open(file, formats=FORMATS)
    is_bounded = image.format in _BOUNDED_EXPANSION_FORMATS
    if is_bounded and image.width * image.height > file_bytes * _MAX_PIXELS_PER_BYTE:
        raise MediaError(
            f"the image is truncated or corrupt: {file_bytes} bytes cannot hold the "
            f"{image.width}x{image.height} pixels that its header declares"
        )
    if image.format == "PNG":
        # `load` ignores the checksums of the pixel data, and `verify` leaves the image unusable.
        image.verify()
        image = Image.open(file, formats=FORMATS)
    if image.format in ("JPEG", "MPO"):
        _check_jpeg_end(file, file_bytes)
    if size is not None:
        # The JPEG decoder scales by 1/2, 1/4 or 1/8 as long as the result covers this size.
        image.draft(None, (max(size), max(size)))
    image.load()
    return image


def _check_jpeg_end(file: BinaryIO, file_bytes: int) -> None:
    """Detect an interrupted copy to a preallocated file, whose zeros would decode as pixels.

    `file` is at the start of the pixel data, where `Image.open` leaves it.
    """
    offset = file.tell()
    if read_at(file, file_bytes - 1, 1) == b"\0" and _JPEG_END not in read_at(file, offset, -1):
        raise MediaError("the image is truncated: it ends with zeros and has no end marker")


def _reduce_to_8_bits(image: Image.Image) -> Image.Image:
    """Rescale 16-bit and floating-point grayscale, which `Image.convert` would clip."""
    if not image.mode.startswith(("I", "F")):
        return image
    values = np.array(image, np.float32)
    values *= 255 if image.mode == "F" else 255 / 65535
    return Image.fromarray(np.nan_to_num(values).round().clip(0, 255).astype(np.uint8))


def _remove_transparency(image: Image.Image) -> Image.Image:
    """Return `image` composited on white, in the mode L, RGB or CMYK."""
    if image.has_transparency_data:
        image = image.convert("RGBA")
        background = Image.new("RGB", image.size, "white")
        background.paste(image, mask=image)
        return background
    return image if image.mode in ("L", "RGB", "CMYK") else image.convert("RGB")


@functools.lru_cache(maxsize=4)
def _build_srgb_transform(icc_profile: bytes, mode: str) -> ImageCms.ImageCmsTransform | None:
    """Return None if `icc_profile` is sRGB, or is invalid for `mode`: viewers ignore it then."""
    try:
        profile = ImageCms.getOpenProfile(io.BytesIO(icc_profile))
        if ImageCms.getProfileDescription(profile).startswith("sRGB"):
            return None
        return ImageCms.buildTransform(profile, ImageCms.createProfile("sRGB"), mode, "RGB")
    except ImageCms.PyCMSError:
        return None
