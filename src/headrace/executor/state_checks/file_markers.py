"""The markers of files that a stage has overwritten after a queued row named them."""

import hashlib
import json
import os
from pathlib import Path

from headrace.protocol.messages.executor import Configure


def get_marker_directory(config: Configure) -> Path:
    return Path(config.module_directory).parent / "reused-files"


class FileMarkers:
    """The processes of a run share `directory`, which exists only once there is a marker."""

    def __init__(self, directory: Path) -> None:
        self._directory = str(directory)

    def __bool__(self) -> bool:
        return os.access(self._directory, os.F_OK)

    def add_marker(self, path: str, stage_names: list[str]) -> None:
        """`stage_names` are the stages that have read the file in time."""
        os.makedirs(self._directory, exist_ok=True)
        with open(self._get_marker_path(path), "a") as file:
            file.write(json.dumps(stage_names) + "\n")

    def describe_conflict(self, path: str, reader_name: str) -> str | None:
        """Return the job's error if stage `reader_name` must not read `path`."""
        try:
            marker_path = self._get_marker_path(os.path.abspath(path))
            if not os.access(marker_path, os.F_OK):
                return None
            *lines, _ = Path(marker_path).read_text().split("\n")
        except OSError:
            return None
        for names in map(json.loads, lines):
            if reader_name not in names:
                return (
                    f"stage {reader_name!r} reads {path}, which {' or '.join(map(repr, names))} "
                    "overwrites while earlier rows that name it may still be queued, so rows can "
                    "get the content of later ones. Write one file per row, or pass the bytes. "
                    "Rows that this job has committed may be wrong."
                )
        return None

    def _get_marker_path(self, path: str) -> str:
        return os.path.join(self._directory, hashlib.sha256(os.fsencode(path)).hexdigest())
