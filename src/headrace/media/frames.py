"""Conversion of decoded video frames to upright RGB arrays with square pixels."""

import struct
from typing import Any

import av
import numpy as np
from av.video.reformatter import ColorRange
from numpy.typing import NDArray

from headrace.errors import MediaError
from headrace.media.rows import Crop, Size, compute_center_margins
from headrace.media.sequences import COLOR_TAGS
from headrace.media.tone_mapping import HDR_TRANSFERS, map_to_srgb

MAX_SAMPLE_ASPECT_RATIO = 8


class FrameConverter:
    """Converts the frames of one stream, whose resolution and pixel format may change.

    Create it before the stream's first packet is decoded.
    """

    def __init__(self, stream: av.VideoStream, size: Size | None, crop: Crop | None) -> None:
        self._decoder = stream.cctx
        self._is_h264 = stream.cctx.name == "h264"
        self._stored_size: Size | None = None
        self._size = size
        self._crop = crop
        # The container's ratio overrides the codec's, and equals it if the container has none.
        has_own_ratio = stream.sample_aspect_ratio != stream.cctx.sample_aspect_ratio
        self._container_ratio = stream.sample_aspect_ratio if has_own_ratio else None
        cropping = stream.cctx.coded_side_data.get("frame_cropping", bytes(16))
        self._container_margins: tuple[int, ...] = struct.unpack_from("<4I", cropping)

    def track_geometry(self, picture: av.VideoFrame) -> None:
        """Follow changes of the orientation and aspect ratio. Call it for every decoded picture."""
        is_resized = (picture.height, picture.width) != self._stored_size
        if is_resized:
            self._stored_size = (picture.height, picture.width)
            self._read_orientation(picture)
        # PyAV exposes only the decoder's ratio, which is a few frames ahead of its output.
        if is_resized or picture.key_frame:
            self._codec_ratio = self._decoder.sample_aspect_ratio

    def convert_picture(self, picture: av.VideoFrame) -> NDArray[np.uint8]:
        """Return `picture` as a contiguous array that shares no memory with the decoder."""
        height, width = self._crop_picture(picture)
        if self._is_h264 and picture.color_range != ColorRange.JPEG:
            picture = _remove_implied_range(picture)
        is_hdr = picture.color_trc in HDR_TRANSFERS
        pixels: NDArray[Any] = picture.to_ndarray(
            format="rgb48le" if is_hdr else "rgb24",
            height=height,
            width=width,
            src_color_range=picture.color_range,
            threads=1,
        )
        if is_hdr:
            pixels = map_to_srgb(pixels, picture.color_trc)
        if self._is_transposed:
            pixels = pixels.swapaxes(0, 1)
        pixels = pixels[:: self._row_step, :: self._column_step]
        # A frame that needed no conversion may be the decoder's reference for the next frame.
        if pixels.flags.c_contiguous and picture.format.name != "rgb24":
            return pixels
        # Copying 3-byte elements transposes twice as fast as copying bytes.
        return pixels.view("V3").copy().view(np.uint8)

    def _read_orientation(self, picture: av.VideoFrame) -> None:
        # The display matrix maps the stored point (x, y) to (a*x + c*y, b*x + d*y).
        matrix = picture.side_data.get("DISPLAYMATRIX")
        a, b, _, c, d = (1, 0, 0, 0, 1) if matrix is None else struct.unpack_from("5i", matrix)
        self._is_transposed = abs(b) > abs(a)
        self._column_step = -1 if (c if self._is_transposed else a) < 0 else 1
        self._row_step = -1 if (b if self._is_transposed else d) < 0 else 1

    def _crop_picture(self, picture: av.VideoFrame) -> Size:
        """Crop `picture` in place, and return the size to which it is scaled before rotation."""
        top, bottom, left, right = self._container_margins
        if top + bottom < picture.height and left + right < picture.width:
            _remove_margins(picture, top, bottom, left, right)
        if self._size is None:
            ratio = self._get_sample_aspect_ratio()
            return picture.height, max(1, round(picture.width * ratio))
        size = self._size[::-1] if self._is_transposed else self._size
        if self._crop:
            stored_shape = (size[0], size[1] / self._get_sample_aspect_ratio())
            margins = compute_center_margins((picture.height, picture.width), stored_shape)
            (top, bottom), (left, right) = map(_split_margins, margins)
            _remove_margins(picture, top, bottom, left, right)
        return size

    def _get_sample_aspect_ratio(self) -> float:
        ratio = float(self._container_ratio or self._codec_ratio or 1)
        if ratio > MAX_SAMPLE_ASPECT_RATIO:
            raise MediaError(
                f"the sample aspect ratio {ratio:g} exceeds the limit of {MAX_SAMPLE_ASPECT_RATIO}"
            )
        return ratio


def _remove_implied_range(picture: av.VideoFrame) -> av.VideoFrame:
    """Return `picture` in a pixel format that does not imply the full color range.

    The H.264 decoder keeps such a format after the full-range part of a joined video has ended.
    """
    if not (format_name := picture.format.name).startswith("yuvj"):
        return picture
    copy = av.VideoFrame(picture.width, picture.height, format_name.replace("yuvj", "yuv"))
    for source, target in zip(picture.planes, copy.planes, strict=True):
        _view_samples(target)[:] = _view_samples(source)
    for name in COLOR_TAGS:
        setattr(copy, name, getattr(picture, name))
    return copy


def _view_samples(plane: Any) -> NDArray[np.uint8]:
    return np.ndarray((plane.height, plane.width), np.uint8, plane, strides=(plane.line_size, 1))


def _split_margins(margin: float) -> tuple[int, int]:
    """Round two margins. The first is even, so that subsampled chroma stays aligned."""
    total = int(2 * margin)
    first = min(2 * round(margin / 2), total - total % 2)
    return first, total - first


def _remove_margins(picture: av.VideoFrame, top: int, bottom: int, left: int, right: int) -> None:
    if top or bottom or left or right:
        picture.crop_top, picture.crop_bottom = top, bottom
        picture.crop_left, picture.crop_right = left, right
        picture.apply_cropping(unaligned=True)
