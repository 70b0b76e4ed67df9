"""The `ffmpeg` command, which must be on PATH."""

import itertools
import subprocess
from pathlib import Path


def run_ffmpeg(*arguments: str | Path) -> None:
    """Strings in `arguments` are split at spaces, and paths are not."""
    words = [[str(item)] if isinstance(item, Path) else item.split() for item in arguments]
    subprocess.run(["ffmpeg", "-v", "error", "-y", *itertools.chain(*words)], check=True)
