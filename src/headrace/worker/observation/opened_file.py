"""One open of a file that is not exempt."""

import os
import re
from typing import NamedTuple

from headrace.memory.gate import PROBE_FLAG

WRITE_FLAGS = os.O_WRONLY | os.O_TRUNC | os.O_EXCL | os.O_APPEND
_LIBRARY_PATTERN = re.compile(r"\.so(\.\d+)*$")


class OpenedFile(NamedTuple):
    # In the pipeline.
    stage_index: int
    # The absolute path as it was opened, and in normal form.
    path: str
    normal_path: str
    # What identifies it in a call: `normal_path`, or a path relative to the worker's directory.
    name: str
    flags: int
    # Its `Observation.volatile_path`.
    volatile_path: str = ""
    # The stage's code or one of its values has this path.
    is_in_code: bool = False

    @property
    def is_read(self) -> bool:
        """Whether it is opened for reading or for update, as by SQLite."""
        return not self.flags & WRITE_FLAGS

    @property
    def is_write(self) -> bool:
        """Whether the open can create the file or permits a change."""
        return bool(self.flags & (WRITE_FLAGS | os.O_RDWR | os.O_CREAT))

    @property
    def is_probe(self) -> bool:
        """Whether the stage has found it missing. If it exists by now, nothing has read it."""
        return bool(self.flags & PROBE_FLAG)

    @property
    def is_library(self) -> bool:
        return bool(_LIBRARY_PATTERN.search(self.normal_path))
