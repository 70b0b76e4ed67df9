"""Checksums of the model files that a stage names, as far as the client can read them."""

import json
import mmap
import os
import pickletools
import re
import zipfile
import zlib
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from headrace.units import KIB, MIB

_SUFFIXES = (".pt", ".pth", ".ckpt", ".bin", ".safetensors", ".onnx", ".tflite")
_PRETRAINED_PATTERNS = ("model*.safetensors", "pytorch_model*.bin")
# The end of a pickled string with the suffix ".weight", and the next opcode.
_WEIGHT_SUFFIX_PATTERN = re.compile(rb"\.weight(?:[qr\x94]|$)")
_WEIGHT_PATTERN = re.compile(rb"\x06(?:\0\0\0)?weight")
_LAYER_CLASS_PATTERN = re.compile(rb"torch\.(?:ao\.)?nn\.|__torch__")
# In an ONNX tensor's `external_data`: the key "location", and the varint length of its value.
_LOCATION_PATTERN = re.compile(rb"\n\x08location\x12([\x80-\xff]?)([\x01-\x7f])")
# A stage that names one of these functions may write the file itself.
_WRITER_NAMES = frozenset(["save", "save_file", "save_pretrained", "export"])
# More files are the data of single inputs, and more strings are the items of a table.
_MAX_FILE_COUNT, _MAX_TEXT_COUNT, _MAX_TEXT_LENGTH = 16, 1000, 1000
_TENSOR_PREFIX_BYTES, _MAX_HEADER_BYTES = 64 * KIB, 100 * MIB


class WeightFiles:
    """Collects a stage's strings. A file counts if one or two of them form its absolute path."""

    def __init__(self) -> None:
        self._file_names: set[str] = set()
        self._other_texts: set[str] = set()

    def add_text(self, text: str) -> None:
        if text.endswith(_SUFFIXES):
            if len(self._file_names) <= _MAX_FILE_COUNT:
                self._file_names.add(text)
        elif 0 < len(text) <= _MAX_TEXT_LENGTH and len(self._other_texts) < _MAX_TEXT_COUNT:
            self._other_texts.add(text)

    def iterate_checksums(self, code_names: set[str]) -> Iterator[tuple[str, list[int]]]:
        """Yield the name and the checksums of each file. `code_names` is from `list_names`."""
        for name in sorted(code_names):
            self.add_text(name)
        if code_names & _WRITER_NAMES or len(self._file_names) > _MAX_FILE_COUNT:
            return
        directories = [
            Path(text) for text in filter(os.path.isabs, self._other_texts) if os.path.isdir(text)
        ]
        paths = {Path(f"{parent}/{name}") for parent in directories for name in self._file_names}
        paths.update(map(Path, filter(os.path.isabs, self._file_names)))
        for directory in directories:
            if os.path.isfile(directory / "config.json"):
                paths.update(*map(directory.glob, _PRETRAINED_PATTERNS))
        for path in sorted(set(map(os.path.abspath, filter(os.path.isfile, paths)))):
            with suppress(OSError, ValueError, LookupError, TypeError, zipfile.BadZipFile):
                if checksums := _compute_checksums(path):
                    yield os.path.basename(path), checksums
                    if path.endswith(".onnx") and (checksums := _compute_external_checksums(path)):
                        yield f"{os.path.basename(path)} (external data)", checksums


def _compute_checksums(path: str) -> list[int]:
    """Return nothing for tensors without a "weight", which may be this week's data."""
    if path.endswith((".onnx", ".tflite")):
        return _compute_block_checksums(path)
    with open(path, "rb") as file:
        if path.endswith(".safetensors"):
            header_bytes = min(int.from_bytes(file.read(8), "little"), _MAX_HEADER_BYTES)
            header, checksums = json.loads(file.read(header_bytes)), []
            if not any(re.search(r"(^|[^a-zA-Z])weight$", name) for name in header):
                return []
            for name in sorted(set(header) - {"__metadata__"}):
                start, end = header[name]["data_offsets"]
                file.seek(8 + header_bytes + start)
                checksums.append(zlib.crc32(file.read(min(end - start, _TENSOR_PREFIX_BYTES))))
            return checksums
        # An archive of `torch.save` lists a checksum for each storage, and names them in a pickle.
        with zipfile.ZipFile(file) as archive:
            members = {item.filename.partition("/")[2]: item for item in archive.infolist()}
            with archive.open(members["data.pkl"]) as names:
                if not _has_weight_key(names.read(MIB)):
                    return []
            return [members[name].CRC for name in sorted(members) if name.startswith("data/")]


def _compute_block_checksums(path: str) -> list[int]:
    with open(path, "rb") as file:
        return list(map(zlib.crc32, iter(lambda: file.read(MIB), b"")))


def _compute_external_checksums(model_path: str) -> list[int]:
    """Return the checksums of an ONNX model's external data files, or none if one is missing."""
    names = set()
    with open(model_path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
        for match in _LOCATION_PATTERN.finditer(data):
            low_byte, last_byte = match.groups()
            length = ord(last_byte) << 7 | ord(low_byte) & 0x7F if low_byte else ord(last_byte)
            # Without the tag of `external_data` before it, the entry is the model's metadata.
            prefix = data[max(match.start() - 3, 0) : match.start()]
            if re.search(rb"\x6a[\x80-\xff]?[\x01-\x7f]\Z", prefix):
                names.add(os.fsdecode(data[match.end() : match.end() + length]))
    paths = [os.path.join(os.path.dirname(model_path), name) for name in sorted(names)]
    if not all(map(os.path.isfile, paths)):
        return []
    return [checksum for path in paths for checksum in _compute_block_checksums(path)]


def _has_weight_key(data: bytes) -> bool:
    """Return whether the pickle `data` has a text "*.weight", or "weight" as a model's key."""
    if _WEIGHT_SUFFIX_PATTERN.search(data):
        return True
    if not _WEIGHT_PATTERN.search(data):
        return False
    # A quantized layer packs its tensor under another key.
    if _LAYER_CLASS_PATTERN.search(data):
        return True
    # The latest two values. That of a global is a text that begins with the name of its module.
    values: deque[object] = deque([None, None], maxlen=2)
    memo: dict[object, object] = {}
    is_list = False
    for opcode, argument, _ in pickletools.genops(data):
        if opcode.name.endswith(("PUT", "MEMOIZE")):
            memo[len(memo) if argument is None else argument] = None if is_list else values[1]
        elif opcode.name == "STACK_GLOBAL":
            values.append(values[0])
        elif opcode.name == "EMPTY_DICT" or opcode.name.endswith("GET"):
            # A dict may hold tensors, and an object that was built earlier may be one.
            value = memo.get(argument)
            values.append("torch." if value is None else value)
        elif opcode.name not in ("FRAME", "EMPTY_LIST", "MARK"):
            values.append(argument)
        is_list = opcode.name == "EMPTY_LIST"
        if values[0] == "weight" and str(values[1]).startswith(("torch.", "collections")):
            return True
    return False
