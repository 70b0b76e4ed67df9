"""A long video is read in ranges, and is decoded in parts."""

import io
import os
import pickle

import av
import numpy as np
import pytest
from deltalake import DeltaTable

import headrace as hr
from headrace.batch.splits import SplitMismatchError
from headrace.errors import MediaError
from headrace.media.validation.bitstream import HeaderParser
from headrace.media.video import VideoDecoder
from headrace.storage import reader
from headrace.storage.reader import open_version
from tests.support.media_files import (
    build_noise,
    copy_packets,
    encode_video,
    join_videos,
    open_output,
)
from tests.support.media_parts import StoredObject, build_parts, decode_parts

HEIGHT, WIDTH = 96, 128


def encode_recording(container_format="mp4", parameters="open-gop=1", frame_count=120, **options):
    parameters = f"keyint=10:scenecut=0:bframes=2:b-adapt=0:qp=10:{parameters}"
    return encode_video(
        build_noise(frame_count, HEIGHT, WIDTH),
        container_format=container_format,
        codec_attributes={"options": {"preset": "ultrafast", "x264-params": parameters}},
        **options,
    )


@pytest.mark.parametrize(
    ("options", "row"),
    [
        ({"start_column": "start", "end_column": "end"}, {"start": 30, "end": 31}),
        ({"frame_count": 3}, {}),
    ],
)
def test_few_frames_of_an_mp4_file_are_read_in_ranges_if_its_index_is_trusted(options, row):
    stored = StoredObject(encode_recording(frame_count=1000, audio_s=40))
    decoder = VideoDecoder(**options, trust_index=True)

    rows = list(decoder({**row, "data": open_version(stored)}))

    np.testing.assert_equal(rows, list(VideoDecoder(**options)({**row, "data": stored.data})))
    assert len(rows) in (3, 25)
    assert sum(stored.read_sizes) < stored.size_bytes / 8


@pytest.mark.parametrize("options", [{}, {"fps": 5}, {"frame_count": 30}, {"size": (8, 8)}])
@pytest.mark.parametrize("container_format", ["mp4", "matroska"])
def test_parts_give_the_rows_of_the_whole_recording(container_format, options):
    data, decoder = encode_recording(container_format), VideoDecoder(**options)

    parts = build_parts(decoder, {"data": open_version(StoredObject(data)), "label": "a"})

    assert len(parts) >= 4
    parts = [pickle.loads(pickle.dumps(part)) for part in parts]
    rows = [row for part in parts for row in decoder(part)]
    np.testing.assert_equal(rows, list(decoder({"data": data, "label": "a"})))


def test_recording_that_cannot_seek_is_not_split():
    file = open_version(StoredObject(encode_recording("mpegts")))

    assert VideoDecoder().plan_split({"data": file}) is None
    assert len(list(VideoDecoder()({"data": file}))) == 120


def test_part_that_depends_on_earlier_frames_raises_a_mismatch():
    row = {"data": open_version(StoredObject(encode_recording(parameters="intra-refresh=1")))}

    for part in build_parts(VideoDecoder(), row)[1:]:
        with pytest.raises(SplitMismatchError):
            next(VideoDecoder()(part))
    assert len(list(VideoDecoder()(row))) == 120


@pytest.mark.parametrize("uri", ["/video", "memory://video"])
@pytest.mark.parametrize("repeats_parameters", [False, True])
@pytest.mark.parametrize("change", ["chroma-qp-offset=6", "colormatrix=bt709"])
def test_parts_and_segments_of_a_joined_recording_equal_a_full_decode(
    change, repeats_parameters, uri
):
    recordings = [encode_recording("mpegts", f"open-gop=1:{text}", 30) for text in ("", change, "")]
    data = join_videos(recordings, "mp4", repeats_parameters=repeats_parameters)
    decoder = VideoDecoder(start_column="start")
    expected_frames = [row["frame"] for row in VideoDecoder()({"data": data})]

    for start_index in (0, 45, 85):
        row = {"data": open_version(StoredObject(data, uri)), "start": start_index / 25}
        frames = [item["frame"] for item in decode_parts(decoder, row, build_parts(decoder, row))]

        assert np.array_equal(frames, expected_frames[start_index:])


def test_parameter_set_that_the_index_does_not_mark_as_a_keyframe_is_not_skipped():
    changes = ("", "chroma-qp-offset=6")
    recordings = [encode_recording("mpegts", f"open-gop=1:{change}", 30) for change in changes]
    data = bytearray(join_videos(recordings, "mp4", repeats_parameters=False))
    # After its version, this box has a count and the numbers of the keyframes, from 1.
    table = np.frombuffer(data, ">u4", count=7, offset=data.rindex(b"stss") + 8)
    table[:6] = [5, *(number for number in table[1:] if number != 31)]

    rows = VideoDecoder(start_column="start")({"data": data, "start": 2.2})

    expected_frames = [row["frame"] for row in VideoDecoder()({"data": data})]
    assert np.array_equal([row["frame"] for row in rows], expected_frames[55:])


def test_damage_in_a_part_is_an_error():
    data = bytearray(encode_recording())
    data[len(data) // 2 : len(data) // 2 + 50_000] = bytes(50_000)
    decoder = VideoDecoder()

    row = {"data": open_version(StoredObject(bytes(data)))}

    with pytest.raises(MediaError, match="corrupt"):
        decode_parts(decoder, row, build_parts(decoder, row))


@pytest.mark.parametrize("packet_index", [1, 10, 70, 71, 119])
@pytest.mark.parametrize("is_header_damaged", [False, True])
def test_part_with_closed_gops_reports_the_damage_of_a_full_decode(packet_index, is_header_damaged):
    data = bytearray(encode_recording(parameters="open-gop=0"))
    with av.open(io.BytesIO(data)) as container:
        entry = container.streams.video[0].index_entries[packet_index]
        start, stop = entry.pos + entry.size // 2 * (not is_header_damaged), entry.pos + entry.size
    data[start:stop] = bytes(stop - start)
    parts = build_parts(VideoDecoder(), {"data": open_version(StoredObject(bytes(data)))})

    with pytest.raises(MediaError, match="corrupt"):
        list(VideoDecoder()({"data": data}))
    with pytest.raises(MediaError, match="corrupt"):
        list(VideoDecoder()(parts[packet_index // 10]))


def test_part_that_lacks_an_earlier_parameter_set_does_not_report_damage():
    changes = ("cabac=0", "cabac=1:keyint=10")
    recordings = [encode_recording("mpegts", f"{change}:bframes=0", 80) for change in changes]
    data = join_videos(recordings, "mp4", repeats_parameters=False)
    parts = build_parts(VideoDecoder(), {"data": open_version(StoredObject(data))})

    assert len(list(VideoDecoder()({"data": data}))) == 160
    with pytest.raises(SplitMismatchError):
        list(VideoDecoder()(parts[-1]))


@pytest.mark.parametrize("options", [{"fps": 0.1}, {"frame_count": 1}, {"keyframes_only": True}])
@pytest.mark.parametrize(
    "encoding",
    [{"container_options": {"movflags": "faststart"}}, {"container_format": "matroska"}],
)
def test_truncation_after_the_selected_frames_is_an_error(encoding, options):
    data = encode_recording(**encoding)

    with pytest.raises(MediaError, match="truncated"):
        list(VideoDecoder(**options)({"data": data[: len(data) * 99 // 100]}))


@pytest.mark.slow
def test_job_commits_a_split_recording_whole_and_in_order(tmp_path):
    def summarize_frame(row):
        return {"index": row["frame_index"], "sum": int(row["frame"].sum()), "pid": os.getpid()}

    pictures = [np.full((720, 1280, 3), value, np.uint8) for value in range(0, 250, 50)] * 320
    data = encode_video(
        pictures, codec_attributes={"gop_size": 50, "options": {"preset": "ultrafast"}}
    )
    (tmp_path / "recording.mp4").write_bytes(data)
    files = hr.read_files(tmp_path / "*.mp4").fetch(mode="file")
    frames = files.decode_video(size=(64, 64)).map(summarize_frame)

    frames.write_delta(tmp_path / "table").run(memory="1GiB", cpus=2)

    table = DeltaTable(tmp_path / "table").to_pyarrow_dataset().to_table().sort_by("row_index")
    expected_rows = list(map(summarize_frame, VideoDecoder(size=(64, 64))({"data": data})))
    assert table["index"].to_pylist() == list(range(len(pictures)))
    assert table["sum"].to_pylist() == [row["sum"] for row in expected_rows]
    assert len(table["pid"].unique()) > 1


@pytest.mark.parametrize("is_keyframe", [False, True])
@pytest.mark.parametrize("uri", ["/video", "memory://video"])
def test_seek_does_not_skip_a_parameter_set_that_occurs_once(uri, is_keyframe):
    data, expected_frames = encode_with_one_changed_set(is_keyframe)

    rows = VideoDecoder(start_column="start")(
        {"data": open_version(StoredObject(data, uri)), "start": 2.2}
    )

    assert np.array_equal([row["frame"] for row in rows], expected_frames[55:])


@pytest.mark.parametrize("can_prefetch", [False, True])
@pytest.mark.parametrize("change", ["", "chroma-qp-offset=6"])
def test_remote_file_of_many_blocks_gives_the_rows_of_a_local_one(
    change, can_prefetch, monkeypatch
):
    monkeypatch.setattr(reader, "_BLOCK_BYTES", 100_000)
    recordings = [encode_recording("mpegts", f"keyint=2:{text}", 80) for text in ("", change)]
    data = join_videos(recordings, "mp4", repeats_parameters=False)
    file = open_version(StoredObject(data, can_prefetch=can_prefetch))

    rows = list(VideoDecoder(start_column="start")({"data": file, "start": 6}))

    np.testing.assert_equal(rows, list(VideoDecoder()({"data": data, "start": 6}))[150:])


def test_late_segment_of_a_remote_file_takes_fewer_requests_than_it_has_keyframes():
    offsets = []

    class RemoteObject(StoredObject):
        def read_range(self, offset, size_bytes):
            offsets.append(offset)
            return super().read_range(offset, size_bytes)

    file = open_version(RemoteObject(encode_recording("mp4", "keyint=2", 160)))

    list(VideoDecoder(start_column="start")({"data": file, "start": 6}))

    assert len(offsets) < 40


@pytest.mark.parametrize("cut_step", [None, 1000, 20])
@pytest.mark.parametrize("options", [{"frame_count": 3}, {"fps": 10}, {"fps": 0.1}])
@pytest.mark.parametrize("container_options", [{}, {"movflags": "faststart"}])
def test_remote_file_is_read_once(container_options, options, cut_step):
    data = encode_recording(frame_count=1000, audio_s=40, container_options=container_options)
    stored, decoder = StoredObject(data), VideoDecoder(**options)
    row = {"data": open_version(stored)}
    parts = build_parts(decoder, row, lambda cuts: cuts[cut_step::cut_step]) if cut_step else [row]

    rows = [item for part in parts for item in decoder(part)]

    np.testing.assert_equal(rows, list(decoder({"data": data})))
    assert sum(stored.read_sizes) < 1.1 * stored.size_bytes
    assert len(stored.read_sizes) <= 7 + 2 * len(parts)


@pytest.mark.parametrize("container_options", [{}, {"movflags": "faststart"}])
def test_split_reads_only_the_header_and_a_part_only_its_range(container_options):
    data = encode_recording(frame_count=1000, audio_s=40, container_options=container_options)
    stored, decoder = StoredObject(data), VideoDecoder(fps=2)

    parts = build_parts(decoder, {"data": open_version(stored)}, lambda cuts: cuts[10::10])

    assert len(stored.read_sizes) == 2 and sum(stored.read_sizes) < 600_000
    part = pickle.loads(pickle.dumps(parts[3]))
    read_sizes = part["data"].file.raw.version.read_sizes
    read_sizes.clear()
    assert len(decoder.plan_split(part).costs_s) == 10 and not read_sizes
    assert len(list(decoder(part))) == 10
    # The first packet, and two blocks.
    assert len(read_sizes) == 3 and sum(read_sizes) < len(data) / 7


@pytest.mark.parametrize("options", [{"fps": 5}, {}])
def test_first_frame_of_a_remote_file_precedes_its_inspection(options, monkeypatch):
    monkeypatch.setattr(reader, "_BLOCK_BYTES", 100_000)
    stored = StoredObject(encode_recording(frame_count=1000))

    next(VideoDecoder(**options)({"data": open_version(stored)}))

    assert sum(stored.read_sizes) < stored.size_bytes / 5


@pytest.mark.parametrize("is_keyframe", [False, True])
def test_some_part_finds_a_parameter_set_that_occurs_once(is_keyframe):
    data, _ = encode_with_one_changed_set(is_keyframe)
    decoder = VideoDecoder(fps=2)
    split = decoder.plan_split({"data": open_version(StoredObject(data))})

    for cut in range(1, len(split.costs_s)):
        parts = [split.build_part(0, cut), split.build_part(cut, len(split.costs_s))]
        with pytest.raises(SplitMismatchError, match="parameter sets"):
            [list(decoder(part)) for part in parts]


def test_parts_do_not_apply_the_orientation_of_a_hidden_frame():
    # A display orientation message that flips horizontally.
    message = b"\0\0\0\7\6\x2f\3\x40\0\x09\x80"

    def add_messages(packets):
        for index, packet in enumerate(packets):
            copy = av.Packet(message * (index in (0, 10)) + bytes(packet))
            copy.pts = copy.dts = (index - 3) * packet.duration
            copy.duration, copy.time_base = packet.duration, packet.time_base
            copy.is_keyframe = packet.is_keyframe
            yield copy

    data = copy_packets(
        encode_recording(parameters="bframes=0", frame_count=40), "mp4", add_messages
    )
    decoder, row = VideoDecoder(), {"data": open_version(StoredObject(data))}

    rows = decode_parts(decoder, row, build_parts(decoder, row))

    assert len(rows) == 37
    np.testing.assert_equal(rows, list(decoder({"data": data})))


def encode_with_one_changed_set(is_keyframe):
    """Return a file whose only set outside of the index is in packet 30, and its frames."""
    parts = [
        encode_recording(parameters=f"bframes=0:{change}", frame_count=30)
        for change in ("", "chroma-qp-offset=6")
    ]
    file = io.BytesIO()
    with open_output(file, "mp4") as container:
        sources = [av.open(io.BytesIO(part)) for part in parts]
        stream = container.add_stream_from_template(sources[0].streams[0])
        (unit,) = (
            HeaderParser(sources[1].streams[0].cctx).parse_record().picture_parameters.values()
        )
        packets = [packet for source in sources for packet in source.demux() if packet.size]
        for index, packet in enumerate(packets):
            copy = av.Packet((len(unit).to_bytes(4) + unit) * (index == 30) + bytes(packet))
            copy.pts = copy.dts = index * packet.duration
            copy.duration, copy.time_base, copy.stream = packet.duration, packet.time_base, stream
            copy.is_keyframe = is_keyframe if index == 30 else packet.is_keyframe
            container.mux(copy)
    return file.getvalue(), [
        row["frame"] for part in parts for row in VideoDecoder()({"data": part})
    ]
