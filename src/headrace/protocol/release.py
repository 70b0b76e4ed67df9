"""The identity of Python source code, for packages whose version number does not give one."""

import functools
import hashlib
from pathlib import Path


def compute_source_digest(root: Path) -> str:
    """Return a digest of the module at `root`, or of the modules in that directory."""
    digest = hashlib.sha256()
    for path in sorted(root.rglob("*.py"), key=str) if root.is_dir() else [root]:
        source = path.read_bytes()
        digest.update(b"%b\0%d\0%b" % (bytes(path.relative_to(root)), len(source), source))
    return digest.hexdigest()[:12]


@functools.cache
def get_release() -> str:
    """Return the digest of the Headrace source. Servers call it first when they start."""
    return compute_source_digest(Path(__file__).parents[1])
