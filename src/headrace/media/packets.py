"""Demuxing and decoding of one stream, such that no packet is lost without an error."""

from collections.abc import Iterator
from typing import Any, cast

import av
import av.logging
from av.container import InputContainer
from av.stream import Stream

from headrace.errors import MediaError
from headrace.media.ffmpeg_log import check_log
from headrace.media.integrity.lengths import DeclaredLength
from headrace.media.integrity.pictures import PictureTracker

# These formats store audio as a byte stream, which a recorder or an editor cuts within a frame.
_BYTE_STREAM_FORMATS = ("avi", "mpeg", "mpegts")
# The first bytes of a frame of MPEG audio or AAC, and of AC-3.
_AUDIO_SYNC_WORDS = (b"\xff", b"\x0b\x77")
# The corruption flag is also set where two transport streams are concatenated, and by the short
# read at the end of a WAV file of undeclared length.
_UNRELIABLE_FLAG_FORMATS = ("mpegts", "wav")


def decode_packets(stream: Stream, declared_length: DeclaredLength) -> Iterator[Any]:
    """Yield the frames of `stream`, or raise `MediaError` if one is corrupt or missing."""
    tracker = PictureTracker(stream)
    is_synchronizing = False
    for index, packet in enumerate(_demux_packets(stream, declared_length)):
        tracker.add_packet(index, packet)
        try:
            with av.logging.Capture() as log_records:
                frames = stream.decode(packet)
        except av.InvalidDataError:
            # A fragment can contain sync words, at which the parser starts further packets.
            is_synchronizing |= _is_audio_fragment(stream, index, packet)
            if is_synchronizing:
                continue
            raise
        is_synchronizing = False
        check_log(log_records)
        for frame in frames:
            if (frame.is_corrupt or frame.decode_error_flags) and not _is_avi_audio_end(packet):
                raise MediaError(f"the file has a corrupt frame near packet {index}")
            tracker.add_frame(frame)
            yield frame
    tracker.check_completeness()


def _demux_packets(stream: Stream, declared_length: DeclaredLength) -> Iterator["av.Packet[Any]"]:
    """Yield the packets that have data, and then the empty packet that flushes the decoder."""
    is_flag_reliable = stream.container.format.name not in _UNRELIABLE_FLAG_FORMATS
    packet_count = size_bytes = 0
    packets = cast(InputContainer, stream.container).demux(stream)
    while True:
        with av.logging.Capture() as log_records:
            packet = next(packets, None)
        check_log(log_records)
        if packet is None:
            break
        if packet.is_corrupt and is_flag_reliable:
            raise MediaError(f"the file is truncated or corrupt at packet {packet_count}")
        packet_count += packet.size > 0
        size_bytes += packet.size
        # Theora repeats a frame with an empty packet, which the decoder rejects.
        if packet.size or packet.pts is None:
            yield packet
    for unit, count, declared_count in (
        ("packets", packet_count, declared_length.packet_count),
        ("bytes", size_bytes, declared_length.size_bytes),
    ):
        if count < declared_count:
            raise MediaError(
                f"the file is truncated or corrupt: its {stream.type} stream has {count} of "
                f"{declared_count} {unit}"
            )


def _is_audio_fragment(stream: Stream, index: int, packet: "av.Packet[Any]") -> bool:
    """Return whether `packet` is a partial first frame, or a tag between concatenated MP3 files."""
    format_name = stream.container.format.name
    if format_name == "mp3":
        return bytes(packet).startswith((b"ID3", b"TAG"))
    is_first = index == 0 and stream.type == "audio" and format_name in _BYTE_STREAM_FORMATS
    return is_first and not bytes(packet).startswith(_AUDIO_SYNC_WORDS)


def _is_avi_audio_end(packet: Any) -> bool:
    """Return whether `packet` reaches the last audio chunk, whose last frame may be partial."""
    stream = packet.stream
    if stream.type != "audio" or stream.container.format.name != "avi" or not stream.index_entries:
        return False
    return bool((packet.dts or 0) + (packet.duration or 0) >= stream.index_entries[-1].timestamp)
