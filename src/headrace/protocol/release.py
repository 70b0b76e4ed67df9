"""The version of Headrace, and the identity of source code that a version does not give."""

import functools
import hashlib
import re
import sys
from pathlib import Path

VERSION = "0.2.0"
PYTHON_VERSION = f"{sys.version_info.major}.{sys.version_info.minor}"

_PACKAGE_PATH = Path(__file__).parents[1]


def compute_source_digest(root: Path) -> str:
    """Return a digest of the module at `root`, or of the modules in that directory."""
    digest = hashlib.sha256()
    for path in sorted(root.rglob("*.py"), key=str) if root.is_dir() else [root]:
        source = path.read_bytes()
        digest.update(b"%b\0%d\0%b" % (bytes(path.relative_to(root)), len(source), source))
    return digest.hexdigest()[:12]


def read_installed_release() -> str:
    """Return the digest of the Headrace source that a new import would load."""
    # git and rsync replace only the files that differ, which changes their directories.
    directories = filter(Path.exists, _list_package_directories())
    statuses = map(Path.stat, [_PACKAGE_PATH / "__init__.py", *directories])
    return _compute_release(tuple((status.st_ino, status.st_ctime_ns) for status in statuses))


@functools.cache
def get_release() -> str:
    """Return VERSION+DIGEST for this process. Servers call it first when they start."""
    return f"{VERSION}+{read_installed_release()}"


def has_other_release_installed() -> bool:
    """Return whether a new import would load other source than this process runs."""
    try:
        return not get_release().endswith(read_installed_release())
    except OSError:  # An installer has removed the files.
        return True


def is_later_release(release: str) -> bool:
    """Return whether `release` has a higher version than this process."""

    def parse_version(text: str) -> list[int]:
        return list(map(int, re.findall(r"\d+", text.partition("+")[0])))

    return parse_version(release) > parse_version(VERSION)


@functools.cache
def _list_package_directories() -> list[Path]:
    return [path.parent for path in _PACKAGE_PATH.rglob("__init__.py")]


@functools.lru_cache(maxsize=1)
def _compute_release(_stamps: tuple[tuple[int, int], ...]) -> str:
    return compute_source_digest(_PACKAGE_PATH)
