"""Capture of FFmpeg's log, where some components report damage instead of returning an error."""

import av.logging

from headrace.errors import MediaError

# These demuxers, parsers and decoders skip damaged data. Others also log errors for valid files.
_SKIPPING_COMPONENTS = ("asf", "avi", "flv", "gif", "matroska,webm", "ogg", "opus")


def enable_error_log() -> None:
    """Make FFmpeg report every error to `av.logging.Capture`."""
    if (av.logging.get_level() or 0) < av.logging.ERROR:
        av.logging.set_level(av.logging.ERROR)
    av.logging.set_skip_repeated(False)


def check_log(log_records: list[tuple[int, str, str]]) -> None:
    """Raise `MediaError` if one of the captured `log_records` reports skipped data."""
    for level, component, text in log_records:
        if level <= av.logging.ERROR and component in _SKIPPING_COMPONENTS:
            raise MediaError(f"the file is corrupt: {text.strip()}")
