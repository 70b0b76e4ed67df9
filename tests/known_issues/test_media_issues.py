"""Open bugs of the media stages."""

import contextlib
import io

import av
import numpy as np
import pytest

from headrace.errors import MediaError
from headrace.media.audio import AudioDecoder
from headrace.media.probe.properties import read_properties
from headrace.media.validation.damage import DamageLog
from headrace.media.video import VideoDecoder
from headrace.storage.reader import open_version
from tests.media.test_damaged_files import overwrite_near_packet
from tests.media.test_iamf import SAMPLE_COUNT, count_samples, read_iamf_file
from tests.media.test_image_structure import decode_image, encode_image
from tests.media.test_last_packets import encode_hevc as encode_short_hevc
from tests.media.test_last_packets import list_packet_ranges
from tests.media.test_output_order import encode_hevc, list_frames
from tests.media.test_packet_counts import SEI_PAYLOAD, decode_rows, insert_units
from tests.media.test_probed_joins import build_still_pictures
from tests.media.test_read_amplification import encode_with_audio
from tests.media.test_removed_ranges import remove_ranges
from tests.media.test_timestamps import encode_with_late_frames, list_times
from tests.support.expected_failures import build_xfail_param
from tests.support.media_files import (
    build_noise,
    build_tone,
    copy_packets,
    encode_audio,
    encode_video,
)
from tests.support.media_parts import StoredObject, build_parts, decode_parts


@pytest.mark.xfail(reason="it looks like a damaged slice", strict=True, raises=MediaError)
@pytest.mark.parametrize("decoder", [VideoDecoder(), VideoDecoder(fps=10)], ids=repr)
def test_malformed_sei_message_of_hevc_is_ignored(decoder):
    def add_message(packet):
        # A mastering display message of 1 byte instead of 24.
        copy = av.Packet(b"\0\0\0\6\x4e\1\x89\1\1\x80" + bytes(packet))
        for name in ("pts", "dts", "duration", "time_base", "is_keyframe"):
            setattr(copy, name, getattr(packet, name))
        return copy

    data = encode_video(build_noise(12), codec="libx265")
    changed_data = copy_packets(data, "mp4", lambda packets: map(add_message, packets))

    np.testing.assert_equal(list(decoder({"data": changed_data})), list(decoder({"data": data})))


@pytest.mark.xfail(reason="it looks like a damaged frame", strict=True, raises=MediaError)
def test_later_part_of_silent_raw_aac_may_start_within_its_first_frame():
    data = encode_audio(build_tone(1, 48_000) * 0, 48_000, "adts", "aac")

    rows = list(AudioDecoder()({"data": data + data[4:]}))

    assert sum(len(row["samples"]) for row in rows) > 1.9 * 16_000


def count_frames(data):
    return len(list(VideoDecoder()({"data": data})))


@pytest.mark.parametrize(
    "unit_count",
    [0, build_xfail_param(9, reason="start codes look like damaged pictures", raises=MediaError)],
)
def test_binary_data_after_raw_mpeg2_is_ignored(unit_count):
    data = encode_video(build_noise(14), container_format="mpeg2video", codec="mpeg2video")
    unit = b"\0\0\1\0".ljust(24, b"x") + b"\0\0\1\1".ljust(24, b"x")

    assert count_frames(data + b"x" * 9 + unit * unit_count) == 14


@pytest.mark.parametrize(
    "trailer",
    [b"", build_xfail_param(b"<html></html>", reason="it may follow a cut", raises=MediaError)],
)
def test_complete_jpeg_without_an_end_marker_may_precede_other_bytes(trailer):
    data = encode_image("JPEG")

    np.testing.assert_array_equal(decode_image(data[:-2] + trailer), decode_image(data))


@pytest.mark.parametrize(
    "late_count", [1, build_xfail_param(5, reason="they look like a gap", raises=MediaError)]
)
def test_late_timestamps_lose_no_frame(late_count):
    data = encode_with_late_frames("flv", range(30, 30 + late_count), 50)

    assert list_times(data, fps=1) == pytest.approx([0, 1, 2, 3])


@pytest.mark.xfail(reason="FFmpeg reports no missing blocks", strict=True, raises=AssertionError)
def test_hevc_slice_that_ends_early_gives_an_error_or_the_same_pixels_in_parts():
    parameters = "log-level=none:pools=none:keyint=10:open-gop=0:scenecut=0"
    attributes = {"options": {"x265-params": parameters}}
    original = encode_video(build_noise(20, 128, 192), codec="libx265", codec_attributes=attributes)
    with av.open(io.BytesIO(original)) as container:
        keyframe = container.streams.video[0].index_entries[10]
        offsets = range(keyframe.pos + 100, keyframe.pos + keyframe.size, 8)
    decoder = VideoDecoder()

    # About one change in a hundred sets the flag that ends the slice.
    for offset in offsets:
        data = original[:offset] + b"\xff" + original[offset + 1 :]
        row = {"data": open_version(StoredObject(data))}
        with contextlib.suppress(MediaError):
            rows = decode_parts(decoder, row, build_parts(decoder, row))
            assert np.array_equal(rows[10]["frame"], list(decoder(row))[10]["frame"])


@pytest.mark.xfail(
    reason="it looks like a frame that was never coded", strict=True, raises=AssertionError
)
@pytest.mark.parametrize(
    ("container_format", "codec", "attributes", "shifts", "value"),
    [
        ("asf", "wmv2", {}, range(7), 255),
        ("avi", "mpeg4", {"max_b_frames": 2}, range(5, 7), 255),
        ("mpegts", "libx264", {}, range(-11, 8), 3),
        ("webm", "libvpx", {}, [0], 3),
    ],
)
def test_overwritten_header_never_gives_a_short_result(
    container_format, codec, attributes, shifts, value
):
    lengths = overwrite_near_packet(container_format, codec, attributes, 13, shifts, value)

    assert lengths <= {None, 50}


@pytest.mark.xfail(reason="no start code follows it", strict=True, raises=AssertionError)
def test_overwritten_header_of_nut_without_an_index_never_gives_a_short_result():
    options = {"codec": "mpeg4", "container_options": {"write_index": "0"}}
    data = encode_video(build_noise(50, 32, 32), container_format="nut", **options)
    with av.open(io.BytesIO(data)) as container:
        offset = list(container.demux())[13].pos

    for shift in (1, 2, 3):
        with contextlib.suppress(MediaError):
            assert count_frames(data[: offset - shift] + b"\3" + data[offset - shift + 1 :]) == 50


@pytest.mark.xfail(
    reason="it looks like a join within a frame", strict=True, raises=pytest.fail.Exception
)
def test_overwritten_header_and_payload_of_one_raw_aac_frame_is_an_error():
    data = encode_audio(build_tone(2, 48_000), 48_000, "adts", "aac")
    with av.open(io.BytesIO(data)) as container:
        offset = list(container.demux())[40].pos

    with pytest.raises(MediaError):
        list(AudioDecoder()({"data": data[:offset] + b"x" * 16 + data[offset + 16 :]}))


@pytest.mark.xfail(
    reason="it looks like the cut end of a recording", strict=True, raises=AssertionError
)
def test_damage_in_the_last_packets_never_gives_a_short_result():
    def damage_packets(packets):
        for packet in packets[-3:]:
            packet.update(bytes(packet)[: packet.size // 2].ljust(packet.size, b"\xff"))
        return packets

    data = encode_video(build_noise(20), container_format="mpegts", codec="mpeg2video")

    with contextlib.suppress(MediaError):
        assert count_frames(copy_packets(data, "mpegts", damage_packets)) == 20


@pytest.mark.parametrize("mask", [0, build_xfail_param(1, reason="JPEG has no checksum")])
def test_overwritten_jpeg_data_never_gives_wrong_pixels(mask):
    data = encode_image("JPEG")

    for offset in range(len(data) // 2, len(data) // 2 + 30):
        changed_data = data[:offset] + bytes([data[offset] ^ mask]) + data[offset + 1 :]
        with contextlib.suppress(MediaError):
            np.testing.assert_array_equal(decode_image(changed_data), decode_image(data))


@pytest.mark.xfail(reason="no sample lies near the join", strict=True, raises=AssertionError)
def test_duration_is_the_sum_or_null_if_the_clock_steps_back_between_samples():
    # The second recording starts 2 s before the end of the first, and the file lasts 84 s.
    data = b"".join(
        encode_video(build_noise(len(indices)), container_format="mpegts", timestamps=indices)
        for indices in (range(100, 1300), range(1250, 2150))
    )

    duration_s = read_properties(io.BytesIO(data), DamageLog(is_tolerated=False)).duration_s

    assert duration_s in (None, pytest.approx(84, abs=0.2))


@pytest.mark.xfail(reason="the index has no packet types", strict=True, raises=AssertionError)
def test_trusted_index_does_not_count_packets_without_a_picture():
    def space_evenly(packets):
        for index, packet in enumerate(packets):
            packet.pts = packet.dts = 512 * index
        return packets

    data = insert_units("libx265", "mp4", lambda _: [b"\x4e\1" + SEI_PAYLOAD])
    data = copy_packets(data, "mp4", space_evenly)

    rows = decode_rows(data, keyframes_only=True, trust_index=True)

    assert rows == decode_rows(data, keyframes_only=True)


@pytest.mark.xfail(reason="each open visits all fragments", strict=True, raises=AssertionError)
@pytest.mark.parametrize(
    "decoder",
    [AudioDecoder(), VideoDecoder(), VideoDecoder(fps=5, end_column="end")],
    ids=["audio", "all frames", "segment"],
)
def test_fragmented_mp4_without_a_copy_is_read_at_most_twice(decoder):
    stored = StoredObject(encode_with_audio("frag_keyframe+empty_moov"))

    list(decoder({"data": open_version(stored), "end": 23}))

    assert sum(stored.read_sizes) < 2.1 * stored.size_bytes


@pytest.mark.xfail(reason="the headers equal an uncut file's", strict=True, raises=AssertionError)
def test_hevc_has_only_frames_of_its_source_after_256_removed_frames():
    original = encode_hevc("bframes=3:scenecut=0:keyint=16", 400)
    expected_frames = {frame.tobytes() for frame in list_frames(original).values()}

    with contextlib.suppress(MediaError):
        frames = list_frames(remove_ranges(original, "mp4", [(3.6, 14.2)]))
        assert all(frame.tobytes() in expected_frames for frame in frames.values())


@pytest.mark.xfail(reason="FFmpeg does not mix the substreams", strict=True, raises=MediaError)
def test_iamf_track_with_several_substreams_is_decoded():
    assert count_samples(read_iamf_file("ambisonic")) == SAMPLE_COUNT


def encode_without_frame(dropped_index):
    """Return MPEG-PS whose frames all lie in one PES packet, and their times."""
    indices = [index for index in range(12) if index != dropped_index]
    data = encode_video(
        build_still_pictures(len(indices)),
        container_format="vob",
        timestamps=indices,
        codec_attributes={"max_b_frames": 0, "options": {"qp": "30"}},
    )
    return data, [index / 25 for index in indices]


def test_mpeg_ps_does_not_record_which_frame_was_dropped():
    assert encode_without_frame(5)[0] == encode_without_frame(8)[0]


@pytest.mark.xfail(reason="these frames have no timestamps", strict=True, raises=AssertionError)
def test_frames_of_mpeg_ps_keep_their_times_after_a_dropped_frame():
    data, expected_times_s = encode_without_frame(5)

    assert list_times(data) == pytest.approx(expected_times_s)


@pytest.mark.xfail(reason="a raw stream has no timestamps", strict=True, raises=AssertionError)
def test_last_frame_of_a_raw_stream_keeps_its_time_without_its_b_frames():
    data = encode_short_hevc("hevc")
    first_b_frame_offset, _ = list_packet_ranges(data)[2]

    assert list_times(data[:first_b_frame_offset]) == pytest.approx([0, 0.16])


@pytest.mark.parametrize(
    "seed",
    [
        0,
        build_xfail_param(24, reason="it looks like a damaged frame", raises=MediaError),
        build_xfail_param(128, reason="it passes for a frame"),
    ],
)
def test_binary_data_after_nut_without_an_index_is_ignored(seed):
    data = encode_video(
        build_noise(14),
        container_format="nut",
        codec="ffv1",
        container_options={"write_index": "0"},
    )

    assert count_frames(data + np.random.default_rng(seed).bytes(60_000)) == 14
