"""Decoders that advance in turn over one file do not read each other's bytes."""

import heapq
import io

import numpy as np
import pytest

from headrace.media.audio import AudioDecoder
from headrace.media.video import VideoDecoder
from headrace.storage.store import open_store
from tests.support.media_files import build_noise, encode_video


def decode_both_streams(data):
    streams = VideoDecoder(fps=5)({"data": data}), AudioDecoder(window_s=0.1)({"data": data})
    return list(heapq.merge(*streams, key=lambda row: row["timestamp_s"]))


@pytest.mark.parametrize("file_type", ["fetched", "local", "memory"])
@pytest.mark.parametrize("container_format", ["mp4", "matroska", "mpegts", "nut"])
def test_two_decoders_share_a_file(tmp_path, container_format, file_type):
    data = encode_video(build_noise(50, 96, 128), container_format=container_format, audio_s=2)
    (tmp_path / "clip").write_bytes(data)
    open_file = {
        "fetched": lambda: open_store(str(tmp_path)).open_reader("clip"),
        "local": lambda: (tmp_path / "clip").open("rb"),
        "memory": lambda: io.BytesIO(data),
    }[file_type]

    with open_file() as file:
        rows = decode_both_streams(file)

        assert not file.closed
    np.testing.assert_equal(rows, decode_both_streams(data))
