"""Checksums of the model files that a stage names, as far as the client can read them."""

import json
import os
import re
import zipfile
import zlib
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from headrace.units import KIB, MIB

_SUFFIXES = (".pt", ".pth", ".ckpt", ".bin", ".safetensors", ".onnx", ".tflite")
_PRETRAINED_PATTERNS = ("model*.safetensors", "pytorch_model*.bin")
# A pickled string "weight", or the end of one with the suffix ".weight" and the next opcode.
_WEIGHT_KEY_PATTERN = re.compile(rb"\x06(?:\0\0\0)?weight|\.weight(?:[qr\x94]|$)")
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


def _compute_checksums(path: str) -> list[int]:
    """Return nothing for tensors without a "weight", which may be this week's data."""
    with open(path, "rb") as file:
        if path.endswith((".onnx", ".tflite")):
            return list(map(zlib.crc32, iter(lambda: file.read(MIB), b"")))
        if path.endswith(".safetensors"):
            header_bytes = min(int.from_bytes(file.read(8), "little"), _MAX_HEADER_BYTES)
            header, checksums = json.loads(file.read(header_bytes)), []
            if not any(name.endswith("weight") for name in header):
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
                if not _WEIGHT_KEY_PATTERN.search(names.read(MIB)):
                    return []
            return [members[name].CRC for name in sorted(members) if name.startswith("data/")]
