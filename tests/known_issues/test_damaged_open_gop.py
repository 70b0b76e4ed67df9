"""A part that meets damage should report it, because an unsplit decode uses one core."""

import io
import random

import av
import pytest

from headrace.batch.splits import SplitMismatchError
from headrace.errors import MediaError
from headrace.media.video import VideoDecoder
from headrace.storage.reader import open_version
from tests.media.test_sampling import ENCODINGS, build_motion
from tests.support.media_files import encode_video
from tests.support.media_parts import StoredObject, build_parts

NEEDS_IDR_PICTURE = pytest.mark.xfail(
    strict=True, raises=SplitMismatchError, reason="the proof of damage starts at an IDR picture"
)


@pytest.mark.parametrize(
    "name", ["h264-pyramid", pytest.param("h264-open", marks=NEEDS_IDR_PICTURE)]
)
def test_part_reports_damage_without_an_unsplit_decode(name):
    codec, options, _ = ENCODINGS[name]
    options = {key: value.format(gop=10) for key, value in options.items()}
    pictures = build_motion(100, random.Random(0))
    data = bytearray(encode_video(pictures, codec=codec, codec_attributes={"options": options}))
    with av.open(io.BytesIO(data)) as container:
        keyframe = [packet for packet in container.demux(video=0) if packet.is_keyframe][6]
        start, stop = keyframe.pos + keyframe.size // 2, keyframe.pos + keyframe.size
    data[start:stop] = bytes(stop - start)
    decoder, row = VideoDecoder(size=(8, 8)), {"data": open_version(StoredObject(bytes(data)))}

    with pytest.raises(MediaError):
        for part in build_parts(decoder, row, list):
            list(decoder(part))
