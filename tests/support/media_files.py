"""Encoders for the media files that tests decode."""

import io
import os
import re
import tempfile
from contextlib import contextmanager
from fractions import Fraction

import av
import numpy as np

QUADRANT_COLORS = np.array([[(200, 40, 40), (40, 200, 40)], [(40, 40, 200), (220, 220, 220)]])
# The units of each codec that hold parameter sets, up to the next start code.
PARAMETER_SETS = {
    codec_name: re.compile(rb"\x00?\x00\x00\x01(%b).*?(?=\x00?\x00\x00\x01)" % header, re.DOTALL)
    for codec_name, header in [
        ("h264", rb"[\x67\x68]"),
        ("hevc", rb"[\x40\x42\x44]"),
        ("mpeg2video", rb"\xb3|\xb5[\x10-\x2f]"),
    ]
}


def build_quadrants(height=48, width=64):
    """Return an RGB picture that no rotation or reflection maps to itself."""
    return QUADRANT_COLORS.repeat(height // 2, axis=0).repeat(width // 2, axis=1).astype(np.uint8)


def sample_quadrants(picture):
    """Return the color at the center of each quadrant of `picture`."""
    height, width, _ = picture.shape
    return picture[np.ix_([height // 4, height * 3 // 4], [width // 4, width * 3 // 4])].astype(int)


def build_noise(frame_count, height=48, width=64):
    return list(np.random.default_rng(0).integers(0, 256, (frame_count, height, width, 3), "uint8"))


@contextmanager
def preserve_scheduling_policy():
    """Under root, SVT-AV1 gives the calling thread SCHED_FIFO, which child processes inherit."""
    policy, parameters = os.sched_getscheduler(0), os.sched_getparam(0)
    try:
        yield
    finally:
        os.sched_setscheduler(0, policy, parameters)


def open_output(file, container_format, options=None):
    """Open a muxer that writes no random identifiers, as Matroska, Ogg and MXF otherwise have."""
    container = av.open(file, "w", container_format, container_options=options)
    container.flags |= av.container.Flags.bitexact.value
    return container


def make_encoder_deterministic(stream):
    """Make the output independent of the core count, and of what the heap contains."""
    stream.cctx.thread_count = 1
    if stream.cctx.name == "libx264":
        # The AVX-512 code of its rate control reads uninitialized memory.
        stream.cctx.options = {**stream.cctx.options, "x264opts": "cpu-independent=1"}
    elif stream.cctx.name == "libx265":
        assert stream.cctx.width >= 64, "x265 writes beyond its buffers for narrower pictures"
        # It reads uninitialized memory to search for weights, and if a picture is one CTU wide.
        ctu_size = max(size for size in (16, 32, 64) if size < stream.cctx.width)
        ctu_size = min(ctu_size, 1 << stream.cctx.height.bit_length() - 1)
        parameters = stream.cctx.options.get("x265-params", "log-level=none")
        parameters += f":weightp=0:ctu={ctu_size}"
        stream.cctx.options = {**stream.cctx.options, "x265-params": parameters}


def encode_video(
    pictures,
    *,
    container_format="mp4",
    codec="libx264",
    pixel_format="yuv420p",
    timestamps=None,
    container_options=None,
    configure_stream=None,
    codec_attributes=None,
    conversion=None,
    audio_s=0,
):
    """Encode RGB `pictures`. `timestamps` are in units of 1/25 s."""
    # With "faststart", the MP4 muxer opens its output a second time by name.
    with preserve_scheduling_policy(), tempfile.NamedTemporaryFile() as file:
        container = open_output(file.name, container_format, container_options)
        stream = container.add_stream(codec, rate=25)
        stream.cctx.height, stream.cctx.width, _ = pictures[0].shape
        stream.cctx.pix_fmt = pixel_format
        if codec == "libx265":
            stream.cctx.options = {"x265-params": "log-level=none:pools=none:frame-threads=1"}
        for name, value in (codec_attributes or {}).items():
            setattr(stream.cctx, name, value)
        if configure_stream:
            configure_stream(stream)
        make_encoder_deterministic(stream)
        if audio_s:
            _add_audio(container, build_tone(audio_s, 48000), 48000, "aac")
        for index, picture in enumerate(pictures):
            frame = av.VideoFrame.from_ndarray(np.ascontiguousarray(picture), "rgb24")
            frame = frame.reformat(format=pixel_format, threads=1, **(conversion or {}))
            frame.pts = timestamps[index] if timestamps else index
            frame.time_base = Fraction(1, 25)
            container.mux(stream.encode(frame))
        container.mux(stream.encode())
        container.close()
        return file.read()


def copy_packets(data, container_format, select_packets):
    """Remux the packets of the first stream that `select_packets` returns."""
    file = io.BytesIO()
    with av.open(io.BytesIO(data)) as source, open_output(file, container_format) as container:
        stream = container.add_stream_from_template(source.streams[0])
        for packet in select_packets([item for item in source.demux(0) if item.size]):
            packet.stream = stream
            container.mux(packet)
    return file.getvalue()


def join_videos(parts, container_format, *, repeats_parameters):
    """Join the MPEG-TS `parts`. Without `repeats_parameters`, each has its parameter sets once."""
    file, stream, end_pts = io.BytesIO(), None, 0
    with open_output(file, container_format) as container:
        for part in parts:
            with av.open(io.BytesIO(part)) as source:
                stream = stream or container.add_stream_from_template(source.streams[0])
                parameter_sets = PARAMETER_SETS.get(source.streams[0].cctx.name)
                packets = [packet for packet in source.demux(0) if packet.size]
                offset = end_pts - packets[0].pts
                for index, packet in enumerate(packets):
                    data = bytes(packet)
                    is_kept = repeats_parameters or index == 0
                    copy = av.Packet(data if is_kept else parameter_sets.sub(b"", data))
                    copy.pts, copy.dts = packet.pts + offset, packet.dts + offset
                    copy.duration, copy.time_base = packet.duration, packet.time_base
                    copy.is_keyframe, copy.stream = packet.is_keyframe, stream
                    end_pts = max(end_pts, copy.pts + copy.duration)
                    container.mux(copy)
    return file.getvalue()


def build_tone(duration_s, sample_rate):
    """Return one channel of a 440 Hz sine wave with amplitude 0.5."""
    times_s = np.arange(round(duration_s * sample_rate)) / sample_rate
    return (0.5 * np.sin(2 * np.pi * 440 * times_s)).astype(np.float32)[None]


def encode_audio(channels, sample_rate, container_format="wav", codec="pcm_s16le"):
    file = io.BytesIO()
    with open_output(file, container_format) as container:
        _add_audio(container, channels, sample_rate, codec)
    return file.getvalue()


def _add_audio(container, channels, sample_rate, codec):
    layout = {1: "mono", 2: "stereo", 6: "5.1"}[len(channels)]
    stream = container.add_stream(codec, rate=sample_rate, layout=layout)
    frame = av.AudioFrame.from_ndarray(channels, "fltp", layout)
    frame.sample_rate = sample_rate
    frame.pts = 0
    container.mux(stream.encode(frame))
    container.mux(stream.encode())
