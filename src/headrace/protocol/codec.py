"""Messages as MessagePack, validated against their types when they are decoded."""

from functools import cache
from typing import Any

import msgspec
from pyroaring import AbstractBitMap, BitMap

from headrace.errors import ProtocolError


def encode_message(message: object) -> bytes:
    """Encode `message`. Lone surrogates, which UTF-8 cannot hold, become backslash escapes."""
    try:
        return _ENCODER.encode(message)
    except UnicodeEncodeError:
        value = msgspec.to_builtins(
            message, builtin_types=(bytes, bytearray, memoryview), enc_hook=_encode_bitmap
        )
        return _ENCODER.encode(_escape_surrogates(value))


def decode_message(data: bytes | bytearray | memoryview, message_type: Any) -> Any:
    """Decode `data` as `message_type`, a type or a tagged union, or raise `ProtocolError`."""
    decoder = _get_decoder(message_type)
    try:
        return decoder.decode(data)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProtocolError(f"invalid message of {len(data)} bytes: {error}") from None


@cache
def _get_decoder(message_type: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(message_type, dec_hook=_decode_bitmap)


def _encode_bitmap(value: object) -> bytes:
    if not isinstance(value, AbstractBitMap):
        raise TypeError(f"a message cannot hold a value of type {type(value).__name__}")
    return value.serialize()


def _decode_bitmap(field_type: type, value: object) -> BitMap:
    if field_type is not BitMap or not isinstance(value, bytes) or not value:
        raise TypeError(f"expected a serialized {field_type.__name__}")
    return BitMap.deserialize(value)


def _escape_surrogates(value: object) -> object:
    match value:
        case str():
            return value.encode(errors="backslashreplace").decode()
        case list() | tuple():
            return [_escape_surrogates(item) for item in value]
        case dict():
            return {_escape_surrogates(key): _escape_surrogates(value[key]) for key in value}
    return value


_ENCODER = msgspec.msgpack.Encoder(enc_hook=_encode_bitmap)
