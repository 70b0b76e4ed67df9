"""Conversion of decoded video frames to upright RGB arrays with square pixels."""

import struct
from typing import cast

import av
import av.filter
import numpy as np
from av.video.reformatter import ColorTrc, VideoReformatter
from numpy.typing import NDArray

from headrace.errors import MediaError
from headrace.media.rows import Size

MAX_SAMPLE_ASPECT_RATIO = 8

_HDR_TRANSFERS = (ColorTrc.SMPTE2084, ColorTrc.ARIB_STD_B67)


class FrameConverter:
    """Converts the frames of one stream, whose resolution and pixel format may change."""

    def __init__(self, stream: av.VideoStream, size: Size | None) -> None:
        self._stream = stream
        self._size = size
        self._initial_codec_ratio = stream.cctx.sample_aspect_ratio
        # `VideoFrame.reformat` would compute the scaling filters again for every frame.
        self._reformatter = VideoReformatter()
        self._source_format: object = None

    def convert_frame(self, frame: av.VideoFrame) -> NDArray[np.uint8]:
        """Return `frame` as a contiguous array that shares no memory with the decoder."""
        source_format = (frame.width, frame.height, frame.format.name, frame.color_trc)
        if source_format != self._source_format:
            self._source_format = source_format
            self._configure_for(frame)
        if self._tone_mapper is None:
            rgb_frame = self._reformatter.reformat(
                frame,
                self._width,
                self._height,
                "rgb24",
                src_color_range=frame.color_range,
                threads=1,
            )
        else:
            self._tone_mapper.vpush(frame)
            rgb_frame = self._tone_mapper.vpull()
        pixels = cast(NDArray[np.uint8], rgb_frame.to_ndarray())
        if self._is_transposed:
            pixels = pixels.swapaxes(0, 1)
        pixels = pixels[:: self._row_step, :: self._column_step]
        # A frame that needed no conversion may be the decoder's reference for the next frame.
        return pixels.copy() if frame.format.name == "rgb24" else np.ascontiguousarray(pixels)

    def _configure_for(self, frame: av.VideoFrame) -> None:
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
        is_hdr = frame.color_trc in _HDR_TRANSFERS
        self._tone_mapper = self._build_tone_mapper(frame) if is_hdr else None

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

    def _build_tone_mapper(self, frame: av.VideoFrame) -> av.filter.Graph:
        graph = av.filter.Graph()
        graph.threads = 1
        scale_options = (
            f"{self._width}:{self._height}:flags=bilinear:"
            "out_primaries=bt709:out_transfer=bt709:intent=perceptual"
        )
        graph.link_nodes(
            graph.add(
                "buffer",
                f"video_size={frame.width}x{frame.height}:pix_fmt={frame.format.name}:"
                f"time_base=1/1:colorspace={frame.colorspace}:range={frame.color_range}",
            ),
            graph.add("scale", scale_options),
            graph.add("format", "rgb24"),
            graph.add("buffersink"),
        ).configure()
        return graph
