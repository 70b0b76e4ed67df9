"""The options of the decoders that stored fingerprints cover for an instance of a subclass.

Any other option counts only if it differs from its default, so that a release can add options.
"""

from collections.abc import Collection, Mapping
from typing import Any

_VIDEO_OPTIONS = (
    *("fps", "size", "frame_count", "keyframes_only", "start_column", "end_column", "crop"),
    "tolerate_damage",
)
# By class name: those in the base digests of format versions 2 and 3.
BASE_OPTIONS: Mapping[str, Collection[str]] = {
    "AudioDecoder": ("sample_rate", "window_s", "tolerate_damage"),
    "ImageDecoder": ("size", "crop"),
    "VideoDecoder": _VIDEO_OPTIONS,
}
# Those in the state digests of format version 4.
STATE_OPTIONS: Mapping[str, Collection[str]] = {
    **BASE_OPTIONS,
    "ImageDecoder": ("size", "crop", "quality"),
    "VideoDecoder": (*_VIDEO_OPTIONS, "trust_index", "quality", "prefer_keyframes"),
}


def omit_added_options(
    cls: type, attributes: dict[str, Any], options: Mapping[str, Collection[str]]
) -> dict[str, Any]:
    """Return the `attributes` of an instance of `cls`, without defaults that `options` lacks."""
    defaults = {
        name: field.default
        for base in cls.__mro__
        if base.__name__ in options and base.__module__.startswith("headrace.")
        for name, field in vars(base)["__dataclass_fields__"].items()
        if name not in options[base.__name__]
    }
    if not defaults:
        return attributes
    return {
        name: value
        for name, value in attributes.items()
        if name not in defaults or (type(value), value) != (type(defaults[name]), defaults[name])
    }
