"""Cropping, orientation and the choice of a stream give what the ffmpeg command gives."""

import io
import struct

import av
import numpy as np
import pytest
from av.bitstream import BitStreamFilterContext
from av.video.reformatter import ColorPrimaries, ColorTrc

from headrace.media.audio import AudioDecoder
from headrace.media.validation.bitstream import BitReader
from headrace.media.video import VideoDecoder
from tests.support.media_files import (
    build_noise,
    build_quadrants,
    build_tone,
    copy_packets,
    encode_video,
    join_videos,
    open_output,
)


def decode_frames(data, **options):
    return [row["frame"] for row in VideoDecoder(**options)({"data": data})]


def filter_bitstream(data, description):
    file = io.BytesIO()
    with av.open(io.BytesIO(data)) as source, open_output(file, "mpegts") as container:
        stream = container.add_stream_from_template(source.streams[0])
        context = BitStreamFilterContext(description, source.streams[0], stream)
        for packet in filter(lambda packet: packet.size, source.demux()):
            for filtered_packet in context.filter(packet):
                filtered_packet.stream = stream
                container.mux(filtered_packet)
    return file.getvalue()


def insert_orientation(data, degrees):
    """Add a display orientation message to the first packet of an H.264 transport stream."""
    message = b"\0\0\1\6\x2f\3" + ((degrees * 65536 // 360) << 5 | 0b01001).to_bytes(3) + b"\x80"

    def replace_first_packet(packets):
        # The packet starts with a delimiter of six bytes.
        copy = av.Packet(bytes(packets[0])[:6] + message + bytes(packets[0])[6:])
        for name in ("pts", "dts", "duration", "time_base", "is_keyframe"):
            setattr(copy, name, getattr(packets[0], name))
        return [copy, *packets[1:]]

    return copy_packets(data, "mpegts", replace_first_packet)


def insert_clean_aperture(data, width, height):
    """Add a centered `clap` box to the sample description of a file that ends with `moov`."""
    box = struct.pack(">I4s8i", 40, b"clap", width, 1, height, 1, 0, 1, 0, 1)
    data, entry_offset = bytearray(data), data.rindex(b"stsd") + 12
    parent_types = b"moov trak mdia minf stbl stsd".split()
    for offset in [entry_offset, *(data.rindex(box_type) - 4 for box_type in parent_types)]:
        struct.pack_into(">I", data, offset, int.from_bytes(data[offset : offset + 4]) + len(box))
    return data[: entry_offset + 86] + box + data[entry_offset + 86 :]


@pytest.mark.parametrize(("codec", "name"), [("libx264", "h264"), ("libx265", "hevc")])
def test_cropping_on_the_left_in_the_bitstream_is_applied(codec, name):
    data = encode_video(build_noise(3), container_format="mpegts", codec=codec)

    frames = decode_frames(filter_bitstream(data, f"{name}_metadata=crop_left=24"))

    np.testing.assert_array_equal(frames, np.array(decode_frames(data))[:, :, 24:])


@pytest.mark.parametrize(
    ("codec", "pixel_format"), [("rawvideo", "uyvy422"), ("rawvideo", "yuyv422"), ("png", "monob")]
)
def test_odd_margins_of_packed_pixels_are_cropped(codec, pixel_format):
    options = {"container_format": "mov", "codec": codec, "pixel_format": pixel_format}
    data = encode_video([build_quadrants()], **options)

    (frame,) = decode_frames(insert_clean_aperture(data, 46, 42))

    np.testing.assert_array_equal(frame, decode_frames(data)[0][3:45, 9:55])


def test_center_crop_of_1_bit_video():
    data = encode_video(build_noise(1), container_format="mov", codec="png", pixel_format="monob")

    (frame,) = decode_frames(data, size=(48, 24), crop="center")

    np.testing.assert_array_equal(frame, decode_frames(data)[0][:, 20:44])


@pytest.mark.parametrize("container_format", ["mpegts", "mp4", "matroska"])
def test_orientation_changes_at_the_same_size(container_format):
    options = {"container_format": "mpegts", "codec_attributes": {"gop_size": 3}}
    data = encode_video(build_noise(10), **options)
    parts = [insert_orientation(data, degrees) for degrees in (0, 180, 90)]
    joined_data = join_videos(parts, container_format, repeats_parameters=True)
    expected = [np.rot90(frame, count) for count in (0, 2, 1) for frame in decode_frames(data)]

    rows = VideoDecoder(start_column="start")({"data": joined_data, "start": 0.7})

    np.testing.assert_equal(decode_frames(joined_data), expected)
    np.testing.assert_equal([row["frame"] for row in rows], expected[18:])


@pytest.mark.parametrize("container_format", ["mpegts", "matroska"])
@pytest.mark.parametrize(
    ("layouts", "expected_index"),
    [(["stereo", "stereo"], 0), (["mono", "stereo"], 1), ([None, "mono"], 1)],
)
def test_first_audio_track_with_the_most_channels_is_decoded(
    container_format, layouts, expected_index
):
    """A track without a layout is declared as stereo, and has no packets."""
    file = io.BytesIO()
    with open_output(file, container_format) as container:
        streams = [container.add_stream("ac3", 48_000, layout=name or "stereo") for name in layouts]
        for index, stream in enumerate(streams):
            stream.disposition = av.stream.Disposition.default
            stream.cctx.bit_rate = 128_000 if index == expected_index else 192_000
        for index, stream in enumerate(streams):
            if layouts[index]:
                samples = build_tone(2, 48_000) * (index == expected_index)
                frame = av.AudioFrame.from_ndarray(samples, "fltp", "mono")
                frame.sample_rate, frame.pts = 48_000, 0
                container.mux([*stream.encode(frame), *stream.encode()])

    rows = list(AudioDecoder()({"data": file.getvalue()}))

    assert rows[1]["samples"].std() > 0.1


def remove_vui(sequence_set):
    """Return a High profile set of progressive, uncropped video without its optional VUI."""
    payload = sequence_set.replace(b"\0\0\3", b"\0\0")
    bits, reader, index = f"{int.from_bytes(payload):0{8 * len(payload)}b}", BitReader(payload), 32
    reader.read_bits(index)
    # Each character is an Exp-Golomb number or a flag, from the set's id to the cropping flag.
    for field in "eeeeffeeeefeefff":
        value = reader.read_bits(1) if field == "f" else reader.read_number()
        index += 1 if field == "f" else 2 * (value + 1).bit_length() - 1
    return int((bits[:index] + "01").ljust(8 * len(sequence_set), "0"), 2).to_bytes(
        len(sequence_set)
    )


def test_indexed_fragments_without_a_declared_reorder_depth_keep_all_frames():
    data = encode_video(
        build_noise(40),
        container_options={"movflags": "dash+global_sidx", "frag_duration": "400000"},
        codec_attributes={"options": {"x264-params": "bframes=3:b-adapt=0:scenecut=0"}},
    )
    offset = data.index(b"avcC") + 12
    sequence_set = data[offset : offset + int.from_bytes(data[offset - 2 : offset])]

    frames = decode_frames(data.replace(sequence_set, remove_vui(sequence_set)))

    np.testing.assert_array_equal(frames, decode_frames(data))


def test_hdr_video_with_bt709_primaries_keeps_its_saturation():
    picture = np.full((48, 64, 3), (140, 100, 100), np.uint8)
    attributes = {"color_trc": ColorTrc.SMPTE2084, "color_primaries": ColorPrimaries.BT709}

    colors = [
        decode_frames(encode_video([item], pixel_format="yuv444p10le", codec_attributes=attributes))
        for item in (picture, picture[..., [1, 1, 1]])
    ]

    np.testing.assert_allclose(colors[0][0][0, 0, 1:], colors[1][0][0, 0, 1:], atol=2)


@pytest.mark.parametrize("container_format", ["mp4", "matroska", "mpegts"])
@pytest.mark.parametrize("codec", ["libx264", "libx265"])
def test_segment_after_a_join_of_open_gops_has_the_indices_of_a_full_decode(
    codec, container_format
):
    def remove_gop(packets):
        start, stop = [index for index, packet in enumerate(packets) if packet.is_keyframe][2:4]
        shift = packets[stop].dts - packets[start].dts
        for packet in packets[stop:]:
            packet.pts, packet.dts = packet.pts - shift, packet.dts - shift
        return packets[:start] + packets[stop:]

    parameters = "open-gop=1:keyint=24:min-keyint=24:scenecut=0:b-adapt=0:bframes=3"
    options = {"x264-params": parameters, "x265-params": f"log-level=none:pools=none:{parameters}"}
    key = f"{codec[3:]}-params"
    data = encode_video(
        build_noise(150), codec=codec, codec_attributes={"options": {key: options[key]}}
    )
    data = copy_packets(data, container_format, remove_gop)
    expected_rows = list(VideoDecoder()({"data": data}))[-5:]

    row = {"data": data, "start": expected_rows[0]["timestamp_s"]}
    rows = list(VideoDecoder(start_column="start")(row))

    np.testing.assert_equal(rows, [{**item, "start": row["start"]} for item in expected_rows])


@pytest.mark.parametrize("trust_index", [False, True])
@pytest.mark.parametrize("container_format", ["mp4", "matroska"])
def test_keyframes_without_a_declared_reorder_depth_have_the_times_of_a_full_decode(
    container_format, trust_index
):
    def time_in_decoding_order(packets):
        for index, packet in enumerate(packets):
            packet.pts = packet.dts = index * packet.duration
        return packets

    parameters = "keyint=10:bframes=2:b-adapt=0:b-pyramid=none:scenecut=0"
    data = encode_video(build_noise(50), codec_attributes={"options": {"x264-params": parameters}})
    offset = data.index(b"avcC") + 12
    sequence_set = data[offset : offset + int.from_bytes(data[offset - 2 : offset])]
    data = copy_packets(data, container_format, time_in_decoding_order)
    data = data.replace(sequence_set, remove_vui(sequence_set))

    rows = list(VideoDecoder(keyframes_only=True, trust_index=trust_index)({"data": data}))

    all_rows = list(VideoDecoder()({"data": data}))
    assert len(rows) == 5
    np.testing.assert_equal(rows, [all_rows[row["frame_index"]] for row in rows])
