"""Encoding `StartRun` for many workers without a copy of the job's code for each."""

import secrets

from msgspec.structs import replace

from headrace.protocol.codec import encode_message
from headrace.protocol.control import StartRun
from headrace.protocol.framing import encode_header

# In field order. A pickled stage can hold a model's weights.
_SHARED_FIELDS = ("stages", "module_archive")


class StartRunEncoder:
    """Frames share the encoding of a field for as long as its value is the same object."""

    def __init__(self) -> None:
        self._marker = secrets.token_bytes(16)
        self._cache: dict[str, tuple[object, bytes]] = {}

    def encode_frame(self, message: StartRun) -> list[bytes]:
        """Return chunks whose concatenation equals `framing.encode_frame(message)`."""
        template = replace(message, **dict.fromkeys(_SHARED_FIELDS, self._marker))
        head, *tails = encode_message(template).split(encode_message(self._marker))
        chunks = [head]
        for name, tail in zip(_SHARED_FIELDS, tails, strict=True):
            chunks += [self._encode_field(name, getattr(message, name)), tail]
        return [encode_header(message, sum(map(len, chunks))), *filter(None, chunks)]

    def _encode_field(self, name: str, value: object) -> bytes:
        if not value:
            return encode_message(value)
        if name not in self._cache or self._cache[name][0] is not value:
            self._cache[name] = (value, encode_message(value))
        return self._cache[name][1]
