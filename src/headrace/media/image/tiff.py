"""Floating-point TIFF files for which Pillow has no mode: color, and gray of 16 or 64 bits."""

from typing import Any, BinaryIO

import numpy as np
from PIL import ExifTags, Image

from headrace.errors import MediaError
from headrace.media.image.colors import quantize_floats

TIFF_SIGNATURES = (b"II*\0", b"MM\0*", b"II+\0", b"MM\0+")

_MODES_BY_PHOTOMETRIC = {0: "L", 1: "L", 2: "RGB"}
_WHITE_IS_ZERO = 0
_ASSOCIATED_ALPHA, _UNASSOCIATED_ALPHA = 1, 2


def read_float_tiff(file: BinaryIO) -> Image.Image | None:
    """Return the first image with 8 bits per sample, or None if it has other samples."""
    import tifffile

    file.seek(0)
    try:
        with tifffile.TiffFile(file, name="image") as tiff:
            pages: Any = tiff.pages
            page = next((page for page in pages if not page.subfiletype & 1), None)
            if page is None or page.dtype is None or page.dtype.kind != "f":
                return None
            if not (mode := _MODES_BY_PHOTOMETRIC.get(page.photometric)):
                return None
            if page.size > 2 * (Image.MAX_IMAGE_PIXELS or page.size) * (len(mode) + 1):
                raise Image.DecompressionBombError(f"it has {page.size} samples")
            # tifffile fills missing strips with zeros.
            if not all(page.databytecounts) or len(page.dataoffsets) < np.prod(page.chunked):
                raise MediaError("the image is truncated or corrupt: a strip or tile is missing")
            # The axes are the planes, the depth, the rows, the columns and the channels.
            planes = page.asarray(squeeze=False, maxworkers=1)[:, 0]
    except (LookupError, TypeError, ArithmeticError, ImportError) as error:
        raise MediaError(f"the TIFF file cannot be decoded: {error}") from error
    samples = planes[0] if len(planes) == 1 else np.concatenate(planes, axis=-1)
    image = _build_image(samples, mode, page)
    image.info["icc_profile"] = page.iccprofile
    image.getexif()[ExifTags.Base.Orientation] = page.tags.valueof("Orientation", 1)
    return image


def _build_image(samples: Any, mode: str, page: Any) -> Image.Image:
    colors = quantize_floats(samples[..., : len(mode)])
    colors = 255 - colors if page.photometric == _WHITE_IS_ZERO else colors
    alpha_type = next(iter(page.extrasamples), None)
    if alpha_type in (_ASSOCIATED_ALPHA, _UNASSOCIATED_ALPHA):
        colors = np.dstack([colors, quantize_floats(samples[..., len(mode)])])
        mode += "a" if alpha_type == _ASSOCIATED_ALPHA else "A"
    image = Image.frombytes(mode, (colors.shape[1], colors.shape[0]), colors.tobytes())
    return image.convert(mode.upper())
