"""The properties that the headers of a video, audio or image file declare."""

import io
import re
import struct
from collections.abc import Callable
from contextlib import suppress
from operator import attrgetter
from typing import Any, BinaryIO, NamedTuple

import av
import av.logging
from av.container import InputContainer

from headrace.errors import MediaError
from headrace.media.container.files import preserve_offset
from headrace.media.container.streams import (
    OpenStream,
    has_changed_stream_type,
    hide_excess,
    measure_excess,
    open_headers,
    select_stream,
)
from headrace.media.probe.frame_rate import (
    correct_field_rate,
    guess_frame_rate,
    may_count_fields,
    measure_frame_rate,
)
from headrace.media.probe.headers import FFMPEG_MUXER_NAME, copy_header, open_sparse_reader
from headrace.media.probe.joins import has_later_fragments, has_later_matroska_file
from headrace.media.probe.mpeg_duration import measure_mpeg_duration
from headrace.media.validation.damage import DamageLog
from headrace.media.validation.declared_size import ASF_SIGNATURE, read_at

# FFmpeg's name of the codec, by Pillow's name of the format, unless they are equal.
_IMAGE_CODECS = {"jpeg": "mjpeg", "mpo": "mjpeg", "avif": "av1", "heif": "hevc"}
_END_TIME_FORMATS = ("asf", "nut")
_MPEG_FORMATS = ("mpeg", "mpegts")
# MP4, WAV and AIFF declare all properties outside their packets.
_FULL_HEADER = re.compile(rb"....ftyp|.{8}(WAVE|AIF[FC])", re.DOTALL)


class MediaProperties(NamedTuple):
    """None is a property that the file lacks or does not declare.

    Attributes:
        width, height: The size of an upright frame with square pixels.
        fps: The average frame rate.
    """

    duration_s: float | None = None
    width: int | None = None
    height: int | None = None
    fps: float | None = None
    video_codec: str | None = None
    audio_codec: str | None = None


def read_properties(file: BinaryIO, damage: DamageLog) -> MediaProperties:
    """Describe the streams that the decoders would select in `file`, or raise `MediaError`."""
    file = open_sparse_reader(file)
    head = read_at(file, 0, 12)
    # The check of an ASF file would read all of its packets.
    if not head.startswith(ASF_SIGNATURE):
        file = hide_excess(file, measure_excess(file, damage))
    try:
        with av.logging.Capture():
            properties = _read_copied_header(file)
            # A GIF file can be an animation.
            if properties is None and not head.startswith(b"GIF8"):
                properties = _read_image_header(file)
            if properties is None:
                probes_packets = not _FULL_HEADER.match(head)
                find_rate = measure_frame_rate if probes_packets else guess_frame_rate
                with open_headers(file, probes_packets=probes_packets) as container:
                    properties = _describe_file(container, file, find_rate)
                if properties.video_codec and not (properties.width or probes_packets):
                    # FFmpeg takes the size of some codecs, such as MPEG-4, only from a packet.
                    with open_headers(file, probes_packets=True) as container:
                        properties = _describe_file(container, file, find_rate)
    except av.FFmpegError as error:
        raise MediaError(
            "the file is corrupt, truncated or not in a supported video, audio or image format: "
            f"{error.strerror}"
        ) from error
    if not (properties.video_codec or properties.audio_codec):
        raise MediaError("the file has no video or audio stream")
    return properties._replace(duration_s=None) if has_later_matroska_file(file) else properties


def _read_copied_header(file: BinaryIO) -> MediaProperties | None:
    """Return None unless the header alone has all that FFmpeg would find in the packets."""
    if header := copy_header(file):
        with (
            suppress(av.FFmpegError),
            open_headers(io.BytesIO(header.data), probes_packets=False) as container,
        ):
            # A copied header has no packets from which FFmpeg could guess.
            properties = _describe_container(container, None, attrgetter("average_rate"))
            has_video = properties.video_codec is not None
            if (properties.width and properties.fps) if has_video else properties.audio_codec:
                properties = _correct_rate(properties, container, file)
                duration_s = header.duration_s or properties.duration_s
                return properties._replace(duration_s=_subtract_start(duration_s, header.start_s))
    return None


def _describe_file(
    container: InputContainer, file: BinaryIO, find_rate: Callable[[Any], Any]
) -> MediaProperties:
    properties = _describe_container(container, file, find_rate)
    if has_changed_stream_type(container):
        return properties._replace(duration_s=None)
    properties = _correct_rate(properties, container, file)
    return properties._replace(duration_s=_correct_duration(properties.duration_s, container, file))


def _correct_rate(
    properties: MediaProperties, header: InputContainer, file: BinaryIO
) -> MediaProperties:
    """The rate in `header` is that of the packets, which may be single fields."""
    video = select_stream(None, header, "video")
    if not (properties.fps and may_count_fields(video, properties.fps)):
        return properties
    with preserve_offset(file), open_headers(file, probes_packets=True) as container:
        video = select_stream(None, container, "video")
        return properties._replace(fps=correct_field_rate(video, properties.fps))


def _correct_duration(
    duration_s: float | None, container: InputContainer, file: BinaryIO
) -> float | None:
    """Return None for joined recordings, of which `duration_s` describes only one."""
    stream = select_stream(None, container, "video") or select_stream(None, container, "audio")
    if stream is None or not duration_s:
        return duration_s
    if container.format.name in _MPEG_FORMATS:
        return measure_mpeg_duration(OpenStream(file, container, stream, None, []), duration_s)
    is_fragmented = container.format.name.startswith("mov") and not stream.frames
    return None if is_fragmented and has_later_fragments(stream) else duration_s


def _read_image_header(file: BinaryIO) -> MediaProperties | None:
    from headrace.media.image.pillow import read_image_header

    if not (header := read_image_header(file)):
        return None
    format_name, (height, width) = header[0].lower(), header[1]
    codec_name = _IMAGE_CODECS.get(format_name, format_name)
    return MediaProperties(width=width, height=height, video_codec=codec_name)


def _describe_container(
    container: InputContainer, file: BinaryIO | None, find_rate: Callable[[Any], Any]
) -> MediaProperties:
    video, audio = select_stream(file, container, "video"), select_stream(file, container, "audio")
    # An estimate from the bit rate of the first packets can be wrong by any factor.
    is_known = container.duration and container.duration_estimation_method != "bitrate"
    duration_s = (container.duration or 0) / av.time_base if is_known else None
    muxer_name = {key.lower(): text for key, text in container.metadata.items()}.get("encoder", "")
    format_name = container.format.name.partition(",")[0]
    if format_name in _END_TIME_FORMATS or (
        format_name == "matroska" and FFMPEG_MUXER_NAME in muxer_name
    ):
        duration_s = _subtract_start(duration_s, _find_start_time(container) if file else 0)
    properties = MediaProperties(
        duration_s=duration_s,
        video_codec=_get_codec_name(video),
        audio_codec=_get_codec_name(audio),
    )
    if video is None or video.cctx is None:
        return properties
    width, height = _compute_display_size(video)
    fps = float(find_rate(video) or 0)
    return properties._replace(width=width or None, height=height or None, fps=fps or None)


def _find_start_time(container: InputContainer) -> float:
    if container.start_time is not None:
        return container.start_time / av.time_base
    packet = next(container.demux(), None)  # Video in ASF has only decoding times.
    return float((packet.dts or 0) * (packet.time_base or 0)) if packet else 0.0


def _subtract_start(end_s: float | None, start_s: float) -> float | None:
    return end_s - start_s if end_s and 0 < start_s < end_s else end_s


def _get_codec_name(stream: Any) -> str | None:
    if stream is None:
        return None
    return str(stream.cctx.codec.canonical_name) if stream.cctx else "unknown"


def _compute_display_size(stream: Any) -> tuple[int, int]:
    """Return the (width, height) after the container's cropping, aspect ratio and rotation."""
    decoder, side_data = stream.cctx, stream.cctx.coded_side_data
    width, height = decoder.width, decoder.height
    top, bottom, left, right = struct.unpack_from("<4I", side_data.get("frame_cropping", bytes(16)))
    if top + bottom < height and left + right < width:
        width, height = width - left - right, height - top - bottom
    width = round(width * float(stream.sample_aspect_ratio or decoder.sample_aspect_ratio or 1))
    a, b = struct.unpack_from("2i", side_data.get("display_matrix", bytes(8)))
    return (height, width) if abs(b) > abs(a) else (width, height)
