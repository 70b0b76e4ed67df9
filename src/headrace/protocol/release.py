"""The identity of Python source code, for packages whose version number does not give one."""

import functools
import hashlib
import sys
from pathlib import Path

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
    status = (_PACKAGE_PATH / "__init__.py").stat()  # An installer replaces every file.
    return _compute_release(status.st_ino, status.st_ctime_ns)


@functools.cache
def get_release() -> str:
    """Return the release that this process runs. Servers call it first when they start."""
    return read_installed_release()


@functools.cache
def _compute_release(_inode: int, _changed_ns: int) -> str:
    return compute_source_digest(_PACKAGE_PATH)
