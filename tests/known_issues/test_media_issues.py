"""Open bugs of the media stages."""

import io
from contextlib import suppress

import av
import numpy as np
import pytest

from headrace.errors import MediaError
from headrace.media.audio import AudioDecoder
from headrace.media.video import VideoDecoder
from tests.support.media_files import (
    build_noise,
    build_tone,
    copy_packets,
    encode_audio,
    encode_video,
)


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


@pytest.mark.xfail(
    reason="it looks like a join within a frame", strict=True, raises=pytest.fail.Exception
)
def test_overwritten_header_and_payload_of_one_raw_aac_frame_is_an_error():
    data = encode_audio(build_tone(2, 48_000), 48_000, "adts", "aac")
    with av.open(io.BytesIO(data)) as container:
        offset = list(container.demux())[40].pos

    with pytest.raises(MediaError):
        list(AudioDecoder()({"data": data[:offset] + b"x" * 16 + data[offset + 16 :]}))


@pytest.mark.xfail(reason="it looks like a damaged frame", strict=True, raises=MediaError)
def test_later_part_of_silent_raw_aac_may_start_within_its_first_frame():
    data = encode_audio(build_tone(1, 48_000) * 0, 48_000, "adts", "aac")

    rows = list(AudioDecoder()({"data": data + data[4:]}))

    assert sum(len(row["samples"]) for row in rows) > 1.9 * 16_000
