"""A cut at an open GOP loses the leading pictures, whatever timestamps the muxer gave them."""

import io

import av
import pytest

from headrace.errors import MediaError
from headrace.media.video import VideoDecoder
from tests.support.media_files import build_noise, copy_packets, encode_video


def build_cut(codec):
    """Return a clip whose first keyframe has a lower PTS than its leading pictures."""

    def configure_stream(stream):
        name = codec.removeprefix("lib") + "-params"
        options = "open-gop=1:keyint=10:min-keyint=10:scenecut=0:bframes=3:b-adapt=0"
        stream.cctx.options = {name: ":".join([*stream.cctx.options.values(), options])}

    def select_packets(packets):
        packets = packets[[item.is_keyframe for item in packets].index(True, 1) :]
        packets[0].pts = packets[0].dts
        return packets

    data = encode_video(build_noise(30), codec=codec, configure_stream=configure_stream)
    return copy_packets(data, "mp4", select_packets)


@pytest.mark.parametrize("codec", ["libx265", "libx264"])
def test_cut_gives_the_frames_that_can_be_decoded(codec):
    data = build_cut(codec)

    assert len(list(VideoDecoder()({"data": data}))) == 20
    assert len(list(VideoDecoder(frame_count=4)({"data": data}))) == 4


def test_later_picture_whose_damaged_type_is_leading_is_an_error():
    data = bytearray(build_cut("libx265"))
    with av.open(io.BytesIO(data)) as container:
        data[list(container.demux())[5].pos + 4] = 8 << 1

    with pytest.raises(MediaError):
        list(VideoDecoder()({"data": bytes(data)}))


@pytest.mark.parametrize("trust_index", [False, True])
@pytest.mark.parametrize("codec", ["libx265", "libx264"])
def test_selection_does_not_count_the_leading_pictures(codec, trust_index):
    decoder = VideoDecoder(keyframes_only=True, trust_index=trust_index)

    assert [row["frame_index"] for row in decoder({"data": build_cut(codec)})] == [0, 10]


def test_damaged_picture_after_the_leading_ones_is_an_error():
    data = bytearray(build_cut("libx264"))
    with av.open(io.BytesIO(data)) as container:
        data[list(container.demux())[2].pos + 4] = 0

    with pytest.raises(MediaError):
        list(VideoDecoder()({"data": bytes(data)}))
