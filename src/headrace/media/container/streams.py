"""Opening the main video or audio stream of a file with FFmpeg."""

import io
import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import dataclass, replace
from functools import cached_property
from operator import attrgetter
from types import SimpleNamespace
from typing import Any, BinaryIO, Literal

import av
import av.logging
from av.container import InputContainer
from av.stream import Discard, Disposition

from headrace.errors import MediaError
from headrace.libc import map_large_blocks
from headrace.media.container.edit_lists import EditedTrack, build_edited_track, read_edits
from headrace.media.container.files import open_view, preserve_offset
from headrace.media.container.hidden_tracks import split_tracks
from headrace.media.container.mp4_boxes import read_sample_format
from headrace.media.validation.damage import DamageLog
from headrace.media.validation.declared_size import measure_id3_tags, read_at, read_declared_size
from headrace.media.validation.nut_index import NUT_SIGNATURE, measure_nut_trailer
from headrace.units import KIB, MIB

MAX_FRAME_PIXELS = 16384 * 8192

# These formats have one stream without timestamps, whose header has the exact duration or none.
AUDIO_FORMATS = ("aiff", "ape", "au", "caf", "flac", "mp3", "nistsphere", "tta", "w64", "wav", "wv")
_OTHER_FORMATS = (
    "aac,ac3,amr,asf,avi,dts,dv,eac3,flv,gif,h264,hevc,ivf,loas,m4v,matroska,mov,mpeg,mpegts,"
    "mpegvideo,mxf,nut,obu,ogg,yuv4mpegpipe"
)

_CONTAINER_OPTIONS = {
    # Playlists (HLS, DASH, concat) and references in MP4 files would open other files or URLs.
    "protocol_whitelist": "none",
    "format_whitelist": ",".join((*AUDIO_FORMATS, _OTHER_FORMATS)),
    # Generated timestamps are in the wrong order for H.264 with B-frames in AVI.
    "fflags": "-genpts",
}
_PROBE_OPTIONS = {"max_pixels": str(MAX_FRAME_PIXELS)}
_NO_PROBE_OPTIONS = {"codec_whitelist": "none"}
_MAX_PROBED_TAG_BYTES = 512 * KIB
_CHUNKED_AUDIO = re.compile(rb"RIF[FX]....WAVE|caff", re.DOTALL)
# FFmpeg recognizes MPEG-TS only from this size on.
_TRANSPORT_PROBE_BYTES = 2040
_SHORT_TRANSPORT_STREAM = re.compile(rb"(\x47.{187}){3,10}", re.DOTALL)
# As much as the ffmpeg command reads before it selects a stream.
PROBE_BYTES = 5_000_000
# FFmpeg grows the arrays of an index in turn. In the heap, their gaps exceed their own size.
_MIN_MAPPED_BYTES = 4 * MIB

LogRecords = list[tuple[int, str, str]]


@dataclass(frozen=True)
class OpenStream:
    """The stream to decode.

    Attributes:
        excess_bytes: What the file has beyond its declared size, or None if it declares none.
        open_log: The errors that FFmpeg logged while it read the start of the file.
        hidden_start_time: The start time of the audio tracks, if some are hidden from `container`.
    """

    file: BinaryIO
    container: InputContainer
    stream: Any
    excess_bytes: int | None
    open_log: LogRecords
    hidden_start_time: int | None = None

    @property
    def start_time(self) -> int | None:
        """The start of the earliest track, in units of `av.time_base`."""
        times = (self.container.start_time, self.hidden_start_time)
        return min((time for time in times if time is not None), default=None)

    @cached_property
    def format_name(self) -> str:
        return self.container.format.name.partition(",")[0]

    @property
    def has_declared_size(self) -> bool:
        return self.excess_bytes is not None

    @property
    def has_discontinuities(self) -> bool:
        """Whether the timestamps may restart, as in concatenated MPEG streams."""
        return bool(self.container.format.flags & av.format.Flags.ts_discont.value)

    @cached_property
    def edited_track(self) -> EditedTrack | None:
        """None unless the stream is unfragmented MP4 video with several edits or a misread one."""
        file, stream = self.file, self.stream
        if self.format_name != "mov" or stream.type != "video" or not stream.frames:
            return None
        with preserve_offset(file), av.logging.Capture():
            edits = read_edits(file, stream)
            if not edits or (len(edits) == 1 and len(stream.index_entries) >= stream.frames):
                return None
            with _open_container(file, _NO_PROBE_OPTIONS, "mov", ignore_editlist="1") as copy:
                return build_edited_track(file, stream, copy.streams[stream.index], edits)

    @property
    def is_iamf(self) -> bool:
        """Whether the stream is the first or only substream of an IAMF track."""
        if self.format_name != "mov" or self.stream.type != "audio":
            return False
        with preserve_offset(self.file):
            return read_sample_format(self.file, self.stream.index) == b"iamf"

    @property
    def is_iamf_substream(self) -> bool:
        """Whether the stream has only some channels of an IAMF track."""
        if self.format_name != "mov":
            return False
        streams = self.container.streams
        indices = [
            stream.index for stream in streams if Disposition.dependent in stream.disposition
        ]
        # The first substream is not marked if it is a layer or an element of its own.
        return self.stream.index in indices or (self.stream.index + 1 in indices and self.is_iamf)

    def follows_jump(self, packet_index: int) -> bool:
        """Return whether an edit continues elsewhere in the track with the packet at that index."""
        return self.edited_track is not None and packet_index in self.edited_track.jump_indices

    def list_program_streams(self) -> list[Any]:
        """Return the video and audio streams that have the clock of `stream`."""
        streams: Iterable[Any] = self.container.streams
        if len(programs := self.container.programs) > 1:
            index = self.stream.index
            matches = (p.streams for p in programs if any(s.index == index for s in p.streams))
            streams = next(matches, [self.stream])
        return [stream for stream in streams if stream.type in ("video", "audio")]

    @contextmanager
    def reopen_stream(self, stream_index: int) -> Iterator["OpenStream"]:
        """Open a stream of the same file from its start, with a demuxer of its own.

        This stream must not be read within the block.
        """
        with preserve_offset(self.file), av.logging.Capture(), _open_container(self.file) as copy:
            yield replace(self, container=copy, stream=copy.streams[stream_index])


@contextmanager
def open_stream(
    file: BinaryIO, kind: Literal["video", "audio"], damage: DamageLog, is_header: bool = False
) -> Iterator[OpenStream]:
    """Open the main `kind` stream of `file`. FFmpeg errors in the block become `MediaError`.

    With `is_header`, `file` is a header whose packets the caller reads from elsewhere.
    """
    with open_optional_stream(file, kind, damage, is_header) as source:
        if source is None:
            raise MediaError(f"the file has no {kind} stream")
        yield source


def open_optional_stream(
    file: BinaryIO, kind: Literal["video", "audio"], damage: DamageLog, is_header: bool = False
) -> AbstractContextManager[OpenStream | None]:
    """Like `open_stream`, but yield None for a readable file without a `kind` stream."""
    return open_measured_stream(file, kind, damage, measure_excess(file, damage), is_header)


@contextmanager
def open_measured_stream(
    file: BinaryIO,
    kind: Literal["video", "audio"],
    damage: DamageLog,
    excess_bytes: int | None,
    is_header: bool = False,
    *,
    is_sequential: bool = False,
) -> Iterator[OpenStream | None]:
    """With `is_sequential`, FFmpeg reads each movie fragment only when it needs its packets."""
    demuxer_options = {"fflags": "-genpts+ignidx"} if is_sequential else {}
    head = read_at(file, 0, 8)
    # The index of an MP4 file says all that FFmpeg would learn by decoding the first frames.
    is_indexed = kind == "video" and head.endswith(b"ftyp") and excess_bytes is not None
    file = hide_excess(file, excess_bytes)
    # Some components report damage only in the log, which `av.logging.Capture` collects.
    if (av.logging.get_level() or 0) < av.logging.ERROR:
        av.logging.set_level(av.logging.ERROR)
    av.logging.set_skip_repeated(False)
    try:
        with av.logging.Capture() as open_log:
            options = _NO_PROBE_OPTIONS if is_indexed else _PROBE_OPTIONS
            view, hidden_start_time = file, None
            if is_indexed and (views := split_tracks(file)):
                with _open_container(views.audio, options) as audio_tracks:
                    hidden_start_time = audio_tracks.start_time
                view = file if hidden_start_time is None else views.video
            container = _open_container(view, options, None, **demuxer_options)
        if is_indexed:
            open_log.clear()  # It names the decoders that were not allowed.
            if not (is_header or all(stream.frames for stream in container.streams.video)):
                # The header of a fragmented file has no samples that show the decoder's delay.
                container.close()
                with av.logging.Capture() as open_log:
                    container = _open_container(view, _PROBE_OPTIONS, None, **demuxer_options)
        if kind == "video" and _has_delayed_flags(container):
            container.close()
            with av.logging.Capture():
                container = _open_container(view, options, None, fflags="-genpts+noparse")
        with container:
            if (stream := select_stream(file, container, kind)) is None:
                yield None
                return
            if stream.cctx is None:
                raise MediaError(f"FFmpeg has no decoder for the file's {kind} stream")
            for other in container.streams:
                other.discard = Discard.default if other.index == stream.index else Discard.all
            _configure_decoder(stream.cctx, damage)
            yield OpenStream(file, container, stream, excess_bytes, open_log, hidden_start_time)
    except av.FFmpegError as error:
        raise MediaError(
            f"the file is corrupt, truncated or not in a supported {kind} format: {error.strerror}"
        ) from error


def _has_delayed_flags(container: InputContainer) -> bool:
    """FFmpeg's MPEG-1 parser gives a packet the discard flag that an edit list sets on the next."""
    return container.format.name.startswith("mov") and any(
        stream.frames and stream.cctx and stream.cctx.name == "mpeg1video"
        for stream in container.streams.video
    )


def has_changed_stream_type(container: InputContainer) -> bool:
    """Return whether a later program table has moved a PID between video and audio."""
    streams: list[Any] = list(container.streams)
    return any(stream.cctx and stream.cctx.type != stream.type for stream in streams)


def get_container_ratio(stream: Any) -> Any:
    """Return the container's sample aspect ratio, if it overrides that of the unused decoder."""
    # FFmpeg gives the stream the codec's ratio if the container has none.
    ratio = stream.sample_aspect_ratio
    return ratio if ratio and ratio != stream.cctx.sample_aspect_ratio else None


def hide_excess(file: BinaryIO, excess_bytes: int | None) -> BinaryIO:
    """Return `file` without the bytes after its declared size, if FFmpeg would misread them."""
    if excess_bytes is None and read_at(file, 0, len(NUT_SIGNATURE)) == NUT_SIGNATURE:
        trailer_bytes = measure_nut_trailer(file)
        return open_view(file, 0, trailer_bytes) if trailer_bytes else file
    if not excess_bytes or excess_bytes < 0:
        return file
    head, tail = read_at(file, 0, 12), read_at(file, file.seek(0, io.SEEK_END) - excess_bytes, 12)
    # It decodes what follows a GIF file, and visits zeros after WAV or CAF as empty chunks.
    is_misread = head.startswith(b"GIF8") or (_CHUNKED_AUDIO.match(head) and tail == bytes(12))
    return open_view(file, 0, excess_bytes) if is_misread else file


def open_headers(file: BinaryIO, *, probes_packets: bool) -> InputContainer:
    """Open `file` for its properties. Without `probes_packets`, FFmpeg reads only one packet."""
    options = _PROBE_OPTIONS if probes_packets else {**_NO_PROBE_OPTIONS, "probesize": "32"}
    return _open_container(file, options)


def open_transport_stream(data: bytes) -> InputContainer:
    """Open any piece of an MPEG-TS file, without decoding a packet."""
    return _open_container(io.BytesIO(data), _NO_PROBE_OPTIONS, "mpegts")


def _open_container(
    file: BinaryIO,
    options: dict[str, str] = _PROBE_OPTIONS,
    format_name: str | None = None,
    **demuxer_options: str,
) -> InputContainer:
    if (tag_bytes := measure_id3_tags(file)) > _MAX_PROBED_TAG_BYTES:
        # FFmpeg would take the file for MP3. It still reads the tag, which may trim the audio.
        with _open_container(open_view(file, tag_bytes), _NO_PROBE_OPTIONS) as untagged:
            format_name = untagged.format.name.partition(",")[0]
    elif _SHORT_TRANSPORT_STREAM.fullmatch(read_at(file, 0, _TRANSPORT_PROBE_BYTES)):
        format_name = "mpegts"
    file.seek(0)
    with map_large_blocks(_MIN_MAPPED_BYTES):
        container: InputContainer = av.open(
            _hide_name(file),
            "r",
            format_name,
            options=options,
            container_options=_CONTAINER_OPTIONS | demuxer_options,
        )
    return container


def _hide_name(file: BinaryIO) -> Any:
    """Given a URL, FFmpeg reads up to 16 MiB after each seek, and trusts its extension."""
    return SimpleNamespace(read=file.read, seek=file.seek, tell=file.tell)


def measure_excess(
    file: BinaryIO, damage: DamageLog, read_size: Callable[[], int | None] | None = None
) -> int | None:
    """Return the size of `file` less its declared size, and report a negative result.

    Args:
        read_size: Replaces `read_declared_size`.
    """
    file_bytes = file.seek(0, io.SEEK_END)
    if not file_bytes:
        raise MediaError("the file is empty")
    try:
        declared_bytes = read_size() if read_size else read_declared_size(file, file_bytes)
    except MediaError as error:
        damage.report_damage(str(error))
        return None
    if declared_bytes and declared_bytes > file_bytes:
        damage.report_damage(
            f"the file is truncated: it has {file_bytes} bytes, "
            f"but declares at least {declared_bytes}"
        )
    return None if declared_bytes is None else file_bytes - declared_bytes


def select_stream(
    file: BinaryIO | None, container: InputContainer, kind: Literal["video", "audio"]
) -> Any:
    """Return the main `kind` stream or None. With `file`, audio without packets ranks last."""
    streams: list[Any] = [
        stream
        for stream in container.streams
        if stream.type == kind and Disposition.attached_pic not in stream.disposition
    ]
    # Phones record spatial audio, which FFmpeg cannot decode, beside a stereo track.
    if not (candidates := [stream for stream in streams if stream.cctx is not None]):
        return next(iter(streams), None)
    if file and kind == "audio" and len(candidates) > 1:
        indices = _find_started_streams(file, {stream.index for stream in candidates})
        candidates = [stream for stream in candidates if stream.index in indices] or candidates
    return max(candidates, key=_rank_video if kind == "video" else _rank_audio)


def _find_started_streams(file: BinaryIO, indices: set[int]) -> set[int]:
    """Return those of the stream `indices` that have a packet near the start of the file."""
    pending_indices, size_bytes = set(indices), 0
    with (
        preserve_offset(file),
        av.logging.Capture(),
        suppress(av.FFmpegError),
        _open_container(file) as container,
    ):
        for packet in filter(attrgetter("size"), container.demux()):
            pending_indices.discard(packet.stream_index)
            if not pending_indices or (size_bytes := size_bytes + packet.size) > PROBE_BYTES:
                break
    return indices - pending_indices


def _rank_audio(stream: Any) -> tuple[bool, bool, int]:
    """Prefer a default stream and then one with more channels, as the ffmpeg command does."""
    channel_count = stream.cctx.layout.nb_channels
    return channel_count > 0, Disposition.default in stream.disposition, channel_count


def _rank_video(stream: Any) -> tuple[bool, bool, int]:
    """Prefer a default stream and then a larger one, as the ffmpeg command does."""
    pixel_count = stream.cctx.width * stream.cctx.height if stream.cctx else 0
    return pixel_count > 0, Disposition.default in stream.disposition, pixel_count


def _configure_decoder(decoder: Any, damage: DamageLog) -> None:
    # The engine runs one decoder per core. Frame threads can also lose errors (journal/media.md).
    decoder.thread_count = 1
    # "explode" rejects valid H.264 that was cut at an open GOP. That decoder flags damaged frames.
    # In TIFF, it rejects any tag that FFmpeg does not know.
    conceals_errors = damage.is_tolerated or decoder.name in ("h264", "tiff")
    error_detection = "crccheck" if conceals_errors else "crccheck+explode"
    decoder.options = {**_PROBE_OPTIONS, "err_detect": error_detection}
    if decoder.type == "video":
        # Otherwise the decoder keeps the cropped columns on the left that align its buffers.
        decoder.flags |= av.codec.context.Flags.unaligned
    if damage.is_tolerated and decoder.name == "hevc":
        # Otherwise it drops every picture that depends on a lost one.
        decoder.flags |= av.codec.context.Flags.output_corrupt
