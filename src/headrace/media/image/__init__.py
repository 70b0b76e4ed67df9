"""The image decoding stage."""

from dataclasses import KW_ONLY, dataclass

from headrace.media.rows import (
    Crop,
    Decoder,
    Row,
    Size,
    extract_file,
    require_library,
    validate_geometry,
)


@dataclass(eq=False)
class ImageDecoder(Decoder):
    """A `map` stage that replaces "data" with "image", an upright sRGB uint8 array.

    A truncated or corrupt file raises `MediaError`.

    Attributes:
        size: The (height, width) of the output, or None for the image's own size.
        crop: "center" cuts the image to the aspect ratio of `size` before scaling it.
    """

    size: Size | None = None
    _: KW_ONLY
    crop: Crop | None = None

    def __post_init__(self) -> None:
        for module_name in ("PIL", "pillow_heif", "simplejpeg", "tifffile"):
            require_library(module_name)
        self.size = validate_geometry(self.size, self.crop)

    def __call__(self, row: Row) -> Row:
        from headrace.media.image.pillow import read_image

        file, columns = extract_file(row)
        return {**columns, "image": read_image(file, self.size, self.crop)}
