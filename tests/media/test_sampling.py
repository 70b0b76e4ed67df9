"""Differential tests: the rows that a selection gives must be those of a full decode."""

import contextlib
import io
import random
from dataclasses import replace

import av
import numpy as np
import pytest

from headrace.media.video import VideoDecoder, packet_readers, sampling
from headrace.media.video.frames import FrameConverter
from headrace.media.video.selection import Frame, FrameSelection
from headrace.storage.reader import open_version
from tests.media.reference_selection import select_frames
from tests.support.media_files import copy_packets, encode_video, join_videos
from tests.support.media_parts import StoredObject, build_parts, decode_parts

X265_BASE = "log-level=none:pools=none:frame-threads=1:keyint={gop}:min-keyint=1"
# The encoder, its options for a GOP length, and its usual containers.
ENCODINGS = {
    "h264-no-b": ("libx264", {"x264-params": "keyint={gop}:bframes=0"}, "mp4 matroska avi flv"),
    "h264-pyramid": (
        "libx264",
        {"x264-params": "keyint={gop}:bframes=5:b-adapt=0:ref=4"},
        "mp4 mov matroska mpegts flv avi",
    ),
    "h264-open": (
        "libx264",
        {"x264-params": "keyint={gop}:bframes=3:b-adapt=0:open-gop=1"},
        "mp4 matroska mpegts",
    ),
    "h264-open-no-b": (
        "libx264",
        {"x264-params": "keyint={gop}:bframes=0:open-gop=1:scenecut=0"},
        "mp4 matroska mpegts",
    ),
    "h264-refresh": (
        "libx264",
        {"x264-params": "keyint={gop}:bframes=1:b-adapt=0:intra-refresh=1"},
        "mp4 matroska mpegts",
    ),
    "h264-interlaced": ("libx264", {"x264-params": "keyint={gop}:interlaced=1"}, "mp4 mpegts"),
    "hevc-open": ("libx265", {"x265-params": f"{X265_BASE}:b-adapt=0"}, "mp4 matroska mpegts"),
    "hevc-closed": ("libx265", {"x265-params": f"{X265_BASE}:open-gop=0"}, "mp4 matroska mpegts"),
    "hevc-layers": (
        "libx265",
        {"x265-params": f"{X265_BASE}:b-adapt=0:temporal-layers=2"},
        "mp4 mpegts",
    ),
    "hevc-radl": (
        "libx265",
        {"x265-params": f"{X265_BASE}:min-keyint={{gop}}:scenecut=0:open-gop=0:radl=2"},
        "mp4 matroska",
    ),
    "hevc-refresh": ("libx265", {"x265-params": f"{X265_BASE}:intra-refresh=1"}, "mp4 mpegts"),
    "vp8": ("libvpx", {"g": "{gop}", "deadline": "realtime"}, "webm ivf"),
    "vp9": ("libvpx-vp9", {"g": "{gop}", "auto-alt-ref": "1", "cpu-used": "5"}, "webm mp4 ivf"),
    "av1": ("libsvtav1", {"g": "{gop}", "preset": "10", "svtav1-params": "lp=1"}, "mp4 webm"),
    "av1-open": (
        "libsvtav1",
        {"g": "16", "preset": "10", "svtav1-params": "lp=1:irefresh-type=1"},
        "mp4 webm",
    ),
    "mpeg2": ("mpeg2video", {"g": "{gop}", "bf": "2"}, "mpegts vob matroska mov mxf"),
    "mpeg4": ("mpeg4", {"g": "{gop}", "bf": "2"}, "mp4 avi"),
    "prores": ("prores_ks", {}, "mov"),
}
JOINED_ENCODINGS = ["h264-pyramid", "h264-open", "hevc-open", "hevc-closed", "mpeg2"]
# What differs between the parts of a joined video. The quantizer changes only the picture set.
VARIANTS = [{"quantizer": 6}, {"quantizer": -6}, {"colorspace": 1, "color_range": 2}, {"width": 80}]
QUANTIZER_OFFSETS = {"libx264": "chroma-qp-offset", "libx265": "cbqpoffs"}


def build_motion(frame_count, generator):
    """Return pictures that are predicted from each other, and that all differ."""
    texture = np.random.default_rng(generator.getrandbits(32)).integers(0, 200, (16, 24, 3), "u1")
    texture = texture.repeat(4, axis=0).repeat(4, axis=1)
    return [np.roll(texture, index, axis=1) + index % 50 for index in range(frame_count)]


def draw_video(name, generator):
    codec, options, container_formats = ENCODINGS[name]
    container_format = generator.choice(container_formats.split())
    frame_count, gop_length = generator.randint(40, 90), generator.randint(8, 30)
    has_timestamps = container_format not in ("avi", "mxf")
    steps = [1, 1, 2, 7] if has_timestamps and generator.random() < 0.3 else [1]
    # Negative timestamps make the muxer write an edit list that hides these frames.
    start = -generator.choice([0, 0, 3, 35]) if container_format in ("mp4", "mov") else 0
    data = encode_video(
        build_motion(frame_count, generator),
        container_format=container_format,
        codec=codec,
        pixel_format="yuv422p10le" if name == "prores" else "yuv420p",
        timestamps=np.cumsum([start, *generator.choices(steps, k=frame_count)]).tolist(),
        codec_attributes={
            "options": {key: value.format(gop=gop_length) for key, value in options.items()}
        },
        audio_s=generator.choice([0, 2]) if container_format in ("mp4", "mpegts") else 0,
    )
    if container_format in ("mpegts", "matroska") and generator.random() < 0.3:
        return cut_video(data, container_format, generator)
    return data


def draw_joined_video(name, generator):
    """Join encodes with different parameters, which are stored as rarely as some tools do."""
    codec, options, _ = ENCODINGS[name]
    variants = [{}, generator.choice(VARIANTS)]
    generator.shuffle(variants)
    parts = []
    for variant in [*variants, variants[0]][: generator.randint(2, 3)]:
        attributes = dict(variant)
        quantizer, width = attributes.pop("quantizer", 0), attributes.pop("width", None)
        attributes["options"] = {
            key: value.format(gop=8)
            + (f":{QUANTIZER_OFFSETS[codec]}={quantizer}" if ":" in value else "")
            for key, value in options.items()
        }
        if codec == "mpeg2video":
            rate = f"{20 + quantizer}M"
            attributes["options"] |= {
                "sc_threshold": "1000000000",
                "bufsize": rate,
                "maxrate": rate,
            }
        pictures = [picture[:, :width] for picture in build_motion(30, generator)]
        parts.append(
            encode_video(
                pictures, container_format="mpegts", codec=codec, codec_attributes=attributes
            )
        )
    container_format = generator.choice(["mp4", "mp4", "matroska", "mpegts"])
    # The MPEG-TS muxer would give the first part's sets to every later IDR picture without any.
    is_repeated = generator.random() < 0.4 or (name, container_format) == ("h264-pyramid", "mpegts")
    return join_videos(parts, container_format, repeats_parameters=is_repeated)


def cut_video(data, container_format, generator):
    """Remove the start, the end or whole GOPs, as a recorder or an editor does."""

    def select_packets(packets):
        keyframe_indices = [index for index, packet in enumerate(packets) if packet.is_keyframe]
        choices = [packets[: -generator.randint(1, 5)]]
        if len(keyframe_indices) > 2:
            _, second, third = keyframe_indices[:3]
            choices += [packets[5:], packets[second:], packets[:second] + packets[third:]]
        return generator.choice(choices)

    return copy_packets(data, container_format, select_packets)


def draw_selection(duration_s, generator):
    options = generator.choice(
        [{}, {"fps": generator.choice([0.3, 1, 2.5, 10])}, {"frame_count": generator.randint(1, 9)}]
    )
    if generator.random() < 0.5:
        start_s, end_s = sorted(generator.uniform(-0.1, duration_s + 0.1) for _ in range(2))
        options |= {"start_s": start_s, "end_s": end_s}
    return FrameSelection(keyframes_only=generator.random() < 0.2, **options)


def decode_selection(data, selection):
    """Return the rows of the whole file, after comparing them with those of random parts."""
    decoder = VideoDecoder(
        selection.fps,
        frame_count=selection.frame_count,
        keyframes_only=selection.keyframes_only,
        prefer_keyframes=selection.prefer_keyframes,
        start_column="start",
        end_column="end",
    )
    bounds, generator = (
        {"start": selection.start_s, "end": selection.end_s},
        random.Random(len(data)),
    )
    rows = list(decoder({"data": data, **bounds}))

    def select_cuts(indices):
        return [index for index in indices if generator.random() < 0.5]

    row = {"data": open_version(StoredObject(data)), **bounds}
    parts = build_parts(decoder, row, select_cuts)
    parts = [piece for part in parts for piece in build_parts(decoder, part, select_cuts)]
    np.testing.assert_equal(decode_parts(decoder, row, parts), rows, str(selection))
    return rows


def assert_selections_equal_a_full_decode(name, seed, draw_data=draw_video):
    generator = random.Random(f"{name}-{seed}")
    data = draw_data(name, generator)
    all_frames = decode_all_frames(data)
    selections = [draw_selection(all_frames[-1].timestamp_s, generator) for _ in range(8)]
    sampled_selections = [item for item in selections if item.fps or item.frame_count]
    selections += [replace(item, prefer_keyframes=True) for item in sampled_selections[:2]]
    for selection in selections:
        expected_frames = select_frames(selection, all_frames)

        rows = decode_selection(data, selection)

        labels = [(row["frame_index"], row["timestamp_s"]) for row in rows]
        assert labels == [frame[:2] for frame in expected_frames], selection
        for row, frame in zip(rows, expected_frames, strict=True):
            assert np.array_equal(row["frame"], frame.picture), (selection, frame.frame_index)


def decode_all_frames(data):
    """Decode without a selection, and take the keyframes from a plain PyAV loop."""
    with av.open(io.BytesIO(data)) as container:
        stream, keyframe_pts, flags, width = container.streams.video[0], {None}, [], None
        for packet in container.demux(stream):
            keyframe_pts.add(packet.pts if packet.is_keyframe else None)
            with contextlib.suppress(av.InvalidDataError):
                for item in packet.decode():
                    # This loop loses the last MPEG-2 frame before a change of resolution.
                    if stream.cctx.name == "mpeg2video" and width not in (None, item.width):
                        flags.append(False)
                    flags.append(item.key_frame and item.pts in keyframe_pts)
                    width = item.width
    return [
        Frame(row["frame_index"], row["timestamp_s"], is_keyframe, row["frame"])
        for row, is_keyframe in zip(VideoDecoder()({"data": data}), flags, strict=True)
    ]


@pytest.fixture(autouse=True)
def silence_av1_encoder(monkeypatch):
    monkeypatch.setenv("SVT_LOG", "1")


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("name", ENCODINGS)
def test_selections_equal_a_full_decode(name, seed):
    assert_selections_equal_a_full_decode(name, seed)


@pytest.mark.slow
@pytest.mark.parametrize("name", ENCODINGS)
def test_selections_equal_a_full_decode_for_many_seeds(name):
    for seed in range(2, 80):
        assert_selections_equal_a_full_decode(name, seed)


@pytest.mark.parametrize("seeds", [range(4), pytest.param(range(4, 80), marks=pytest.mark.slow)])
@pytest.mark.parametrize("name", JOINED_ENCODINGS)
def test_selections_of_a_joined_video_equal_a_full_decode(name, seeds, monkeypatch):
    monkeypatch.setattr(packet_readers, "_MIN_SEEK_BYTES", 0)
    for seed in seeds:
        assert_selections_equal_a_full_decode(name, seed, draw_joined_video)


@pytest.mark.parametrize("container_format", ["mp4", "matroska", "mpegts"])
@pytest.mark.parametrize("name", ["h264-pyramid", "h264-open", "hevc-open", "mpeg2"])
def test_sparse_selection_decodes_few_frames(name, container_format, monkeypatch):
    codec, options, _ = ENCODINGS[name]
    options = {key: value.format(gop=20) for key, value in options.items()}
    data = encode_video(
        build_motion(100, random.Random(0)),
        container_format=container_format,
        codec=codec,
        codec_attributes={"options": options},
    )
    decoded_pictures, track_geometry = [], FrameConverter.track_geometry

    def record_picture(converter, picture):
        decoded_pictures.append(picture)
        track_geometry(converter, picture)

    monkeypatch.setattr(FrameConverter, "track_geometry", record_picture)

    assert len(list(VideoDecoder(fps=0.5)({"data": data}))) == 2
    assert len(decoded_pictures) <= 12


@pytest.mark.parametrize("is_decoded_fully", [False, True])
@pytest.mark.parametrize("name", ["h264-no-b", "h264-pyramid", "h264-open", "vp9", "av1"])
def test_keyframes_that_an_mp4_index_omits_are_never_selected(name, is_decoded_fully, monkeypatch):
    codec, options, _ = ENCODINGS[name]
    options = {key: value.format(gop=10) for key, value in options.items()}
    pictures = build_motion(80, random.Random(0))
    data = bytearray(encode_video(pictures, codec=codec, codec_attributes={"options": options}))
    all_frames = decode_all_frames(data)
    keyframe_indices = [frame.frame_index for frame in all_frames if frame.is_keyframe][::3]
    # After its version, this box has a count and the numbers of the keyframes.
    table = np.frombuffer(data, ">u4", offset=data.rindex(b"stss") + 8, count=9)
    table[:4] = [3, *table[1::3]]
    all_frames = [
        frame._replace(is_keyframe=frame.frame_index in keyframe_indices) for frame in all_frames
    ]
    if is_decoded_fully:
        monkeypatch.setattr(sampling, "can_skip_packets", lambda _: False)

    for selection in (
        FrameSelection(keyframes_only=True),
        FrameSelection(fps=2, prefer_keyframes=True),
        FrameSelection(frame_count=5, prefer_keyframes=True),
    ):
        rows = decode_selection(bytes(data), selection)

        expected_indices = [frame.frame_index for frame in select_frames(selection, all_frames)]
        assert [row["frame_index"] for row in rows] == expected_indices, selection


def draw_fragmented_video(name, generator):
    codec, options, _ = ENCODINGS[name]
    options = {key: value.format(gop=generator.randint(8, 30)) for key, value in options.items()}
    flags = generator.choice(["frag_keyframe+empty_moov", "frag_keyframe", "dash+global_sidx"])
    attributes = generator.choice([{}, {"colorspace": 1, "color_range": 2}])
    return encode_video(
        build_motion(generator.randint(40, 90), generator),
        codec=codec,
        container_options={"movflags": flags},
        codec_attributes={"options": options, **attributes},
        audio_s=generator.choice([0, 2]),
    )


@pytest.mark.parametrize("seeds", [range(2), pytest.param(range(2, 20), marks=pytest.mark.slow)])
@pytest.mark.parametrize("name", ["h264-pyramid", "h264-open", "hevc-open", "vp9", "av1"])
def test_selections_of_a_fragmented_file_equal_a_full_decode(name, seeds):
    for seed in seeds:
        assert_selections_equal_a_full_decode(name, seed, draw_fragmented_video)
