"""Decoding of the selected frames of a video."""

from collections.abc import Iterator
from typing import BinaryIO

from headrace.media.container import OpenStream, open_stream
from headrace.media.damage import DamageLog
from headrace.media.frames import FrameConverter
from headrace.media.packets import StreamDecoder
from headrace.media.rows import Crop, Size
from headrace.media.selection import Frame, FrameSelection


def sample_video(
    file: BinaryIO,
    selection: FrameSelection,
    size: Size | None,
    crop: Crop | None,
    damage: DamageLog,
) -> Iterator[Frame]:
    """Yield the selected frames of `file`, each with an RGB array as its picture."""
    selected_indices = None
    if selection.frame_count is not None:
        with open_stream(file, "video", DamageLog(damage.is_tolerated)) as source:
            frames = _decode_all_frames(source, DamageLog(damage.is_tolerated))
            frames = (frame._replace(picture=None) for frame in frames)
            selected_indices = {frame.frame_index for frame in selection.select_frames(frames)}
    with open_stream(file, "video", damage) as source:
        converter = FrameConverter(source.stream, size, crop)
        frames = converter.track_geometry(_decode_all_frames(source, damage))
        for frame in selection.filter_frames(frames):
            if selected_indices is None or frame.frame_index in selected_indices:
                yield frame._replace(picture=converter.convert_picture(frame.picture))


def _decode_all_frames(source: OpenStream, damage: DamageLog) -> Iterator[Frame]:
    decoder = StreamDecoder(source, damage)
    for index, (picture, time_s) in enumerate(decoder.decode_frames()):
        yield Frame(index, time_s, decoder.is_keyframe(picture), picture)
