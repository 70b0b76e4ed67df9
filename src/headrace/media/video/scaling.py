"""Bilinear scaling of video frames to RGB. See journal/fast-video.md."""

from typing import Any

import av
import av.filter
from av.video.reformatter import Interpolation, VideoReformatter

from headrace.media.rows import Size
from headrace.media.validation.sequences import COLOR_TAGS, set_color_tags

_PLANAR_FORMATS = ("yuv420p", "yuvj420p")
# FFmpeg rounds differently with vertical filters of up to two taps, and splits very long filters.
_MIN_PLANAR_REDUCTION, _MAX_PLANAR_REDUCTION = 1.5, 40
_UNSPECIFIED_TAGS = {
    name: getattr(av.VideoFrame(2, 2), name) for name in (*COLOR_TAGS, "chroma_location")
}
_EXACT_BILINEAR = Interpolation.BILINEAR | Interpolation.ACCURATE_RND


class FrameScaler:
    """Scales the frames of one stream, and reuses its filters while their properties stay.

    FFmpeg's vertical filter has SIMD only for planar output. So a large frame is first scaled to
    the YUV 4:2:2 samples that direct scaling computes internally, which gives the same pixels.
    """

    def __init__(self) -> None:
        self._reformatter = VideoReformatter()
        self._graph_key: tuple[Any, ...] = ()

    def scale_picture(self, picture: av.VideoFrame, size: Size, format_name: str) -> av.VideoFrame:
        """Return `picture` with the (height, width) `size`, in the RGB format `format_name`."""
        (height, width), interpolation = size, Interpolation.BILINEAR
        if format_name == "rgb24" and _can_scale_planes(picture, size):
            picture, interpolation = self._scale_planes(picture, size), _EXACT_BILINEAR
        return self._reformatter.reformat(
            picture,
            format=format_name,
            height=height,
            width=width,
            src_color_range=picture.color_range,
            interpolation=interpolation,
            threads=1,
        )

    def _scale_planes(self, picture: av.VideoFrame, size: Size) -> av.VideoFrame:
        key = (picture.height, picture.width, picture.format.name, picture.chroma_location, size)
        if key != self._graph_key:
            self._graph, self._graph_key = _build_graph(picture, size), key
        # A graph would convert between color tags, and rejects some that the reformatter accepts.
        tags = {name: getattr(picture, name) for name in _UNSPECIFIED_TAGS}
        set_color_tags(picture, _UNSPECIFIED_TAGS)
        self._graph.vpush(picture)
        scaled = self._graph.vpull()
        set_color_tags(picture, tags)
        set_color_tags(scaled, {name: tags[name] for name in COLOR_TAGS})
        return scaled


def _can_scale_planes(picture: av.VideoFrame, size: Size) -> bool:
    """With an odd width, direct scaling keeps the chroma of each pixel."""
    (height, width), max_reduction = size, _MAX_PLANAR_REDUCTION
    return (
        picture.format.name in _PLANAR_FORMATS
        and _MIN_PLANAR_REDUCTION * height <= picture.height <= max_reduction * height
        and picture.width <= max_reduction * width
        and width % 2 == 0
    )


def _build_graph(picture: av.VideoFrame, size: Size) -> av.filter.Graph:
    """Unlike `VideoReformatter`, a filter can center the chroma samples, as RGB output does."""
    graph = av.filter.Graph()
    graph.threads = 1
    source = f"width={picture.width}:height={picture.height}:pix_fmt={picture.format.name}"
    locations = f"in_chroma_loc={int(picture.chroma_location)}:out_chroma_loc=center"
    graph.link_nodes(
        graph.add("buffer", f"{source}:time_base=1"),
        graph.add("scale", f"h={size[0]}:w={size[1]}:flags=bilinear+accurate_rnd:{locations}"),
        graph.add("format", picture.format.name.replace("420", "422")),
        graph.add("buffersink"),
    ).configure()
    return graph
