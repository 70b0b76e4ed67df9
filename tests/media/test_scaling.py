"""Scaling through planar YUV gives the pixels of FFmpeg's direct scaling to RGB."""

import io

import av
import numpy as np
import pytest

from headrace.media.video import VideoDecoder
from headrace.media.video.scaling import FrameScaler
from tests.support.media_files import build_noise, encode_video


def scale_directly(picture, size):
    options = {"src_color_range": picture.color_range, "threads": 1}
    return picture.reformat(*size[::-1], "rgb24", **options).to_ndarray()


@pytest.mark.parametrize("format_name", ["yuv420p", "yuvj420p"])
def test_pixels_are_equal_for_changing_sizes_and_color_tags(format_name):
    generator, scaler = np.random.default_rng(0), FrameScaler()
    for _ in range(300):
        source_size = generator.integers(2, 500, 2)
        size = tuple(np.ceil(source_size / 2 ** generator.uniform(-1, 7, 2)).astype(int).tolist())
        picture = av.VideoFrame(*source_size[::-1].tolist(), format_name)
        for plane in picture.planes:
            plane.update(generator.bytes(plane.buffer_size))
        picture.colorspace = generator.choice([1, 2, 5, 9])
        picture.color_range, picture.chroma_location = generator.integers([3, 7]).tolist()
        picture.color_primaries, picture.color_trc = generator.choice([0, 1, 2, 9], 2).tolist()

        pixels = scaler.scale_picture(picture, size, "rgb24").to_ndarray()

        np.testing.assert_array_equal(pixels, scale_directly(picture, size))


@pytest.mark.parametrize("parameters", ["interlaced=0", "interlaced=1", "fullrange=on"])
def test_decoded_frames_have_equal_pixels(parameters):
    attributes = {"options": {"x264-params": parameters}}
    data = encode_video(build_noise(5, 96, 128), codec_attributes=attributes)
    with av.open(io.BytesIO(data)) as container:
        expected = [scale_directly(picture, (24, 32)) for picture in container.decode()]

    rows = VideoDecoder(size=(24, 32))({"data": data})

    np.testing.assert_array_equal([row["frame"] for row in rows], expected)
