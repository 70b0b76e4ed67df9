"""The image decoding stage."""

from headrace.media.rows import Row, Size, require_library, split_row, validate_size


class ImageDecoder:
    """A `map` stage that replaces "data" with "image", an upright sRGB uint8 array.

    A truncated or corrupt file raises `MediaError`.

    Args:
        size: The (height, width) of the output, or None for the image's own size.
    """

    def __init__(self, size: Size | None = None) -> None:
        require_library("PIL")
        self._size = validate_size(size)

    def __call__(self, row: Row) -> Row:
        from headrace.media.pillow import read_image

        file, columns = split_row(row)
        return {**columns, "image": read_image(file, self._size)}
