"""Conversion of decoded video frames to upright RGB arrays with square pixels."""

import struct
from typing import Any

import av
import numpy as np
from numpy.typing import NDArray

from headrace.errors import MediaError
from headrace.media.rows import Size
from headrace.media.tone_mapping import HDR_TRANSFERS, map_to_srgb

MAX_SAMPLE_ASPECT_RATIO = 8


class FrameConverter:
    """Converts the frames of one stream, whose resolution and pixel format may change."""

    def __init__(self, stream: av.VideoStream, size: Size | None) -> None:
        self._stream = stream
        self._size = size
        self._initial_codec_ratio = stream.cctx.sample_aspect_ratio
        self._stored_size: Size | None = None

    def convert_frame(self, frame: av.VideoFrame) -> NDArray[np.uint8]:
        """Return `frame` as a contiguous array that shares no memory with the decoder."""
        if (frame.height, frame.width) != self._stored_size:
            self._configure_geometry(frame)
        is_hdr = frame.color_trc in HDR_TRANSFERS
        pixels: NDArray[Any] = frame.to_ndarray(
            format="rgb48le" if is_hdr else "rgb24",
            height=self._height,
            width=self._width,
            src_color_range=frame.color_range,
            threads=1,
        )
        if is_hdr:
            pixels = map_to_srgb(pixels, frame.color_trc)
        if self._is_transposed:
            pixels = pixels.swapaxes(0, 1)
        pixels = pixels[:: self._row_step, :: self._column_step]
        # A frame that needed no conversion may be the decoder's reference for the next frame.
        if pixels.flags.c_contiguous and frame.format.name != "rgb24":
            return pixels
        # Copying 3-byte elements transposes twice as fast as copying bytes.
        return pixels.view("V3").copy().view(np.uint8)

    def _configure_geometry(self, frame: av.VideoFrame) -> None:
        self._stored_size = (frame.height, frame.width)
        # The display matrix maps the stored point (x, y) to (a*x + c*y, b*x + d*y).
        matrix = frame.side_data.get("DISPLAYMATRIX")
        a, b, _, c, d = (1, 0, 0, 0, 1) if matrix is None else struct.unpack_from("5i", matrix)
        self._is_transposed = abs(b) > abs(a)
        self._column_step = -1 if (c if self._is_transposed else a) < 0 else 1
        self._row_step = -1 if (b if self._is_transposed else d) < 0 else 1
        if self._size is None:
            self._height = frame.height
            self._width = max(1, round(frame.width * self._get_sample_aspect_ratio()))
        else:
            self._height, self._width = self._size[::-1] if self._is_transposed else self._size

    def _get_sample_aspect_ratio(self) -> float:
        # The container's ratio overrides the codec's, unless the codec's changes in mid-stream.
        codec_ratio = self._stream.cctx.sample_aspect_ratio
        has_changed = codec_ratio != self._initial_codec_ratio
        ratio = float((codec_ratio if has_changed else self._stream.sample_aspect_ratio) or 1)
        if ratio > MAX_SAMPLE_ASPECT_RATIO:
            raise MediaError(
                f"the sample aspect ratio {ratio:g} exceeds the limit of {MAX_SAMPLE_ASPECT_RATIO}"
            )
        return ratio
