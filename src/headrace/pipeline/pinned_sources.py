"""Importing local modules in place, but with the text that they had at submission."""

import contextlib
import os
import pickle
import sys
import zlib
from importlib.machinery import ModuleSpec, SourceFileLoader
from pathlib import Path
from types import CodeType, ModuleType
from typing import Any

# The compressed text of each file by its path, and the top-level names of their modules.
_sources: dict[str, bytes] = {}
_package_names: set[str] = set()


def load_with_sources(package_names: set[str], sources: dict[str, bytes], data: bytes) -> Any:
    """Unpickle `data`. From now on, a module at a path of `sources` is imported from that text."""
    _package_names.update(package_names)
    _sources.update(sources)
    if _PinningFinder not in sys.meta_path:
        sys.meta_path.insert(0, _PinningFinder)
    return pickle.loads(data)


def get_pinned_source(path: Path) -> bytes | None:
    source = _sources.get(os.path.realpath(path))
    return zlib.decompress(source) if source else None


class _PinningFinder:
    @staticmethod
    def find_spec(
        name: str, path: Any = None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        if name.partition(".")[0] not in _package_names:
            return None
        finders = (finder for finder in sys.meta_path if finder is not _PinningFinder)
        spec = next(
            filter(None, (finder.find_spec(name, path, target) for finder in finders)), None
        )
        if spec and spec.origin and (source := _sources.get(os.path.realpath(spec.origin))):
            spec.loader = _PinnedLoader(name, spec.origin, zlib.decompress(source))
        return spec


class _PinnedLoader(SourceFileLoader):
    def __init__(self, name: str, path: str, source: bytes) -> None:
        super().__init__(name, path)
        self._source = source

    def get_code(self, fullname: str) -> CodeType | None:
        code = None
        with contextlib.suppress(SyntaxError, ValueError):  # An edit may be incomplete.
            code = super().get_code(fullname)  # It uses the cached bytecode.
        if code and self.get_data(self.path) == self._source:
            return code
        return self.source_to_code(self._source, self.path)
