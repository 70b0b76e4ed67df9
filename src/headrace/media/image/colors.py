"""Conversion of an image's samples, transparency and color profile to 8-bit sRGB."""

import functools
import io
from typing import Any

import numpy as np
from numpy.typing import NDArray
from PIL import Image, ImageCms, TiffImagePlugin

from headrace.errors import MediaError

_WHITE_IS_ZERO = 0
_UNSIGNED, _SIGNED = 1, 2
# Highlights and filter overshoot exceed the range in a few pixels, and another scale in most.
_MAX_CLIPPED_FRACTION = 0.5


def flatten_image(image: Image.Image) -> Image.Image:
    """Return `image` with 8 bits per sample, composited on white, in the mode L, RGB or CMYK."""
    if image.mode == "L" and _is_signed(image):
        # Pillow reads these bytes as unsigned.
        return Image.fromarray(np.asarray(image) ^ 0x80)
    if image.mode.startswith(("I", "F")):
        return _reduce_gray_to_8_bits(image)
    if image.has_transparency_data:
        mode = "L" if image.mode in ("1", "L", "LA") else "RGB"
        if image.mode != f"{mode}A":  # A conversion to the same mode copies the image.
            image = image.convert(f"{mode}A")
        background = Image.new(mode, image.size, "white")
        background.paste(image, mask=image)
        return background
    return image if image.mode in ("L", "RGB", "CMYK") else image.convert("RGB")


def convert_to_srgb(image: Image.Image, icc_profile: bytes | None) -> Image.Image:
    """Return the flattened `image` in the mode RGB."""
    if icc_profile and (transform := _build_srgb_transform(icc_profile, image.mode)):
        return transform.apply(image)
    return image if image.mode == "RGB" else image.convert("RGB")


def needs_conversion(icc_profile: bytes | None, mode: str) -> bool:
    """Return whether `convert_to_srgb` changes the colors of an image of `mode`."""
    return bool(icc_profile and _build_srgb_transform(icc_profile, mode))


def _is_signed(image: Image.Image) -> bool:
    tags: Any = getattr(image, "tag_v2", {})
    return bool(tags.get(TiffImagePlugin.SAMPLEFORMAT, (_UNSIGNED,))[0] == _SIGNED)


def _reduce_gray_to_8_bits(image: Image.Image) -> Image.Image:
    """Map the whole range of the sample type to 0 to 255, where `Image.convert` would clip."""
    tags: Any = getattr(image, "tag_v2", {})
    samples = np.asarray(image)
    if image.mode == "F":
        values = np.nan_to_num(samples)
    else:
        value_count = 2 ** tags.get(TiffImagePlugin.BITSPERSAMPLE, (16,))[0]
        is_signed = _is_signed(image)
        # Pillow stores unsigned 32-bit samples as signed ones.
        values = samples.view(np.uint32) if image.mode == "I" and not is_signed else samples
        values = (values.astype(np.float32) + is_signed * value_count / 2) / (value_count - 1)
    if tags.get(TiffImagePlugin.PHOTOMETRIC_INTERPRETATION) == _WHITE_IS_ZERO:
        values = 1 - values
    if "transparency" in image.info:
        values[samples == image.info["transparency"]] = 1
    return Image.fromarray(quantize_floats(values))


def quantize_floats(samples: NDArray[Any]) -> NDArray[np.uint8]:
    """Map the range from 0 to 1 to bytes, or raise `MediaError` if most `samples` exceed it."""
    values = np.nan_to_num(samples)
    if np.mean((values < 0) | (values > 1)) > _MAX_CLIPPED_FRACTION:
        raise MediaError(
            f"the image has floating-point samples from {values.min():g} to "
            f"{values.max():g}, but only the range from 0 to 1 has a defined brightness"
        )
    return np.asarray((values.clip(0, 1) * 255).round(), np.uint8)


@functools.lru_cache(maxsize=4)
def _build_srgb_transform(icc_profile: bytes, mode: str) -> ImageCms.ImageCmsTransform | None:
    """Return None if `icc_profile` equals sRGB, or is invalid for `mode`, as viewers ignore it."""
    try:
        profile = ImageCms.getOpenProfile(io.BytesIO(icc_profile))
        transform = ImageCms.buildTransform(profile, ImageCms.createProfile("sRGB"), mode, "RGB")
    except ImageCms.PyCMSError:
        return None
    if mode != "RGB":
        return transform
    colors = np.stack(np.meshgrid(*[np.arange(0, 256, 17)] * 3), axis=-1).reshape(1, -1, 3)
    converted_colors = np.asarray(transform.apply(Image.fromarray(colors.astype(np.uint8))))
    return transform if np.abs(converted_colors - colors).max() > 2 else None
