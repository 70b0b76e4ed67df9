"""Bounds the length of the texts in messages."""

_MARKER = "\n[truncated]\n"
_MAX_URI_LENGTH = 8192
# In an error entry, the commit replaces this with the manifest's value.
OMITTED_URI = "[long URI]"


def omit_long_uri(uri: str) -> str:
    return uri if len(uri) <= _MAX_URI_LENGTH else OMITTED_URI


def truncate_middle(text: str, max_length: int) -> str:
    """Keep the start of `text`, which has the frames of a traceback, and its end."""
    if len(text) <= max_length:
        return text
    kept_length = (max_length - len(_MARKER)) // 2
    return text[:kept_length] + _MARKER + text[-kept_length:]
