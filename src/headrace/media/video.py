"""The video decoding stage."""

import math
from collections.abc import Iterator
from typing import TYPE_CHECKING, cast

from headrace.errors import ConfigurationError
from headrace.media.rows import Row, Size, require_library, split_row, validate_size

if TYPE_CHECKING:
    from av import VideoStream

# Matroska and FLV round timestamps to milliseconds.
_TIMESTAMP_TOLERANCE_S = 0.001


class VideoDecoder:
    """A `flat_map` stage that replaces "data" with "frame", "frame_index" and "timestamp_s".

    "frame" is an upright RGB uint8 array. "frame_index" counts all frames of the video, including
    those that `fps` omits. A truncated or corrupt file raises `MediaError`.

    Args:
        fps: Keep only the first frame in each interval of 1/fps seconds. No frame is repeated.
        size: The (height, width) of the output, or None for each frame's display size.
    """

    def __init__(self, fps: float | None = None, size: Size | None = None) -> None:
        require_library("av")
        if fps is not None and not 0 < fps < math.inf:
            raise ConfigurationError(f"fps must be a positive number or None, not {fps!r}")
        self._fps = fps
        self._size = validate_size(size)

    def __call__(self, row: Row) -> Iterator[Row]:
        from headrace.media.container import open_stream
        from headrace.media.frames import FrameConverter

        file, columns = split_row(row)
        with open_stream(file, "video") as (stream, timed_frames):
            converter = FrameConverter(cast("VideoStream", stream), self._size)
            previous_interval_index = -1
            for frame_index, (frame, timestamp_s) in enumerate(timed_frames):
                if self._fps is not None:
                    interval_index = int((timestamp_s + _TIMESTAMP_TOLERANCE_S) * self._fps)
                    if interval_index == previous_interval_index:
                        continue
                    previous_interval_index = interval_index
                yield {
                    **columns,
                    "frame": converter.convert_frame(frame),
                    "frame_index": frame_index,
                    "timestamp_s": timestamp_s,
                }
