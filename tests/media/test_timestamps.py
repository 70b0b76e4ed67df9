"""Frames keep their presentation times, and video and audio rows line up."""

import io
import random
from fractions import Fraction

import av
import numpy as np
import pytest

from headrace.errors import MediaError
from headrace.media.audio import AudioDecoder
from headrace.media.video import VideoDecoder
from tests.support.media_files import (
    build_noise,
    build_tone,
    copy_packets,
    encode_audio,
    encode_video,
    make_encoder_deterministic,
    open_output,
)

SAMPLE_RATE = 48_000
VIDEO_PID, AUDIO_PID = 256, 257
SEGMENT = {"start_column": "start", "end_column": "end"}


def encode_markers(
    container_format, duration_s, *, starts_s=(0, 0), audio_tail_s=0, b_frame_count=0, **options
):
    """Return a file with a white frame and a tone, both one second before `duration_s`."""
    file = io.BytesIO()
    with open_output(file, container_format, options) as container:
        video = container.add_stream("libx264", rate=25)
        video.cctx.width = video.cctx.height = 16
        video.cctx.options = {"x264-params": f"keyint=25:b-adapt=0:bframes={b_frame_count}"}
        make_encoder_deterministic(video)
        audio = container.add_stream("aac", rate=SAMPLE_RATE, layout="mono")
        packets = []
        for index in range(25 * starts_s[0], 25 * duration_s):
            pixels = np.full((16, 16, 3), 255 * (index == 25 * (duration_s - 1)), np.uint8)
            frame = av.VideoFrame.from_ndarray(pixels, "rgb24")
            frame.pts, frame.time_base = index, Fraction(1, 25)
            packets += video.encode(frame)
        samples = build_tone(duration_s + audio_tail_s, SAMPLE_RATE)
        samples[:, : (duration_s - 1) * SAMPLE_RATE] = 0
        samples[:, round((duration_s - 0.9) * SAMPLE_RATE) :] = 0
        frame = av.AudioFrame.from_ndarray(samples[:, starts_s[1] * SAMPLE_RATE :], "fltp", "mono")
        frame.sample_rate, frame.pts = SAMPLE_RATE, starts_s[1] * SAMPLE_RATE
        packets += [*video.encode(), *audio.encode(frame), *audio.encode()]
        container.mux(sorted(packets, key=lambda packet: packet.dts * packet.time_base))
    return file.getvalue()


def find_last_markers(data):
    """Return the time of the last white frame and of the start of the last tone."""
    rows = VideoDecoder()({"data": data})
    flash_s = max(row["timestamp_s"] for row in rows if row["frame"].mean() > 128)
    tone_s = np.concatenate(
        [
            row["timestamp_s"] + np.flatnonzero(np.abs(row["samples"]) > 0.25) / 16_000
            for row in AudioDecoder()({"data": data})
        ]
    )
    return flash_s, tone_s[tone_s > tone_s.max() - 0.5].min()


def list_times(data, bounds=(None, None), **options):
    row = {"data": data, "start": bounds[0], "end": bounds[1]}
    return [item["timestamp_s"] for item in VideoDecoder(**options, **SEGMENT)(row)]


def shift_pes_timestamps(data, pids, compute_shift_s):
    """Add `compute_shift_s(pes_index)` to the PTS and DTS of each PES packet of `pids`."""
    data, pes_index = bytearray(data), 0
    for offset in range(0, len(data), 188):
        flags = int.from_bytes(data[offset + 1 : offset + 3])
        if not flags & 0x4000 or flags & 0x1FFF not in pids:
            continue
        header = offset + 4 + (data[offset + 4] + 1 if data[offset + 3] & 0x20 else 0)
        shift = round(compute_shift_s(pes_index) * 90_000)
        pes_index += 1
        for field in [header + 9, header + 14][: (data[header + 7] >> 6) - 1]:
            bits = int.from_bytes(data[field : field + 5])
            parts = [(33, 30, 7), (17, 15, 0x7FFF), (1, 0, 0x7FFF)]
            value = sum((bits >> start & mask) << scale for start, scale, mask in parts) + shift
            bits &= 0xF100010001
            bits |= sum((value >> scale & mask) << start for start, scale, mask in parts)
            data[field : field + 5] = bits.to_bytes(5)
    return bytes(data)


def remux_parts(data, container_format, list_shifts_s, part_count=1):
    """Repeat the packets of `data`, each with the shifts of its PTS and DTS."""
    file = io.BytesIO()
    with open_output(file, container_format) as container:
        streams, last_dts = None, {}
        for part_index in range(part_count):
            with av.open(io.BytesIO(data)) as source:
                streams = streams or list(map(container.add_stream_from_template, source.streams))
                packets = [packet for packet in source.demux() if packet.size]
                for index, packet in enumerate(packets):
                    shifts_s = list_shifts_s(part_index, index)
                    pts_shift, dts_shift = (round(item / packet.time_base) for item in shifts_s)
                    dts = max(packet.dts + dts_shift, last_dts.get(packet.stream_index, -9999) + 99)
                    packet.pts = max(packet.pts + pts_shift, dts)
                    packet.dts = last_dts[packet.stream_index] = dts
                    packet.stream = streams[packet.stream_index]
                    container.mux(packet)
    return file.getvalue()


def encode_with_late_frames(container_format, indices, shift_s, b_frame_count=0):
    options = {"x264-params": f"keyint=25:scenecut=0:b-adapt=0:bframes={b_frame_count}"}
    data = encode_video(build_noise(100, 16, 16), codec_attributes={"options": options})
    return remux_parts(data, container_format, lambda _, index: (shift_s * (index in indices), 0))


@pytest.mark.parametrize("container_format", ["mp4", "matroska", "mpegts"])
def test_audio_that_overlaps_at_each_join_does_not_drift(container_format):
    part = encode_markers("mp4", 2)
    data = remux_parts(part, container_format, lambda index, _: (2 * index,) * 2, part_count=30)

    assert find_last_markers(data) == pytest.approx((59, 59), abs=0.13)


@pytest.mark.parametrize("audio_tail_s", [0.03, 0.3, -0.3])
@pytest.mark.parametrize("b_frame_count", [0, 2])
@pytest.mark.parametrize(
    ("container_format", "options"),
    [
        ("mpegts", {}),
        ("mp4", {"movflags": "frag_keyframe+empty_moov"}),
        ("flv", {"flvflags": "no_duration_filesize"}),
    ],
)
def test_streams_of_concatenated_files_line_up(
    container_format, options, b_frame_count, audio_tail_s
):
    part = encode_markers(
        container_format, 2, audio_tail_s=audio_tail_s, b_frame_count=b_frame_count, **options
    )
    # An FLV recorder that reconnects appends its tags without the file header.
    data = part + part[13 if container_format == "flv" else 0 :] * 19

    flash_s, tone_s = find_last_markers(data)

    assert flash_s == pytest.approx(tone_s, abs=0.15)
    assert 39 <= flash_s < 39 + 20 * (0.15 + max(0, audio_tail_s))
    times_s = list_times(data)
    assert np.diff(times_s).min() == pytest.approx(0.04, abs=0.002)
    assert len({int(time_s) for time_s in times_s}) == len(list_times(data, fps=1))


@pytest.mark.parametrize("frame_count", [10, 100])
@pytest.mark.parametrize(
    "options",
    [
        {"container_format": "matroska"},
        {"container_options": {"movflags": "frag_keyframe+empty_moov"}},
    ],
)
def test_time_continues_in_concatenated_files(options, frame_count):
    data = encode_video(build_noise(frame_count, 16, 16), **options) * 2

    assert list_times(data) == pytest.approx(np.arange(2 * frame_count) / 25)
    assert len(list_times(data, fps=2.5)) == frame_count / 5


def test_concatenated_matroska_files_that_ffmpeg_skips_are_damage():
    data = encode_video(build_noise(10, 16, 16), container_format="matroska") * 3

    with pytest.raises(MediaError, match="2 of its 3 recordings"):
        list_times(data, fps=1)


@pytest.mark.parametrize("jitter_s", [0.03, 0.2])
@pytest.mark.parametrize("pids", [[VIDEO_PID], [AUDIO_PID], [VIDEO_PID, AUDIO_PID]], ids=str)
def test_jitter_does_not_accumulate(pids, jitter_s):
    generator = random.Random(0)
    data = shift_pes_timestamps(encode_markers("mpegts", 60), [VIDEO_PID, AUDIO_PID], lambda _: 9)
    data = shift_pes_timestamps(data, pids, lambda _: generator.uniform(-jitter_s, jitter_s))

    assert find_last_markers(data) == pytest.approx((59, 59), abs=0.1 + 3 * jitter_s)


@pytest.mark.parametrize("shift_s", [-50, -5, -0.5, 0.5, 5, 50])
@pytest.mark.parametrize("b_frame_count", [0, 2])
def test_one_wrong_pes_timestamp_does_not_move_other_frames(b_frame_count, shift_s):
    data = encode_markers("mpegts", 4, b_frame_count=b_frame_count)
    data = shift_pes_timestamps(data, [VIDEO_PID, AUDIO_PID], lambda _: 90)

    times_s = list_times(shift_pes_timestamps(data, [VIDEO_PID], lambda i: shift_s * (i == 30)))

    assert times_s == pytest.approx(list_times(data), abs=0.001)


@pytest.mark.parametrize("index", [1, 30, 90])
@pytest.mark.parametrize("shift_s", [0.6, 50])
@pytest.mark.parametrize("b_frame_count", [0, 2])
@pytest.mark.parametrize("container_format", ["mp4", "matroska", "flv", "mpegts"])
def test_one_late_timestamp_does_not_move_other_frames(
    container_format, b_frame_count, shift_s, index
):
    data = encode_with_late_frames(container_format, [index], shift_s, b_frame_count)

    assert list_times(data) == pytest.approx(np.arange(100) / 25)
    assert list_times(data, fps=1) == pytest.approx([0, 1, 2, 3])
    assert list_times(data, (1, 3)) == pytest.approx(np.arange(25, 75) / 25)
    (row,) = VideoDecoder(**SEGMENT)({"data": data, "start": 3.95, "end": 9})
    assert row["frame_index"] == 99


def test_several_late_timestamps_are_damage():
    data = encode_with_late_frames("flv", range(30, 35), 50)

    with pytest.raises(MediaError, match=r"50\.000 s late"):
        list_times(data, fps=1)
    assert len(set(list_times(data, tolerate_damage=True))) == 100


@pytest.mark.parametrize(
    ("container_format", "starts_s"), [("avi", (2, 0)), ("asf", (2, 0)), ("asf", (0, 2))]
)
def test_late_stream_keeps_its_start_time(container_format, starts_s):
    data = encode_markers(container_format, 5, starts_s=starts_s, b_frame_count=2)

    assert find_last_markers(data) == pytest.approx((4, 4), abs=0.15)


@pytest.mark.parametrize("shifted_pid", [VIDEO_PID, VIDEO_PID + 1])
def test_clock_of_another_program_is_ignored(shifted_pid):
    file = io.BytesIO()
    with open_output(file, "mpegts") as container:
        streams = [container.add_stream("mpeg2video", rate=25) for _ in range(2)]
        for stream, side in zip(streams, (32, 16), strict=True):
            stream.cctx.width = stream.cctx.height = side
        for picture in build_noise(50, 32, 32):
            for stream in streams:
                container.mux(stream.encode(av.VideoFrame.from_ndarray(picture, "rgb24")))
        container.mux([packet for stream in streams for packet in stream.encode()])
    data = shift_pes_timestamps(split_program(file.getvalue()), [shifted_pid], lambda _: 5000)

    assert list_times(data) == pytest.approx(np.arange(50) / 25)


def split_program(data):
    """Replace the tables of a transport stream with two programs of one MPEG-2 stream each."""

    def build_table(pid, table_id, number, body):
        section = bytes([table_id, 0xB0, len(body) + 9, 0, number, 0xC1, 0, 0]) + body
        checksum = 0xFFFFFFFF
        for byte in section:
            checksum ^= byte << 24
            for _ in range(8):
                checksum = (checksum << 1) ^ (0x104C11DB7 if checksum >> 31 else 0)
        header = b"\x47" + (0x4000 | pid).to_bytes(2) + b"\x10\0"
        return (header + section + checksum.to_bytes(4)).ljust(188, b"\xff")

    tables = [build_table(0, 0, 1, b"\0\1\xf0\x01\0\2\xf0\x02")]
    for number in (1, 2):
        pid = (0xE000 | VIDEO_PID + number - 1).to_bytes(2)
        tables.append(build_table(0x1000 + number, 2, number, pid + b"\xf0\0\2" + pid + b"\xf0\0"))
    packets = [data[offset : offset + 188] for offset in range(0, len(data), 188)]
    return b"".join(tables + [packet for packet in packets if packet[1] & 0x1F == 1])


def encode_at_rate(container_format, rate, frame_count):
    file = io.BytesIO()
    with open_output(file, container_format) as container:
        stream = container.add_stream("mpeg2video", rate=rate)
        stream.cctx.width = stream.cctx.height = 16
        frame = av.VideoFrame.from_ndarray(build_noise(1, 16, 16)[0], "rgb24")
        for frame.pts in range(frame_count):
            container.mux(stream.encode(frame))
        container.mux(stream.encode())
    return file.getvalue()


@pytest.mark.parametrize("container_format", ["mp4", "matroska", "mpegts", "avi"])
@pytest.mark.parametrize("rate", [Fraction(30_000, 1001), Fraction(60_000, 1001)])
def test_fps_keeps_the_first_frame_of_each_second(container_format, rate):
    data = encode_at_rate(container_format, rate, int(40 * rate))
    times_s = list_times(data)

    expected_times_s = [next(item for item in times_s if item >= second) for second in range(40)]
    assert list_times(data, fps=1) == expected_times_s


@pytest.mark.parametrize("container_format", ["matroska", "mp4", "mpegts"])
@pytest.mark.parametrize("rate", [24, 30, 60])
def test_fps_at_the_frame_rate_keeps_frames_with_rounded_timestamps(container_format, rate):
    with av.open(io.BytesIO(encode_at_rate("matroska", rate, 100))) as source:
        file = io.BytesIO()
        with open_output(file, container_format) as container:
            stream = container.add_stream_from_template(source.streams[0])
            for packet in filter(lambda packet: packet.size, source.demux()):
                packet.stream = stream
                container.mux(packet)

    assert len(list_times(file.getvalue(), fps=rate)) == 100


@pytest.mark.parametrize("container_format", ["mp4", "matroska", "nut"])
def test_frame_count_divides_the_segment_at_a_variable_rate(container_format):
    timestamps = [*range(0, 250, 5), *range(250, 500, 50), 499]
    data = encode_video(
        build_noise(len(timestamps), 16, 16),
        container_format=container_format,
        timestamps=timestamps,
        codec_attributes={"max_b_frames": 0},
    )

    assert list_times(data, (2, 18), frame_count=4) == pytest.approx([2, 6, 10, 14])


def test_raw_audio_has_no_gap_where_its_sample_rate_rises():
    parts = [encode_audio(build_tone(2, rate), rate, "adts", "aac") for rate in (22_050, 48_000)]

    rows = AudioDecoder()({"data": b"".join(parts)})

    assert [row["timestamp_s"] for row in rows] == [0, 1, 2, 3, 4]


def encode_in_decoding_order(codec, container_format, pts_delay):
    """Return 24 frames at 1 frame/s with B-frames, timed as in a file remuxed from AVI."""
    options = {"x264-params": "b-adapt=0:scenecut=0"} if codec == "libx264" else {}
    attributes = {"max_b_frames": 3, "options": options}
    pictures = [np.roll(build_noise(1)[0], index, axis=1) for index in range(24)]
    data, file = encode_video(pictures, codec=codec, codec_attributes=attributes), io.BytesIO()
    with av.open(io.BytesIO(data)) as source, open_output(file, container_format) as container:
        stream = container.add_stream_from_template(source.streams[0])
        for index, packet in enumerate(packet for packet in source.demux() if packet.size):
            packet.time_base, packet.stream = Fraction(1), stream
            packet.pts, packet.dts, packet.duration = index + pts_delay, index, 1
            container.mux(packet)
    return file.getvalue()


@pytest.mark.parametrize("codec", ["libx264", "mpeg2video"])
@pytest.mark.parametrize(("container_format", "pts_delay"), [("mp4", 0), ("matroska", 1)])
def test_timestamps_in_decoding_order_are_no_damage(codec, container_format, pts_delay):
    data = encode_in_decoding_order(codec, container_format, pts_delay)

    rows = list(VideoDecoder()({"data": data}))

    assert [row["timestamp_s"] for row in rows] == pytest.approx(np.arange(24), abs=3)
    assert rows[-1]["timestamp_s"] <= 23
    for frame_count in (3, 5, 12):
        for row in VideoDecoder(frame_count=frame_count)({"data": data}):
            np.testing.assert_equal(row, rows[row["frame_index"]])


def test_audio_times_never_decrease_at_an_overlap():
    data = remux_parts(encode_markers("mp4", 1), "matroska", lambda part, _: (part, part), 20)

    times_s = [row["timestamp_s"] for row in AudioDecoder(window_s=0.025)({"data": data})]

    assert times_s == sorted(times_s)


@pytest.mark.parametrize("burst_packet_count", [10, 25])
def test_audio_that_arrived_in_bursts_has_whole_windows(burst_packet_count):
    file = io.BytesIO()
    with open_output(file, "matroska") as container:
        stream = container.add_stream("pcm_s16le", rate=16_000, layout="mono")
        for index in range(500):
            packet = av.Packet(bytes(640))
            packet.stream, packet.time_base = stream, Fraction(1, 1000)
            packet.pts = packet.dts = 20 * index - 19 * (index % burst_packet_count)
            container.mux(packet)

    rows = list(AudioDecoder()({"data": file.getvalue()}))

    assert sum(len(row["samples"]) for row in rows) == 160_000
    assert len(rows) <= 11


def test_time_advances_across_parts_that_are_shorter_than_jitter():
    data = encode_at_rate("mpeg", 25, frame_count=2) * 20

    assert list_times(data) == pytest.approx(np.arange(40) / 25, abs=0.1)


@pytest.mark.parametrize("burst_packet_count", [100, 250])
def test_audio_that_arrived_in_long_bursts_has_whole_windows(burst_packet_count):
    test_audio_that_arrived_in_bursts_has_whole_windows(burst_packet_count)


@pytest.mark.parametrize(("codec", "tolerance_s"), [("libx264", 1e-6), ("mpeg2video", 0.041)])
def test_time_advances_across_parts_of_one_frame(codec, tolerance_s):
    data = encode_video(build_noise(1), container_format="mpegts", codec=codec) * 10

    assert list_times(data) == pytest.approx(np.arange(10) / 25, abs=tolerance_s)
    assert list_times(data, (0.19, 0.3)) == pytest.approx([0.2, 0.24, 0.28])


@pytest.mark.parametrize("pause_s", [12, 60])
@pytest.mark.parametrize("pause_index", range(20, 27))
def test_time_continues_after_a_pause_in_reordered_video(pause_index, pause_s):
    file = io.BytesIO()
    with open_output(file, "mpegts") as container:
        stream = container.add_stream("libx264", rate=25)
        stream.cctx.width = stream.cctx.height = 16
        stream.cctx.options = {"x264-params": "keyint=25:scenecut=0:b-adapt=0:bframes=3"}
        make_encoder_deterministic(stream)
        for index, pixels in enumerate(build_noise(50, 16, 16)):
            frame = av.VideoFrame.from_ndarray(pixels, "rgb24")
            frame.pts = index + 25 * pause_s * (index >= pause_index)
            container.mux(stream.encode(frame))
        container.mux(stream.encode())

    assert list_times(file.getvalue()) == pytest.approx(np.arange(50) / 25)
    assert list_times(file.getvalue(), (0.7, 1.3)) == pytest.approx(np.arange(18, 33) / 25)


@pytest.mark.parametrize("codec", ["libx264", "mpeg2video"])
def test_joined_parts_of_one_frame_have_distinct_times(codec):
    data = encode_video(build_noise(1), container_format="mpegts", codec=codec) * 10

    assert list_times(data) == pytest.approx([index / 25 for index in range(10)])


@pytest.mark.parametrize("frame_counts", [(2, 1), (1, 5, 1), (5, 1, 5), (2, 2, 2), (30, 1, 1, 30)])
@pytest.mark.parametrize("b_frame_count", [0, 2])
@pytest.mark.parametrize("codec", ["libx264", "mpeg1video", "mpeg2video"])
@pytest.mark.parametrize("container_format", ["mpegts", "vob"])
def test_joined_mpeg_parts_of_any_length_repeat_no_time(
    container_format, codec, b_frame_count, frame_counts
):
    options = {"codec": codec, "codec_attributes": {"max_b_frames": b_frame_count}}
    data = b"".join(
        encode_video(build_noise(frame_count), container_format=container_format, **options)
        for frame_count in frame_counts
    )

    times_s = list_times(data)

    assert np.diff(times_s).min() > 0.039
    assert times_s == pytest.approx(np.arange(sum(frame_counts)) / 25, abs=0.04 * len(frame_counts))


def test_short_recordings_after_a_reordered_one_repeat_no_time():
    options = {"container_format": "mpegts", "codec_attributes": {"max_b_frames": 2}}
    data = b"".join(encode_video(build_noise(count), **options) for count in (8, 2, 2, 1))

    assert np.diff(list_times(data)).min() > 0.039


def test_mpeg_ts_of_under_eleven_packets_is_decoded():
    data = encode_video(build_noise(2, 16, 16), container_format="mpegts")

    assert len(data) < 11 * 188
    assert list_times(data) == pytest.approx([0, 0.04])


def join_random_program_streams(seed, codec, b_frame_count, frame_counts, size=(48, 64)):
    """The seed decides the packets' sizes, and so which of them get timestamps in MPEG-PS."""
    generator = np.random.default_rng(seed)
    options = {"codec": codec, "codec_attributes": {"max_b_frames": b_frame_count}}
    parts = (generator.integers(0, 256, (count, *size, 3), "uint8") for count in frame_counts)
    return b"".join(encode_video(list(part), container_format="vob", **options) for part in parts)


@pytest.mark.parametrize("seed", [13, 21, 62])
def test_frame_without_a_pts_ignores_the_dts_of_the_next_mpeg_ps_part(seed):
    data = join_random_program_streams(seed, "libx264", 2, (30, 1, 1, 30))

    assert list_times(data) == pytest.approx(np.arange(62) / 25)


@pytest.mark.parametrize("frame_counts", [(5, 5), (5, 8), (8, 1, 1, 3), (3, 13, 1, 1), (13, 3, 30)])
@pytest.mark.parametrize("b_frame_count", [0, 3])
@pytest.mark.parametrize("codec", ["libx264", "mpeg2video"])
def test_joined_mpeg_ps_parts_with_few_timestamps_repeat_no_time(
    codec, b_frame_count, frame_counts
):
    for seed in range(5):
        data = join_random_program_streams(seed, codec, b_frame_count, frame_counts, size=(32, 48))

        times_s = list_times(data)

        assert np.diff(times_s).min() > 0.039
        expected_s = np.arange(sum(frame_counts)) / 25
        assert times_s == pytest.approx(expected_s, abs=0.04 * len(frame_counts))


def test_mpeg_frame_with_the_timestamp_of_its_predecessor_follows_it():
    data = encode_markers("mpegts", 2)

    data = shift_pes_timestamps(data, [VIDEO_PID], lambda index: -0.04 * (index == 10))

    assert list_times(data) == pytest.approx(list_times(encode_markers("mpegts", 2)))


@pytest.mark.parametrize("container_format", ["mpeg", "vob"])
def test_only_frame_of_mpeg_ps_has_time_zero(container_format):
    options = {"codec": "mpeg2video", "codec_attributes": {"max_b_frames": 0}}
    data = encode_video(build_noise(1), container_format=container_format, **options)

    assert list_times(data) == [0]


def test_timestamp_that_ffmpeg_guesses_late_in_mpeg_ps_moves_no_other_frame():
    options = {"container_format": "vob", "codec_attributes": {"max_b_frames": 0}}
    data = encode_video(build_noise(200), **options)

    errors_s = np.abs(np.array(list_times(data)) - np.arange(200) / 25)

    assert errors_s.max() < 0.001


@pytest.mark.parametrize(
    ("codec", "b_frame_count", "size"), [("libx264", 3, (96, 128)), ("mpeg2video", 0, (48, 64))]
)
def test_timestamp_that_ffmpeg_gives_to_the_previous_frame_is_ignored(codec, b_frame_count, size):
    generator = np.random.default_rng(b_frame_count)
    picture = generator.integers(0, 256, (*size, 3), "uint8")
    grain = (generator.integers(0, 48, picture.shape, "uint8") for _ in range(1000))
    pictures = [np.roll(picture, index, axis=1) ^ noise for index, noise in enumerate(grain)]
    options = {"preset": "veryfast"} if codec == "libx264" else {}
    attributes = {"max_b_frames": b_frame_count, "options": options}
    data = encode_video(pictures, container_format="vob", codec=codec, codec_attributes=attributes)

    assert list_times(data) == pytest.approx(np.arange(1000) / 25)


@pytest.mark.parametrize("b_frame_count", [0, 2])
def test_mpeg4_frames_without_a_duration_advance_in_mpeg_ps(b_frame_count):
    rate, file = Fraction(30_000, 1001), io.BytesIO()
    with open_output(file, "vob") as container:
        stream = container.add_stream("mpeg4", rate=rate, width=64, height=48)
        stream.cctx.max_b_frames = b_frame_count
        make_encoder_deterministic(stream)
        for index, pixels in enumerate(build_noise(100)):
            frame = av.VideoFrame.from_ndarray(pixels, "rgb24")
            frame.pts = index
            container.mux(stream.encode(frame))
        container.mux(stream.encode())

    assert list_times(file.getvalue()) == pytest.approx(np.arange(100) / float(rate), abs=0.001)


def test_frame_without_a_pts_after_dropped_frames_has_the_time_of_its_dts():
    timestamps = [index for index in range(120) if index % 5 != 4]
    attributes = {"options": {"x264-params": "bframes=2:b-adapt=0:scenecut=0"}}
    pictures = build_noise(len(timestamps))
    data = encode_video(
        pictures, container_format="vob", timestamps=timestamps, codec_attributes=attributes
    )
    with av.open(io.BytesIO(data)) as container:
        frames = list(container.decode())
    indexes = [i for i, frame in enumerate(frames) if frame.pts is None and frame.dts is not None]

    times_s = np.array(list_times(data))

    assert np.diff(times_s).min() > 0.039
    assert any(timestamps[index] % 5 == 0 for index in indexes)
    assert times_s[indexes] == pytest.approx(np.array(timestamps)[indexes] / 25)


@pytest.mark.parametrize(
    "compute_shift_s",
    [lambda index: random.Random(index).uniform(-0.03, 0.03), lambda index: -0.04 * (index % 2)],
    ids=["jitter", "pairs"],
)
def test_small_errors_of_mpeg_timestamps_do_not_grow(compute_shift_s):
    data = shift_pes_timestamps(encode_markers("mpegts", 20), [VIDEO_PID, AUDIO_PID], lambda _: 9)

    times_s = list_times(shift_pes_timestamps(data, [VIDEO_PID], compute_shift_s))

    assert times_s == pytest.approx(list_times(data), abs=0.041)


@pytest.mark.parametrize("b_frame_count", [0, 2])
@pytest.mark.parametrize("codec", ["libx264", "mpeg1video", "mpeg2video"])
@pytest.mark.parametrize("container_format", ["mpeg", "vob"])
def test_mpeg_ps_has_exact_times_for_any_packet_sizes(container_format, codec, b_frame_count):
    """The seed decides the packets' sizes, and so which headers span two PES packets."""
    options = {"codec": codec, "codec_attributes": {"max_b_frames": b_frame_count}}
    for seed in range(40):
        shape = (30, *[(32, 32), (48, 64)][seed % 4 == 2], 3)
        pictures = list(np.random.default_rng(seed).integers(0, 256, shape, "uint8"))
        data = encode_video(pictures, container_format=container_format, **options)

        assert list_times(data) == pytest.approx(np.arange(30) / 25), f"seed={seed}"


def test_audio_packet_with_several_frames_has_their_times():
    def join_packets(packets):
        for group in (packets[:20], packets[20:]):
            packet = av.Packet(b"".join(map(bytes, group)))
            packet.pts = packet.dts = group[0].pts
            packet.duration = sum(item.duration for item in group)
            packet.time_base, packet.is_keyframe = group[0].time_base, True
            yield packet

    data = encode_audio(build_tone(4, SAMPLE_RATE), SAMPLE_RATE, "mp4", "flac")

    rows = AudioDecoder()({"data": copy_packets(data, "mp4", join_packets)})

    assert [row["timestamp_s"] for row in rows] == [0, 1, 2, 3]
