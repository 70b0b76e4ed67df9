"""Byte sizes as users type and read them."""

import re

from headrace.errors import ConfigurationError

KIB = 1 << 10
MIB = 1 << 20
GIB = 1 << 30

_SIZE_PATTERN = re.compile(r"\s*(\d+(?:\.\d+)?)\s*(?:([kmgt])(i?))?b?\s*", re.IGNORECASE)


def parse_size(size: str | int) -> int:
    """Return the bytes in a size such as "2GiB", "16 GB", "512Mi" or 1048576."""
    match = _SIZE_PATTERN.fullmatch(str(size))
    if match is None:
        raise ConfigurationError(f"invalid size {size!r}: expected a value such as 512MiB or 16GB")
    number, prefix, binary_marker = match.groups()
    exponent = "kmgt".index(prefix.lower()) + 1 if prefix else 0
    return int(float(number) * (1024 if binary_marker else 1000) ** exponent)


def format_size(size_bytes: float) -> str:
    """Return `size_bytes` in the largest binary unit that it reaches."""
    for unit, unit_bytes in (("GiB", GIB), ("MiB", MIB), ("KiB", KIB)):
        if size_bytes >= unit_bytes:
            return f"{size_bytes / unit_bytes:.1f} {unit}"
    return f"{size_bytes:.0f} B"
