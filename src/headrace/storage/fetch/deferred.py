"""Objects that are too large to exist twice in a worker's memory."""

import os
from collections.abc import Callable
from typing import NamedTuple

from headrace.storage.store import open_input


class DeferredObject(NamedTuple):
    """Unpickles as the content of `uri`.

    A fetched object is copied into the arena and out of it again. The stage that receives this
    reads the object straight into its own heap instead.
    """

    uri: str

    def __reduce__(self) -> tuple[Callable[[str], bytes], tuple[str]]:
        return _read_object, (self.uri,)


def _read_object(uri: str) -> bytes:
    with open_input(uri) as file:
        size_bytes = file.seek(0, os.SEEK_END)
        file.seek(0)
        # Given a size, a buffered file allocates the result once and reads into it.
        return file.read(size_bytes)
