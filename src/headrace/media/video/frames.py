"""Conversion of decoded video frames to upright RGB arrays with square pixels."""

import copy
import struct
from collections.abc import Callable
from functools import partial
from typing import Any

import av
import numpy as np
from av.video.reformatter import ColorRange
from numpy.typing import NDArray

from headrace.errors import MediaError
from headrace.media.container.streams import get_container_ratio
from headrace.media.rows import Crop, Quality, Size, compute_center_margins
from headrace.media.validation.sequences import COLOR_TAGS
from headrace.media.video.scaling import FrameScaler
from headrace.media.video.tone_mapping import HDR_TRANSFERS, map_to_srgb

MAX_SAMPLE_ASPECT_RATIO = 8
# An odd step keeps the picture centered, and takes lines from both fields of an interlaced one.
_FAST_LINE_STEP = 3
_UNSPECIFIED_MATRIX, _PRIMARIES_MATRICES, _MATRIX_BY_PRIMARIES = 2, (12, 13), {1: 1, 7: 7, 9: 9}
# A reserved value, and BT.2020 with constant luminance, which differs only in saturated colors.
_EQUIVALENT_MATRICES = {3: _UNSPECIFIED_MATRIX, 10: 9}
_UNSUPPORTED_MATRICES = {
    8: "YCgCo",
    11: "SMPTE 2085",
    14: "ICtCp",
    15: "IPT-C2",
    16: "YCgCo-Re",
    17: "YCgCo-Ro",
}


class FrameConverter:
    """Converts the frames of one stream, whose resolution and pixel format may change.

    Create it before the stream's first packet is decoded.
    """

    def __init__(
        self, stream: av.VideoStream, size: Size | None, crop: Crop | None, quality: Quality
    ) -> None:
        self._decoder = stream.cctx
        self._is_h264 = stream.cctx.name == "h264"
        self._is_fast = quality == "fast"
        # HEVC keeps its filters, because its checksums cover their output.
        if self._is_fast and self._is_h264:
            self._decoder.options = {**self._decoder.options, "skip_loop_filter": "nokey"}
        self._scaler = FrameScaler()
        self._is_intra_only = stream.cctx.codec.intra_only
        self._stored_size: Size | None = None
        self._size = size
        self._crop = crop
        self._container_ratio = get_container_ratio(stream)
        cropping = stream.cctx.coded_side_data.get("frame_cropping", bytes(16))
        self._container_margins: tuple[int, ...] = struct.unpack_from("<4I", cropping)

    def track_geometry(self, picture: av.VideoFrame) -> None:
        """Follow changes of the orientation and aspect ratio. Call it for every decoded picture."""
        is_resized = (picture.height, picture.width) != self._stored_size
        self._stored_size = (picture.height, picture.width)
        # An orientation in the bitstream stays in effect, unless each picture is a whole image.
        matrix = picture.side_data.get("DISPLAYMATRIX")
        if matrix is not None or is_resized or self._is_intra_only:
            self._read_orientation(matrix)
        # PyAV exposes only the decoder's ratio, which is a few frames ahead of its output.
        if is_resized or picture.key_frame:
            self._codec_ratio = self._decoder.sample_aspect_ratio

    def defer_conversion(self, picture: av.VideoFrame) -> Callable[[], NDArray[np.uint8]]:
        """Track `picture`, and return a function that converts it, also after later pictures."""
        self.track_geometry(picture)
        return partial(copy.copy(self).convert_picture, picture)

    def convert_picture(self, picture: av.VideoFrame) -> NDArray[np.uint8]:
        """Return `picture` as a contiguous array that shares no memory with the decoder."""
        (height, width), margins = self._compute_geometry(picture)
        picture.colorspace = _select_matrix(picture)
        if self._is_h264 and picture.color_range != ColorRange.JPEG:
            picture = _remove_implied_range(picture)
        picture = _remove_margins(picture, *margins)
        is_hdr = picture.color_trc in HDR_TRANSFERS
        if self._is_fast and picture.height >= _FAST_LINE_STEP * height:
            picture = _skip_lines(picture)
        format_name = "rgb48le" if is_hdr else "rgb24"
        scaled = self._scaler.scale_picture(picture, (height, width), format_name)
        pixels: NDArray[Any] = scaled.to_ndarray()
        if is_hdr:
            pixels = map_to_srgb(pixels, picture.color_trc, picture.color_primaries)
        if self._is_transposed:
            pixels = pixels.swapaxes(0, 1)
        pixels = pixels[:: self._row_step, :: self._column_step]
        # A frame that needed no conversion may be the decoder's reference for the next frame.
        if pixels.flags.c_contiguous and picture.format.name != "rgb24":
            return pixels
        if pixels[0].flags.c_contiguous:
            return pixels.copy()
        # Copying 3-byte elements transposes twice as fast as copying bytes.
        return pixels.view("V3").copy().view(np.uint8)

    def _read_orientation(self, matrix: Any) -> None:
        # The display matrix maps the stored point (x, y) to (a*x + c*y, b*x + d*y).
        a, b, _, c, d = (1, 0, 0, 0, 1) if matrix is None else struct.unpack_from("5i", matrix)
        self._is_transposed = abs(b) > abs(a)
        self._column_step = -1 if (c if self._is_transposed else a) < 0 else 1
        self._row_step = -1 if (b if self._is_transposed else d) < 0 else 1

    def _compute_geometry(self, picture: av.VideoFrame) -> tuple[Size, list[int]]:
        """Return the size to which `picture` is scaled before rotation, and its four margins."""
        top, bottom, left, right = self._container_margins
        if top + bottom >= picture.height or left + right >= picture.width:
            top = bottom = left = right = 0
        margins = [top, bottom, left, right]
        height, width = picture.height - top - bottom, picture.width - left - right
        if self._size is None:
            return (height, max(1, round(width * self._get_sample_aspect_ratio()))), margins
        size = self._size[::-1] if self._is_transposed else self._size
        if self._crop:
            stored_shape = (size[0], size[1] / self._get_sample_aspect_ratio())
            rows, columns = map(
                _split_margins, compute_center_margins((height, width), stored_shape)
            )
            margins = [sum(pair) for pair in zip(margins, (*rows, *columns), strict=True)]
        return size, margins

    def _get_sample_aspect_ratio(self) -> float:
        ratio = float(self._container_ratio or self._codec_ratio or 1)
        if ratio > MAX_SAMPLE_ASPECT_RATIO:
            raise MediaError(
                f"the sample aspect ratio {ratio:g} exceeds the limit of {MAX_SAMPLE_ASPECT_RATIO}"
            )
        return ratio


def _select_matrix(picture: av.VideoFrame) -> int:
    """Return the matrix coefficients of ITU-T H.273 with which FFmpeg can convert `picture`."""
    matrix = int(picture.colorspace)
    if matrix in _PRIMARIES_MATRICES:
        return _MATRIX_BY_PRIMARIES.get(picture.color_primaries, _UNSPECIFIED_MATRIX)
    if name := _UNSUPPORTED_MATRICES.get(matrix):
        raise MediaError(f"the video's color matrix {name} is not supported")
    return _EQUIVALENT_MATRICES.get(matrix, matrix)


def _remove_implied_range(picture: av.VideoFrame) -> av.VideoFrame:
    """Return `picture` in a pixel format that does not imply the full color range.

    The H.264 decoder keeps such a format after the full-range recording of a joined video has
    ended.
    """
    if not (format_name := picture.format.name).startswith("yuvj"):
        return picture
    result = av.VideoFrame(picture.width, picture.height, format_name.replace("yuvj", "yuv"))
    for source, target in zip(picture.planes, result.planes, strict=True):
        _view_samples(target)[:] = _view_samples(source)
    return _copy_color_tags(picture, result)


def _skip_lines(picture: av.VideoFrame) -> av.VideoFrame:
    """Return a view of every third line, or `picture` if its planes do not divide evenly."""
    step = _FAST_LINE_STEP
    if picture.format.name != "yuv420p" or picture.width % 2 or picture.height % (2 * step):
        return picture
    planes = tuple(_view_samples(plane)[step // 2 :: step] for plane in picture.planes)
    return _copy_color_tags(picture, av.VideoFrame.from_dlpack(planes, format="yuv420p"))


def _copy_color_tags(source: av.VideoFrame, target: av.VideoFrame) -> av.VideoFrame:
    for name in COLOR_TAGS:
        setattr(target, name, getattr(source, name))
    return target


def _view_samples(plane: Any) -> NDArray[np.uint8]:
    return np.ndarray((plane.height, plane.width), np.uint8, plane, strides=(plane.line_size, 1))


def _split_margins(margin: float) -> tuple[int, int]:
    """Round two margins. The first is even, so that subsampled chroma stays aligned."""
    total = int(2 * margin)
    first = min(2 * round(margin / 2), total - total % 2)
    return first, total - first


def _remove_margins(
    picture: av.VideoFrame, top: int, bottom: int, left: int, right: int
) -> av.VideoFrame:
    """Return the cropped `picture`, which may be changed in place."""
    if not (top or bottom or left or right):
        return picture
    if not _can_crop(picture.format, top, left):
        transfer, primaries = picture.color_trc, picture.color_primaries
        picture = picture.reformat(
            format="rgb48le" if transfer in HDR_TRANSFERS else "rgb24",
            src_color_range=picture.color_range,
            dst_color_range=ColorRange.JPEG,
            threads=1,
        )
        picture.color_trc, picture.color_primaries = transfer, primaries
    picture.crop_top, picture.crop_bottom = top, bottom
    picture.crop_left, picture.crop_right = left, right
    picture.apply_cropping(unaligned=True)
    return picture


def _can_crop(pixel_format: av.VideoFormat, top: int, left: int) -> bool:
    """Return whether a picture can start at that pixel, which is not so within a packed group."""
    if pixel_format.is_bit_stream or pixel_format.name == "uyyvyy411":
        return not (top or left)
    if pixel_format.is_bayer:
        return not (top % 2 or left % 2)
    is_subsampled = pixel_format.chroma_width(2) < 2
    return pixel_format.is_planar or not (is_subsampled and left % 2)
