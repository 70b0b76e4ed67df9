"""A truncated AVI, NUT or fragmented MP4 recording gives exactly its complete frames."""

import io
from types import SimpleNamespace

import av
import pytest

from tests.media.test_last_packets import list_frames, list_packet_ranges
from tests.support.media_files import build_noise, encode_video, open_output


def write_to_pipe(data, container_format):
    """Remux `data` to a file that cannot seek, so that its header declares no size."""
    file = io.BytesIO()
    options = {"write_index": "0"} if container_format == "nut" else {}
    with (
        av.open(io.BytesIO(data)) as source,
        open_output(SimpleNamespace(write=file.write), container_format, options) as container,
    ):
        stream = container.add_stream_from_template(source.streams[0], opaque=True)
        for packet in source.demux():
            if packet.size:
                packet.stream = stream
                container.mux(packet)
    return file.getvalue()


@pytest.mark.parametrize("options", [{}, {"fps": 25}, {"tolerate_damage": True}], ids=repr)
@pytest.mark.parametrize("codec", ["ffv1", "libvpx-vp9", "mpeg4"])
@pytest.mark.parametrize("container_format", ["avi", "nut"])
def test_truncated_recording_gives_only_its_complete_frames(container_format, codec, options):
    data = encode_video(build_noise(10), container_format=container_format, codec=codec)
    data = write_to_pipe(data, container_format)
    frames = list_frames(data, **options)
    offset, size_bytes = list_packet_ranges(data)[7]

    assert len(frames) == 10
    assert list_frames(data[: offset + size_bytes], **options) == frames[:8]
    for kept_bytes in (size_bytes * 3 // 4, size_bytes - 1):
        assert list_frames(data[: offset + kept_bytes], **options) == frames[:7]


@pytest.mark.parametrize("options", [{}, {"fps": 25}], ids=repr)
def test_truncated_mpeg2_in_fragmented_mp4_gives_its_complete_frames(options):
    container_options = {"movflags": "frag_keyframe+empty_moov"}
    data = encode_video(build_noise(10), codec="mpeg2video", container_options=container_options)
    offset, size_bytes = list_packet_ranges(data)[7]

    frames = list_frames(data[: offset + size_bytes // 2], **options)

    assert frames == list_frames(data, **options)[:7]
