"""The plan of a long video has no Python object per frame, and FFmpeg indexes only its track."""

import io
import tracemalloc

import av
import numpy as np
import pytest

from headrace.media.container import hidden_tracks
from headrace.media.container.streams import open_stream
from headrace.media.validation.damage import DamageLog
from headrace.media.video import VideoDecoder
from headrace.storage.reader import open_version
from tests.support.media_files import build_noise, copy_packets, encode_video, open_output
from tests.support.media_parts import StoredObject

FRAME_COUNT = 60_000
# Ten hours at 60 frames/s then take 250 MiB. An object per frame takes over 250 bytes.
MAX_BYTES_PER_FRAME = 120


def repeat_packets(packets):
    for index in range(FRAME_COUNT):
        packet = packets[index % len(packets)]
        copy = av.Packet(bytes(packet))
        copy.pts = copy.dts = index * packet.duration
        copy.duration, copy.time_base = packet.duration, packet.time_base
        copy.is_keyframe = packet.is_keyframe
        yield copy


@pytest.fixture(scope="module", params=[("mp4", 50), ("mp4", 1), ("matroska", 50), ("matroska", 1)])
def data(request):
    container_format, gop_length = request.param
    source = encode_video(
        [np.zeros((16, 16, 3), np.uint8)] * 50,
        codec_attributes={"options": {"x264-params": f"bframes=0:keyint={gop_length}"}},
    )
    return copy_packets(source, container_format, repeat_packets)


@pytest.mark.slow
@pytest.mark.parametrize("options", [{}, {"frame_count": 8}])
def test_plan_takes_few_bytes_per_frame(data, options):
    decoder = VideoDecoder(**options)
    row = {"data": open_version(StoredObject(data, "/video"))}
    decoder.plan_split(row)  # It imports modules.
    tracemalloc.start()
    try:
        split = decoder.plan_split(row)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()

    assert sum(split.row_counts) == options.get("frame_count", FRAME_COUNT)
    assert peak_bytes < MAX_BYTES_PER_FRAME * FRAME_COUNT, peak_bytes / FRAME_COUNT


def delay_tracks(data, delays_s, options, is_audio_first):
    file = io.BytesIO()
    with av.open(io.BytesIO(data)) as source, open_output(file, "mp4", options) as container:
        templates = list(source.streams)[:: -1 if is_audio_first else 1]
        streams = {item.index: container.add_stream_from_template(item) for item in templates}
        for packet in source.demux():
            if packet.size:
                shift = round(delays_s[packet.stream_index] / packet.time_base)
                packet.pts, packet.dts = packet.pts + shift, packet.dts + shift
                packet.stream = streams[packet.stream_index]
                container.mux(packet)
    return file.getvalue()


@pytest.mark.parametrize("is_audio_first", [False, True])
@pytest.mark.parametrize("options", [{}, {"use_editlist": "0"}])
@pytest.mark.parametrize(
    "delays_s", [(0, 0), (0.5, 0), (0, 0.5), (0.7, 0.3), (0.3, 0.7), (-0.3, 0.2)]
)
def test_hidden_tracks_change_no_row(delays_s, options, is_audio_first, monkeypatch):
    data = delay_tracks(
        encode_video(build_noise(50, 16, 16), audio_s=2), delays_s, options, is_audio_first
    )
    decoders = [VideoDecoder(), VideoDecoder(fps=3)]
    expected_rows = [list(decoder({"data": data})) for decoder in decoders]
    monkeypatch.setattr(hidden_tracks, "_MIN_HEADER_BYTES", 0)

    rows = [list(decoder({"data": data})) for decoder in decoders]

    np.testing.assert_equal(rows, expected_rows)
    with open_stream(io.BytesIO(data), "video", DamageLog(is_tolerated=False)) as source:
        assert len(source.container.streams.audio) == is_audio_first
