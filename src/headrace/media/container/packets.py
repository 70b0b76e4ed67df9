"""Decoding of every packet of a stream, and the distinction between damage and a cut.

A recording may start anywhere, and may stop anywhere unless it declares its size. An error before
its first keyframe or in its last packets is therefore a cut, and any other is damage.
"""

import bisect
import io
import itertools
import math
import re
from collections.abc import Iterable, Iterator
from functools import cached_property
from typing import Any

import av
import av.logging

from headrace.errors import MediaError
from headrace.media.container.demuxing import demux_observed, demux_stream
from headrace.media.container.files import preserve_offset
from headrace.media.container.streams import AUDIO_FORMATS, LogRecords, OpenStream
from headrace.media.container.timestamps import FrameClock
from headrace.media.validation.bitstream import MPEG2_CODECS, HeaderParser
from headrace.media.validation.damage import DamageLog
from headrace.media.validation.declared_size import (
    find_invalid_mxf_offset,
    is_flac_excerpt,
    list_matroska_ends,
)
from headrace.media.validation.last_packet import UNFRAMED_FORMATS, find_partial_packet
from headrace.media.validation.later_recordings import (
    has_earlier_recording,
    has_equal_live_recordings,
    has_later_recording,
)
from headrace.media.validation.lost_recordings import RecordingTracker
from headrace.media.validation.nut_gaps import NutGapTracker
from headrace.media.validation.output_order import LeadingPictureTracker, OutputOrderTracker
from headrace.media.validation.pictures import HEVC_RASL_TYPES, PictureTracker
from headrace.media.validation.sequences import SequenceTracker
from headrace.media.validation.short_packets import SHORT_PACKET_FORMATS, find_short_packet
from headrace.media.validation.skipped_packets import TAG_PREFIXES, GapTracker

# These demuxers, parsers and decoders skip damaged data. Others also log errors for valid files.
_SKIPPING_COMPONENTS = ("asf", "avi", "flv", "gif", "matroska,webm", "ogg", "opus")
# The FLV demuxer takes the missing rest of its last tag for another track.
_END_OF_FILE_MESSAGE = re.compile(r"prematurely|Truncating packet|EOF|read next track")
_LIVE_SEGMENT_MESSAGE = "unknown-length element with ID 0x18538067"
# These formats declare the size of each packet, so even in a recording a whole one is never cut.
_FRAMED_FORMATS = ("flv", "matroska", "mov")
# These formats always start with a keyframe.
_UNCUT_FORMATS = ("ivf", "mxf")
# The parser flags one of the last packets before the gap.
_MAX_PACKETS_BEFORE_JOIN = 2
# A cut leaves one incomplete packet, which the demuxer may report before the parser's last two.
_MAX_PACKETS_AFTER_CUT = 2
# These demuxers split a tag or other trailing bytes into any number of packets.
_RAW_AUDIO_FORMATS = (*AUDIO_FORMATS, "aac", "ac3", "amr", "dts", "eac3", "loas")
_DURATION_TOLERANCE_S = 0.001
_MP3_DECODER_DELAY_SAMPLES = 529
_UNKNOWN_FRAME_COUNT = 0xFFFFFFFF


def is_frame_damaged(frame: Any) -> bool:
    """Return whether the decoder concealed an error in `frame`."""
    return bool(frame.is_corrupt or frame.decode_error_flags)


def find_skip_message(log_records: LogRecords) -> str | None:
    """Return the first of the captured `log_records` that reports skipped data."""
    for level, component, text in log_records:
        is_harmless = "pts" in text or (component == "ogg" and "picture" in text)  # Cover art.
        if level <= av.logging.ERROR and component in _SKIPPING_COMPONENTS and not is_harmless:
            return text.strip()
    return None


class StreamDecoder:
    """Decodes one stream from its start, and reports all damage to `damage`."""

    def __init__(self, source: OpenStream, damage: DamageLog) -> None:
        self._source = source
        self._stream = source.stream
        self._damage = damage
        self._is_video = source.stream.type == "video"
        self._is_hevc = source.stream.cctx.name == "hevc"
        # An editor cuts the audio of an AVI file within a frame.
        is_audio_in_avi = source.format_name == "avi" and not self._is_video
        self._may_stop_anywhere = is_audio_in_avi or not source.has_declared_size
        may_start_in_gop = self._is_video and source.format_name not in _UNCUT_FORMATS
        self._is_starting = may_start_in_gop or self._may_stop_anywhere
        self._pictures = PictureTracker(source.stream.cctx.name)
        self._pictures.is_enabled &= (
            source.has_declared_size or source.format_name in _FRAMED_FORMATS
        )
        self._parser = HeaderParser(source.stream.cctx)
        self._sequences = SequenceTracker(source.stream.cctx)
        self._output_order = OutputOrderTracker(source.stream.cctx)
        self._leading_pictures = LeadingPictureTracker(source.stream.cctx)
        self._gaps = GapTracker(source)
        self._recordings = RecordingTracker(source)
        self._nut_gaps = NutGapTracker() if source.format_name == "nut" else None
        self._clock = FrameClock(source, damage)
        self._follows_join = False
        self._keyframe_pts: int | None = None
        self._all_keyframe_pts: set[int | None] = {None}
        self._has_picture_types = False
        # The PTS of each packet whose picture is incomplete, although its frame has no flag.
        self._partial_pts: set[int | None] = set()
        # The last packet, if it is known to be incomplete. The decoder does not get it.
        self._partial_packet: av.Packet[Any] | None = None
        # What `_load_index` has read of an MP4 file's index.
        self._keyframe_offsets: set[int] = set()
        self._entry_count, self._last_indexed_offset = 0, -1
        # The error that is damage if a valid packet follows it, or more packets than after a cut.
        self._suspected_cause: str | None = None
        self._later_packet_count = 0
        self._packet_count = self._size_bytes = self._last_pts = 0
        # The offset of the last packet before any damage.
        self._last_offset: int | None = None
        self._recording_ends: list[int] = []
        if source.format_name == "matroska" and source.excess_bytes:
            with preserve_offset(source.file):
                self._recording_ends = list_matroska_ends(source.file)
        # The indexes of the concatenated Matroska files that have given a packet.
        self._recording_indices: set[int] = set()

    def decode_frames(self) -> Iterator[tuple[Any, float]]:
        """Yield each frame and its time in seconds since the start of the file."""
        frame, audio_duration_s = None, 0.0
        for frame, time_s in self._clock.time_frames(self._decode_packets()):
            audio_duration_s += 0 if self._is_video else frame.samples / frame.sample_rate
            yield frame, time_s
        if frame is None:
            raise MediaError(f"the file is corrupt: its {self._stream.type} stream has no frames")
        self._check_length(audio_duration_s)

    def scan_packets(self) -> Iterator["av.Packet[Any] | None"]:
        """Yield the packets of a video without decoding them, and report the demuxer's damage.

        The last item is None if only a decoder can tell damage from a cut.
        """
        self._is_starting = False
        packets = filter(None, self._demux_packets(tests_last_packet=self._is_hevc))
        for packet in packets:
            if packet.is_corrupt or self._suspected_cause:
                if cause := self._suspected_cause:
                    keyframes = (
                        item for item in packets if item.is_keyframe and not item.is_corrupt
                    )
                    # In a full decode, these give a frame or exceed the errors that a cut leaves.
                    if next(itertools.islice(keyframes, _MAX_PACKETS_AFTER_CUT, None), None):
                        self._damage.report_damage(cause)
                yield None
                return
            if packet is not self._partial_packet:
                yield packet
        self._check_length(audio_duration_s=0)

    def decode_range(self, packets: Iterable["av.Packet[Any]"], start: int) -> Iterator[Any]:
        """Yield the frames of the video's `packets`, the first of which has the index `start`."""

        def count_packets() -> Iterator["av.Packet[Any] | None"]:
            for index, packet in enumerate(packets, start):
                self._packet_count = index
                yield packet
            yield None

        return self._decode_in_order(count_packets())

    def count_missing_frames(self) -> int:
        """Return how many packets have given no frame and no error, once all are decoded."""
        return self._pictures.count_missing_frames()

    def is_keyframe(self, frame: Any) -> bool:
        """Return whether both the container and the codec mark `frame` as a keyframe."""
        if not self._has_picture_types:  # Some decoders, such as CineForm's, mark no frame.
            return frame.pts is not None and frame.pts in self._all_keyframe_pts
        return bool(frame.key_frame) and frame.pts in self._all_keyframe_pts

    def is_marked_keyframe(self, packet: "av.Packet[Any]") -> bool:
        """Return the flag in the index of an MP4 file, which FFmpeg's parser may have replaced."""
        # A file whose header has no samples has no such flags.
        if packet.pos is None or self._source.format_name != "mov" or not self._stream.frames:
            return packet.is_keyframe
        if packet.pos > self._last_indexed_offset:
            self._load_index()
        if packet.pos > self._last_indexed_offset:
            return packet.is_keyframe
        return packet.pos in self._keyframe_offsets

    def _load_index(self) -> None:
        """Record the entries that FFmpeg has added, as it does for each fragment that it reads."""
        entries = self._stream.index_entries
        for index in range(self._entry_count, len(entries)):
            entry = entries[index]
            self._last_indexed_offset = max(self._last_indexed_offset, entry.pos)
            if entry.is_keyframe:
                self._keyframe_offsets.add(entry.pos)
        self._entry_count = len(entries)

    def _decode_packets(self) -> Iterator[Any]:
        # The HEVC decoder accepts a partial picture. That of MPEG-2 loses the previous one with it.
        loses_frame = self._stream.cctx.name in MPEG2_CODECS and not self._damage.is_tolerated
        packets = self._demux_packets(tests_last_packet=self._is_hevc or loses_frame)
        return self._decode_in_order(packets)

    def _decode_in_order(self, packets: Iterable["av.Packet[Any] | None"]) -> Iterator[Any]:
        for packet in packets:
            for frame in self._decode_packet(packet):
                self._pictures.add_frame(frame)
                if self._is_video and not self._has_picture_types:
                    self._has_picture_types = bool(frame.key_frame or frame.pict_type)
                if (
                    frame.pts is None
                    and (track := self._source.edited_track)
                    and track.omitted_samples
                ):
                    continue  # It is only a reference for a frame that FFmpeg's index omits.
                self._sequences.correct_frame(frame)
                if not self._output_order.check_frame(frame):
                    self._damage.report_damage(
                        f"the file is corrupt: its frames near packet {self._packet_count} are out "
                        "of order, as after a join without the later recording's parameter sets"
                    )
                yield frame

    def _demux_packets(self, *, tests_last_packet: bool) -> Iterator["av.Packet[Any] | None"]:
        """Yield the packets, and then None."""
        packets = self._start_demuxer()
        if tests_last_packet and self._source.format_name in UNFRAMED_FORMATS:
            packets = find_partial_packet(self._source, packets, self._record_partial_packet)
        is_video_recording = self._is_video and not self._source.has_declared_size
        format_name = self._source.format_name
        is_mpeg2_in_mp4 = format_name == "mov" and self._stream.cctx.name == "mpeg2video"
        if is_video_recording and (
            format_name in SHORT_PACKET_FORMATS or (is_mpeg2_in_mp4 and tests_last_packet)
        ):
            packets = find_short_packet(self._source, packets, self._record_partial_packet)
        gap_index, is_in_cut_unit = None, False
        while True:
            with av.logging.Capture() as log_records:
                packet = next(packets, None)
            self._check_log(log_records)
            # MPEG-PS flags the whole packets of an incomplete last unit, but not its partial one.
            if packet is not None and self._source.format_name == "mpeg":
                is_in_cut_unit |= packet.is_corrupt
                if is_in_cut_unit and not packet.is_corrupt:
                    is_in_cut_unit = False  # A further packet would show damage.
                    continue
            yield packet
            if packet is None:
                return
            # The counters of a transport stream also skip where two files are concatenated.
            if packet.is_keyframe or self._is_starting:
                gap_index = None
            if packet.is_corrupt and self._source.format_name == "mpegts" and gap_index is None:
                gap_index = self._packet_count
            if gap_index is not None and self._packet_count >= gap_index + _MAX_PACKETS_BEFORE_JOIN:
                self._damage.report_damage(f"the file is corrupt: packet {gap_index} has a gap")
            self._count_packet(packet)

    def _start_demuxer(self) -> Iterator["av.Packet[Any]"]:
        self._check_log(self._source.open_log)
        if self._nut_gaps:
            return demux_observed(self._source, self._suspect_damage, self._nut_gaps.add_packet)
        return demux_stream(self._source, self._suspect_damage, self._clock.cuts.record_restart)

    def _record_partial_packet(self, packet: "av.Packet[Any]") -> None:
        self._partial_packet = packet

    def _count_packet(self, packet: "av.Packet[Any]") -> None:
        self._gaps.add_packet(packet)
        self._recordings.add_packet(packet)
        self._packet_count += 1
        self._size_bytes += packet.size
        self._last_pts = packet.pts or 0
        if (offset := packet.pos) is not None and not self._suspected_cause:
            self._last_offset = offset
        if self._recording_ends:
            self._recording_indices.add(bisect.bisect(self._recording_ends, offset or 0))

    def _decode_packet(self, packet: "av.Packet[Any] | None") -> Iterator[Any]:
        slice_type = None
        if packet is not None and self._source.follows_jump(self._packet_count):
            yield from self._drain_decoder()
        if packet is not None and self._parser.has_only_metadata(memoryview(packet)):
            with av.logging.Capture():  # The H.264 decoder reads it, and then raises an error.
                frames, _ = self._call_decoder(packet)
            yield from self._check_frames(None, frames, None, [])
            return
        if packet is not None and not self._output_order.add_packet(packet):
            # Otherwise the decoder takes pictures from before the join for references.
            yield from self._drain_decoder()
            self._pictures.restart_hevc_stream()
        if packet is not None and self._is_video and self.is_marked_keyframe(packet):
            self._all_keyframe_pts.add(packet.pts)
        if packet is not None and packet.is_keyframe and self._is_video:
            headers = self._parser.parse_headers(memoryview(packet))
            parameters, slice_type = headers.sequence_parameters, headers.slice_type
            if self._sequences.must_drain(parameters):
                yield from self._drain_decoder()
            self._sequences.add_keyframe(packet, parameters)
            self._is_starting = self._follows_join = False
            self._keyframe_pts = packet.pts
        elif packet is not None and self._pictures.is_at_hevc_start:
            slice_type = self._parser.parse_headers(memoryview(packet)).slice_type
        if packet is not None and self._is_starting and self._is_indexed_as_keyframe(packet):
            self._is_starting, self._keyframe_pts = False, packet.pts
        if packet is not None and not self._is_starting:
            self._pictures.add_packet(packet, self._keyframe_pts, slice_type)
            if self._leading_pictures.is_leading(packet):
                self._pictures.discard_packet(packet)
        yield from self._send_packet(packet)

    def _drain_decoder(self) -> Iterator[Any]:
        """Yield the frames that the decoder holds, and make it forget its references."""
        yield from self._send_packet(None)
        self._stream.cctx.flush_buffers()

    def _send_packet(self, packet: "av.Packet[Any] | None") -> list[Any]:
        with av.logging.Capture() as log_records:
            frames, cause = self._call_decoder(packet)
        return self._check_frames(packet, frames, cause, log_records)

    def _call_decoder(self, packet: "av.Packet[Any] | None") -> tuple[list[Any], str | None]:
        """Return the frames and the decoder's error."""
        if packet is not None and packet is self._partial_packet:
            return [], "the packet is incomplete"
        try:
            return self._stream.decode(packet), None
        except av.FFmpegError as error:
            return [], error.strerror

    def _check_frames(
        self,
        packet: "av.Packet[Any] | None",
        frames: list[Any],
        cause: str | None,
        log_records: LogRecords,
    ) -> list[Any]:
        """Return the usable `frames` of `packet`, and report or suspect any damage."""
        if packet is not None and self._leaves_partial_picture(packet, is_rejected=bool(cause)):
            self._partial_pts.add(packet.pts)
        if packet is not None and packet.is_corrupt and self._source.format_name != "mpegts":
            cause = "the packet is incomplete"
        cause = cause or self._find_logged_error(log_records)
        if any(map(is_frame_damaged, frames)):
            cause = cause or "a frame has errors"
        if any(map(self._is_damaged_or_partial, frames)):
            if self._damage.is_tolerated and not self._is_starting:
                self._damage.report_damage(cause or "a frame is incomplete")
            else:
                frames = [frame for frame in frames if not self._is_damaged_or_partial(frame)]
        if not cause:
            self._is_starting &= not frames
            if self._suspected_cause and packet is not None:
                self._damage.report_damage(self._suspected_cause)
        elif not self._is_starting and (
            packet is None or not self._is_at_join(packet, log_records)
        ):
            if self._suspected_cause and self._source.format_name not in _RAW_AUDIO_FORMATS:
                self._later_packet_count += packet is not None and not packet.is_corrupt
                if self._later_packet_count > _MAX_PACKETS_AFTER_CUT:
                    self._damage.report_damage(self._suspected_cause)
            self._suspect_damage(f"{cause} at packet {self._packet_count}")
        return frames

    def _leaves_partial_picture(self, packet: "av.Packet[Any]", *, is_rejected: bool) -> bool:
        """Return whether the decoder may output a part of `packet` without an error flag."""
        if not self._is_video or self._is_starting or packet is self._partial_packet:
            return False
        if self._source.format_name in _FRAMED_FORMATS and packet.is_corrupt:
            return True
        # It keeps a rejected reference picture, and returns that when it is flushed.
        return is_rejected and self._stream.cctx.name in MPEG2_CODECS

    def _is_damaged_or_partial(self, frame: Any) -> bool:
        return is_frame_damaged(frame) or frame.pts in self._partial_pts

    def _is_indexed_as_keyframe(self, packet: "av.Packet[Any]") -> bool:
        """The flag of a packet comes from its picture header, which may be damaged."""
        entries = self._stream.index_entries[:1] if not self._may_stop_anywhere else []
        return any(e.is_keyframe and e.timestamp in (packet.pts, packet.dts) for e in entries)

    def _find_logged_error(self, log_records: LogRecords) -> str | None:
        codec_name = self._stream.cctx.name
        if codec_name == "tiff" or (self._damage.is_tolerated and codec_name != "h264"):
            # A decoder that conceals errors may only log them.
            errors = (text for level, _, text in log_records if level <= av.logging.ERROR)
            return next(errors, None)
        return find_skip_message(log_records)

    def _is_at_join(self, packet: "av.Packet[Any]", log_records: LogRecords) -> bool:
        """Return whether `packet` is a tag, or an HEVC picture that a join has invalidated."""
        if not self._is_video:
            return bytes(packet).lstrip(b"\0").startswith(TAG_PREFIXES)
        log_text = "".join(text for _, _, text in log_records)
        pts, keyframe_pts = packet.pts, self._keyframe_pts
        may_be_leading = pts is None or keyframe_pts is None or pts < keyframe_pts
        # A muxer may have moved the PTS of a leading picture behind that of its keyframe.
        if "POC" in log_text and not may_be_leading:
            slice_type = self._parser.parse_headers(memoryview(packet)).slice_type
            if may_be_leading := slice_type in HEVC_RASL_TYPES:
                self._pictures.discard_packet(packet)
        # A picture that repeats a picture order count is dropped, with those that refer to it.
        self._follows_join |= "Duplicate POC" in log_text
        self._pictures.is_enabled &= not self._follows_join
        return "POC" in log_text and (self._follows_join or may_be_leading)

    def _check_log(self, log_records: LogRecords) -> None:
        message = find_skip_message(log_records)
        # The FLV demuxer reads on after the declared end.
        if not message or (self._source.format_name == "flv" and self._source.excess_bytes):
            return
        if _LIVE_SEGMENT_MESSAGE in message and self._has_equal_live_recordings:
            self._check_log([record for record in log_records if record[2].strip() != message])
        elif not (self._may_stop_anywhere and _END_OF_FILE_MESSAGE.search(message)):
            self._suspect_damage(message)

    @cached_property
    def _has_equal_live_recordings(self) -> bool:
        return has_equal_live_recordings(self._source)

    def _suspect_damage(self, cause: str) -> None:
        self._suspected_cause = self._suspected_cause or f"the file is corrupt: {cause}"
        if not self._may_stop_anywhere:
            self._damage.report_damage(self._suspected_cause)

    def _check_length(self, audio_duration_s: float) -> None:
        if cause := self._find_shortfall(audio_duration_s):
            self._damage.report_damage(f"the file is truncated or corrupt: {cause}")

    def _find_shortfall(self, audio_duration_s: float) -> str | None:
        """Describe what the index or the header declares and is missing."""
        source, stream = self._source, self._stream
        if missing_count := self._pictures.count_missing_frames():
            return f"{missing_count} of its {self._packet_count} packets give no frame"
        if len(self._recording_indices) < len(self._recording_ends):
            count = len(self._recording_ends)
            return f"only {len(self._recording_indices)} of its {count} recordings can be read"
        if offset := self._gaps.find_skipped_offset():
            return f"the packet at byte {offset} has an invalid header"
        if self._nut_gaps and (cause := self._nut_gaps.find_loss(source.file)):
            return cause
        if self._last_offset and has_later_recording(source, self._last_offset):
            return f"FFmpeg cannot continue its {stream.type} with the stream of a later recording"
        if has_earlier_recording(source):
            return f"FFmpeg cannot prepend the {stream.type} stream of an earlier recording"
        if self._recordings.has_lost_recording():
            return f"FFmpeg skips a joined recording that has a different {stream.type} stream"
        if source.format_name in ("mov", "avi") and source.has_declared_size:
            indexed_bytes = sum(entry.size for entry in stream.index_entries)
            if self._size_bytes < indexed_bytes and stream.cctx.name != "dvvideo":
                # The demuxer strips the header of each IAMF sample.
                has_all_packets = self._packet_count == len(stream.index_entries)
                if has_all_packets and source.is_iamf:
                    return None
                return f"its {stream.type} stream has {self._size_bytes} of {indexed_bytes} bytes"
        elif source.format_name == "mov" and not self._is_video:
            file_bytes = source.file.seek(0, io.SEEK_END)
            count = sum(entry.pos + entry.size <= file_bytes for entry in stream.index_entries)
            # The demuxer skips an IAMF sample whose header is invalid, or stops at it.
            if self._packet_count < count and source.is_iamf:
                return f"its audio stream has {self._packet_count} of {count} packets"
        elif source.format_name == "mxf" and self._is_video:
            if self._packet_count < (stream.duration or 0):
                return f"it has {self._packet_count} of {stream.duration} frames"
        elif source.format_name == "mxf" and source.excess_bytes is not None:
            # Audio may validly be shorter than the duration, which is that of all tracks.
            declared_s = float((stream.duration or math.inf) * stream.time_base)
            end_offset = source.file.seek(0, io.SEEK_END) - max(0, source.excess_bytes)
            if audio_duration_s < declared_s - _DURATION_TOLERANCE_S and (
                offset := find_invalid_mxf_offset(source.file, end_offset)
            ):
                return f"it has no valid element at byte {offset}"
        elif source.format_name == "ivf":
            # Some writers declare a duration, which counts frames only at one tick per frame.
            if self._last_pts < self._packet_count < stream.frames < _UNKNOWN_FRAME_COUNT:
                return f"it has {self._packet_count} of {stream.frames} frames"
        elif source.format_name in AUDIO_FORMATS and not source.has_declared_size:
            return _find_missing_samples(source, audio_duration_s)
        return None


def _find_missing_samples(source: OpenStream, duration_s: float) -> str | None:
    stream = source.stream
    if source.container.duration_estimation_method != "stream" or is_flac_excerpt(source.file):
        return None
    declared_s = float((stream.duration or 0) * stream.time_base)
    missing_count = round((declared_s - duration_s) * stream.cctx.sample_rate)
    # An MP3 file that was cut without encoding has no padding to flush the decoder.
    is_delay = source.format_name == "mp3" and missing_count == _MP3_DECODER_DELAY_SAMPLES
    if declared_s - duration_s <= _DURATION_TOLERANCE_S or is_delay:
        return None
    return f"it has {duration_s:.3f} of {declared_s:.3f} s"
