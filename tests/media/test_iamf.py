"""IAMF audio in MP4, whose packets are shorter than its samples.

Each fixture is 0.1 s of a tone in Opus, from FFmpeg 7.1's `-stream_group`, which PyAV lacks.
"""

import io
from pathlib import Path

import av
import pytest

from headrace.errors import MediaError
from headrace.media.audio import AudioDecoder

SAMPLE_COUNT = 1600


def read_iamf_file(name):
    return (Path(__file__).parent / "fixtures" / f"iamf_{name}.mp4").read_bytes()


def count_samples(data):
    return sum(len(row["samples"]) for row in AudioDecoder()({"data": data}))


def list_sample_offsets(data):
    with av.open(io.BytesIO(data)) as container:
        return [packet.pos for packet in container.demux() if packet.size]


@pytest.mark.parametrize("name", ["stereo", "fragmented"])
def test_intact_file_gives_all_samples(name):
    assert count_samples(read_iamf_file(name)) == SAMPLE_COUNT


@pytest.mark.parametrize("name", ["stereo", "fragmented"])
@pytest.mark.parametrize("header_offset", [0, 1], ids=["type", "size"])
def test_invalid_sample_header_gives_an_error(name, header_offset):
    data = bytearray(read_iamf_file(name))
    data[list_sample_offsets(data)[2] + header_offset] = 0

    with pytest.raises(MediaError, match="corrupt"):
        count_samples(bytes(data))


def test_truncated_file_gives_an_error():
    with pytest.raises(MediaError, match="truncated"):
        count_samples(read_iamf_file("stereo")[:-1])


def test_fragmented_recording_may_stop_within_a_sample():
    data = read_iamf_file("fragmented")

    assert 0 < count_samples(data[: list_sample_offsets(data)[-2] + 5]) < SAMPLE_COUNT


def test_one_of_several_substreams_does_not_pass_for_the_track():
    with pytest.raises(MediaError):
        count_samples(read_iamf_file("ambisonic"))


@pytest.mark.parametrize("options", [{}, {"end_column": "end"}], ids=repr)
@pytest.mark.parametrize("name", ["ambisonic", "ambisonic_fragmented", "surround_fragmented"])
def test_track_with_several_substreams_gives_an_error_that_names_them(name, options):
    with pytest.raises(MediaError, match="several substreams"):
        list(AudioDecoder(**options)({"data": read_iamf_file(name), "end": 0.05}))
