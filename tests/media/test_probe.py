import io
from contextlib import closing
from fractions import Fraction

import av
import numpy as np
import pytest
from av.stream import Disposition
from PIL import Image

import headrace as hr
from headrace.errors import MediaError
from headrace.media.image import ImageDecoder
from headrace.media.probe import MediaProber
from headrace.media.video import VideoDecoder
from headrace.storage.reader import open_version
from headrace.storage.store import open_store
from tests.support.exports import read_table
from tests.support.http_server import LoopbackServer
from tests.support.media_files import (
    build_noise,
    build_tone,
    copy_packets,
    encode_audio,
    encode_video,
    open_output,
)
from tests.support.media_parts import StoredObject

MAX_TRANSFER_BYTES = 200_000
COLUMNS = ("duration_s", "width", "height", "fps", "video_codec", "audio_codec")


def probe_file(data, **options):
    row = MediaProber(**options)({"data": data})
    assert row.pop("data") is data
    return row


def build_row(**values):
    return pytest.approx(dict.fromkeys(COLUMNS) | values, abs=0.05)


def encode_large_video(container_format, **options):
    """Return about 5 MB, of which the first packet alone exceeds `MAX_TRANSFER_BYTES`."""
    data = encode_video(
        build_noise(10, 480, 640),
        container_format=container_format,
        container_options=options,
        codec_attributes={"options": {"qp": "5", "preset": "ultrafast"}},
        audio_s=0.4,
    )
    assert len(data) > 4_000_000
    return data


def encode_image(image_format, **options):
    file = io.BytesIO()
    Image.fromarray(build_noise(1)[0]).save(file, image_format, **options)
    return file.getvalue()


@pytest.mark.parametrize("container_format", ["mp4", "mov", "matroska", "mpegts", "flv", "nut"])
@pytest.mark.parametrize("audio_s", [0, 2])
def test_video_has_its_duration_size_rate_and_codecs(container_format, audio_s):
    attributes = {"max_b_frames": 0}
    data = encode_video(
        build_noise(50),
        container_format=container_format,
        codec_attributes=attributes,
        audio_s=audio_s,
    )

    assert probe_file(data) == build_row(
        duration_s=2,
        width=64,
        height=48,
        fps=25,
        video_codec="h264",
        audio_codec="aac" if audio_s else None,
    )


@pytest.mark.parametrize(
    ("container_format", "codec", "expected"),
    [("mp4", "libx265", "hevc"), ("webm", "libvpx-vp9", "vp9"), ("avi", "mpeg4", "mpeg4")],
)
def test_codec_has_the_name_of_its_format_and_not_of_a_library(container_format, codec, expected):
    data = encode_video(build_noise(25), container_format=container_format, codec=codec)

    assert probe_file(data) == build_row(
        duration_s=1, width=64, height=48, fps=25, video_codec=expected
    )


def test_variable_frame_rate_gives_the_average():
    timestamps = [*range(0, 50, 5), *range(50, 100)]
    data = encode_video(build_noise(60), timestamps=timestamps, codec="mpeg4")

    assert probe_file(data)["fps"] == pytest.approx(15)


def encode_with_times(container_format, codec, times_ms):
    def set_times(packets):
        for packet, time_ms in zip(packets, times_ms, strict=True):
            packet.pts = packet.dts = 90 * time_ms
        return packets

    options = {"codec": codec, "codec_attributes": {"max_b_frames": 0}}
    data = encode_video(build_noise(len(times_ms)), container_format="mpegts", **options)
    return copy_packets(data, container_format, set_times)


@pytest.mark.parametrize("container_format", ["mpegts", "asf"])
@pytest.mark.parametrize("codec", ["libx264", "mpeg2video"])
@pytest.mark.parametrize("burst_frame_count", [2, 5, 7, 25, 100])
def test_frames_that_arrived_in_bursts_have_their_rate(container_format, codec, burst_frame_count):
    times_ms = [40 * index - 39 * (index % burst_frame_count) for index in range(300)]

    assert probe_file(encode_with_times(container_format, codec, times_ms))["fps"] == 25


@pytest.mark.parametrize("container_format", ["mpegts", "flv", "nut"])
def test_rate_that_changes_after_the_first_frames_gives_the_average(container_format):
    times_ms = [*range(0, 4000, 40), *range(4000, 20_001, 200)]

    data = encode_with_times(container_format, "libx264", times_ms)

    assert probe_file(data)["fps"] == pytest.approx(9)


def test_two_frames_have_the_rate_of_their_timestamps():
    assert probe_file(encode_with_times("mpegts", "libx264", [0, 5000]))["fps"] == pytest.approx(
        0.2
    )


@pytest.mark.parametrize("container_format", ["mpegts", "vob"])
def test_joined_recordings_keep_their_rate(container_format):
    data = encode_video(build_noise(30), container_format=container_format) * 3

    assert probe_file(data)["fps"] == 25


@pytest.mark.parametrize("container_format", ["mp4", "matroska"])
@pytest.mark.parametrize("degrees", [0, 90, 180, 270])
@pytest.mark.parametrize("aspect_ratio", [1, 2])
def test_size_is_that_of_a_decoded_frame(container_format, degrees, aspect_ratio):
    def configure_stream(stream):
        stream.set_display_rotation(degrees)
        stream.cctx.sample_aspect_ratio = Fraction(aspect_ratio)

    data = encode_video(
        build_noise(2), container_format=container_format, configure_stream=configure_stream
    )

    row, frame = probe_file(data), next(VideoDecoder()({"data": data}))["frame"]

    expected = (64 * aspect_ratio, 48) if degrees % 180 else (48, 64 * aspect_ratio)
    assert (row["height"], row["width"]) == frame.shape[:2] == expected


@pytest.mark.parametrize(
    ("container_format", "codec", "expected"),
    [
        ("wav", "pcm_s24le", "pcm_s24le"),
        ("flac", "flac", "flac"),
        ("mp3", "libmp3lame", "mp3"),
        ("ogg", "libopus", "opus"),
        ("mp4", "aac", "aac"),
        ("matroska", "flac", "flac"),
    ],
)
def test_audio_file_has_no_video_properties(container_format, codec, expected):
    data = encode_audio(build_tone(3, 48_000), 48_000, container_format, codec)

    assert probe_file(data) == build_row(duration_s=3, audio_codec=expected)


@pytest.mark.parametrize(("container_format", "codec"), [("mp3", "mp3"), ("mp4", "aac")])
def test_cover_art_is_no_video(container_format, codec):
    file = io.BytesIO()
    with open_output(file, container_format) as container:
        audio = container.add_stream(codec, rate=48_000, layout="mono")
        cover = container.add_stream("png")
        cover.cctx.height, cover.cctx.width, cover.cctx.pix_fmt = 48, 64, "rgb24"
        cover.disposition = Disposition.attached_pic
        container.mux(cover.encode(av.VideoFrame.from_ndarray(build_noise(1)[0], "rgb24")))
        frame = av.AudioFrame.from_ndarray(build_tone(1, 48_000), "fltp", "mono")
        frame.sample_rate, frame.pts = 48_000, 0
        container.mux([*audio.encode(frame), *audio.encode()])
    with av.open(io.BytesIO(file.getvalue())) as container:
        assert container.streams.video

    assert probe_file(file.getvalue()) == build_row(duration_s=1, audio_codec=codec)


def test_duration_that_the_file_does_not_declare_is_null():
    stream = encode_audio(build_tone(3, 48_000), 48_000, "adts", "aac")
    raw_video = encode_video(build_noise(5), container_format="h264")

    assert probe_file(stream) == build_row(audio_codec="aac")
    assert probe_file(raw_video) == build_row(width=64, height=48, fps=25, video_codec="h264")


@pytest.mark.parametrize(
    ("image_format", "expected"),
    [("JPEG", "mjpeg"), ("PNG", "png"), ("WEBP", "webp"), ("TIFF", "tiff"), ("HEIF", "hevc")],
)
@pytest.mark.parametrize("orientation", [1, 6])
def test_image_has_its_upright_size(image_format, expected, orientation):
    import headrace.media.image.pillow  # noqa: F401  (It registers HEIF.)

    exif = Image.Exif()
    exif[0x0112] = orientation
    data = encode_image(image_format, exif=exif.tobytes())

    height, width, _ = ImageDecoder()({"data": data})["image"].shape

    assert (height, width) == ((48, 64) if orientation == 1 else (64, 48))
    assert probe_file(data) == build_row(width=width, height=height, video_codec=expected)


@pytest.mark.parametrize("data", [b"", b"<html>Not found</html>", bytes(5000), b"\x1aE\xdf\xa3"])
def test_file_of_another_kind_is_refused(data):
    with pytest.raises(MediaError):
        probe_file(data)


@pytest.mark.parametrize(
    ("container_format", "options"), [("mp4", {"movflags": "faststart"}), ("matroska", {})]
)
def test_truncated_file_is_refused_unless_damage_is_tolerated(container_format, options):
    data = encode_video(
        build_noise(25), container_format=container_format, container_options=options
    )

    with pytest.raises(MediaError, match="truncated"):
        probe_file(data[:-5000])
    assert probe_file(data, tolerate_damage=True) == probe_file(data) | {"is_damaged": False}
    assert probe_file(data[:-5000], tolerate_damage=True) == probe_file(data) | {"is_damaged": True}


@pytest.mark.parametrize("container_format", ["mp4", "matroska"])
def test_damaged_header_gives_properties_or_a_media_error(container_format):
    options = {"movflags": "faststart"} if container_format == "mp4" else {}
    data = encode_video(
        build_noise(3), container_format=container_format, container_options=options, audio_s=0.1
    )
    generator, error_count = np.random.default_rng(0), 0

    for offset in range(0, 1200, 3):
        damaged = data[:offset] + generator.bytes(4) + data[offset + 4 :]
        try:
            assert probe_file(damaged).keys() == set(COLUMNS)
        except MediaError:
            error_count += 1

    assert 0 < error_count < 400


@pytest.mark.parametrize(
    ("container_format", "options"),
    [("mp4", {}), ("mp4", {"movflags": "faststart"}), ("matroska", {})],
)
def test_remote_file_is_probed_without_its_packets(container_format, options):
    stored = StoredObject(encode_large_video(container_format, **options))

    row = probe_file(open_version(stored))

    assert row == probe_file(stored.data)
    assert (row["width"], row["audio_codec"]) == (640, "aac")
    assert sum(stored.read_sizes) < MAX_TRANSFER_BYTES
    assert len(stored.read_sizes) <= 2


def test_index_of_a_long_recording_is_not_read():
    data = encode_video([np.zeros((16, 16, 3), np.uint8)] * 30_000)
    assert len(data) - data.rindex(b"moov") > MAX_TRANSFER_BYTES
    stored = StoredObject(data)

    row = probe_file(open_version(stored))

    assert (row["duration_s"], row["fps"]) == (1200, 25)
    assert sum(stored.read_sizes) < MAX_TRANSFER_BYTES / 2


def test_probed_file_can_still_be_decoded(tmp_path):
    (tmp_path / "a.mp4").write_bytes(encode_video(build_noise(3)))
    (tmp_path / "b.mp4").write_bytes(encode_video(build_noise(30)))
    probed = hr.read_files(tmp_path).fetch(mode="file").probe_media()

    rows = probed.filter(lambda row: row["duration_s"] < 1).decode_video().take(10)

    assert [(row["frame_index"], row["width"]) for row in rows] == [(0, 64), (1, 64), (2, 64)]


@pytest.mark.integration
@pytest.mark.parametrize("mode", ["bytes", "file"])
def test_table_of_properties_has_no_copy_of_the_files(tmp_path, mode):
    (inputs := tmp_path / "inputs").mkdir()
    (inputs / "a.mp4").write_bytes(encode_video(build_noise(25)))
    (inputs / "b.wav").write_bytes(encode_audio(build_tone(2, 8000), 8000))
    (inputs / "c.mp4").write_bytes(b"not a video")
    probed = hr.read_files(inputs).fetch(mode=mode).probe_media()

    status = probed.filter(lambda row: row["duration_s"]).write_delta(tmp_path / "table").run()

    rows = read_table(str(tmp_path / "table"))
    assert (status.committed_count, status.error_count) == (2, 1)
    assert "data" not in rows[0]
    assert [{name: row[name] for name in COLUMNS} for row in rows] == [
        build_row(duration_s=1, width=64, height=48, fps=25, video_codec="h264"),
        build_row(duration_s=2, audio_codec="pcm_s16le"),
    ]


def build_probe_pipeline(uri):
    return hr.from_items([{"uri": uri}]).fetch(mode="file").probe_media()


@pytest.mark.parametrize("options", [{}, {"movflags": "faststart"}])
def test_bucket_sends_only_the_headers(s3_uri, fault_proxy, tmp_path, options):
    open_store(s3_uri).put("clip.mp4", encode_large_video("mp4", **options))
    bodies = []
    fault_proxy.rewrite_body = lambda body: bodies.append(body) or body

    build_probe_pipeline(f"{s3_uri}/clip.mp4").write_delta(tmp_path).run(cpus=2)

    assert [row["width"] for row in read_table(str(tmp_path))] == [640]
    assert 0 < sum(map(len, bodies)) < MAX_TRANSFER_BYTES


@pytest.mark.integration
@pytest.mark.parametrize("options", [{}, {"movflags": "faststart"}])
def test_http_server_is_asked_only_for_the_headers(tmp_path, options):
    data, sizes = encode_large_video("mp4", **options), []

    def send_range(request):
        first, last = request.headers.get("Range", "bytes=0-").removeprefix("bytes=").split("-")
        start, stop = int(first), min(len(data), int(last or len(data)) + 1)
        sizes.append(stop - start)
        headers = {"Content-Range": f"bytes {start}-{stop - 1}/{len(data)}", "ETag": '"1"'}
        request.send_body(data[start:stop], 206, headers)

    with closing(LoopbackServer(send_range)) as server:
        build_probe_pipeline(f"{server.endpoint}/clip.mp4").write_delta(tmp_path).run(cpus=2)

    assert [row["width"] for row in read_table(str(tmp_path))] == [640]
    assert sum(sizes) < MAX_TRANSFER_BYTES


@pytest.mark.parametrize(
    ("container_format", "codec"), [("mp4", "mpeg4"), ("mov", "mpeg4"), ("3gp", "h263")]
)
def test_size_that_only_a_packet_has_is_found(container_format, codec):
    data = encode_video(build_noise(200, 96, 128), container_format=container_format, codec=codec)
    stored = StoredObject(data)

    row = MediaProber()({"data": open_version(stored)})

    frame = next(VideoDecoder()({"data": data}))["frame"]
    assert (row["height"], row["width"], row["fps"], row["duration_s"]) == (*frame.shape[:2], 25, 8)
    assert sum(stored.read_sizes) < 150_000 < len(data)


@pytest.mark.parametrize("container_format", ["mp4", "mov", "matroska", "nut", "asf", "flv"])
@pytest.mark.parametrize("start_index", [0, 25, 750])
def test_duration_omits_the_time_before_the_first_frame(container_format, start_index):
    data = encode_video(
        build_noise(50),
        container_format=container_format,
        timestamps=range(start_index, start_index + 50),
        codec_attributes={"max_b_frames": 0},
    )

    assert probe_file(data)["duration_s"] == pytest.approx(2, abs=0.05)
