"""MP4 files with several edits give the frames that the edits declare, at their times."""

import io
import random
import struct

import av
import numpy as np
import pytest

from headrace.media.video import VideoDecoder
from headrace.media.video.selection import Frame, FrameSelection
from tests.media.reference_selection import select_frames
from tests.media.test_sampling import ENCODINGS, build_motion, decode_selection, draw_selection
from tests.support.media_files import encode_video

NAMES = [
    "h264-no-b",
    "h264-pyramid",
    "h264-open",
    "hevc-open",
    "hevc-closed",
    "mpeg2",
    "mpeg4",
    "vp9",
    "prores",
]


def replace_edits(data, edits):
    """`edits` are pairs of a start, which is None for an empty edit, and a duration, in 1/25 s."""
    with av.open(io.BytesIO(data)) as container:
        frame_ticks = container.streams[0].time_base.denominator // 25
    offset = data.rindex(b"elst") - 4
    size_bytes, delay = struct.unpack_from(">I16xI", data, offset)
    timescale = int.from_bytes(data[data.rindex(b"mvhd") + 16 :][:4])
    body = struct.pack(">4xI", len(edits))
    for start, duration in edits:
        media_time = -1 if start is None else delay + start * frame_ticks
        body += struct.pack(">IiI", duration * timescale // 25, media_time, 1 << 16)
    result = bytearray(data)
    result[offset + 8 : offset + size_bytes] = body
    for box_type in (b"moov", b"trak", b"edts", b"elst"):
        box_size = np.frombuffer(result, ">u4", count=1, offset=data.rindex(box_type) - 4)
        box_size[0] = int(box_size[0]) + len(result) - len(data)
    return bytes(result)


def encode_track(name, timestamps, gop_length, generator):
    codec, options, _ = ENCODINGS[name]
    return encode_video(
        build_motion(len(timestamps), generator),
        container_format="mov" if name in ("mpeg2", "prores") else "mp4",
        codec=codec,
        pixel_format="yuv422p10le" if name == "prores" else "yuv420p",
        timestamps=timestamps,
        codec_attributes={
            "options": {key: value.format(gop=gop_length) for key, value in options.items()}
        },
    )


def draw_edits(timestamps, generator):
    """The edits may overlap, step back, be empty, and start between two frames."""
    edits = []
    for index in range(generator.randint(2, 4)):
        if index and generator.random() < 0.2:
            edits.append((None, generator.randint(1, 50)))
        first, last = sorted(generator.sample(timestamps, 2))
        start = max(0, first - generator.choice([0, 0, 5])) if index else first
        edits.append((start, last - start))
    return edits


def assert_edits_are_applied(name, seed):
    generator = random.Random(f"{name}-{seed}")
    steps = generator.choice([[1], [1], [1, 1, 2, 25]])
    timestamps = np.cumsum([0, *generator.choices(steps, k=119)]).tolist()
    original = encode_track(name, timestamps, generator.choice([8, 20, 50]), generator)
    pictures = [row["frame"] for row in VideoDecoder()({"data": original})]
    edits, expected_frames, edit_start = draw_edits(timestamps, generator), [], 0
    for start, duration in edits:
        expected_frames += [
            ((timestamp - start + edit_start) / 25, picture)
            for timestamp, picture in zip(timestamps, pictures, strict=True)
            if start is not None and start <= timestamp < start + duration
        ]
        edit_start += duration
    data = replace_edits(original, edits)

    rows = list(VideoDecoder()({"data": data}))

    times_s = [row["timestamp_s"] for row in rows]
    assert times_s == pytest.approx([time_s for time_s, _ in expected_frames], abs=0.1), seed
    assert (np.diff(times_s) > 0.039).all(), seed
    np.testing.assert_array_equal([row["frame"] for row in rows], [f for _, f in expected_frames])
    frames = [Frame(row["frame_index"], row["timestamp_s"], False, row["frame"]) for row in rows]
    for selection in (draw_selection(times_s[-1], generator) for _ in range(6)):
        if not selection.keyframes_only:
            np.testing.assert_equal(
                [
                    (row["frame_index"], row["timestamp_s"], False, row["frame"])
                    for row in decode_selection(data, selection)
                ],
                select_frames(selection, frames),
                f"seed={seed} {selection}",
            )


@pytest.mark.parametrize("seeds", [range(3), pytest.param(range(3, 40), marks=pytest.mark.slow)])
@pytest.mark.parametrize("name", NAMES)
def test_random_edits_give_the_declared_frames(name, seeds):
    for seed in seeds:
        assert_edits_are_applied(name, seed)


@pytest.mark.parametrize(
    ("start_s", "expected_indices"), [(0.4, range(10, 35)), (1, range(25, 50))]
)
def test_segment_has_the_frames_after_a_removed_range(start_s, expected_indices):
    original = encode_track("h264-no-b", range(300), 100, random.Random(0))
    data = replace_edits(original, [(0, 20), (220, 60)])

    rows = decode_selection(data, FrameSelection(start_s=start_s, end_s=start_s + 1))

    assert [row["frame_index"] for row in rows] == list(expected_indices)


@pytest.mark.parametrize("name", ["h264-pyramid", "h264-open", "hevc-open", "mpeg2"])
def test_edit_may_end_soon_after_keyframes_that_follow_pauses(name):
    timestamps = np.cumsum([0, *random.Random(0).choices([1, 1, 25], k=39)]).tolist()
    original = encode_track(name, timestamps, 3, random.Random(0))
    rows = list(VideoDecoder()({"data": original}))

    for frame_count in range(1, len(rows)):
        data = replace_edits(original, [(0, timestamps[frame_count - 1] + 1)])

        np.testing.assert_equal(list(VideoDecoder()({"data": data})), rows[:frame_count])
        assert len(decode_selection(data, FrameSelection(fps=25))) == frame_count
