"""The length that a container declares for one of its streams."""

from typing import Any, BinaryIO, NamedTuple

from av.container import InputContainer

from headrace.errors import MediaError
from headrace.media.integrity.audio_frames import check_audio_frames
from headrace.media.integrity.mp4_tables import check_sample_tables
from headrace.media.integrity.mpegts import count_timestamps
from headrace.media.integrity.riff import measure_avi_stream

_DURATION_TOLERANCE_S = 0.001
_MP3_DECODER_DELAY_SAMPLES = 529
_PROGRESSIVE = 1


class DeclaredLength(NamedTuple):
    """Lower bounds on the packets of a stream."""

    packet_count: int = 0
    size_bytes: int = 0


def read_declared_length(file: BinaryIO, stream: Any) -> DeclaredLength:
    """Return what the demuxer must deliver for `stream`. The offset of `file` is preserved.

    Raises:
        MediaError: The structures that declare the packets are damaged.
    """
    demuxer_offset = file.tell()
    length = DeclaredLength()
    match stream.container.format.name.partition(",")[0]:
        case "mov":
            length = DeclaredLength(_count_mp4_packets(file, stream))
        case "mpegts":
            # An MPEG-2 packet holds both fields of a frame, and each may have a timestamp.
            has_fields = (
                stream.cctx.name == "mpeg2video" and stream.cctx.field_order != _PROGRESSIVE
            )
            length = DeclaredLength(count_timestamps(file, stream.id) // (2 if has_fields else 1))
        case "avi":
            length = DeclaredLength(size_bytes=measure_avi_stream(file, stream.index))
        case "mxf" if stream.type == "video":
            length = DeclaredLength(stream.duration or 0)
        case "aac" | "ac3" | "eac3" | "mp3" if (
            stream.container.duration_estimation_method != "stream"
        ):
            check_audio_frames(file)
    file.seek(demuxer_offset)
    return length


def check_audio_duration(container: InputContainer, stream: Any, duration_s: float) -> None:
    """Raise `MediaError` if the header of an audio file declares more than `duration_s`."""
    if container.duration_estimation_method != "stream":
        return
    declared_s = float((stream.duration or 0) * stream.time_base)
    missing_s = declared_s - duration_s
    missing_sample_count = round(missing_s * stream.cctx.sample_rate)
    # An MP3 file that was cut without encoding has no padding to flush the decoder.
    is_delay = container.format.name == "mp3" and missing_sample_count == _MP3_DECODER_DELAY_SAMPLES
    # Some ADPCM encoders count the 4-bit samples of a last, partial block, but do not write it.
    is_partial_block = (
        stream.cctx.name.startswith("adpcm") and missing_sample_count < 2 * stream.cctx.block_align
    )
    if missing_s > _DURATION_TOLERANCE_S and not is_delay and not is_partial_block:
        raise MediaError(
            f"the file is truncated or corrupt: it has {duration_s:.3f} of {declared_s:.3f} s"
        )


def _count_mp4_packets(file: BinaryIO, stream: Any) -> int:
    entries = stream.index_entries
    # `frames` counts the samples in the tables, and none of those in movie fragments.
    if sum(not entry.is_discard for entry in entries) < stream.frames:
        check_sample_tables(file, stream.index)
    # Some recorders end a track with an empty sample.
    return len(entries) - sum(entry.size == 0 for entry in entries[-1:])
