"""The version of the library that provides a module on this machine. All functions block."""

import functools
import hashlib
import json
import os
import re
import sys
from collections.abc import Sequence
from contextlib import suppress
from importlib.machinery import EXTENSION_SUFFIXES
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

from headrace.protocol.release import compute_source_digest, read_installed_release

# The local part of a version, such as "+cpu" or "+cu126", names a build of the same source.
_METADATA_PATTERN = re.compile(r"([^-]+)-([^-+]+)(\+[^-]*)?(-.*)?\.(dist|egg)-info")
# The top-level entry of a module in a RECORD file.
_RECORD_PATTERN = re.compile(rb"\n(\w+)[/.]")
# The entries of a RECORD file that are equal in each installation. A build may compile others.
_WHEEL_ENTRY_PATTERN = re.compile(rb"\n(?![^/\n]*\.dist-info/)\w[^,\n]*(?<!\.pyc),sha256=[\w-]+")
_SOURCE_ENTRY_PATTERN = re.compile(rb"\n\w[\w/]*\.py,sha256=[\w-]+")
_PACKAGE_FILE_PATTERN = re.compile(r".*/(?:site|dist)-packages/(.*)")


class Library(NamedTuple):
    name: str
    version: str


class _Directory:
    """An entry of the module search path, as of one modification time."""

    def __init__(self, path: Path) -> None:
        self.path = path
        matches = filter(None, map(_METADATA_PATTERN.fullmatch, sorted(os.listdir(path))))
        self._libraries = {match[0]: Library(match[1], match[2]) for match in matches}

    def find_build(self, entry: str) -> str:
        """Return the names and whole versions of the distributions that have files in `entry`."""
        names = [key for key, item in self._libraries.items() if item.name.lower() == entry.lower()]
        return " ".join(names or self.owners.get(entry, ()))

    def find_owner(self, relative_path: str) -> Library | None:
        """Return the distribution that has installed the module or package at `relative_path`."""
        for library in self._libraries.values():
            if library.name.lower() == relative_path.removesuffix(".py").lower():
                return library
        candidates = self.owners.get(re.split("[/.]", relative_path)[0], [])
        if len(candidates) > 1:  # They share a namespace package.
            entry = re.compile(b"\n%b[/,]" % re.escape(os.fsencode(relative_path)))
            candidates = [name for name in candidates if entry.search(self._read_record(name))]
        return self._libraries[candidates[0]] if candidates else None

    def identify_source(self, library: Library) -> Library:
        """Add to the version what a path or URL has provided, since that may be built again."""
        name = next(key for key, item in self._libraries.items() if item == library)
        try:
            origin = json.loads((self.path / name / "direct_url.json").read_bytes())
        except FileNotFoundError:
            return library
        if "vcs_info" in origin:
            return Library(library.name, f"{library.version} at {origin['vcs_info']['commit_id']}")
        is_wheel = urlsplit(origin["url"]).path.endswith(".whl")
        pattern = _WHEEL_ENTRY_PATTERN if is_wheel else _SOURCE_ENTRY_PATTERN
        digest = hashlib.sha256(b"".join(sorted(pattern.findall(self._read_record(name)))))
        return Library(library.name, f"{library.version} with files {digest.hexdigest()[:12]}")

    @functools.cached_property
    def owners(self) -> dict[str, list[str]]:
        """The metadata directories of the distributions that have files under each entry."""
        owners: dict[str, list[str]] = {}
        for name in self._libraries:
            for entry in set(_RECORD_PATTERN.findall(self._read_record(name))):
                owners.setdefault(entry.decode(), []).append(name)
        return owners

    def _read_record(self, metadata_name: str) -> bytes:
        with suppress(OSError):
            return b"\n" + (self.path / metadata_name / "RECORD").read_bytes()
        return b""


def find_library(module_name: str, job_paths: Sequence[str] = ()) -> Library | None:
    """Return the module's distribution or, if it has none, the digest of its source.

    `job_paths` are the directories of the job's requirements.
    """
    if module_name == "headrace":  # It may have been upgraded under the running worker.
        return Library(module_name, f"source {read_installed_release()}")
    relative_path = module_name.replace(".", "/")
    for directory in _list_directories(job_paths):
        with suppress(OSError):
            if path := _find_module(directory.path / relative_path):
                owner = directory.find_owner(str(path.relative_to(directory.path)))
                if owner and directory.path in map(Path, job_paths):
                    return directory.identify_source(owner)
                if owner or path.name.endswith(tuple(EXTENSION_SUFFIXES)):
                    return owner  # Each machine may have compiled its own extension.
                return Library(module_name, f"source {compute_source_digest(path)}")
    return None


def identify_package_file(path: str, job_paths: Sequence[str] = ()) -> str | None:
    """Return a key that a file has in each installation of one build, or None if it is in none."""
    for directory in _list_directories(job_paths):
        if path.startswith(prefix := f"{directory.path}/"):
            relative_path = path.removeprefix(prefix)
            if build := directory.find_build(relative_path.partition("/")[0]):
                return f"{build} {relative_path}"
    match = _PACKAGE_FILE_PATTERN.fullmatch(path)
    return match[1] if match else None


def list_package_paths() -> list[str]:
    """Return the packages of `pip install --target`, which may be beside the user's files."""
    return [
        str(directory.path / entry)
        for directory in _list_directories()
        if directory.path.name not in ("site-packages", "dist-packages")
        for entry in directory.owners
    ]


def _find_module(path: Path) -> Path | None:
    if (path / "__init__.py").exists():
        return path
    if (source_path := path.with_suffix(".py")).exists():
        return source_path
    return next(filter(Path.exists, map(path.with_suffix, EXTENSION_SUFFIXES)), None)


def _list_directories(job_paths: Sequence[str] = ()) -> list[_Directory]:
    directories = []
    # Executors have the same search path, without the directory of the worker's own script.
    for path in [*job_paths, *sys.path[not sys.flags.safe_path :]]:
        with suppress(OSError):
            if path != os.path.dirname(os.__file__):
                directories.append(
                    _read_directory(os.path.abspath(path), os.stat(path).st_mtime_ns)
                )
    return directories


@functools.lru_cache(maxsize=256)
def _read_directory(path: str, _modified_ns: int) -> _Directory:
    return _Directory(Path(path))
