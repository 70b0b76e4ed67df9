"""Open bugs of the media stages."""

import io
from contextlib import suppress

import av
import pytest

from headrace.errors import MediaError
from headrace.media.video import VideoDecoder
from tests.support.media_files import build_noise, encode_video


@pytest.mark.xfail(reason="FFmpeg skips it without an error", strict=True, raises=AssertionError)
@pytest.mark.parametrize(
    ("container_format", "codec", "attributes"),
    [("asf", "wmv2", {}), ("avi", "mpeg4", {"max_b_frames": 2})],
)
def test_overwritten_packet_header_never_gives_a_short_result(container_format, codec, attributes):
    data = encode_video(
        build_noise(50, 32, 32),
        container_format=container_format,
        codec=codec,
        codec_attributes=attributes,
    )
    with av.open(io.BytesIO(data)) as container:
        start = data.index(bytes(list(container.demux())[13])[:40])

    for offset in range(start - 17, start + 7):
        with suppress(MediaError):
            rows = VideoDecoder()({"data": data[:offset] + b"\xff" + data[offset + 1 :]})
            assert len(list(rows)) == 50
