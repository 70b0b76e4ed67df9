"""A selection counts frames as a full decode does, also where a packet is not one frame."""

import io

import av
import pytest

from headrace.errors import MediaError
from headrace.media.video import VideoDecoder
from headrace.storage.reader import open_version
from tests.support.field_coding import encode_fields
from tests.support.media_files import build_noise, copy_packets, encode_video
from tests.support.media_parts import StoredObject, build_parts, decode_parts

SELECTIONS = [{"fps": 1}, {"keyframes_only": True}, {"frame_count": 5}]
SEI_PAYLOAD = bytes([5, 40, *range(1, 41), 0x80])


def decode_rows(data, **options):
    rows = VideoDecoder(**options)({"data": data})
    return [(row["frame_index"], row["timestamp_s"], row["frame"].tobytes()) for row in rows]


def check_selections(data, frame_count):
    all_rows = decode_rows(data)
    assert len(all_rows) == frame_count
    for options in SELECTIONS:
        rows = decode_rows(data, **options)
        assert len(rows) >= 3 and set(rows) <= set(all_rows)
    assert [row[0] for row in decode_rows(data, fps=1)] == list(range(0, frame_count, 25))
    return all_rows


@pytest.mark.parametrize("container_format", ["mpegts", "mp4", "matroska"])
@pytest.mark.parametrize("first_field_keyframe", [50, 100])
def test_fields_between_keyframes_count_as_half_a_frame(container_format, first_field_keyframe):
    data = encode_fields(100, lambda index: 5 <= index % 25 < 20 or index >= first_field_keyframe)

    check_selections(copy_packets(data, container_format, list), 100)


def insert_units(codec, container_format, list_units):
    """Add a packet to each GOP, with the units that `list_units` returns for the codec record."""
    attributes = {"gop_size": 25, "max_b_frames": 0}
    data = encode_video(build_noise(75), codec=codec, codec_attributes=attributes)
    with av.open(io.BytesIO(data)) as container:
        units = list_units(container.streams[0].cctx.extradata)

    def select_packets(packets):
        for previous in packets[12::25]:
            packet = av.Packet(b"".join(len(unit).to_bytes(4) + unit for unit in units))
            packet.time_base, packet.pts, packet.dts = (
                previous.time_base,
                previous.pts + 99,
                previous.dts + 99,
            )
            packets.insert(packets.index(previous) + 1, packet)
        return packets

    return copy_packets(data, container_format, select_packets)


def list_parameter_sets(record):
    end = 8 + int.from_bytes(record[6:8])
    return [record[8:end], record[end + 3 :][: int.from_bytes(record[end + 1 : end + 3])]]


@pytest.mark.parametrize("container_format", ["mp4", "matroska", "flv"])
@pytest.mark.parametrize(
    ("codec", "list_units"),
    [
        ("libx264", lambda _: [b"\6" + SEI_PAYLOAD]),
        ("libx264", lambda _: [b"\x0c" + b"\xff" * 40 + b"\x80"]),
        ("libx264", list_parameter_sets),
        ("libx265", lambda _: [b"\x4e\1" + SEI_PAYLOAD]),
    ],
)
def test_packet_without_a_picture_is_no_frame_and_no_damage(codec, list_units, container_format):
    check_selections(insert_units(codec, container_format, list_units), 75)


@pytest.mark.parametrize("is_split", [False, True])
@pytest.mark.parametrize(("codec", "header"), [("libx264", b"\6"), ("libx265", b"\x4e\1")])
def test_trusted_index_does_not_count_a_packet_between_two_frames(codec, header, is_split):
    data = insert_units(codec, "mp4", lambda _: [header + SEI_PAYLOAD])
    decoder = VideoDecoder(keyframes_only=True, trust_index=True)
    row = {"data": open_version(StoredObject(data))}

    rows = decode_parts(decoder, row, build_parts(decoder, row) if is_split else [row])

    expected_indices = [item[0] for item in decode_rows(data, keyframes_only=True)]
    assert [item["frame_index"] for item in rows] == expected_indices


@pytest.mark.parametrize("unit_type", [6, 7, 8, 12])
def test_slice_whose_damaged_type_is_metadata_is_an_error(unit_type):
    data = bytearray(encode_video(build_noise(20)))
    with av.open(io.BytesIO(data)) as container:
        data[list(container.demux())[5].pos + 4] = unit_type

    with pytest.raises(MediaError):
        decode_rows(bytes(data))


def encode_open_gops(codec):
    attributes = {"gop_size": 12, "max_b_frames": 2, "options": {"sc_threshold": "1e9"}}
    return encode_video(build_noise(100), codec=codec, codec_attributes=attributes)


def cut_first_gop(packets):
    return packets[[item.is_keyframe for item in packets].index(True, 1) :]


@pytest.mark.parametrize(
    ("codec", "container_format"),
    [("mpeg1video", "mp4"), ("mpeg2video", "mp4"), ("mpeg2video", "mpegts"), ("mpeg4", "mp4")],
)
def test_leading_pictures_that_a_muxer_has_moved_give_no_frames(codec, container_format):
    def select_packets(packets):
        packets = cut_first_gop(packets)
        for offset in (1, 2):
            packets[offset].pts = packets[offset].dts = packets[0].pts + 99 * offset
        packets[0].dts, packets[3].dts = packets[0].pts, packets[0].pts + 300
        return packets

    check_selections(copy_packets(encode_open_gops(codec), container_format, select_packets), 88)


@pytest.mark.parametrize("codec", ["mpeg1video", "mpeg2video"])
def test_edit_list_hides_exactly_the_frames_before_it(codec):
    def select_packets(packets):
        shift = sorted(item.pts for item in packets)[6]
        for packet in packets:
            packet.pts, packet.dts = packet.pts - shift, packet.dts - shift
        return packets

    data = encode_open_gops(codec)

    rows = check_selections(copy_packets(data, "mp4", select_packets), 94)

    assert [row[2] for row in rows] == [row[2] for row in decode_rows(data)[6:]]


@pytest.mark.parametrize("container_format", ["mp4", "matroska"])
def test_gop_whose_timestamps_are_in_decoding_order_gives_the_rows_of_a_full_decode(
    container_format,
):
    def select_packets(packets):
        # As `mkvmerge --default-duration` does to the last GOP.
        gop = packets[50:]
        for packet, pts in zip(gop, sorted(item.pts for item in gop), strict=True):
            packet.pts = pts
        return packets

    attributes = {"options": {"x264-params": "keyint=25:scenecut=0:bframes=3:b-adapt=0"}}
    data = encode_video(build_noise(75), codec_attributes=attributes)
    data = copy_packets(data, container_format, select_packets)
    all_rows = set(decode_rows(data))

    for frame_count in range(3, 12):
        assert set(decode_rows(data, frame_count=frame_count)) <= all_rows


@pytest.mark.parametrize(
    ("codec", "pixel_format", "keyframe_count"),
    [("cfhd", "yuv422p10le", 20), ("qtrle", "rgb24", 2)],
)
def test_container_marks_the_keyframes_if_the_decoder_does_not(codec, pixel_format, keyframe_count):
    data = encode_video(
        build_noise(20),
        container_format="mov",
        codec=codec,
        pixel_format=pixel_format,
        codec_attributes={"gop_size": 10},
    )

    assert decode_rows(data, keyframes_only=True) == decode_rows(data)[:: 20 // keyframe_count]
