"""Changes of the sequence parameters in a full decode, as between joined recordings."""

from typing import Any

from headrace.media.validation.bitstream import MPEG2_CODECS, MPEG4_CODEC, PARSED_CODECS

COLOR_TAGS = ("color_range", "color_primaries", "color_trc", "colorspace")


class SequenceTracker:
    """Gives each frame the color tags of its own sequence, or else those of the stream.

    FFmpeg fills in a missing tag from the last sequence that it has read and that had one. That
    may be an earlier sequence or, for a frame that it holds back for reordering, the next one.
    """

    def __init__(self, decoder: Any) -> None:
        self._decoder = decoder
        self._stream_tags = self._get_color_tags() if decoder.type == "video" else {}
        self._has_keyframe = False
        self._parameters: list[bytes] = []
        self._start_pts: int | None = None
        # The tags of the previous sequence, while the decoder may still hold frames of it.
        self._previous_tags: dict[str, int] = {}

    def must_drain(self, parameters: list[bytes]) -> bool:
        """Return whether a keyframe with `parameters` makes the decoder discard a held frame."""
        is_affected = self._decoder.name in (*MPEG2_CODECS, MPEG4_CODEC)
        if not (is_affected and parameters and self._parameters):
            return False
        # The first two units have the resolution and the chroma format.
        return parameters[:2] != self._parameters[:2]

    def add_keyframe(self, packet: Any, parameters: list[bytes]) -> None:
        """Record the sequence `parameters` of a keyframe, before it is decoded."""
        if self._decoder.name in PARSED_CODECS and packet.has_sidedata("new_extradata"):
            parameters = parameters or [bytes(packet.get_sidedata("new_extradata"))]
        if self._has_keyframe and parameters and parameters != self._parameters:
            self._start_pts, self._previous_tags = packet.pts, self._get_color_tags()
            # The HEVC decoder resets the tags itself, and sets them only once per sequence.
            if self._decoder.name != "hevc":
                set_color_tags(self._decoder, self._stream_tags)
        self._has_keyframe, self._parameters = True, parameters or self._parameters

    def correct_frame(self, frame: Any) -> None:
        """Restore the color tags of the decoder's next `frame`, if its sequence has ended."""
        if not self._previous_tags:
            return
        has_timestamps = frame.pts is not None and self._start_pts is not None
        if frame.pts >= self._start_pts if has_timestamps else frame.key_frame:
            self._previous_tags = {}
        set_color_tags(frame, self._previous_tags)

    def _get_color_tags(self) -> dict[str, int]:
        return {name: getattr(self._decoder, name) for name in COLOR_TAGS}


def set_color_tags(target: Any, tags: dict[str, int]) -> None:
    for name, value in tags.items():
        setattr(target, name, value)
