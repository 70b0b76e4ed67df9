"""Valid files whose size or metadata must not give an error entry."""

import base64
import io
import struct
import tracemalloc

import av
import numpy as np
import pytest
from av.video.reformatter import ColorPrimaries, ColorTrc

from headrace.media.audio import AudioDecoder
from headrace.media.video import tone_mapping
from tests.support.media_files import open_output


def test_tone_mapping_needs_little_more_than_its_result(monkeypatch):
    pixels = np.random.default_rng(0).integers(0, 1 << 16, (1080, 1921, 3), np.uint16)
    arguments = (ColorTrc.ARIB_STD_B67, ColorPrimaries.BT2020)
    with monkeypatch.context() as patch:
        patch.setattr(tone_mapping, "_STRIP_PIXELS", pixels.size, raising=False)
        expected_result = tone_mapping.map_to_srgb(pixels, *arguments)
    tracemalloc.start()
    try:
        result = tone_mapping.map_to_srgb(pixels, *arguments)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()

    assert np.array_equal(result, expected_result)
    assert peak_bytes < 2 * result.nbytes


@pytest.mark.parametrize("mime_type", [b"image/jpeg", b"", b"image/unknown"])
def test_cover_art_of_any_type_does_not_fail_the_audio(mime_type):
    block = struct.pack(">II", 3, len(mime_type)) + mime_type
    block += struct.pack(">6I", 0, 64, 64, 24, 0, 100) + bytes(100)
    file = io.BytesIO()
    with open_output(file, "ogg") as container:
        stream = container.add_stream("libopus", rate=48_000, layout="mono")
        stream.metadata["METADATA_BLOCK_PICTURE"] = base64.b64encode(block).decode()
        frame = av.AudioFrame.from_ndarray(np.zeros((1, 48_000), np.int16), "s16", "mono")
        frame.sample_rate = 48_000
        container.mux(stream.encode(frame) + stream.encode())

    (row,) = AudioDecoder()({"data": file.getvalue()})

    assert len(row["samples"]) == 16_000
