"""A remote recording without a copy on the worker is read twice, in any number of parts."""

import io
import pickle
import random
import re
from functools import partial

import av
import numpy as np
import pytest

from headrace.media.audio import AudioDecoder
from headrace.media.video import VideoDecoder
from headrace.storage import reader
from headrace.storage.reader import open_version
from tests.media.test_copies import TaggedObject, set_cache_limit  # noqa: F401
from tests.media.test_damage_in_parts import change_bytes, list_labels
from tests.media.test_local_damage import CONTAINERS, encode_motion
from tests.media.test_long_videos import encode_recording
from tests.media.test_sampling import silence_av1_encoder  # noqa: F401
from tests.support.media_files import build_noise, encode_video, open_output
from tests.support.media_parts import StoredObject, build_parts, decode_parts

FRAGMENT_FLAGS = [
    "frag_keyframe+empty_moov",
    "frag_keyframe",
    "frag_every_frame+empty_moov",
    "frag_keyframe+dash+global_sidx",
    "frag_keyframe+cmaf",
]
LAYOUTS = {
    "matroska": CONTAINERS["matroska"],
    "matroska without cues": CONTAINERS["live"],
    **{flags: {"container_options": {"movflags": flags}} for flags in FRAGMENT_FLAGS},
}


def encode_with_audio(layout):
    return encode_recording(parameters="bframes=0", frame_count=600, audio_s=24, **LAYOUTS[layout])


def decode_on_other_workers(decoder, data):
    """Return the rows, and the bytes that the plan and each of about 30 parts have read."""
    stored = StoredObject(data)
    parts = build_parts(decoder, {"data": open_version(stored)}, lambda cuts: cuts[1::2])
    rows, read_bytes = [], [sum(stored.read_sizes)]
    stored.read_sizes.clear()
    for part in map(pickle.loads, list(map(pickle.dumps, parts))):
        rows += decoder(part)
        read_bytes.append(sum(part["data"].file.raw.version.read_sizes))
    return rows, read_bytes


@pytest.mark.parametrize("layout", LAYOUTS)
def test_plan_and_parts_each_read_the_file_once(layout):
    data = encode_with_audio(layout)
    decoder = VideoDecoder(fps=5)

    rows, (plan_bytes, *part_bytes) = decode_on_other_workers(decoder, data)

    np.testing.assert_equal(rows, list(decoder({"data": data})))
    assert len(part_bytes) >= 25
    assert plan_bytes < 1.05 * len(data) and plan_bytes + sum(part_bytes) < 2.1 * len(data)


@pytest.mark.parametrize("layout", LAYOUTS)
def test_unsplit_selection_reads_the_file_twice(layout):
    stored = StoredObject(encode_with_audio(layout))

    assert len(list(VideoDecoder(fps=5)({"data": open_version(stored)}))) == 120
    assert sum(stored.read_sizes) < 2.1 * stored.size_bytes


@pytest.mark.parametrize("container", CONTAINERS)
@pytest.mark.parametrize("name", ["hevc-open", "vp9", "av1", "mpeg2"])
def test_part_of_any_codec_does_not_open_the_file(name, container, monkeypatch):
    monkeypatch.setattr(reader, "_MAXIMUM_GAP_BYTES", 100)
    data = encode_motion(name, 200, **CONTAINERS[container])

    rows, (_, *part_bytes) = decode_on_other_workers(VideoDecoder(), data)

    np.testing.assert_equal(rows, list(VideoDecoder()({"data": data})))
    assert max(part_bytes) < 0.5 * len(data)


def test_matroska_without_cues_whose_packets_need_the_demuxer_is_not_split():
    # Matroska omits the first 8 bytes of a ProRes frame.
    encode_prores = partial(encode_motion, "prores", 20, pixel_format="yuv422p10le")
    rows = {
        name: {"data": open_version(StoredObject(encode_prores(**CONTAINERS[name])))}
        for name in ("matroska", "live")
    }

    assert VideoDecoder().plan_split(rows["live"]) is None
    assert len(decode_on_other_workers(VideoDecoder(), rows["matroska"]["data"].read())[0]) == 20


def test_later_fragment_with_a_negative_offset_gives_the_times_of_a_full_decode():
    flags = {"movflags": "frag_keyframe+empty_moov+negative_cts_offsets"}
    data = bytearray(encode_recording(parameters="", frame_count=600, container_options=flags))
    # The entries of the last run end with a composition offset each.
    offset = data.rindex(b"trun") - 4
    run_end = offset + int.from_bytes(data[offset : offset + 4])
    entry_count = int.from_bytes(data[offset + 12 : offset + 16])
    entries = np.frombuffer(data, ">i4", 2 * entry_count, run_end - 8 * entry_count)
    entries[1::2] -= 100
    decoder, row = VideoDecoder(fps=5), {"data": open_version(StoredObject(bytes(data)))}

    rows = decode_parts(decoder, row, build_parts(decoder, row, lambda cuts: cuts[::10]))

    np.testing.assert_equal(rows, list(decoder({"data": bytes(data)})))


def encode_with_late_track(flags):
    """The audio starts at time 0, but is in the last fragment. B-frames delay the video."""
    data = encode_recording(parameters="", frame_count=600, audio_s=1)
    file, options = io.BytesIO(), {"movflags": flags, "max_interleave_delta": "1"}
    with av.open(io.BytesIO(data)) as source, open_output(file, "mp4", options) as container:
        streams = list(map(container.add_stream_from_template, source.streams))
        packets = [packet for packet in source.demux() if packet.size]
        for packet in sorted(packets, key=lambda packet: packet.stream.type == "audio"):
            packet.stream = streams[packet.stream_index]
            container.mux(packet)
    return file.getvalue()


@pytest.mark.parametrize("flags", ["frag_keyframe+empty_moov", "frag_keyframe+cmaf"])
def test_first_track_in_a_later_fragment_gives_the_times_of_a_full_decode(flags):
    data, decoder = encode_with_late_track(flags), VideoDecoder(fps=2)

    rows = list(decoder({"data": open_version(StoredObject(data))}))

    np.testing.assert_equal(rows, list(decoder({"data": data})))


def change_box(data, generator):
    offsets = [match.start() for match in re.finditer(b"trun|tfhd|tfdt", data)]
    offset, size_bytes = (
        generator.choice(offsets) + generator.randrange(30),
        generator.choice([1, 16]),
    )
    return data[:offset] + generator.randbytes(size_bytes) + data[offset + size_bytes :]


@pytest.mark.parametrize("seeds", [range(10), pytest.param(range(10, 200), marks=pytest.mark.slow)])
@pytest.mark.parametrize("flags", FRAGMENT_FLAGS)
def test_sequential_scan_of_a_changed_file_has_the_outcome_of_a_full_decode(flags, seeds):
    original = encode_motion("h264-no-b", 40, audio_s=2, **LAYOUTS[flags])
    decoder = VideoDecoder(size=(8, 8))
    for seed in seeds:
        data = (change_bytes if seed % 2 else change_box)(original, random.Random(seed))
        row = {"data": open_version(StoredObject(data))}

        labels = list_labels(lambda: decode_parts(decoder, row, build_parts(decoder, row)))  # noqa: B023

        assert labels == list_labels(partial(decoder, {"data": data})), seed


@pytest.mark.parametrize("has_copy", [False, True])
def test_asf_file_is_read_at_most_twice(has_copy, set_cache_limit):  # noqa: F811
    pictures = build_noise(600, 96, 128)
    options = {"options": {"b": "2M", "qmax": "3"}}
    stored = TaggedObject(
        encode_video(pictures, container_format="asf", codec="wmv2", codec_attributes=options)
    )
    set_cache_limit(stored.size_bytes * has_copy)
    decoder, row = VideoDecoder(fps=1), {"data": open_version(stored)}

    assert len(decode_parts(decoder, row, build_parts(decoder, row))) == 24
    assert sum(stored.read_sizes) < (1.1 if has_copy else 2.1) * stored.size_bytes


@pytest.mark.parametrize(
    ("decoder", "encoding"),
    [
        (AudioDecoder(), {"audio_s": 24, **CONTAINERS["fragmented"]}),
        (VideoDecoder(frame_count=3), {"container_format": "avi"}),
    ],
)
def test_file_that_needs_several_passes_is_copied(decoder, encoding, set_cache_limit):  # noqa: F811
    stored = TaggedObject(encode_recording(frame_count=600, **encoding))
    set_cache_limit(stored.size_bytes)

    rows = list(decoder({"data": open_version(stored)}))

    np.testing.assert_equal(rows, list(decoder({"data": stored.data})))
    assert sum(stored.read_sizes) < 1.2 * stored.size_bytes
