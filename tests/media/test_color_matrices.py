"""Color matrices that FFmpeg's scaler refuses."""

import numpy as np
import pytest

from headrace.errors import MediaError
from headrace.media.video import VideoDecoder
from tests.support.media_files import build_quadrants, encode_video


def decode_frame(matrix, primaries, **options):
    def configure_stream(stream):
        stream.cctx.options = {"x264-params": f"colormatrix={matrix}:colorprim={primaries}"}

    data = encode_video([build_quadrants()], configure_stream=configure_stream)
    return next(VideoDecoder(**options)({"data": data}))["frame"]


@pytest.mark.parametrize("options", [{}, {"size": (16, 16), "crop": "center"}])
@pytest.mark.parametrize(
    ("matrix", "primaries", "equivalent_matrix"),
    [
        ("bt2020c", "bt2020", "bt2020nc"),
        ("chroma-derived-nc", "bt2020", "bt2020nc"),
        ("chroma-derived-nc", "bt709", "bt709"),
    ],
)
def test_matrix_is_replaced_by_its_equivalent(matrix, primaries, equivalent_matrix, options):
    frame = decode_frame(matrix, primaries, **options)

    assert np.array_equal(frame, decode_frame(equivalent_matrix, primaries, **options))
    assert not np.array_equal(frame, decode_frame("bt470bg", primaries, **options))


@pytest.mark.parametrize("matrix", ["YCgCo", "ICtCp"])
def test_unsupported_matrix_is_named(matrix):
    with pytest.raises(MediaError, match=f"color matrix {matrix} is not supported"):
        decode_frame(matrix, "bt709")
