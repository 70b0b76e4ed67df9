"""The image decoding stage."""

from dataclasses import KW_ONLY, dataclass

from headrace.media.rows import (
    Crop,
    Decoder,
    Quality,
    Row,
    Size,
    extract_file,
    require_library,
    validate_geometry,
    validate_quality,
)


@dataclass(eq=False)
class ImageDecoder(Decoder):
    """A `map` stage that replaces "data" with "image", an upright sRGB uint8 array.

    A truncated or corrupt file raises `MediaError`.

    Attributes:
        size: The (height, width) of the output, or None for the image's own size.
        crop: "center" cuts the image to the aspect ratio of `size` before scaling it.
        quality: "fast" lets libjpeg reduce a JPEG file that has at least three times `size`.
    """

    size: Size | None = None
    _: KW_ONLY
    crop: Crop | None = None
    # "fast" decodes a photo of 12 megapixels in under half the time. It is off because the error
    # of its pixels has no bound. Turn it on for large photos. See journal/jpeg-decoding.md.
    quality: Quality = "exact"

    def __post_init__(self) -> None:
        for module_name in ("PIL", "pillow_heif", "simplejpeg", "tifffile"):
            require_library(module_name)
        self.size = validate_geometry(self.size, self.crop)
        validate_quality(self.quality)

    def __call__(self, row: Row) -> Row:
        from headrace.media.image.pillow import read_image

        file, columns = extract_file(row)
        return {**columns, "image": read_image(file, self.size, self.crop, self.quality)}
