"""Which bytes `decode()` of the `webdataset` library accepts for the extension of a member."""

import gzip
import json
import pickletools
import zlib
from collections import deque
from collections.abc import Callable
from functools import partial

import msgspec

_ZIP_SIGNATURE = b"PK\x03\x04"


def find_validator(member_name: str) -> Callable[[bytes], bool] | None:
    """Return whether a content can be decoded, or None if the reader returns any as bytes."""
    parse = _find_parser(member_name.lower())
    return parse and partial(_is_parsed, parse)


def _find_parser(name: str) -> Callable[[bytes], object] | None:
    stem, _, extension = name.rpartition(".")
    if extension != "gz":
        return _PARSERS.get(extension)
    parse = _PARSERS.get(stem.rpartition(".")[2], len)
    return lambda data: parse(gzip.decompress(data))


def _is_parsed(parse: Callable[[bytes], object], data: bytes) -> bool:
    try:
        parse(data)
    except (ValueError, TypeError, OSError, EOFError, RecursionError, zlib.error):
        return False
    return True


def _check_signature(signature: bytes, data: bytes) -> None:
    if not data.startswith(signature):
        raise ValueError(f"expected the signature {signature!r}")


def _parse_pickle(data: bytes) -> None:
    """Parse the opcodes without executing them."""
    deque(pickletools.genops(data), maxlen=0)


def _parse_checkpoint(data: bytes) -> None:
    if not data.startswith(_ZIP_SIGNATURE):
        _parse_pickle(data)


_PARSERS: dict[str, Callable[[bytes], object]] = {
    **dict.fromkeys(["txt", "text", "transcript"], bytes.decode),
    **dict.fromkeys(["cls", "cls2", "index", "inx", "id"], int),
    **dict.fromkeys(["json", "jsn"], json.loads),
    **dict.fromkeys(["pkl", "pickle", "pyd"], _parse_pickle),
    **dict.fromkeys(["ten", "tb"], partial(_check_signature, b"~TenBin~")),
    **dict.fromkeys(["mp", "msg"], msgspec.msgpack.decode),
    "pth": _parse_checkpoint,
    "npy": partial(_check_signature, b"\x93NUMPY"),
    "npz": partial(_check_signature, _ZIP_SIGNATURE),
}
