"""The bytes after the index of a NUT file are no frames, unless they are another recording."""

import contextlib

import numpy as np
import pytest

from headrace.errors import MediaError
from headrace.units import MIB
from tests.media.test_last_packets import list_frames
from tests.support.media_files import build_noise, encode_video


def encode_nut():
    return encode_video(build_noise(14), container_format="nut", codec="mpeg4")


@pytest.mark.parametrize("seed", range(8, 12))
def test_binary_data_after_nut_is_ignored(seed):
    data = encode_nut()

    assert list_frames(data + np.random.default_rng(seed).bytes(60_000)) == list_frames(data)


# With the first size, the index spans two of the blocks in which the file is searched.
@pytest.mark.parametrize("trailer_bytes", [MIB - 10, MIB + 1, 3 * MIB])
def test_trailer_of_any_size_is_ignored(trailer_bytes):
    data = encode_nut()

    assert list_frames(data + np.random.default_rng(10).bytes(trailer_bytes)) == list_frames(data)


@pytest.mark.parametrize("start", [0, 60])
def test_later_nut_recording_without_an_index_is_no_trailer(start):
    data = encode_nut()
    later_data = data[start : data.rindex(b"NX\xddg/#\xe6N")]

    with contextlib.suppress(MediaError):
        assert len(list_frames(data + later_data)) == 28


@pytest.mark.parametrize("codec", ["mpeg4", "libx264"])
def test_concatenated_nut_files_are_an_error(codec):
    data = encode_video(build_noise(14), container_format="nut", codec=codec)

    with pytest.raises(MediaError):
        list_frames(data + data)
