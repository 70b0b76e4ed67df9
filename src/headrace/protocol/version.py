"""The protocol version, which is a digest of the messages between machines.

Processes of different versions exchange only the handshake, keepalives and the messages that
tests/protocol/test_version.py lists. See journal/rolling-upgrades.md.
"""

import functools
import importlib
import pkgutil
import types
import typing
import zlib
from collections.abc import Iterable
from typing import Any

from msgspec import Struct, structs

from headrace.protocol import messages

# Releases that numbered their protocol by hand have a lower version, and refuse any other.
MIN_DERIVED_VERSION = 256
_VERSION_COUNT = 2**16 - MIN_DERIVED_VERSION


@functools.cache
def get_protocol_version() -> int:
    names = [module.name for module in pkgutil.iter_modules(messages.__path__)]
    names.remove("executor")  # A worker's processes have one release.
    modules = [importlib.import_module(f"{messages.__name__}.{name}") for name in names]
    return compute_version(
        value
        for module in modules
        for value in vars(module).values()
        if isinstance(value, type) and issubclass(value, Struct)
        if value.__module__ == module.__name__
    )


def compute_version(message_types: Iterable[type[Struct]]) -> int:
    """Return a number that fits the handshake, and depends only on how the types are encoded."""
    text = "\n".join(sorted(map(describe_message, message_types)))
    return MIN_DERIVED_VERSION + zlib.crc32(text.encode()) % _VERSION_COUNT


def describe_message(message_type: type[Struct]) -> str:
    """Return a text that is equal for all versions of Python and msgspec."""
    config = message_type.__struct_config__
    fields = [
        f"{field.encode_name}{'' if field.required else '?'}: {_describe_type(field.type)}"
        for field in structs.fields(message_type)
    ]
    opening, closing = "[]" if config.array_like else "{}"
    return f"{config.tag or message_type.__name__}{opening}{', '.join(fields)}{closing}"


def _describe_type(annotation: Any) -> str:
    origin, arguments = typing.get_origin(annotation), typing.get_args(annotation)
    if origin is None:
        return str(getattr(annotation, "__name__", annotation))
    if origin in (typing.Union, types.UnionType, typing.Literal):
        return "|".join(sorted(map(_describe_type, arguments)))
    return f"{origin.__name__}[{', '.join(map(_describe_type, arguments))}]"
